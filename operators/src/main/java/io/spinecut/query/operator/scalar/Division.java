package io.spinecut.query.operator.scalar;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.BinaryOperator;

/** A rounded quotient. One by a literal, such as milliseconds by 1000, has its dividend's range. */
final class Division extends SummarizedNumbers {
  private static final Support BOTH = Support.within(0, 1);

  /** Rounding keeps at least so many digits, or the whole ones. */
  private static final int EXACT_DIGITS = 9;

  private final Operator<Numbers> dividend;
  private final Operator<Numbers> divisor;
  private final BinaryOperator<Numbers> body;

  Division(
      String name,
      Operator<Numbers> dividend,
      Operator<Numbers> divisor,
      BinaryOperator<Numbers> body) {
    super(name, List.of(), List.of(dividend, divisor));
    this.dividend = dividend;
    this.divisor = divisor;
    this.body = body;
  }

  @Override
  public Numbers evaluate(Frame frame) {
    return body.apply(frame.get(dividend), frame.get(divisor));
  }

  @Override
  public Support support() {
    return BOTH;
  }

  @Override
  boolean mayCompare(Frame frame, Relation relation, BigDecimal mark) {
    if (!(Arithmetic.literal(divisor) instanceof Constant<BigDecimal> literal)
        || literal.in(frame).signum() <= 0) {
      return true;
    }
    BigDecimal factor = literal.in(frame);
    BigDecimal slack = mark.abs().movePointLeft(EXACT_DIGITS).add(BigDecimal.ONE);
    return mayFollow(
        frame,
        dividend,
        relation,
        mark.subtract(slack).multiply(factor),
        mark.add(slack).multiply(factor));
  }
}
