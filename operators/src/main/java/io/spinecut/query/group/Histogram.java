package io.spinecut.query.group;

import io.spinecut.query.wire.Wire;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;

/**
 * Exact counts of {@link Magnitudes} by bucket, which is a magnitude without its last bits. As few
 * bits go as the numbers' own range allows, so timestamps are told apart by the digits in which
 * they differ. Only the buckets that occur take room, so an outlier costs one. It doesn't change
 * once it is made.
 */
final class Histogram {
  static final int MAX_BUCKETS = 1 << 11;

  /** With that many buckets, no more bits ever go. */
  static final int MAX_SHIFT = Long.SIZE - 1 - Integer.numberOfTrailingZeros(MAX_BUCKETS);

  /** A bucket with more than one in so many numbers may be the work of an outlier. */
  private static final int HEAVY = 8;

  /** Ascending. */
  private final long[] buckets;

  private final long[] counts;
  private int size;
  private int shift;

  private Histogram(int room, int shift) {
    Heap.expect(2L * Long.BYTES * room);
    buckets = new long[room];
    counts = new long[room];
    this.shift = shift;
  }

  /**
   * Of so many magnitudes, which it may reorder.
   *
   * @param leastShift bits that are going to be dropped anyway
   * @param places no number has more decimals
   */
  static Histogram of(long[] magnitudes, int count, int leastShift, int places) {
    Histogram counted = counting(magnitudes, count, leastShift);
    if (counted.shift == leastShift || !counted.hidesMany(count / HEAVY, places)) {
      return counted.trimmed();
    }
    Arrays.sort(magnitudes, 0, count);
    Histogram sorted = new Histogram(count, 0);
    System.arraycopy(magnitudes, 0, sorted.buckets, 0, count);
    Arrays.fill(sorted.counts, 1);
    sorted.size = count;
    return sorted.coarsen(leastShift, sorted).trimmed();
  }

  /**
   * Counts into an array. Zero and the two signs lie far apart, so each has its own range there.
   */
  private static Histogram counting(long[] magnitudes, int count, int leastShift) {
    long least = Long.MAX_VALUE;
    long greatest = 0;
    long signs = 0;
    for (int at = 0; at < count; at++) {
      long size = Math.abs(magnitudes[at]);
      least = Math.min(least, size - 1 & Long.MAX_VALUE);
      greatest = Math.max(greatest, size);
      signs |= magnitudes[at];
    }
    least = Math.min(least, greatest);
    int shift = leastShift;
    while ((greatest >> shift) - (least >> shift) >= MAX_BUCKETS) {
      shift++;
    }
    // A negative's bucket is the complement of that of its size less one.
    long first = least >> shift;
    int span = (int) ((greatest >> shift) - first) + 1;
    int[] cells = new int[1 + (signs < 0 ? 2 : 1) * span];
    if (signs < 0) {
      countSigned(magnitudes, count, shift, first, cells);
    } else {
      countPositive(magnitudes, count, shift, first, cells);
    }
    Histogram counted = new Histogram(Math.min(count, cells.length) + 1, shift);
    long[] buckets = counted.buckets;
    long[] counts = counted.counts;
    if (first == 0) {
      cells[1] += cells[0];
      cells[0] = 0;
    }
    int size = 0;
    for (int cell = cells.length - 1; cell > span; cell--) {
      size = append(~(first + cell - span - 1), cells[cell], buckets, counts, size);
    }
    size = append(0, cells[0], buckets, counts, size);
    for (int cell = 1; cell <= span; cell++) {
      size = append(first + cell - 1, cells[cell], buckets, counts, size);
    }
    counted.size = size;
    return counted;
  }

  private static void countSigned(
      long[] magnitudes, int count, int shift, long first, int[] cells) {
    int span = cells.length / 2;
    for (int at = 0; at < count; at++) {
      long magnitude = magnitudes[at];
      long sign = magnitude >> 63;
      int cell = 1 + (int) (((magnitude ^ sign) >> shift) - first) + ((int) sign & span);
      cells[cell & (int) ((magnitude | -magnitude) >> 63)]++;
    }
  }

  private static void countPositive(
      long[] magnitudes, int count, int shift, long first, int[] cells) {
    long before = first - 1;
    for (int at = 0; at < count; at++) {
      cells[(int) ((magnitudes[at] >> shift) - before & -magnitudes[at] >> 63)]++;
    }
  }

  /** Whether a bucket has more than so many numbers, which may differ. */
  private boolean hidesMany(int many, int places) {
    for (int at = 0; at < size; at++) {
      if (counts[at] > many
          && buckets[at] != 0
          && Magnitudes.onlyNumber(low(at), high(at), places) == null) {
        return true;
      }
    }
    return false;
  }

  /** Returns the new size. A count of 0 can't be predicted, so nothing branches on it. */
  private static int append(long bucket, int count, long[] buckets, long[] counts, int size) {
    buckets[size] = bucket;
    counts[size] = count;
    return size + (-count >>> 31);
  }

