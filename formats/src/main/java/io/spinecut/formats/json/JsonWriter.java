package io.spinecut.formats.json;

import io.spinecut.formats.source.Output;
import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.UnquotedStrings;
import io.spinecut.tree.error.SpinecutException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Writes the nodes of a JSON document as JSON or JSON Lines. It keeps no stack, because a value's
 * name tells what encloses it: only an array's items, and the odd member, are named {@code _}.
 */
public final class JsonWriter implements DocumentVisitor {
  private static final String[] ESCAPES = new String[128];
  private static final int PAGE_LEVELS = 1 << 16;

  static {
    for (int control = 0; control < ' '; control++) {
      ESCAPES[control] = "\\u%04x".formatted(control);
    }
    ESCAPES['\b'] = "\\b";
    ESCAPES['\f'] = "\\f";
    ESCAPES['\n'] = "\\n";
    ESCAPES['\r'] = "\\r";
    ESCAPES['\t'] = "\\t";
    ESCAPES['"'] = "\\\"";
    ESCAPES['\\'] = "\\\\";
  }

  private final Output out;
  private final boolean lines;
  private final UnquotedStrings unquoted;

  /** The depths, in pages, at which the open value is a member whose key is {@code _}. */
  private final Map<Long, BitSet> oddMembers = new HashMap<>();

  private long depth;
  private boolean inObject;
  private boolean afterValue;
  private boolean wroteLine;

  public JsonWriter(Output out, boolean lines) {
    this(out, lines, UnquotedStrings.NONE);
  }

  /** For the stored nodes of one document. */
  public JsonWriter(Output out, boolean lines, UnquotedStrings unquoted) {
    this.unquoted = unquoted;
    this.out = out;
    this.lines = lines;
  }

  /** One whole string, with its quotes. */
  public static void writeString(Slice text, Output out) {
    out.write('"').write(text, ESCAPES).write('"');
  }

  @Override
  public void open(Label label) {
    if (label.kind() != NodeKind.ELEMENT) {
      return;
    }
    depth++;
    if (lines && depth == 1) {
      if (label.type() != JsonType.ARRAY) {
        throw SpinecutException.invalid("WRONG_FORMAT", "Only an array can become JSON Lines");
      }
      return;
    }
    if (afterValue) {
      out.write(',');
    }
    if (inObject) {
      out.write('"').write(Slice.of(label.name()), ESCAPES).write('"').write(':');
      if (label.name().equals("_")) {
        oddMembers.computeIfAbsent(depth / PAGE_LEVELS, _ -> new BitSet()).set(levelInPage());
      }
    }
    switch (unquoted.read(label).type()) {
      case OBJECT -> out.write('{');
      case ARRAY -> out.write('[');
      case STRING -> out.write('"');
      case NULL -> out.write("null");
      default -> {}
    }
    inObject = label.type() == JsonType.OBJECT;
    afterValue = false;
  }

  @Override
  public void attribute(String name, Slice value) {
    throw new IllegalStateException("JSON has no attributes");
  }

  @Override
  public void content(Slice part) {
    out.write(part, ESCAPES);
  }

  @Override
  public void close(Label label) {
    if (label.kind() == NodeKind.DOCUMENT && !wroteLine) {
      out.write('\n');
    }
    if (label.kind() != NodeKind.ELEMENT || (lines && depth == 1)) {
      return;
    }
    switch (unquoted.read(label).type()) {
      case OBJECT -> out.write('}');
      case ARRAY -> out.write(']');
      case STRING -> out.write('"');
      default -> {}
    }
    inObject = !label.name().equals("_") || leaveOddMember();
    depth--;
    afterValue = depth > (lines ? 1 : 0);
    if (!afterValue) {
      out.write('\n');
      wroteLine = true;
    }
  }

  private boolean leaveOddMember() {
    BitSet page = oddMembers.isEmpty() ? null : oddMembers.get(depth / PAGE_LEVELS);
    if (page == null || !page.get(levelInPage())) {
      return false;
    }
    page.clear(levelInPage());
    return true;
  }

  private int levelInPage() {
    return (int) (depth % PAGE_LEVELS);
  }
}
