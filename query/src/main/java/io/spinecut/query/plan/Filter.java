package io.spinecut.query.plan;

import java.util.List;
import java.util.function.Predicate;

/** A mask that costs less on fewer rows. It is never asked about the same row twice. */
public class Filter extends Operator<long[]> {
  /** Clears from the mask the rows that fail. */
  @FunctionalInterface
  public interface Body {
    void retain(Frame frame, long[] rows);
  }

  /** Tells from which of its inputs are empty that a filter passes nothing. */
  @FunctionalInterface
  public interface Bar {
    boolean holds(Predicate<Operator<long[]>> isEmpty);
  }

  private final Body body;
  private final Predicate<Frame> ruledOut;

  public Filter(String name, List<?> parameters, List<? extends Operator<?>> inputs, Body body) {
    this(Scope.CONSTANT, name, parameters, inputs, _ -> false, body);
  }

  /** A filter that can tell when it {@link #isRuledOut}. */
  public Filter(
      Scope scope,
      String name,
      List<?> parameters,
      List<? extends Operator<?>> inputs,
      Predicate<Frame> ruledOut,
      Body body) {
    super(scope, name, parameters, inputs);
    this.ruledOut = ruledOut;
    this.body = body;
  }

  /** A filter that its inputs may rule out, on some rows or on all. */
  public static Filter barred(
      Scope scope,
      String name,
      List<?> parameters,
      List<? extends Operator<?>> inputs,
      Bar bar,
      Body body) {
    return new Filter(
        scope, name, parameters, inputs, frame -> bar.holds(frame::isRuledOut), body) {
      @Override
      public boolean isNever(Frame frame) {
        return bar.holds(frame::isNever);
      }
    };
  }

  @Override
  public boolean isRuledOut(Frame frame) {
    return ruledOut.test(frame);
  }

  public Body body() {
    return body;
  }

  @Override
  public long[] evaluate(Frame frame) {
    return frame.isRuledOut(this)
        ? frame.scratch().none()
        : frame.among(frame.scratch().all(), this);
  }
}
