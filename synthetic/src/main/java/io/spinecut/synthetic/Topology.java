package io.spinecut.synthetic;

/**
 * The items below the root, cut into blocks that can be walked in any order and by any thread.
 *
 * <p>A block may close items that an earlier block opened. It works their ids out by arithmetic, so
 * that no stack passes from block to block.
 */
interface Topology {
  long blocks();

  void walk(long block, ItemVisitor visitor);
}
