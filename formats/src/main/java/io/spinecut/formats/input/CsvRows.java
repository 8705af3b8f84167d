package io.spinecut.formats.input;

import io.spinecut.formats.source.ValueBuffer;
import io.spinecut.tree.CsvColumns;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** CSV as JSON Lines: an object for each row, with the columns' names as its keys. */
final class CsvRows implements TableRows {
  static final String MALFORMED = "MALFORMED_CSV";

  private final CsvRecords records;
  private final Reading reading;
  private final CsvColumn[] columns;

  CsvRows(CsvRecords records, Reading reading) {
    this.records = records;
    this.reading = reading;
    columns = CsvColumn.all(records.names(), reading);
  }

  @Override
  public List<String> names() {
    return records.names();
  }

  @Override
  public CsvColumns untypedColumns() {
    return CsvColumn.forManifest(names(), reading);
  }

  /** A file that was split by lines has a row where its heading should be. */
  void requireHeadingLike(List<String> first, List<String> last, Set<String> all) {
    if (all.containsAll(names())) {
      return;
    }
    CsvColumns.respelling(names(), all, SkippedLines.EARLIER)
        .or(() -> reading.table().header() == null ? asRow(first, last, all) : Optional.empty())
        .ifPresent(cause -> {
          throw BadLines.refusal(reading.table().skip() + 1L, MALFORMED, cause);
        });
  }

  private Optional<String> asRow(List<String> first, List<String> last, Set<String> all) {
    if (!Collections.disjoint(names(), all)) {
      return Optional.empty();
    }
    return CsvColumns.misfit(names(), first, "the first source's")
        .or(() -> CsvColumns.misfit(names(), last, SkippedLines.EARLIER))
        .map(cause -> cause + ". If this is one, give --header");
  }

  @Override
  public boolean step(ValueBuffer text) throws IOException {
    if (!records.next()) {
      return false;
    }
    if (records.isRow()) {
      for (int at = 0; at < columns.length; at++) {
        text.appendCodePoint(at == 0 ? '{' : ',');
        columns[at].write(
            records.chars(), records.start(at), records.end(at), records.line(), text);
      }
      text.appendCodePoint('}');
    }
    // The heading too leaves an empty line, so that a table with no rows isn't an empty file.
    text.appendCodePoint('\n');
    return true;
  }
}
