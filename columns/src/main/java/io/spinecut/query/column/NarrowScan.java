package io.spinecut.query.column;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.ChildRuns;
import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.Lazy;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.kernel.SoleChildren;
import io.spinecut.tree.Limb;
import io.spinecut.tree.TileSums;
import io.spinecut.tree.bits.Bits;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A sum or else a maximum over an axis whose totals fit in longs. It runs on first use, and only on
 * the rows that give or want a number.
 */
final class NarrowScan {
  private final Shape shape;
  private final Scratch scratch;
  private final Axis axis;
  private final boolean sum;
  private final Narrow numbers;
  private final long outside;
  private final long inside;
  private final long identity;
  private final long bound;
  private final Lazy<Optional<SoleChildren>> members = new Lazy<>(this::findMembers);
  private final Lazy<Optional<SoleChildren.Lift>> lift =
      new Lazy<>(() -> members.get().map(SoleChildren::lift));

  private final Lazy<Optional<ChildRuns>> runs = new Lazy<>(this::findRuns);

  /** The bound is on the totals. */
  NarrowScan(
      Shape shape, Axis axis, boolean sum, Narrow numbers, long outside, long inside, long bound) {
    this.bound = bound;
    this.shape = shape;
    this.scratch = shape.scratch();
    this.axis = axis;
    this.sum = sum;
    this.numbers = numbers;
    this.outside = outside;
    this.inside = inside;
    this.identity = sum ? 0 : Long.MIN_VALUE;
  }

  /** The maxima, which are valid on the rows that see a number. */
  Narrow maxima(long[] valid) {
    return new Narrow(scratch, valid, numbers.scale(), bound, store());
  }

  private Store store() {
    return Store.deferred(scratch, this::needed, this::run);
  }

  Narrow sums() {
    if (numbers.isConstant() && members.get().orElse(null) instanceof SoleChildren single) {
      long[] seeHole = shape.seeingBeyond(axis, false, inside != 0);
      long each = numbers.constantValue();
      if (inside == 0 || inside == each && !scratch.overlap(seeHole, single.parents())) {
        return Narrow.constant(
                scratch, scratch.or(single.parents(), seeHole), each, numbers.scale())
            .orZero();
      }
    }
    Store store = store();
    if (!axis.looksOutside()) {
      store.zeroOutside(() ->
          scratch.or(shape.seeing(axis, given()), shape.seeingBeyond(axis, false, inside != 0)));
      if (numbers.isOutlying()) {
        store.markOutlying();
      }
    }
    if (axis == Axis.ANCESTOR || axis == Axis.DESCENDANT) {
      store.single = this::sumSeenBy;
      store.reacher = this::reach;
      if (numbers.limb() != null) {
        numbers.allowIn(store);
      }
    }
    if (axis == Axis.CHILD) {
      store.summer = this::sumOfChildren;
      store.mass = bound;
    }
    return new Narrow(scratch, scratch.all(), numbers.scale(), bound, store);
  }

  /** A mask and a sum cost a fraction of a scan. */
  private long sumSeenBy(int row) {
    if (axis == Axis.ANCESTOR
        && row == shape.hole()
        && storedSums() instanceof TileSums sums
        && numbers.isZeroWhereInvalid()) {
      return sums.aboveHole() + outside;
    }
    long within = numbers.where(shape.seeing(axis.inverse(), scratch.only(row))).sum();
    return within + (axis == Axis.ANCESTOR ? outside : Bits.get(shape.spine(), row) ? inside : 0);
  }

  private long reach(int sign) {
    long within = reachWithin(sign);
    long beyond = axis == Axis.ANCESTOR ? sign * outside : Math.max(0, sign * inside);
    return within == Narrow.LIMIT ? within : Math.min(within + beyond, Narrow.LIMIT);
  }

