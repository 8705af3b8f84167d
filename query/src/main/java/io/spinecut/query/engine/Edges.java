package io.spinecut.query.engine;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.physical.FarSighted;
import io.spinecut.query.physical.FarSighted.Sight;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import java.util.List;

/**
 * The {@link Relevance} of a plan's operators to the nodes on the <i>edges</i> of parts: those
 * whose parent lies above a hole. They include the roots and the spines. Any other node has its
 * parent, its siblings and its subtree in its own part.
 *
 * <p>Names alone can't tell the records of JSON Lines from the items of their arrays, since both
 * are named {@code _}. But if no {@code tags} is on a spine, no {@code tags/_} is on an edge. The
 * same is worked out for a few levels below the edges, from where {@code ..} leads back up.
 */
final class Edges {
  private static final long ALL = -1;
  private static final int LEVELS = 4;

  private final Graph graph;
  private final Relevance relevance;
  private final long spines;

  /** By level and operator, for the nodes that are at most so many levels below an edge. */
  private final long[][] present;

  private final long[][] wanted;

  /** {@code spines} has the classes of all nodes that lie above a hole, of a piece or of a tile. */
  Edges(Graph graph, Relevance relevance, long spines) {
    this.graph = graph;
    this.relevance = relevance;
    this.spines = spines;
    present = new long[LEVELS][graph.size()];
    wanted = new long[LEVELS][graph.size()];
    for (int level = 0; level < LEVELS; level++) {
      for (int id = 0; id < graph.size(); id++) {
        long anywhere = relevance.present(id);
        present[level][id] =
            anywhere == 0 || seesNothing(level, id)
                ? 0
                : anywhere & relevance.supported(id, present[level]);
      }
    }
    for (int id = graph.size() - 1; id >= 0; id--) {
      for (int level = 0; level < LEVELS; level++) {
        wanted[level][id] = (graph.isSink(id) ? ALL : wanted[level][id]) & present[level][id];
      }
      for (int level = 0; level < LEVELS; level++) {
        passOnWanted(level, id);
      }
    }
  }

  /** The classes that an operator has on the ancestors of the nodes down to a level. */
  private long above(long[][] classes, int level, int id) {
    return level == 0 ? classes[0][id] & spines : classes[level - 1][id];
  }

  private boolean seesNothing(int level, int id) {
    Operator<?> operator = graph.operator(id);
    return operator instanceof FarSighted far
        && far.axis() instanceof Axis axis
        && !axis.looksInside()
        && far.needsInputInTile()
        && above(present, level, graph.inputs(id).getFirst()) == 0;
  }

  private void passOnWanted(int level, int id) {
    long needed = relevance.wanted(id) != 0 && sees(level, id) ? ALL : wanted[level][id];
    boolean isChoice = relevance.support(id) instanceof Support.Choice;
    List<Integer> inputs = graph.inputs(id);
    for (int at = 0; at < inputs.size(); at++) {
      int input = inputs.get(at);
      long taken = isChoice && at == 1 ? present[level][inputs.getFirst()] : ALL;
      wanted[level][input] |= needed & taken & relevance.wanted(input);
    }
  }

  /** Whether a node that wants an operator may see another that is at most at a level. */
  private boolean sees(int level, int id) {
    Operator<?> operator = graph.operator(id);
    if (Sight.of(operator) == Sight.OWN_ROW) {
      return false;
    }
    if (!(operator instanceof FarSighted far && far.axis() instanceof Axis axis)) {
      boolean looksOnlyDown = operator instanceof Homomorphism<?, ?> scan && !scan.looksOutside();
      return !looksOnlyDown || above(wanted, level, id) != 0;
    }
    return switch (axis) {
      case CHILD, DESCENDANT -> above(wanted, level, id) != 0;
      case PRECEDING_SIBLING, FOLLOWING_SIBLING -> wanted[level][id] != 0;
      case PARENT -> level + 1 == LEVELS || wanted[level + 1][id] != 0;
      case ANCESTOR, BEFORE, AFTER -> true;
    };
  }

  boolean isOnSpines(int id) {
    return above(present, 0, id) != 0;
  }

  long present(int id) {
    return present[0][id];
  }

  long wanted(int id) {
    return wanted[0][id];
  }
}
