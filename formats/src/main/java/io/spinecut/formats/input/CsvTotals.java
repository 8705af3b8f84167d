package io.spinecut.formats.input;

import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Stops at a last row that looks like totals: it has such a label, and about the sum of the cells
 * above one of its own.
 */
final class CsvTotals {
  private static final Pattern LABEL =
      Pattern.compile(
          "(?i)\\s*((grand|sub)[ -]?)?(total[es]?|totaal|sum|summe|somme|suma|(ins)?gesamt|gesamt(summe|ergebnis)|zwischensumme|合计|总计|合計)\\s*:?\\s*");
  private static final int LONGEST_LABEL = 16;
  private static final int LONGEST_NUMBER = 24;

  /** How a label can start, which spares most cells the pattern. */
  private static final String INITIALS = "tsgizTSGIZ合总 \t";

  /** The cells above may have been rounded. */
  private static final double TOLERANCE = 0.05;

  private final CsvRecords records;
  private final int width;

  /** Each column twice: as read with a decimal point, and with a decimal comma. */
  private final double[] cells;

  /** Of the rows without a label, of those since the last label, and of all rows. */
  private final Sums ordinary;

  private final Sums latest;
  private final Sums all;
  private long rows;
  private long labelledRows;

  /** That of the last row which isn't empty, if it looks like totals, or else 0. */
  private long line;

  CsvTotals(CsvRecords records) {
    this.records = records;
    width = records.names().size();
    cells = new double[2 * width];
    ordinary = new Sums();
    latest = new Sums();
    all = new Sums();
  }

  void addRow() {
    if (records.end(width - 1) == 0) {
      return;
    }
    int label = -1;
    for (int at = width - 1; at >= 0; at--) {
      readNumber(at);
      label = hasLabel(at) ? at : label;
    }
    line = label >= 0 && hasSumBeside(label) ? records.line() : 0;
    rows++;
    all.addRow();
    if (label >= 0) {
      labelledRows++;
      latest.clear();
    } else {
      ordinary.addRow();
      latest.addRow();
    }
  }

  /** Once the file has ended. */
  void requireNoneAtEnd(long lastLine) {
    if (line > 0) {
      throw BadLines.refusal(
          line,
          CsvRows.MALFORMED,
          ("this looks like the totals of the rows above, which would count twice. Leave it out"
                  + " with --skip-last %d, or keep it as a row with --skip-last 0. Either applies to every file")
              .formatted(lastLine - line + 1));
    }
  }

  /** Whether any cell of a line has the label of totals. */
  static boolean isLabelled(String line, String separator) {
    return Arrays.stream(line.replace("\"", "").split(Pattern.quote(separator), -1))
        .anyMatch(cell -> cell.length() <= LONGEST_LABEL && LABEL.matcher(cell).matches());
  }

  /** Before its label, a sum may be a rank or an id, unless the two end the row. */
  private boolean hasSumBeside(int label) {
    int first = label == width - 1 ? Math.max(0, label - 1) : label;
    // The rank 3 is the sum of the ranks 1 and 2. One earlier label may be a firm of that name.
    return IntStream.range(2 * first, cells.length)
        .filter(at -> cells[at] != rows + 1 || label == 0)
        .anyMatch(at -> ordinary.has(at) || latest.has(at) || (labelledRows == 1 && all.has(at)));
  }

  private boolean hasLabel(int column) {
    int start = records.start(column);
    int length = records.end(column) - start;
    return length > 0
        && length <= LONGEST_LABEL
        && INITIALS.indexOf(records.chars()[start]) >= 0
        && LABEL.matcher(CharBuffer.wrap(records.chars(), start, length)).matches();
  }

  /** Any other cell counts as 0. */
  private void readNumber(int column) {
    char[] chars = records.chars();
    int end = records.end(column);
    double digits = 0;
    double afterPoint = 0;
    double afterComma = 0;
    int sign = end - records.start(column) > LONGEST_NUMBER ? 0 : 1;
    for (int at = records.start(column); at < end && sign != 0; at++) {
      char next = chars[at];
      if (CsvNumbers.isDigit(next)) {
        digits = 10 * digits + (next - '0');
        afterPoint *= 10;
        afterComma *= 10;
      } else if (next == '.') {
        afterPoint = 1;
      } else if (next == ',') {
        afterComma = 1;
      } else if (next == '-' && digits == 0) {
        sign = -1;
      } else if (" +$€£%".indexOf(next) < 0) {
        sign = 0;
      }
    }
    cells[2 * column] = sign * digits / Math.max(1, afterPoint);
    cells[2 * column + 1] = sign * digits / Math.max(1, afterComma);
  }

  private final class Sums {
    private final double[] sums = new double[cells.length];
    private final long[] terms = new long[cells.length];

    void addRow() {
      for (int at = 0; at < cells.length; at++) {
        sums[at] += cells[at];
        terms[at] += cells[at] == 0 ? 0 : 1;
      }
    }

    void clear() {
      Arrays.fill(sums, 0);
      Arrays.fill(terms, 0);
    }

    /** Whether the row in hand has this sum. Among many labels, one term alone is chance. */
    boolean has(int at) {
      return terms[at] > Math.min(labelledRows, 1)
          && Math.abs(cells[at] - sums[at]) < TOLERANCE * Math.abs(cells[at]);
    }
  }
}
