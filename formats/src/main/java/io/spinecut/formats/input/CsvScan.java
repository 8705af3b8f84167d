package io.spinecut.formats.input;

import io.spinecut.formats.input.CsvColumn.Cell;
import io.spinecut.formats.source.ValueBuffer;
import io.spinecut.tree.ColumnType;
import java.io.IOException;
import java.util.List;

/** The first pass over a CSV file. It notes what the cells spell, and stops at what is in doubt. */
final class CsvScan {
  private final CsvRecords records;
  private final TableOptions options;
  private final CsvColumn[] columns;
  private final List<ColumnFindings> findings;
  private final boolean[] mayHoldVersions;
  private final boolean doubtsPoints;
  private final boolean groupsByPoints;
  private final ValueBuffer scratch = new ValueBuffer();

  CsvScan(CsvRecords records, Reading reading, List<ColumnFindings> findings) {
    this.records = records;
    this.findings = findings;
    options = reading.table();
    columns = CsvColumn.all(records.names(), reading);
    mayHoldVersions = new boolean[columns.length];
    for (int at = 0; at < columns.length; at++) {
      mayHoldVersions[at] = ColumnNames.isOfNumbering(records.names().get(at));
    }
    doubtsPoints = options.decimal() == null && records.separator().startsWith(";");
    groupsByPoints = ",".equals(options.decimal());
  }

  void run() throws IOException {
    var totals = new CsvTotals(records);
    long lastLine = 0;
    while (records.next()) {
      lastLine = Math.max(lastLine, records.lastFilledLine());
      if (records.isRow()) {
        requireNoHeading();
        totals.addRow();
        addRow();
      }
    }
    if (!isSettledAtEnd()) {
      totals.requireNoneAtEnd(Math.max(lastLine, records.lastSkippedLine()));
    }
  }

  /** A {@code --skip-last} that has cut no totals may have cut only what is below them. */
  private boolean isSettledAtEnd() {
    return Integer.valueOf(0).equals(options.skipLast())
        || records
            .firstOfLastLines()
            .filter(line -> CsvTotals.isLabelled(line, records.separator()))
            .isPresent();
  }

  private void requireNoHeading() {
    if (!Boolean.FALSE.equals(options.header()) && records.repeatsHeading() && !isListOfWords()) {
      throw BadLines.refusal(
          records.line(),
          CsvRows.MALFORMED,
          "the heading is repeated; give joined files one by one. If this is a row, give --no-header --skip "
              + records.firstLine());
    }
  }

  /** In such a one, the heading's word may well be a value too. */
  private boolean isListOfWords() {
    return columns.length == 1
        && (findings.getFirst().has(Cell.TEXT)
            || !findings.getFirst().has(Cell.NUMBER)
            || CellKind.of(records.names().getFirst()) != CellKind.TEXT);
  }

  private void addRow() {
    char[] chars = records.chars();
    boolean hasQuotedValue = false;
    for (int at = 0; at < columns.length; at++) {
      ColumnFindings found = findings.get(at);
      if (columns[at].type() == ColumnType.STRING || (found.has(Cell.TEXT) && !doubtsPoints)) {
        continue;
      }
      Cell cell = read(at);
      found.add(cell);
      if (cell == Cell.NUMBER && (doubtsPoints || groupsByPoints || mayHoldVersions[at])) {
        int start = CsvColumn.trimmedStart(chars, records.start(at), records.end(at));
        int end = CsvColumn.trimmedEnd(chars, start, records.end(at));
        if (doubtsPoints) {
          found.addDoubtfulPoint(chars, start, end);
        }
        if (groupsByPoints) {
          found.addGroupedByPoints(chars, start, end, mayHoldVersions[at]);
        } else if (mayHoldVersions[at]) {
          found.addPossibleVersion(chars, start, end);
        }
      }
      hasQuotedValue |= isValue(cell) && records.isQuoted(at);
    }
    if (hasQuotedValue && hasBareValue()) {
      addQuotedValuesAsText();
    }
  }

  private boolean hasBareValue() {
    for (int at = 0; at < columns.length; at++) {
      if (!records.isQuoted(at) && isValue(read(at))) {
        return true;
      }
    }
    return false;
  }

  /** A writer that leaves other numbers bare has marked these as strings, unless it had to. */
  private void addQuotedValuesAsText() {
    for (int at = 0; at < columns.length; at++) {
      if (records.isQuoted(at)
          && columns[at].type() == null
          && !findings.get(at).has(Cell.TEXT)
          && isValue(read(at))
          && !hasSeparator(at)) {
        findings.get(at).add(Cell.TEXT);
      }
    }
  }

  private boolean hasSeparator(int column) {
    int start = records.start(column);
    return new String(records.chars(), start, records.end(column) - start)
            .indexOf(records.separator().charAt(0))
        >= 0;
  }

  private Cell read(int column) {
    scratch.truncate(0);
    return columns[column].read(
        records.chars(), records.start(column), records.end(column), records.line(), scratch);
  }

  private static boolean isValue(Cell cell) {
    return cell == Cell.NUMBER || cell == Cell.BOOLEAN;
  }
}
