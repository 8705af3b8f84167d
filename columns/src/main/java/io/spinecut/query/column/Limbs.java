package io.spinecut.query.column;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.tree.Limb;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.memory.Heap;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Numbers too wide for a long, as sums of narrow <i>terms</i> at different scales, which may be
 * negative. No carry is ever passed on. So whatever is linear runs term by term on the kernels for
 * longs, and a {@link Sieve} settles comparisons, mostly without computing any term but the first.
 */
public final class Limbs extends Numbers {
  /** With more terms than this, objects are cheaper. */
  static final int MAX_TERMS = Limb.MAX_LIMBS + 8;

  /** Sums and products of terms are kept below this. */
  static final long TERM_LIMIT = 1L << 60;

  /** Terms can be split down to this bound. */
  static final long SMALLEST_BOUND = 1L << 16;

  private static final int DIGITS = 9;
  private static final BigInteger BASE = BigInteger.TEN.pow(DIGITS);
  private static final Comparator<Narrow> BY_SCALE =
      Comparator.comparingInt(Narrow::scale).thenComparing(term -> !term.isOutlying());

  /** By ascending scale. Each is valid on at least the rows that the sum is. */
  private final List<Narrow> terms;

  /** The terms as single numbers are read from them. */
  private @Nullable List<Narrow> onValidRows;

  private Limbs(
      Scratch scratch, long[] valid, List<Narrow> terms, Estimates.@Nullable Source estimates) {
    super(scratch, valid, estimates);
    this.terms = terms;
  }

  /** The sum of some terms as they are. */
  public static Limbs of(Scratch scratch, long[] valid, List<Narrow> terms) {
    List<Narrow> sorted = new ArrayList<>(terms);
    sorted.removeIf(term -> term.bound() == 0);
    sorted.sort(BY_SCALE);
    return new Limbs(scratch, valid, sorted, null);
  }

  /** The same with those of one scale added up, and as a narrow column if one is left. */
  static Numbers sum(Scratch scratch, long[] valid, List<Narrow> terms) {
    List<Narrow> merged = new ArrayList<>();
    for (Narrow term : of(scratch, valid, terms).terms()) {
      Narrow last = merged.isEmpty() ? null : merged.getLast();
      if (last != null
          && last.scale() == term.scale()
          && last.isConstant() == term.isConstant()
          && last.isOutlying() == term.isOutlying()
          && last.bound() + term.bound() < TERM_LIMIT) {
        merged.set(
            merged.size() - 1,
            term.isConstant()
                ? last.affine(1, term.constantValue(), term.scale())
                : last.plus(1, term));
      } else {
        merged.add(term);
      }
    }
    Limbs sum = of(scratch, valid, merged);
    return merged.size() < 2 && sum.narrow() instanceof Narrow narrow ? narrow : sum;
  }

  /** The numbers of a stored column, given the mask of their rows. */
  static Numbers stored(Scratch scratch, long[] numeric, List<? extends Limb> limbs) {
    if (limbs.size() == 1) {
      Narrow only = Narrow.stored(scratch, numeric, limbs.getFirst(), () -> numeric);
      return only.scale() >= 0 && only.scale() <= Narrow.MAX_SCALE
          ? only
          : sum(scratch, numeric, List.of(only));
    }
    List<Narrow> terms = new ArrayList<>();
    for (int at = 0, outlying = Limb.outlying(limbs); at < limbs.size(); at++) {
      Limb limb = limbs.get(at);
      Supplier<long[]> holders =
          () -> {
            long[] mask = scratch.mask();
            limb.holders(mask);
            return mask;
          };
      terms.add(
          at < outlying
              ? Narrow.outlying(scratch, numeric, limb, holders)
              : Narrow.stored(scratch, numeric, limb, holders));
    }
    return of(scratch, numeric, terms);
  }

