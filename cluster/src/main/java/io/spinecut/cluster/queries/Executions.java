package io.spinecut.cluster.queries;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.queries.Execution.Key;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.scheduler.Failures;
import io.spinecut.cluster.storage.PooledCaches;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.error.SpinecutException.Kind;
import io.spinecut.tree.memory.MemoryUse;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The attempts that this coordinator has under way, and how each of them ends. */
final class Executions {
  private static final Logger LOG = LoggerFactory.getLogger(QueryService.class);

  private static final int BYTES_BESIDE_A_PAGE = 1 << 10;

  private final Admission admission;
  private final Recorder recorder;
  private final QueryService.Observer observer;
  private final ConcurrentHashMap<Key, Execution> executions = new ConcurrentHashMap<>();

  /** Later pages aren't in the ledger, and one that ends between two polls must not start over. */
  private final Cache<Key, QueryState.Done> uncollected =
      PooledCaches.of(
          Caffeine.newBuilder()
              .executor(Runnable::run)
              .expireAfterWrite(Leases.LEASE)
              .maximumWeight(MemoryUse.UNCOLLECTED_PAGES.limit())
              .weigher((Key _, QueryState.Done page) ->
                  page.entry().getSerializedSize()
                      + page.outcome().getSerializedSize()
                      + BYTES_BESIDE_A_PAGE)
              .build());

  Executions(Admission admission, Recorder recorder, QueryService.Observer observer) {
    this.recorder = recorder;
    this.admission = admission;
    this.observer = observer;
  }

  @Nullable Execution get(Key key) {
    return executions.get(key);
  }

  /** Returns the attempt that has the key already, if there is one. */
  @Nullable Execution add(Execution fresh) {
    return executions.putIfAbsent(fresh.key, fresh);
  }

  Collection<Execution> all() {
    return executions.values();
  }

  void forget(Execution execution) {
    executions.remove(execution.key, execution);
  }

  /** A later page that has ended here, and that nobody has had yet. */
  QueryState.@Nullable Done collect(Key key) {
    return uncollected.asMap().remove(key);
  }

  QueryState await(Execution execution, Duration wait) {
    try {
      QueryState state = execution.await(wait);
      if (state instanceof QueryState.Done && execution.key.laterPage() != null) {
        uncollected.invalidate(execution.key);
      }
      return state;
    } catch (SpinecutException e) {
      forget(execution);
      if (e.kind() == Kind.INTERNAL && execution.key.laterPage() == null) {
        // A bug here may have waited to be collected while another coordinator answered.
        return recorder.recorded(execution.entry).orElseThrow(() -> e);
      }
      throw e;
    }
  }

  /** Ends the attempt with what {@code ending} returns or throws, unless it has ended already. */
  void end(Execution execution, Supplier<QueryState.Done> ending) {
    if (execution.result.isDone()) {
      return;
    }
    QueryState.Done done = null;
    SpinecutException error = null;
    try {
      done = ending.get();
    } catch (RuntimeException | Error e) {
      error = RpcErrors.fromStatus(e);
    }
    execution.endedNanos = System.nanoTime();
    admission.leave(execution.ticket, execution.evaluation.work());
    boolean isLater = execution.key.laterPage() != null;
    if (done != null && isLater && execution.key.storing() == null) {
      uncollected.put(execution.key, done);
    }
    // A failure that the ledger can't tell of stays here until it is collected.
    if (error == null || !(isLater || error.retryable() || error.kind() == Kind.INTERNAL)) {
      forget(execution);
    }
    boolean first =
        done != null
            ? execution.result.complete(done)
            : execution.result.completeExceptionally(error);
    if (first) {
      execution.evaluation.stop();
      report(
          execution.key, execution.entry, execution.endedNanos - execution.startNanos, done, error);
    }
  }

  /** Fails the attempt if no request for it has any time left. */
  void enforceDeadline(Execution execution) {
    if (!execution.result.isDone()) {
      execution
          .deadlines
          .endIfPassed(System.nanoTime())
          .ifPresent(timeout -> fail(execution, Leases.pastDeadline(timeout)));
    }
  }

  void fail(Execution execution, SpinecutException error) {
    end(
        execution,
        () -> {
          throw error;
        });
  }

  /** Shows a query that its pin has answered, and that therefore never was under way. */
  QueryState.Done answered(Key key, QueryEntry entry, QueryOutcome outcome, long startNanos) {
    long nanos = System.nanoTime() - startNanos;
    if (outcome.hasFailure()) {
      report(key, entry, nanos, null, Failures.decode(outcome.getFailure()));
    }
    QueryState.Done done = Outcomes.shown(entry, outcome);
    // The caller need not wait for the log.
    Thread.startVirtualThread(() -> report(key, entry, nanos, done, null));
    return done;
  }

  private void report(
      Key key,
      QueryEntry entry,
      long nanos,
      QueryState.@Nullable Done done,
      @Nullable SpinecutException error) {
    String code = error == null ? "OK" : error.code();
    observer.ended(code, nanos, done == null ? null : done.outcome());
    boolean bug = error != null && error.kind() == Kind.INTERNAL;
    if (!bug && key.user().equals(QueryService.REHEARSING_USER)) {
      return;
    }
    (bug ? LOG.atError().setCause(error) : LOG.atInfo())
        .addKeyValue("query", key.label())
        .addKeyValue("document", entry.getDocument())
        .addKeyValue("version", entry.getVersion().getNumber())
        .addKeyValue("outcome", code)
        .addKeyValue("millis", nanos / 1_000_000)
        .log("query ended");
  }
}
