package io.spinecut.query.logical;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Bounds work on a syntax tree that a query can do without. Each visit by {@link Exprs} is one
 * step, so the bound holds for any code that walks or copies trees.
 */
public final class Walks {
  private static final int STEPS_BETWEEN_CHECKS = 1_024;

  private static final ScopedValue<Walks> CURRENT = ScopedValue.newInstance();
  private static final ScopedValue<BooleanSupplier> IS_STOPPED = ScopedValue.newInstance();

  private static final class Abandoned extends RuntimeException {
    private static final long serialVersionUID = 1;

    Abandoned() {
      super(null, null, false, false);
    }
  }

  private final long most;
  private long taken;

  private Walks(long most) {
    this.most = most;
  }

  /** Empty if the work takes more steps, or is stopped. */
  public static <T> Optional<T> within(long steps, Supplier<T> work) {
    try {
      return Optional.of(ScopedValue.where(CURRENT, new Walks(steps)).call(work::get));
    } catch (Abandoned _) {
      return Optional.empty();
    }
  }

  /** Whatever the work does {@link #within} a bound is given up once a condition holds. */
  public static <T> T until(BooleanSupplier isStopped, Supplier<T> work) {
    return ScopedValue.where(IS_STOPPED, isStopped).call(work::get);
  }

  static void step() {
    if (CURRENT.isBound()) {
      CURRENT.get().take();
    }
  }

  private void take() {
    if (taken++ % STEPS_BETWEEN_CHECKS == 0
        && (taken > most || IS_STOPPED.orElse(() -> false).getAsBoolean())) {
      throw new Abandoned();
    }
  }
}
