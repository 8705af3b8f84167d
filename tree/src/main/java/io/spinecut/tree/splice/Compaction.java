package io.spinecut.tree.splice;

import io.spinecut.tree.Skeleton;
import io.spinecut.tree.spine.Manifest;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.stream.IntStream;

/**
 * Chooses the chunk that each stretch of a new version goes to, so that appends leave few small
 * chunks and few pieces behind. A new chunk is named by the old one that it takes the place of.
 */
final class Compaction {
  static final int KEPT = -1;

  /** A chunk of about 64 KB of source. A task on a smaller one costs more than writing it again. */
  private static final long SLIGHT_COST = 2_048;

  private static final int MOST_MERGED = 32;

  /** Up to so many pieces, a chunk keeps the holes of earlier appends, since more may go there. */
  private static final int FEW_PIECES = 6;

  private final Manifest base;
  private final long fullCost;
  private final Map<Integer, Integer> ofChunk = new HashMap<>();
  private final Map<Long, Integer> ofPiece = new HashMap<>();

  /**
   * Plans one append.
   *
   * @param changed the chunks that can't stay as they are
   * @param fullCost no merged chunk costs more
   */
  Compaction(Manifest base, Manifest source, SortedSet<Integer> changed, long fullCost) {
    this.base = base;
    this.fullCost = fullCost;
    int added = base.chunkCount();
    long cost = 0;
    for (int chunk : changed) {
      ofChunk.put(chunk, Math.min(chunk, added));
      cost += chunk < added ? 0 : source.chunkCost(chunk - added);
    }
    carry(added, cost);
    for (int chunk : changed.headSet(added)) {
      if (ofChunk.getOrDefault(chunk, KEPT) == chunk) {
        fillHoles(chunk);
      }
    }
  }

  /** The new chunk, or {@link #KEPT}. */
  int destination(Stretch stretch) {
    int ofItsChunk = ofChunk.getOrDefault(stretch.chunk(), KEPT);
    return ofItsChunk == KEPT ? KEPT : ofPiece.getOrDefault(stretch.piece(), ofItsChunk);
  }

  /**
   * What is added takes in each chunk that is little larger than it has become, as a carry runs
   * through a binary counter. So a node is written again only if its chunk grows by two thirds.
   */
  private void carry(int destination, long addedCost) {
    long slight = Math.min(SLIGHT_COST, fullCost / 8);
    long cost = addedCost;
    for (int chunk : smallestFirst(IntStream.range(0, base.chunkCount()))) {
      long own = base.chunkCost(chunk);
      if (own > Math.max(slight, cost + cost / 2) || cost + own > fullCost) {
        return;
      }
      cost += own;
      ofChunk.put(chunk, destination);
    }
  }

  /** A chunk that is written anyway takes in what small chunks hold in its holes. */
  private void fillHoles(int chunk) {
    Skeleton skeleton = base.skeleton();
    if (pieces().filter(piece -> base.chunkOf(piece) == chunk).count() <= FEW_PIECES) {
      return;
    }
    int[] inHoles =
        pieces()
            .filter(piece -> piece > 0 && base.chunkOf(skeleton.parent(piece)) == chunk)
            .toArray();
    long room = 2 * fullCost - base.chunkCost(chunk);
    long effort = fullCost;
    for (int other : smallestFirst(Arrays.stream(inHoles).map(base::chunkOf).distinct())) {
      effort -= ofChunk.containsKey(other) ? 0 : base.chunkCost(other);
      room -= other == chunk ? 0 : base.chunkCost(other);
      if (effort < 0 || room < 0) {
        return;
      }
      ofChunk.putIfAbsent(other, other);
      for (int piece : inHoles) {
        if (base.chunkOf(piece) == other) {
          ofPiece.put(new Stretch(other, base.slotOf(piece), 0, 0).piece(), chunk);
        }
      }
    }
  }

  private IntStream pieces() {
    return IntStream.range(0, base.skeleton().size());
  }

  private List<Integer> smallestFirst(IntStream chunks) {
    return chunks
        .filter(chunk -> base.chunkCost(chunk) < fullCost)
        .boxed()
        .sorted(Comparator.comparingLong(base::chunkCost))
        .limit(MOST_MERGED)
        .toList();
  }
}
