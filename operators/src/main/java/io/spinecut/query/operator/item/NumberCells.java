package io.spinecut.query.operator.item;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Limbs;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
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

  /** The inverse, for any cells. */
  public static Numbers numbersOf(Scratch scratch, Cells<BigDecimal> cells) {
    return cells.values() instanceof NumberCells(Numbers column)
        ? column.where(cells.valid())
        : NumberMath.compute(scratch, cells.valid(), cells::get);
  }

  @Override
  public BigDecimal apply(int row) {
    return numbers.get(row);
  }

  /** The valid numbers and some visitors at one scale. */
  record Aligned(Narrow own, NumberList entered, long terms) {}

  /** Null unless every total of the valid rows and the visitors fits a long at one scale. */
  @Nullable Aligned align(
      Scratch scratch, int sign, long[] valid, List<@Nullable BigDecimal> visitors) {
    if (!(numbers.where(valid).narrow() instanceof Narrow unaligned
        && NumberList.of(visitors, unaligned.scale()) instanceof NumberList entered
        && unaligned.atScale(entered.scale) instanceof Narrow own)) {
      return null;
    }
    long terms = sign == 0 ? scratch.rows() + entered.size() : 1;
    return own.hasRoomFor(terms + 1) && entered.bound < Narrow.LIMIT / (terms + 1)
        ? new Aligned(own, entered, terms)
        : null;
  }

  /** Null unless the numbers can be aligned. */
  @Nullable Ledger<BigDecimal> ledger(
      Scratch scratch, int sign, long[] valid, List<@Nullable BigDecimal> visitors) {
    if (!(align(scratch, sign, valid, visitors)
        instanceof Aligned(Narrow own, NumberList entered, long terms))) {
      return null;
    }
    Scaled coding = new Scaled(scratch, own.scale(), Math.max(own.bound(), entered.bound) * terms);
    if (!own.isConstant() && !scratch.isEmpty(valid)) {
      return new Ledger.Integers<>(sign, false, own, coding);
    }
    long first =
        scratch.isEmpty(valid) && entered.bound > 0 ? entered.unscaled[0] : own.constantValue();
    boolean uniform = sign != 0 && LongStream.of(entered.unscaled).allMatch(it -> it == first);
    Narrow only =
        Narrow.constant(scratch, scratch.all(), first == NumberList.NULL ? 0 : first, own.scale());
    return new Ledger.Integers<>(sign, uniform, only, coding);
  }

  /** Sums each limb by itself, with the digits of the visitors that belong to its scale. */
  Cells<BigDecimal> sumByTerms(
      Scratch scratch,
      long[] valid,
      List<@Nullable BigDecimal> visitors,
      BiFunction<Cells<BigDecimal>, List<@Nullable BigDecimal>, Cells<BigDecimal>> work) {
    long room = Narrow.LIMIT / 4 / (scratch.rows() + visitors.size() + 1);
    List<@Nullable BigDecimal> rests = new ArrayList<>(visitors);
    List<Cells<BigDecimal>> parts = new ArrayList<>();
    for (Narrow term : Limbs.of(numbers.where(valid)).within(room).terms()) {
      List<@Nullable BigDecimal> shares = new ArrayList<>();
      for (int at = 0; at < rests.size(); at++) {
        BigDecimal rest = Objects.requireNonNullElse(rests.get(at), BigDecimal.ZERO);
        BigDecimal share = rest.setScale(term.scale(), RoundingMode.DOWN);
        boolean fits = share.unscaledValue().abs().compareTo(BigInteger.valueOf(room)) < 0;
        share = fits ? share : BigDecimal.valueOf(0, term.scale());
        shares.add(share);
        rests.set(at, rest.subtract(share));
      }
      parts.add(work.apply(of(term), shares));
    }
    if (parts.isEmpty() || rests.stream().anyMatch(rest -> rest != null && rest.signum() != 0)) {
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
      implements Ledger.BulkCoding<BigDecimal> {
    @Override
    public long encode(BigDecimal value) {
      return Narrow.unscale(value, scale);
    }

    @Override
    public long[] encode(List<@Nullable BigDecimal> values, long nothing) {
      long[] numbers = Objects.requireNonNull(NumberList.of(values, scale)).unscaled.clone();
      for (int at = 0; at < numbers.length; at++) {
        numbers[at] = numbers[at] == NumberList.NULL ? nothing : numbers[at];
      }
      return numbers;
    }

    @Override
    public List<@Nullable BigDecimal> decode(long[] numbers, int count, long nothing) {
      long[] unscaled = new long[count];
      for (int at = 0; at < count; at++) {
        unscaled[at] = numbers[at] == nothing ? NumberList.NULL : numbers[at];
      }
      return new NumberList(unscaled, scale);
    }

    @Override
    public BigDecimal decode(long number) {
      return BigDecimal.valueOf(number, scale);
    }

    @Override
    public Cells<BigDecimal> decode(long[] valid, long[] numbers, Selection rows) {
      Integers packed = Integers.of(scratch, numbers, rows.count());
      return of(Narrow.packed(scratch, valid, rows, packed, scale, bound));
    }

    @Override
    public Cells<BigDecimal> decode(long[] valid, long[] numbers) {
      return of(Narrow.of(scratch, valid, numbers, scale, bound));
    }
  }
}
