package io.spinecut.query.operator.order;

import io.spinecut.query.column.Cells;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.Ledger;
import io.spinecut.query.operator.order.Window.Line;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Operator;
import io.spinecut.tree.bits.Bits;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a {@link WindowScan} does on one tile. */
final class WindowTile<V> {
  private final Window window;
  private final Line line;
  private final Combiner<V> combiner;
  private final Frame frame;
  private final Scratch scratch;
  private final Shape shape;
  private final long[] counted;
  private final Operator<Cells<V>> values;
  private @Nullable Slots alone;

  WindowTile(
      Window window,
      Combiner<V> combiner,
      Frame frame,
      Operator<long[]> counted,
      Operator<Cells<V>> values) {
    this.window = window;
    this.line = window.line();
    this.combiner = combiner;
    this.frame = frame;
    this.scratch = frame.scratch();
    this.shape = frame.shape();
    this.counted = frame.among(frame.real(), counted);
    this.values = values;
  }

  /** The totals of some rows' windows, given the targets around the tile and in its hole. */
  Cells<V> totals(long[] wanted, Stretch<V> outside, Stretch<V> inside) {
    long[] visited =
        line != Line.ANCESTORS || scratch.isSame(wanted, frame.real())
            ? scratch.all()
            : scratch.or(wanted, shape.seeing(Axis.DESCENDANT, wanted));
    long[] targets = scratch.and(counted, visited);
    Slots slots = new Slots(window, shape, visited, targets, outside.count(), inside.count());
    return combiner.inParts(
        scratch,
        valuesOn(targets),
        visitors(outside, inside),
        (cells, visitors) -> totals(wanted, slots, cells, visitors, outside, inside));
  }

  /** The visitors stand in for the values of the two stretches. */
  private Cells<V> totals(
      long[] wanted,
      Slots slots,
      Cells<V> cells,
      List<V> visitors,
      Stretch<V> outside,
      Stretch<V> inside) {
    Ledger<V> eager = combiner.ledger(scratch, cells, visitors);
    // Most totals of objects are never asked for, and each may be as large as the window.
    Ledger<V> ledger =
        eager instanceof Ledger.Listed
            ? new Ledger.Deferred<>(combiner, cells, shape.rows())
            : eager;
    long[] entries = slots.entries(ledger, cells.valid(), scratch);
    boolean idempotent = combiner.isIdempotent() || !(ledger instanceof Ledger.Deferred);
    Spans spans = Spans.of(slots, ledger, window.width(), idempotent, scratch);
    Iterator<V> visiting = visitors.iterator();
    push(outside, visiting, 0, spans, ledger);
    spans.visit(0, slots.holeStep(), entries);
    if (slots.holeStep() < slots.steps()) {
      spans.visit(slots.holeStep(), slots.holeStep() + 1, entries);
      push(inside, visiting, slots.slot(shape.hole()), spans, ledger);
      spans.visit(slots.holeStep() + 1, slots.steps(), entries);
    }
    return column(ledger, entries, wanted);
  }

  private Cells<V> valuesOn(long[] rows) {
    Cells<V> cells = frame.get(values);
    return new Cells<>(scratch.and(cells.valid(), rows), cells.values());
  }

  private void push(
      Stretch<V> targets, Iterator<V> visiting, int first, Spans spans, Ledger<V> ledger) {
    long[] entries = new long[targets.count()];
    for (int at = 0; at < entries.length; at++) {
      entries[at] = targets.get(at) == null ? ledger.nothing() : ledger.enter(visiting.next());
    }
    for (int at = 0; at < entries.length; at++) {
      spans.push(first + at, entries[line == Line.LAST_DESCENDANTS ? at : entries.length - 1 - at]);
    }
  }

  /** Each counted row's total over the starts that reach it, given those beyond the tile. */
  Cells<V> totalsBack(Stretch<V> outside, Stretch<V> inside) {
    Cells<V> cells = valuesOn(frame.real());
    Ledger<V> ledger = combiner.ledger(scratch, cells, visitors(outside, inside));
    Slots slots = new Slots(window, shape, scratch.all(), counted, 0, inside.count());
    long[] entries = slots.entries(ledger, cells.valid(), scratch);
    var spans = new Spans.Doubled(slots, ledger, window.width(), false, scratch);
    spans.clear();
    give(outside, 0, slots.lastTop(), spans, ledger);
    if (shape.hole() >= 0) {
      int top = slots.slot(shape.hole());
      spans.visitBack(slots.holeStep() + 1, slots.steps(), entries);
      spans.pop(top, top + inside.count());
      give(inside, slots.floor(shape.hole()), top, spans, ledger);
    }
    spans.visitBack(0, slots.holeStep(), entries);
    return column(ledger, entries, counted);
  }

