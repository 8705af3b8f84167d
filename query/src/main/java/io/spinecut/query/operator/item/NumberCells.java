package io.spinecut.query.operator.item;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.Scratch;
import java.math.BigDecimal;
import java.util.List;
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

  /** Null unless every total of the valid rows and the visitors fits a long at one scale. */
  @Nullable Ledger<BigDecimal> ledger(
      Scratch scratch, int sign, long[] valid, List<BigDecimal> visitors) {
    if (!(numbers.where(valid).narrow() instanceof Narrow unaligned)) {
      return null;
    }
    int scale = visitors.stream().mapToInt(BigDecimal::scale).reduce(unaligned.scale(), Math::max);
    Narrow own = unaligned.atScale(scale);
    long[] entered = visitors.stream().mapToLong(it -> Narrow.unscale(it, scale)).toArray();
    long terms = sign == 0 ? scratch.rows() + entered.length : 1;
    long most = Narrow.LIMIT / (terms + 1);
    if (own == null
        || !own.hasRoomFor(terms + 1)
        || LongStream.of(entered).anyMatch(it -> it <= -most || it >= most)) {
      return null;
    }
    long largest = LongStream.of(entered).map(Math::abs).reduce(own.bound(), Math::max);
    Scaled coding = new Scaled(scratch, scale, largest * terms);
    long first = scratch.isEmpty(valid) && entered.length > 0 ? entered[0] : own.constantValue();
    boolean uniform =
        sign != 0
            && (own.isConstant() || scratch.isEmpty(valid))
            && LongStream.of(entered).allMatch(it -> it == first);
    return uniform
        ? Ledger.Integers.uniform(first, coding)
        : Ledger.Integers.of(sign, own.values(), coding);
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
