package io.spinecut.formats.input;

import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds a row of totals: one with such a label, and with the sum of the cells above one of its own.
 */
final class CsvTotals {
  private static final Pattern LABEL =
      Pattern.compile(
          "(?i)\\s*((grand|sub)[ -]?)?(total[es]?|totaal|sum|summe|somme|suma|(ins)?gesamt|gesamt(summe|ergebnis)|zwischensumme|合计|总计|合計)\\s*:?\\s*");
  private static final int LONGEST_LABEL = 16;
  private static final int MOST_LABELS = 1024;
  private static final int LONGEST_NUMBER = 24;

  /** How a label can start, which spares most cells the pattern. */
  private static final String INITIALS = "tsgizTSGIZ合总 \t";

  private static final double TOLERANCE = 1e-9;

  /** Among small numbers, a sum that rounding could explain is too often chance. */
  private static final double MOST_ROUNDING = 0.002;

  /** By column: of all rows, of those since the last totals, and of the row in hand. */
  private final double[] sums;

  private final double[] latest;
  private final double[] cells;

  /** By column: how far rounding may have moved the sum of all rows, and the cell in hand. */
  private final double[] roundings;

  private final double[] cellRoundings;

  /** By column: whether the cell in hand spells 0. */
  private final boolean[] isZero;

  /** By column: the cell in hand if it is a short text, and its length or else 0. */
  private final char[][] labels;

  private final int[] labelLengths;

  /** How many rows, up to two, have a label without being totals, as a sex or a firm may. */
  private final Map<Label, Integer> ordinaryRows = new HashMap<>();

  private long rows;

  private record Label(int column, String text) {}

  CsvTotals(int columns) {
    sums = new double[columns];
    latest = new double[columns];
    cells = new double[columns];
    roundings = new double[columns];
    isZero = new boolean[columns];
    cellRoundings = new double[columns];
    labels = new char[columns][LONGEST_LABEL];
    labelLengths = new int[columns];
  }

  /** Takes each cell of a row. */
  void add(int column, char[] chars, int from, int length) {
    double number = length > LONGEST_NUMBER ? Double.NaN : number(chars, from, from + length);
    cells[column] = Double.isNaN(number) ? 0 : number;
    isZero[column] = number == 0 && length > 0 && chars[from] == '0';
    cellRoundings[column] = cells[column] == 0 ? 0 : rounding(chars, from, from + length);
    labelLengths[column] = Double.isNaN(number) && length <= LONGEST_LABEL ? length : 0;
    System.arraycopy(chars, from, labels[column], 0, labelLengths[column]);
  }

  /** Half a unit of the last decimal. Whole numbers are taken to be exact. */
  private static double rounding(char[] chars, int from, int to) {
    double half = 0.5;
    int at = to - 1;
    for (; at > from && chars[at] >= '0' && chars[at] <= '9'; at--) {
      half *= 0.1;
    }
    return chars[at] == '.' && at < to - 1 ? half : 0;
  }

  /** Commas are passed over, which suits grouped digits and a fixed count of decimals. */
  private static double number(char[] chars, int from, int to) {
    double digits = 0;
    double unit = 1;
    boolean hasPoint = false;
    boolean hasDigit = false;
    for (int at = from; at < to; at++) {
      char next = chars[at];
      if (next >= '0' && next <= '9') {
        digits = 10 * digits + (next - '0');
        unit *= hasPoint ? 10 : 1;
        hasDigit = true;
      } else if ((next == 'e' || next == 'E') && hasDigit) {
        return digits / unit * Math.pow(10, number(chars, at + 1, to));
      } else if (next == '.') {
        hasPoint = true;
      } else if (next == ',' && hasPoint) {
        // In 1.200,50 the point only groups digits.
        hasPoint = false;
        unit = Math.signum(unit);
      } else if ((next == '-' || next == '+') && !hasDigit) {
        unit = next == '-' ? -1 : 1;
      } else if (next != ',' && next != ' ' && next != '$' && next != '€' && next != '£') {
        return Double.NaN;
      }
    }
    return digits / unit;
  }

  /** Ends a well-formed row, and says whether it holds totals. */
  boolean endRow() {
    int lastSum = cells.length - 1;
    while (lastSum >= 0 && !hasSum(lastSum)) {
      lastSum--;
    }
    // Before its label, a sum may be a rank or an id, unless the two end the row.
    if (lastSum >= 0
        && (IntStream.range(0, lastSum).anyMatch(this::namesTotals)
            || (lastSum == cells.length - 2 && namesTotals(lastSum + 1)))) {
      Arrays.fill(latest, 0);
      return true;
    }
    for (int at = 0; at < cells.length; at++) {
      if (hasLabel(at)
          && ordinaryRows.size() < MOST_LABELS
          && IntStream.range(0, cells.length).noneMatch(this::hasSumOfZeros)) {
        ordinaryRows.put(label(at), Math.min(2, ordinaryRows.getOrDefault(label(at), 0) + 1));
      }
    }
    for (int at = 0; at < cells.length; at++) {
      sums[at] += cells[at];
      latest[at] += cells[at];
      roundings[at] += cellRoundings[at];
    }
    rows++;
    return false;
  }

  private boolean hasSum(int column) {
    double cell = cells[column];
    double rounding = roundings[column] + cellRoundings[column];
    // The rank 3 is the sum of the ranks 1 and 2.
    return rows > 1
        && cell != rows + 1
        && (isNear(cell, sums[column], rounding) || isNear(cell, latest[column], 0));
  }

  private boolean hasLabel(int column) {
    return labelLengths[column] > 0
        && INITIALS.indexOf(labels[column][0]) >= 0
        && LABEL.matcher(CharBuffer.wrap(labels[column], 0, labelLengths[column])).matches();
  }

  /** One ordinary row may be a firm of that name, which a row of nothing but sums outweighs. */
  private boolean namesTotals(int column) {
    if (!hasLabel(column)) {
      return false;
    }
    int ordinary = ordinaryRows.getOrDefault(label(column), 0);
    return ordinary == 0
        || (ordinary == 1
            && IntStream.range(0, cells.length).allMatch(at -> cells[at] == 0 || hasSum(at)));
  }

  /** Such a row may hold totals or not, and so shows nothing. */
  private boolean hasSumOfZeros(int column) {
    return rows > 1 && isZero[column] && latest[column] == 0;
  }

  private Label label(int column) {
    return new Label(column, new String(labels[column], 0, labelLengths[column]));
  }

  private static boolean isNear(double cell, double sum, double rounding) {
    double size = Math.abs(cell);
    return Math.abs(cell - sum) < TOLERANCE * size + Math.min(rounding, MOST_ROUNDING * size);
  }
}
