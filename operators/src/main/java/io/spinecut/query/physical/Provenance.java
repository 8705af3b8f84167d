package io.spinecut.query.physical;

import java.util.IdentityHashMap;
import java.util.function.Supplier;

/**
 * Which expression of a query each operator was made for. Only {@code explain} records this, in a
 * plan of its own, so the plans that are kept and shared have none of it.
 */
public final class Provenance {
  /** The position of an operator that was made for no one expression. */
  public static final int NOWHERE = -1;

  private static final ScopedValue<Provenance> CURRENT = ScopedValue.newInstance();

  private final IdentityHashMap<Operator<?>, Integer> positions = new IdentityHashMap<>();
  private int position = NOWHERE;

  /** Runs a planner on this thread, and notes the operators that it makes. */
  public <T> T during(Supplier<T> planner) {
    return ScopedValue.where(CURRENT, this).call(planner::get);
  }

  /** The same work for another thread, while this one waits. */
  public static <T> Supplier<T> carried(Supplier<T> work) {
    if (!isRecording()) {
      return work;
    }
    Provenance provenance = CURRENT.get();
    return () -> provenance.during(work);
  }

  public static boolean isRecording() {
    return CURRENT.isBound();
  }

  /** Operators are now made for the expression at this position of the logical plan. */
  public static void moveTo(int position) {
    if (isRecording()) {
      CURRENT.get().position = position;
    }
  }

  static void note(Operator<?> made) {
    if (isRecording()) {
      Provenance provenance = CURRENT.get();
      provenance.positions.put(made, provenance.position);
    }
  }

  public int positionOf(Operator<?> operator) {
    return positions.getOrDefault(operator, NOWHERE);
  }
}
