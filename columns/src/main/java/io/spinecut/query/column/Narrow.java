package io.spinecut.query.column;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.LimbLanes;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
import io.spinecut.tree.Limb;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.bits.Bits;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.IntBinaryOperator;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Numbers as longs over a power of ten, with a bound on their magnitude. They are put into an array
 * only if an operation can't do without, and then only for the rows that it needs.
 */
public final class Narrow extends Numbers {
  /** Magnitudes stay below this, so that two of them always add up safely. */
  public static final long LIMIT = Limb.LIMIT;

  /** Computed numbers with more places are {@link Limbs}. */
  static final int MAX_SCALE = 36;

  /** What {@link #unscale} gives for a number that is out of range. */
  public static final long TOO_LARGE = Long.MIN_VALUE;

  /** So many numbers are looked up where they are packed, before all are put on their rows. */
  private static final int MAX_LONE_READS = 24;

  private final int scale;
  private final Store store;
  private long bound;

  private @Nullable Integers byRow;

  // The selection from which single numbers are read, and how many have been.
  private @Nullable Selection packing;
  private int loneReads;

  Narrow(Scratch scratch, long[] valid, int scale, long bound, Store store) {
    super(scratch, valid, null);
    this.scale = scale;
    this.bound = bound;
    this.store = store;
  }

  /** Wraps an array whose valid rows have a magnitude of at most {@code bound}. */
  public static Narrow of(Scratch scratch, long[] valid, long[] values, int scale, long bound) {
    return of(scratch, valid, Integers.of(scratch, values, scratch.rows()), scale, bound);
  }

  public static Narrow of(Scratch scratch, long[] valid, Integers values, int scale, long bound) {
    return new Narrow(scratch, valid, scale, bound, Store.byRow(scratch, values));
  }

  /** The same for values that are packed for a selection, which has the valid rows. */
  public static Narrow packed(
      Scratch scratch, long[] valid, Selection packing, Integers values, int scale, long bound) {
    return new Narrow(scratch, valid, scale, bound, Store.packed(scratch, packing, values));
  }

  /**
   * Whole numbers that never fall from one valid row to the next, and are computed on first use.
   */
  public static Narrow ascending(
      Scratch scratch,
      long[] valid,
      long bound,
      Supplier<long[]> values,
      IntToLongFunction single) {
    Narrow numbers = deferred(scratch, valid, bound, values);
    numbers.store.single = single;
    numbers.store.ascends = true;
    return numbers;
  }

  /** Whole numbers that are computed on first use. */
  public static Narrow deferred(
      Scratch scratch, long[] valid, long bound, Supplier<long[]> values) {
    return new Narrow(
        scratch,
        valid,
        0,
        bound,
        Store.deferred(
            scratch, scratch::all, _ -> Integers.of(scratch, values.get(), scratch.rows())));
  }

  /** Numbers that are computed row by row from others, on first use. */
  static Narrow derived(
      long[] valid,
      int scale,
      long bound,
      Narrow left,
      Narrow right,
      Function<Selection, Integers> source,
      IntToLongFunction single) {
    Scratch scratch = left.scratch;
    Store store = Store.deferred(scratch, () -> scratch.or(left.needed(), right.needed()), source);
    store.single = single;
    return new Narrow(scratch, valid, scale, bound, store);
  }

  /** The same numbers, and 0 on the rows that aren't valid. */
  Narrow orZero() {
    Store padded = Store.deferred(scratch, this::needed, rows -> filled(rows, 0, scratch.all()));
    padded.zeroOutside(this::nonZero);
    if (isOutlying()) {
      padded.markOutlying();
    }
    padded.mass = store.mass;
    padded.uniform = store.isConstant ? Long.valueOf(store.constant) : null;
    padded.reacher = this::reach;
    padded.single = row -> Bits.get(valid, row) ? alone(row) : 0;
    padded.summer = rows -> where(rows).sum();
    return new Narrow(scratch, scratch.all(), scale, bound, padded);
  }

  /** The same, for some rows that include the valid ones. */
  Narrow orZeroOn(long[] rows) {
    return scratch.isWithin(rows, valid) || (store.column != null && isZeroWhereInvalid())
        ? validOn(rows)
        : orZero().validOn(rows);
  }

  boolean isZeroWhereInvalid() {
    return store.isZeroOutside(valid);
  }

  /** The same store on other rows, whose numbers the caller knows. */
  Narrow validOn(long[] rows) {
    return rows == valid ? this : new Narrow(scratch, rows, scale, bound, store);
  }

