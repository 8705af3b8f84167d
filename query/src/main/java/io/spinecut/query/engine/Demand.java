package io.spinecut.query.engine;

import io.spinecut.query.physical.Located;
import io.spinecut.tree.Skeleton;
import java.util.BitSet;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a skeleton on which each operator's value is wanted: pieces in the driver, and tiles
 * on a worker. It spreads from the sinks to their inputs, and at each scan to the parts that are
 * {@link Seen}. A query that wants few nodes thus summarizes only what those can see.
 *
 * <p>Sets of parts are shared, and never changed.
 */
final class Demand {
  static final BitSet NONE = new BitSet();

  /** Gives the parts that have to be summarized for a scan, from those that want its value. */
  interface Summarized {
    BitSet of(int scan, BitSet wanting);
  }

  private final Graph graph;
  private final IntToLongFunction depths;
  private final long greatestDepth;
  private final BitSet all = new BitSet();
  private final @Nullable BitSet[] wanted;

  /** {@code depths} gives the depth of each part's roots. */
  Demand(Graph graph, Skeleton skeleton, IntToLongFunction depths, long greatestDepth) {
    this.graph = graph;
    this.depths = depths;
    this.greatestDepth = greatestDepth;
    this.wanted = new BitSet[graph.size()];
    all.set(0, skeleton.size());
    if (skeleton.hole() >= 0) {
      all.clear(skeleton.hole());
    }
  }

  /** Every part but the skeleton's hole. */
  BitSet all() {
    return all;
  }

  /** The parts that aren't too deep for an operator. */
  BitSet shallowEnoughFor(int id) {
    int deepest = graph.confines().deepest(id);
    if (deepest == Located.ANY_DEPTH || deepest >= greatestDepth) {
      return all;
    }
    BitSet parts = new BitSet();
    for (int part = 0; deepest >= 0 && part < all.length(); part++) {
      if (all.get(part) && depths.applyAsLong(part) <= deepest) {
        parts.set(part);
      }
    }
    return parts;
  }

  BitSet both(BitSet left, BitSet right) {
    if (left == all && right == all) {
      return all;
    }
    BitSet parts = (BitSet) left.clone();
    parts.and(right);
    return parts;
  }

  static BitSet without(BitSet parts, BitSet dropped) {
    if (dropped.isEmpty()) {
      return parts;
    }
    BitSet rest = (BitSet) parts.clone();
    rest.andNot(dropped);
    return rest;
  }

  private BitSet either(BitSet left, BitSet right) {
    if (left == all || right.isEmpty() || left == right) {
      return left;
    }
    if (right == all || left.isEmpty()) {
      return right;
    }
    BitSet parts = (BitSet) left.clone();
    parts.or(right);
    return parts;
  }

  /** Says that a sink is collected on some parts. */
  void collect(int sink, BitSet parts) {
    wanted[sink] = parts;
  }

  BitSet wanted(int id) {
    return wanted[id] instanceof BitSet parts ? parts : NONE;
  }

  /** Hands the demand on, once the sinks' is known. It asks about each scan after all its users. */
  void spread(Summarized summarized) {
    for (int id = wanted.length - 1; id >= 0; id--) {
      BitSet parts = wanted(id);
      if (graph.isScan(id)) {
        parts = either(parts, summarized.of(id, parts));
      }
      if (parts.isEmpty()) {
        continue;
      }
      for (int input : graph.inputs(id)) {
        if (!graph.isSink(input)) {
          wanted[input] = either(wanted(input), parts);
        }
      }
    }
  }
}
