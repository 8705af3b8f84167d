package io.spinecut.query.column;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.Lazy;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
import io.spinecut.tree.Limb;
import io.spinecut.tree.TileSums;
import io.spinecut.tree.bits.Bits;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Where the unscaled numbers of a {@link Narrow} column come from, shared by every restriction of
 * it. Nothing is computed until it is asked for, and then only for a selection of rows.
 */
final class Store {
  private record Packed(Selection rows, Integers values) {}

  /** Past this many selections, every row is computed once and for all. */
  private static final int MAX_SELECTIONS = 3;

  /** A column is computed whole unless at most one row in so many is asked for. */
  private static final int FEW_ROWS = 16;

  private static final long NOT_ASKED = Long.MIN_VALUE;

  final @Nullable Limb column;
  final boolean isConstant;
  final long constant;

  /** If not null, sums the numbers on some rows without computing each. */
  @Nullable ToLongFunction<long[]> summer;

  /** If not null, gives one row's number without computing the others. */
  @Nullable IntToLongFunction single;

  /** If not null, the one number of the rows given to {@link #zeroOutside}. */
  @Nullable Long uniform;

  /** Whether no valid row's number is less than an earlier one's. */
  boolean ascends;

  /** The magnitudes of the valid numbers add up to no more than this. */
  long mass = Narrow.LIMIT;

  /** If not null, gives {@link Narrow#reach} on the rows that the numbers were made for. */
  @Nullable IntToLongFunction reacher;

  /** If not null, that reach also holds for each number plus its row's in this store. */
  @Nullable Store addend;

  /**
   * Whether the numbers come from a column's few outliers. They are then 0 outside {@link
   * #nonZero}, and computed only there.
   */
  private boolean isOutlying;

  private final long[] reaches = {NOT_ASKED, NOT_ASKED};
  private final Scratch scratch;
  private final Function<Selection, Integers> source;
  private final List<Packed> computed = new ArrayList<>(2);
  private final Lazy<long[]> needed;
  private @Nullable Lazy<long[]> nonZero;
  private @Nullable Lazy<Optional<LimbBits>> bits;
  private @Nullable Packed spread;
  private int lastRow = -1;
  private long last;

  private Store(
      Scratch scratch,
      @Nullable Limb column,
      @Nullable Long constant,
      Supplier<long[]> needed,
      Function<Selection, Integers> source) {
    this.scratch = scratch;
    this.column = column;
    this.isConstant = constant != null;
    this.constant = constant == null ? 0 : constant;
    this.needed = new Lazy<>(needed);
    this.source = source;
  }

  /** The source is only ever asked for a selection that covers the rows that it needs. */
  static Store deferred(
      Scratch scratch, Supplier<long[]> needed, Function<Selection, Integers> source) {
    return new Store(scratch, null, null, needed, source);
  }

  static Store byRow(Scratch scratch, Integers values) {
    Store store = deferred(scratch, scratch::all, _ -> values);
    store.computed.add(new Packed(scratch.everyRow(), values));
    return store;
  }

  /** The rows that the selection lacks have 0. */
  static Store packed(Scratch scratch, Selection packing, Integers values) {
    Store store = deferred(scratch, scratch::none, rows -> rows.repack(values, packing));
    store.computed.add(new Packed(packing, values));
    return store;
  }

  /** The same for the rows of a mask, whose values are computed on first use. */
  static Store packed(Scratch scratch, long[] mask, Function<Selection, Integers> source) {
    Lazy<Integers> values = new Lazy<>(() -> source.apply(scratch.exactly(mask)));
    return deferred(
        scratch, scratch::none, rows -> rows.repack(values.get(), scratch.exactly(mask)));
  }

  /**
   * The same from a source that gives the values of any rows of the mask, packed. If few of them
   * are wanted, it is asked for only those.
   */
  static Store ofSome(Scratch scratch, long[] mask, Function<long[], Integers> source) {
    Lazy<Integers> all = new Lazy<>(() -> source.apply(mask));
    return deferred(
        scratch,
        scratch::none,
        rows -> {
          long[] wanted = scratch.and(mask, rows.mask());
          int count = scratch.count(wanted);
          if (count == 0) {
            return Integers.constant(scratch, 0, rows.count());
          }
          return all.isKnown() || count > scratch.count(mask) / FEW_ROWS
              ? rows.repack(all.get(), scratch.exactly(mask))
              : rows.repack(source.apply(wanted), scratch.exactly(wanted));
        });
  }

  static Store constant(Scratch scratch, long constant) {
    return new Store(
        scratch,
        null,
        constant,
        scratch::none,
        rows -> Integers.constant(scratch, constant, rows.count()));
  }

  static Store stored(Scratch scratch, Limb column, Supplier<long[]> holders, long bound) {
    Store store =
        new Store(scratch, column, null, scratch::none, new Unpacking(scratch, column, bound));
    store.summer =
        rows ->
            column.sums() instanceof TileSums sums && store.isZeroOutside(rows)
                ? sums.total()
                : column.sum(rows);
    store.reacher = sign -> sign > 0 ? column.maximum() : -column.minimum();
    store.single = column::get;
    store.zeroOutside(holders);
    store.bits = new Lazy<>(() -> Optional.ofNullable(LimbBits.of(scratch, column)));
    return store;
  }

