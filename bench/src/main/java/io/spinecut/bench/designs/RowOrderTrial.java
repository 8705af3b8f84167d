package io.spinecut.bench.designs;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.tree.Tile;
import io.spinecut.tree.bits.Bits;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/**
 * Runs the scans of Q1 to Q6 on stored tiles, with the engine's kernels in preorder and with {@link
 * LevelScans}, and checks that every row gets the same. Marks and weights are drawn at random, as
 * dense as those queries' are, and are in each order's own form before the clock starts.
 */
final class RowOrderTrial {
  /** What is timed. */
  enum Work {
    PARENT,
    ANCESTOR,
    DESCENDANT,
    SUM_ABOVE,
    SUM_BELOW,
    FOLD,
    /** Only on the {@link #numberedRows}. */
    SIBLING
  }

  private static final int TRIES = 3;
  private static final int BOUND = Integer.MAX_VALUE;

  // Nanoseconds by work, and in all.
  final long[] preorder = new long[Work.values().length];
  final long[] levels = new long[preorder.length];
  long ordering;
  long reordering;
  long numbering;

  long rows;
  long slots;

  /** The rows of the tiles that have no spine, which {@link #numbering} covers. */
  long numberedRows;

  private final SplittableRandom random;
  private final Scratch scratch = new Scratch();
  private final LevelOrder order = new LevelOrder();
  private final LevelScans scans = new LevelScans(order);
  private long lastNanos;

  RowOrderTrial(long seed) {
    random = new SplittableRandom(seed);
  }

  void add(Tile tile) {
    ordering +=
        leastNanos(() -> {
          order.arrange(shapeOf(tile));
          return order;
        });
    scans.prepare();
    rows += tile.rows();
    slots += order.slots();
    compareMasks(tile, Work.PARENT, Axis.PARENT, 0.3, marks -> scans.below(marks, false));
    compareMasks(tile, Work.ANCESTOR, Axis.ANCESTOR, 0.015, marks -> scans.below(marks, true));
    compareMasks(tile, Work.DESCENDANT, Axis.DESCENDANT, 0.00075, scans::above);
    int[] weights = random.ints(tile.rows() + 128L, -1000, 1001).toArray();
    if (tile.hole() >= 0) {
      weights[tile.hole()] = 0;
    }
    int[] moved = new int[order.slots() + 128];
    reordering += leastNanos(() -> order.reorder(weights, moved));
    compareSums(tile, Work.SUM_ABOVE, Axis.ANCESTOR, weights, () -> scans.overAncestors(moved));
    compareSums(tile, Work.SUM_BELOW, Axis.DESCENDANT, weights, () -> scans.overDescendants(moved));
    long expected = timed(preorder, Work.FOLD, () -> foldInPreorder(shapeOf(tile), weights));
    check(
        expected == timed(levels, Work.FOLD, () -> scans.heaviestIndependentSet(moved)), "a fold");
    if (order.spineRows == 0) {
      compareMasks(tile, Work.SIBLING, Axis.PRECEDING_SIBLING, 0.3, scans::after);
      Arrays.fill(moved, 1);
      int[] numbers = fastest(() -> scans.preorderNumbers(moved));
      numbering += lastNanos;
      numberedRows += tile.rows();
      checkEach(slot -> numbers[slot], row -> row, "numbering");
    }
  }

  private void compareMasks(
      Tile tile, Work work, Axis axis, double density, Function<long[], long[]> scan) {
    long[] marks = new long[Bits.words(tile.rows()) + LevelScans.SPARE];
    for (int row = 0; row < tile.rows(); row++) {
      marks[row >>> 6] |= (row != tile.hole() && random.nextDouble() < density ? 1L : 0) << row;
    }
    long[] moved = order.reorder(marks);
    long[] expected = timed(preorder, work, () -> shapeOf(tile).seeing(axis, marks));
    long[] found = timed(levels, work, () -> scan.apply(moved));
    checkEach(slot -> Bits.get(found, slot) ? 1 : 0, row -> Bits.get(expected, row) ? 1 : 0, work);
  }

  private void compareSums(Tile tile, Work work, Axis axis, int[] weights, Supplier<int[]> scan) {
    Integers expected =
        timed(
            preorder,
            work,
            () -> {
              Shape shape = shapeOf(tile);
              return Integers.of(scratch, weights, tile.rows())
                  .sums(shape.forest(scratch.everyRow()), axis, 0, 0, BOUND);
            });
    int[] found = timed(levels, work, scan);
    checkEach(slot -> found[slot], expected::get, work);
  }

  /** A loop made for this one fold, as the level order's is. The engine's is general. */
  private long foldInPreorder(Shape shape, int[] weights) {
    char[] depths = shape.depths();
    int[] best = scratch.ints();
    int[] without = scratch.ints();
    Arrays.fill(best, 0, shape.height() + 2, 0);
    Arrays.fill(without, 0, shape.height() + 2, 0);
    for (int row = shape.rows() - 1; row >= 0; row--) {
      int depth = depths[row];
      int skipped = best[depth + 1];
      best[depth] += Math.max(weights[row] + without[depth + 1], skipped);
      without[depth] += skipped;
      best[depth + 1] = 0;
      without[depth + 1] = 0;
    }
    return best[0];
  }

  private Shape shapeOf(Tile tile) {
    scratch.reset(tile.rows());
    return new Shape(tile, scratch);
  }

  private <T> T timed(long[] totals, Work work, Supplier<T> action) {
    T result = fastest(action);
    totals[work.ordinal()] += lastNanos;
    return result;
  }

  private long leastNanos(Supplier<?> action) {
    var _ = fastest(action);
    return lastNanos;
  }

  /** A tile takes microseconds, so the least of a few tries leaves out a busy host's pauses. */
  private <T> T fastest(Supplier<T> action) {
    lastNanos = Long.MAX_VALUE;
    for (int tries = 1; ; tries++) {
      long start = System.nanoTime();
      T result = action.get();
      lastNanos = Math.min(lastNanos, System.nanoTime() - start);
      if (tries == TRIES) {
        return result;
      }
    }
  }

  private void checkEach(IntToLongFunction bySlot, IntToLongFunction byRow, Object what) {
    for (int slot = 0; slot < order.slots(); slot++) {
      int row = order.rowAt[slot];
      check(row < 0 || bySlot.applyAsLong(slot) == byRow.applyAsLong(row), what);
    }
  }

  private static void check(boolean agrees, Object what) {
    if (!agrees) {
      throw new IllegalStateException("the two orders disagree on " + what);
    }
  }
}
