package io.spinecut.tree.splice;

import io.spinecut.tree.CsvColumns;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.error.SpinecutException;
import org.jspecify.annotations.Nullable;

/** Refuses the edits after which a document's export could not be ingested as the same nodes. */
record EditRules(boolean isXml, CsvColumns columns) {
  void requireTarget(Label label, long depth) {
    if (depth == 0 || (depth == 1 && label.kind() == NodeKind.ELEMENT)) {
      throw SpinecutException.invalid(
          "BAD_TARGET",
          "an update can't change the root: name its children, as in /*/node(), or use 'spinecut rm'");
    }
    if (!isXml && label.kind() == NodeKind.TEXT) {
      throw SpinecutException.invalid(
          "BAD_TARGET", "in JSON an update takes the member or item itself: leave out /text()");
    }
  }

  void requireValue(Label label, Edits.Value value) {
    if ((isXml ? xmlFlaw(label, value.text().toString()) : jsonFlaw(label, value))
        instanceof String flaw) {
      throw SpinecutException.invalid(
          "BAD_VALUE", "%s can't have this value: %s".formatted(noun(label), flaw));
    }
  }

  private static @Nullable String xmlFlaw(Label label, String text) {
    for (int at = 0; at < text.length(); at++) {
      char it = text.charAt(at);
      if ((it < ' ' && it != '\t' && it != '\n' && it != '\r') || it >= 0xFFFE) {
        return "XML has no character U+%04X".formatted((int) it);
      }
    }
    return switch (label.kind()) {
      case COMMENT ->
          text.contains("--") || text.endsWith("-") || text.contains("\r")
              ? "it holds no '--' and no carriage return, and doesn't end in '-'"
              : null;
      case PROCESSING_INSTRUCTION ->
          text.contains("?>") || text.contains("\r") || (!text.isEmpty() && text.charAt(0) <= ' ')
              ? "it holds no '?>' and no carriage return, and doesn't start with a space"
              : null;
      default -> null;
    };
  }

  private @Nullable String jsonFlaw(Label label, Edits.Value value) {
    if (value.type() == JsonType.NUMBER && Numeral.parse(value.text()) == null) {
      return "it is NaN, infinite or too long for a number. Write () for null, or string(...)";
    }
    boolean isUnquoted = value.type() == JsonType.NUMBER || value.type() == JsonType.BOOLEAN;
    return isUnquoted && columns.isUnquoted(label.name())
        ? "the column holds strings from before 0.6.0. Write string(...)"
        : null;
  }

  static SpinecutException conflict(Label label) {
    return SpinecutException.invalid(
        "CONFLICTING_TARGETS",
        "%s would get two values: loop over the targets themselves, as in 'for $n in PATH return replace value of node $n with ...'"
            .formatted(noun(label)));
  }

  private static String noun(Label label) {
    return switch (label.kind()) {
      case ELEMENT -> "a node named '" + label.name() + "'";
      case ATTRIBUTE -> "an attribute '" + label.name() + "'";
      case COMMENT -> "a comment";
      case PROCESSING_INSTRUCTION -> "a processing instruction";
      default -> "a text";
    };
  }

  void write(ByteWriter out) {
    out.writeBoolean(isXml);
    columns.write(out);
  }

  static EditRules read(ByteReader in) {
    return new EditRules(in.readBoolean(), CsvColumns.read(in));
  }
}
