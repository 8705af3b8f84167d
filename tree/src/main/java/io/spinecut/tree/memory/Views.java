package io.spinecut.tree.memory;

import java.util.AbstractList;
import java.util.List;
import java.util.function.Function;

/** Lists that take no memory of their own. */
public final class Views {
  private Views() {}

  /** Makes an element each time it is asked for, so that a pass over all holds one at a time. */
  public static <S, T> List<T> map(List<S> sources, Function<? super S, ? extends T> make) {
    return new AbstractList<>() {
      @Override
      public T get(int index) {
        return make.apply(sources.get(index));
      }

      @Override
      public int size() {
        return sources.size();
      }
    };
  }
}
