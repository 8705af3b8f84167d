package io.spinecut.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.CellKind;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.NodeParts;
import io.spinecut.tree.error.SpinecutException;
import java.util.HexFormat;
import java.util.stream.IntStream;

/** Cells as JSON values, for one thread. A number keeps every digit, and NaN is a string. */
public final class JsonCells {
  private static final byte[] NULL = "null".getBytes(UTF_8);
  private static final byte[] POSITION = "{\"position\":".getBytes(UTF_8);
  private static final byte[] DEPTH = ",\"depth\":".getBytes(UTF_8);
  private static final byte[] KIND = ",\"kind\":".getBytes(UTF_8);
  private static final byte[] NAME = ",\"name\":".getBytes(UTF_8);
  private static final byte[] ATTRIBUTES = ",\"attributes\":{".getBytes(UTF_8);
  private static final byte[] TEXT = "},\"text\":".getBytes(UTF_8);
  private static final byte[] CUT = ",\"cut\":true".getBytes(UTF_8);
  private static final byte[] JSON_TYPE = ",\"jsonType\":".getBytes(UTF_8);
  private static final byte[] VALUE = ",\"value\":".getBytes(UTF_8);

  /** For the control characters. */
  private static final byte[][] ESCAPES =
      IntStream.range(0, ' ').mapToObj(JsonCells::escape).toArray(byte[][]::new);

  private final NodeParts node = new NodeParts();

  private static byte[] escape(int control) {
    int named = "\b\t\n\f\r".indexOf(control);
    String hex = HexFormat.of().withUpperCase().toHexDigits((char) control);
    return ("\\" + (named < 0 ? "u" + hex : "btnfr".substring(named, named + 1))).getBytes(UTF_8);
  }

  /** Writes the cell that a reader stands on. A whole array or object is written as itself. */
  public void write(Buffer out, Cells cell) {
    if (cell.kind() == CellKind.NODE && node.open(cell).isJsonText()) {
      out.put(node.text);
    } else {
      writeReference(out, cell);
    }
  }

  /** The same beside arrays and objects, where a JSON leaf is written as itself too. */
  public void writeValue(Buffer out, Cells cell) {
    if (cell.kind() == CellKind.NODE && node.open(cell).valueKind() != CellKind.NODE) {
      writeAtom(out, node.valueKind(), node.text.bytes(), node.text.start(), node.text.end());
    } else {
      write(out, cell);
    }
  }

  /** The same for data that is to be stored, where a node is its whole value or is refused. */
  public void writeData(Buffer out, Cells cell) {
    if (cell.kind() != CellKind.NODE
        || node.open(cell).isJsonText()
        || node.valueKind() != CellKind.NODE) {
      writeValue(out, cell);
    } else if (node.wholeLeaf.isTrue() && !node.isElement() && !node.depth.text().equals("0")) {
      writeString(out, node.text);
    } else {
      throw SpinecutException.invalid(
          "TYPE_ERROR",
          "this %s node can't be stored whole in a row: write serialize(...) or string(...) around it"
              .formatted(node.kind.text()));
    }
  }

  /** The same with every node as its parts. */
  public void writeReference(Buffer out, Cells cell) {
    if (cell.kind() == CellKind.NODE) {
      node.open(cell);
      writeNode(out);
    } else {
      writeAtom(out, cell.kind(), cell.bytes(), cell.start(), cell.end());
    }
  }

  private static void writeAtom(Buffer out, CellKind kind, byte[] text, int start, int end) {
    if (kind == CellKind.EMPTY) {
      out.put(NULL);
    } else if (kind == CellKind.BOOLEAN || (kind == CellKind.NUMBER && text[start] != 'N')) {
      out.put(text, start, end);
    } else {
      writeString(out, text, start, end);
    }
  }

  static void writeString(Buffer out, Cells cell) {
    writeString(out, cell.bytes(), cell.start(), cell.end());
  }

  private static void writeString(Buffer out, byte[] text, int start, int end) {
    out.put('"');
    int from = start;
    for (int at = start; at < end; at++) {
      int next = text[at] & 255;
      if (next < ' ') {
        out.put(text, from, at);
        out.put(ESCAPES[next]);
        from = at + 1;
      } else if (next == '"' || next == '\\') {
        out.put(text, from, at);
        out.put('\\');
        from = at;
      }
    }
    out.put(text, from, end);
    out.put('"');
  }

  /** A text as a JSON string. */
  public static String quoted(String text) {
    byte[] encoded = text.getBytes(UTF_8);
    Buffer out = new Buffer(encoded.length + 2);
    writeString(out, encoded, 0, encoded.length);
    return new String(out.bytes(), 0, out.size(), UTF_8);
  }

  private void writeNode(Buffer out) {
    out.put(POSITION);
    out.put(node.position);
    out.put(DEPTH);
    out.put(node.depth);
    out.put(KIND);
    writeString(out, node.kind);
    out.put(NAME);
    writeString(out, node.name);
    out.put(ATTRIBUTES);
    while (node.attributes.hasNext()) {
      writeString(out, node.attributes.next());
      out.put(':');
      writeString(out, node.attributes.next());
      if (node.attributes.hasNext()) {
        out.put(',');
      }
    }
    out.put(TEXT);
    writeString(out, node.text);
    if (node.cut.isTrue()) {
      out.put(CUT);
    }
    if (!node.jsonType.isBlank()) {
      out.put(JSON_TYPE);
      writeString(out, node.jsonType);
    }
    if (node.valueKind() != CellKind.NODE) {
      out.put(VALUE);
      writeAtom(out, node.valueKind(), node.text.bytes(), node.text.start(), node.text.end());
    }
    out.put('}');
  }
}
