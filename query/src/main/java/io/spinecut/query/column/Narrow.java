package io.spinecut.query.column;

import io.spinecut.query.kernel.Bits;
import io.spinecut.query.kernel.Lanes;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.tree.ValueColumn;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers as longs over a power of ten, with a bound on their magnitude. A stored column or a
 * constant is spread into an array only if an operation can't do without.
 */
public final class Narrow extends Numbers {
  /** Magnitudes stay below this, so that two of them always add up safely. */
  public static final long LIMIT = 1L << 62;

  /** What {@link #unscale} gives for a number that is out of range. */
  public static final long TOO_LARGE = Long.MIN_VALUE;

  private final int scale;
  private final Store store;
  private long bound;

  /** Whether the valid rows are known to be among the store's cheap ones. */
  private boolean covered;

  private Narrow(Scratch scratch, long[] valid, int scale, long bound, Store store) {
    super(scratch, valid);
    this.scale = scale;
    this.bound = bound;
    this.store = store;
  }

  /** Wraps an array whose valid rows have a magnitude of at most {@code bound}. */
  public static Narrow of(Scratch scratch, long[] valid, long[] values, int scale, long bound) {
    Store store = new Store(null, 0, false);
    store.values = values;
    return new Narrow(scratch, valid, scale, bound, store);
  }

  /**
   * Numbers that are computed on first use, and cost less if they are wanted only on the rows of
   * {@code cheap}. The source is told whether other rows are wanted too.
   */
  static Narrow deferred(
      Scratch scratch,
      long[] valid,
      int scale,
      long bound,
      long @Nullable [] cheap,
      Source source) {
    Store store = new Store(null, 0, false);
    store.cheap = cheap;
    store.source = source;
    return new Narrow(scratch, valid, scale, bound, store);
  }

  /** Computes unscaled numbers. */
  interface Source {
    long[] values(boolean everywhere);
  }

  /** The same numbers, known to be 0 on every row outside the mask. */
  Narrow zeroOutside(long[] rows) {
    store.nonZero = rows;
    return this;
  }

  boolean isZeroWhereInvalid() {
    return store.nonZero != null && scratch.isEmpty(scratch.andNot(store.nonZero, valid));
  }

  /** The same store on more rows, whose numbers the caller knows. */
  Narrow validOn(long[] rows) {
    return new Narrow(scratch, rows, scale, bound, store);
  }

  /** The valid rows, less some whose number is known to be 0. */
  public long[] nonZero() {
    if (store.isConstant && store.constant == 0) {
      return scratch.none();
    }
    return store.nonZero == null ? valid : scratch.and(valid, store.nonZero);
  }

  /** {@code this + sign * other}, valid where this is. The caller knows that it fits. */
  Narrow plus(int sign, Narrow other) {
    return deferred(
        scratch,
        valid,
        scale,
        bound + other.bound,
        store.cheap != null ? store.cheap : other.store.cheap,
        everywhere ->
            Lanes.add(
                values(everywhere),
                sign,
                other.values(everywhere),
                scratch.longs(),
                scratch.rows()));
  }

  static Narrow constant(Scratch scratch, long[] valid, long unscaled, int scale) {
    return new Narrow(scratch, valid, scale, Math.abs(unscaled), new Store(null, unscaled, true));
  }

  static Narrow stored(Scratch scratch, long[] numeric, ValueColumn column) {
    long bound = Math.max(Math.abs(column.minimum()), Math.abs(column.maximum()));
    Store store = new Store(column, 0, false);
    store.nonZero = numeric;
    return new Narrow(scratch, numeric, column.scale(), bound, store);
  }

  /** The value times 10^scale, or {@link #TOO_LARGE}. The scale is at least the value's. */
  public static long unscale(BigDecimal value, int scale) {
    BigInteger unscaled = value.setScale(scale).unscaledValue();
    return unscaled.bitLength() < 62 ? unscaled.longValue() : TOO_LARGE;
  }

  /** The product of two bounds, or {@link #LIMIT} if it is no less. */
  static long times(long left, long right) {
    long product = left * right;
    return Math.multiplyHigh(left, right) != 0 || product < 0 ? LIMIT : Math.min(product, LIMIT);
  }

  public int scale() {
    return scale;
  }

  /** No valid unscaled number has a greater magnitude. */
  public long bound() {
    return bound;
  }

  /** Whether every valid row is known to have {@link #constantValue}. */
  public boolean isConstant() {
    return store.isConstant;
  }

  public long constantValue() {
    return store.constant;
  }

  @Override
  public BigDecimal get(int row) {
    return BigDecimal.valueOf(unscaled(row), scale);
  }

  long unscaled(int row) {
    return store.isConstant ? store.constant : values()[row];
  }

