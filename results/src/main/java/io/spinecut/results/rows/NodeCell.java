package io.spinecut.results.rows;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * A reference to a node. Its cell holds a cell for each component in this order, and last a name
 * and a value for each attribute.
 *
 * @param jsonType as {@code json-type} gives it, which is "" in XML
 * @param cut whether the text or an attribute was cut short
 * @param wholeLeaf whether whole values were asked for and it has no child elements
 */
public record NodeCell(
    long position,
    String jsonType,
    String text,
    long depth,
    String kind,
    String name,
    boolean cut,
    boolean wholeLeaf,
    SequencedMap<String, String> attributes) {

  public void writeTo(Buffer out) {
    Buffer parts = new Buffer(128);
    Cells.write(parts, CellKind.NUMBER, Long.toString(position));
    Cells.write(parts, CellKind.STRING, jsonType);
    Cells.write(parts, CellKind.STRING, text);
    Cells.write(parts, CellKind.NUMBER, Long.toString(depth));
    Cells.write(parts, CellKind.STRING, kind);
    Cells.write(parts, CellKind.STRING, name);
    Cells.write(parts, CellKind.BOOLEAN, Boolean.toString(cut));
    Cells.write(parts, CellKind.BOOLEAN, Boolean.toString(wholeLeaf));
    attributes.forEach((key, value) -> {
      Cells.write(parts, CellKind.STRING, key);
      Cells.write(parts, CellKind.STRING, value);
    });
    Cells.write(out, CellKind.NODE, parts.bytes(), 0, parts.size());
  }

  public static NodeCell read(Cells cell) {
    Cells parts = partsOf(cell);
    return new NodeCell(
        Long.parseLong(parts.next().text()),
        parts.next().text(),
        parts.next().text(),
        Long.parseLong(parts.next().text()),
        parts.next().text(),
        parts.next().text(),
        parts.next().isTrue(),
        parts.next().isTrue(),
        attributes(parts));
  }

  private static SequencedMap<String, String> attributes(Cells parts) {
    var attributes = new LinkedHashMap<String, String>();
    while (parts.hasNext()) {
      attributes.put(parts.next().text(), parts.next().text());
    }
    return attributes;
  }

  public static long positionOf(Cells cell) {
    return Long.parseLong(partsOf(cell).next().text());
  }

  private static Cells partsOf(Cells cell) {
    return new Cells().open(cell.bytes(), cell.start(), cell.end());
  }
}
