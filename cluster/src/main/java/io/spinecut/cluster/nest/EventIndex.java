package io.spinecut.cluster.nest;

import io.spinecut.tree.bits.ByteTable;

/** Finds which of some entries in an array starts with an event. */
final class EventIndex {
  private final long[] entries;
  private final int width;
  private final int shift;

  /** Each holds an entry's number plus one, or 0. */
  private final int[] table;

  /** Each entry has so many longs, and no two start alike. */
  EventIndex(long[] entries, int width) {
    this.entries = entries;
    this.width = width;
    int count = entries.length / width;
    table = new int[4 * Integer.highestOneBit(count + 1)];
    shift = Long.numberOfLeadingZeros(table.length - 1L);
    for (int entry = 0; entry < count; entry++) {
      int at = home(entries[entry * width]);
      while (table[at] != 0) {
        at = (at + 1) & (table.length - 1);
      }
      table[at] = entry + 1;
    }
  }

  private int home(long event) {
    return (int) (ByteTable.hash(event) >>> shift);
  }

  /** The entry's number, or -1. */
  int find(long event) {
    int at = home(event);
    while (table[at] != 0 && entries[(table[at] - 1) * width] != event) {
      at = (at + 1) & (table.length - 1);
    }
    return table[at] - 1;
  }
}
