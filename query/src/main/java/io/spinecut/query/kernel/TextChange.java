package io.spinecut.query.kernel;

import io.spinecut.tree.Slice;

/** A pure function of one string, which threads may share. */
@FunctionalInterface
public interface TextChange {
  /** Points the slice at the result: a part of what it shows, or new bytes. It changes no bytes. */
  void apply(Slice text);

  default String apply(String text) {
    Slice slice = Slice.of(text);
    apply(slice);
    return slice.toString();
  }
}
