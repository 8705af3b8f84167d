package io.spinecut.cluster.nest;

import io.spinecut.tree.bits.ByteTable;

/** Finds which of some entries in an array starts with an event. */
final class EventIndex {
  private final long[] entries;
  private final int width;
  private final int mask;

  /**
   * Each holds 0, or an entry's number plus one under the mask, and more of its hash above that.
   * Most searches find nothing, and then never wait for an entry to come from memory.
   */
  private final int[] table;

  /** Each entry has so many longs, and no two start alike. */
  EventIndex(long[] entries, int width) {
    this.entries = entries;
    this.width = width;
    int count = entries.length / width;
    table = new int[4 * Integer.highestOneBit(count + 1)];
    mask = table.length - 1;
    for (int entry = 0; entry < count; entry++) {
      int hash = hash(entries[entry * width]);
      int at = hash & mask;
      while (table[at] != 0) {
        at = (at + 1) & mask;
      }
      table[at] = (hash & ~mask) | (entry + 1);
    }
  }

  private static int hash(long event) {
    return (int) (ByteTable.hash(event) >>> Integer.SIZE);
  }

  /** The entry's number, or -1. */
  int find(long event) {
    int hash = hash(event);
    for (int at = hash & mask; table[at] != 0; at = (at + 1) & mask) {
      int entry = (table[at] & mask) - 1;
      if (((table[at] ^ hash) & ~mask) == 0 && entries[entry * width] == event) {
        return entry;
      }
    }
    return -1;
  }
}
