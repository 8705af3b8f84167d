package io.spinecut.query.operator.order;

import io.spinecut.query.column.Cells;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list that shares its items with the list that it was made of, if it is the first to
 * be put before that one. Along a spine each is, so a row costs the same however long its list.
 */
final class Prepended<T> extends AbstractList<T> implements RandomAccess {
  private final List<@Nullable T> shared;
  private final int start;
  private final int size;

  private Prepended(List<@Nullable T> shared, int start, int size) {
    this.shared = shared;
    this.start = start;
    this.size = size;
  }

  /** So many items of one list and then another. The first list has no more than that. */
  static <T> List<T> of(List<T> front, List<T> back, int size) {
    if (back instanceof Prepended<T> old && old.claim(front)) {
      return new Prepended<>(old.shared, old.start - front.size(), size);
    }
    List<@Nullable T> shared = Cells.slots(2 * size);
    for (int at = 0; at < size; at++) {
      shared.set(size + at, at < front.size() ? front.get(at) : back.get(at - front.size()));
    }
    return new Prepended<>(shared, size, size);
  }

  /** Puts items into the room before this list, if that is free. */
  private boolean claim(List<T> front) {
    // A summary may be used by several tasks at once.
    synchronized (shared) {
      if (start < front.size() || shared.get(start - 1) != null) {
        return false;
      }
      for (int at = 0; at < front.size(); at++) {
        shared.set(start - front.size() + at, front.get(at));
      }
      return true;
    }
  }

  @Override
  public T get(int index) {
    return Objects.requireNonNull(shared.get(start + Objects.checkIndex(index, size)));
  }

  @Override
  public int size() {
    return size;
  }
}