  /** Gives the slots from a floor to a top what they get from starts beyond them. */
  private void give(Stretch<V> starts, int floor, int top, Spans.Doubled spans, Ledger<V> ledger) {
    boolean fromFloor = line == Line.LAST_DESCENDANTS;
    for (int distance = 0; distance < starts.totals().size(); distance++) {
      if (starts.get(distance) instanceof V value) {
        int itsFloor = fromFloor ? floor - distance : floor;
        int itsTop = fromFloor ? top : top + distance;
        spans.give(
            Math.max(floor, spans.slots.from(itsFloor, itsTop)),
            Math.min(top, spans.slots.to(itsFloor, itsTop)),
            ledger.enter(value));
      }
    }
  }

  private List<V> visitors(Stretch<V> outside, Stretch<V> inside) {
    return Stream.concat(outside.totals().stream(), inside.totals().stream())
        .filter(Objects::nonNull)
        .toList();
  }

  private Cells<V> column(Ledger<V> ledger, long[] entries, long[] rows) {
    long nothing = ledger.nothing();
    if (ledger.isValue(nothing)) {
      return ledger.cells(rows, entries);
    }
    long[] empty = Integers.of(scratch, entries, shape.rows()).between(nothing, nothing);
    return ledger.cells(scratch.andNot(rows, empty), entries);
  }

  /** The counted rows among some, from the end at which the window begins. */
  Stretch<V> targets(long[] rows) {
    int[] listed = scratch.ints();
    int all = Bits.list(scratch.and(rows, counted), shape.rows(), listed);
    int count = Math.min(all, window.high());
    boolean ascending = line.onward == Axis.AFTER || line.onward == Axis.FOLLOWING_SIBLING;
    List<@Nullable V> totals = Cells.slots(count);
    for (int at = 0; at < count; at++) {
      totals.set(at, detached(frame.get(values).get(listed[ascending ? at : all - 1 - at])));
    }
    return Stretch.trimmed(count, totals);
  }

  /** The starts whose windows may reach out of the tile without passing its hole. */
  Stretch<V> nearStarts(long[] near) {
    if (line.isInside()) {
      return Stretch.ofCount(count(near));
    }
    // What follows the hole's ancestors begins after the hole.
    long[] starts = line == Line.FOLLOWING ? scratch.or(near, shape.spine()) : near;
    return Stretch.trimmed(
        count(line == Line.ANCESTORS ? shape.spine() : near), byDistance(starts, alone()::top));
  }

  /** The starts whose windows may reach into the hole. */
  Stretch<V> farStarts(long[] far) {
    if (shape.hole() < 0 || line == Line.ANCESTORS) {
      return Stretch.ofCount(0);
    }
    Slots slots = alone();
    int top = slots.slot(shape.hole());
    long[] starts =
        line.isInside()
            ? shape.spine()
            : line == Line.FOLLOWING ? scratch.andNot(far, shape.spine()) : far;
    IntUnaryOperator distance =
        line == Line.LAST_DESCENDANTS ? row -> top - slots.floor(row) : row -> slots.top(row) - top;
    return Stretch.trimmed(count(far), byDistance(starts, distance));
  }

  /** The slots with nothing around the tile, or in its hole. */
  private Slots alone() {
    if (alone == null) {
      alone = new Slots(window, shape, scratch.all(), counted, 0, 0);
    }
    return alone;
  }

  private int count(long[] rows) {
    return Math.min(window.high(), scratch.count(scratch.and(rows, counted)));
  }

  private List<@Nullable V> byDistance(long[] rows, IntUnaryOperator distance) {
    Cells<V> cells = valuesOn(rows);
    Ledger<V> ledger = combiner.ledger(scratch, cells, List.of());
    int reach = Math.min(window.high(), scratch.count(counted) + 1);
    long[] sums = scratch.longs();
    Arrays.fill(sums, 0, reach, ledger.nothing());
    int[] listed = scratch.ints();
    for (int at = 0, count = Bits.list(cells.valid(), shape.rows(), listed); at < count; at++) {
      int between = distance.applyAsInt(listed[at]);
      if (between < reach) {
        sums[between] = ledger.combine(sums[between], ledger.ofRow(listed[at]));
      }
    }
    List<@Nullable V> totals = Cells.slots(reach);
    for (int at = 0; at < reach; at++) {
      totals.set(at, sums[at] == ledger.nothing() ? null : detached(ledger.value(sums[at])));
    }
    return totals;
  }

  private @Nullable V detached(@Nullable V value) {
    return value == null ? null : combiner.detach(value);
  }
}
