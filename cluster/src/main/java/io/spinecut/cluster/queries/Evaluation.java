package io.spinecut.cluster.queries;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.exchange.Pin;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import io.spinecut.cluster.scheduler.ClusterExecutor;
import io.spinecut.cluster.scheduler.Failures;
import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import io.spinecut.query.Query;
import io.spinecut.query.engine.Analysis;
import io.spinecut.query.engine.KeptOutputs;
import io.spinecut.query.engine.Trace;
import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.error.SpinecutException.Kind;
import io.spinecut.tree.spine.Manifest;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Computes one page of one query on its versions. It knows nothing of the ledger. */
final class Evaluation {
  /** A search reads all of a document's text, where other queries read a column or two. */
  private static final Duration SEARCH_SETBACK = Duration.ofSeconds(1);

  /** So that a quiet user passes a crowd's backlog on the workers. */
  private static final Duration HEAD_START = Duration.ofSeconds(30);

  private final Execution.Key key;
  private final Query query;
  private final boolean projects;
  private final Page page;
  private final QueryVersions versions;
  private final Method method;
  private final Shortcut shortcut;
  private final AtomicBoolean started = new AtomicBoolean();
  private final CompletableFuture<QueryOutcome> outcome = new CompletableFuture<>();
  private final CompletableFuture<Boolean> needsPin = new CompletableFuture<>();
  private final CompletableFuture<Boolean> pinned = new CompletableFuture<>();

  /** That of its versions, and then that of a projection if it reads one. */
  private final List<ClusterExecutor> executors = new CopyOnWriteArrayList<>();

  private volatile boolean analyzes;
  private volatile boolean passes;
  private volatile boolean hasExchanged;

  /** Gets a page, given a way to run the query and to learn that it is no longer wanted. */
  interface Method {
    Method DIRECT = (page, run, _) -> SiftedPages.get(page, run);

    Query.Result get(Page page, Function<Page, Query.Result> run, BooleanSupplier stopped);
  }

  /** May give the outcome without computing it. */
  interface Shortcut {
    Shortcut NONE = (_, compute, _) -> compute.given(null).outcome();

    QueryOutcome get(QueryVersions versions, Computation compute, BooleanSupplier stopped);
  }

  /** An outcome, and the {@link KeptOutputs} that it leaves. */
  record Computed(QueryOutcome outcome, ByteString outputs) {}

  interface Computation {
    /** With null in place of an earlier run's outputs, it leaves none either. */
    Computed given(@Nullable ByteString outputs);
  }

  Evaluation(
      Execution.Key key,
      Query query,
      boolean projects,
      Page page,
      QueryVersions versions,
      Method method,
      Shortcut shortcut) {
    this.shortcut = shortcut;
    this.method = method;
    this.key = key;
    this.query = query;
    this.projects = projects;
    this.page = page;
    this.versions = versions;
  }

  /** The same, not yet started. */
  Evaluation afresh() {
    return new Evaluation(key, query, projects, page, versions, method, shortcut)
        .analyzing(analyzes);
  }

  /** Says, before it starts, whether its outcome is to have an analysis. */
  Evaluation analyzing(boolean wanted) {
    analyzes = wanted;
    return this;
  }

  boolean reads(QueryVersions other) {
    return versions.hasFilesOf(other);
  }

  /** Does nothing the second time. */
  void start(Evaluator evaluator, Executor threads, Admission.Ticket ticket) {
    if (started.getAndSet(true) || outcome.isDone()) {
      return;
    }
    passes = ticket.leads();
    try {
      threads.execute(() -> run(evaluator));
    } catch (RejectedExecutionException e) {
      outcome.completeExceptionally(QueryService.shuttingDown());
    }
  }

  /**
   * An error is part of the outcome only if the version and the text decide it. Any other is
   * thrown, so that it is never recorded.
   */
  QueryOutcome join() {
    return outcome.join();
  }

  /** The query's ID is pinned to these versions. */
  void pinned() {
    pinned.complete(true);
  }

  private final class OwnPin implements Pin {
    @Override
    public void request() {
      needsPin.complete(true);
    }

    @Override
    public void await() {
      hasExchanged = true;
      request();
      var _ = CompletableFuture.anyOf(pinned, outcome).join();
    }
  }

  /** Empty if there is no outcome in time or before the pin, or if {@link #join} would throw. */
  Optional<QueryOutcome> await(Duration patience) {
    try {
      Object first =
          CompletableFuture.anyOf(outcome, needsPin).get(patience.toNanos(), TimeUnit.NANOSECONDS);
      return first instanceof QueryOutcome early ? Optional.of(early) : Optional.empty();
    } catch (ExecutionException | TimeoutException e) {
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw QueryService.shuttingDown();
    }
  }

  /** Whether {@link #join} would return or throw at once, after waiting up to this long. */
  boolean endsWithin(Duration patience) {
    try {
      var _ = Uninterruptibles.getUninterruptibly(outcome, patience);
      return true;
    } catch (ExecutionException | TimeoutException e) {
      return outcome.isDone();
    }
  }

  /** Cancels the tasks, unless they have all ended. */
  void stop() {
    if (!outcome.isDone()) {
      outcome.completeExceptionally(stopped());
      executors.forEach(it -> it.stop(stopped()));
    }
  }

