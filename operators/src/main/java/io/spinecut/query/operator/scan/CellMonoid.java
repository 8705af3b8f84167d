package io.spinecut.query.operator.scan;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Members;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Picks;
import io.spinecut.query.column.Representatives;
import io.spinecut.query.column.Transfer;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Lazy;
import io.spinecut.query.kernel.Runs;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.operator.item.CodedCells;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.NumberCells;
import io.spinecut.query.operator.item.ScannedCells;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.tree.bits.Bits;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Totals objects over an axis with a stack indexed by depth, one row at a time. */
record CellMonoid<V>(Combiner<V> combiner) implements Monoid.Joining<Cells<V>, Optional<V>> {
  /** So many rows' totals over one level are worked out one by one. */
  private static final int FEW_ROWS = 3;

  @Override
  public String name() {
    return combiner.title();
  }

  @Override
  public Optional<V> identity() {
    return Optional.empty();
  }

  @Override
  public Optional<V> combine(Optional<V> left, Optional<V> right) {
    return Optional.ofNullable(combiner.merge(left.orElse(null), right.orElse(null)));
  }

  @Override
  public Optional<V> reduce(Frame frame, Operator<Cells<V>> input, long[] rows) {
    Scratch scratch = frame.scratch();
    Cells<V> cells = frame.get(input);
    long[] valid = scratch.and(rows, cells.valid());
    if (combiner.isIdempotent()
        && CodedCells.representatives(scratch, cells, valid) instanceof Representatives few) {
      valid = few.mask();
    }
    return Optional.ofNullable(combiner.total(scratch, cells, valid)).map(combiner::detach);
  }

  @Override
  public Cells<V> scan(
      Frame frame, Axis axis, Cells<V> cells, Optional<V> outside, Optional<V> inside) {
    if (frame.scratch().isEmpty(cells.valid()) && outside.isEmpty() && inside.isEmpty()) {
      return none(frame.scratch());
    }
    Shape shape = frame.shape();
    Members members = Members.over(shape, axis, cells, inside.isPresent());
    if (axis == Axis.CHILD
        && cells.values() instanceof CodedCells<V> coded
        && frame.scratch().and(cells.valid(), shape.real()) instanceof long[] fields
        && SoleFields.byParent(shape, fields) instanceof int[] children) {
      return ofSoleChildren(shape, coded, fields, children, inside.orElse(null)).with(members);
    }
    Scratch scratch = frame.scratch();
    long[] given = scratch.and(cells.valid(), shape.real());
    long[] seeingOutside = shape.seeingBeyond(axis, outside.isPresent(), false);
    long[] seeingInside = shape.seeingBeyond(axis, false, inside.isPresent());
    var all =
        new Lazy<>(() ->
            axis == Axis.CHILD
                ? byChildren(shape, given, cells, inside.orElse(null))
                : sweep(shape, axis, cells, outside, inside).values());
    // A summary often asks about the hole's parent or a root, and about no other row.
    int[] alone = {axis == Axis.PARENT || axis == Axis.CHILD ? FEW_ROWS : 0};
    IntFunction<V> totals =
        row -> {
          if (alone[0] == 0) {
            return all.get().apply(row);
          }
          alone[0]--;
          long[] seen = scratch.and(given, shape.seeing(axis.inverse(), scratch.only(row)));
          V beyond =
              Bits.get(seeingOutside, row)
                  ? outside.orElseThrow()
                  : Bits.get(seeingInside, row) ? inside.orElseThrow() : null;
          return Objects.requireNonNull(
              combiner.merge(combiner.total(scratch, cells, seen), beyond));
        };
    return new Cells<>(
        scratch.or(shape.seeing(axis, given), scratch.or(seeingOutside, seeingInside)),
        new ScannedCells<>(
            shape, axis, cells.on(given), outside.orElse(null), inside.orElse(null), totals),
        members);
  }

  /** Chains each row's children, and totals only those of the rows that are asked about. */
  private IntFunction<V> byChildren(Shape shape, long[] given, Cells<V> cells, @Nullable V inside) {
    Scratch scratch = shape.scratch();
    char[] depths = shape.depths();
    int[] byDepth = scratch.ints();
    int[] first = scratch.ints();
    int[] next = scratch.ints();
    Arrays.fill(byDepth, 0, shape.height() + 2, -1);
    for (int row = shape.rows() - 1; row >= 0; row--) {
      first[row] = byDepth[depths[row] + 1];
      byDepth[depths[row] + 1] = -1;
      if (row == shape.hole() ? inside != null : Bits.get(given, row)) {
        next[row] = byDepth[depths[row]];
        byDepth[depths[row]] = row;
      }
    }
    List<@Nullable V> totals = Cells.slots(shape.rows());
    return row -> {
      V total = totals.get(row);
      for (int child = total == null ? first[row] : -1; child >= 0; child = next[child]) {
        total = combiner.merge(total, child == shape.hole() ? inside : cells.values().apply(child));
      }
      totals.set(row, total);
      return Objects.requireNonNull(total);
    };
  }

