package io.spinecut.cli.output;

import io.spinecut.client.Answer;
import io.spinecut.client.Answer.Cell;
import io.spinecut.client.Answer.Node;
import io.spinecut.client.Answer.Scalar;
import io.spinecut.client.Answer.Table;
import io.spinecut.results.rows.Batch;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.CellKind;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.Column;
import io.spinecut.results.rows.NodeCell;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints one answer that a client has got, a page at a time. */
public final class AnswerPrinter {
  private final Terminal terminal;
  private final OutputFormat format;
  private @Nullable RowPrinter rows;

  public AnswerPrinter(Terminal terminal, OutputFormat format) {
    this.terminal = terminal;
    this.format = format;
  }

  /** A scalar is printed as it is in every format, and an empty sequence prints nothing. */
  public void print(Answer answer) throws IOException {
    if (answer instanceof Scalar scalar && scalar.type() != Answer.Type.EMPTY) {
      terminal.println(scalar.text());
    } else if (answer instanceof Table page) {
      boolean nodes = page.rows().stream().anyMatch(row -> row.getFirst() instanceof Node);
      print(page.columns(), nodes, Batch.of(page.rows(), AnswerPrinter::write));
    }
  }

  /** For a table of which no row is printed. */
  public void printHeading(List<String> columns) throws IOException {
    print(columns, false, Batch.of(List.<List<Cell>>of(), AnswerPrinter::write));
  }

  /** Prints more rows of a table. {@code nodes} says whether its first column has any. */
  public void print(List<String> columns, boolean nodes, Batch batch) throws IOException {
    if (rows == null) {
      rows = new RowPrinter(terminal, format, Column.unknown(columns, nodes, batch));
    }
    rows.print(batch);
  }

  private static void write(Buffer out, Cell cell) {
    switch (cell) {
      case Scalar scalar -> Cells.write(out, CellKind.valueOf(scalar.type().name()), scalar.text());
      case Node n ->
          new NodeCell(
                  n.position(),
                  n.jsonType(),
                  n.text(),
                  n.depth(),
                  n.kind(),
                  n.name(),
                  n.cut(),
                  n.wholeLeaf(),
                  n.attributes())
              .writeTo(out);
    }
  }

  /** Whether a page is sure to print as it would if whole values had been asked for. */
  public static boolean hasAllValues(Table page) {
    boolean listsNodes =
        page.rows().stream().allMatch(row -> row.size() == 1 && row.getFirst() instanceof Node);
    return page.rows().stream()
        .flatMap(List::stream)
        .noneMatch(cell -> cell instanceof Node node && (node.cut() || !listsNodes));
  }
}
