package io.spinecut.tree;

/**
 * The elements of a tile of records, by <i>path</i>: the names that lead to them from the tile's
 * top. Attributes and the document node have paths too. A parent has a lower number than its
 * children.
 *
 * <p>A path at the top has a row for each of its nodes, and so has one that <i>repeats</i>, in that
 * two of its nodes share a parent. Any other has the rows of its parent, on some of which it has a
 * node. So the members of nested objects are all on the rows of their record.
 */
public interface TilePaths {
  int size();

  /** -1 for a path at the top. */
  int parent(int path);

  NodeKind kind(int path);

  /** The first path from the given one on that has one of a test's kinds and its name, or -1. */
  int next(LabelTest named, int from);

  /** Whether the elements below it have no paths, since their names are many. */
  boolean isClosed(int path);

  /** False at the top. */
  boolean repeats(int path);

  /**
   * For a path that repeats, writes two masks.
   *
   * @param holders gets the rows of the parent that have such a child
   * @param firsts gets the path's own rows that are the first under their parent
   */
  void runs(int path, long[] holders, long[] firsts);

  /**
   * A view of a path's nodes, in document order. Its rows are all roots, those with children are
   * {@link Tile#holders}, and {@link Tile#select} gives only rows that have a node. Ranks never
   * fall from one row to the next, and rise after each that has a node. Further views are the
   * tile's.
   */
  Tile nodes(int path);

  /** Whether the unfolded tile has rows that are no elements: texts, comments and the like. */
  boolean hasOtherRows();
}
