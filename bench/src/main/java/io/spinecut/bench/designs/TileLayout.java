package io.spinecut.bench.designs;

import io.spinecut.tree.Chunk;
import io.spinecut.tree.Crown;
import io.spinecut.tree.Extent;
import io.spinecut.tree.Layout;
import io.spinecut.tree.Piece;
import io.spinecut.tree.Profile;
import io.spinecut.tree.Rim;
import io.spinecut.tree.Skeleton;
import io.spinecut.tree.Tile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * A stored document seen with each tile as a chunk of its own. A task is then one tile, so an
 * executor can choose the order in which queries visit tiles, with no change to the engine.
 */
final class TileLayout implements Layout {
  /** A piece under way: its next part, and the tile that stands for each part so far. */
  private static final class Visit {
    final int index;
    final Piece piece;
    final int parent;
    final int[] tiles;
    int next;

    Visit(int index, Piece piece, int parent) {
      this.index = index;
      this.piece = piece;
      this.parent = parent;
      this.tiles = new int[piece.skeleton().size()];
    }
  }

  private record Stored(Piece piece, int part) {}

  private final List<Stored> stored = new ArrayList<>();
  private final Skeleton skeleton;
  private final Profile profile;

  TileLayout(Layout layout, List<? extends Chunk> chunks) {
    profile = layout.profile();
    Skeleton pieces = layout.skeleton();
    List<Integer> parents = new ArrayList<>();
    ArrayDeque<Visit> visits = new ArrayDeque<>();
    for (int index = 0; index < pieces.size(); index++) {
      while (!visits.isEmpty() && visits.element().index != pieces.parent(index)) {
        addUpToHole(visits.pop(), parents);
      }
      Visit outer = visits.peek();
      int parent = outer == null ? -1 : outer.tiles[outer.piece.skeleton().hole()];
      visits.push(
          new Visit(index, chunks.get(layout.chunkOf(index)).piece(layout.slotOf(index)), parent));
      addUpToHole(visits.element(), parents);
    }
    visits.forEach(visit -> addUpToHole(visit, parents));
    skeleton =
        new Skeleton(
            parents.stream().mapToInt(Integer::intValue).toArray(),
            stored.stream().map(at -> at.piece.skeleton().extent(at.part)).toArray(Extent[]::new),
            -1);
  }

  private void addUpToHole(Visit visit, List<Integer> parents) {
    Skeleton parts = visit.piece.skeleton();
    while (visit.next < parts.size()) {
      int part = visit.next++;
      int parent = parts.parent(part) < 0 ? visit.parent : visit.tiles[parts.parent(part)];
      if (part == parts.hole()) {
        visit.tiles[part] = parent;
        return;
      }
      visit.tiles[part] = stored.size();
      stored.add(new Stored(visit.piece, part));
      parents.add(parent);
    }
  }

  /** Valid until this thread opens another. */
  Tile open(int tile) {
    return stored.get(tile).piece.tile(stored.get(tile).part);
  }

  /** The skeleton of a piece that has only this tile. */
  Skeleton skeletonOf(int tile) {
    boolean hasHole = tile + 1 < skeleton.size() && skeleton.parent(tile + 1) == tile;
    Extent extent = skeleton.extent(tile);
    return hasHole
        ? new Skeleton(new int[] {-1, 0}, new Extent[] {extent, new Extent(0, 0, 0)}, 1)
        : new Skeleton(new int[] {-1}, new Extent[] {extent}, -1);
  }

  @Override
  public Rim rim() {
    return Rim.UNKNOWN;
  }

  @Override
  public Crown crown() {
    return Crown.unknown(skeleton().size());
  }

  @Override
  public Skeleton skeleton() {
    return skeleton;
  }

  @Override
  public int chunkCount() {
    return stored.size();
  }

  @Override
  public int chunkOf(int piece) {
    return piece;
  }

  @Override
  public int slotOf(int piece) {
    return 0;
  }

  @Override
  public Profile profile() {
    return profile;
  }
}
