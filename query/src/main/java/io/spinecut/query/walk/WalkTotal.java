package io.spinecut.query.walk;

import io.spinecut.query.column.Cells;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.memory.Heap;
import io.spinecut.query.operator.Combiner;
import io.spinecut.query.plan.Boundary;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Homomorphism;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Wire;
import io.spinecut.query.walk.Circuit.Passage;
import io.spinecut.query.walk.Circuit.Share;
import io.spinecut.query.walk.Wiring.Layout;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each row's total over the targets of a {@link Walker}, each taken once however many walks lead to
 * it.
 *
 * <p>With first children and next siblings for edges, a forest hangs on two edges, its head and its
 * tail, and so does its hole. Those are the four ports of its summary. Targets are told apart only
 * by the set of pins from which they can be reached, so each is in one share, and a row adds up the
 * shares that it can reach. That determinizes the walker lazily, and only as far as the document
 * asks.
 */
public final class WalkTotal<V> extends Homomorphism<Circuit<V>, Cells<V>> {
  private static final int HEAD = 0;
  private static final int TAIL = 1;
  private static final int HOLE_HEAD = 2;
  private static final int HOLE_TAIL = 3;
  private static final int PORTS = 4;
  private static final int X = Wiring.LOOSE;

  private static final Layout BESIDE = new Layout(PORTS, wires(0, 4, 2, 3), wires(4, 1, 2, 3));
  private static final Layout NEST = new Layout(PORTS, wires(0, 1, 4, 5), wires(4, 5, 2, 3));

  /** A row, the forest of its children and that of its later siblings. */
  private static final Layout FOREST =
      new Layout(PORTS, wires(0, 4, 5, X), wires(5, X, 2, 3), wires(4, 1, 2, 3));

  /** What lies beyond each edge of a context's hole. */
  private static final Layout BEYOND_HEAD = new Layout(1, wires(X, X, 0, X));

  private static final Layout BEYOND_TAIL = new Layout(1, wires(X, X, X, 0));

  /**
   * A row and all that lies beyond its other ports, in their order, seen from each port in turn.
   */
  private static final Layout FROM_BEFORE = new Layout(1, wires(0, 1, 2, X), wires(1), wires(2));

  private static final Layout FROM_NEXT = new Layout(1, wires(1, 0, 2, X), wires(1), wires(2));
  private static final Layout FROM_CHILD = new Layout(1, wires(1, 2, 0, X), wires(1), wires(2));
  private static final Layout FROM_START =
      new Layout(1, wires(1, 2, 3, 0), wires(1), wires(2), wires(3));

  private final Walker walker;
  private final List<Operator<long[]>> guards;
  private final Combiner<V> combiner;
  private final Operator<Cells<V>> input;
  private final int signals;
  private final Circuit<V> empty;
  private final Circuit<V> hole;
  private final Circuit<V> deadEnd;

  /** The path is what {@code explain} calls the walk. */
  public WalkTotal(
      String path,
      Walker walker,
      List<Operator<long[]>> guards,
      Combiner<V> combiner,
      Operator<Cells<V>> input) {
    super(
        combiner.title() + " over a walk along " + path,
        List.of(walker, combiner),
        Stream.<Operator<?>>concat(Stream.of(input), guards.stream()).toList());
    this.walker = walker;
    this.guards = guards;
    this.combiner = combiner;
    this.input = input;
    this.signals = Math.max(walker.moves().size(), walker.operands().size());
    this.empty = straight(TAIL, HEAD, X, X);
    this.hole = straight(HOLE_HEAD, HOLE_TAIL, HEAD, TAIL);
    this.deadEnd = straight(X);
  }

  private static int[] wires(int... wires) {
    return wires;
  }

  /** A circuit without rows, given the port to which each port leads. */
  private Circuit<V> straight(int... ports) {
    List<BitSet> exits = new ArrayList<>();
    for (int pin = 0; pin < ports.length * signals; pin++) {
      exits.add(new BitSet());
      if (ports[pin / signals] != X) {
        exits.getLast().set(ports[pin / signals] * signals + pin % signals);
      }
    }
    return new Circuit<>(new Passage(exits), List.of());
  }

  private RowCircuits<V> rows(Frame frame) {
    long[][] masks = guards.stream().map(frame::get).toArray(long[][]::new);
    return new RowCircuits<>(walker, signals, masks, frame.get(input));
  }

  @Override
  public Circuit<V> summarize(Frame frame) {
    Shape shape = frame.shape();
    char[] depths = shape.depths();
    RowCircuits<V> rows = rows(frame);
    Wiring<V> wiring = new Wiring<>(signals, combiner);
    List<Circuit<V>> forests = new ArrayList<>(Collections.nCopies(shape.height() + 2, empty));
    for (int row = shape.rows() - 1; row >= 0; row--) {
      Circuit<V> children = forests.set(depths[row] + 1, empty);
      Circuit<V> later = forests.get(depths[row]);
      forests.set(
          depths[row],
          row == shape.hole()
              ? wiring.connect(BESIDE, List.of(hole, later))
              : wiring.connect(FOREST, List.of(rows.of(row), children, later)));
    }
    Circuit<V> tile = forests.getFirst();
    return new Circuit<>(
        tile.passage(),
        tile.shares().stream()
            .map(share -> new Share<>(share.entries(), combiner.detach(share.total())))
            .toList());
  }

