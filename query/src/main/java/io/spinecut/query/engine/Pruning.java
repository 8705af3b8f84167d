package io.spinecut.query.engine;

import io.spinecut.query.physical.Boundary;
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

  /** Some of the {@link Places}. */
  private record Stretch(int first, int end) {}

  private final Plan plan;
  private final Layout layout;
  private final RangeIndex index;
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
    this.index = layout instanceof IndexedLayout it ? it.ranges() : RangeIndex.UNKNOWN;
    this.places = Places.of(layout);
    this.solved = solved;
    this.frame = frame;
  }

  /** Pieces on which an operator is empty. They must not be changed. */
  BitSet lacking(int id) {
    BitSet known = ruledOut.computeIfAbsent(id, _ -> new BitSet());
    if (index.tellsChunksApart() && isPromising(id)) {
      known.or(search(id));
    }
    return known;
  }

  private boolean isPromising(int id) {
    int pieces = layout.skeleton().size();
    for (int probe = 0, probes = Math.min(PROBES, pieces); probe < probes; probe++) {
      int place = (int) ((2L * probe + 1) * pieces / (2L * probes));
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

  private BitSet search(int id) {
    BitSet found = new BitSet();
    List<Stretch> stretches = List.of(new Stretch(0, layout.skeleton().size()));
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
    return found;
  }

  private IndexedTile open(Stretch stretch) {
    var stored = new IndexedTile(index, chunkAt(stretch.first), chunkAt(stretch.end - 1) + 1);
    IndexedTile tile = plan.isExpanded() ? stored.expanded() : stored;
    frame.open(tile, scan -> sharedBoundary(scan, stretch));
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
