package io.spinecut.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.CellKind;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.Column;
import io.spinecut.results.rows.NodeParts;
import io.spinecut.results.rows.Rows;
import java.util.List;

/**
 * A table as plain fields, for one thread. A list of nodes has a column for each part of a node.
 */
public final class Grid {
  private static final List<String> NODE_COLUMNS =
      List.of("position", "depth", "kind", "name", "attributes", "text");
  private static final byte[] AT = "> at ".getBytes(UTF_8);

  private final boolean mayHaveNodes;
  private final boolean listsNodes;
  private final List<String> headings;
  private final Cells cells = new Cells();
  private final NodeParts node = new NodeParts();
  private final Buffer fields = new Buffer(0);
  private final Buffer text = new Buffer(0);

  public Grid(List<Column> columns) {
    mayHaveNodes =
        columns.stream()
            .anyMatch(it ->
                it.hasNodes() || it.type() == Column.Type.MIXED || it.type() == Column.Type.JSON);
    listsNodes = columns.size() == 1 && columns.getFirst().hasNodes();
    headings = listsNodes ? NODE_COLUMNS : Column.names(columns);
  }

  public int width() {
    return headings.size();
  }

  /** A reader before the headings. It is good until the next call, as that of a row is. */
  public Cells headings() {
    fields.clear();
    headings.forEach(name -> Cells.write(fields, CellKind.STRING, name));
    return cells.open(fields);
  }

  /** A reader before the fields of a row, of which none is a node. */
  public Cells fields(Rows row) {
    row.cells(cells);
    if (!mayHaveNodes) {
      return cells;
    }
    fields.clear();
    while (cells.hasNext()) {
      if (cells.next().kind() != CellKind.NODE) {
        for (int blank = 1; listsNodes && blank < NODE_COLUMNS.size(); blank++) {
          Cells.begin(fields, CellKind.EMPTY, 0);
        }
        cells.copyTo(fields);
      } else if (listsNodes) {
        addParts(node.open(cells));
      } else {
        addWhole(node.open(cells));
      }
    }
    return cells.open(fields);
  }

  private void addParts(NodeParts parts) {
    parts.position.copyTo(fields);
    parts.depth.copyTo(fields);
    parts.kind.copyTo(fields);
    parts.name.copyTo(fields);
    text.clear();
    putAttributes(parts);
    Cells.write(fields, CellKind.STRING, text.bytes(), Math.min(1, text.size()), text.size());
    parts.text.copyTo(fields);
  }

  /** Its value where that says all, and otherwise its tag and position, and a leaf's text. */
  private void addWhole(NodeParts parts) {
    boolean hasValue = parts.wholeLeaf.isTrue() && !parts.text.isBlank();
    if (!parts.isElement()
        || parts.valueKind() != CellKind.NODE
        || parts.isJsonText()
        || (hasValue && !parts.attributes.hasNext())) {
      parts.text.copyTo(fields);
      return;
    }
    text.clear();
    text.put('<');
    text.put(parts.name);
    putAttributes(parts);
    text.put(AT);
    text.put(parts.position);
    if (hasValue) {
      text.put(':');
      text.put(' ');
      text.put(parts.text);
    }
    Cells.write(fields, CellKind.STRING, text.bytes(), 0, text.size());
  }

  /** Each after a space. */
  private void putAttributes(NodeParts parts) {
    while (parts.attributes.hasNext()) {
      text.put(' ');
      text.put(parts.attributes.next());
      text.put('=');
      JsonCells.writeString(text, parts.attributes.next());
    }
  }
}
