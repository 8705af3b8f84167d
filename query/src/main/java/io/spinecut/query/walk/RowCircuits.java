package io.spinecut.query.walk;

import io.spinecut.query.column.Cells;
import io.spinecut.query.memory.Heap;
import io.spinecut.query.walk.Circuit.Passage;
import io.spinecut.query.walk.Circuit.Share;
import io.spinecut.query.walk.Walker.Edge;
import io.spinecut.query.walk.Walker.Motion;
import io.spinecut.tree.Bits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The circuit of each single row of a tile. Its ports lead to the row before it (its previous
 * sibling, or else its parent), to its next sibling and to its first child. Signal {@code i} at the
 * last port starts operand {@code i} on the row itself.
 */
final class RowCircuits<V> {
  private static final int BEFORE = 0;
  private static final int NEXT = 1;
  private static final int CHILD = 2;
  private static final int START = 3;

  /** What a row in certain guards does, and the pins from which a walk can end on it. */
  private record Kind(Passage passage, BitSet entries) {}

  private final Walker walker;
  private final List<Edge> moves;
  private final int signals;
  private final long[][] guards;
  private final Cells<V> values;
  private final Map<Long, Kind> kinds = new HashMap<>();

  RowCircuits(Walker walker, int signals, long[][] guards, Cells<V> values) {
    this.walker = walker;
    this.moves = walker.moves();
    this.signals = signals;
    this.guards = guards;
    this.values = values;
  }

  Circuit<V> of(int row) {
    long passed = 0;
    for (int guard = 0; guard < guards.length; guard++) {
      passed |= Bits.get(guards[guard], row) ? 1L << guard : 0;
    }
    Kind kind = kinds.computeIfAbsent(passed, this::kind);
    V value = kind.entries.isEmpty() ? null : values.get(row);
    return new Circuit<>(
        kind.passage, value == null ? List.of() : List.of(new Share<>(kind.entries, value)));
  }

  private Kind kind(long passed) {
    List<BitSet> exits = new ArrayList<>();
    BitSet entries = new BitSet();
    for (int pin = 0; pin < (START + 1) * signals; pin++) {
      BitSet states = closure(arrival(pin / signals, pin % signals), passed);
      BitSet out = new BitSet();
      for (int signal = 0; signal < moves.size(); signal++) {
        Edge move = moves.get(signal);
        out.set(departure(move.motion()) * signals + signal, states.get(move.from()));
      }
      exits.add(out);
      entries.set(pin, walker.operands().stream().anyMatch(operand -> states.get(operand.end())));
    }
    Heap.expect(100L * exits.size());
    return new Kind(new Passage(exits), entries);
  }

  private static int departure(Motion motion) {
    return motion == Motion.DOWN ? CHILD : motion == Motion.NEXT ? NEXT : BEFORE;
  }

  /** The state in which a signal arrives at a port, or -1 if it isn't meant for that port. */
  private int arrival(int port, int signal) {
    if (port == START) {
      return signal < walker.operands().size() ? walker.operands().get(signal).start() : -1;
    }
    return signal < moves.size() && departure(moves.get(signal).motion().opposite()) == port
        ? moves.get(signal).to()
        : -1;
  }

  /** The states that a walk can get to without leaving the row. */
  private BitSet closure(int state, long passed) {
    BitSet states = new BitSet();
    Deque<Integer> pending = new ArrayDeque<>(state < 0 ? List.of() : List.of(state));
    while (!pending.isEmpty()) {
      int from = pending.pop();
      states.set(from);
      for (Edge edge : walker.edges()) {
        if (edge.from() == from
            && edge.motion() == Motion.STAY
            && (edge.guard() < 0 || (passed >>> edge.guard() & 1) != 0)
            && !states.get(edge.to())) {
          pending.push(edge.to());
        }
      }
    }
    return states;
  }
}
