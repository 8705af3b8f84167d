package io.spinecut.cli.output;

import io.spinecut.formats.table.CsvFormat;
import io.spinecut.formats.table.Grid;
import io.spinecut.formats.table.JsonLinesFormat;
import io.spinecut.formats.table.TableFormat;
import io.spinecut.results.rows.Batch;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.Column;
import io.spinecut.results.rows.Rows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints the rows of one table as text, a batch at a time. No rows print nothing. */
public final class RowPrinter {
  private final Terminal terminal;
  private final Grid grid;
  private final @Nullable TableFormat file;
  private final TextTable table;
  private boolean started;

  public RowPrinter(Terminal terminal, OutputFormat format, List<Column> columns) {
    this.terminal = terminal;
    grid = new Grid(columns);
    file =
        switch (format) {
          case TABLE -> null;
          case CSV -> new CsvFormat(columns);
          case JSONL -> new JsonLinesFormat(columns);
          case ARROW -> throw new IllegalArgumentException("Arrow needs the whole table's types");
        };
    table = new TextTable(grid.headings());
  }

  public void print(Batch batch) throws IOException {
    if (batch.count() == 0) {
      return;
    }
    if (file == null) {
      printAligned(batch);
      return;
    }
    if (!started) {
      terminal.out().write(file.heading());
      started = true;
    }
    Buffer text = file.rows(batch);
    terminal.out().write(text.bytes(), 0, text.size());
  }

  /** One column of values has no heading. */
  private void printAligned(Batch batch) throws IOException {
    Buffer spare = new Buffer(0);
    Cells reader = new Cells();
    List<String> lines = new ArrayList<>();
    for (Rows rows = batch.rows(); rows.hasNext(); ) {
      List<String> texts = new ArrayList<>();
      for (Cells fields = grid.fields(rows.next(), reader, spare); fields.hasNext(); ) {
        texts.add(fields.next().text());
      }
      if (texts.size() == 1) {
        lines.add(Printable.of(texts.getFirst()));
      } else {
        table.add(texts);
      }
    }
    if (lines.isEmpty()) {
      table.print(terminal);
    } else {
      terminal.println(String.join("\n", lines));
    }
  }
}
