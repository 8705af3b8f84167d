package io.spinecut.cli.output;

import io.spinecut.formats.table.CsvFormat;
import io.spinecut.formats.table.JsonLinesFormat;
import io.spinecut.formats.table.TableFormat;
import io.spinecut.results.rows.Batch;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.Column;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints the rows of one table as text, a batch at a time. Only CSV has a heading with no rows. */
public final class RowPrinter {
  private final Terminal terminal;
  private final @Nullable TableFormat file;
  private final AlignedRows table;
  private boolean started;

  public RowPrinter(Terminal terminal, OutputFormat format, List<Column> columns) {
    this.terminal = terminal;
    file =
        switch (format) {
          case TABLE -> null;
          case CSV -> new CsvFormat(columns);
          case JSONL -> new JsonLinesFormat(columns);
          case ARROW, PARQUET ->
              throw new IllegalArgumentException(format + " needs the whole table's types");
        };
    table = new AlignedRows(columns);
  }

  public void print(Batch batch) throws IOException {
    if (!started && file != null) {
      terminal.out().write(file.heading());
    }
    started = true;
    if (batch.start() == batch.end()) {
      return;
    }
    Buffer text = file != null ? file.rows(batch) : table.lines(batch);
    terminal.out().write(text.bytes(), 0, text.size());
  }
}