  /** The valid rows, less some whose number is known to be 0. */
  public long[] nonZero() {
    if (store.isConstant && store.constant == 0) {
      return scratch.none();
    }
    long[] nonZero = store.nonZero();
    return nonZero == null ? valid : scratch.and(valid, nonZero);
  }

  /** Whether these are a term that only a column's few outliers have. */
  boolean isOutlying() {
    return store.isOutlying();
  }

  /** For a sum: the same, perhaps without some rows that have 0. */
  Narrow withoutZeros() {
    return isOutlying() ? validOn(nonZero()) : this;
  }

  /** Notes of derived numbers that they are 0 wherever both of two others are. */
  private Narrow outlyingIfBoth(Narrow left, Narrow right) {
    if (left.isOutlying() && right.isOutlying()) {
      store.outlyingOn(() -> scratch.or(left.outliers(), right.outliers()));
    }
    return this;
  }

  /** The same if they are 0 wherever one is. */
  private Narrow outlyingIf(Narrow operand) {
    return outlyingIfBoth(operand, operand);
  }

  private long[] outliers() {
    return requireNonNull(store.nonZero());
  }

  /** {@code this + sign * other}, valid where this is. The caller knows that it fits. */
  Narrow plus(int sign, Narrow other) {
    long most = bound + other.bound;
    Narrow sum =
        derived(
                valid,
                scale,
                most,
                this,
                other,
                rows -> values(rows).plus(sign, other.values(rows), most),
                row -> alone(row) + sign * other.alone(row))
            .outlyingIfBoth(this, other);
    if (store.mass < LIMIT && other.store.mass < LIMIT) {
      sum.store.mass = Math.min(LIMIT, store.mass + other.store.mass);
    }
    if (sign > 0 && (store.addend == other.store || other.store.addend == store)) {
      return sum.reaching((store.addend == other.store ? store : other.store)::reach);
    }
    return sum.reaching(side -> addReaches(reach(side), other.reach(side * sign)));
  }

  /** Tells the numbers that {@link #derived} has made their {@link #reach}. */
  Narrow reaching(IntToLongFunction reacher) {
    store.reacher = reacher;
    return this;
  }

  private static long addReaches(long left, long right) {
    return left == LIMIT || right == LIMIT ? LIMIT : Math.clamp(left + right, -LIMIT, LIMIT);
  }

  /** {@code this * other}, valid where this is. The caller knows that it fits. */
  Narrow times(Narrow other) {
    int joint = scale + other.scale;
    if (other.isConstant()) {
      return affine(other.constantValue(), 0, joint);
    }
    if (isConstant()) {
      return other.where(valid).affine(constantValue(), 0, joint);
    }
    Narrow products =
        derived(
                valid,
                joint,
                bound * other.bound,
                this,
                other,
                rows -> values(rows).times(other.values(rows)),
                row -> alone(row) * other.alone(row))
            .outlyingIf(isOutlying() ? this : other);
    if (!products.isOutlying()
        && store.column instanceof Limb own
        && other.store.column instanceof Limb others) {
      boolean isSmaller = bound < other.bound;
      products.store.summer =
          rows ->
              (isSmaller ? store : other.store).bits() instanceof LimbBits bits
                  ? bits.sumOfProducts(isSmaller ? others : own, rows)
                  : products.where(rows).sumOfValues();
    }
    return products;
  }

  /**
   * These numbers less an unscaled middle, from which they lie at most so far, plus others of no
   * smaller scale. The caller knows that it fits.
   */
  Narrow shiftedPlus(long middle, long spread, Narrow other) {
    long factor = Numeral.powerOfTen(other.scale - scale);
    long most = spread * factor + other.bound;
    if (other.isConstant()) {
      return affine(factor, other.constantValue() - middle * factor, other.scale, most);
    }
    return combined(other.scale, most, factor, other, -middle * factor);
  }

  /** Each unscaled number times a factor, plus the other's and an offset, modulo 2^64. */
  private Narrow combined(int newScale, long most, long factor, Narrow other, long offset) {
    Narrow sums =
        derived(
            valid,
            newScale,
            most,
            this,
            other,
            rows -> values(rows).multiplyAdd(factor, other.values(rows), offset),
            row -> alone(row) * factor + other.alone(row) + offset);
    return offset == 0 ? sums.outlyingIfBoth(this, other) : sums;
  }

