package io.spinecut.query.engine;

import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.RankRange;
import io.spinecut.tree.Crown;
import io.spinecut.tree.Layout;
import io.spinecut.tree.Skeleton;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a pass wants of each piece: for each of its targets, whether to collect the sink, or which
 * sides of the scan's summary some node will see. A piece with no work isn't sent.
 */
final class WorkMasks {
  /** The bits of a mask. A sink's is {@link #WHOLE} or 0. */
  static final byte OUTWARD = 1;

  static final byte INWARD = 2;
  static final byte WHOLE = OUTWARD | INWARD;

  private final Graph graph;
  private final Layout layout;
  private final Skeleton skeleton;
  private final Demand demand;
  private final IntFunction<@Nullable BitSet> ranges;
  private final Pruning pruning;
  private final int[] targets;

  /** By operator, for the scans of this pass and of later ones. */
  private final @Nullable Seen[] seen;

  private final BitSet pieces = new BitSet();
  private final boolean areAlike;

  /**
   * @param isNever whether constants leave a sink without rows
   * @param ranges gives the pieces that overlap a {@link RankRange}, or null until that is known
   */
  WorkMasks(
      Plan plan,
      int index,
      Layout layout,
      IntPredicate isNever,
      IntFunction<@Nullable BitSet> ranges,
      Pruning pruning) {
    this.graph = plan.graph();
    this.layout = layout;
    this.skeleton = layout.skeleton();
    this.ranges = ranges;
    this.pruning = pruning;
    this.targets = plan.passes().get(index).targets();
    this.seen = new Seen[graph.size()];
    Places places = Places.of(layout);
    demand = new Demand(graph, skeleton, places::depth, places.greatestDepth());
    BitSet left = new BitSet();
    for (Pass pass : plan.passes().subList(index, plan.passes().size())) {
      boolean isNext = pass == plan.passes().get(index);
      for (int id : pass.targets()) {
        left.set(id);
        if (graph.isSink(id)) {
          boolean canTell = isNext || !graph.confines().followsSink(id);
          demand.collect(id, canTell && isNever.test(id) ? Demand.NONE : mayHave(id));
        }
      }
    }
    areAlike = areAllAlike(left);
    if (!areAlike) {
      demand.spread((id, wanting) -> left.get(id) ? see(id, wanting) : Demand.NONE);
      for (int id : targets) {
        pieces.or(seen[id] instanceof Seen sides ? sides.parts() : demand.wanted(id));
      }
    }
  }

  /** Where every piece has work, telling them apart pays only for a query that wants few. */
  private boolean areAllAlike(BitSet left) {
    return IntStream.of(targets).anyMatch(id -> demand.wanted(id) == demand.all())
        && left.stream()
            .mapToObj(demand::wanted)
            .allMatch(parts -> parts == demand.all() || parts.isEmpty());
  }

  private BitSet mayHave(int id) {
    int range = graph.confines().range(id);
    BitSet parts = Demand.without(demand.shallowEnoughFor(id), pruning.lacking(id));
    return range != Confines.NO_RANGE && ranges.apply(range) instanceof BitSet within
        ? demand.both(parts, within)
        : parts;
  }

  private BitSet see(int id, BitSet wanting) {
    Homomorphism<Object, ?> scan = graph.scan(id);
    Seen sides = Seen.by(skeleton, scan, wanting, false);
    if (scan.isBlankWithoutInput()) {
      BitSet given = mayHave(graph.inputs(id).getFirst());
      sides.outward().and(given);
      sides.inward().and(given);
    }
    if (!scan.looksOutside()) {
      keepBelowWanted(id, sides.outward());
    }
    if (!scan.looksOutside()
        && !scan.looksOneLevel()
        && 2 * wanting.cardinality() <= skeleton.size()) {
      addParents(wanting, sides.outward());
    }
    seen[id] = sides;
    return sides.parts();
  }

  /** Only a piece's ancestors see it, and the crown has their labels. */
  private void keepBelowWanted(int scan, BitSet parts) {
    Crown crown = layout.crown();
    Relevance relevance = graph.relevance();
    boolean[] isBelow = new boolean[crown.lineages().size()];
    for (int at = 0; at < isBelow.length; at++) {
      var labels = crown.lineages().get(at).labels();
      isBelow[at] = (relevance.classesOf(labels) & relevance.wanted(scan)) != 0;
    }
    for (int piece = parts.nextSetBit(0); piece >= 0; piece = parts.nextSetBit(piece + 1)) {
      if (!isBelow[crown.lineageOf(piece)]) {
        parts.clear(piece);
      }
    }
  }

  /**
   * A piece that will need its own tiles' summaries makes them now, beside the pieces below it. The
   * last pass of a fold would otherwise wait for one task that reads the whole top piece. Where
   * most pieces want the scan, that pass reads them all anyway.
   */
  private void addParents(BitSet wanting, BitSet parts) {
    for (int piece = parts.nextSetBit(0); piece >= 0; piece = parts.nextSetBit(piece + 1)) {
      int parent = skeleton.parent(piece);
      if (parent >= 0 && wanting.get(parent)) {
        parts.set(parent);
      }
    }
  }

  /** Whether every piece has {@link #whole} masks, which then aren't written. */
  boolean areAlike() {
    return areAlike;
  }

  boolean concern(int piece) {
    return areAlike || pieces.get(piece);
  }

  /** Writes a piece's masks, one byte for each target. */
  void write(int piece, DataOutput out) throws IOException {
    for (int at = 0; !areAlike && at < targets.length; at++) {
      out.writeByte(of(piece, at));
    }
  }

  /** A piece's mask for one of the targets. */
  int of(int piece, int at) {
    if (areAlike) {
      return WHOLE;
    }
    if (seen[targets[at]] instanceof Seen(BitSet outward, BitSet inward)) {
      return (outward.get(piece) ? OUTWARD : 0) | (inward.get(piece) ? INWARD : 0);
    }
    return demand.wanted(targets[at]).get(piece) ? WHOLE : 0;
  }

  static byte[] read(Pass pass, DataInput in) throws IOException {
    byte[] masks = new byte[pass.targets().length];
    in.readFully(masks);
    return masks;
  }

  /** Of a piece's masks, only that for one target. */
  static byte[] only(int target, Pass pass, byte[] masks) {
    byte[] kept = new byte[masks.length];
    int at = Arrays.binarySearch(pass.targets(), target);
    kept[at] = masks[at];
    return kept;
  }

  /** The masks of a piece of which a pass wants everything. */
  static byte[] whole(Pass pass) {
    byte[] masks = new byte[pass.targets().length];
    Arrays.fill(masks, WHOLE);
    return masks;
  }
}
