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
import io.spinecut.query.kernel.Lazy;
import io.spinecut.query.kernel.Pairing;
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
import java.util.function.IntUnaryOperator;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The first or last node in document order, with what it carries. */
enum PickMonoid implements Monoid<Picks, Optional<Picked>> {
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
    Scratch scratch = frame.scratch();
    // A summary often wants the one pick of the hole's parent, and no other row's position.
    if (picks.provenance() instanceof Picks.Provenance known
        && known.sources() instanceof IntUnaryOperator sources
        && (known.isInOrder() || scratch.count(valid) == 1)) {
      int source =
          sources.applyAsInt(sign < 0 ? scratch.next(valid, 0) : Bits.last(valid, scratch.rows()));
      return Optional.of(
          copy(
              source < 0
                  ? picks.lookup().apply(known.visitors()[~source])
                  : known.node().apply(source)));
    }
    if (ofFieldsAfterHole(frame, picks, valid) instanceof Picked picked) {
      return Optional.of(copy(picked));
    }
    return NumberTotals.extreme(picks.positions().get().where(valid), sign)
        .map(position -> picks.lookup().apply(position.longValue()))
        .map(PickMonoid::copy);
  }

  /**
   * Fields of the hole's ancestors that all follow it are in the reverse order of their rows. Null
   * unless the picks are such fields themselves.
   */
  private @Nullable Picked ofFieldsAfterHole(Frame frame, Picks picks, long[] rows) {
    Scratch scratch = frame.scratch();
    if (!(frame.owner() instanceof Frame owner
        && owner.tile().hole() >= 0
        && picks.provenance() instanceof Picks.Provenance known
        && known.sources() == Picks.Provenance.OWN_ROW
        && scratch.isWithin(rows, owner.shape().spine())
        && frame.tile().fieldsBeforeHole() == 0)) {
      return null;
    }
    int row = sign < 0 ? Bits.last(rows, scratch.rows()) : scratch.next(rows, 0);
    Picked picked = known.node().apply(row);
    return picked.position() == Nodes.lonePosition(frame, row) ? picked : null;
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
        && picks.provenance() instanceof Picks.Provenance known
        && known.sources() == Picks.Provenance.OWN_ROW
        && owner.tile().isInDocumentOrder()
        && Nodes.lonePosition(owner, first) >= total.get().position();
  }

  /** The same node with a text that outlasts the tile. */
  static Picked copy(Picked picked) {
    return new Picked(picked.position(), Utf8.view(picked.text().toArray()), picked.number());
  }

  @Override
  public Picks scan(
      Frame frame, Axis axis, Picks picks, Optional<Picked> outside, Optional<Picked> inside) {
    LongFunction<Picked> lookup =
        position -> {
          if (outside.isPresent() && outside.get().position() == position) {
            return outside.get();
          }
          return inside.isPresent() && inside.get().position() == position
              ? inside.get()
              : picks.lookup().apply(position);
        };
    Supplier<Numbers> positions =
        new Lazy<>(() ->
            NumberTotals.extremes(
                frame.shape(),
                axis,
                sign,
                picks.positionsOn(frame.scratch(), picks.valid()),
                position(outside),
                position(inside)));
    Picks.Provenance provenance = picks.provenance();
    LongStream visitors =
        Stream.concat(outside.stream(), inside.stream()).mapToLong(Picked::position);
    IntUnaryOperator held = provenance == null ? null : provenance.sources();
    if (provenance == null || held == null) {
      return new Picks(
          positions.get().valid(),
          positions,
          lookup,
          provenance == null ? null : provenance.with(visitors, null));
    }
    if (axis == Axis.CHILD
        && inside.isEmpty()
        && (held == Picks.Provenance.OWN_ROW || held instanceof Pairing)
        && frame.shape().pairing(picks.valid()) instanceof Pairing children) {
      Pairing sources = held instanceof Pairing below ? children.then(below) : children;
      return new Picks(children.starts(), positions, lookup, provenance.with(visitors, sources));
    }
    // Where a row sees only one other, it takes over that row's source, whatever the order.
    boolean inOrder = provenance.isInOrder() && !isAmongPaths(frame, outside);
    int firstVisitor = provenance.visitors().length;
    IntUnaryOperator sourceOf = seen -> seen < 0 ? seen - firstVisitor : held.applyAsInt(seen);
    if (axis == Axis.CHILD
        && (inOrder || inside.isEmpty())
        && SoleFields.byParent(frame.shape(), picks.valid()) instanceof int[] children) {
      long[] valid = withHoleParent(frame.shape(), picks.valid(), inside.isPresent(), children);
      return new Picks(
          valid,
          positions,
          lookup,
          provenance.with(visitors, row -> sourceOf.applyAsInt(children[row])));
    }
    if (!inOrder && axis != Axis.PARENT) {
      return new Picks(positions.get().valid(), positions, lookup, provenance.with(visitors, null));
    }
    // Rows are in document order too, and cost nothing to find.
    int rows = frame.scratch().rows();
    int hole = frame.shape().hole();
    Optional<BigDecimal> around =
        outside.map(it -> it.position() < frame.origin().start() ? -1 : rows).map(this::signed);
    Numbers picked =
        NumberTotals.extremes(
            frame.shape(),
            axis,
            1,
            signedRows(frame.scratch(), picks.valid()),
            around,
            inside.map(_ -> signed(hole)));
    long[] signed = ((Narrow) picked).values();
    int insideIndex = outside.isPresent() ? 1 : 0;
    IntUnaryOperator sources =
        row -> {
          int source = sign * (int) signed[row];
          return sourceOf.applyAsInt(
              source < 0 || source == rows ? ~0 : source == hole ? ~insideIndex : source);
        };
    return new Picks(picked.valid(), positions, lookup, provenance.with(visitors, sources));
  }

  /** The rows of a path may pick nodes below them, and so may those above the tile. */
  private static boolean isAmongPaths(Frame frame, Optional<Picked> visitor) {
    long rank = visitor.map(Picked::position).orElse(-1L) - frame.origin().start();
    return frame instanceof PathFrame && rank >= 0 && rank < frame.extent().before();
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
    return PickChoice.between(scratch, scratch.andNot(left.valid(), beaten), left, right);
  }

  @Override
  public Picks toParents(Runs runs, Picks column) {
    long[] valid = column.valid();
    long[] chosen = sign < 0 ? runs.firstOf(valid) : runs.lastOf(valid);
    boolean inOrder = column.provenance() instanceof Picks.Provenance known && known.isInOrder();
    if (!inOrder && !runs.items.isSame(chosen, valid)) {
      Numbers positions = column.positions().get().where(valid);
      Numbers best = Transfer.down(runs).of(RunTotals.totals(runs, positions, sign));
      long[] winners = runs.items.copy(valid);
      NumberMath.retain(positions, Relation.EQUAL, best, winners);
      chosen = runs.firstOf(winners);
    }
    return Transfer.up(runs, chosen).of(column);
  }

  @Override
  public Picks toItems(Runs runs, Picks column) {
    return Transfer.down(runs).of(column);
  }

  @Override
  public Picks none(Scratch scratch) {
    return new Picks(
        scratch.none(),
        () -> Numbers.none(scratch),
        position -> {
          throw new IllegalArgumentException("no node is picked at " + position);
        });
  }

  /** But for those of a path, the order of the rows then says nothing of their nodes'. */
  @Override
  public Picks moved(Frame from, Operator<Picks> input) {
    Picks picks = from.get(input);
    Picks.Provenance provenance = picks.provenance();
    return new Picks(
        from.scratch().and(picks.valid(), from.real()),
        picks.positions(),
        picks.lookup(),
        provenance == null || from instanceof PathFrame
            ? provenance
            : provenance.with(LongStream.empty(), provenance.sources()));
  }

  /** Gives the rows that pick a child, and lets the hole's parent choose the only visitor. */
  private long[] withHoleParent(Shape shape, long[] marks, boolean visited, int[] children) {
    long[] parents = shape.seeing(Axis.CHILD, marks);
    long[] aboveHole = shape.seeingBeyond(Axis.CHILD, false, visited);
    int row = shape.scratch().next(aboveHole, 0);
    if (row >= 0 && (!Bits.get(parents, row) || sign * (shape.hole() - children[row]) > 0)) {
      children[row] = ~0;
    }
    return shape.scratch().or(parents, aboveHole);
  }

  private BigDecimal signed(int row) {
    return BigDecimal.valueOf((long) sign * row);
  }

  private Numbers signedRows(Scratch scratch, long[] valid) {
    long[] values = scratch.longs();
    for (int row = 0, rows = scratch.rows(); row < rows; row++) {
      values[row] = (long) sign * row;
    }
    return Narrow.of(scratch, valid, values, 0, scratch.rows());
  }

  private static Optional<BigDecimal> position(Optional<Picked> picked) {
    return picked.map(it -> BigDecimal.valueOf(it.position()));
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
