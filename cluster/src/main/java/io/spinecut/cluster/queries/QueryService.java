package io.spinecut.cluster.queries;

import io.spinecut.cluster.catalog.CallerDeadline;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.queries.Execution.Key;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import io.spinecut.cluster.results.StoredResults;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.scheduler.RightOfWay;
import io.spinecut.query.Query;
import io.spinecut.query.model.Page;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.error.SpinecutException.Kind;
import io.spinecut.tree.memory.MemoryUse;
import io.spinecut.tree.memory.Room;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers queries, each ID at most once. A query is pinned to a version in the catalog's ledger,
 * run, and recorded there, and the caller sees only what the ledger then holds. So any number of
 * coordinators may run the same ID at once, and adopting a dead coordinator's query is no more than
 * running it. {@link Rivals} spares the workers the double work. A short query is pinned and
 * recorded at once: see {@link Speculation}.
 */
public final class QueryService implements AutoCloseable {
  /**
   * @param version may be {@link Conventions#LATEST}
   * @param asOf the time whose versions count as the latest, in epoch milliseconds
   * @param limit the size of the first page
   * @param storing has a table that takes long stored by the run that gives its first page
   * @param reuse whether the answer may be that of an equal query
   * @param projections whether it may read any
   * @param bytes what it took as it was sent, or 0 if that is unknown
   * @param visible globs of the documents that the caller may read, or empty for all
   * @param tokenId of the token whose revocation cancels the query, or empty for none
   * @param analyze whether the outcome tells what each clause took. It is then never reused
   */
  public record Request(
      String document,
      long version,
      OptionalLong asOf,
      String text,
      Parameters parameters,
      int limit,
      Duration timeout,
      @Nullable Storing storing,
      boolean hold,
      boolean reuse,
      boolean projections,
      long bytes,
      String visible,
      String tokenId,
      boolean analyze) {
    Request withLimit(int rows) {
      return new Request(
          document,
          version,
          asOf,
          text,
          parameters,
          rows,
          timeout,
          storing,
          hold,
          reuse,
          projections,
          bytes,
          visible,
          tokenId,
          analyze);
    }
  }

  /** Hears how each of this coordinator's attempts ended. */
  public interface Observer {
    /** {@code code} is {@code OK} or an error's; {@code outcome} is there if one was computed. */
    void ended(String code, long nanos, @Nullable QueryOutcome outcome);
  }

  /** The warm-up's, whose queries are not logged. No token can have this name. */
  public static final String REHEARSING_USER = "warm up";

  /** That of guesses and trials, whose queries give way to all others. Nor can one have this. */
  public static final String PROJECTING_USER = "(projections)";

  /** Whether the work is that, or the build of a projection that somebody needs. */
  public static boolean isProjecting(String user) {
    return user.equals(PROJECTING_USER) || user.equals(RightOfWay.BUILDING_USER);
  }

  public static final Duration DEFAULT_TIMEOUT = Duration.ofHours(1);

  /** Larger parameters and an answer might not fit in one command to the catalog. */
  private static final int MOST_SPECULATED_OPTION_BYTES = 64 << 10;

  /** Of the queries that run or wait. The catalog's log and every worker get them whole. */
  private static final long MOST_ADMITTED_BYTES = MemoryUse.ADMITTED_QUERIES.limit();

  /** A query that waits no longer for its turn costs the catalog nothing until then. */
  private static final Duration LONGEST_UNPINNED = Duration.ofSeconds(1);

  private final Catalog catalog;
  private final Evaluator evaluator;
  private final Admission admission;
  private final Recorder recorder;
  private final Executions executions;
  private final Speculation speculation;
  private final Leases leases;
  private final @Nullable Reuse reuse;