  private Cells<V> sweep(
      Shape shape, Axis axis, Cells<V> cells, Optional<V> outside, Optional<V> inside) {
    Cells.Builder<V> totals = new Cells.Builder<>(shape.scratch());
    char[] depths = shape.depths();
    List<@Nullable V> stack = Cells.slots(shape.height() + 2);
    stack.set(0, axis.looksOutside() ? outside.orElse(null) : null);
    boolean backward =
        switch (axis) {
          case PARENT, ANCESTOR, PRECEDING_SIBLING, BEFORE -> false;
          case CHILD, DESCENDANT, FOLLOWING_SIBLING, AFTER -> true;
        };
    CodedCells.Pairing<V, V> adding =
        CodedCells.pairing(cells, (own, others) -> combiner.combine(others, own));
    for (int step = 0; step < shape.rows(); step++) {
      int row = backward ? shape.rows() - 1 - step : step;
      int depth = axis == Axis.BEFORE || axis == Axis.AFTER ? 0 : depths[row];
      V level = stack.get(depth);
      V seen = axis.looksOutside() ? level : stack.get(depth + 1);
      totals.set(row, seen);
      // A leaf has nobody to hand anything down to.
      if (!axis.looksInside() && depths[row + 1] <= depth) {
        continue;
      }
      V total = axis == Axis.PARENT ? null : axis == Axis.DESCENDANT ? seen : level;
      if (row == shape.hole()) {
        total = combiner.merge(total, inside.orElse(null));
      } else if (Bits.get(cells.valid(), row)) {
        total = total == null ? cells.values().apply(row) : adding.apply(row, total);
      }
      if (axis.looksInside()) {
        stack.set(depth, axis == Axis.DESCENDANT ? combiner.merge(level, total) : total);
      }
      stack.set(depth + 1, axis.looksInside() ? null : total);
    }
    return totals.build();
  }

  /** A parent takes its child's code as well. That of the hole has a code to itself. */
  private Cells<V> ofSoleChildren(
      Shape shape, CodedCells<V> coded, long[] fields, int[] children, @Nullable V inside) {
    Scratch scratch = shape.scratch();
    long[] parents = shape.seeing(Axis.CHILD, fields);
    long[] aboveHole = shape.seeingBeyond(Axis.CHILD, false, inside != null);
    int special = scratch.next(aboveHole, 0);
    int[] codes = scratch.ints();
    for (int row = scratch.next(parents, 0); row >= 0; row = scratch.next(parents, row + 1)) {
      codes[row] = coded.code(children[row]);
    }
    if (special >= 0) {
      codes[special] = coded.bound();
    }
    IntFunction<V> maker =
        row -> {
          V own = Bits.get(parents, row) ? coded.apply(children[row]) : null;
          return Objects.requireNonNull(combiner.merge(own, row == special ? inside : null));
        };
    return new Cells<>(
        scratch.or(parents, aboveHole), new CodedCells<>(codes, coded.bound() + 1, maker));
  }

  @Override
  public Cells<V> none(Scratch scratch) {
    return new Cells.Builder<V>(scratch).build();
  }

  @Override
  public Cells<V> moved(Frame from, Operator<Cells<V>> input) {
    Cells<V> cells = from.get(input);
    return cells.on(from.scratch().and(cells.valid(), from.real()));
  }

  @Override
  public Cells<V> toParents(Runs runs, Cells<V> column) {
    long[] valid = column.valid();
    if (runs.items.isSame(runs.firstOf(valid), valid)) {
      return transferred(Transfer.up(runs, valid), column).with(Members.over(runs, column));
    }
    var firsts = new Lazy<>(() -> runs.itemOfParent(valid));
    var totals = new Lazy<>(() -> Cells.<V>slots(runs.parents.rows()));
    return new Cells<>(
        runs.parentsOf(valid),
        row -> {
          V total = totals.get().get(row);
          if (total == null) {
            total = totalOfRun(runs, column, firsts.get()[row]);
            totals.get().set(row, total);
          }
          return total;
        },
        Members.over(runs, column));
  }

  @Override
  public Cells<V> toItems(Runs runs, Cells<V> column) {
    Transfer down = Transfer.down(runs);
    return transferred(down, column).with(new Members.Shared(down, column));
  }

  private V totalOfRun(Runs runs, Cells<V> cells, int first) {
    int[] parents = runs.parentOfItem();
    V total = cells.values().apply(first);
    for (int row = first + 1; row < runs.items.rows() && parents[row] == parents[first]; row++) {
      if (Bits.get(cells.valid(), row)) {
        total = combiner.combine(total, cells.values().apply(row));
      }
    }
    return total;
  }

  private Cells<V> transferred(Transfer transfer, Cells<V> cells) {
    long[] valid = transfer.targetsOf(cells.valid());
    IntFunction<V> each = row -> cells.values().apply(transfer.sourceOf(row));
    @SuppressWarnings("unchecked") // Each form gives values of the type that it had.
    IntFunction<V> values =
        (IntFunction<V>)
            switch ((Object) cells.values()) {
              case CodedCells<?> coded ->
                  new CodedCells<>(() -> transfer.of(coded.codes(), valid), coded.bound(), each);
              case NumberCells(Numbers numbers) -> new NumberCells(transfer.of(numbers));
              case PickCombiner.PickCells(Picks picks) ->
                  new PickCombiner.PickCells(picks.through(transfer));
              default -> each;
            };
    return new Cells<>(valid, values);
  }

  @Override
  public Cells<V> join(Scratch scratch, Cells<V> left, Cells<V> right) {
    if (scratch.isEmpty(left.valid()) || scratch.isEmpty(right.valid())) {
      return scratch.isEmpty(left.valid()) ? right : left;
    }
    return new Cells<>(
        scratch.or(left.valid(), right.valid()),
        row -> Objects.requireNonNull(combiner.merge(left.get(row), right.get(row))),
        Members.ofBoth(scratch, left, right));
  }

  @Override
  public void write(Optional<V> value, DataOutput out) throws IOException {
    combiner.writeOptional(value.orElse(null), out);
  }

  @Override
  public Optional<V> read(DataInput in) throws IOException {
    return Optional.ofNullable(combiner.readOptional(in));
  }
}