  /** The synopsis bounds the sums of a whole column, and of any part if all have one sign. */
  private long reachWithin(int sign) {
    if (numbers.isConstant()) {
      // Only on a tile with a long way above it or through it is this likely to settle anything.
      boolean tells = outside != 0 || shape.hole() >= 0;
      return tells
          ? Math.max(0, numbers.reach(sign)) * scratch.count(numbers.valid())
          : Narrow.LIMIT;
    }
    if (numbers.limb() instanceof Limb limb
        && storedSums() instanceof TileSums sums
        && (limb.minimum() >= 0 || limb.maximum() <= 0 || numbers.isZeroWhereInvalid())) {
      TileSums.Range range = axis == Axis.ANCESTOR ? sums.above() : sums.below();
      return sign > 0 ? range.greatest() : -range.least();
    }
    return Narrow.LIMIT;
  }

  private @Nullable TileSums storedSums() {
    return numbers.limb() instanceof Limb limb ? limb.sums() : null;
  }

  private long sumOfChildren(long[] parents) {
    boolean seesHole = inside != 0 && scratch.overlap(parents, shape.seenFromHole(Axis.PARENT));
    return numbers.where(shape.seeing(Axis.PARENT, parents)).sum() + (seesHole ? inside : 0);
  }

  private long[] given() {
    return sum ? numbers.nonZero() : numbers.valid();
  }

  private Optional<SoleChildren> findMembers() {
    return Optional.ofNullable(
        axis == Axis.CHILD ? SoleChildren.of(shape, given(), inside != identity) : null);
  }

  private Optional<ChildRuns> findRuns() {
    return Optional.ofNullable(
        sum && axis == Axis.CHILD ? ChildRuns.of(shape, scratch.and(given(), shape.real())) : null);
  }

  private long[] needed() {
    if (!sum && axis == Axis.PARENT) {
      return scratch.none();
    }
    if (lift.get().isPresent()) {
      return members.get().orElseThrow().holders().mask();
    }
    return runs.get().isPresent()
        ? shape.seeingBeyond(axis, false, inside != 0)
        : shape.needed(axis, given());
  }

  private Integers run(Selection rows) {
    if (lift.get().orElse(null) instanceof SoleChildren.Lift toParents) {
      SoleChildren single = members.get().orElseThrow();
      Integers totals = toParents.toParents(numbers.values(single.selection()), rows);
      return withHole(totals, single.parents(), rows);
    }
    if (runs.get().orElse(null) instanceof ChildRuns lists) {
      Integers totals = lists.sums(numbers.values(lists.members()), bound);
      return withHole(rows.repack(totals, lists.parents()), lists.parents().mask(), rows);
    }
    if (!sum && axis == Axis.PARENT) {
      return ofParents(rows);
    }
    Integers values = numbers.filled(rows, identity, shape.real());
    return sum
        ? values.sums(shape.forest(rows), axis, outside, inside, bound)
        : values.maxima(shape.forest(rows), axis, outside, inside);
  }

  /** The maximum of one number is its sum, and where there is none the result isn't valid. */
  private Integers ofParents(Selection rows) {
    long[] wanted = rows.mask();
    if (!rows.isEveryRow() && shape.pairsOff(wanted)) {
      long[] children = scratch.andNot(wanted, shape.roots());
      Integers handed =
          rows.repack(
              numbers.values(scratch.exactly(shape.seeing(Axis.CHILD, wanted))),
              scratch.exactly(children));
      return outside == identity ? handed : handed.where(rows.pack(children), outside);
    }
    Selection both =
        rows.isEveryRow()
            ? rows
            : scratch.atLeast(
                shape.withHole(
                    scratch.or(wanted, scratch.and(shape.seeing(Axis.CHILD, wanted), given()))));
    return rows.repack(
        numbers
            .values(both)
            .sums(shape.forest(both), axis, outside == identity ? 0 : outside, 0, bound),
        both);
  }

  /** Gives the hole's parent what is in the hole, too. */
  private Integers withHole(Integers totals, long[] parents, Selection rows) {
    int parent = inside == identity ? -1 : scratch.next(shape.seenFromHole(Axis.PARENT), 0);
    if (parent < 0) {
      return totals;
    }
    int place = rows.rank(parent);
    long own = Bits.get(parents, parent) ? totals.get(place) : identity;
    return totals.with(place, sum ? own + inside : Math.max(own, inside));
  }
}
