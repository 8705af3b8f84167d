package io.spinecut.cluster.queries;

import io.spinecut.formats.table.TableFormat;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.StoredCells;
import io.spinecut.results.rows.Batch;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.Column;
import io.spinecut.results.store.StoredTable;

/** A line for each batch, which holds it as the API shows a page of a table. */
public record PagesFormat(StoredTable table) implements TableFormat {
  @Override
  public String mediaType() {
    return "application/jsonl";
  }

  @Override
  public Buffer rows(Batch batch) {
    var page =
        new Answer.Table(
            Column.names(table.columns()), StoredCells.rows(batch), batch.offset(), table.rows());
    byte[] json = AnswerJson.write(page).toByteArray();
    Buffer line = new Buffer(json.length + 1);
    line.put(json);
    line.put('\n');
    return line;
  }
}
