package io.spinecut.tree;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Recognizes a number with a currency, a percent sign, grouped digits or a decimal comma. */
final class WrittenAmounts {
  static final int MOST_BYTES = 40;

  private static final byte[][] SIGNS = words("-", "+", "−");
  private static final byte[][] SPACES = words(" ", "\u00a0", "\u202f");
  private static final byte[][] POINTS = words(",", ".");
  private static final byte[][] GROUPINGS = words(",", ".", "'", "’", " ", "\u00a0", "\u202f");
  private static final byte[][] UNITS =
      words(
          "$ € £ ¥ ₹ ₩ ₽ ₺ ₪ % R$ US$ A$ C$ kr zł USD EUR GBP CHF JPY CAD AUD CNY INR".split(" "));

  private static final Pattern ADDRESS =
      Pattern.compile("(1?\\d?\\d|2[0-4]\\d|25[0-5])(\\.(1\\d\\d|2[0-4]\\d|25[0-5])){3}");

  /** By a byte, whether one may begin with it. */
  private static final boolean[] BEGINS = new boolean[256];

  static {
    Stream.of(SIGNS, UNITS, words("(0123456789".split("")))
        .flatMap(Arrays::stream)
        .forEach(word -> BEGINS[word[0] & 0xFF] = true);
  }

  private final byte[] bytes;
  private final int end;
  private int at;

  private WrittenAmounts(byte[] bytes, int start, int end) {
    this.bytes = bytes;
    this.at = start;
    this.end = end;
  }

  private static byte[][] words(String... words) {
    return Arrays.stream(words).map(word -> word.getBytes(UTF_8)).toArray(byte[][]::new);
  }

  static boolean mayBe(byte first, int length) {
    return length <= MOST_BYTES && BEGINS[first & 0xFF];
  }

  /** A plain numeral passes too. */
  static boolean isOne(Slice text) {
    byte[] bytes = text.bytes();
    if (text.length() < 2 || !mayBe(bytes[text.start()], text.length())) {
      return false;
    }
    int brackets = bytes[text.start()] == '(' && bytes[text.end() - 1] == ')' ? 1 : 0;
    return new WrittenAmounts(bytes, text.start() + brackets, text.end() - brackets).scan();
  }

  /** Whether an amount also spells an IP address, as 10.100.200.100 does. */
  static boolean mayBeAddress(Slice amount) {
    return amount.length() >= "1.100.100.100".length()
        && ADDRESS.matcher(amount.toString()).matches();
  }

  /** A hash of all but the values of its digits, or -1 if it is negative. */
  static int shape(Slice amount) {
    String text = amount.toString();
    int hash = 0;
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (next == '-' || next == '−' || next == '(') {
        return -1;
      }
      hash = (hash + (next >= '0' && next <= '9' ? '0' : next)) * 0x9E3779B1;
    }
    return hash >>> Byte.SIZE;
  }

  private boolean scan() {
    boolean hasSign = take(SIGNS) >= 0;
    boolean hasUnit = !isDigit(at) && take(UNITS) >= 0;
    if (hasUnit) {
      var _ = take(SPACES);
      var _ = hasSign ? 0 : take(SIGNS);
    }
    if (!number()) {
      return false;
    }
    if (at == end || hasUnit) {
      return at == end;
    }
    var _ = take(SPACES);
    return take(UNITS) >= 0 && at == end;
  }

  private boolean number() {
    int first = digits();
    int afterGroups = at;
    int grouping = first <= 3 ? take(GROUPINGS) : -1;
    boolean isGrouped = false;
    // In India all groups but the last have two digits.
    for (int mark = grouping; mark >= 0 && mark == grouping; mark = take(GROUPINGS)) {
      int group = digits();
      if (group == 3) {
        afterGroups = at;
        isGrouped = true;
      } else if (group != 2 || grouping != 0) {
        break;
      }
    }
    at = afterGroups;
    int point = take(POINTS);
    return first > 0 && (point < 0 || (digits() > 0 && !(isGrouped && point == grouping)));
  }

  private int digits() {
    int start = at;
    while (isDigit(at)) {
      at++;
    }
    return at - start;
  }

  private boolean isDigit(int place) {
    return place < end && bytes[place] >= '0' && bytes[place] <= '9';
  }

  /** Passes one of some words and gives its index, or gives -1. */
  private int take(byte[][] words) {
    for (int index = 0; index < words.length && at < end; index++) {
      byte[] word = words[index];
      if (bytes[at] == word[0]
          && Arrays.equals(bytes, at, Math.min(end, at + word.length), word, 0, word.length)) {
        at += word.length;
        return index;
      }
    }
    return -1;
  }
}
