package io.spinecut.client;

import java.time.Duration;
import java.util.function.Supplier;

/** Keeps work on the cluster from committing after its caller has left it. */
final class CallingOff {
  static final Duration PATIENCE = Duration.ofSeconds(10);

  private CallingOff() {}

  /** Calls the work off if its thread is interrupted, or if the caller's own code throws. */
  static <T> T ifAbandoned(Supplier<T> work, Runnable callOff) {
    try {
      return work.get();
    } catch (RuntimeException e) {
      boolean wasInterrupted = Thread.interrupted();
      try {
        if (wasInterrupted || !(e instanceof ApiException)) {
          callOff.run();
        }
      } catch (ApiException notCalledOff) {
        e.addSuppressed(notCalledOff);
      } finally {
        if (wasInterrupted) {
          Thread.currentThread().interrupt();
        }
      }
      throw e;
    }
  }

  /** Ends every request that names the upload. */
  static void abort(Transport transport, String upload) {
    var _ =
        new TicketedCall(
                transport.withPatience(PATIENCE),
                new Request("DELETE", "uploads", upload),
                PATIENCE)
            .run();
  }
}