  /** Adds to a list terms that add up to these numbers, with magnitudes of at most so much. */
  void split(long most, List<Narrow> into) {
    if (bound <= most) {
      into.add(this);
      return;
    }
    int digits = Math.min(Numeral.digits(most - most / 4), Numeral.digits(bound)) - 1;
    long unit = Numeral.powerOfTen(digits);
    if (isConstant()) {
      constant(scratch, valid, constantValue() / unit, scale - digits).split(most, into);
      into.add(constant(scratch, valid, constantValue() % unit, scale));
      return;
    }
    long known = bound;
    long rest = LimbLanes.roughRemainder(known, unit);
    Narrow upper =
        derived(
                valid,
                scale - digits,
                (known + rest) / unit,
                this,
                this,
                rows -> {
                  long[] quotients =
                      LimbLanes.roughQuotients(
                          values(rows).longs(), known, unit, scratch.longs(), rows.count());
                  return Integers.of(scratch, quotients, rows.count());
                },
                row ->
                    LimbLanes.roughQuotients(new long[] {alone(row)}, known, unit, new long[1], 1)[
                        0])
            .outlyingIf(this);
    upper.split(most, into);
    upper.combined(scale, rest, -unit, this, 0).split(most, into);
  }

  /** The whole quotients by a positive unscaled number, or else the remainders. */
  Narrow dividedBy(long divisor, boolean quotient) {
    return derived(
        valid,
        quotient ? 0 : scale,
        quotient ? bound / divisor : Math.min(bound, divisor - 1),
        this,
        this,
        rows -> {
          long[] results =
              LimbLanes.divide(
                  values(rows).longs(), divisor, quotient, scratch.longs(), rows.count());
          return Integers.of(scratch, results, rows.count());
        },
        row -> quotient ? alone(row) / divisor : alone(row) % divisor);
  }

  /** The numbers rounded down to a scale that is no larger. */
  Narrow floor(int wanted) {
    int dropped = scale - wanted;
    if (dropped == 0) {
      return this;
    }
    if (isConstant()) {
      return constant(scratch, valid, LimbLanes.floorQuotient(constantValue(), dropped), wanted);
    }
    return derived(
        valid,
        wanted,
        LimbLanes.floorQuotient(bound, dropped) + 1,
        this,
        this,
        rows -> {
          long[] floors =
              LimbLanes.floorQuotients(
                  values(rows).longs(), dropped, scratch.longs(), rows.count());
          return Integers.of(scratch, floors, rows.count());
        },
        row -> LimbLanes.floorQuotient(alone(row), dropped));
  }

  /**
   * Gives each of some rows the number of its source. Any other's may be the row after the last.
   */
  Narrow gather(long[] rows, Supplier<int[]> sources) {
    if (isConstant()) {
      return validOn(rows);
    }
    Store gathered =
        Store.deferred(
            scratch,
            scratch::all,
            _ -> {
              long[] moved =
                  LimbLanes.gather(values(), sources.get(), scratch.longs(), scratch.rows());
              return Integers.of(scratch, moved, scratch.rows());
            });
    gathered.single = row -> alone(sources.get()[row]);
    return new Narrow(scratch, rows, scale, bound, gathered);
  }

  /** For a sum: the same, perhaps as a constant that isn't valid where these are 0. */
  Narrow withoutPadding() {
    return store.uniform instanceof Long each ? constant(scratch, nonZero(), each, scale) : this;
  }

  public static Narrow constant(Scratch scratch, long[] valid, long unscaled, int scale) {
    return new Narrow(scratch, valid, scale, Math.abs(unscaled), Store.constant(scratch, unscaled));
  }

  static Narrow stored(Scratch scratch, long[] numeric, Limb column, Supplier<long[]> holders) {
    long bound = Math.max(Math.abs(column.minimum()), Math.abs(column.maximum()));
    return new Narrow(
        scratch, numeric, column.scale(), bound, Store.stored(scratch, column, holders, bound));
  }

  /** The same for a limb that few rows hold. */
  static Narrow outlying(Scratch scratch, long[] numeric, Limb column, Supplier<long[]> holders) {
    Narrow term = stored(scratch, numeric, column, holders);
    term.store.markOutlying();
    return term;
  }

  /** The value times 10^scale, or {@link #TOO_LARGE}. The scale is at least the value's. */
  public static long unscale(BigDecimal value, int scale) {
    if (value.scale() == scale && value.precision() <= 18) {
      return value.scaleByPowerOfTen(scale).longValue();
    }
    BigInteger unscaled = value.setScale(scale).unscaledValue();
    return unscaled.bitLength() < 62 ? unscaled.longValue() : TOO_LARGE;
  }

