package io.spinecut.cli.command;

import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.OutputFormat;
import io.spinecut.cli.output.Terminal;
import io.spinecut.query.model.Page;
import picocli.CommandLine.Option;

/** Which rows of an answer to print, and how. */
final class RowOptions {
  @Option(names = "--limit", paramLabel = "N", description = "Print at most N rows. Default: all.")
  long limit = Long.MAX_VALUE;

  @Option(names = "--offset", paramLabel = "N", description = "Skip the first N rows.")
  long offset;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "table|csv|jsonl|arrow|parquet",
      description = "How to print rows. Default: table.")
  OutputFormat format = OutputFormat.TABLE;

  boolean areDefaults() {
    return limit == Long.MAX_VALUE && offset == 0 && format == OutputFormat.TABLE;
  }

  /** A file of rows is read by programs, which need all of each value. */
  boolean needsWholeValues() {
    return format != OutputFormat.TABLE;
  }

  /** Whether every row is sure to be stored. */
  boolean needsEveryRow() {
    return format.isTyped() || (needsWholeValues() && limit == Long.MAX_VALUE);
  }

  int firstPageRows() {
    if (limit < 0 || offset < 0) {
      throw new UsageException("--limit and --offset can't be negative");
    }
    return (int) Math.min(limit, Page.MAX_LIMIT);
  }

  /** How many rows of a table are to be printed. */
  long wanted(long total) {
    return Math.clamp(total - offset, 0, limit);
  }

  /** Tells a person that there are more rows than were printed. */
  void remarkOn(long total, Terminal terminal) {
    if (wanted(total) < total && terminal.interactive()) {
      terminal.err().println("(" + wanted(total) + " of " + total + " rows)");
    }
  }
}
