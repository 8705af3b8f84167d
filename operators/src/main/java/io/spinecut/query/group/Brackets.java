package io.spinecut.query.group;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.physical.Threshold;
import io.spinecut.tree.memory.Heap;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Narrows, for each group, the range of {@link Magnitudes} that holds its quantile. A histogram of
 * the numbers within the range narrows it to one {@link Bracket}.
 *
 * <p>The first histogram is a table of {@link Digest}s. A later one is a table whose keys are the
 * group's and then the bucket, and whose totals are the count, and the least and the greatest
 * magnitude. What comes of either is two tables by group: the quantiles that it settles, and the
 * <i>open</i> brackets of the others. Where groups have no keys, those have one, which is empty.
 */
public final class Brackets {
  /** How many bits finer each later histogram's buckets are. */
  private static final int STEP = 15;

  /** The most histograms that it takes. In the last, each number is a bucket of its own. */
  public static final int ROUNDS = Histogram.MAX_SHIFT / STEP + 2;

  /** In place of a shift: each number is to be a bucket of its own. */
  public static final int LISTED = -1;

  /** The most numbers that are listed as a small share of their group's. One task sorts them. */
  private static final int MOST_LISTED = 500_000;

  private static final int SMALL_SHARE = 32;

  // The totals of an open bracket. The ranks are of the numbers sought, among those in the range.
  private static final int LOW = 0;
  private static final int HIGH = 1;
  private static final int LOWER_RANK = 2;
  private static final int UPPER_RANK = 3;
  private static final int NEXT_SHIFT = 4;

  /** Which numbers are sought: the one with a share at or below it, or if null the middle ones. */
  public record Target(@Nullable BigDecimal share) {
    /** Counted from 1. */
    long rank(long count, boolean upper) {
      if (share == null) {
        return upper ? count / 2 + 1 : (count + 1) / 2;
      }
      BigDecimal rank = share.multiply(BigDecimal.valueOf(count));
      return Math.max(1, rank.setScale(0, RoundingMode.CEILING).longValueExact());
    }

    @Override
    public String toString() {
      return share == null ? "median" : share.toPlainString();
    }
  }

  /** The groups, with one total that none has yet. */
  private final GroupTable keys;

  private final int keyCount;
  private final int round;
  private final IntFunction<Bracket> byGroup;

  /** Knows of some groups at little cost that they are settled. */
  private IntPredicate isSettled = _ -> false;

  private Brackets(GroupTable keys, int keyCount, int round, IntFunction<Bracket> byGroup) {
    this.keys = keys;
    this.keyCount = keyCount;
    this.round = round;
    this.byGroup = byGroup;
  }

  /** Those of the first round. */
  public static Brackets ofDigests(GroupTable digests, int keyCount, Target target) {
    GroupObjects<Digest> objects = digests.objects();
    Brackets brackets =
        new Brackets(
            noQuantiles(keyCount).withKeysOf(digests),
            keyCount,
            0,
            group -> requireNonNull(objects.get(group)).find(target));
    brackets.isSettled = group -> requireNonNull(objects.get(group)).isExact();
    return brackets;
  }

  /** Those of a later round, given a histogram that isn't empty and what was open before it. */
  public static Brackets ofHistogram(GroupTable histogram, int round, GroupTable before) {
    int keyCount = histogram.keyCount() - 1;
    GroupTable keys = keyCount > 0 ? histogram.firstKeys(1) : noQuantiles(0);
    if (keyCount == 0) {
      var _ = keys.add(1, noKeys(1));
    }
    int[] buckets = histogram.sortedWithinFirstKeys();
    Heap.expect(8L * keys.size());
    int[] ends = new int[keys.size()];
    for (int at = 0; at < buckets.length; at++) {
      ends[keyCount == 0 ? 0 : histogram.ofFirstKeys(buckets[at])] = at + 1;
    }
    int[] earlier = before.find(keys.size(), keys.allKeys());
    return new Brackets(
        keys,
        keyCount,
        round,
        group ->
            find(histogram, buckets, group == 0 ? 0 : ends[group - 1], before, earlier[group]));
  }

