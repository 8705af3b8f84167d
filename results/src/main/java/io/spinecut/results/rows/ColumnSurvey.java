package io.spinecut.results.rows;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.spinecut.results.rows.Column.Type;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the one type that holds every cell of a column exactly. Surveys merge in any order. */
public final class ColumnSurvey {
  private static final int SAFE_DIGITS = 18;
  private static final int LONGEST_SPELLING = 80;
  private static final Pattern HUGE_EXPONENT = Pattern.compile("[eE][+-]?[0-9]{4}");
  private static final int DATE_BYTES = "2000-01-01".length();
  private static final int MICROSECOND_BYTES = "2000-01-01T00:00:00.000000".length();
  private static final int ZONE_BYTES = "+00:00".length();
  private static final int NUMBERS = bit(Type.INTEGER) | bit(Type.DECIMAL) | bit(Type.NUMBER);
  private static final int TEXTS =
      bit(Type.STRING) | bit(Type.DATE) | bit(Type.DATE_TIME) | bit(Type.INSTANT);

  /** Among the types: some number would not print the same from a double. */
  private static final int PAST_DOUBLE = 1 << 15;

  /** A double holds any number of so many significant digits, unless it is longer than this. */
  private static final int SURE_DIGITS = 15;

  private static final int SURE_LENGTH = 300;

  private int types;
  private int digits;
  private int places;
  private boolean hasNodes;
  private @Nullable NodeParts node;

  private static int bit(Type type) {
    return 1 << type.ordinal();
  }

  /** What is expected of a column, before any cell is seen. */
  public static ColumnSurvey of(Set<Type> types, int places) {
    ColumnSurvey survey = new ColumnSurvey();
    types.forEach(type -> survey.types |= bit(type));
    if (types.contains(Type.INTEGER) && places > 0) {
      survey.types ^= bit(Type.INTEGER) | bit(Type.DECIMAL);
      survey.digits = 1;
      survey.places = places;
    }
    return survey;
  }

  /**
   * Takes on the one type that is expected, unless the cells have another. Where several are, a
   * name has other types elsewhere in the document, and only the cells can tell.
   */
  public void widenTo(ColumnSurvey expected) {
    int found = types & ~(bit(Type.EMPTY) | PAST_DOUBLE);
    boolean fits = (types & PAST_DOUBLE) == 0 || digits + expected.places <= Column.DECIMAL_DIGITS;
    if (fits
        && Integer.bitCount(expected.types) == 1
        && (found == 0 || ((found | expected.types) & ~NUMBERS) == 0)) {
      add(expected);
    }
  }

  /** Takes in the cell that a reader stands on. */
  public void add(Cells cell) {
    if (cell.kind() != CellKind.NODE) {
      note(typeOf(cell.kind(), cell.bytes(), cell.start(), cell.end()));
      return;
    }
    hasNodes = true;
    if (node == null) {
      node = new NodeParts();
    }
    CellKind kind = node.open(cell).valueKind();
    if (node.isJsonText()) {
      types |= bit(Type.JSON);
      return;
    }
    Cells text = node.text;
    note(
        kind == CellKind.NUMBER && !isPlain(text)
            ? typeOfSpelling(text.text())
            : typeOf(kind, text.bytes(), text.start(), text.end()));
  }

  private void note(Type type) {
    types |= bit(type);
  }

  private Type typeOf(CellKind kind, byte[] text, int start, int end) {
    return switch (kind) {
      case EMPTY -> Type.EMPTY;
      case BOOLEAN -> Type.BOOLEAN;
      case NUMBER -> text[start] == 'N' ? Type.NUMBER : typeOfNumber(text, start, end);
      case STRING -> Type.STRING;
      case DATE -> end - start == DATE_BYTES ? Type.DATE : Type.STRING;
      case DATE_TIME -> typeOfTime(text, start, end);
      case NODE -> Type.NODE;
    };
  }

  /** Whether a JSON number has no exponent, and no zero at the end of a fraction. */
  private static boolean isPlain(Cells number) {
    byte[] text = number.bytes();
    boolean endsInZero = text[number.end() - 1] == '0';
    for (int at = number.start(); at < number.end(); at++) {
      if (text[at] > '9' || (text[at] == '.' && endsInZero)) {
        return false;
      }
    }
    return number.end() - number.start() < LONGEST_SPELLING;
  }

