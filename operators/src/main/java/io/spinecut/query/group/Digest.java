package io.spinecut.query.group;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.physical.Codec;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * One group's {@link Magnitudes}. A few are kept as they are, which gives any quantile at once.
 * More are counted in a {@link Histogram}, a batch at a time.
 */
public final class Digest {
  /** Stands for the places of numbers that may have any. */
  public static final int ANY_PLACES = Byte.MAX_VALUE;

  /** About the most that a merged digest takes. */
  public static final long FULL_BYTES = 4L * Long.BYTES * Histogram.MAX_BUCKETS;

  /** About what one takes besides its numbers. */
  public static final int EMPTY_BYTES = 56;

  private static final int BATCH = 1 << 12;

  /** Each batch makes a histogram, so a few groups share this much room for larger ones. */
  private static final int ALL_BATCHES = 1 << 15;

  /** With so many numbers for each group, they are sorted by group, and then copied. */
  private static final int WORTH_SORTING = 32;

  /** More are counted before they are sent. */
  private static final int MOST_SENT = 1 << 10;

  private static final Codec<Digest> CODEC =
      new Codec<>() {
        @Override
        public void write(Digest digest, DataOutput out) throws IOException {
          digest.write(out);
        }

        @Override
        public Digest read(DataInput in) throws IOException {
          return Digest.read(in);
        }
      };

  private long[] kept;
  private int size;
  private @Nullable Histogram counted;

  /** No number has more decimals. */
  private int places;

  private Digest(int room) {
    kept = new long[Math.max(room, 2)];
  }

  /** An empty table with a digest for each group. */
  public static GroupTable table(int keyCount) {
    return GroupTable.of(
        keyCount, new GroupObjects<>(EMPTY_BYTES, Digest::merge, CODEC, Digest::bytes));
  }

  /** Adds the n-th of so many magnitudes to the n-th of the groups of such a table. */
  public static void addAll(
      GroupTable table, int[] groups, long[] magnitudes, int count, int places, Scratch scratch) {
    GroupObjects<Digest> digests = table.objects();
    int batch = Math.max(BATCH, ALL_BATCHES / table.size());
    if (table.size() == 1) {
      append(digests, 0, magnitudes, 0, count, batch, places);
    } else if (table.size() > count / WORTH_SORTING) {
      for (int at = 0; at < count; at++) {
        if (digests.get(groups[at]) instanceof Digest digest && digest.size < digest.kept.length) {
          digest.places = Math.max(digest.places, places);
          digest.kept[digest.size++] = magnitudes[at];
        } else {
          append(digests, groups[at], magnitudes, at, at + 1, batch, places);
        }
      }
    } else {
      long[] sorted = scratch.longs();
      int[] ends = sortByGroup(groups, table.size(), magnitudes, count, sorted);
      for (int group = 0, start = 0; group < ends.length; start = ends[group++]) {
        if (start < ends[group]) {
          int share = (int) ((long) ALL_BATCHES * (ends[group] - start) / count);
          append(digests, group, sorted, start, ends[group], Math.max(BATCH, share), places);
        }
      }
    }
  }

  /** Returns where each group's magnitudes end. */
  private static int[] sortByGroup(
      int[] groups, int groupCount, long[] magnitudes, int count, long[] into) {
    int[] places = new int[groupCount];
    for (int at = 0; at < count; at++) {
      places[groups[at]]++;
    }
    for (int group = 0, end = 0; group < groupCount; group++) {
      end += places[group];
      places[group] = end - places[group];
    }
    for (int at = 0; at < count; at++) {
      into[places[groups[at]]++] = magnitudes[at];
    }
    return places;
  }

  private static void append(
      GroupObjects<Digest> digests,
      int group,
      long[] magnitudes,
      int from,
      int to,
      int batch,
      int places) {
    Digest digest = digests.get(group);
    if (digest == null) {
      digest = new Digest(0);
      digests.add(group, digest);
    }
    long before = digest.bytes();
    digest.places = Math.max(digest.places, places);
    digest.keep(magnitudes, from, to, batch);
    digests.noteGrowth(digest.bytes() - before);
  }

  private void keep(long[] magnitudes, int from, int to, int batch) {
    for (int at = from; at < to; ) {
      if (size == kept.length) {
        makeRoom(to - at, batch);
      }
      int taken = Math.min(to - at, kept.length - size);
      System.arraycopy(magnitudes, at, kept, size, taken);
      size += taken;
      at += taken;
    }
  }

