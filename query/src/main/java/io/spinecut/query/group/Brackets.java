package io.spinecut.query.group;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.plan.Wire;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * For each group, a range of {@link Magnitudes} that holds its quantile, and in the end the
 * quantile. Each histogram of the numbers within the ranges narrows them to one bucket, or to the
 * two that hold a median's numbers.
 *
 * <p>A histogram is a table whose keys are the group's and then the bucket. Its totals are the
 * count, and the least and the greatest magnitude.
 */
public final class Brackets {
  /** In place of a shift: each number is a bucket of its own. */
  public static final int EXACT = -1;

  /**
   * The first histogram has 256 buckets for each power of ten, and each later one 2^15 a bucket.
   */
  private static final int FIRST_SHIFT = 46;

  private static final int STEP = 15;

  /** The most histograms that it takes, the exact one included. */
  public static final int ROUNDS = FIRST_SHIFT / STEP + 2;

  /** So few numbers, and so many more for each group, cost less to list than a further pass. */
  private static final int FEW = 100_000;

  private static final int FEW_A_GROUP = 8;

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

  private final int keyCount;

  /** With no keys, there is one group. */
  private final GroupTable groups;

  private int shift = FIRST_SHIFT;
  private long[] lows = {};
  private long[] highs = {};

  /** Null until they are all known. */
  private BigDecimal @Nullable [] quantiles;

  /** The ranks of the numbers sought among those in the range. Workers don't have them. */
  private long[] lowerRanks = {};

  private long[] upperRanks = {};

  /** Before the first histogram. */
  public Brackets(int keyCount) {
    this(keyCount, new GroupTable(Math.max(keyCount, 1), new int[0]));
  }

  private Brackets(int keyCount, GroupTable groups) {
    this.keyCount = keyCount;
    this.groups = groups;
  }

  public boolean isDone() {
    return quantiles != null;
  }

  /** What a magnitude is shifted by to give its bucket in the next histogram, or {@link #EXACT}. */
  public int shift() {
    return shift;
  }

  /** The group of each of so many rows, or {@link GroupTable#ABSENT} if it has no numbers. */
  public int[] find(int count, GroupTable.KeyReader keys) {
    if (keyCount > 0) {
      return groups.find(count, keys);
    }
    int[] only = new int[count];
    Arrays.fill(only, lows.length == 0 ? GroupTable.ABSENT : 0);
    return only;
  }

  public boolean holds(int group, long magnitude) {
    return group != GroupTable.ABSENT && lows[group] <= magnitude && magnitude <= highs[group];
  }

  public @Nullable BigDecimal quantile(int group) {
    return group == GroupTable.ABSENT ? null : requireNonNull(quantiles)[group];
  }

  /** What is known once the next histogram is. */
  public Brackets narrowed(GroupTable histogram, Target target) {
    int[] buckets = histogram.sorted();
    int[] starts = starts(histogram);
    int count = starts.length - 1;
    boolean first = shift == FIRST_SHIFT;
    Brackets next = first ? new Brackets(keyCount) : new Brackets(keyCount, groups);
    var keys = histogram.keysOf(Arrays.stream(starts, 0, count).map(at -> buckets[at]).toArray());
    int[] ids =
        keyCount == 0 ? new int[count] : first ? next.groups.add(count, keys) : find(count, keys);
    Heap.expect(100L * count);
    next.lows = new long[count];
    next.highs = new long[count];
    next.lowerRanks = new long[count];
    next.upperRanks = new long[count];
    BigDecimal[] found = new BigDecimal[count];
    GroupTotals counts = histogram.totals(0);
    long undecided = 0;
    for (int run = 0; run < count; run++) {
      int id = ids[run];
      long total = 0;
      for (int at = starts[run]; first && at < starts[run + 1]; at++) {
        total += counts.narrow(buckets[at]);
      }
      long lowerRank = first ? target.rank(total, false) : lowerRanks[id];
      long upperRank = first ? target.rank(total, true) : upperRanks[id];
      int at = starts[run];
      for (; counts.narrow(buckets[at]) < lowerRank; at++) {
        lowerRank -= counts.narrow(buckets[at]);
        upperRank -= counts.narrow(buckets[at]);
      }
      int lower = buckets[at];
      int upper = upperRank <= counts.narrow(lower) ? lower : buckets[at + 1];
      next.lows[id] = histogram.totals(1).narrow(lower);
      next.highs[id] = histogram.totals(2).narrow(upper);
      next.lowerRanks[id] = lowerRank;
      next.upperRanks[id] = upperRank;
      if (onlyNumber(histogram, lower) instanceof BigDecimal one
          && onlyNumber(histogram, upper) instanceof BigDecimal other) {
        found[id] = lower == upper ? one : one.add(other).divide(BigDecimal.TWO);
      } else {
        undecided += counts.narrow(lower) + (lower == upper ? 0 : counts.narrow(upper));
      }
    }
    next.quantiles = undecided == 0 ? found : null;
    next.shift =
        shift < STEP || undecided <= FEW + (long) FEW_A_GROUP * count ? EXACT : shift - STEP;
    return next;
  }

  /** Where each group's buckets start among the sorted ones, and then where they end. */
  private int[] starts(GroupTable histogram) {
    int[] buckets = histogram.sorted();
    return IntStream.rangeClosed(0, buckets.length)
        .filter(at ->
            at == 0 || at == buckets.length || differ(histogram, buckets[at - 1], buckets[at]))
        .toArray();
  }

  private boolean differ(GroupTable histogram, int bucket, int other) {
    for (int key = 0; key < keyCount; key++) {
      if (histogram.value(key, bucket) != histogram.value(key, other)) {
        return true;
      }
    }
    return false;
  }

  /** Null unless all the bucket's numbers are known to be equal. */
  private @Nullable BigDecimal onlyNumber(GroupTable histogram, int bucket) {
    if (shift == EXACT) {
      return histogram.values(keyCount).number(histogram.value(keyCount, bucket));
    }
    long least = histogram.totals(1).narrow(bucket);
    return least == histogram.totals(2).narrow(bucket) && Magnitudes.isExact(least)
        ? Magnitudes.number(least)
        : null;
  }

  public void write(DataOutput out) throws IOException {
    groups.write(out);
    Wire.writeLong(out, shift);
    PackedLongs.write(lows, lows.length, out);
    PackedLongs.write(highs, highs.length, out);
    out.writeBoolean(quantiles != null);
    for (int id = 0; quantiles != null && id < quantiles.length; id++) {
      Wire.writeNumber(out, quantiles[id]);
    }
  }

  public static Brackets read(int keyCount, DataInput in) throws IOException {
    Brackets brackets = new Brackets(keyCount);
    int[] ids = brackets.groups.addWritten(in);
    IntUnaryOperator idOf = written -> keyCount == 0 ? 0 : ids[written];
    brackets.shift = Wire.readInt(in);
    brackets.lows = readLongs(in, idOf);
    brackets.highs = readLongs(in, idOf);
    if (in.readBoolean()) {
      BigDecimal[] quantiles = new BigDecimal[brackets.lows.length];
      for (int id = 0; id < quantiles.length; id++) {
        quantiles[idOf.applyAsInt(id)] = Wire.readNumber(in);
      }
      brackets.quantiles = quantiles;
    }
    return brackets;
  }

  private static long[] readLongs(DataInput in, IntUnaryOperator idOf) throws IOException {
    long[] written = PackedLongs.read(in);
    long[] byId = new long[written.length];
    for (int at = 0; at < written.length; at++) {
      byId[idOf.applyAsInt(at)] = written[at];
    }
    return byId;
  }
}
