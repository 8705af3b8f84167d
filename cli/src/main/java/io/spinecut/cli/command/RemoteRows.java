package io.spinecut.cli.command;

import io.spinecut.cli.output.AnswerPrinter;
import io.spinecut.cli.output.OutputFormat;
import io.spinecut.cli.output.Terminal;
import io.spinecut.client.Answer;
import io.spinecut.client.ApiException;
import io.spinecut.client.QueryResult;
import io.spinecut.client.RowFormat;
import io.spinecut.client.SpinecutClient;
import io.spinecut.client.StoredRows;
import io.spinecut.cluster.results.ArrowToParquet;
import io.spinecut.formats.table.CellsFormat;
import io.spinecut.query.model.Page;
import io.spinecut.results.rows.Batch;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** Prints the rows of a finished query: those that came with it, pages, or its stored result. */
final class RemoteRows {
  /** Computing one page costs about as much as storing this many rows. */
  private static final int ROWS_PER_COMPUTED_PAGE = 1_000_000;

  private final Terminal terminal;
  private final RowOptions options;
  private final SpinecutClient client;
  private final String id;
  private final AnswerPrinter printer;
  private long printed;

  RemoteRows(Terminal terminal, RowOptions options, SpinecutClient client, String id) {
    this.terminal = terminal;
    this.options = options;
    this.client = client;
    this.id = id;
    this.printer = new AnswerPrinter(terminal, options.format);
  }

  /** Whether the page that came with the answer starts the rows that are wanted. */
  boolean canStartWith(Answer.Table first) {
    // An ID that was used before keeps the first page that it was given then.
    return options.offset == 0
        && first.rows().size() <= options.limit
        && (!first.rows().isEmpty() || options.wanted(first.total()) == 0)
        && (!options.needsWholeValues() || AnswerPrinter.hasAllValues(first));
  }

  /** {@code store} has every row stored, and waits for that. */
  void print(Answer.Table first, Supplier<StoredRows> store) throws IOException {
    long wanted = options.wanted(first.total());
    boolean cameShort = first.rows().size() < Math.min(first.total(), options.firstPageRows());
    long pages =
        Math.ceilDiv(wanted, cameShort ? Math.max(1, first.rows().size()) : Page.MAX_LIMIT);
    boolean many = pages > 1 && pages >= first.total() / ROWS_PER_COMPUTED_PAGE;
    if (options.format.isTyped()) {
      download(store.get());
      return;
    }
    if (wanted == 0) {
      printer.printHeading(first.columns());
      return;
    }
    if (canStartWith(first) && !(many && options.needsWholeValues())) {
      print(first);
    }
    if (!(many && printStored(store, wanted))) {
      printPages(wanted);
    }
  }

  private void print(Answer.Table page) throws IOException {
    printer.print(page);
    printed += page.rows().size();
  }

  /** Returns false if the cluster has too few machines left to store a result. */
  private boolean printStored(Supplier<StoredRows> store, long wanted) throws IOException {
    StoredRows stored;
    try {
      stored = store.get();
    } catch (ApiException e) {
      if (e.code().equals(SpinecutClient.NO_ROOM_FOR_RESULT)) {
        return false;
      }
      throw e;
    }
    if (options.needsWholeValues()) {
      download(stored);
      return true;
    }
    List<String> names = stored.columns().stream().map(StoredRows.Column::name).toList();
    boolean nodes = stored.columns().getFirst().nodes();
    stored.forEachRange(
        CellsFormat.NAME,
        options.offset + printed,
        wanted - printed,
        range -> printer.print(names, nodes, Batch.of(range)));
    return true;
  }

  private void download(StoredRows stored) throws IOException {
    if (options.format == OutputFormat.PARQUET) {
      // Arrow comes in ranges, side by side, and a fault costs only those in flight.
      ArrowToParquet.convert(
          terminal.out(),
          arrow -> stored.download(RowFormat.ARROW, options.offset, options.limit, arrow));
      return;
    }
    RowFormat format = RowFormat.valueOf(options.format.name());
    stored.download(format, options.offset, options.limit, terminal.out());
  }

  private void printPages(long wanted) throws IOException {
    while (printed < wanted) {
      int rows = (int) Math.min(wanted - printed, Page.MAX_LIMIT);
      if (!(page(options.offset + printed, rows).answer() instanceof Answer.Table page)
          || page.rows().isEmpty()) {
        throw new IllegalStateException("no rows from " + printed + " of " + wanted);
      }
      print(page);
    }
  }

  QueryResult page(long offset, int limit) {
    return options.needsWholeValues()
        ? client.wholePage(id, offset, limit)
        : client.page(id, offset, limit);
  }
}