  /**
   * The outliers and the other rows, which lack the outliers' terms. Neither part is listed if it
   * has no row.
   */
  public List<Limbs> apart() {
    long[] odd = scratch.none();
    List<Narrow> others = new ArrayList<>();
    for (Narrow term : terms()) {
      if (term.isOutlying()) {
        odd = scratch.or(odd, term.nonZero());
      } else {
        others.add(term);
      }
    }
    return (others.size() == terms.size()
            ? Stream.of(this)
            : Stream.of(where(odd), of(scratch, scratch.andNot(valid, odd), others)))
        .filter(some -> !scratch.isEmpty(some.valid))
        .toList();
  }

  /** Any column as limbs, or null if that takes an object a row. */
  static @Nullable Limbs ifCheap(Numbers numbers) {
    return numbers instanceof Wide && !numbers.isConstant() ? null : of(numbers);
  }

  /** Any column as limbs. */
  public static Limbs of(Numbers numbers) {
    return switch (numbers) {
      case Limbs limbs -> limbs;
      case Narrow narrow -> of(narrow.scratch, narrow.valid, List.of(narrow));
      case Wide wide -> wide.isConstant() ? ofConstant(wide) : ofEach(wide);
    };
  }

  private static Limbs ofConstant(Wide wide) {
    List<Narrow> terms = new ArrayList<>();
    forEachLimb(
        wide.get(0),
        (scale, digits) -> terms.add(Narrow.constant(wide.scratch, wide.valid, digits, scale)));
    return of(wide.scratch, wide.valid, terms);
  }

  private static Limbs ofEach(Wide wide) {
    Scratch scratch = wide.scratch;
    Map<Integer, long[]> byScale = new TreeMap<>();
    wide.validRows()
        .forEach(row ->
            forEachLimb(
                wide.get(row),
                (scale, digits) ->
                    byScale.computeIfAbsent(scale, _ -> zeros(scratch))[row] = digits));
    List<Narrow> terms = new ArrayList<>();
    byScale.forEach((scale, digits) ->
        terms.add(Narrow.of(scratch, wide.valid, digits, scale, BASE.longValue())));
    return of(scratch, wide.valid, terms);
  }

  private static long[] zeros(Scratch scratch) {
    long[] zeros = scratch.longs();
    Arrays.fill(zeros, 0, scratch.rows(), 0);
    return zeros;
  }

  private interface LimbVisitor {
    void visit(int scale, long digits);
  }

  /** Visits the groups of nine digits other than zeros, counted from the point. */
  private static void forEachLimb(BigDecimal number, LimbVisitor visitor) {
    int scale = DIGITS * Math.ceilDiv(number.scale(), DIGITS);
    for (BigInteger rest = number.setScale(scale).unscaledValue();
        rest.signum() != 0;
        scale -= DIGITS) {
      BigInteger[] parts = rest.divideAndRemainder(BASE);
      if (parts[1].signum() != 0) {
        visitor.visit(scale, parts[1].longValue());
      }
      rest = parts[0];
    }
  }

  /** The terms by ascending scale, valid on the same rows as their sum. */
  public List<Narrow> terms() {
    List<Narrow> restricted = new ArrayList<>(terms.size());
    for (Narrow term : terms) {
      restricted.add(term.validOn(valid));
    }
    return restricted;
  }

  /** The most places that a term has, and at least 0. */
  public int scale() {
    return terms.isEmpty() ? 0 : Math.max(0, terms.getLast().scale());
  }

  int size() {
    return terms.size();
  }

  /** The most that some terms add up to, in units of a scale. */
  static BigDecimal reach(List<Narrow> terms, int scale) {
    BigDecimal reach = BigDecimal.ZERO;
    for (Narrow term : terms) {
      reach = reach.add(BigDecimal.valueOf(term.bound(), term.scale() - scale));
    }
    return reach;
  }

  /** No term has a greater bound. */
  long bound() {
    return terms.stream().mapToLong(Narrow::bound).max().orElse(0);
  }

  List<Narrow> map(UnaryOperator<Narrow> change) {
    List<Narrow> changed = terms();
    changed.replaceAll(change);
    return changed;
  }

