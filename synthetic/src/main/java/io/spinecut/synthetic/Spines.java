package io.spinecut.synthetic;

/**
 * Chains, combs and caterpillars: spines of a given length side by side, the last one shorter.
 *
 * <p>A spine of n levels takes 2n + 1 steps: n down, the leaves at the bottom, and n up. A block is
 * a range of steps.
 */
final class Spines implements Topology {
  private final long items;
  private final boolean leafBefore;
  private final boolean leafAfter;
  private final int stepsPerBlock;
  private final int itemsPerLevel;
  private final long itemsPerSpine;
  private final long stepsPerSpine;

  /** {@code depth} counts the root and the bottom leaf; 0 means one spine, as long as it can be. */
  Spines(long items, long depth, boolean leafBefore, boolean leafAfter, int stepsPerBlock) {
    this.items = items;
    this.leafBefore = leafBefore;
    this.leafAfter = leafAfter;
    this.stepsPerBlock = stepsPerBlock;
    this.itemsPerLevel = 1 + (leafBefore ? 1 : 0) + (leafAfter ? 1 : 0);
    this.itemsPerSpine =
        depth == 0 || depth > items
            ? items - 1
            : Math.min(items - 1, (depth - 2) * itemsPerLevel + 1);
    this.stepsPerSpine = steps(itemsPerSpine);
  }

  private long levels(long spineItems) {
    return (spineItems - 1) / itemsPerLevel;
  }

  private long steps(long spineItems) {
    return spineItems == 0 ? 0 : 2 * levels(spineItems) + 1;
  }

  long count() {
    return Math.ceilDiv(items - 1, itemsPerSpine);
  }

  /** How many of the first steps go down. */
  long descentsAmong(long steps) {
    long whole = steps / stepsPerSpine;
    return whole * levels(itemsPerSpine) + Math.min(steps % stepsPerSpine, levelsOf(whole));
  }

  /** How many of the first steps are at the bottom of a spine. */
  long bottomsAmong(long steps) {
    long whole = steps / stepsPerSpine;
    return whole + (steps % stepsPerSpine > levelsOf(whole) ? 1 : 0);
  }

  private long itemsOf(long spine) {
    return Math.clamp(items - 1 - spine * itemsPerSpine, 0, itemsPerSpine);
  }

  private long levelsOf(long spine) {
    return Math.max(0, levels(itemsOf(spine)));
  }

  /** Visits one whole spine. */
  void walkSpine(long spine, ItemVisitor visitor) {
    walkSpine(1 + spine * itemsPerSpine, 0, steps(itemsOf(spine)), visitor);
  }

  long allSteps() {
    return (items - 1) / itemsPerSpine * stepsPerSpine + steps((items - 1) % itemsPerSpine);
  }

  @Override
  public long blocks() {
    return Math.ceilDiv(allSteps(), stepsPerBlock);
  }

  @Override
  public void walk(long block, ItemVisitor visitor) {
    long step = block * stepsPerBlock;
    long end = Math.min(allSteps(), step + stepsPerBlock);
    while (step < end) {
      long from = step % stepsPerSpine;
      long count = Math.min(end - step, stepsPerSpine - from);
      walkSpine(1 + step / stepsPerSpine * itemsPerSpine, from, from + count, visitor);
      step += count;
    }
  }

  private void walkSpine(long top, long from, long to, ItemVisitor visitor) {
    long spineItems = Math.min(itemsPerSpine, items - top);
    long levels = levels(spineItems);
    for (long step = from; step < to; step++) {
      long level = step <= levels ? step : 2 * levels - step;
      long id = top + level * itemsPerLevel;
      long parent = level == 0 ? 0 : id - itemsPerLevel;
      boolean first = level == 0 ? top == 1 : !leafBefore;
      if (step < levels) {
        visitor.open(id, parent, level + 1, first, false);
        if (leafBefore) {
          visitor.leaf(id + 1, id, level + 2, true);
        }
      } else if (step == levels) {
        for (long leaf = id; leaf < top + spineItems; leaf++) {
          visitor.leaf(leaf, parent, level + 1, first && leaf == id);
        }
      } else {
        if (leafAfter) {
          visitor.leaf(id + itemsPerLevel - 1, id, level + 2, false);
        }
        visitor.close(id, level + 1, false);
      }
    }
  }
}