  private static Bracket find(
      GroupTable histogram, int[] buckets, int start, GroupTable before, int earlier) {
    GroupTotals counts = histogram.totals(0);
    long lowerRank = before.totals(LOWER_RANK).narrow(earlier);
    long upperRank = before.totals(UPPER_RANK).narrow(earlier);
    int at = start;
    long passed = 0;
    for (; passed + counts.narrow(buckets[at]) < lowerRank; at++) {
      passed += counts.narrow(buckets[at]);
    }
    int lower = buckets[at];
    int upper = buckets[upperRank - passed <= counts.narrow(lower) ? at : at + 1];
    long numbers = counts.narrow(lower) + (lower == upper ? 0 : counts.narrow(upper));
    int shift = nextShift(before, earlier);
    return new Bracket(
        histogram.totals(1).narrow(lower),
        histogram.totals(2).narrow(upper),
        lowerRank - passed,
        upperRank - passed,
        numbers,
        numbers,
        shift,
        onlyNumber(histogram, lower, shift),
        onlyNumber(histogram, upper, shift));
  }

  private static @Nullable BigDecimal onlyNumber(GroupTable histogram, int bucket, int shift) {
    return shift == LISTED
        ? histogram.number(histogram.keyCount() - 1, bucket)
        : Magnitudes.onlyNumber(
            histogram.totals(1).narrow(bucket),
            histogram.totals(2).narrow(bucket),
            Digest.ANY_PLACES);
  }

  /** Reads the one key of so many rows where groups have none. */
  public static GroupTable.KeyReader noKeys(int count) {
    return (_, into) -> {
      into.addEmpty();
      return new int[count];
    };
  }

  public static GroupTable noQuantiles(int keyCount) {
    return new GroupTable(Math.max(1, keyCount), new int[] {1});
  }

  public static GroupTable noneOpen(int keyCount) {
    return new GroupTable(Math.max(1, keyCount), new int[] {1, 1, 1, 1, 1});
  }

  /** Its one total is the quantile, which a group that is still open lacks. */
  public GroupTable quantiles() {
    for (int group = 0; group < keys.size(); group++) {
      if (byGroup.apply(group).quantile() instanceof BigDecimal quantile) {
        keys.totals(0).add(group, quantile);
      }
    }
    return keys;
  }

  public GroupTable open() {
    List<Bracket> brackets = new ArrayList<>();
    IntStream.Builder groups = IntStream.builder();
    for (int group = 0; group < keys.size(); group++) {
      if (!isSettled.test(group)
          && byGroup.apply(group) instanceof Bracket bracket
          && !bracket.isSettled()) {
        Heap.expect(Bracket.BYTES);
        brackets.add(bracket);
        groups.add(group);
      }
    }
    int[] unsettled = groups.build().toArray();
    GroupTable open = noneOpen(keyCount);
    int[] ids = open.add(unsettled.length, keys.keysOf(unsettled));
    for (int at = 0; at < unsettled.length; at++) {
      Bracket bracket = brackets.get(at);
      open.totals(LOW).add(ids[at], bracket.low());
      open.totals(HIGH).add(ids[at], bracket.high());
      open.totals(LOWER_RANK).add(ids[at], bracket.lowerRank());
      open.totals(UPPER_RANK).add(ids[at], bracket.upperRank());
      open.totals(NEXT_SHIFT)
          .add(ids[at], isListed(bracket) ? LISTED : Math.max(0, bracket.shift() - STEP));
    }
    return open;
  }

  private boolean isListed(Bracket bracket) {
    long few = keyCount == 0 ? Threshold.FEW_NUMBERS.get() : Threshold.FEW_NUMBERS_OF_A_GROUP.get();
    return round + 2 == ROUNDS
        || bracket.shift() == 0
        || bracket.numbers() <= Math.clamp(bracket.total() / SMALL_SHARE, few, MOST_LISTED);
  }

  /** No magnitude within an open bracket is less. */
  public static long low(GroupTable open, int group) {
    return open.totals(LOW).narrow(group);
  }

  public static long high(GroupTable open, int group) {
    return open.totals(HIGH).narrow(group);
  }

  /**
   * What a magnitude within an open bracket is shifted by to give its bucket, or {@link #LISTED}.
   */
  public static int nextShift(GroupTable open, int group) {
    return (int) open.totals(NEXT_SHIFT).narrow(group);
  }
}