  /** Solving a skeleton is computation, which would hold up the virtual threads that serve HTTP. */
  private final ExecutorService drivers =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("query-", 0).factory());

  private final Planning planning =
      new Planning(drivers, Runtime.getRuntime().availableProcessors());

  /** One that reuses nothing. */
  public QueryService(
      Catalog catalog, Evaluator evaluator, Observer observer, int mostRunning, int mostWaiting) {
    this(catalog, evaluator, observer, mostRunning, mostWaiting, null);
  }

  public QueryService(
      Catalog catalog,
      Evaluator evaluator,
      Observer observer,
      int mostRunning,
      int mostWaiting,
      @Nullable Reuse reuse) {
    this.reuse = reuse;
    this.catalog = catalog;
    this.evaluator = evaluator;
    this.admission = new Admission(mostRunning, mostWaiting, MOST_ADMITTED_BYTES, System::nanoTime);
    this.recorder = new Recorder(catalog);
    this.executions = new Executions(admission, recorder, observer);
    this.speculation = new Speculation(catalog);
    this.leases = new Leases(catalog, admission, executions);
  }

  /**
   * Counts a request that is on its way to {@link #submit}, or throws if that would have no room
   * for it. It never waits.
   */
  public Room.Place expect(String user, String id, long bytes) {
    boolean joins = executions.get(new Key(user, id, null)) != null;
    return joins ? () -> {} : admission.expect(user, bytes);
  }

  /** Runs the query, or joins it, and waits up to {@code wait}. A refused text uses up no ID. */
  public QueryState submit(String user, String id, Request request, Duration wait) {
    QueryEntry undated =
        QueryEntry.newBuilder()
            .setUser(user)
            .setId(id)
            .setDocument(request.document())
            .setRequestedVersion(request.version())
            .setText(request.text())
            .setVisible(request.visible())
            .setTokenId(request.tokenId())
            .setOptions(Outcomes.options(request.limit(), request.parameters()))
            .build();
    QueryEntry dated = Outcomes.asOf(undated, request.asOf());
    QueryEntry routed = request.projections() ? dated : Outcomes.sourceOnly(dated);
    QueryEntry asked = request.analyze() ? Outcomes.analyzed(routed) : routed;
    Key key = new Key(user, id, null);
    Execution known = executions.get(key);
    if (known != null && asksTheSame(known.entry, asked)) {
      long now = System.nanoTime();
      if (!known.deadlines.endedBefore(known.deadlines.of(request.timeout(), now))) {
        return join(known, request.timeout(), now, wait);
      }
      executions.forget(known);
    }
    return begin(key, asked, request, wait);
  }

  /** The size of the first page that a known ID is pinned to. */
  Optional<Integer> limitOf(String user, String id) {
    return catalog.query(user, id).map(entry -> Outcomes.firstPage(entry).limit());
  }

  /** The query's state, adopting it if it is not running here. */
  public QueryState get(String user, String id, Duration wait) {
    Key key = new Key(user, id, null);
    Execution known = executions.get(key);
    if (known != null) {
      return executions.await(known, wait);
    }
    QueryEntry entry = catalog.query(user, id).orElseThrow(() -> noSuchQuery(id));
    return entry.getState() == QueryEntry.State.RUNNING
        ? adopt(key, entry, () -> catalog.renew(entry, Leases.PIN_LEASE), wait)
        : Outcomes.shown(entry);
  }

  /** Computes a later page of a finished table. It is a function of the entry, so not recorded. */
  QueryState page(QueryEntry entry, Page page, Duration wait) {
    var key = new Key(entry.getUser(), entry.getId(), page);
    return unlessExpired(entry, () -> join(key, entry, () -> leases.hold(entry), wait));
  }

  /**
   * For work on a past query that records nothing. A purge may expire the query meanwhile, and the
   * work's answer or error would then show what it has erased.
   */
  <T> T unlessExpired(QueryEntry entry, Supplier<T> work) {
    try {
      return work.get();
    } finally {
      var _ = unexpired(entry.getUser(), entry.getId());
    }
  }

  /** Refuses one that is unknown or has expired. */
  QueryEntry unexpired(String user, String id) {
    QueryEntry entry = catalog.query(user, id).orElseThrow(() -> noSuchQuery(id));
    if (entry.getState() == QueryEntry.State.EXPIRED) {
      var _ = Outcomes.shown(entry);
    }
    return entry;
  }

  /** Stores every row of a finished table. */
  QueryState store(QueryEntry entry, Storing storing, Duration wait) {
    return join(keyOf(entry, storing), entry, () -> leases.hold(entry, storing), wait);
  }

  void stopStoring(QueryEntry entry, Storing storing) {
    Execution known = executions.get(keyOf(entry, storing));
    if (known != null) {
      executions.fail(known, StoredResults.deletedMeanwhile());
      executions.forget(known);
    }
  }

  private static Key keyOf(QueryEntry entry, Storing storing) {
    return new Key(entry.getUser(), entry.getId(), new Page(0, 0), storing);
  }

  /** When this request's time is up, the attempt goes on only if another's is not. */
  private QueryState join(Execution attempt, Duration timeout, long startNanos, Duration wait) {
    long deadline = attempt.deadlines.of(timeout, startNanos);
    Duration left = Duration.ofNanos(deadline - System.nanoTime());
    QueryState state = executions.await(attempt, Collections.min(List.of(wait, left)));
    if (state instanceof QueryState.Running && left.compareTo(wait) <= 0) {
      executions.enforceDeadline(attempt);
      attempt.deadlines.told(timeout, deadline);
      if (executions.await(attempt, Duration.ZERO) instanceof QueryState.Done justInTime) {
        return justInTime;
      }
      throw Leases.pastDeadline(timeout);
    }
    return state;
  }

  private QueryState join(Key key, QueryEntry entry, Supplier<QueryEntry> hold, Duration wait) {
    Execution known = executions.get(key);
    if (known != null) {
      return executions.await(known, wait);
    }
    QueryState ended = executions.collect(key);
    return ended != null ? ended : adopt(key, entry, hold, wait);
  }

  /** Whether no coordinator works on a listed query that has no answer. A request resumes it. */
  public static boolean isUnattended(QueryEntry listed) {
    return listed.hasLeaseLeftMillis()
        && listed.getLeaseLeftMillis() < Leases.PIN_LEASE.minus(Leases.UNATTENDED_AFTER).toMillis();
  }

  public static SpinecutException noSuchQuery(String id) {
    return new SpinecutException(Kind.NOT_FOUND, "NO_SUCH_QUERY", "you have no query '" + id + "'");
  }

  /**
   * Waits its turn like any query, but has no ID. The caller has just held the version.
   *
   * @param abandoned is polled on the caller's thread; if it says so, the query stops
   */
  public Query.Result answerUnrecorded(
      String user, Version version, Query query, Page page, BooleanSupplier abandoned) {
    boolean needsOwnName = query.namesDocuments() && query.documentNames().isEmpty();
    var versions = new QueryVersions(version, needsOwnName ? List.of(version) : List.of());
    return answerUnrecorded(user, versions, query, page, abandoned);
  }

  /** The same for a query that may name other documents. */
  public Query.Result answerUnrecorded(
      String user, QueryVersions versions, Query query, Page page, BooleanSupplier abandoned) {
    var kind = new QueryCosts.Kind(versions.own().getDocument(), query.text().hashCode());
    Admission.Ticket ticket = admission.enter(user, 0, kind);
    Unrecorded unrecorded = new Unrecorded(catalog, versions, abandoned);
    try {
      return unrecorded.answer(user, ticket, evaluator, drivers, query, page);
    } finally {
      admission.leave(ticket, unrecorded.work());
    }
  }

  /** Returns the entry as it then is: a query that has an answer keeps it. */
  public QueryEntry cancel(String user, String id) {
    QueryEntry entry = catalog.cancel(user, id);
    Execution known = executions.get(new Key(user, id, null));
    if (known != null) {
      executions.end(known, () -> Outcomes.shown(entry));
    }
    return entry;
  }

  /** Has queries start on the versions that are the latest now, and returns those that are new. */
  public List<Version> expectLatest() {
    return speculation.catchUp();
  }

  public int running() {
    return admission.running();
  }

  public int queued() {
    return admission.waiting();
  }

  /** Keeps a finished query's versions for its later pages, unless they are gone. */
  public void hold(QueryEntry entry) {
    try {
      if (entry.getState() == QueryEntry.State.DONE) {
        leases.renewForRows(entry);
      }
    } catch (SpinecutException e) {
      if (e.kind() != SpinecutException.Kind.NOT_FOUND) {
        throw e;
      }
    }
  }

  /** For a text that is not to be run under an ID. It waits its turn among other users'. */
  public Query plan(String user, String text, Parameters parameters) {
    return planning.plan(user, text, parameters, () -> {});
  }

  /** A query that this coordinator has not seen, which may be new. */
  private QueryState begin(Key key, QueryEntry asked, Request request, Duration wait) {
    return admit(key, asked, request.bytes(), start -> begin(start, asked, request, wait));
  }

  private QueryState begin(Start start, QueryEntry unnamed, Request request, Duration wait) {
    Query query = start.query;
    boolean holdsRows = (request.storing() != null || request.hold()) && !query.givesScalar();
    QueryEntry asked = NamedDocuments.addTo(unnamed, query);
    Duration timeout = request.timeout();
    boolean needsAllRows = request.storing() != null && !query.givesScalar();
    Evaluation.Shortcut reusing =
        reuse != null && request.reuse() && !request.analyze()
            ? reuse.shortcut(asked, start.key.label(), needsAllRows)
            : Evaluation.Shortcut.NONE;
    start.shortcut = holdsRows ? leases.holdingForRows(asked.getUser(), reusing) : reusing;
    start.awaitTurn(start.leftOf(Collections.min(List.of(LONGEST_UNPINNED, timeout, wait))));
    checkWanted(start.ticket);
    Duration patience = Collections.min(List.of(Speculation.LONGEST, timeout, wait));
    Speculation.Early early =
        speculation
            .guess(asked)
            .filter(_ -> asked.getOptions().size() <= MOST_SPECULATED_OPTION_BYTES)
            .flatMap(version -> start.tryOn(version, patience))
            .orElse(null);
    Speculation.Pinned pinned =
        speculation.pin(asked, early, holdsRows ? Leases.UNTIL_ROWS_ARE_WANTED : Duration.ZERO);
    return early != null && pinned.recorded()
        ? executions.answered(start.key, pinned.entry(), early.outcome(), start.nanos)
        : start.run(pinned.entry(), request.storing(), timeout, wait);
  }

  /**
   * A query that is pinned already, or a later page. {@code hold} keeps its version. The ledger
   * doesn't say whether its author allowed reuse, so there is none.
   */
  private QueryState adopt(Key key, QueryEntry entry, Supplier<QueryEntry> hold, Duration wait) {
    return admit(
        key, entry, 0, start -> start.run(hold.get(), key.storing(), DEFAULT_TIMEOUT, wait));
  }

  /**
   * Takes a place before it plans, so that what overload sheds is never planned. Another release
   * may have accepted a text that this one refuses, and then the ledger decides.
   */
  private QueryState admit(Key key, QueryEntry asked, long bytes, Function<Start, QueryState> run) {
    long nanos = System.nanoTime();
    var kind = new QueryCosts.Kind(asked.getDocument(), asked.getText().hashCode());
    var ticket = admission.enter(key.user(), Math.max(bytes, asked.getSerializedSize()), kind);
    Query query;
    try {
      query =
          planning.plan(
              key.user(), asked.getText(), Outcomes.parameters(asked), () -> checkWanted(ticket));
    } catch (RuntimeException | Error e) {
      admission.leave(ticket, Work.NONE.unfinished());
      SpinecutException refusal = RpcErrors.fromStatus(e);
      if (refusal.kind() != Kind.INVALID || key.laterPage() != null) {
        throw refusal;
      }
      return catalog
          .query(key.user(), key.id())
          .filter(known -> asksTheSame(known, asked))
          .map(known -> recorder.refuse(known, refusal))
          .orElseThrow(() -> refusal);
    }
    try (Start start = new Start(key, asked, query, ticket, nanos)) {
      checkWanted(ticket);
      return run.apply(start);
    }
  }

  /**
   * Throws if a query that has yet to be pinned has lost its place. Under overload it also throws
   * once the pin could take it past its caller's deadline, since a late reply may find him gone.
   */
  private void checkWanted(Admission.Ticket ticket) {
    ticket.checkKept();
    if (CallerDeadline.isNear() && admission.isOverloaded()) {
      throw Admission.full("queries waiting");
    }
  }

  /** A query's place and its early work, which are given back unless an execution takes them. */
  private final class Start implements AutoCloseable {
    final long nanos;
    final Key key;
    final Query query;
    Evaluation.Shortcut shortcut = Evaluation.Shortcut.NONE;
    private final Page page;
    private final boolean projects;
    private final boolean analyzes;
    private final Admission.Ticket ticket;
    private @Nullable Evaluation evaluation;
    private boolean taken;

    Start(Key key, QueryEntry asked, Query query, Admission.Ticket ticket, long nanos) {
      this.key = key;
      this.query = query;
      this.ticket = ticket;
      this.nanos = nanos;
      projects = Outcomes.allowsProjections(asked);
      analyzes = key.laterPage() == null && Outcomes.wantsAnalysis(asked);
      page = key.laterPage() != null ? key.laterPage() : Outcomes.firstPage(asked);
    }

    Duration leftOf(Duration time) {
      return time.minusNanos(System.nanoTime() - nanos);
    }

    /** Throws if the query loses its place in line meanwhile. */
    void awaitTurn(Duration patience) {
      try {
        var _ = ticket.turn.get(patience.toNanos(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException e) {
        // It waits on once it is pinned.
      } catch (ExecutionException e) {
        throw RpcErrors.fromStatus(e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw shuttingDown();
      }
    }

    /** Begins on a version that is only a guess, unless the query must wait for its turn. */
    Optional<Speculation.Early> tryOn(QueryVersions guess, Duration patience) {
      if (ticket.turn.state() != Future.State.SUCCESS) {
        return Optional.empty();
      }
      Evaluation early = evaluate(guess);
      early.start(evaluator, drivers, ticket);
      return early
          .await(patience)
          .map(outcome -> timed(outcome, nanos, ticket))
          .map(outcome -> new Speculation.Early(guess, outcome));
    }

    /** Keeps the work so far only if it reads this version. */
    private Evaluation evaluate(QueryVersions versions) {
      if (evaluation == null || !evaluation.reads(versions)) {
        stop(evaluation);
        evaluation =
            new Evaluation(key, query, projects, page, versions, Evaluation.Method.DIRECT, shortcut)
                .analyzing(analyzes);
      }
      return evaluation;
    }

    /** No row is stored before the pin, so the work so far is of no use. */
    private Evaluation evaluate(QueryEntry pinned, Storing storing) {
      stop(evaluation);
      Evaluation.Method method =
          key.laterPage() == null
              ? (first, run, stopped) -> storing.firstPage(pinned, first, run, stopped)
              : (_, run, stopped) -> storing.later(pinned, run, stopped);
      evaluation =
          new Evaluation(key, query, projects, page, QueryVersions.of(pinned), method, shortcut)
              .analyzing(analyzes);
      return evaluation;
    }

    QueryState run(QueryEntry entry, @Nullable Storing storing, Duration timeout, Duration wait) {
      if (key.laterPage() == null && entry.getState() != QueryEntry.State.RUNNING) {
        return Outcomes.shown(entry);
      }
      Evaluation work =
          storing == null || query.givesScalar()
              ? evaluate(QueryVersions.of(entry))
              : evaluate(entry, storing);
      Execution fresh = new Execution(key, entry, work, ticket, timeout, nanos);
      Execution rival = executions.add(fresh);
      Duration left = leftOf(wait);
      if (rival != null) {
        close();
        return join(rival, timeout, nanos, left);
      }
      taken = true;
      var _ =
          ticket.eviction.whenComplete(
              (_, why) -> executions.fail(fresh, RpcErrors.fromStatus(why)));
      var _ = ticket.turn.whenComplete((_, refusal) -> drive(fresh, refusal));
      return join(fresh, timeout, nanos, left);
    }

    @Override
    public void close() {
      if (!taken) {
        stop(evaluation);
        admission.leave(ticket, evaluation == null ? Work.NONE.unfinished() : evaluation.work());
      }
    }
  }

  private static void stop(@Nullable Evaluation evaluation) {
    if (evaluation != null) {
      evaluation.stop();
    }
  }

  /** Runs when the query's turn comes, and doesn't block. */
  private void drive(Execution execution, @Nullable Throwable refusal) {
    if (refusal != null) {
      executions.fail(execution, RpcErrors.fromStatus(refusal));
      return;
    }
    start(execution);
    Thread.ofVirtual()
        .name("query")
        .start(() -> executions.end(execution, () -> record(execution)));
  }

  private void start(Execution execution) {
    execution.evaluation.pinned();
    execution.evaluation.start(evaluator, drivers, execution.ticket);
  }

  private QueryOutcome outcomeOf(Execution execution) {
    return reuse == null || execution.evaluation.endsWithin(Reuse.RENEW)
        ? execution.evaluation.join()
        : new Rivals(reuse.homes, execution).watch(() -> resume(execution));
  }

  /** An execution that has ended is not started. */
  private void resume(Execution execution) {
    leases.renew(execution);
    if (execution.key.storing() instanceof Storing storing && storing.isDone(execution.entry)) {
      executions.end(
          execution, () -> Outcomes.shown(execution.entry, QueryOutcome.getDefaultInstance()));
    }
    start(execution);
  }

  private static QueryOutcome timed(
      QueryOutcome outcome, long startNanos, Admission.Ticket ticket) {
    return outcome.toBuilder()
        .setNanos(System.nanoTime() - startNanos)
        .setQueuedNanos(ticket.queuedNanos())
        .build();
  }

  private QueryState.Done record(Execution execution) {
    Supplier<QueryOutcome> attempt =
        () -> timed(outcomeOf(execution), execution.startNanos, execution.ticket);
    return execution.key.laterPage() != null
        ? recorder.laterPage(execution.entry, attempt)
        : recorder.firstPage(execution.entry, attempt);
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
    leases.close();
    executions.all().forEach(execution -> executions.fail(execution, shuttingDown()));
    drivers.shutdown();
  }
}
