package io.spinecut.query.operator.scan;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.NumberTotals;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Picks;
import io.spinecut.query.column.Picks.Picked;
import io.spinecut.query.column.RunTotals;
import io.spinecut.query.column.Transfer;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.Runs;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.PathFrame;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.bits.Bits;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The first or last node in document order, with what it carries. */
enum PickMonoid implements Monoid.Joining<Picks, Optional<Picked>> {
  FIRST(-1),
  LAST(1);

  private final int sign;

  PickMonoid(int sign) {
    this.sign = sign;
  }

  @Override
  public Optional<Picked> identity() {
    return Optional.empty();
  }

  @Override
  public Optional<Picked> combine(Optional<Picked> left, Optional<Picked> right) {
    if (left.isEmpty() || right.isEmpty()) {
      return left.isEmpty() ? right : left;
    }
    return sign * (left.get().position() - right.get().position()) > 0 ? left : right;
  }

  @Override
  public Optional<Picked> reduce(Frame frame, Operator<Picks> input, long[] rows) {
    Picks picks = frame.get(input);
    long[] valid = frame.scratch().and(picks.valid(), rows);
    if (frame.scratch().isEmpty(valid)) {
      return Optional.empty();
    }
    return Optional.of(copy(best(frame, picks, valid)));
  }

  /** A summary often wants the one pick of the hole's parent, and no other row's position. */
  private Picked best(Frame frame, Picks picks, long[] rows) {
    Scratch scratch = frame.scratch();
    if (picks.isInOrder()
        || scratch.count(rows) == 1
        || (picks.isBelow() && frame.owner() == null && !nest(frame.shape(), rows))) {
      return picks.node().apply(end(scratch, rows, sign));
    }
    if (ofFieldsAfterHole(frame, picks, rows) instanceof Picked picked) {
      return picked;
    }
    return picks
        .on(rows)
        .at(scratch, NumberTotals.extreme(picks.positionsOn(scratch, rows), sign).orElseThrow());
  }

  private static int end(Scratch scratch, long[] rows, int side) {
    return side < 0 ? scratch.next(rows, 0) : Bits.last(rows, scratch.rows());
  }

  /** Whether one of some rows lies below another. */
  private static boolean nest(Shape shape, long[] rows) {
    Scratch scratch = shape.scratch();
    return !scratch.isWithin(rows, shape.roots())
        && scratch.overlap(shape.seeing(Axis.ANCESTOR, rows), rows);
  }

  /**
   * Fields of the hole's ancestors that all follow it are in the reverse order of their rows. Null
   * unless the picks are such fields themselves.
   */
  private @Nullable Picked ofFieldsAfterHole(Frame frame, Picks picks, long[] rows) {
    return frame.owner() instanceof Frame owner
            && owner.tile().hole() >= 0
            && picks.isBelow()
            && frame.scratch().isWithin(rows, owner.shape().spine())
            && frame.tile().fieldsBeforeHole() == 0
        ? picks.node().apply(end(frame.scratch(), rows, -sign))
        : null;
  }

  /** A field comes after its row, whose position is cheap where those of fields are not. */
  @Override
  public boolean ignores(Frame field, Operator<Picks> input, Optional<Picked> total) {
    if (this != FIRST || total.isEmpty() || !(field.owner() instanceof Frame owner)) {
      return false;
    }
    Picks picks = field.get(input);
    int first = field.scratch().next(field.scratch().and(picks.valid(), field.real()), 0);
    return first >= 0
        && picks.isBelow()
        && Nodes.lonePosition(owner, first) >= total.get().position();
  }

  /** The same node with a text that outlasts the tile. */
  static Picked copy(Picked picked) {
    return new Picked(picked.position(), Utf8.view(picked.text().toArray()), picked.number());
  }

