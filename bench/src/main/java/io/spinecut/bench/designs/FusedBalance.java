package io.spinecut.bench.designs;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.tree.Skeleton;
import java.util.Arrays;

/** Q5, as a template for {@link Generator}. Like the engine, it reads the tiles twice. */
final class FusedBalance implements FusedQuery {
  private final long threshold;

  FusedBalance(Constants constants) {
    threshold = constants.threshold();
  }

  @Override
  public long run(TileLayout tiles) {
    Scratch scratch = new Scratch();
    Skeleton skeleton = tiles.skeleton();
    long[] inHoles = new long[skeleton.size() + 1];
    for (int tile = skeleton.size() - 1; tile >= 0; tile--) {
      TileColumns columns = new TileColumns(tiles.open(tile), scratch);
      inHoles[skeleton.parent(tile) + 1] += columns.weightOf(scratch.all()) + inHoles[tile + 1];
    }
    long[] atHoles = new long[skeleton.size() + 1];
    long count = 0;
    for (int tile = 0; tile < skeleton.size(); tile++) {
      TileColumns columns = new TileColumns(tiles.open(tile), scratch);
      char[] depths = columns.shape().depths();
      long[] weights = columns.weights();
      int hole = columns.shape().hole();
      long[] stack = scratch.longs();
      long[] above = scratch.longs();
      stack[0] = atHoles[skeleton.parent(tile) + 1];
      sumAbove(depths, weights, stack, above, scratch.rows());
      if (hole >= 0) {
        atHoles[tile + 1] = above[hole];
        weights[hole] = inHoles[tile + 1];
        above[hole] = Long.MAX_VALUE / 2;
      }
      Arrays.fill(stack, 0, columns.shape().height() + 2, 0);
      int afterDocumentNode = tile == 0 ? 1 : 0;
      count += count(depths, weights, stack, above, afterDocumentNode, scratch.rows());
    }
    return count;
  }

  private static void sumAbove(char[] depths, long[] weights, long[] path, long[] into, int rows) {
    for (int row = 0; row < rows; row++) {
      int depth = depths[row];
      long above = path[depth];
      path[depth + 1] = above + weights[row];
      into[row] = above;
    }
  }

  private long count(char[] depths, long[] weights, long[] stack, long[] above, int from, int to) {
    long count = 0;
    for (int row = to - 1; row >= from; row--) {
      int depth = depths[row];
      long below = stack[depth + 1];
      stack[depth + 1] = 0;
      stack[depth] += below + weights[row];
      count += (above[row] + threshold - below) >>> 63;
    }
    return count;
  }
}
