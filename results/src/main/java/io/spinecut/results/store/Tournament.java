package io.spinecut.results.store;

import io.spinecut.results.rows.Rows;

/** A heap of cursors. Unlike a {@code PriorityQueue}, it moves the least on in one step. */
final class Tournament {
  private final Cursor[] heap;
  private int size;

  Tournament(int capacity) {
    heap = new Cursor[capacity];
  }

  boolean isEmpty() {
    return size == 0;
  }

  Rows least() {
    return heap[0].row;
  }

  void add(Cursor cursor) {
    int at = size++;
    for (; at > 0 && cursor.isBefore(heap[(at - 1) / 2]); at = (at - 1) / 2) {
      heap[at] = heap[(at - 1) / 2];
    }
    heap[at] = cursor;
  }

  /** Goes past the least row. */
  void advance() {
    Cursor moved = heap[0];
    if (!moved.advance()) {
      moved = heap[--size];
    }
    int at = 0;
    for (int child = 1; child < size; child = 2 * at + 1) {
      child += child + 1 < size && heap[child + 1].isBefore(heap[child]) ? 1 : 0;
      if (!heap[child].isBefore(moved)) {
        break;
      }
      heap[at] = heap[child];
      at = child;
    }
    heap[at] = moved;
  }
}