  @Override
  public Picks scan(
      Frame frame, Axis axis, Picks picks, Optional<Picked> outside, Optional<Picked> inside) {
    Scratch scratch = frame.scratch();
    Shape shape = frame.shape();
    Picks given = picks.on(scratch.and(picks.valid(), shape.real()));
    Picks own = scratch.isEmpty(given.valid()) ? given : withinTile(shape, axis, given);
    Picks found = own;
    // Where a row sees two nodes beyond the tile, the better is laid over the other.
    boolean insideIsBetter = inside.isPresent() && combine(outside, inside).equals(inside);
    for (boolean isInside : new boolean[] {!insideIsBetter, insideIsBetter}) {
      if ((isInside ? inside : outside).orElse(null) instanceof Picked beyond) {
        long[] seeing = shape.seeingBeyond(axis, !isInside, isInside);
        long[] kept = beating(frame, axis, given, own, scratch.and(seeing, own.valid()), beyond);
        found =
            Picks.constant(scratch, beyond).orElse(scratch, scratch.andNot(seeing, kept), found);
      }
    }
    return found.ordered(
        /* inOrder= */ false,
        given.isBelow()
            && !axis.looksOutside()
            && inside.map(it -> isInHole(frame, it)).orElse(true));
  }

  private Picks withinTile(Shape shape, Axis axis, Picks picks) {
    Scratch scratch = shape.scratch();
    long[] valid = picks.valid();
    if (axis == Axis.PARENT) {
      return picks.through(Transfer.down(shape));
    }
    long[] seeing = shape.seeing(axis, valid);
    if (axis.isOfSiblings() && (picks.isInOrder() || picks.isBelow())) {
      long[] candidates = wantsNearest(axis) ? valid : scratch.andNot(valid, seeing);
      return picks.through(Transfer.fromNearest(shape, axis, candidates));
    }
    if (axis == Axis.CHILD) {
      int parents = scratch.count(seeing);
      if (parents == scratch.count(valid)
          || parents == scratch.count(scratch.andNot(valid, shape.roots()))) {
        return picks.through(Transfer.up(shape, valid));
      }
      if (picks.isBelow()) {
        Axis better = sign < 0 ? Axis.PRECEDING_SIBLING : Axis.FOLLOWING_SIBLING;
        return picks.through(
            Transfer.up(shape, scratch.andNot(valid, shape.seeing(better, valid))));
      }
    }
    boolean goesByRows =
        picks.isInOrder() || ((picks.isBelow() || axis == Axis.ANCESTOR) && !nest(shape, valid));
    return goesByRows
        ? picks.through(Transfer.byRow(scratch, valid, seeing, () -> bestRows(shape, axis, valid)))
        : picks.at(scratch, seeing, () -> best(shape, axis, picks.positionsOn(scratch, valid)));
  }

  /** Otherwise it wants the farthest sibling, which is the only one that sees no other. */
  private boolean wantsNearest(Axis siblings) {
    return (siblings == Axis.PRECEDING_SIBLING) == (this == LAST);
  }

  @Override
  public boolean scansRuns(Operator<Picks> input) {
    return Picking.areBelow(input);
  }

  @Override
  public Picks alongRuns(Runs runs, Axis axis, Picks column) {
    long[] valid = column.valid();
    long[] candidates =
        wantsNearest(axis) ? valid : runs.items.andNot(valid, runs.seeing(axis, valid));
    return column
        .through(Transfer.fromNearest(runs, axis, candidates))
        .ordered(/* inOrder= */ true, /* below= */ false);
  }

  private int[] bestRows(Shape shape, Axis axis, long[] valid) {
    Scratch scratch = shape.scratch();
    int rows = scratch.rows();
    Numbers numbered =
        Narrow.of(scratch, valid, Integers.of(scratch, scratch.counting(rows), rows), 0, rows);
    return Integers.of(scratch, best(shape, axis, numbered), rows).toInts();
  }

  private long[] best(Shape shape, Axis axis, Numbers keys) {
    return ((Narrow)
            NumberTotals.extremes(shape, axis, sign, keys, Optional.empty(), Optional.empty()))
        .values();
  }

