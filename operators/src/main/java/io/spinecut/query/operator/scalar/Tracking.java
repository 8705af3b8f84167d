package io.spinecut.query.operator.scalar;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Numbers that rise with those that they are computed from, as a year does with the time. So the
 * range of the source can rule out a comparison of these.
 */
public final class Tracking extends SummarizedNumbers {
  private final Operator<Numbers> numbers;
  private final Operator<Numbers> source;
  private final UnaryOperator<BigDecimal> least;
  private final UnaryOperator<BigDecimal> greatest;

  private Tracking(
      String how,
      Operator<Numbers> numbers,
      Operator<Numbers> source,
      UnaryOperator<BigDecimal> least,
      UnaryOperator<BigDecimal> greatest) {
    super("tracking", List.of(how), List.of(numbers, source));
    this.numbers = numbers;
    this.source = source;
    this.least = least;
    this.greatest = greatest;
  }

  /**
   * The same numbers. Wherever they are valid, so must their source be.
   *
   * @param how tells the pairs of functions apart
   * @param least bounds the source where a number is at least the one given
   * @param greatest bounds it where a number is at most the one given
   */
  public static Operator<Numbers> of(
      String how,
      Operator<Numbers> numbers,
      Operator<Numbers> source,
      UnaryOperator<BigDecimal> least,
      UnaryOperator<BigDecimal> greatest) {
    return source instanceof SummarizedNumbers && source.scope() == Scope.DOCUMENT
        ? new Tracking(how, numbers, source, least, greatest)
        : numbers;
  }

  /** For numbers that differ from their source by no more than so much. */
  public static Operator<Numbers> within(
      long reach, Operator<Numbers> numbers, Operator<Numbers> source) {
    BigDecimal most = BigDecimal.valueOf(reach);
    return of("within " + reach, numbers, source, it -> it.subtract(most), it -> it.add(most));
  }

  @Override
  public Numbers evaluate(Frame frame) {
    return frame.get(numbers);
  }

  @Override
  public Support support() {
    return Support.within(0);
  }

  @Override
  boolean mayCompare(Frame frame, Relation relation, BigDecimal mark) {
    return mayFollow(frame, source, relation, least.apply(mark), greatest.apply(mark));
  }
}
