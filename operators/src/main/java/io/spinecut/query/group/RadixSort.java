package io.spinecut.query.group;

import io.spinecut.query.rows.PackedLongs;
import io.spinecut.tree.memory.Heap;
import java.util.Arrays;

/** Sorts numbers by unsigned keys, looking only at the bits in which the keys differ. */
final class RadixSort {
  private static final int MAX_INSERTED = 48;
  private static final int MAX_DIGIT_BITS = 12;

  private RadixSort() {}

  /** Sorts a range of both arrays. The keys may change, but those that were equal remain so. */
  static void sort(long[] keys, int[] ids, int from, int to) {
    int count = to - from;
    if (count <= MAX_INSERTED) {
      insert(keys, ids, from, to);
      return;
    }
    long varying = PackedLongs.varying(keys, from, to);
    if (varying == 0) {
      return;
    }
    int bits = Long.bitCount(varying);
    int passes =
        Math.ceilDiv(bits, Math.min(MAX_DIGIT_BITS, 31 - Integer.numberOfLeadingZeros(count)));
    int digitBits = Math.ceilDiv(bits, passes);
    for (int at = from; at < to; at++) {
      keys[at] = Long.compress(keys[at], varying);
    }
    Heap.expect(12L * count);
    Run source = new Run(keys, ids, from);
    Run target = new Run(new long[count], new int[count], 0);
    int[] places = new int[1 << digitBits];
    for (int shift = 0; shift < bits; shift += digitBits) {
      deal(source, target, count, shift, places);
      Run dealt = target;
      target = source;
      source = dealt;
    }
    System.arraycopy(source.keys, source.from, keys, from, count);
    System.arraycopy(source.ids, source.from, ids, from, count);
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Run(long[] keys, int[] ids, int from) {}

  private static void deal(Run source, Run target, int count, int shift, int[] places) {
    int mask = places.length - 1;
    Arrays.fill(places, 0);
    for (int at = source.from; at < source.from + count; at++) {
      places[(int) (source.keys[at] >>> shift) & mask]++;
    }
    for (int digit = 0, next = target.from; digit <= mask; digit++) {
      int own = places[digit];
      places[digit] = next;
      next += own;
    }
    for (int at = source.from; at < source.from + count; at++) {
      int place = places[(int) (source.keys[at] >>> shift) & mask]++;
      target.keys[place] = source.keys[at];
      target.ids[place] = source.ids[at];
    }
  }

  private static void insert(long[] keys, int[] ids, int from, int to) {
    for (int next = from + 1; next < to; next++) {
      long key = keys[next];
      int id = ids[next];
      int at = next;
      for (; at > from && Long.compareUnsigned(keys[at - 1], key) > 0; at--) {
        keys[at] = keys[at - 1];
        ids[at] = ids[at - 1];
      }
      keys[at] = key;
      ids[at] = id;
    }
  }
}
