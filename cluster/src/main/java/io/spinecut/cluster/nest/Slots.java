package io.spinecut.cluster.nest;

/**
 * Numbers rows and the tour's events. Each range of rows has {@code stride} slots: one for its
 * entrance, which leads to its rows that go under the root, and then one for each row. A slot has
 * two events, its open and its close. The tour starts at event 0.
 */
record Slots(int stride) {
  long of(int range, int row) {
    return entrance(range) + 1 + row;
  }

  long entrance(int range) {
    return (long) range * stride;
  }

  int range(long slot) {
    return (int) (slot / stride);
  }

  int row(long slot) {
    return (int) (slot % stride) - 1;
  }

  int rangeOfEvent(long event) {
    return range(event / 2);
  }

  static long open(long slot) {
    return 2 * slot;
  }

  static long close(long slot) {
    return 2 * slot + 1;
  }
}