  /** A row, and all that lies beyond its next sibling and its first child. */
  private record Surroundings<V>(Circuit<V> row, Circuit<V> next, Circuit<V> child) {}

  @Override
  public Cells<V> evaluate(Frame frame) {
    Shape shape = frame.shape();
    char[] depths = shape.depths();
    Boundary<Circuit<V>> boundary = frame.boundary(this);
    RowCircuits<V> rows = rows(frame);
    Wiring<V> wiring = new Wiring<>(signals, combiner);
    List<Circuit<V>> stack = new ArrayList<>(Collections.nCopies(shape.height() + 2, deadEnd));

    List<Surroundings<V>> lastFirst = new ArrayList<>(shape.rows());
    stack.set(0, wiring.connect(BEYOND_TAIL, List.of(boundary.outside())));
    for (int row = shape.rows() - 1; row >= 0; row--) {
      // The forest in the hole has a head and a tail, like a row without children.
      Circuit<V> own = row == shape.hole() ? boundary.inside() : rows.of(row);
      Circuit<V> child = stack.set(depths[row] + 1, deadEnd);
      Circuit<V> next = stack.get(depths[row]);
      lastFirst.add(new Surroundings<>(own, next, child));
      stack.set(depths[row], wiring.connect(FROM_BEFORE, List.of(own, next, child)));
      Heap.expect(100L * (2 + stack.get(depths[row]).shares().size()));
    }

    Cells.Builder<V> totals = new Cells.Builder<>(frame.scratch());
    stack.set(0, wiring.connect(BEYOND_HEAD, List.of(boundary.outside())));
    for (int row = 0; row < shape.rows(); row++) {
      Surroundings<V> at = lastFirst.removeLast();
      Circuit<V> before = stack.get(depths[row]);
      totals.set(
          row, total(wiring.connect(FROM_START, List.of(at.row, before, at.next, at.child))));
      if (at.next != deadEnd) {
        stack.set(depths[row], wiring.connect(FROM_NEXT, List.of(at.row, before, at.child)));
      }
      if (at.child != deadEnd) {
        stack.set(depths[row] + 1, wiring.connect(FROM_CHILD, List.of(at.row, before, at.next)));
      }
    }
    return totals.build();
  }

  /** Seen from a row's start, the pins of a share are the operands that reach its rows. */
  private @Nullable V total(Circuit<V> fromStart) {
    V total = null;
    for (Share<V> share : fromStart.shares()) {
      if ((walker.accepted() >>> share.entries().toLongArray()[0] & 1) != 0) {
        total = combiner.merge(total, share.total());
      }
    }
    return total;
  }

  @Override
  public Circuit<V> empty() {
    return empty;
  }

  @Override
  public Circuit<V> hole() {
    return hole;
  }

  @Override
  public Circuit<V> beside(Circuit<V> left, Circuit<V> right) {
    return left == empty || right == empty
        ? left == empty ? right : left
        : new Wiring<>(signals, combiner).connect(BESIDE, List.of(left, right));
  }

  @Override
  public Circuit<V> nest(Circuit<V> outer, Circuit<V> inner) {
    return outer == hole || inner == hole
        ? outer == hole ? inner : outer
        : new Wiring<>(signals, combiner).connect(NEST, List.of(outer, inner));
  }

  @Override
  public boolean looksOutside() {
    return true;
  }

  @Override
  public boolean looksInside() {
    return true;
  }

  @Override
  public void write(Circuit<V> circuit, DataOutput out) throws IOException {
    for (BitSet exits : circuit.passage().exits()) {
      Wire.writeBytes(out, exits.toByteArray());
    }
    List<Share<V>> shares = new ArrayList<>(circuit.shares());
    shares.sort(Comparator.comparing(share -> share.entries().toLongArray(), Arrays::compare));
    Wire.writeLong(out, shares.size());
    for (Share<V> share : shares) {
      Wire.writeBytes(out, share.entries().toByteArray());
      combiner.write(share.total(), out);
    }
  }

  @Override
  public Circuit<V> read(DataInput in) throws IOException {
    List<BitSet> exits = new ArrayList<>();
    while (exits.size() < PORTS * signals) {
      exits.add(BitSet.valueOf(Wire.readBytes(in)));
    }
    List<Share<V>> shares = new ArrayList<>();
    for (int left = Wire.readInt(in); left > 0; left--) {
      shares.add(new Share<>(BitSet.valueOf(Wire.readBytes(in)), combiner.read(in)));
    }
    return new Circuit<>(new Passage(exits), shares);
  }
}
