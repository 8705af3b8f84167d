package io.spinecut.query.engine;

import io.spinecut.query.physical.Boundary;
import io.spinecut.tree.DocumentSet;
import io.spinecut.tree.Layout;
import io.spinecut.tree.range.IndexedLayout;
import io.spinecut.tree.range.IndexedTile;
import io.spinecut.tree.range.RangeIndex;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the pieces on which the version's index rules an operator out. It asks about all of them,
 * and then about each half of what is left, so a look-up takes a few dozen questions at any size.
 */
final class Pruning {
  /** With more stretches left than this, the query is wide, and halving them would spare little. */
  private static final int MOST_STRETCHES = 64;

  /** If none of so many evenly spread pieces is ruled out, it isn't worth looking for others. */
  private static final int PROBES = 4;

  /** Some of the {@link Places}, all in one document. */
  private record Stretch(int first, int end) {}

  private final Plan plan;
  private final Layout layout;

  private final Places places;
  private final IntFunction<@Nullable List<Boundary<Object>>> solved;
  private final IndexFrame frame;

  /** By operator. A later pass knows more, but must want no piece that an earlier one left out. */
  private final Map<Integer, BitSet> ruledOut = new HashMap<>();

  /** {@code solved} gives each piece's boundary for a scan, or null until that is known. */
  Pruning(
      Plan plan,
      Layout layout,
      IntFunction<@Nullable List<Boundary<Object>>> solved,
      IndexFrame frame) {
    this.plan = plan;
    this.layout = layout;

    this.places = Places.of(layout);
    this.solved = solved;
    this.frame = frame;
  }

  /** Pieces on which an operator is empty. They must not be changed. */
  BitSet lacking(int id) {
    BitSet known = ruledOut.computeIfAbsent(id, _ -> new BitSet());
    if (!(layout instanceof DocumentSet set)) {
      search(id, layout, new Stretch(0, layout.skeleton().size()), known);
      return known;
    }
    for (int at = 0; at < set.members().size(); at++) {
      Stretch whole = new Stretch(set.firstPiece(at), set.firstPiece(at + 1));
      if (known.nextClearBit(whole.first) < whole.end) {
        IndexedTile tile = open(whole);
        if (frame.lacks(id)) {
          known.set(whole.first, whole.end);
        } else if (tile.mayVary()) {
          search(id, set.members().get(at), whole, known);
        }
      }
    }
    return known;
  }

  boolean hasRuledOutSome() {
    return ruledOut.values().stream().anyMatch(pieces -> !pieces.isEmpty());
  }

  static boolean hasIndex(Layout layout) {
    return layout instanceof DocumentSet set
        ? set.members().stream().anyMatch(Pruning::hasIndex)
        : index(layout).tellsChunksApart();
  }

  private static RangeIndex index(Layout version) {
    return version instanceof IndexedLayout it ? it.ranges() : RangeIndex.UNKNOWN;
  }

  private boolean isPromising(int id, Stretch whole) {
    int pieces = whole.end - whole.first;
    for (int probe = 0, probes = Math.min(PROBES, pieces); probe < probes; probe++) {
      int place = whole.first + (int) ((2L * probe + 1) * pieces / (2L * probes));
      IndexedTile tile = open(new Stretch(place, place + 1));
      if (frame.lacks(id)) {
        return true;
      }
      if (!tile.mayVary()) {
        return false;
      }
    }
    return false;
  }

  private void search(int id, Layout version, Stretch whole, BitSet found) {
    if (!index(version).tellsChunksApart() || !isPromising(id, whole)) {
      return;
    }
    List<Stretch> stretches = List.of(whole);
    while (!stretches.isEmpty() && stretches.size() <= 2 * MOST_STRETCHES) {
      List<Stretch> halves = new ArrayList<>();
      for (Stretch stretch : stretches) {
        IndexedTile tile = open(stretch);
        int middle = (stretch.first + stretch.end) >>> 1;
        if (frame.lacks(id)) {
          for (int place = stretch.first; place < stretch.end; place++) {
            found.set(places.piece(place));
          }
        } else if (middle > stretch.first && tile.mayVary()) {
          halves.add(new Stretch(stretch.first, middle));
          halves.add(new Stretch(middle, stretch.end));
        }
      }
      stretches = halves;
    }
  }

  private IndexedTile open(Stretch stretch) {
    int document = 0;
    int before = 0;
    Layout version = layout;
    if (layout instanceof DocumentSet set) {
      document = set.documentOf(places.piece(stretch.first));
      before = set.firstChunk(document);
      version = set.members().get(document);
    }
    var stored =
        new IndexedTile(
            index(version), chunkAt(stretch.first) - before, chunkAt(stretch.end - 1) + 1 - before);
    IndexedTile tile = plan.isExpanded() ? stored.expanded() : stored;
    long depth =
        IntStream.range(stretch.first, stretch.end)
            .mapToLong(place -> places.depth(places.piece(place)))
            .min()
            .orElseThrow();
    frame.open(document, tile, depth, scan -> sharedBoundary(scan, stretch));
    return tile;
  }

  private int chunkAt(int place) {
    return layout.chunkOf(places.piece(place));
  }

  private @Nullable Boundary<Object> sharedBoundary(int scan, Stretch stretch) {
    Boundary<Object> shared = boundary(scan, places.piece(stretch.first));
    if (shared == null || plan.shortcuts().confined().get(scan)) {
      return shared;
    }
    for (int place = stretch.first + 1; place < stretch.end; place++) {
      if (!shared.equals(boundary(scan, places.piece(place)))) {
        return null;
      }
    }
    return shared;
  }

  private @Nullable Boundary<Object> boundary(int scan, int piece) {
    if (plan.shortcuts().covers(scan)) {
      return plan.boundary(scan, layout.crown().lineageOf(piece));
    }
    if (!plan.graph().scan(scan).looksOutside() && !layout.skeleton().hasChildren(piece)) {
      return plan.graph().alone(scan);
    }
    return solved.apply(scan) instanceof List<Boundary<Object>> each ? each.get(piece) : null;
  }
}
