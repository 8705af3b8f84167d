package io.spinecut.cluster.queries;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.queries.Execution.Key;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.storage.Chore;
import io.spinecut.query.Query;
import io.spinecut.query.model.Page;
import io.spinecut.tree.SpinecutException;
import io.spinecut.tree.SpinecutException.Kind;
import java.time.Duration;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers queries, each ID at most once. A query is pinned to a version in the catalog's ledger,
 * run, and recorded there, and the caller sees only what the ledger then holds. So any number of
 * coordinators may run the same ID at once, and adopting a dead coordinator's query is no more than
 * running it.
 */
public final class QueryService implements AutoCloseable {
  /** {@code version} may be {@link Catalog#LATEST}; {@code limit} is the size of the first page. */
  public record Request(String document, long version, String text, int limit, Duration timeout) {}

  /** Hears how each of this coordinator's attempts ended. */
  public interface Observer {
    /** {@code code} is {@code OK} or an error's; {@code outcome} is there if one was computed. */
    void ended(String code, long nanos, @Nullable QueryOutcome outcome);
  }

  public static final Duration DEFAULT_TIMEOUT = Duration.ofHours(1);

  private static final Duration LEASE = Duration.ofSeconds(60);
  private static final Duration KEEP_ANSWER = Duration.ofHours(24);

  /** A renewal is also how a coordinator learns that another has cancelled or answered the ID. */
  private static final Duration RENEW_RUNNING = Duration.ofSeconds(1);

  /** Each is a catalog write, and a backlog of queries must not add to the load that made it. */
  private static final int RENEWALS_A_SECOND = 1;

  private static final Duration RENEW_QUEUED = Duration.ofSeconds(15);
  private static final Duration UPKEEP = Duration.ofMillis(50);
  private static final Logger LOG = LoggerFactory.getLogger(QueryService.class);

  private final Catalog catalog;
  private final Evaluator evaluator;
  private final Observer observer;
  private final Admission admission;
  private final ConcurrentHashMap<Key, Execution> executions = new ConcurrentHashMap<>();
  private final Cache<String, Version> latestSeen =
      Caffeine.newBuilder().maximumSize(1_000).build();