  /** Writes the same with so many more bits dropped into one that has room, which may be this. */
  private Histogram coarsen(int bits, Histogram into) {
    long[] fewerBuckets = into.buckets;
    long[] fewerCounts = into.counts;
    int last = 0;
    long sum = 0;
    long before = buckets[0] >> bits;
    for (int at = 0, end = size; at < end; at++) {
      long bucket = buckets[at] >> bits;
      long isNext = before - bucket >> 63;
      sum = (sum & ~isNext) + counts[at];
      last -= (int) isNext;
      fewerBuckets[last] = bucket;
      fewerCounts[last] = sum;
      before = bucket;
    }
    into.size = last + 1;
    into.shift = shift + bits;
    return into;
  }

  private Histogram atShift(int wanted) {
    return wanted <= shift ? this : coarsen(wanted - shift, new Histogram(size, wanted));
  }

  /** The same with as few more bits dropped as leave no more than the most buckets. */
  private Histogram trimmed() {
    if (size <= MAX_BUCKETS) {
      return this;
    }
    int[] mergedBy = new int[Long.SIZE + 1];
    for (int at = 1; at < size; at++) {
      mergedBy[Long.SIZE - Long.numberOfLeadingZeros(buckets[at] ^ buckets[at - 1])]++;
    }
    int bits = 0;
    for (int left = size; left > MAX_BUCKETS; left -= mergedBy[bits]) {
      bits++;
    }
    return coarsen(bits, this);
  }

  Histogram plus(Histogram other) {
    return atShift(other.shift).mergedWith(other.atShift(shift)).trimmed();
  }

  /** Numbers that follow the document's order give ranges that hardly overlap, and are copied. */
  private Histogram mergedWith(Histogram other) {
    Histogram sum = new Histogram(size + other.size, shift);
    int ours = sum.copy(this, 0, countBelow(other.buckets[0]));
    int theirs = sum.copy(other, 0, other.countBelow(buckets[0]));
    int merged = sum.size;
    for (; ours < size && theirs < other.size; merged++) {
      long difference = buckets[ours] - other.buckets[theirs];
      long takesOurs = difference - 1 >> 63;
      long takesTheirs = ~difference >> 63;
      sum.buckets[merged] = other.buckets[theirs] + (difference & takesOurs);
      sum.counts[merged] = (counts[ours] & takesOurs) + (other.counts[theirs] & takesTheirs);
      ours -= (int) takesOurs;
      theirs -= (int) takesTheirs;
    }
    sum.size = merged;
    var _ = sum.copy(this, ours, size);
    var _ = sum.copy(other, theirs, other.size);
    return sum;
  }

  private int countBelow(long bucket) {
    int found = Arrays.binarySearch(buckets, 0, size, bucket);
    return found < 0 ? ~found : found;
  }

  /** Appends a range of another's buckets, and returns its end. */
  private int copy(Histogram other, int from, int to) {
    System.arraycopy(other.buckets, from, buckets, size, to - from);
    System.arraycopy(other.counts, from, counts, size, to - from);
    size += to - from;
    return to;
  }

  int shift() {
    return shift;
  }

  long bytes() {
    return 2L * Long.BYTES * buckets.length;
  }

  private long low(int at) {
    return buckets[at] << shift;
  }

  private long high(int at) {
    return (buckets[at] + 1 << shift) - 1;
  }

  /** Where the numbers that a target seeks lie. */
  Bracket find(Brackets.Target target, int places) {
    long total = Arrays.stream(counts, 0, size).sum();
    long lowerRank = target.rank(total, false);
    long upperRank = target.rank(total, true);
    int lower = 0;
    long passed = 0;
    for (; passed + counts[lower] < lowerRank; lower++) {
      passed += counts[lower];
    }
    int upper = upperRank - passed <= counts[lower] ? lower : lower + 1;
    return new Bracket(
        low(lower),
        high(upper),
        lowerRank - passed,
        upperRank - passed,
        counts[lower] + (upper == lower ? 0 : counts[upper]),
        total,
        shift,
        Magnitudes.onlyNumber(low(lower), high(lower), places),
        Magnitudes.onlyNumber(low(upper), high(upper), places));
  }

  void write(DataOutput out) throws IOException {
    ByteWriter packed = new ByteWriter();
    for (int at = 0; at < size; at++) {
      packed.writeVarint(buckets[at] - buckets[Math.max(at - 1, 0)]);
      packed.writeVarint(counts[at]);
    }
    Wire.writeLong(out, size);
    out.writeByte(shift);
    Wire.writeLong(out, buckets[0]);
    Wire.writeBytes(out, packed.toArray());
  }

  static Histogram read(DataInput in) throws IOException {
    Histogram read = new Histogram(Wire.readInt(in), in.readByte());
    long bucket = Wire.readLong(in);
    ByteReader packed = new ByteReader(Wire.readBytes(in), 0);
    for (; read.size < read.buckets.length; read.size++) {
      bucket += packed.readVarint();
      read.buckets[read.size] = bucket;
      read.counts[read.size] = packed.readVarint();
    }
    return read;
  }
}
