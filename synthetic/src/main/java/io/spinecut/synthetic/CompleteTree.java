package io.spinecut.synthetic;

/** A complete tree numbered as a heap. A block is a range of leaves, from left to right. */
final class CompleteTree implements Topology {
  private final long items;
  private final long fanOut;
  private final int leavesPerBlock;
  private final long firstLeaf;
  private final long firstOfLastLevel;
  private final long lastLevel;

  CompleteTree(long items, long fanOut, int leavesPerBlock) {
    this.items = items;
    this.fanOut = fanOut;
    this.leavesPerBlock = leavesPerBlock;
    this.firstLeaf = parentOf(items - 1) + 1;
    long first = 0;
    long level = 0;
    for (; first < firstLeaf; level++) {
      first = first * fanOut + 1;
    }
    this.firstOfLastLevel = first;
    this.lastLevel = level;
  }

  /** The least fan-out, of 2 or more, at which the items fit in the levels. */
  static long fanOutFor(long items, long levels) {
    long low = 2;
    long high = Math.max(2, items - 1);
    while (low < high) {
      long middle = (low + high) >>> 1;
      long needed = 1;
      for (long id = items - 1; id > 0; id = (id - 1) / middle) {
        needed++;
      }
      if (needed <= levels) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  @Override
  public long blocks() {
    return Math.ceilDiv(items - firstLeaf, leavesPerBlock);
  }

  @Override
  public void walk(long block, ItemVisitor visitor) {
    long deepest = items - firstOfLastLevel;
    long end = Math.min(items - firstLeaf, (block + 1) * leavesPerBlock);
    for (long rank = block * leavesPerBlock; rank < end; rank++) {
      if (rank < deepest) {
        visitAround(firstOfLastLevel + rank, lastLevel, visitor);
      } else {
        visitAround(firstLeaf + rank - deepest, lastLevel - 1, visitor);
      }
    }
  }

  /** Visits the ancestors that start with this leaf, the leaf, and those that end with it. */
  private void visitAround(long leaf, long leafDepth, ItemVisitor visitor) {
    long id = leaf;
    long depth = leafDepth;
    long parent = parentOf(id);
    for (; parent > 0 && id == firstChildOf(parent); depth--) {
      id = parent;
      parent = parentOf(id);
    }
    for (; id != leaf; depth++) {
      visitor.open(id, parent, depth, id == firstChildOf(parent), false);
      parent = id;
      id = firstChildOf(id);
    }
    visitor.leaf(id, parent, depth, id == firstChildOf(parent));
    while (parent > 0 && (id == (parent + 1) * fanOut || id == items - 1)) {
      visitor.close(parent, --depth, false);
      id = parent;
      parent = parentOf(id);
    }
  }

  private long parentOf(long id) {
    return (id - 1) / fanOut;
  }

  private long firstChildOf(long id) {
    return id * fanOut + 1;
  }
}
