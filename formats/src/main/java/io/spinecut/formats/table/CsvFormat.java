package io.spinecut.formats.table;

import io.spinecut.results.rows.Batch;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.CellKind;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.Column;
import io.spinecut.results.rows.Rows;
import java.util.List;

/** Records with fields as in RFC 4180, each ended by a line feed. */
public final class CsvFormat implements TableFormat {
  private final List<Column> columns;

  public CsvFormat(List<Column> columns) {
    this.columns = columns;
  }

  @Override
  public String mediaType() {
    return "text/csv; charset=utf-8";
  }

  @Override
  public byte[] heading() {
    Buffer out = new Buffer(0);
    writeRecord(out, new Grid(columns).headings());
    return out.toArray();
  }

  @Override
  public Buffer rows(Batch batch) {
    Buffer out = new Buffer(batch.end() - batch.start());
    Grid grid = new Grid(columns);
    for (Rows rows = batch.rows(); rows.hasNext(); ) {
      writeRecord(out, grid.fields(rows.next()));
    }
    return out;
  }

  /** A lone empty field is quoted, or readers would skip the line. */
  private static void writeRecord(Buffer out, Cells fields) {
    int start = out.size();
    writeField(out, fields.next());
    while (fields.hasNext()) {
      out.put(',');
      writeField(out, fields.next());
    }
    if (out.size() == start) {
      out.put('"');
      out.put('"');
    }
    out.put('\n');
  }

  private static void writeField(Buffer out, Cells field) {
    byte[] text = field.bytes();
    if (field.kind() != CellKind.STRING || isPlain(text, field.start(), field.end())) {
      out.put(text, field.start(), field.end());
      return;
    }
    out.put('"');
    int from = field.start();
    for (int at = from; at < field.end(); at++) {
      if (text[at] == '"') {
        out.put(text, from, at + 1);
        from = at;
      }
    }
    out.put(text, from, field.end());
    out.put('"');
  }

  private static boolean isPlain(byte[] text, int start, int end) {
    for (int at = start; at < end; at++) {
      byte next = text[at];
      if (next == ',' || next == '"' || next == '\n' || next == '\r') {
        return false;
      }
    }
    return true;
  }
}