  /** Those of some rows whose own pick, of the given ones, beats a node from beyond the tile. */
  private long[] beating(
      Frame frame, Axis axis, Picks given, Picks own, long[] rows, Picked beyond) {
    Scratch scratch = frame.scratch();
    if (scratch.isEmpty(rows)) {
      return rows;
    }
    long offset = beyond.position() - frame.origin().start();
    long size = frame.extent().before() + frame.origin().skipped() + frame.extent().after();
    if ((given.isBelow() || given.isInOrder()) && (offset < 0 || offset >= size)) {
      return (offset < 0) == (sign > 0) ? rows : scratch.none();
    }
    if (given.isInOrder() && isInHole(frame, beyond)) {
      long[] better = frame.shape().seenFromHole(sign < 0 ? Axis.BEFORE : Axis.AFTER);
      return scratch.and(rows, frame.shape().seeing(axis, scratch.and(better, given.valid())));
    }
    if (scratch.count(rows) == 1) {
      long position = own.node().apply(scratch.next(rows, 0)).position();
      return sign * (position - beyond.position()) > 0 ? rows : scratch.none();
    }
    long[] kept = scratch.copy(rows);
    NumberMath.retain(
        own.positionsOn(scratch, rows),
        sign > 0 ? Relation.GREATER : Relation.LESS,
        Numbers.constant(scratch, BigDecimal.valueOf(beyond.position())),
        kept);
    return kept;
  }

  private static boolean isInHole(Frame frame, Picked node) {
    long offset = node.position() - frame.origin().start() - frame.extent().before();
    return offset >= 0 && offset < frame.origin().skipped();
  }

  @Override
  public Picks join(Scratch scratch, Picks left, Picks right) {
    if (scratch.isEmpty(left.valid()) || scratch.isEmpty(right.valid())) {
      return scratch.isEmpty(left.valid()) ? right : left;
    }
    long[] beaten = Bits.and(left.valid(), right.valid(), scratch.mask(), scratch.rows());
    if (!scratch.isEmpty(beaten)) {
      NumberMath.retain(
          left.positionsOn(scratch, left.valid()),
          sign > 0 ? Relation.LESS : Relation.GREATER,
          right.positionsOn(scratch, right.valid()),
          beaten);
    }
    return left.orElse(scratch, scratch.andNot(left.valid(), beaten), right);
  }

  @Override
  public Picks toParents(Runs runs, Picks column) {
    long[] valid = column.valid();
    long[] chosen = sign < 0 ? runs.firstOf(valid) : runs.lastOf(valid);
    boolean inOrder = column.isInOrder() || column.isBelow();
    if (!inOrder && !runs.items.isSame(chosen, valid)) {
      Numbers positions = column.positions().get().where(valid);
      Numbers best = Transfer.down(runs).of(RunTotals.totals(runs, positions, sign));
      long[] winners = runs.items.copy(valid);
      NumberMath.retain(positions, Relation.EQUAL, best, winners);
      chosen = runs.firstOf(winners);
    }
    return column.through(Transfer.up(runs, chosen)).ordered(inOrder, column.isBelow());
  }

  @Override
  public Picks toItems(Runs runs, Picks column) {
    return column
        .through(Transfer.down(runs))
        .ordered(column.isInOrder() || column.isBelow(), /* below= */ false);
  }

  @Override
  public Picks none(Scratch scratch) {
    return Picks.none(scratch);
  }

  /** But for those of a path, the order of the rows then says nothing of their nodes'. */
  @Override
  public Picks moved(Frame from, Operator<Picks> input) {
    Picks picks = from.get(input);
    Picks real = picks.on(from.scratch().and(picks.valid(), from.real()));
    return from instanceof PathFrame
        ? real
        : real.ordered(/* inOrder= */ false, picks.isBelow() && from.owner() != null);
  }

  @Override
  public void write(Optional<Picked> value, DataOutput out) throws IOException {
    Wire.writeLong(out, value.map(Picked::position).orElse(-1L));
    if (value.isPresent()) {
      Wire.writeBytes(out, value.get().text().toArray());
      Wire.writeOptionalNumber(out, value.get().number());
    }
  }

  @Override
  public Optional<Picked> read(DataInput in) throws IOException {
    long position = Wire.readLong(in);
    return position < 0
        ? Optional.empty()
        : Optional.of(
            new Picked(position, Utf8.view(Wire.readBytes(in)), Wire.readOptionalNumber(in)));
  }
}
