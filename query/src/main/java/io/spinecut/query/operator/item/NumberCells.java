package io.spinecut.query.operator.item;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Limbs;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.Scratch;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The values of cells that are a column of numbers, and can be totalled without objects. */
public record NumberCells(Numbers numbers) implements IntFunction<BigDecimal> {
  public static Cells<BigDecimal> of(Numbers numbers) {
    return new Cells<>(numbers.valid(), new NumberCells(numbers));
  }

  @Override
  public BigDecimal apply(int row) {
    return numbers.get(row);
  }

  /** The valid numbers and some visitors at one scale. */
  @SuppressWarnings("ArrayRecordComponent")
  record Aligned(Narrow own, long[] entered, long terms) {}

  /** Null unless every total of the valid rows and the visitors fits a long at one scale. */
  @Nullable Aligned align(Scratch scratch, int sign, long[] valid, List<BigDecimal> visitors) {
    if (!(numbers.where(valid).narrow() instanceof Narrow unaligned)) {
      return null;
    }
    int scale = visitors.stream().mapToInt(BigDecimal::scale).reduce(unaligned.scale(), Math::max);
    Narrow own = unaligned.atScale(scale);
    long[] entered = visitors.stream().mapToLong(it -> Narrow.unscale(it, scale)).toArray();
    long terms = sign == 0 ? scratch.rows() + entered.length : 1;
    long most = Narrow.LIMIT / (terms + 1);
    return own == null
            || !own.hasRoomFor(terms + 1)
            || LongStream.of(entered).anyMatch(it -> it <= -most || it >= most)
        ? null
        : new Aligned(own, entered, terms);
  }

  /** Null unless the numbers can be aligned. */
  @Nullable Ledger<BigDecimal> ledger(
      Scratch scratch, int sign, long[] valid, List<BigDecimal> visitors) {
    if (!(align(scratch, sign, valid, visitors)
        instanceof Aligned(Narrow own, long[] entered, long terms))) {
      return null;
    }
    long largest = LongStream.of(entered).map(Math::abs).reduce(own.bound(), Math::max);
    Scaled coding = new Scaled(scratch, own.scale(), largest * terms);
    long first = scratch.isEmpty(valid) && entered.length > 0 ? entered[0] : own.constantValue();
    if (!own.isConstant() && !scratch.isEmpty(valid)) {
      return Ledger.Integers.of(sign, own.values(), coding);
    }
    boolean uniform = sign != 0 && LongStream.of(entered).allMatch(it -> it == first);
    return new Ledger.Integers<>(sign, uniform, first, null, coding);
  }

  /** Sums each limb by itself, with the digits of the visitors that belong to its scale. */
  Cells<BigDecimal> sumByTerms(
      Scratch scratch,
      long[] valid,
      List<BigDecimal> visitors,
      BiFunction<Cells<BigDecimal>, List<BigDecimal>, Cells<BigDecimal>> work) {
    long room = Narrow.LIMIT / 4 / (scratch.rows() + visitors.size() + 1);
    List<BigDecimal> rests = new ArrayList<>(visitors);
    List<Cells<BigDecimal>> parts = new ArrayList<>();
    for (Narrow term : Limbs.of(numbers.where(valid)).within(room).terms()) {
      List<BigDecimal> shares = new ArrayList<>();
      for (int at = 0; at < rests.size(); at++) {
        BigDecimal share = rests.get(at).setScale(term.scale(), RoundingMode.DOWN);
        boolean fits = share.unscaledValue().abs().compareTo(BigInteger.valueOf(room)) < 0;
        shares.add(fits ? share : BigDecimal.valueOf(0, term.scale()));
        rests.set(at, rests.get(at).subtract(shares.getLast()));
      }
      parts.add(work.apply(of(term), shares));
    }
    if (parts.isEmpty() || rests.stream().anyMatch(rest -> rest.signum() != 0)) {
      parts.add(work.apply(of(Numbers.none(scratch)), rests));
    }
    long[] rows = parts.stream().map(Cells::valid).reduce(scratch::or).orElseThrow();
    Numbers sum = Numbers.constant(scratch, BigDecimal.ZERO);
    for (Cells<BigDecimal> part : parts) {
      Numbers sums =
          part.values() instanceof NumberCells(Numbers column) && scratch.isSame(part.valid(), rows)
              ? column
              : NumberMath.compute(
                  scratch, rows, row -> Objects.requireNonNullElse(part.get(row), BigDecimal.ZERO));
      sum = NumberMath.add(sum, 1, Limbs.of(sums));
    }
    return of(sum);
  }

  private record Scaled(Scratch scratch, int scale, long bound)
      implements Ledger.Coding<BigDecimal> {
    @Override
    public long encode(BigDecimal value) {
      return Narrow.unscale(value, scale);
    }

    @Override
    public BigDecimal decode(long number) {
      return BigDecimal.valueOf(number, scale);
    }

    @Override
    public Cells<BigDecimal> decode(long[] valid, long[] numbers) {
      return of(Narrow.of(scratch, valid, numbers, scale, bound));
    }
  }
}
