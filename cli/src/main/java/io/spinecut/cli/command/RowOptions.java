package io.spinecut.cli.command;

import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.AnswerPrinter;
import io.spinecut.cli.output.OutputFormat;
import io.spinecut.cli.output.Terminal;
import io.spinecut.client.Answer;
import io.spinecut.query.model.Page;
import java.io.IOException;
import picocli.CommandLine.Option;

/** Which rows of an answer to print, and how. */
final class RowOptions {
  /** Gives an answer, or one page of it if it is a table. */
  interface Pages {
    Answer fetch(long offset, int limit);
  }

  @Option(names = "--limit", paramLabel = "N", description = "Print at most N rows. Default: all.")
  long limit = Long.MAX_VALUE;

  @Option(names = "--offset", paramLabel = "N", description = "Skip the first N rows.")
  long offset;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "table|csv|jsonl",
      description = "How to print rows. Default: table.")
  OutputFormat format = OutputFormat.TABLE;

  /** A file of rows is read by programs, which need all of each value. */
  boolean needsWholeValues() {
    return format != OutputFormat.TABLE;
  }

  int firstPageRows() {
    if (limit < 0 || offset < 0) {
      throw new UsageException("--limit and --offset can't be negative");
    }
    return (int) Math.min(limit, Page.MAX_LIMIT);
  }

  /** Prints the answer, whose first page starts at {@link #offset}, fetching more as needed. */
  void print(Terminal terminal, Answer first, Pages pages) throws IOException {
    AnswerPrinter printer = new AnswerPrinter(terminal, format);
    printer.print(first);
    if (!(first instanceof Answer.Table table)) {
      return;
    }
    long wanted = Math.clamp(table.total() - offset, 0, limit);
    long printed = table.rows().size();
    while (printed < wanted) {
      int rows = (int) Math.min(wanted - printed, Page.MAX_LIMIT);
      if (!(pages.fetch(offset + printed, rows) instanceof Answer.Table page)
          || page.rows().isEmpty()) {
        throw new IllegalStateException("no rows from " + printed + " of " + table.total());
      }
      printer.print(page);
      printed += page.rows().size();
    }
    if (printed < table.total() && terminal.interactive()) {
      terminal.err().println("(" + printed + " of " + table.total() + " rows)");
    }
  }
}