  /** JSON allows exponents that no column could hold. */
  private Type typeOfSpelling(String spelling) {
    if (spelling.length() >= LONGEST_SPELLING || HUGE_EXPONENT.matcher(spelling).find()) {
      return Type.MIXED;
    }
    byte[] plain = new BigDecimal(spelling).stripTrailingZeros().toPlainString().getBytes(US_ASCII);
    return typeOfNumber(plain, 0, plain.length);
  }

  private Type typeOfNumber(byte[] text, int start, int end) {
    int point = start;
    while (point < end && text[point] != '.') {
      point++;
    }
    int whole = point - start - (text[start] == '-' ? 1 : 0);
    digits = Math.max(digits, whole);
    places = Math.max(places, end - point - 1);
    if (end - start > SURE_DIGITS
        && (types & PAST_DOUBLE) == 0
        && !fitsDouble(text, start, point, end)) {
      types |= PAST_DOUBLE;
    }
    return point == end && (whole <= SAFE_DIGITS || fitsLong(text, start, end))
        ? Type.INTEGER
        : Type.DECIMAL;
  }

  private static boolean fitsDouble(byte[] text, int start, int point, int end) {
    boolean mayBeLong = point == end && end - start <= SAFE_DIGITS + 2;
    if (end - start <= SURE_LENGTH && significantDigits(text, start, point, end) <= SURE_DIGITS) {
      return !mayBeLong;
    }
    String plain = new String(text, start, end - start, US_ASCII);
    double nearest = Double.parseDouble(plain);
    return !mayBeLong
        && Double.isFinite(nearest)
        && BigDecimal.valueOf(nearest).compareTo(new BigDecimal(plain)) == 0;
  }

  private static int significantDigits(byte[] text, int start, int point, int end) {
    int first = start;
    int last = end - 1;
    while (first < last && text[first] < '1') {
      first++;
    }
    while (last > first && text[last] < '1') {
      last--;
    }
    return last - first + (first < point && point < last ? 0 : 1);
  }

  private static boolean fitsLong(byte[] text, int start, int end) {
    return new BigInteger(new String(text, start, end - start, US_ASCII)).bitLength() < Long.SIZE;
  }

  /** A time stays a string if it is finer than a microsecond, or its year hasn't four digits. */
  private static Type typeOfTime(byte[] text, int start, int end) {
    int zone = text[end - 1] == 'Z' ? 1 : 0;
    if (text[end - ZONE_BYTES] == '+' || text[end - ZONE_BYTES] == '-') {
      zone = ZONE_BYTES;
    }
    if (text[start + DATE_BYTES] != 'T' || end - start - zone > MICROSECOND_BYTES) {
      return Type.STRING;
    }
    return zone == 0 ? Type.DATE_TIME : Type.INSTANT;
  }

  public void add(ColumnSurvey other) {
    types |= other.types;
    digits = Math.max(digits, other.digits);
    places = Math.max(places, other.places);
    hasNodes |= other.hasNodes;
  }

  public Column column(String name) {
    Type type = type(types & ~(bit(Type.EMPTY) | PAST_DOUBLE));
    boolean needsDouble =
        type == Type.NUMBER || (type == Type.DECIMAL && digits + places > Column.DECIMAL_DIGITS);
    return needsDouble && (types & PAST_DOUBLE) == 0
        ? new Column(name, Type.NUMBER, 0, 0, hasNodes)
        : new Column(name, type, digits, places, hasNodes);
  }

  private static Type type(int found) {
    if (found == 0) {
      return Type.EMPTY;
    }
    if ((found & (bit(Type.JSON) | bit(Type.NODE))) == bit(Type.JSON)) {
      return Type.JSON;
    }
    if (Integer.bitCount(found) == 1 || (found & ~NUMBERS) == 0) {
      return Arrays.stream(Type.values())
          .filter(type -> bit(type) == Integer.highestOneBit(found))
          .findFirst()
          .orElseThrow();
    }
    return (found & ~TEXTS) == 0 ? Type.STRING : Type.MIXED;
  }

  public void write(DataOutput out) throws IOException {
    out.writeShort(types);
    out.writeInt(digits);
    out.writeInt(places);
    out.writeBoolean(hasNodes);
  }

  public static ColumnSurvey read(DataInput in) throws IOException {
    ColumnSurvey survey = new ColumnSurvey();
    survey.types = in.readUnsignedShort();
    survey.digits = in.readInt();
    survey.places = in.readInt();
    survey.hasNodes = in.readBoolean();
    return survey;
  }
}
