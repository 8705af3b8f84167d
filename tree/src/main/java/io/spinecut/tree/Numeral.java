package io.spinecut.tree;

import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Characters;
import io.spinecut.tree.bits.Planes;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Defines which strings spell a number, and reads them without allocating.
 *
 * <p>A number is {@code [+-]? (digits ('.' digits?)? | '.' digits) ([eE] [+-]? digits)?} with any
 * XML whitespace around it, in at most {@link #MAX_BYTES} bytes all told and with an exponent of at
 * most {@link #MAX_EXPONENT} either way. {@code INF} and {@code NaN} are not numbers.
 */
public final class Numeral {
  public static final int MAX_BYTES = 1024;

  /** The room that {@link #formatWhole} needs. */
  public static final int WHOLE_BYTES = 40;

  /** Where its digits end. A word can be read from any of them. */
  private static final int WHOLE_END = 32;

  private static final long EIGHT_DIGITS = 100_000_000;
  static final long SHORT_WHOLE = EIGHT_DIGITS / 10;
  public static final int MAX_EXPONENT = 1000;

  /** The largest scale of a narrow number, and the most digits it may have. */
  public static final int MAX_DIGITS = 18;

  /** The longest text that {@link #format} writes: a sign, "0." and the digits. */
  public static final int MAX_PLAIN_BYTES = MAX_DIGITS + 3;

  private static final long[] POWERS_OF_TEN = new long[MAX_DIGITS + 1];

  private static final long[] NO_PIECES = {};

  static {
    POWERS_OF_TEN[0] = 1;
    for (int i = 1; i <= MAX_DIGITS; i++) {
      POWERS_OF_TEN[i] = POWERS_OF_TEN[i - 1] * 10;
    }
  }

  /** What a string turned out to be. */
  public enum Form {
    /** Empty, or only whitespace. */
    BLANK,
    NOT_A_NUMBER,
    /** A number that {@link #unscaled} and {@link #scale} hold. */
    NARROW,
    /** Any other number, which comes in {@link #pieces}. */
    WIDE
  }

  private long unscaled;
  private int scale;
  private int spelling;

  /** For each piece but the last, its digits and then its scale. */
  private long[] earlier = NO_PIECES;

  private int pieces;

  /** How many digits have been read, zeros in front too. */
  private int digits;

  /** The number that the text spells, or null. */
  public static @Nullable BigDecimal parse(String text) {
    return text.length() > MAX_BYTES ? null : parse(Slice.of(text));
  }

  /** The number that the bytes spell, or null. */
  public static @Nullable BigDecimal parse(Slice text) {
    Numeral numeral = new Numeral();
    return switch (numeral.scan(text.bytes(), text.start(), text.end())) {
      case BLANK, NOT_A_NUMBER -> null;
      case NARROW, WIDE -> numeral.value();
    };
  }

  /** Reads a string. A number stays in this object until the next call. */
  public Form scan(byte[] bytes, int start, int end) {
    if (start < end && (bytes[start] & 0xFF) > '9') {
      return Form.NOT_A_NUMBER;
    }
    return scanShortInteger(bytes, start, end) || scanTwoWords(bytes, start, end)
        ? Form.NARROW
        : scanAnyForm(bytes, start, end);
  }

  /**
   * Reads a plain number as two words: an integer of 9 to 16 digits, or up to seven digits, a point
   * and up to eight more. No branch depends on the sign.
   */
  private boolean scanTwoWords(byte[] bytes, int start, int end) {
    if (end - start < 3 || start + 9 > bytes.length) {
      return false;
    }
    int sign = (((bytes[start] & 0xFF) ^ '-') - 1) >>> 31;
    int first = start + sign;
    long head = Bytes.getLong(bytes, first) ^ 0x3030303030303030L;
    int whole = Long.numberOfTrailingZeros(nonDigits(head)) >>> 3;
    boolean hasPoint = whole < 8;
    int second = first + (hasPoint ? whole + 1 : whole);
    int rest = end - second;
    if (whole == 0 || rest < 1 || rest > 8 || second + 8 > bytes.length) {
      return false;
    }
    long tail = (Bytes.getLong(bytes, second) ^ 0x3030303030303030L) << (-8 * rest);
    long magnitude = eightDigits(head << (-8 * whole)) * POWERS_OF_TEN[rest] + eightDigits(tail);
    if (nonDigits(tail) != 0 || magnitude < sign || (hasPoint && bytes[second - 1] != '.')) {
      return false;
    }
    unscaled = (magnitude ^ -sign) + sign;
    scale = hasPoint ? rest : 0;
    pieces = 1;
    spelling = Spellings.of(bytes, first, hasPoint ? second - 1 : end, end, end, 0, magnitude == 0);
    return true;
  }

  /** Flags at least the first byte that is over 9, and none before it. */
  public static long nonDigits(long values) {
    return ((values + 0x7676767676767676L) | values) & 0x8080808080808080L;
  }

  /** Reads a plain integer of up to eight bytes as one word, with no branch on sign or length. */
  private boolean scanShortInteger(byte[] bytes, int start, int end) {
    int length = end - start;
    if (length < 1 || length > 8 || start + 8 > bytes.length) {
      return false;
    }
    long word = Bytes.getLong(bytes, start);
    int sign = ((((int) word & 0xFF) ^ '-') - 1) >>> 31;
    long unsigned = (word ^ 0x3030303030303030L) >>> (8 * sign);
    long digits = unsigned << (64 - 8 * (length - sign));
    if (nonDigits(digits) != 0 || length == sign || ((unsigned & 0xFF) == 0 && length > 1)) {
      return false;
    }
    unscaled = (eightDigits(digits) ^ -sign) + sign;
    scale = 0;
    pieces = 1;
    spelling = Spellings.INTEGER;
    return true;
  }

  /** The number whose digits are a word's bytes, the highest digit in the lowest byte. */
  public static long eightDigits(long digits) {
    // Neighbouring digits, then pairs, then fours are joined by one multiplication each.
    long pairs = (digits * (10 * 256 + 1)) >>> 8 & 0x00FF00FF00FF00FFL;
    long fours = (pairs * (100 * 65536 + 1)) >>> 16 & 0x0000FFFF0000FFFFL;
    return (fours * (10_000 * (1L << 32) + 1)) >>> 32;
  }

  /** The last narrow number is {@code unscaled() / 10^scale()}, with a magnitude below 10^18. */
  public long unscaled() {
    return unscaled;
  }

  /** From 0 to 18. */
  public int scale() {
    return scale;
  }

  /** The last number is the sum of so many pieces, which share no decimal place. */
  public int pieces() {
    return pieces;
  }

  /** A piece is {@code unscaled(piece) / 10^scale(piece)}. The first is the largest. */
  public long unscaled(int piece) {
    return piece == pieces - 1 ? unscaled : earlier[2 * piece];
  }

  /** It may be negative. */
  public int scale(int piece) {
    return piece == pieces - 1 ? scale : (int) earlier[2 * piece + 1];
  }

  /** The last number. */
  public BigDecimal value() {
    BigDecimal value = BigDecimal.valueOf(unscaled, scale);
    for (int piece = pieces - 2; piece >= 0; piece--) {
      value = value.add(BigDecimal.valueOf(unscaled(piece), scale(piece)));
    }
    return value;
  }

  /** The one of the {@link Spellings} that gives back the very bytes of the last number. */
  public int spelling() {
    return spelling;
  }

  public static long powerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** How many digits a magnitude has. Zero has none. */
  public static int digits(long magnitude) {
    // 1233 / 4096 is just under the logarithm of 2.
    int digits = Planes.bitsFor(magnitude) * 1233 >>> 12;
    return digits + (int) (POWERS_OF_TEN[digits] - 1 - magnitude >>> 63);
  }

  /** How many bytes {@link #format} writes. */
  public static int formattedLength(long unscaled, int scale) {
    return Math.max(digits(Math.abs(unscaled)), scale + 1)
        + Integer.signum(scale)
        + (int) (unscaled >>> 63);
  }

  /** Points the slice at the digits of any long but the least, which it writes into the array. */
  public static Slice formatWhole(long number, byte[] room, Slice into) {
    long magnitude = Math.abs(number);
    long upper = magnitude / EIGHT_DIGITS;
    if (upper > 0) {
      Bytes.setLong(room, 8, spellEight(upper / EIGHT_DIGITS));
      Bytes.setLong(room, 16, spellEight(upper % EIGHT_DIGITS));
    }
    Bytes.setLong(room, 24, spellEight(magnitude % EIGHT_DIGITS));
    int length = Math.max(1, digits(magnitude));
    room[WHOLE_END - length - 1] = '-';
    return into.set(room, WHOLE_END - length - (int) (number >>> 63), WHOLE_END);
  }

  /** The {@link Bytes#key} of the digits of a natural number below {@link #SHORT_WHOLE}. */
  public static long keyOf(long number) {
    int length = Math.max(1, digits(number));
    return spellEight(number) >>> Long.SIZE - Byte.SIZE * length | 1L << Byte.SIZE * length;
  }

  /** Halves the digits three times, with all parts side by side in one word. */
  private static long spellEight(long number) {
    long fours = number / 10_000 | number % 10_000 << 32;
    long hundreds = fours * 10_486 >>> 20 & 0x7F0000007FL;
    long twos = hundreds | fours - 100 * hundreds << 16;
    long tens = twos * 103 >>> 10 & 0x000F000F000F000FL;
    return (tens | twos - 10 * tens << 8) + 0x3030303030303030L;
  }

  /** Writes a narrow number so that it ends at {@code end}, and returns where it starts. */
  public static int format(long unscaled, int scale, byte[] into, int end) {
    int at = end;
    long rest = Math.abs(unscaled);
    for (int written = 0; rest != 0 || written <= scale; written++) {
      if (written == scale && scale > 0) {
        into[--at] = '.';
      }
      into[--at] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    if (unscaled < 0) {
      into[--at] = '-';
    }
    return at;
  }

  private Form scanAnyForm(byte[] bytes, int start, int end) {
    int at = start;
    while (at < end && Characters.isSpace(bytes[at])) {
      at++;
    }
    if (at == end) {
      return Form.BLANK;
    }
    if (end - start > MAX_BYTES) {
      return Form.NOT_A_NUMBER;
    }
    int stop = end;
    while (Characters.isSpace(bytes[stop - 1])) {
      stop--;
    }
    boolean negative = bytes[at] == '-';
    boolean isRegular = at == start && stop == end && bytes[at] != '+';
    int first = negative || bytes[at] == '+' ? at + 1 : at;
    unscaled = 0;
    pieces = 1;
    digits = 0;
    int point = readDigits(bytes, first, stop);
    int last = point < stop && bytes[point] == '.' ? readDigits(bytes, point + 1, stop) : point;
    int exponent = digits == 0 || last == stop ? 0 : exponent(bytes, last, stop);
    if (digits == 0 || Math.abs(exponent) > MAX_EXPONENT) {
      return Form.NOT_A_NUMBER;
    }
    boolean isZero = unscaled == 0 && pieces == 1;
    spelling =
        isRegular && !(negative && isZero)
            ? Spellings.of(bytes, first, point, last, stop, exponent, isZero)
            : Spellings.NONE;
    scale = Math.max(last - point - 1, 0) - exponent;
    unscaled = negative ? -unscaled : unscaled;
    for (int piece = 0; piece < pieces - 1; piece++) {
      earlier[2 * piece] *= negative ? -1 : 1;
      earlier[2 * piece + 1] += scale - digits;
    }
    return pieces == 1 ? narrow() : Form.WIDE;
  }

  /** Takes in a run of digits, eight at a time, and returns where it ends. */
  private int readDigits(byte[] bytes, int start, int end) {
    int at = start;
    while (at < end) {
      long values = Bytes.word(bytes, at) ^ 0x3030303030303030L;
      int run = Math.min(Long.numberOfTrailingZeros(nonDigits(values)) >>> 3, end - at);
      if (run == 0) {
        break;
      }
      if (unscaled >= POWERS_OF_TEN[MAX_DIGITS - run]) {
        endPiece();
      }
      unscaled = unscaled * POWERS_OF_TEN[run] + eightDigits(values << (-8 * run));
      digits += run;
      at += run;
      if (run < 8) {
        break;
      }
    }
    return at;
  }

  /** Until the number ends, the count of digits so far stands in for the piece's scale. */
  private void endPiece() {
    if (earlier.length < 2 * pieces) {
      earlier = Arrays.copyOf(earlier, 4 * pieces);
    }
    earlier[2 * pieces - 2] = unscaled;
    earlier[2 * pieces - 1] = digits;
    pieces++;
    unscaled = 0;
  }

  private Form narrow() {
    if (Math.abs(scale) > MAX_DIGITS
        || (scale < 0 && Math.abs(unscaled) >= POWERS_OF_TEN[MAX_DIGITS + scale])) {
      return Form.WIDE;
    }
    if (scale < 0) {
      unscaled *= POWERS_OF_TEN[-scale];
      scale = 0;
    }
    return Form.NARROW;
  }

  /** The exponent that fills the range, or a value past the limit if anything else does. */
  private static int exponent(byte[] bytes, int start, int end) {
    int invalid = MAX_EXPONENT + 1;
    int at = start + 1;
    if ((bytes[start] | 0x20) != 'e' || at == end) {
      return invalid;
    }
    boolean negative = bytes[at] == '-';
    if ((negative || bytes[at] == '+') && ++at == end) {
      return invalid;
    }
    int value = 0;
    for (; at < end; at++) {
      if (!isDigit(bytes[at])) {
        return invalid;
      }
      value = Math.min(value * 10 + (bytes[at] - '0'), invalid);
    }
    return negative ? -value : value;
  }

  private static boolean isDigit(byte b) {
    return b >= '0' && b <= '9';
  }
}