  @Override
  public Narrow where(long[] rows) {
    return new Narrow(scratch, scratch.and(valid, rows), scale, bound, store);
  }

  /** The unscaled numbers. Rows that aren't valid hold anything. */
  public long[] values() {
    if (store.cheap != null && !covered) {
      covered = scratch.isEmpty(scratch.andNot(valid, store.cheap));
    }
    return values(!covered);
  }

  private long[] values(boolean everywhere) {
    if (everywhere && store.cheap != null) {
      store.cheap = null;
      store.values = null;
    }
    long[] values = store.values;
    if (values == null) {
      if (store.source != null) {
        values = store.source.values(store.cheap == null);
      } else if (store.column != null) {
        values = scratch.longs();
        store.column.unscaled(values);
      } else {
        values = scratch.longs();
        Arrays.fill(values, 0, scratch.rows(), store.constant);
      }
      store.values = values;
    }
    return values;
  }

  /** The unscaled numbers, with {@code filler} on the rows that aren't valid, bar the hole. */
  public long[] filled(long filler, long[] real) {
    if (store.isConstant) {
      return Lanes.choose(valid, store.constant, filler, scratch.longs(), scratch.rows());
    }
    long[] suspect = filler == 0 && store.nonZero != null ? store.nonZero : real;
    return scratch.isEmpty(scratch.andNot(suspect, valid))
        ? values()
        : Lanes.choose(valid, values(), filler, scratch.longs(), scratch.rows());
  }

  /**
   * Whether {@code factor} times any magnitude is in range, measuring them if the bound is loose.
   */
  public boolean hasRoomFor(long factor) {
    if (times(bound, factor) == LIMIT && !store.isConstant && !scratch.isEmpty(valid)) {
      bound = Math.max(Math.abs(minimum()), Math.abs(maximum()));
    }
    return times(bound, factor) < LIMIT;
  }

  /** The same numbers at a scale that is no smaller, or null if they don't fit. */
  public @Nullable Narrow atScale(int wanted) {
    if (wanted == scale) {
      return this;
    }
    if (bound == 0) {
      return constant(scratch, valid, 0, wanted);
    }
    long factor = wanted - scale > 18 ? LIMIT : Math.powExact(10L, wanted - scale);
    return hasRoomFor(factor) ? affine(factor, 0, wanted) : null;
  }

  /**
   * Each unscaled number times {@code factor} plus {@code offset}. The caller knows that it fits.
   */
  Narrow affine(long factor, long offset, int newScale) {
    if (store.isConstant) {
      return constant(scratch, valid, store.constant * factor + offset, newScale);
    }
    return deferred(
        scratch,
        valid,
        newScale,
        bound * Math.abs(factor) + Math.abs(offset),
        store.cheap,
        everywhere ->
            Lanes.affine(values(everywhere), factor, offset, scratch.longs(), scratch.rows()));
  }

  /** The valid rows whose unscaled number lies in the closed range. */
  long[] between(long low, long high) {
    if (store.isConstant) {
      return low <= store.constant && store.constant <= high ? valid : scratch.none();
    }
    if (low > high || low > bound || high < -bound) {
      return scratch.none();
    }
    long[] into = scratch.mask();
    if (store.values == null && store.column != null) {
      store.column.between(low, high, into);
      if (low <= 0 && 0 <= high) {
        // The column knows nothing of the rows that were made valid with the number 0.
        Bits.or(into, scratch.andNot(valid, nonZero()), into, scratch.rows());
      }
    } else {
      Lanes.between(values(), low, high, into, scratch.rows());
    }
    return Bits.and(into, valid, into, scratch.rows());
  }

  /** The sum of the valid unscaled numbers. The caller knows that it fits. */
  long sum() {
    if (store.isConstant) {
      return store.constant * scratch.count(valid);
    }
    return store.values == null && store.column != null
        ? store.column.sum(valid)
        : Lanes.sum(values(), valid, scratch.rows());
  }

  long maximum() {
    return store.isConstant ? store.constant : Lanes.maximum(values(), valid, scratch.rows());
  }

  long minimum() {
    return store.isConstant ? store.constant : Lanes.minimum(values(), valid, scratch.rows());
  }

  /** Where the numbers are, shared by every restriction of one column. */
  private static final class Store {
    final @Nullable ValueColumn column;
    final long constant;
    final boolean isConstant;
    long @Nullable [] values;
    long @Nullable [] nonZero;
    @Nullable Source source;

    /** While this isn't null, the values hold only on these rows: in a tile, its parents. */
    long @Nullable [] cheap;

    Store(@Nullable ValueColumn column, long constant, boolean isConstant) {
      this.column = column;
      this.constant = constant;
      this.isConstant = isConstant;
    }
  }
}