  /** Unpacks a stored limb, at most once as a whole. */
  private static final class Unpacking implements Function<Selection, Integers> {
    private final Scratch scratch;
    private final Limb column;
    private final long bound;
    private @Nullable Packed whole;

    Unpacking(Scratch scratch, Limb column, long bound) {
      this.scratch = scratch;
      this.column = column;
      this.bound = bound;
    }

    @Override
    public Integers apply(Selection rows) {
      if (whole == null) {
        boolean areFew = rows.count() <= column.count() / FEW_ROWS;
        Packed packed = areFew && some(rows) instanceof Packed some ? some : all();
        return rows.repack(packed.values, packed.rows);
      }
      return rows.repack(whole.values, whole.rows);
    }

    private @Nullable Packed some(Selection rows) {
      long[] holders = scratch.mask();
      column.holders(holders);
      Selection held = scratch.exactly(Bits.and(holders, rows.mask(), holders, scratch.rows()));
      long[] values = scratch.longs(held.count());
      if (held.count() > 0 && !column.unscaledOn(held.mask(), values)) {
        return null;
      }
      Integers numbers = Integers.of(scratch, values, held.count());
      return new Packed(
          held,
          Integers.isSmall(bound) ? Integers.of(scratch, numbers.toInts(), held.count()) : numbers);
    }

    private Packed all() {
      long[] written = scratch.mask();
      if (Integers.isSmall(bound)) {
        int[] values = scratch.ints();
        if (column.unscaledPacked(values, written)) {
          Selection from = scratch.exactly(written);
          whole = new Packed(from, Integers.of(scratch, values, from.count()));
          return whole;
        }
      }
      long[] values = scratch.longs();
      Selection from =
          column.unscaledPacked(values, written) ? scratch.exactly(written) : scratch.everyRow();
      whole = new Packed(from, Integers.of(scratch, values, from.count()));
      return whole;
    }
  }

  /** Notes that only a few outliers have numbers other than 0, on the rows of a mask. */
  void outlyingOn(Supplier<long[]> rows) {
    zeroOutside(rows);
    isOutlying = true;
  }

  /** The same, if {@link #zeroOutside} has given the mask. */
  void markOutlying() {
    isOutlying = nonZero != null;
  }

  boolean isOutlying() {
    return isOutlying;
  }

  /** Notes that the numbers are 0 on every row outside a mask. */
  void zeroOutside(Supplier<long[]> rows) {
    nonZero = new Lazy<>(rows);
  }

  /** The mask given to {@link #zeroOutside}, if any. */
  long @Nullable [] nonZero() {
    return nonZero == null ? null : nonZero.get();
  }

  /** Whether the numbers are known to be 0 on every row outside a mask. */
  boolean isZeroOutside(long[] rows) {
    return nonZero != null && scratch.isWithin(nonZero.get(), rows);
  }

  /** Null unless the numbers are a stored limb of few bits. */
  @Nullable LimbBits bits() {
    return bits == null ? null : bits.get().orElse(null);
  }

  long reach(int sign) {
    int side = sign >>> 31;
    if (reaches[side] == NOT_ASKED) {
      reaches[side] = reacher == null ? Narrow.LIMIT : reacher.applyAsLong(sign);
    }
    return reaches[side];
  }

  /** The rows that are computed whichever are asked for. */
  long[] needed() {
    return needed.get();
  }

  boolean isComputed() {
    return !computed.isEmpty();
  }

  /** One row's number, at the least cost. */
  long alone(int row) {
    for (Packed packed : computed) {
      if (Bits.get(packed.rows.mask(), row)) {
        return packed.values.get(packed.rows.rank(row));
      }
    }
    if (single != null) {
      // An operand that is used twice at each of many levels must be asked only once.
      if (row != lastRow) {
        last = single.applyAsLong(row);
        lastRow = row;
      }
      return last;
    }
    Selection rows = selectionFor(scratch.only(row));
    return values(rows).get(rows.rank(row));
  }

  /** The cheapest selection from which to get the numbers of some rows. */
  Selection selectionFor(long[] rows) {
    Selection best = null;
    for (Packed packed : computed) {
      if ((best == null || packed.rows.count() < best.count()) && packed.rows.covers(rows)) {
        best = packed.rows;
      }
    }
    return best != null ? best : scratch.atLeast(scratch.or(rows, needed()));
  }

  /** The numbers, packed. */
  Integers values(Selection rows) {
    for (Packed packed : computed) {
      if (packed.rows == rows) {
        return packed.values;
      }
    }
    Selection from = computed.size() < MAX_SELECTIONS ? rows : scratch.everyRow();
    if (isOutlying) {
      from = scratch.exactly(scratch.or(requireNonNull(nonZero).get(), needed()));
    } else if (!isConstant && (isComputed() || !rows.covers(needed()))) {
      from = from.isEveryRow() ? from : selectionFor(rows.mask());
    }
    Integers values = from == rows ? source.apply(rows) : rows.repack(values(from), from);
    computed.add(new Packed(rows, values));
    return values;
  }

  /** The numbers of a selection by row, with anything on other rows. */
  Integers spread(Selection rows) {
    if (spread == null || spread.rows != rows) {
      spread = new Packed(rows, scratch.everyRow().repack(values(rows), rows));
    }
    return spread.values;
  }
}
