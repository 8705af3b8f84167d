package io.spinecut.cluster.api;

import com.google.common.base.Throwables;
import io.javalin.http.Context;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.security.Tokens;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.time.Duration;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a client from carrying a request that exhausts the heap from one coordinator to the next.
 * The first time, any request may have been hit by another's fault, so it is noted in the catalog
 * and may be repeated. The second time its error is final.
 */
public final class HeapStrikes {
  private static final Logger LOG = LoggerFactory.getLogger(HeapStrikes.class);

  /** The second try may work for hours before it comes to the same point. */
  private static final Duration REMEMBERED = Duration.ofHours(12);

  /** Errors within this time come of one exhaustion, as when several wait for the same work. */
  private static final Duration ONE_EXHAUSTION = Duration.ofSeconds(10);

  private final Catalog catalog;
  private String exhaustion = "";
  private long begunNanos;

  public HeapStrikes(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Call it once all routes are added. */
  public void watch(Routes routes) {
    routes.all().stream()
        .map(Routes.Route::method)
        .distinct()
        .forEach(method -> routes.wrap(method, this::around));
  }

  private Routes.Handler around(Routes.Handler handler) {
    return (context, caller) -> {
      try {
        handler.handle(context, caller);
      } catch (RuntimeException | Error e) {
        if (Throwables.getCausalChain(e).stream().noneMatch(OutOfMemoryError.class::isInstance)) {
          throw e;
        }
        LOG.warn("{} {} has run out of heap", context.method(), context.endpoint().path, e);
        throw isFirstStrike(context, caller.user()) ? Heap.full() : tooLarge();
      }
    };
  }

  /** A strike is a lease on the request's name, which one exhaustion holds. */
  private boolean isFirstStrike(Context context, String user) {
    String request =
        String.join(
            "\n",
            user,
            context.method().name(),
            context.path(),
            String.valueOf(context.header("Idempotency-Key")));
    return catalog.acquireLease("heap-" + Tokens.hash(request), exhaustion(), REMEMBERED);
  }

  private synchronized String exhaustion() {
    if (exhaustion.isEmpty() || System.nanoTime() - begunNanos > ONE_EXHAUSTION.toNanos()) {
      exhaustion = UUID.randomUUID().toString();
      begunNanos = System.nanoTime();
    }
    return exhaustion;
  }

  private static SpinecutException tooLarge() {
    return SpinecutException.invalid(
        "COORDINATOR_OUT_OF_MEMORY",
        "this request has twice exhausted a coordinator's heap, of %d MB here; raise that heap"
            .formatted(Runtime.getRuntime().maxMemory() >> 20));
  }
}