  private long bytes() {
    return (long) Long.BYTES * kept.length + (counted == null ? 0 : counted.bytes());
  }

  private void makeRoom(int wanted, int batch) {
    if (size >= batch) {
      counted = withKept(kept);
      size = 0;
    } else {
      int room = (int) Math.min(batch, 4L * (size + wanted - 1));
      Heap.expect((long) Long.BYTES * room);
      kept = Arrays.copyOf(kept, room);
    }
  }

  /** The histogram of all the numbers, given the kept ones in an array that it may reorder. */
  private Histogram withKept(long[] magnitudes) {
    if (counted == null) {
      return Histogram.of(magnitudes, size, 0, places);
    }
    return size == 0
        ? counted
        : counted.plus(Histogram.of(magnitudes, size, counted.shift(), places));
  }

  /** Changes and returns this one. */
  private Digest merge(Digest other) {
    places = Math.max(places, other.places);
    if (other.counted != null) {
      counted = counted == null ? other.counted : counted.plus(other.counted);
    }
    keep(other.kept, 0, other.size, BATCH);
    return this;
  }

  /** Whether it has each of its numbers in full, and so settles any target. */
  boolean isExact() {
    long lastBits = 0;
    for (int at = 0; at < size; at++) {
      lastBits |= kept[at];
    }
    return counted == null && (lastBits & 1) == 0;
  }

  /** Where the numbers that a target seeks lie. This changes nothing. */
  Bracket find(Brackets.Target target) {
    if (counted == null && size == 1) {
      BigDecimal only = Magnitudes.onlyNumber(kept[0], kept[0], ANY_PLACES);
      return new Bracket(kept[0], kept[0], 1, 1, 1, 1, 0, only, only);
    }
    long[] magnitudes = Arrays.copyOf(kept, size);
    if (counted != null) {
      return withKept(magnitudes).find(target, places);
    }
    int lowerRank = (int) target.rank(size, false);
    int upperRank = (int) target.rank(size, true);
    long lower = select(magnitudes, lowerRank);
    long next = Long.MAX_VALUE;
    int passed = 0;
    int reached = 0;
    for (int at = 0; at < size; at++) {
      long magnitude = kept[at];
      passed += magnitude < lower ? 1 : 0;
      reached += magnitude <= lower ? 1 : 0;
      next = Math.min(next, magnitude > lower ? magnitude : Long.MAX_VALUE);
    }
    long upper = upperRank <= reached ? lower : next;
    BigDecimal atLower = Magnitudes.onlyNumber(lower, lower, ANY_PLACES);
    return new Bracket(
        lower,
        upper,
        lowerRank - passed,
        upperRank - passed,
        size,
        size,
        0,
        atLower,
        upper == lower ? atLower : Magnitudes.onlyNumber(upper, upper, ANY_PLACES));
  }

  /** Quickselect with no branch on a comparison. The rank counts from 1. It spoils the array. */
  private static long select(long[] magnitudes, int rank) {
    for (int count = magnitudes.length, left = rank; ; ) {
      long pivot = magnitudes[ThreadLocalRandom.current().nextInt(count)];
      long below = 0;
      long above = 0;
      for (int at = 0; at < count; at++) {
        below += magnitudes[at] - pivot >>> 63;
        above += pivot - magnitudes[at] >>> 63;
      }
      if (below < left && left <= count - above) {
        return pivot;
      }
      long side = left <= below ? 1 : -1;
      left -= side > 0 ? 0 : count - (int) above;
      int end = count;
      count = 0;
      for (int at = 0; at < end; at++) {
        long magnitude = magnitudes[at];
        magnitudes[count] = magnitude;
        count += (int) (side * (magnitude - pivot) >>> 63);
      }
    }
  }

  private void write(DataOutput out) throws IOException {
    boolean asCounts = counted != null || size > MOST_SENT;
    out.writeByte(places);
    Wire.writeLong(out, asCounts ? 0 : size);
    if (asCounts) {
      withKept(Arrays.copyOf(kept, size)).write(out);
    }
    for (int at = 0; !asCounts && at < size; at++) {
      out.writeLong(kept[at]);
    }
  }

  private static Digest read(DataInput in) throws IOException {
    int places = in.readByte();
    int size = Wire.readInt(in);
    Digest digest = new Digest(size);
    digest.places = places;
    digest.counted = size == 0 ? Histogram.read(in) : null;
    for (; digest.size < size; digest.size++) {
      digest.kept[digest.size] = in.readLong();
    }
    return digest;
  }
}
