package io.spinecut.tree;

import io.spinecut.tree.bits.Bytes;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The strings from a low bound up to, but not including, a high one, in the order of their bytes.
 * Equality, order and a prefix are all such tests, which a column can answer without its strings.
 */
public final class TextRange implements WordTest {
  /** No UTF-8 has this byte, so it follows every string. */
  private static final byte PAST_ALL = (byte) 0xFF;

  private final byte[] low;
  private final byte[] high;
  private final int shared;

  // The bounds' first bytes, which settle most strings.
  private final long lowStart;
  private final long highStart;

  private final List<Needle> words;

  private TextRange(byte[] low, byte[] high) {
    this.low = low;
    this.high = high;
    lowStart = firstBytes(Arrays.copyOf(low, Long.BYTES), 0, low.length);
    highStart = firstBytes(Arrays.copyOf(high, Long.BYTES), 0, high.length);
    int differs = Arrays.mismatch(low, high);
    shared = differs < 0 ? low.length : differs;
    words = shared == 0 ? List.of() : List.of(new Needle(new Slice().set(low, 0, shared)));
  }

  public static TextRange equalTo(Slice text) {
    return new TextRange(text.toArray(), followedBy(text, (byte) 0));
  }

  public static TextRange startingWith(Slice prefix) {
    return new TextRange(prefix.toArray(), followedBy(prefix, PAST_ALL));
  }

  public static TextRange below(Slice bound, boolean orEqual) {
    return new TextRange(new byte[0], orEqual ? followedBy(bound, (byte) 0) : bound.toArray());
  }

  public static TextRange above(Slice bound, boolean orEqual) {
    return new TextRange(
        orEqual ? bound.toArray() : followedBy(bound, (byte) 0), new byte[] {PAST_ALL});
  }

  private static byte[] followedBy(Slice text, byte last) {
    byte[] bytes = Arrays.copyOf(text.toArray(), text.length() + 1);
    bytes[text.length()] = last;
    return bytes;
  }

  /** The least string in the range. The bytes must not be changed. */
  public byte[] low() {
    return low;
  }

  /** The least bytes after the range, which need not be UTF-8. They must not be changed. */
  public byte[] high() {
    return high;
  }

  /** How many bytes of the low bound every string in the range starts with. */
  public int sharedBytes() {
    return shared;
  }

  /** Whether the low bound is the only string in the range. */
  public boolean isOneString() {
    return high.length == low.length + 1 && shared == low.length && high[shared] == 0;
  }

  /** Whether it has just the strings that start with the low bound. */
  public boolean isPrefix() {
    return high.length == low.length + 1 && shared == low.length && high[shared] == PAST_ALL;
  }

  /** The number that its only string spells, if it has one string and that does. */
  public @Nullable BigDecimal onlyNumber() {
    return isOneString() ? Numeral.parse(new Slice().set(low, 0, low.length)) : null;
  }

  /** False only if none of its strings spells one of some numbers. */
  public boolean maySpell(Predicate<BigDecimal> numbers) {
    return !isOneString() || (onlyNumber() instanceof BigDecimal number && numbers.test(number));
  }

  /** Whether a string comes before all of the range. */
  public boolean follows(Slice text) {
    return compare(text, low) < 0;
  }

  /** Whether a string comes after all of the range. */
  public boolean precedes(Slice text) {
    return compare(text, high) >= 0;
  }

  @Override
  public boolean test(Slice text) {
    if (isOneString()) {
      return text.length() == low.length && compare(text, low) == 0;
    }
    if (text.start() + Long.BYTES <= text.bytes().length) {
      long start = firstBytes(text.bytes(), text.start(), text.length());
      if (start != lowStart && start != highStart) {
        return start > lowStart && start < highStart;
      }
    }
    return !follows(text) && !precedes(text);
  }

  /** The prefix that the strings share. */
  @Override
  public List<Needle> words() {
    return words;
  }

  /** Up to eight bytes, padded with zeros, as a number that never falls as the string rises. */
  private static long firstBytes(byte[] bytes, int start, int length) {
    long kept = length >= Long.BYTES ? -1 : ~(-1L >>> Byte.SIZE * length);
    return Long.reverseBytes(Bytes.getLong(bytes, start)) & kept ^ Long.MIN_VALUE;
  }

  private static int compare(Slice text, byte[] bound) {
    return Arrays.compareUnsigned(text.bytes(), text.start(), text.end(), bound, 0, bound.length);
  }
}
