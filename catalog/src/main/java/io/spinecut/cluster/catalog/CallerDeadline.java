package io.spinecut.cluster.catalog;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Shortens one thread's waits for the catalog, for a caller who wants a reply by some time. */
public final class CallerDeadline {
  /** A call that is made at the last moment would otherwise fail on a sound catalog. */
  private static final long LEAST_NANOS = 2_000_000_000;

  private static final ScopedValue<Optional<Long>> NANOS = ScopedValue.newInstance();

  private CallerDeadline() {}

  /** A call that gives up fails with {@code CATALOG_UNAVAILABLE}, and may yet take effect. */
  public static void run(long deadlineNanos, Runnable work) {
    ScopedValue.where(NANOS, Optional.of(deadlineNanos)).run(work);
  }

  /** For a command so large that giving it up, to be sent again, would add to the load. */
  public static <T> T without(Supplier<T> work) {
    return ScopedValue.where(NANOS, Optional.empty()).call(work::get);
  }

  /** Whether this thread's next call could outlast its deadline. */
  public static boolean isNear() {
    return patience().filter(it -> it.toNanos() == LEAST_NANOS).isPresent();
  }

  /** How long this thread's next call may take, if it has a deadline. */
  static Optional<Duration> patience() {
    return NANOS
        .orElse(Optional.empty())
        .map(it -> Duration.ofNanos(Math.max(LEAST_NANOS, it - System.nanoTime())));
  }
}
