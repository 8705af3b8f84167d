package io.spinecut.query.operator.scan;

import io.spinecut.query.column.NumberTotals;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Shifts;
import io.spinecut.query.physical.Sink;
import java.math.BigDecimal;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A maximum or a minimum. It computes no number on a tile that can't beat the best so far. */
final class ExtremeTotal extends Total<Numbers, Optional<BigDecimal>>
    implements Shifts, Sink.Extreme<Optional<BigDecimal>> {
  private static final int MAX_ADDITIONS = 4;

  private final ExtremeMonoid monoid;
  private final Operator<Numbers> numbers;

  /** Whether the numbers cost nothing until they are read, so that their masks can wait. */
  private final boolean isLazy;

  ExtremeTotal(ExtremeMonoid monoid, Operator<Numbers> numbers) {
    super(monoid, numbers);
    this.monoid = monoid;
    this.numbers = numbers;
    isLazy = addsUpAnAxis(numbers, MAX_ADDITIONS);
  }

  private static boolean addsUpAnAxis(Operator<?> operator, int additions) {
    if (operator instanceof AxisScan<?, ?> scan) {
      return scan.name().equals(SumMonoid.SUM.name()) && scan.axis.isVertical();
    }
    return additions > 0
        && IntStream.range(0, operator.inputs().size())
            .anyMatch(at ->
                Shifts.with(operator, at) != 0
                    && addsUpAnAxis(operator.inputs().get(at), additions - 1));
  }

  @Override
  public Optional<BigDecimal> collect(Optional<BigDecimal> partial, Frame frame) {
    if (partial.isPresent() && isLazy && !mayBeat(unmasked(frame), partial.get())) {
      return partial;
    }
    Numbers own = Arithmetic.among(frame, frame.real(), numbers);
    return partial.isPresent() && !mayBeat(own, partial.get())
        ? partial
        : monoid.combine(partial, NumberTotals.extreme(own, monoid.sign, partial.orElse(null)));
  }

  private boolean mayBeat(Numbers column, BigDecimal best) {
    return NumberTotals.mayBeat(column, monoid.sign, best);
  }

  @Override
  @SuppressWarnings("NullableOptional")
  public @Nullable Optional<BigDecimal> limit(Frame frame) {
    return isLazy && NumberTotals.limit(unmasked(frame), monoid.sign) instanceof BigDecimal limit
        ? Optional.of(limit)
        : null;
  }

  private Numbers unmasked(Frame frame) {
    return frame.get(Arithmetic.unmasked(numbers));
  }

  @Override
  public int compare(Optional<BigDecimal> left, Optional<BigDecimal> right) {
    return left.isEmpty() || right.isEmpty()
        ? Boolean.compare(left.isPresent(), right.isPresent())
        : monoid.sign * Integer.signum(left.get().compareTo(right.get()));
  }

  @Override
  public int shiftsWith(int input) {
    return 1;
  }

  @Override
  public Optional<BigDecimal> shift(Optional<BigDecimal> partial, BigDecimal amount) {
    return partial.map(amount::add);
  }
}
