package io.spinecut.query.engine;

import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Origin;
import io.spinecut.query.physical.RankRange;
import io.spinecut.tree.Skeleton;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The tiles of one piece on which a pass collects each sink and summarizes each scan, given the
 * piece's {@link WorkMasks}. A tile is summarized only if the piece's summary needs it, or a tile
 * that has work sees it.
 */
final class TileWork {
  /** Looking for idle tiles stops once so many more have turned out to be busy. */
  private static final int MOST_IN_VAIN = 2;

  private final Graph graph;
  private final Pass pass;
  private final Skeleton skeleton;
  private final Demand demand;
  private final byte[] masks;
  private final @Nullable BitSet[] tiles;

  /** By scan: how many marks of the {@link RankRange} that it serves precede the hole. */
  private long @Nullable [] beforeHole;

  /** {@code masks} has one for each of the pass's targets. */
  TileWork(Graph graph, Pass pass, Skeleton skeleton, Origin[] origins, byte[] masks) {
    this.graph = graph;
    this.pass = pass;
    this.skeleton = skeleton;
    this.masks = masks;
    this.tiles = new BitSet[graph.size()];
    long greatest = 0;
    for (Origin origin : origins) {
      greatest = Math.max(greatest, origin.depth());
    }
    this.demand = new Demand(graph, skeleton, part -> origins[part].depth(), greatest);
    for (int at = 0; at < masks.length; at++) {
      int id = pass.targets()[at];
      if (graph.isSink(id) && masks[at] != 0) {
        tiles[id] = demand.shallowEnoughFor(id);
      }
    }
  }

  /** The tiles on which a sink is collected, or a scan summarized. They must not be changed. */
  BitSet of(int id) {
    return tiles[id] instanceof BitSet parts ? parts : Demand.NONE;
  }

  /** Those of some sinks and scans that have work on a tile. */
  int[] on(int part, int[] ids) {
    int count = 0;
    for (int id : ids) {
      count += of(id).get(part) ? 1 : 0;
    }
    if (count == ids.length) {
      return ids;
    }
    int[] busy = new int[count];
    for (int at = ids.length - 1; count > 0; at--) {
      if (of(ids[at]).get(part)) {
        busy[--count] = ids[at];
      }
    }
    return busy;
  }

  boolean hasAny(int part, int[] ids) {
    for (int id : ids) {
      if (of(id).get(part)) {
        return true;
      }
    }
    return false;
  }

  /** The tiles that a scan needs if every tile wants its value. */
  BitSet seenByAll(int scan) {
    return seen(scan, demand.all(), 0);
  }

  /** Has a sink collected on just these tiles. */
  void collect(int sink, BitSet parts) {
    tiles[sink] = parts;
  }

  /** Takes the sinks off the tiles that pass a test, for as long as many do. */
  void spare(int[] sinks, IntPredicate isIdle) {
    BitSet busy = new BitSet();
    for (int sink : sinks) {
      busy.or(of(sink));
    }
    int inVain = 0;
    for (int part = busy.nextSetBit(0);
        part >= 0 && inVain <= MOST_IN_VAIN;
        part = busy.nextSetBit(part + 1)) {
      boolean idle = isIdle.test(part);
      busy.set(part, !idle);
      inVain += idle ? -1 : 1;
    }
    for (int sink : sinks) {
      tiles[sink] = demand.both(of(sink), busy);
    }
  }

  /**
   * Finds the scans' tiles, once the sinks' are settled.
   *
   * @param summarized gives, for a scan that isn't a target, the tiles whose summaries are at hand,
   *     or null if it needs no others
   */
  void findScans(IntFunction<@Nullable BitSet> summarized) {
    for (int id : pass.targets()) {
      if (graph.isSink(id)) {
        demand.collect(id, of(id));
      }
    }
    demand.spread((id, wanting) -> {
      int at = Arrays.binarySearch(pass.targets(), id);
      if (at >= 0) {
        tiles[id] = seen(id, wanting, masks[at]);
      } else if (summarized.apply(id) instanceof BitSet had) {
        BitSet missing = seen(id, wanting, 0);
        missing.andNot(had);
        tiles[id] = missing;
      }
      return of(id);
    });
  }

  /** As a new set. */
  private BitSet seen(int id, BitSet wanting, int mask) {
    Homomorphism<Object, ?> scan = graph.scan(id);
    BitSet seeing = wanting;
    if ((mask & WorkMasks.INWARD) != 0 && skeleton.hole() >= 0 && scan.looksOutside()) {
      seeing = (BitSet) wanting.clone();
      seeing.set(skeleton.hole());
    }
    boolean fromAround = (mask & WorkMasks.OUTWARD) != 0 && scan.looksInside();
    BitSet parts = Seen.by(skeleton, scan, seeing, fromAround).parts();
    parts.and(
        scan.isBlankWithoutInput()
            ? demand.shallowEnoughFor(graph.inputs(id).getFirst())
            : demand.all());
    return parts;
  }

  /**
   * Takes note of a tile's summary. The pass that ranks a page's rows doesn't know where the page
   * is. But once enough of them precede the piece's hole, the page isn't in there, and no scan that
   * only serves it is seen from there.
   */
  void noteSummary(int scan, int part, Object summary) {
    for (int id : pass.summarized()) {
      int served = graph.confines().served(id);
      if (served != Confines.NO_RANGE
          && graph.id(graph.range(served).ranks()) == scan
          && id != scan
          && isAboveHole(part)
          && passesEnd(id, graph.range(served), summary)) {
        int mask = masks[Arrays.binarySearch(pass.targets(), id)];
        tiles[id] = seen(id, Demand.NONE, mask & WorkMasks.OUTWARD);
      }
    }
  }

  private boolean passesEnd(int id, RankRange<Object> range, Object summary) {
    beforeHole = beforeHole != null ? beforeHole : new long[graph.size()];
    long before = beforeHole[id];
    beforeHole[id] += range.beforeHole(summary);
    return before < range.end() && beforeHole[id] >= range.end();
  }

  private boolean isAboveHole(int part) {
    int above = skeleton.hole();
    while (above > part) {
      above = skeleton.parent(above);
    }
    return above == part;
  }
}
