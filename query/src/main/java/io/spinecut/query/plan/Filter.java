package io.spinecut.query.plan;

import java.util.List;

/** A mask that costs less on fewer rows. It is never asked about the same row twice. */
public final class Filter extends Operator<long[]> {
  /** Clears from the mask the rows that fail. */
  @FunctionalInterface
  public interface Body {
    void retain(Frame frame, long[] rows);
  }

  private final Body body;

  public Filter(String name, List<?> parameters, List<? extends Operator<?>> inputs, Body body) {
    super(Scope.CONSTANT, name, parameters, inputs);
    this.body = body;
  }

  public Body body() {
    return body;
  }

  @Override
  public long[] evaluate(Frame frame) {
    return frame.among(frame.scratch().all(), this);
  }
}
