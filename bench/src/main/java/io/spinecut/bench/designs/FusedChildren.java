package io.spinecut.bench.designs;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.tree.bits.Bits;

/** Q1, as a template for {@link Generator}. */
final class FusedChildren implements FusedQuery {
  private final String parent;
  private final String child;
  private final long threshold;

  FusedChildren(Constants constants) {
    parent = constants.parent();
    child = constants.child();
    threshold = constants.threshold();
  }

  @Override
  public long run(TileLayout tiles) {
    Scratch scratch = new Scratch();
    int[] atHoles = new int[tiles.chunkCount() + 1];
    long count = 0;
    for (int tile = 0; tile < tiles.chunkCount(); tile++) {
      TileColumns columns = new TileColumns(tiles.open(tile), scratch);
      long[] parents = columns.named(parent);
      long[] children = scratch.and(columns.named(child), columns.heavierThan(threshold));
      char[] depths = columns.shape().depths();
      int hole = columns.shape().hole();
      int[] path = scratch.ints();
      path[0] = atHoles[tiles.skeleton().parent(tile) + 1];
      // Only a parent matters to later rows, so other rows are visited only if they are candidates.
      count +=
          count(
              scratch.or(columns.shape().parents(), children),
              parents,
              children,
              depths,
              path,
              scratch.rows());
      if (hole >= 0) {
        int above = Bits.last(columns.shape().spine(), hole);
        atHoles[tile + 1] = above < 0 ? path[0] : Bits.get(parents, above) ? 1 : 0;
      }
    }
    return count;
  }

  private static int count(
      long[] visited, long[] parents, long[] children, char[] depths, int[] path, int rows) {
    int count = 0;
    for (int word = 0, words = Bits.words(rows); word < words; word++) {
      long isParent = parents[word];
      long isChild = children[word];
      for (long bits = visited[word]; bits != 0; bits &= bits - 1) {
        int bit = Long.numberOfTrailingZeros(bits);
        int depth = depths[word << 6 | bit];
        count += path[depth] & (int) (isChild >>> bit);
        path[depth + 1] = (int) (isParent >>> bit) & 1;
      }
    }
    return count;
  }
}
