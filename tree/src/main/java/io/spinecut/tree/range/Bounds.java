package io.spinecut.tree.range;

import static io.spinecut.tree.range.Aspect.FACTS;
import static io.spinecut.tree.range.Aspect.NUMBERS;
import static io.spinecut.tree.range.Aspect.TEXTS;
import static io.spinecut.tree.range.Aspect.TIMES;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.TimeSpan;
import io.spinecut.tree.text.TextBounds;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the nodes of one {@link Name} in some tiles may be. They only ever widen. */
@SuppressWarnings("EnumOrdinal") // The order of the facts and roles is part of the format.
public final class Bounds {
  /** What some value may be. */
  public enum Fact {
    ANY_VALUE,
    BLANK,
    /** Neither a number nor blank. */
    OTHER_TEXT,
    /** Longer than a number can be. */
    LONG_TEXT,
    /** A number whose text is outside the range of the texts. */
    SPELLED_NUMBER,
    /** Anything but an ISO date without a time of day. */
    NO_DATE,
    /** Anything but one with a time of day. */
    NO_TIME,
    /** A date in another zone than UTC. */
    OFFSET
  }

  /** How a node is stored. Each role has a bit for each JSON type. */
  public enum Role {
    ROW,
    /** A row with children. */
    PARENT,
    /** A field or an attribute, of which a row has at most one with a name. */
    FOLDED;

    private long bit(JsonType type) {
      return 1L << Short.SIZE * (ordinal() + 1) + type.ordinal();
    }
  }

  final long[] words = new long[Aspect.ALL_WORDS];

  private Bounds(boolean isFull) {
    words[FACTS.start] = isFull ? -1 : 0;
    NUMBERS.fill(words, isFull);
    TIMES.fill(words, isFull);
    TEXTS.fill(words, isFull);
  }

  public static Bounds nothing() {
    return new Bounds(false);
  }

  public static Bounds anything() {
    return new Bounds(true);
  }

  public void add(Bounds other) {
    FACTS.widen(words, other.words, FACTS.start);
    NUMBERS.widen(words, other.words, NUMBERS.start);
    TIMES.widen(words, other.words, TIMES.start);
    TEXTS.widen(words, other.words, TEXTS.start);
  }

  public void add(Role role, JsonType type) {
    words[FACTS.start] |= role.bit(type);
  }

  public void add(Fact fact, boolean holds) {
    words[FACTS.start] |= holds ? 1L << fact.ordinal() : 0;
  }

  /** They are kept as doubles, rounded outward. */
  public void addNumbers(BigDecimal least, BigDecimal greatest) {
    NUMBERS.widen(words, new long[] {key(least, -1), key(greatest, 1)}, 0);
  }

  /** Null stands for values that need not be dates. */
  public void addTimes(@Nullable TimeSpan span) {
    add(Fact.NO_DATE, span == null || span.hasTime());
    add(Fact.NO_TIME, span == null || !span.hasTime());
    if (span != null) {
      add(Fact.OFFSET, span.leastOffset() != 0 || span.greatestOffset() != 0);
      TIMES.widen(words, new long[] {span.from(), span.until() - 1}, 0);
    }
  }

  /** Takes the four keys of some {@link TextBounds}, or null for any text. */
  public void addTexts(long @Nullable [] keys) {
    if (keys == null) {
      TEXTS.fill(words, true);
    } else {
      TEXTS.widen(words, keys, 0);
    }
  }

  boolean mayBe(Role role, Set<JsonType> types) {
    for (JsonType type : types) {
      if ((words[FACTS.start] & role.bit(type)) != 0) {
        return true;
      }
    }
    return false;
  }

  public boolean mayHave(Fact fact) {
    return (words[FACTS.start] >>> fact.ordinal() & 1) != 0;
  }

  boolean mayHaveText(TextRange range) {
    int at = TEXTS.start;
    return !TEXTS.precedes(words, words)
        && TextBounds.mayMeet(words[at], words[at + 1], words[at + 2], words[at + 3], range);
  }

  /** Whether their numbers, times and texts are the same. */
  public boolean hasRangesOf(Bounds other) {
    return Stream.of(NUMBERS, TIMES, TEXTS)
        .allMatch(it ->
            Arrays.equals(
                words, it.start, it.start + it.words, other.words, it.start, it.start + it.words));
  }

  public boolean hasNumbersOrTimes() {
    return mayHaveNumbers() || !TIMES.precedes(words, words);
  }

  boolean mayHaveNumbers() {
    return !NUMBERS.precedes(words, words);
  }

  /** The bound of the numbers on the side of a sign, or null if they have none. */
  @Nullable BigDecimal number(int sign) {
    double bound = Double.longBitsToDouble(flip(words[NUMBERS.start + (sign > 0 ? 1 : 0)]));
    return Double.isFinite(bound) ? new BigDecimal(bound) : null;
  }

  @Nullable TimeSpan timeSpan() {
    int reach = mayHave(Fact.OFFSET) ? TimeSpan.MAX_OFFSET : 0;
    boolean unknown =
        words[TIMES.start] == Long.MIN_VALUE || words[TIMES.start + 1] == Long.MAX_VALUE;
    return unknown || mayHave(Fact.NO_DATE) == mayHave(Fact.NO_TIME)
        ? null
        : new TimeSpan(
            mayHave(Fact.NO_DATE), words[TIMES.start], words[TIMES.start + 1] + 1, -reach, reach);
  }

  /** The key of the nearest double on the side of a sign. */
  private static long key(BigDecimal number, int sign) {
    double near = Math.clamp(number.doubleValue(), -Double.MAX_VALUE, Double.MAX_VALUE);
    if (sign * Integer.signum(number.compareTo(new BigDecimal(near))) > 0) {
      near = sign > 0 ? Math.nextUp(near) : Math.nextDown(near);
    }
    return flip(Double.doubleToLongBits(near));
  }

  /** Turns the bits of a double into a long that sorts as it does, and back. */
  private static long flip(long bits) {
    return bits ^ (bits >> 63 >>> 1);
  }
}
