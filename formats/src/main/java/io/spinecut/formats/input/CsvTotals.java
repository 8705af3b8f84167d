package io.spinecut.formats.input;

import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * Finds a row of totals: one with such a label, and with the sum of the cells above one of its own.
 */
final class CsvTotals {
  private static final Pattern LABEL =
      Pattern.compile(
          "(?i)\\s*((grand|sub)[ -]?)?(total[es]?|totaal|sum|summe|somme|suma|gesamt|合计|总计|合計)\\s*:?\\s*");
  private static final int LONGEST_LABEL = 16;
  private static final int LONGEST_NUMBER = 24;
  private static final double TOLERANCE = 1e-9;

  /** By column: of all rows, of those since the last totals, and of the row in hand. */
  private final double[] sums;

  private final double[] latest;
  private final double[] cells;
  private final char[] label = new char[LONGEST_LABEL];

  /** Of the row's first cell that is no number, or -1. */
  private int labelLength = -1;

  private int labelColumn;
  private long rows;

  CsvTotals(int columns) {
    sums = new double[columns];
    latest = new double[columns];
    cells = new double[columns];
  }

  /** Takes the cells of a row from the first on. */
  void add(int column, char[] chars, int from, int length) {
    labelLength = column == 0 ? -1 : labelLength;
    double number = length > LONGEST_NUMBER ? Double.NaN : number(chars, from, from + length);
    cells[column] = Double.isNaN(number) ? 0 : number;
    if (Double.isNaN(number) && labelLength < 0) {
      labelLength = length > LONGEST_LABEL ? 0 : length;
      labelColumn = column;
      System.arraycopy(chars, from, label, 0, labelLength);
    }
  }

  /** Commas are passed over, which suits grouped digits and a fixed count of decimals. */
  private static double number(char[] chars, int from, int to) {
    double digits = 0;
    double unit = 1;
    boolean hasPoint = false;
    for (int at = from; at < to; at++) {
      char next = chars[at];
      if (next >= '0' && next <= '9') {
        digits = 10 * digits + (next - '0');
        unit *= hasPoint ? 10 : 1;
      } else if (next == '.') {
        hasPoint = true;
      } else if (next == '-' && at == from) {
        unit = -1;
      } else if (next != ',' && next != ' ' && next != '$' && next != '€' && next != '£') {
        return Double.NaN;
      }
    }
    return digits / unit;
  }

  /** Ends a well-formed row, and says whether it holds totals. */
  boolean endRow() {
    boolean hasSum = false;
    for (int at = labelColumn + 1; at < cells.length && rows > 1; at++) {
      // The rank 3 is the sum of the ranks 1 and 2.
      hasSum |=
          cells[at] != rows + 1 && (isNear(cells[at], sums[at]) || isNear(cells[at], latest[at]));
    }
    if (hasSum
        && labelLength > 0
        && LABEL.matcher(CharBuffer.wrap(label, 0, labelLength)).matches()) {
      Arrays.fill(latest, 0);
      return true;
    }
    for (int at = 0; at < cells.length; at++) {
      sums[at] += cells[at];
      latest[at] += cells[at];
    }
    rows++;
    return false;
  }

  private static boolean isNear(double cell, double sum) {
    return Math.abs(cell - sum) < TOLERANCE * Math.abs(cell);
  }
}