  /** A number rounded up or down to a whole one, or the nearer limit. */
  static long clamp(BigDecimal value, RoundingMode mode) {
    // Any fraction rounds as a half does, which spares dividing by a long power of ten.
    return (value.precision() <= value.scale() ? BigDecimal.valueOf(5L * value.signum(), 1) : value)
        .min(BigDecimal.valueOf(LIMIT))
        .max(BigDecimal.valueOf(-LIMIT))
        .setScale(0, mode)
        .longValue();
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

  /**
   * No valid unscaled number, times a sign of 1 or -1, is greater. It follows from the tile's
   * synopsis without computing any number, and is {@link #LIMIT} if that says nothing of use.
   */
  long reach(int sign) {
    if (store.isConstant) {
      return sign * store.constant;
    }
    long reach = store.reach(sign);
    return reach < 0 && store.nonZero() instanceof long[] rows && !scratch.isWithin(valid, rows)
        ? 0
        : reach;
  }

  /** The stored limb that these are some numbers of, if any. */
  @Nullable Limb limb() {
    return store.column;
  }

  /** Notes that the reach of a store also holds with these numbers added. */
  void allowIn(Store sums) {
    sums.addend = store;
  }

  /** The magnitudes of the valid unscaled numbers add up to no more than this. */
  long mass() {
    return Math.min(store.mass, times(bound, scratch.count(isOutlying() ? nonZero() : valid)));
  }

  /** Whether every valid row is known to have {@link #constantValue}. */
  @Override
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

  @Override
  public BigDecimal getOne(int row) {
    return BigDecimal.valueOf(alone(row), scale);
  }

  /** One valid row's unscaled number, for a caller that wants few others. */
  long alone(int row) {
    return store.isConstant ? store.constant : store.alone(row);
  }

  @Override
  public Narrow narrow() {
    return this;
  }

  public long unscaled(int row) {
    if (store.isConstant) {
      return store.constant;
    }
    if (byRow != null || loneReads++ >= MAX_LONE_READS) {
      return byRow().get(row);
    }
    packing = packing != null ? packing : selection();
    return values(packing).get(packing.rank(row));
  }

  @Override
  public Narrow where(long[] rows) {
    return new Narrow(scratch, scratch.and(valid, rows), scale, bound, store);
  }

  /** The unscaled numbers. Rows that aren't valid hold anything. */
  public long[] values() {
    return byRow().longs();
  }

  /** Compares the numbers of two valid rows. */
  public IntBinaryOperator comparator() {
    Integers numbers = byRow();
    return (left, right) -> Long.compare(numbers.get(left), numbers.get(right));
  }

  private Integers byRow() {
    if (byRow == null) {
      Selection rows = selection();
      byRow = rows.isEveryRow() ? values(rows) : store.spread(rows);
    }
    return byRow;
  }

  /** The cheapest selection that has the valid rows. */
  public Selection selection() {
    return store.selectionFor(valid);
  }

  /** The rows that it is no cheaper to leave out of a selection. */
  public long[] needed() {
    return store.needed();
  }

  /** The unscaled numbers, packed. Rows that aren't valid hold anything. */
  public Integers values(Selection rows) {
    return store.values(rows);
  }

  /** The same with {@code filler} on the rows that aren't valid, of those in {@code real}. */
  public Integers filled(Selection rows, long filler, long[] real) {
    if (store.isConstant) {
      return Integers.either(scratch, rows.pack(valid), store.constant, filler, rows.count());
    }
    long[] nonZero = filler == 0 ? store.nonZero() : null;
    long[] suspect = scratch.and(nonZero != null ? nonZero : real, rows.mask());
    return scratch.isWithin(suspect, valid)
        ? values(rows)
        : values(rows).where(rows.pack(valid), filler);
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
    return affine(factor, offset, newScale, bound * Math.abs(factor) + Math.abs(offset));
  }

  private Narrow affine(long factor, long offset, int newScale, long most) {
    if (store.isConstant) {
      return constant(scratch, valid, store.constant * factor + offset, newScale);
    }
    if (factor == 1 && offset == 0) {
      return new Narrow(scratch, valid, newScale, bound, store);
    }
    Narrow changed =
        derived(
            valid,
            newScale,
            most,
            this,
            this,
            rows -> values(rows).affine(factor, offset, most),
            row -> alone(row) * factor + offset);
    return (offset == 0 ? changed.outlyingIf(this) : changed)
        .reaching(sign -> {
          long reach = reach(factor < 0 ? -sign : sign);
          return reach == LIMIT || times(bound, Math.abs(factor)) == LIMIT
              ? LIMIT
              : addReaches(Math.clamp(reach, -bound, bound) * Math.abs(factor), sign * offset);
        });
  }

  /** The valid rows whose unscaled number lies in the closed range. */
  long[] between(long low, long high) {
    if (store.isConstant) {
      return low <= store.constant && store.constant <= high ? valid : scratch.none();
    }
    if (low > high || low > bound || high < -bound) {
      return scratch.none();
    }
    if (low <= -bound && bound <= high) {
      return valid;
    }
    if (store.column == null && (low > reach(1) || high < -reach(-1))) {
      return scratch.none();
    }
    if (store.column == null && low <= -reach(-1) && reach(1) <= high) {
      return valid;
    }
    long[] into;
    if (store.column != null) {
      into = scratch.mask();
      store.column.between(low, high, into);
      if (low <= 0 && 0 <= high) {
        // The column knows nothing of the rows that were made valid with the number 0.
        Bits.or(into, scratch.andNot(valid, nonZero()), into, scratch.rows());
      }
    } else {
      Narrow given = withoutZeros();
      Selection rows = given.selection();
      into = rows.unpack(values(rows).between(low, high));
      if (isOutlying()) {
        Bits.and(given.valid, into, scratch.rows());
        if (low <= 0 && 0 <= high) {
          Bits.or(scratch.andNot(valid, given.valid), into, scratch.rows());
        }
      }
    }
    return Bits.and(into, valid, into, scratch.rows());
  }

  /** The valid rows whose number is less than the other's, which is valid on the same rows. */
  long[] less(Narrow other) {
    if (reach(1) < -other.reach(-1) || -reach(-1) >= other.reach(1)) {
      return reach(1) < -other.reach(-1) ? valid : scratch.none();
    }
    Selection rows = scratch.atLeast(scratch.or(valid, scratch.or(needed(), other.needed())));
    return rows.unpack(values(rows).less(other.values(rows)));
  }

  /** The sum of the valid numbers. */
  BigDecimal total() {
    return withoutZeros().totalOfAll();
  }

  private BigDecimal totalOfAll() {
    long wrapped = sum();
    if (mass() < LIMIT) {
      return BigDecimal.valueOf(wrapped, scale);
    }
    Selection rows = selection();
    long upper = LimbLanes.sumOfUpperHalves(values(rows).longs(), rows.pack(valid), rows.count());
    BigInteger lower = BigInteger.valueOf(wrapped - (upper << Integer.SIZE));
    return new BigDecimal(BigInteger.valueOf(upper).shiftLeft(Integer.SIZE).add(lower), scale);
  }

  /** The sum of the valid unscaled numbers, modulo 2^64. */
  long sum() {
    if (store.isConstant) {
      return store.constant * scratch.count(valid);
    }
    if (store.summer != null && (store.column != null || !store.isComputed())) {
      return store.summer.applyAsLong(valid);
    }
    return sumOfValues();
  }

  private long sumOfValues() {
    Narrow given = withoutZeros();
    Selection rows = given.selection();
    return values(rows).sum(rows.pack(given.valid), mass());
  }

  long maximum() {
    return extreme(1);
  }

  long minimum() {
    return extreme(-1);
  }

  /** The largest valid unscaled number for a sign of 1, or the smallest. Some row is valid. */
  long extreme(int sign) {
    if (store.isConstant) {
      return store.constant;
    }
    if (store.ascends) {
      return alone(sign > 0 ? Bits.last(valid, scratch.rows()) : scratch.next(valid, 0));
    }
    if (store.column != null && !store.isComputed()) {
      long[] holders = nonZero();
      OptionalLong held =
          scratch.isEmpty(holders) ? OptionalLong.of(0) : store.column.extreme(holders, sign);
      if (held.isPresent()) {
        return sign * held.getAsLong() < 0 && !scratch.isWithin(valid, holders)
            ? 0
            : held.getAsLong();
      }
    }
    Selection rows = selection();
    return sign > 0
        ? values(rows).maximum(rows.pack(valid))
        : values(rows).minimum(rows.pack(valid));
  }
}