  /**
   * The same numbers in terms whose magnitudes are within a bound of {@link #SMALLEST_BOUND} or
   * more.
   */
  public Limbs within(long most) {
    if (bound() <= most) {
      return this;
    }
    List<Narrow> small = new ArrayList<>();
    terms().forEach(term -> term.split(most, small));
    return of(scratch, valid, small);
  }

  /** The same in terms whose valid numbers add up, in magnitude, to no more than so much. */
  Limbs withMassWithin(long most) {
    List<Narrow> small = new ArrayList<>();
    for (Narrow term : terms()) {
      if (term.mass() <= most) {
        small.add(term);
      } else {
        term.split(most / scratch.count(term.withoutZeros().valid), small);
      }
    }
    return of(scratch, valid, small);
  }

  /**
   * Narrow numbers that differ from these by multiples of a modulus, if these are whole and fit.
   */
  @Nullable Narrow congruent(long modulus) {
    Narrow sum = Narrow.constant(scratch, valid, 0, 0);
    for (Narrow term : terms()) {
      if (term.scale() > 0) {
        return null;
      }
      BigInteger exponent = BigInteger.valueOf(-term.scale());
      long weight = BigInteger.TEN.modPow(exponent, BigInteger.valueOf(modulus)).longValue();
      if (sum.bound() + Narrow.times(term.bound(), weight) >= Narrow.LIMIT) {
        return null;
      }
      sum = sum.plus(1, term.affine(weight, 0, 0));
    }
    return sum;
  }

  /**
   * The same numbers as longs, given that they are whole and below {@link Narrow#LIMIT}, whatever
   * their terms' bounds. Null if a term has places.
   */
  public @Nullable Narrow wrapped() {
    if (scale() > 0) {
      return null;
    }
    long[] sums = zeros(scratch);
    for (Narrow term : terms) {
      long weight = BigInteger.TEN.pow(-term.scale()).longValue();
      long[] values = term.values();
      for (int row = 0, rows = scratch.rows(); row < rows; row++) {
        sums[row] += values[row] * weight;
      }
    }
    return Narrow.of(scratch, valid, sums, 0, Narrow.LIMIT - 1);
  }

  Limbs estimatedBy(Estimates.Source given) {
    return new Limbs(scratch, valid, terms, given);
  }

  @Override
  public @Nullable Narrow narrow() {
    int scale = scale();
    long bound = 0;
    for (Narrow term : terms) {
      int gap = scale - term.scale();
      bound +=
          gap > Numeral.MAX_DIGITS
              ? Narrow.LIMIT
              : Narrow.times(term.bound(), Numeral.powerOfTen(gap));
      if (bound >= Narrow.LIMIT || scale > Narrow.MAX_SCALE) {
        return null;
      }
    }
    Narrow sum = null;
    for (Narrow term : terms()) {
      sum = sum == null ? term : sum.shiftedPlus(0, sum.bound(), term);
    }
    return sum == null ? Narrow.constant(scratch, valid, 0, 0) : sum.atScale(scale);
  }

  @Override
  public boolean isConstant() {
    return terms.stream().allMatch(Narrow::isConstant);
  }

  @Override
  public BigDecimal get(int row) {
    if (onValidRows == null) {
      onValidRows = map(Narrow::withoutZeros);
    }
    BigDecimal sum = BigDecimal.ZERO;
    for (Narrow term : onValidRows) {
      if (!term.isOutlying() || Bits.get(term.valid, row)) {
        sum = plus(sum, term.unscaled(row), term.scale());
      }
    }
    Heap.expect(NumberMath.footprint(sum));
    return sum;
  }

  @Override
  public BigDecimal getOne(int row) {
    BigDecimal sum = BigDecimal.ZERO;
    for (Narrow term : terms) {
      sum = plus(sum, term.alone(row), term.scale());
    }
    return sum;
  }

  private static BigDecimal plus(BigDecimal sum, long unscaled, int scale) {
    return NumberTotals.plus(sum, BigDecimal.valueOf(unscaled, scale));
  }

  @Override
  public Limbs where(long[] rows) {
    return new Limbs(scratch, scratch.and(valid, rows), terms, estimates);
  }
}
