package io.spinecut.cli.command;

import io.spinecut.cli.launch.TemporaryCluster;
import io.spinecut.cli.output.OutputFormat;
import io.spinecut.cli.output.RowPrinter;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cluster.results.ArrowFormat;
import io.spinecut.cluster.results.ArrowToParquet;
import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.StoredCells;
import io.spinecut.results.rows.Batch;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.Column;
import io.spinecut.results.store.FolderShelf;
import io.spinecut.results.store.Shelf;
import io.spinecut.results.store.StoredTable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** Prints the answer of a query that runs in this process. Many rows go through a folder. */
record LocalAnswer(Terminal terminal, RowOptions rows, Function<Page, Query.Result> runner) {
  void print(boolean isScalar) throws IOException {
    Page page = new Page(rows.offset, rows.firstPageRows(), rows.needsWholeValues());
    boolean isFew = rows.offset <= Page.MAX_LIMIT - rows.limit && !rows.needsEveryRow();
    if (!((isScalar || isFew) && printIfComplete(runner.apply(page)))) {
      store(page.whole());
    }
  }

  /** Large rows make a page short. */
  private boolean printIfComplete(Query.Result result) throws IOException {
    if (result.answer() instanceof Answer.Table table
        && table.rows().size() < rows.wanted(table.total())) {
      return false;
    }
    result.hints().forEach(terminal::hint);
    switch (result.answer()) {
      case Answer.Scalar(Answer.Atom value) -> {
        if (value.type() != Answer.Type.EMPTY) {
          terminal.println(value.text());
        }
      }
      case Answer.Table table -> {
        boolean nodes =
            table.rows().stream().anyMatch(row -> row.getFirst() instanceof Answer.Node);
        Batch batch = Batch.of(table.rows(), StoredCells::write);
        new RowPrinter(terminal, rows.format, Column.unknown(table.columns(), nodes, batch))
            .print(batch);
        rows.remarkOn(table.total(), terminal);
      }
    }
    return true;
  }

  private void store(boolean whole) throws IOException {
    Path folder = Files.createTempDirectory(TemporaryCluster.defaultParent(), "spinecut-rows-");
    Thread onSignal = new Thread(() -> delete(folder), "delete-rows");
    Runtime.getRuntime().addShutdownHook(onSignal);
    try {
      Shelf shelf = new FolderShelf(folder);
      Query.Result result = runner.apply(new Page(0, 0, whole).storingOn(shelf));
      result.hints().forEach(terminal::hint);
      StoredTable table = Objects.requireNonNull(result.table());
      if (rows.format == OutputFormat.ARROW) {
        writeArrow(table, shelf, terminal.out());
      } else if (rows.format == OutputFormat.PARQUET) {
        ArrowToParquet.convert(terminal.out(), arrow -> writeArrow(table, shelf, arrow));
      } else {
        printText(table, shelf);
      }
      rows.remarkOn(table.rows(), terminal);
    } finally {
      delete(folder);
    }
  }

  private static synchronized void delete(Path folder) {
    try {
      if (Files.exists(folder)) {
        TemporaryCluster.deleteTree(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void printText(StoredTable table, Shelf shelf) throws IOException {
    RowPrinter printer =
        new RowPrinter(terminal, rows.format, Column.forHeading(table.columns(), table.rows() > 0));
    printer.print(Batch.of(List.<List<Answer.Cell>>of(), StoredCells::write));
    Iterator<Batch> batches = table.read(shelf, rows.offset, rows.limit, batch -> batch);
    while (batches.hasNext()) {
      printer.print(batches.next());
    }
  }

  private void writeArrow(StoredTable table, Shelf shelf, OutputStream out) throws IOException {
    ArrowFormat arrow = new ArrowFormat(table.columns());
    out.write(arrow.heading());
    Iterator<Buffer> batches = table.read(shelf, rows.offset, rows.limit, arrow::rows);
    while (batches.hasNext()) {
      Buffer batch = batches.next();
      out.write(batch.bytes(), 0, batch.size());
    }
    out.write(arrow.ending());
  }
}
