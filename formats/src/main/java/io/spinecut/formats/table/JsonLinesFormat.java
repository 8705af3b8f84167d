package io.spinecut.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.results.rows.Batch;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.Column;
import io.spinecut.results.rows.Rows;
import java.util.List;

/** A line for each row: an object, or the bare value if there is one column. */
public final class JsonLinesFormat implements TableFormat {
  /** What comes before each cell, and last what ends the line. */
  private final byte[][] marks;

  private final List<Column> columns;

  private final boolean isData;

  public JsonLinesFormat(List<Column> columns) {
    this(columns, false);
  }

  private JsonLinesFormat(List<Column> columns, boolean isData) {
    this.isData = isData;
    this.columns = columns;
    boolean bare = columns.size() == 1;
    marks = new byte[columns.size() + 1][];
    for (int at = 0; at < columns.size(); at++) {
      String key = (at == 0 ? "{" : ",") + JsonCells.quoted(columns.get(at).name()) + ":";
      marks[at] = (bare ? "" : key).getBytes(UTF_8);
    }
    marks[columns.size()] = (bare ? "\n" : "}\n").getBytes(UTF_8);
  }

  /** The same, but no node is ever described: it is written as its value, or is refused. */
  public static JsonLinesFormat ofValues(List<Column> columns) {
    return new JsonLinesFormat(columns, true);
  }

  @Override
  public String mediaType() {
    return "application/jsonl";
  }

  @Override
  public Buffer rows(Batch batch) {
    Buffer out = new Buffer(2 * (batch.end() - batch.start()));
    Cells cells = new Cells();
    JsonCells json = new JsonCells();
    for (Rows rows = batch.rows(); rows.hasNext(); ) {
      rows.next().cells(cells);
      for (int at = 0; at < columns.size(); at++) {
        out.put(marks[at]);
        if (isData) {
          json.writeData(out, cells.next());
        } else if (columns.get(at).type() == Column.Type.JSON) {
          json.writeValue(out, cells.next());
        } else {
          json.write(out, cells.next());
        }
      }
      out.put(marks[columns.size()]);
    }
    return out;
  }
}