  /** Solving a skeleton is computation, which would hold up the virtual threads that serve HTTP. */
  private final ExecutorService drivers =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("query-", 0).factory());

  private final Chore upkeep;

  public QueryService(
      Catalog catalog, Evaluator evaluator, Observer observer, int mostRunning, int mostWaiting) {
    this.catalog = catalog;
    this.evaluator = evaluator;
    this.observer = observer;
    this.admission = new Admission(mostRunning, mostWaiting);
    this.upkeep = new Chore("query-upkeep", UPKEEP, UPKEEP, this::keepUp);
  }

  /** Runs the query, or joins it, and waits up to {@code wait}. A refused text uses up no ID. */
  public QueryState submit(String user, String id, Request request, Duration wait) {
    QueryEntry asked =
        QueryEntry.newBuilder()
            .setUser(user)
            .setId(id)
            .setDocument(request.document())
            .setRequestedVersion(request.version())
            .setText(request.text())
            .setOptions(Outcomes.options(request.limit()))
            .build();
    Key key = new Key(user, id, null);
    Execution known = executions.get(key);
    return known != null && asksTheSame(known.entry, asked)
        ? await(known, wait)
        : start(key, asked, () -> catalog.pin(asked, LEASE), request.timeout(), wait);
  }

  /** The query's state, adopting it if it is not running here. */
  public QueryState get(String user, String id, Duration wait) {
    Key key = new Key(user, id, null);
    Execution known = executions.get(key);
    if (known != null) {
      return await(known, wait);
    }
    QueryEntry entry =
        catalog
            .query(user, id)
            .orElseThrow(() ->
                new SpinecutException(
                    Kind.NOT_FOUND, "NO_SUCH_QUERY", "you have no query '" + id + "'"));
    return entry.getState() == QueryEntry.State.RUNNING
        ? start(key, entry, () -> catalog.pin(entry, LEASE), DEFAULT_TIMEOUT, wait)
        : Outcomes.shown(entry);
  }

  /** A page of a table. It is a function of the pinned version and text, so it is not recorded. */
  public QueryState page(String user, String id, Page page, Duration wait) {
    Key key = new Key(user, id, page);
    Execution known = executions.get(key);
    if (known != null) {
      return await(known, wait);
    }
    QueryState state = get(user, id, wait);
    QueryEntry entry = state.entry();
    if (!(state instanceof QueryState.Done done)
        || !done.outcome().getType().equals("table")
        || page.equals(Outcomes.firstPage(entry))) {
      return state;
    }
    return start(key, entry, () -> hold(entry), DEFAULT_TIMEOUT, wait);
  }

  /** Returns the entry as it then is: a query that has an answer keeps it. */
  public QueryEntry cancel(String user, String id) {
    QueryEntry entry = catalog.cancel(user, id);
    Execution known = executions.get(new Key(user, id, null));
    if (known != null) {
      end(known, () -> Outcomes.shown(entry));
    }
    return entry;
  }

  public int running() {
    return admission.running();
  }

  public int queued() {
    return admission.waiting();
  }

  private QueryState start(
      Key key, QueryEntry asked, Supplier<QueryEntry> pin, Duration timeout, Duration wait) {
    long startNanos = System.nanoTime();
    Query query = Query.parse(asked.getText());
    Page page = key.laterPage() != null ? key.laterPage() : Outcomes.firstPage(asked);
    Admission.Ticket ticket = admission.enter(key.user());
    boolean queued = !ticket.turn.isDone();
    Evaluation evaluation = null;
    boolean started = false;
    Execution execution;
    try {
      // The pin is a round of consensus, which the workers need not wait for. Their work is used
      // only if the pin then names the version that they read.
      Version guess = queued ? null : likelyVersion(asked);
      if (guess != null) {
        evaluation = new Evaluation(key, query, page, guess);
        evaluation.start(evaluator, drivers);
      }
      QueryEntry entry = pin.get();
      if (key.laterPage() == null && entry.getState() != QueryEntry.State.RUNNING) {
        return Outcomes.shown(entry);
      }
      if (!asked.hasVersion() && asked.getRequestedVersion() == Catalog.LATEST) {
        latestSeen.put(entry.getDocument(), entry.getVersion());
      }
      if (evaluation == null || !evaluation.reads(entry.getVersion())) {
        stop(evaluation);
        evaluation = new Evaluation(key, query, page, entry.getVersion());
      }
      Execution fresh = new Execution(key, entry, evaluation, ticket, timeout, startNanos);
      Execution rival = executions.putIfAbsent(key, fresh);
      execution = rival != null ? rival : fresh;
      if (rival == null) {
        var _ = ticket.turn.whenComplete((_, refusal) -> drive(fresh, refusal, queued));
        started = true;
      }
    } finally {
      if (!started) {
        stop(evaluation);
        admission.leave(ticket);
      }
    }
    return await(execution, wait);
  }

  private @Nullable Version likelyVersion(QueryEntry asked) {
    Version latest = asked.hasVersion() ? null : latestSeen.getIfPresent(asked.getDocument());
    long wanted = asked.getRequestedVersion();
    return latest != null && (wanted == Catalog.LATEST || wanted == latest.getNumber())
        ? latest
        : null;
  }

  private static void stop(@Nullable Evaluation evaluation) {
    if (evaluation != null) {
      evaluation.stop();
    }
  }

  /** Runs when the query's turn comes, and doesn't block. */
  private void drive(Execution execution, @Nullable Throwable refusal, boolean queued) {
    if (refusal != null) {
      fail(execution, RpcErrors.fromStatus(refusal));
      return;
    }
    long queuedNanos = queued ? System.nanoTime() - execution.startNanos : 0;
    execution.evaluation.start(evaluator, drivers);
    Thread.ofVirtual()
        .name("query")
        .start(() -> end(execution, () -> record(execution, queuedNanos)));
  }

  private QueryState.Done record(Execution execution, long queuedNanos) {
    QueryOutcome outcome =
        execution.evaluation.join().toBuilder()
            .setNanos(System.nanoTime() - execution.startNanos)
            .setQueuedNanos(queuedNanos)
            .build();
    Key key = execution.key;
    return key.laterPage() != null
        ? Outcomes.shown(execution.entry, outcome)
        : Outcomes.shown(
            catalog.record(key.user(), key.id(), Outcomes.encode(outcome), KEEP_ANSWER));
  }

  /** Ends the attempt with what {@code ending} returns or throws, unless it has ended already. */
  private void end(Execution execution, Supplier<QueryState.Done> ending) {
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
    admission.leave(execution.ticket);
    // The ledger can't tell of an attempt's own failure, so that stays here until it is collected.
    if (error == null || !(error.retryable() || error.kind() == Kind.INTERNAL)) {
      executions.remove(execution.key, execution);
    }
    boolean first =
        done != null
            ? execution.result.complete(done)
            : execution.result.completeExceptionally(error);
    if (first) {
      execution.evaluation.stop();
      report(execution, done, error);
    }
  }

  private void report(
      Execution execution, QueryState.@Nullable Done done, @Nullable SpinecutException error) {
    long nanos = execution.endedNanos - execution.startNanos;
    String code = error == null ? "OK" : error.code();
    observer.ended(code, nanos, done == null ? null : done.outcome());
    boolean bug = error != null && error.kind() == Kind.INTERNAL;
    (bug ? LOG.atError().setCause(error) : LOG.atInfo())
        .addKeyValue("query", execution.key.label())
        .addKeyValue("document", execution.entry.getDocument())
        .addKeyValue("version", execution.entry.getVersion().getNumber())
        .addKeyValue("outcome", code)
        .addKeyValue("millis", nanos / 1_000_000)
        .log("query ended");
  }

  private QueryState await(Execution execution, Duration wait) {
    try {
      return execution.await(wait);
    } catch (SpinecutException e) {
      executions.remove(execution.key, execution);
      throw e;
    }
  }

  /** Enforces deadlines, renews holds, and drops failures that nobody came for. */
  private void keepUp() {
    long now = System.nanoTime();
    Duration renewRunning =
        Duration.ofMillis(
            Math.clamp(
                1_000L * admission.running() / RENEWALS_A_SECOND,
                RENEW_RUNNING.toMillis(),
                RENEW_QUEUED.toMillis()));
    for (Execution execution : executions.values()) {
      Duration interval = execution.ticket.turn.isDone() ? renewRunning : RENEW_QUEUED;
      if (execution.result.isDone()) {
        if (now - execution.endedNanos > LEASE.toNanos()) {
          executions.remove(execution.key, execution);
        }
      } else if (now - execution.startNanos > execution.timeout.toNanos()) {
        String message = "the query took longer than " + execution.timeout.toMillis() + " ms";
        fail(execution, SpinecutException.unavailable("DEADLINE_EXCEEDED", message));
      } else if (execution.renewedNanos < now - interval.toNanos()) {
        execution.renewedNanos = Long.MAX_VALUE;
        Thread.ofVirtual().name("query-lease").start(() -> renew(execution));
      }
    }
  }

  private void renew(Execution execution) {
    try {
      if (execution.key.laterPage() != null) {
        hold(execution.entry);
        return;
      }
      QueryEntry entry = catalog.pin(execution.entry, LEASE);
      if (entry.getState() != QueryEntry.State.RUNNING) {
        end(execution, () -> Outcomes.shown(entry));
      }
    } catch (SpinecutException e) {
      if (!e.retryable()) {
        fail(execution, e);
      }
    } finally {
      execution.renewedNanos = System.nanoTime();
    }
  }

  private QueryEntry hold(QueryEntry entry) {
    return entry.toBuilder()
        .setVersion(catalog.resolve(entry.getDocument(), entry.getVersion().getNumber(), LEASE))
        .build();
  }

  private void fail(Execution execution, SpinecutException error) {
    end(
        execution,
        () -> {
          throw error;
        });
  }

  private static boolean asksTheSame(QueryEntry one, QueryEntry other) {
    return one.getDocument().equals(other.getDocument())
        && one.getRequestedVersion() == other.getRequestedVersion()
        && one.getText().equals(other.getText())
        && one.getOptions().equals(other.getOptions());
  }

  static SpinecutException shuttingDown() {
    return SpinecutException.unavailable("SHUTTING_DOWN", "this coordinator is stopping");
  }

  /** Running queries fail with a retryable error, so that their callers go elsewhere at once. */
  @Override
  public void close() {
    upkeep.close();
    executions.values().forEach(execution -> fail(execution, shuttingDown()));
    drivers.shutdown();
  }
}
