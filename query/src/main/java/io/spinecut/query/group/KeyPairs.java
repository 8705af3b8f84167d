package io.spinecut.query.group;

import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.memory.Heap;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Numbers the distinct pairs of two numbers in the order first seen, to make one key of two. */
final class KeyPairs {
  /** Few enough for the table to compare as one word. */
  private static final int PAIR_BYTES = 6;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final ByteTable table = new ByteTable();
  private long[] pairs = new long[16];

  int size() {
    return table.size();
  }

  int left(int id) {
    return (int) (pairs[id] >>> KeyValues.ID_BITS);
  }

  int right(int id) {
    return (int) pairs[id] & KeyValues.ID_MASK;
  }

  /** Replaces each of the first lefts by the number of its pair. Absent numbers stay absent. */
  void number(int[] lefts, int[] rights, int count, boolean adds) {
    byte[] key = new byte[Long.BYTES];
    for (int at = 0; at < count; at++) {
      if ((lefts[at] | rights[at]) < 0) {
        lefts[at] = KeyValues.ABSENT;
        continue;
      }
      long pair = (long) lefts[at] << KeyValues.ID_BITS | rights[at];
      LONGS.set(key, 0, pair);
      lefts[at] = adds ? add(pair, key) : table.find(0, key, 0, PAIR_BYTES);
    }
  }

  private int add(long pair, byte[] key) {
    int known = size();
    int id = table.intern(0, key, 0, PAIR_BYTES);
    if (id == known) {
      GroupTable.checkSize(known + 1, 0);
      Heap.expect(KeyValues.ENTRY_BYTES, (long) KeyValues.ENTRY_BYTES * known);
      if (id == pairs.length) {
        pairs = Arrays.copyOf(pairs, 2 * id);
      }
      pairs[id] = pair;
    }
    return id;
  }

  /** The pairs' numbers in order, given those of each side in order. */
  int[] sorted(int[] sortedLefts, int[] sortedRights) {
    int[] leftRanks = ranks(sortedLefts);
    int[] rightRanks = ranks(sortedRights);
    long[] packed = new long[size()];
    for (int id = 0; id < packed.length; id++) {
      long ranks = (long) leftRanks[left(id)] << KeyValues.ID_BITS | rightRanks[right(id)];
      packed[id] = ranks << KeyValues.ID_BITS | id;
    }
    return KeyValues.sortedIds(packed);
  }

  private static int[] ranks(int[] sorted) {
    int[] ranks = new int[sorted.length];
    for (int rank = 0; rank < sorted.length; rank++) {
      ranks[sorted[rank]] = rank;
    }
    return ranks;
  }
}
