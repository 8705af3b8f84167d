package io.spinecut.formats.input;

import io.spinecut.tree.Slice;
import io.spinecut.tree.StringKind;
import java.util.regex.Pattern;

/** What a cell of CSV looks like. */
enum CellKind {
  /** It is blank, or stands for a missing value. */
  MISSING,
  NUMBER,
  /** A number that is also a likely name for a column. */
  YEAR,
  /** Digits that begin with a needless zero. */
  PADDED,
  AMOUNT,
  TIME,
  TRUTH,
  ADDRESS,
  TEXT;

  private static final Pattern YEARS = Pattern.compile("(1[89]|2[01])\\d\\d");
  private static final Pattern ZEROS = Pattern.compile("0\\d+");
  private static final Pattern TRUTHS = Pattern.compile("(?i)true|false");
  private static final Pattern ADDRESSES =
      Pattern.compile("[\\w.+-]++@[\\w-]++\\.[\\w.-]*[a-z]|https?://\\S+");

  static CellKind of(String cell) {
    String text = cell.strip();
    return switch (StringKind.of(StringKind.formOf(Slice.of(text)))) {
      case BLANK, PLACEHOLDER -> MISSING;
      case NUMERAL, NUMBER, INFINITY ->
          YEARS.matcher(text).matches() ? YEAR : ZEROS.matcher(text).matches() ? PADDED : NUMBER;
      case AMOUNT -> AMOUNT;
      case DATE,
          TIMESTAMP,
          SIGNED_DATE,
          IETF_DATE,
          LOCAL_DATE,
          NAMED_DATE,
          LOOSE_TIMESTAMP,
          TIME_OF_DAY ->
          TIME;
      case OTHER, FALSE, DURATION -> ofWord(text);
    };
  }

  private static CellKind ofWord(String text) {
    return TRUTHS.matcher(text).matches()
        ? TRUTH
        : ADDRESSES.matcher(text).matches() ? ADDRESS : TEXT;
  }

  boolean isNumber() {
    return this == NUMBER || this == YEAR;
  }

  /** Whether it is seldom a column's name. */
  boolean isData() {
    return this != MISSING && this != TEXT;
  }
}