  List<SuperstepStats> timeline() {
    return executors.reversed().stream().flatMap(it -> it.timeline().stream()).toList();
  }

  Work work() {
    Work work =
        executors.stream()
            .map(Work::of)
            .max(Comparator.comparingLong(Work::taskNanos))
            .orElse(Work.NONE);
    return outcome.state() == Future.State.SUCCESS && !outcome.resultNow().hasFailure()
        ? work
        : work.unfinished();
  }

  private void run(Evaluator evaluator) {
    try {
      outcome.complete(
          shortcut.get(versions, outputs -> compute(evaluator, outputs), outcome::isDone));
    } catch (OutOfMemoryError e) {
      outcome.completeExceptionally(
          new SpinecutException(Kind.OVERLOADED, "COORDINATOR_OUT_OF_MEMORY", e.toString()));
    } catch (RuntimeException | Error e) {
      outcome.completeExceptionally(e);
    }
  }

  private Evaluator.Opened open(Evaluator evaluator, String label, QueryVersions read) {
    Evaluator.Opened opened = evaluator.open(label, read);
    executors.add(opened.executor());
    opened.executor().chargeTo(key.user());
    Duration setback = query.searchesText() ? SEARCH_SETBACK : Duration.ZERO;
    opened.executor().yieldFor(passes ? setback.minus(HEAD_START) : setback);
    if (outcome.isDone()) {
      throw stopped();
    }
    return opened;
  }

  private Computed compute(Evaluator evaluator, @Nullable ByteString outputs) {
    Evaluator.Opened opened = open(evaluator, key.label(), versions);
    var projection =
        new ProjectionReader(
            projects ? opened.projections() : null,
            query,
            versions.own(),
            opened.layout(),
            build -> open(evaluator, key.label() + "/projection", QueryVersions.of(build)),
            outcome::isDone);
    KeptOutputs kept =
        outputs != null && opened.layout() instanceof Manifest manifest
            ? new KeptOutputs(manifest, versions.own().getUploadId(), outputs.toByteArray())
            : null;
    QueryOutcome answer = evaluate(kept == null ? query : query.reusing(kept), opened, projection);
    // A run that takes an earlier one's outputs says nothing of what its form costs.
    if (!answer.hasFailure() && (outputs == null || outputs.isEmpty())) {
      projection.noteAnswer(
          page,
          answer.getTimelineList(),
          hasExchanged,
          () -> evaluator.open(key.label() + "/trial", versions));
    }
    if (!answer.hasFailure() && projects && key.laterPage() == null) {
      evaluator.answered(query, page, versions.own(), projection.read());
    }
    return new Computed(
        answer, kept == null ? ByteString.EMPTY : ByteString.copyFrom(kept.toBytes()));
  }

  private QueryOutcome evaluate(Query asked, Evaluator.Opened opened, ProjectionReader projection) {
    Function<Page, Query.Result> run =
        each ->
            projection
                .run(each, new OwnPin())
                .orElseGet(() -> opened.run(asked, each, new OwnPin()));
    QueryOutcome.Builder built = QueryOutcome.newBuilder().setEngine(Outcomes.ENGINE);
    try {
      // A pattern that is applied to a parameter alone runs here, and not in a task.
      Supplier<Query.Result> answer =
          () ->
              Cancellation.computing(outcome::isDone, () -> method.get(page, run, outcome::isDone));
      Query.Result result;
      if (analyzes) {
        Trace trace = new Trace(this::cost);
        result = trace.during(answer);
        built.setAnalysis(AnalysisJson.encode(trace.analysis(), projection.describe()));
      } else {
        result = answer.get();
      }
      built
          .setAnswer(
              key.laterPage() == null
                  ? AnswerJson.encodeForLedger(result.answer())
                  : AnswerJson.encode(result.answer()))
          .setType(AnswerJson.type(result.answer()))
          .setColumnType(AnswerJson.columnType(result))
          .setRows(result.answer() instanceof Answer.Table table ? table.total() : 0)
          .addAllHints(result.hints())
          .addAllProjections(projection.read())
          .setSupersteps(result.supersteps())
          .setTiles(result.reading().tiles())
          .setSkippedTiles(result.reading().skippedTiles())
          .setBytesRead(result.reading().bytes())
          .setDiskBytes(result.reading().disk().bytes())
          .setDiskWaitNanos(result.reading().disk().waitedNanos());
    } catch (SpinecutException e) {
      if (e.kind() != Kind.INVALID) {
        throw e;
      }
      built.setFailure(Failures.encode(e));
    }
    return built.addAllTimeline(timeline()).build();
  }

  private Analysis.Cost cost() {
    List<SuperstepStats> timeline = timeline();
    return new Analysis.Cost(
        timeline.stream().mapToLong(SuperstepStats::getTasks).sum(),
        timeline.stream().mapToLong(SuperstepStats::getTaskNanos).sum(),
        timeline.stream().mapToLong(SuperstepStats::getSummaryBytes).sum());
  }

  private static SpinecutException stopped() {
    return SpinecutException.unavailable("QUERY_STOPPED", "this attempt at the query has ended");
  }
}
