package io.spinecut.cluster.queries;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Channel;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.exchange.Pin;
import io.spinecut.cluster.queries.proto.AnsweredQuery;
import io.spinecut.cluster.queries.proto.Noted;
import io.spinecut.cluster.queries.proto.PlansGrpc;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.query.Query;
import io.spinecut.query.model.Page;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the other coordinators plan each new form of query that this one answers. Planning a form and
 * fetching a projection's manifest take tens of milliseconds, which each would otherwise spend
 * while someone waits. They run no task for it, and nothing depends on what they keep.
 */
public final class SharedForms extends PlansGrpc.PlansImplBase
    implements RpcServer.NonBlocking, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SharedForms.class);

  private static final int LONGEST_TEXT = 8 << 10;
  private static final int MOST_WAITING = 128;
  private static final int MOST_KNOWN = 4_096;
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** After each form its thread rests this many times as long, whatever a flood brings. */
  private static final int REST = 2;

  private record Form(int hash, String upload, List<String> projections) {}

  private final Cache<Form, Boolean> known =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MOST_KNOWN).build();

  private final ExecutorService planner =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(MOST_WAITING),
          Thread.ofPlatform().daemon().name("shared-forms").factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  private volatile @Nullable Evaluator evaluator;

  /**
   * Takes hints from now on, and returns the same evaluator, but one that sends them.
   *
   * @param isWorthIt tells the versions whose queries are passed on
   */
  public Evaluator serve(
      Evaluator plain, Supplier<List<Channel>> coordinators, Predicate<Version> isWorthIt) {
    evaluator = plain;
    return new Evaluator() {
      @Override
      public Opened open(String queryId, QueryVersions versions) {
        return plain.open(queryId, versions);
      }

      @Override
      public void answered(Query query, Page page, Version version, List<String> projections) {
        if (!query.namesDocuments()
            && query.text().length() <= LONGEST_TEXT
            && isWorthIt.test(version)
            && isNew(query, version, projections)) {
          var hint = AnsweredQuery.newBuilder().setText(query.text()).setLimit(page.limit());
          planner.execute(
              () -> send(hint.setVersion(version.toByteString()).build(), coordinators.get()));
        }
      }
    };
  }

  private boolean isNew(Query query, Version version, List<String> projections) {
    Form form = new Form(query.formHash(), version.getUploadId(), projections);
    return known.asMap().putIfAbsent(form, true) == null;
  }

  private static void send(AnsweredQuery hint, List<Channel> coordinators) {
    for (Channel other : coordinators) {
      var _ = PlansGrpc.newFutureStub(other).withDeadlineAfter(PATIENCE).prepare(hint);
    }
  }

  @Override
  public void prepare(AnsweredQuery hint, StreamObserver<Noted> reply) {
    if (evaluator instanceof Evaluator serving) {
      planner.execute(() -> planAndRest(hint, serving));
    }
    reply.onNext(Noted.getDefaultInstance());
    reply.onCompleted();
  }

  private void planAndRest(AnsweredQuery hint, Evaluator serving) {
    long start = System.nanoTime();
    try {
      plan(hint, serving);
    } catch (InvalidProtocolBufferException | RuntimeException | OutOfMemoryError e) {
      // It has reached its first superstep, or needs parameters, or its version has gone.
      LOG.debug("planning another coordinator's query ended: {}", e.toString());
    }
    LockSupport.parkNanos(REST * (System.nanoTime() - start));
  }

  /** Takes a query's own way, on an executor that refuses its first superstep. */
  private void plan(AnsweredQuery hint, Evaluator serving) throws InvalidProtocolBufferException {
    Query query = Query.parse(hint.getText());
    Version version = Version.parseFrom(hint.getVersion());
    Page page = new Page(0, hint.getLimit());
    Evaluator.Opened source = openStopped(serving, version);
    Optional<ProjectionChooser.Choice> choice =
        Optional.ofNullable(source.projections())
            .flatMap(chooser -> chooser.choose(query, version, source.layout()));
    var _ = isNew(query, version, choice.stream().map(it -> it.name().id()).toList());
    var _ =
        choice
            .map(it -> openStopped(serving, it.build()).run(it.query(), page, Pin.NOT_NEEDED))
            .orElseGet(() -> source.run(query, page, Pin.NOT_NEEDED));
  }

  private static Evaluator.Opened openStopped(Evaluator serving, Version version) {
    Evaluator.Opened opened = serving.open("shared form", QueryVersions.of(version));
    opened.executor().stop(SpinecutException.unavailable("QUERY_STOPPED", "it is only planned"));
    return opened;
  }

  @Override
  public void close() {
    planner.shutdownNow();
  }
}
