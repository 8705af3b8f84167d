package io.spinecut.formats.input;

/**
 * Tells a numbering from amounts by what follows the points in a column. A program writes amounts
 * with a fixed count of decimals or with no last zero, so never both 3.9 and 3.10.
 */
final class Fractions {
  private final boolean namesNumbering;
  private final boolean namesVersions;

  /** The whole parts that have one digit from 1 after them, and 10. Each is a bit, modulo 64. */
  private long withOneDigit;

  private long withTen;
  private boolean hasMoreDigits;
  private boolean hasLastZero;

  /** As in 2.50, which only a long numbering reaches. */
  private boolean hasRoundCents;

  /** As in 2.05 and -1. */
  private boolean hasAmount;

  Fractions(String column) {
    namesNumbering = ColumnNames.isOfNumbering(column);
    namesVersions = ColumnNames.isOfVersions(column);
  }

  /** Takes a JSON number or a Boolean. */
  void add(byte[] number, int from, int to) {
    int point = -1;
    int whole = 0;
    for (int at = from; at < to && !hasAmount; at++) {
      if (number[at] == '.') {
        point = at;
      } else if (number[at] < '0' || number[at] > '9') {
        hasAmount = true;
      } else if (point < 0) {
        whole = 10 * whole + number[at] - '0';
      }
    }
    if (point < 0 || hasAmount) {
      return;
    }
    int digits = to - point - 1;
    byte first = number[point + 1];
    if (digits == 1) {
      withOneDigit |= first == '0' ? 0 : 1L << whole;
      return;
    }
    boolean endsInZero = number[to - 1] == '0';
    withTen |= digits == 2 && first == '1' && endsInZero ? 1L << whole : 0;
    hasMoreDigits = true;
    hasLastZero |= endsInZero;
    hasRoundCents |= endsInZero && (digits > 2 || first >= '5');
    hasAmount = first == '0';
  }

  boolean areOfNumbering() {
    return !hasAmount
        && ((namesNumbering && hasLastZero && (namesVersions || withOneDigit != 0))
            || (namesVersions && hasMoreDigits && withOneDigit != 0)
            || ((withOneDigit & withTen) != 0 && !hasRoundCents));
  }
}
