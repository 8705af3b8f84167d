package io.spinecut.results.store;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.function.Function;

/** Applies a function to the next few items side by side, and gives the results in order. */
public final class Ahead<I, T> implements Iterator<T> {
  private final Iterator<I> items;
  private final int width;
  private final Function<I, T> work;
  private final Queue<Pending<T>> started = new ArrayDeque<>();

  public Ahead(Iterator<I> items, int width, Function<I, T> work) {
    this.items = items;
    this.width = width;
    this.work = work;
    start();
  }

  private void start() {
    while (started.size() < width && items.hasNext()) {
      I item = items.next();
      started.add(new Pending<>(() -> work.apply(item)));
    }
  }

  @Override
  public boolean hasNext() {
    return !started.isEmpty();
  }

  @Override
  public T next() {
    T result = started.remove().join();
    start();
    return result;
  }
}
