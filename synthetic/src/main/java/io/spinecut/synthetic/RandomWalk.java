package io.spinecut.synthetic;

/**
 * A walk that goes down or up with equal odds, within a depth limit. Each block starts and ends at
 * the root, which the walk would visit every few hundred steps anyway.
 */
final class RandomWalk implements Topology {
  private final long items;
  private final int itemsPerBlock;
  private final int leafDepthLimit;
  private final Fields fields;

  RandomWalk(long items, long levels, int itemsPerBlock, Fields fields) {
    this.items = items;
    this.itemsPerBlock = itemsPerBlock;
    this.leafDepthLimit = (int) Math.min(levels - 1, itemsPerBlock);
    this.fields = fields;
  }

  @Override
  public long blocks() {
    return Math.ceilDiv(items - 1, itemsPerBlock);
  }

  @Override
  public void walk(long block, ItemVisitor visitor) {
    long[] open = new long[leafDepthLimit + 1];
    int depth = 0;
    boolean first = block == 0;
    long start = 1 + block * itemsPerBlock;
    long last = Math.min(items, start + itemsPerBlock) - 1;
    for (long id = start; id <= last; id++) {
      long coins = fields.coins(id);
      if (id < last && depth + 1 < leafDepthLimit && coins < 0) {
        visitor.open(id, open[depth], depth + 1L, first, false);
        open[++depth] = id;
        first = true;
      } else {
        visitor.leaf(id, open[depth], depth + 1L, first);
        first = false;
        int up = id == last ? depth : Math.min(depth, Long.numberOfTrailingZeros(coins));
        for (; up > 0; up--, depth--) {
          visitor.close(open[depth], depth, false);
        }
      }
    }
  }
}
