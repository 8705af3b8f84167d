package io.spinecut.tree;

import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Planes;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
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
  public static final int MAX_EXPONENT = 1000;

  /** The largest scale of a narrow number, and the most digits it may have. */
  static final int MAX_DIGITS = 18;

  /** The longest text that {@link #format} writes: a sign, "0." and the digits. */
  public static final int MAX_PLAIN_BYTES = MAX_DIGITS + 3;

  private static final long[] POWERS_OF_TEN = new long[MAX_DIGITS + 1];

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
    /** A number that needs {@link #parse}. */
    WIDE
  }

  private long unscaled;
  private int scale;
  private boolean plain;

  /** The number that the text spells, or null. */
  public static @Nullable BigDecimal parse(String text) {
    return text.length() > MAX_BYTES ? null : parse(Slice.of(text));
  }

  /** The number that the bytes spell, or null. */
  public static @Nullable BigDecimal parse(Slice text) {
    Numeral numeral = new Numeral();
    return switch (numeral.scan(text.bytes(), text.start(), text.end())) {
      case BLANK, NOT_A_NUMBER -> null;
      case NARROW -> BigDecimal.valueOf(numeral.unscaled, numeral.scale);
      case WIDE ->
          new BigDecimal(
              new String(text.bytes(), text.start(), text.length(), StandardCharsets.US_ASCII)
                  .trim());
    };
  }

  /** Reads a string. A narrow number stays in this object until the next call. */
  public Form scan(byte[] bytes, int start, int end) {
    if (start < end && (bytes[start] & 0xFF) > '9') {
      return Form.NOT_A_NUMBER;
    }
    return scanShortInteger(bytes, start, end) ? Form.NARROW : scanDecimal(bytes, start, end);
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
    if ((((digits + 0x7676767676767676L) | digits) & 0x8080808080808080L) != 0
        || length == sign
        || ((unsigned & 0xFF) == 0 && length > 1)) {
      return false;
    }
    unscaled = (eightDigits(digits) ^ -sign) + sign;
    scale = 0;
    plain = true;
    return true;
  }

  /** The number whose digits are a word's bytes, the highest digit in the lowest byte. */
  public static long eightDigits(long digits) {
    // Neighbouring digits, then pairs, then fours are joined by one multiplication each.
    long pairs = (digits * (10 * 256 + 1)) >>> 8 & 0x00FF00FF00FF00FFL;
    long fours = (pairs * (100 * 65536 + 1)) >>> 16 & 0x0000FFFF0000FFFFL;
    return (fours * (10_000 * (1L << 32) + 1)) >>> 32;
  }

  private Form scanDecimal(byte[] bytes, int start, int end) {
    int length = end - start;
    if (length == 0 || length > MAX_DIGITS) {
      return scanAnyForm(bytes, start, end);
    }
    int sign = bytes[start] == '-' ? 1 : 0;
    int first = start + sign;
    int point = end;
    long digits = 0;
    for (int at = first; at < end; ) {
      long values = Bytes.word(bytes, at) ^ 0x3030303030303030L;
      long others = ((values + 0x7676767676767676L) | values) & 0x8080808080808080L;
      int run = Math.min(Long.numberOfTrailingZeros(others) >>> 3, end - at);
      if (run == 0) {
        return scanAnyForm(bytes, start, end);
      }
      digits = digits * POWERS_OF_TEN[run] + eightDigits(values << (-8 * run));
      at += run;
      if (at < end && point == end && bytes[at] == '.') {
        point = at++;
      }
    }
    if (point == first || point == end - 1) {
      return scanAnyForm(bytes, start, end);
    }
    unscaled = (digits ^ -sign) + sign;
    scale = Math.max(0, end - point - 1);
    plain = (bytes[first] != '0' || point == first + 1) && (digits != 0 || sign == 0);
    return Form.NARROW;
  }

  /** The last narrow number is {@code unscaled() / 10^scale()}, with a magnitude below 10^18. */
  public long unscaled() {
    return unscaled;
  }

  /** From 0 to 18. */
  public int scale() {
    return scale;
  }

  /** Whether {@link #format} gives back the very bytes of the last narrow number. */
  public boolean isPlain() {
    return plain;
  }

  public static long powerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** How many bytes {@link #format} writes. */
  public static int formattedLength(long unscaled, int scale) {
    long magnitude = Math.abs(unscaled);
    // 1233 / 4096 is just under the logarithm of 2.
    int digits = Planes.bitsFor(magnitude) * 1233 >>> 12;
    digits += (int) (POWERS_OF_TEN[digits] - 1 - magnitude >>> 63);
    return Math.max(digits, scale + 1) + Integer.signum(scale) + (int) (unscaled >>> 63);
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
    while (at < end && isWhitespace(bytes[at])) {
      at++;
    }
    if (at == end) {
      return Form.BLANK;
    }
    if (end - start > MAX_BYTES) {
      return Form.NOT_A_NUMBER;
    }
    int stop = end;
    while (isWhitespace(bytes[stop - 1])) {
      stop--;
    }
    boolean negative = bytes[at] == '-';
    if (negative || bytes[at] == '+') {
      at++;
    }
    long value = 0;
    int digits = 0;
    int decimals = -1;
    boolean wide = false;
    for (; at < stop; at++) {
      if (bytes[at] == '.' && decimals < 0) {
        decimals = 0;
      } else if (isDigit(bytes[at])) {
        wide |= value >= POWERS_OF_TEN[MAX_DIGITS - 1];
        value = value * 10 + (bytes[at] - '0');
        digits++;
        decimals += decimals < 0 ? 0 : 1;
      } else {
        break;
      }
    }
    int exponent = digits == 0 || at == stop ? 0 : exponent(bytes, at, stop);
    if (digits == 0 || Math.abs(exponent) > MAX_EXPONENT) {
      return Form.NOT_A_NUMBER;
    }
    return wide ? Form.WIDE : narrow(negative ? -value : value, Math.max(decimals, 0) - exponent);
  }

  private Form narrow(long value, int decimals) {
    if (Math.abs(decimals) > MAX_DIGITS
        || (decimals < 0 && Math.abs(value) >= POWERS_OF_TEN[MAX_DIGITS + decimals])) {
      return Form.WIDE;
    }
    unscaled = decimals < 0 ? value * POWERS_OF_TEN[-decimals] : value;
    scale = Math.max(decimals, 0);
    plain = false;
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

  private static boolean isWhitespace(byte b) {
    return b == ' ' || b == '\n' || b == '\t' || b == '\r';
  }
}
