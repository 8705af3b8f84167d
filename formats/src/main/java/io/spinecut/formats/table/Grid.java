package io.spinecut.formats.table;

import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.CellKind;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.Column;
import io.spinecut.results.rows.NodeCell;
import io.spinecut.results.rows.Rows;
import java.util.List;
import java.util.stream.Collectors;

/** A table as plain fields. A list of nodes has a column for each part of a node. */
public final class Grid {
  private static final List<String> NODE_COLUMNS =
      List.of("position", "depth", "kind", "name", "attributes", "text");

  private final boolean mayHaveNodes;
  private final boolean listsNodes;
  private final List<String> headings;

  public Grid(List<Column> columns) {
    mayHaveNodes = columns.stream().anyMatch(it -> it.hasNodes() || it.type() == Column.Type.MIXED);
    listsNodes = columns.size() == 1 && columns.getFirst().hasNodes();
    headings = listsNodes ? NODE_COLUMNS : Column.names(columns);
  }

  public List<String> headings() {
    return headings;
  }

  /** Puts a reader before the fields of a row, of which none is a node. It may use the buffer. */
  public Cells fields(Rows row, Cells reader, Buffer spare) {
    row.cells(reader);
    if (!mayHaveNodes) {
      return reader;
    }
    spare.clear();
    while (reader.hasNext()) {
      texts(reader.next()).forEach(text -> Cells.write(spare, CellKind.STRING, text));
    }
    return reader.open(spare);
  }

  private List<String> texts(Cells cell) {
    if (cell.kind() != CellKind.NODE) {
      return listsNodes ? List.of("", "", "", "", "", cell.text()) : List.of(cell.text());
    }
    NodeCell node = NodeCell.read(cell);
    return listsNodes
        ? List.of(
            Long.toString(node.position()),
            Long.toString(node.depth()),
            node.kind(),
            node.name(),
            attributes(node),
            node.text())
        : List.of(text(node));
  }

  private static String text(NodeCell node) {
    if (!node.kind().equals("element") || node.valueKind() != CellKind.NODE) {
      return node.text();
    }
    String tag = "<" + (node.name() + " " + attributes(node)).strip() + "> at " + node.position();
    if (!node.wholeLeaf() || node.text().isEmpty()) {
      return tag;
    }
    return node.attributes().isEmpty() ? node.text() : tag + ": " + node.text();
  }

  private static String attributes(NodeCell node) {
    return node.attributes().entrySet().stream()
        .map(attribute -> attribute.getKey() + "=" + JsonCells.quoted(attribute.getValue()))
        .collect(Collectors.joining(" "));
  }
}
