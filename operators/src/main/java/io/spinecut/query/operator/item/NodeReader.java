package io.spinecut.query.operator.item;

import io.spinecut.query.column.Texts;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.tree.DocumentList;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.UnquotedStrings;
import io.spinecut.tree.bits.Characters;
import io.spinecut.tree.error.SpinecutException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes references to the nodes of a tile. */
final class NodeReader {
  private static final int MOST_BYTES = TileLimits.DEFAULT.fragmentBytes();

  /** For more rows, the positions of a whole tile cost less than their own. */
  private static final int MAX_LONE_POSITIONS = 16;

  private final Frame frame;

  /** The same, or for fields that of their parents. */
  private final Frame rows;

  private final Texts texts;
  private final Field.Whole whole;
  private final @Nullable Label member;
  private final UnquotedStrings asStrings;
  private final int[] codes;
  private final List<Label> labels;
  private int read;

  NodeReader(Frame frame, Field.NodeCase shown) {
    this.frame = frame;
    this.texts = frame.get(shown.column());
    this.whole = shown.whole();
    this.member = shown.member();
    this.asStrings = shown.unquoted();

    rows = frame.owner() instanceof Frame owner ? owner : frame;
    codes = frame.scratch().ints();
    labels = frame.tile().labels(codes);
  }

  Datum read(int row) {
    long position =
        read++ < MAX_LONE_POSITIONS ? Nodes.lonePosition(frame, row) : Nodes.positionOf(frame, row);
    Map<String, Slice> own = new LinkedHashMap<>();
    frame.tile().forEachAttribute(row, own::put);
    if (member != null) {
      // An element's attributes follow it, and then comes its text.
      position +=
          1
              + (member.kind() == NodeKind.ATTRIBUTE
                  ? List.copyOf(own.keySet()).indexOf(member.name())
                  : own.size());
      own.clear();
    }
    Label label = member != null ? member : asStrings.read(frame::document, labels.get(codes[row]));
    var attributes = new LinkedHashMap<String, String>();
    boolean cut = false;
    for (Map.Entry<String, Slice> attribute : own.entrySet()) {
      boolean isCut = whole == Field.Whole.NOTHING && shorten(attribute.getValue());
      attributes.put(attribute.getKey(), marked(attribute.getValue(), isCut));
      cut |= isCut;
    }
    Slice value = new Slice();
    texts.read(row, value);
    boolean leaf = whole == Field.Whole.EVERYTHING;
    // A check in the plan would write out every array and object, and not only a page's.
    if (leaf
        && (label.type() == JsonType.ARRAY
            || label.type() == JsonType.OBJECT
            || label.kind() == NodeKind.DOCUMENT)
        && value.length() > MOST_BYTES) {
      throw SpinecutException.invalid(
          "STRING_TOO_LONG",
          "a listed array or object has at most "
              + MOST_BYTES
              + " bytes: use export --path for any size");
    }
    boolean textIsCut = !leaf && shorten(value);
    return new Datum.Reference(
        new Answer.Node(
            DocumentList.withinDocument(position),
            frame.origin().depth()
                + rows.shape().depths()[row]
                + (rows == frame ? 0 : 1)
                + (member == null ? 0 : 1),
            label.kind().name().toLowerCase(Locale.ROOT).replace('_', '-'),
            label.name(),
            attributes,
            marked(value, textIsCut),
            label.type() == JsonType.NONE ? "" : label.type().name().toLowerCase(Locale.ROOT),
            cut || textIsCut,
            leaf));
  }

  /** Narrows a text to the part that is shown, and says whether there was more. */
  private static boolean shorten(Slice text) {
    int characters = 0;
    for (int at = text.start(); at < text.end(); at++) {
      boolean startsCharacter = !Characters.isContinuation(text.bytes()[at]);
      if (startsCharacter && ++characters > Field.NodeCase.TEXT_CODE_POINTS) {
        text.set(text.bytes(), text.start(), at);
        return true;
      }
    }
    return false;
  }

  private static String marked(Slice text, boolean isCut) {
    return isCut ? text + "…" : text.toString();
  }
}
