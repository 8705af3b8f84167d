package io.spinecut.query.walk;

import io.spinecut.query.memory.Heap;
import io.spinecut.query.operator.Combiner;
import io.spinecut.query.walk.Circuit.Passage;
import io.spinecut.query.walk.Circuit.Share;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Connects circuits to make larger ones. Few different passages occur in a document, so what comes
 * of connecting some is worked out once and then looked up by their identity. For one thread.
 */
final class Wiring<V> {
  /** A port that leads nowhere. */
  static final int LOOSE = -1;

  /**
   * How to connect some circuits: for each port of each, its wire. The first wires are the ports of
   * the result, and each of the others joins two ports.
   */
  static final class Layout {
    private final int ports;
    private final int[][] wires;

    Layout(int ports, int[]... wires) {
      this.ports = ports;
      this.wires = wires;
    }
  }

  /** A layout and its first few passages, as a node of a trie. */
  private static final class Junction {
    private final IdentityHashMap<Passage, Junction> next = new IdentityHashMap<>(2);
    private @Nullable Connection connection;
  }

  /**
   * What comes of a layout of certain passages.
   *
   * @param reached for each outer pin, the pins of each part at which a walk from it can come in
   * @param entries for each part, the outer pins that lead to each set of its own
   */
  private record Connection(
      Passage passage, List<BitSet[]> reached, List<Map<BitSet, BitSet>> entries) {}

  private final int signals;
  private final Combiner<V> combiner;
  private final IdentityHashMap<Layout, Junction> junctions = new IdentityHashMap<>();
  private final Map<Passage, Passage> passages = new HashMap<>();
  private final Map<BitSet, BitSet> sets = new HashMap<>();

  Wiring(int signals, Combiner<V> combiner) {
    this.signals = signals;
    this.combiner = combiner;
  }

  Circuit<V> connect(Layout layout, List<Circuit<V>> parts) {
    Junction junction = junctions.computeIfAbsent(layout, _ -> new Junction());
    for (Circuit<V> part : parts) {
      junction = junction.next.computeIfAbsent(part.passage(), _ -> new Junction());
    }
    if (junction.connection == null) {
      junction.connection = trace(layout, parts);
    }
    Connection connection = junction.connection;
    List<Share<V>> shares = new ArrayList<>(4);
    for (int part = 0; part < parts.size(); part++) {
      for (Share<V> share : parts.get(part).shares()) {
        BitSet entries = entries(connection, part, share.entries());
        if (!entries.isEmpty()) {
          add(shares, entries, share.total());
        }
      }
    }
    return new Circuit<>(connection.passage, shares);
  }

  @SuppressWarnings("ReferenceEquality") // Equal sets are one object.
  private void add(List<Share<V>> shares, BitSet entries, V total) {
    for (int at = 0; at < shares.size(); at++) {
      if (shares.get(at).entries() == entries) {
        shares.set(at, new Share<>(entries, combiner.combine(shares.get(at).total(), total)));
        return;
      }
    }
    shares.add(new Share<>(entries, total));
  }

  private BitSet entries(Connection connection, int part, BitSet inner) {
    BitSet outer = connection.entries.get(part).get(inner);
    if (outer == null) {
      BitSet pins = new BitSet();
      for (int pin = 0; pin < connection.reached.size(); pin++) {
        pins.set(pin, connection.reached.get(pin)[part].intersects(inner));
      }
      outer = shared(pins);
      connection.entries.get(part).put(inner, outer);
    }
    return outer;
  }

  private BitSet shared(BitSet set) {
    return sets.computeIfAbsent(set, _ -> set);
  }

  private Connection trace(Layout layout, List<Circuit<V>> parts) {
    List<BitSet> exits = new ArrayList<>();
    List<BitSet[]> reached = new ArrayList<>();
    for (int pin = 0; pin < layout.ports * signals; pin++) {
      Flood flood = new Flood(layout, parts);
      flood.from(pin);
      exits.add(shared(flood.exits));
      reached.add(flood.reached);
    }
    Heap.expect(100L * exits.size() * parts.size());
    List<Map<BitSet, BitSet>> entries = new ArrayList<>();
    parts.forEach(_ -> entries.add(new IdentityHashMap<>(2)));
    return new Connection(
        passages.computeIfAbsent(new Passage(exits), passage -> passage), reached, entries);
  }

  /** Follows every walk from one outer pin. */
  private final class Flood {
    private final Layout layout;
    private final List<Circuit<V>> parts;
    private final BitSet exits = new BitSet();
    private final BitSet[] reached;
    private final Deque<int[]> pending = new ArrayDeque<>();

    Flood(Layout layout, List<Circuit<V>> parts) {
      this.layout = layout;
      this.parts = parts;
      this.reached = new BitSet[parts.size()];
      Arrays.setAll(reached, _ -> new BitSet());
    }

    void from(int outerPin) {
      send(-1, outerPin / signals, outerPin % signals);
      while (!pending.isEmpty()) {
        int[] arrival = pending.pop();
        int part = arrival[0];
        BitSet out = parts.get(part).passage().exits().get(arrival[1]);
        for (int pin = out.nextSetBit(0); pin >= 0; pin = out.nextSetBit(pin + 1)) {
          int wire = layout.wires[part][pin / signals];
          if (wire >= layout.ports) {
            send(part, wire, pin % signals);
          } else if (wire != LOOSE) {
            exits.set(wire * signals + pin % signals);
          }
        }
      }
    }

    private void send(int sender, int wire, int signal) {
      for (int part = 0; part < reached.length; part++) {
        for (int port = 0; part != sender && port < layout.wires[part].length; port++) {
          int pin = port * signals + signal;
          if (layout.wires[part][port] == wire && !reached[part].get(pin)) {
            reached[part].set(pin);
            pending.push(new int[] {part, pin});
          }
        }
      }
    }
  }
}
