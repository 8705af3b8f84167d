package io.spinecut.tree.range;

import io.spinecut.tree.Layout;

/** The layout of a version that knows what each chunk may hold. */
public interface IndexedLayout extends Layout {
  RangeIndex ranges();
}
