package io.spinecut.tree;

/**
 * How parts nest: the pieces of a document, or the tiles of a piece. Parts are numbered in
 * preorder, and a part's children fill its hole in order. A part with a hole may have no children.
 */
public final class Skeleton {
  private final int[] parents;
  private final Extent[] extents;
  private final int hole;

  /**
   * Takes ownership of the arrays.
   *
   * @param parents each part's parent, or -1 at the top
   * @param hole the childless part that stands for the hole of the whole, or -1
   */
  public Skeleton(int[] parents, Extent[] extents, int hole) {
    if (parents.length != extents.length || hole >= parents.length) {
      throw new IllegalArgumentException("parents, extents and hole disagree");
    }
    this.parents = parents;
    this.extents = extents;
    this.hole = hole;
  }

  public int size() {
    return parents.length;
  }

  public int parent(int part) {
    return parents[part];
  }

  public Extent extent(int part) {
    return extents[part];
  }

  /** The part that stands for the hole of the whole, or -1. It has no rows and an empty extent. */
  public int hole() {
    return hole;
  }

  /** Whether any part fills this one's hole. */
  public boolean hasChildren(int part) {
    return part + 1 < parents.length && parents[part + 1] == part;
  }
}
