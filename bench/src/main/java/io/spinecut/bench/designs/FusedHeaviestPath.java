package io.spinecut.bench.designs;

import io.spinecut.query.kernel.Scratch;

/** Q3, as a template for {@link Generator}. */
final class FusedHeaviestPath implements FusedQuery {
  private final long threshold;

  FusedHeaviestPath(Constants constants) {
    threshold = constants.threshold();
  }

  @Override
  public long run(TileLayout tiles) {
    Scratch scratch = new Scratch();
    long[] atHoles = new long[tiles.chunkCount() + 1];
    long best = Long.MIN_VALUE;
    for (int tile = 0; tile < tiles.chunkCount(); tile++) {
      TileColumns columns = new TileColumns(tiles.open(tile), scratch);
      char[] depths = columns.shape().depths();
      long[] weights = columns.weights();
      int hole = columns.shape().hole();
      long[] path = scratch.longs();
      path[0] = atHoles[tiles.skeleton().parent(tile) + 1];
      if (hole >= 0) {
        best = heaviest(depths, weights, path, 0, hole, best);
        atHoles[tile + 1] = path[depths[hole]];
      }
      best = heaviest(depths, weights, path, hole + 1, scratch.rows(), best);
    }
    return best;
  }

  /** The best so far rarely changes, so the test of the node is rarely reached. */
  private long heaviest(char[] depths, long[] weights, long[] path, int from, int to, long start) {
    long best = start;
    for (int row = from; row < to; row++) {
      int depth = depths[row];
      long sum = path[depth] + weights[row];
      path[depth + 1] = sum;
      if (sum > best && (depths[row + 1] <= depth || weights[row] > threshold)) {
        best = sum;
      }
    }
    return best;
  }
}
