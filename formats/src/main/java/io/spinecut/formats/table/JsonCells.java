package io.spinecut.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.CellKind;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.NodeCell;
import java.util.HexFormat;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Cells as JSON values. A number keeps every digit, and NaN is a string. */
public final class JsonCells {
  private static final byte[] NULL = "null".getBytes(UTF_8);

  /** For the control characters. */
  private static final byte[][] ESCAPES =
      IntStream.range(0, ' ').mapToObj(JsonCells::escape).toArray(byte[][]::new);

  private JsonCells() {}

  private static byte[] escape(int control) {
    int named = "\b\t\n\f\r".indexOf(control);
    String hex = HexFormat.of().withUpperCase().toHexDigits((char) control);
    return ("\\" + (named < 0 ? "u" + hex : "btnfr".substring(named, named + 1))).getBytes(UTF_8);
  }

  /** Writes the cell that a reader stands on. */
  public static void write(Buffer out, Cells cell) {
    if (cell.kind() == CellKind.NODE) {
      writeNode(out, NodeCell.read(cell));
    } else {
      writeValue(out, cell.kind(), cell.bytes(), cell.start(), cell.end());
    }
  }

  private static void writeValue(Buffer out, CellKind kind, byte[] text, int start, int end) {
    if (kind == CellKind.EMPTY) {
      out.put(NULL);
    } else if (kind == CellKind.BOOLEAN || (kind == CellKind.NUMBER && text[start] != 'N')) {
      out.put(text, start, end);
    } else {
      writeString(out, text, start, end);
    }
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

  static String quoted(String text) {
    byte[] encoded = text.getBytes(UTF_8);
    Buffer out = new Buffer(encoded.length + 2);
    writeString(out, encoded, 0, encoded.length);
    return new String(out.bytes(), 0, out.size(), UTF_8);
  }

  private static void writeNode(Buffer out, NodeCell node) {
    String attributes =
        node.attributes().entrySet().stream()
            .map(attribute -> quoted(attribute.getKey()) + ":" + quoted(attribute.getValue()))
            .collect(Collectors.joining(","));
    String members =
        ("{\"position\":" + node.position() + ",\"depth\":" + node.depth())
            + (",\"kind\":" + quoted(node.kind()) + ",\"name\":" + quoted(node.name()))
            + (",\"attributes\":{" + attributes + "},\"text\":" + quoted(node.text()))
            + (node.cut() ? ",\"cut\":true" : "")
            + (node.jsonType().isEmpty() ? "" : ",\"jsonType\":" + quoted(node.jsonType()))
            + (node.valueKind() == CellKind.NODE ? "" : ",\"value\":");
    out.put(members.getBytes(UTF_8));
    if (node.valueKind() != CellKind.NODE) {
      byte[] text = node.text().getBytes(UTF_8);
      writeValue(out, node.valueKind(), text, 0, text.length);
    }
    out.put('}');
  }
}
