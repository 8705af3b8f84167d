package io.spinecut.tree;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Recognizes the durations of ISO 8601, as in {@code PT1H30M} or {@code P2W}. */
final class IsoDurations {
  /**
   * The shape of those whose text is in no order: negative ones, and those with a part too large.
   */
  static final int IRREGULAR = 0;

  private static final int MOST_BYTES = 40;
  private static final int WIDTH_BITS = 3;
  private static final Pattern DURATION =
      Pattern.compile(
          "-?P(?=[\\dT])(?:(\\d+)Y)?(?:(\\d+)M)?(?:(\\d+)W)?(?:(\\d+)D)?"
              + "(?:T(?=\\d)(?:(\\d+)H)?(?:(\\d+)M)?(?:(\\d+)(\\.\\d+)?S)?)?");

  /** By part, how many of it make the one before. */
  private static final int[] LIMITS = {0, 12, 5, 31, 24, 60, 60};

  private IsoDurations() {}

  /** For a text that begins with a letter. */
  static boolean mayBe(byte first, int length) {
    return first == 'P' && length <= MOST_BYTES;
  }

  static boolean isOne(Slice text) {
    if (text.length() < "P1D".length()) {
      return false;
    }
    byte[] bytes = text.bytes();
    int first = text.start() + (bytes[text.start()] == '-' ? 1 : 0);
    // Ingest asks this of most strings, so few may get as far as the pattern.
    return mayBe(bytes[first], text.length())
        && (bytes[first + 1] == 'T' || bytes[first + 1] <= '9')
        && DURATION.matcher(text.toString()).matches();
  }

  /** The same number for durations that have the same parts, each with as many digits. */
  static int shape(Slice duration) {
    Matcher parts = DURATION.matcher(duration.toString());
    if (!parts.matches() || duration.bytes()[duration.start()] == '-') {
      return IRREGULAR;
    }
    int shape = 0;
    for (int part = 0; part < LIMITS.length; part++) {
      String digits = parts.group(part + 1);
      int width = digits == null ? 0 : digits.length();
      if (width >= 1 << WIDTH_BITS
          || (digits != null && shape != 0 && Integer.parseInt(digits) >= LIMITS[part])) {
        return IRREGULAR;
      }
      shape = shape << WIDTH_BITS | width;
    }
    String decimals = parts.group(LIMITS.length + 1);
    return shape * MOST_BYTES + (decimals == null ? 0 : decimals.length());
  }
}
