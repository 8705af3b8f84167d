package io.spinecut.cluster.derive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.grpc.Channel;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.ingest.Assembly;
import io.spinecut.cluster.ingest.Delivery;
import io.spinecut.cluster.ingest.Uploads;
import io.spinecut.cluster.queries.NamedDocuments;
import io.spinecut.cluster.queries.QueryService;
import io.spinecut.cluster.results.StoredResults;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.storage.Chore;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.proto.Origin;
import io.spinecut.formats.source.SourceDigest;
import io.spinecut.query.Query;
import io.spinecut.tree.CsvColumns;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's entry point for making one document from another. Each is an upload, so its key
 * makes one version at most, however many coordinators work on it. The work goes on between a
 * client's requests, and the same request to another coordinator starts it again there, unless its
 * upload has ended.
 */
public final class Derivations implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Derivations.class);

  /** What ends a dry run's upload. By this its repeat is told from one that was called off. */
  private static final String DRY_RUN_ENDED = "DRY_RUN_ENDED";

  private static final int MOST_RUNNING = 8;
  private static final int MOST_OF_ONE_USER = 4;
  private static final int UPDATE_TRIES = 3;
  private static final Duration RENEWAL = Duration.ofSeconds(2);

  /**
   * @param key may be empty, and then the request waits until the end
   * @param visible a glob of the documents that the query may name, or empty for all
   * @param version of the source, or {@code Conventions.LATEST}
   * @param asOf the time whose versions count as the latest, in epoch milliseconds
   */
  public record Request(
      String user,
      String document,
      String key,
      OptionalLong ifMatch,
      String visible,
      String source,
      long version,
      OptionalLong asOf,
      Recipe recipe,
      Delivery delivery,
      Runnable tokenCheck) {
    boolean readsItsTarget() {
      return source.equals(document)
          || recipe.queries().stream()
              .flatMap(it -> it.documentNames().stream())
              .anyMatch(it -> it.matches(document));
    }

    boolean takesTurn() {
      return recipe instanceof Updating update ? update.takesTurn() : readsItsTarget();
    }

    boolean isDryRun() {
      return recipe instanceof Updating update && update.mode() == Updating.Mode.DRY_RUN;
    }

    boolean makesNoVersion() {
      return recipe instanceof Updating update && update.mode() != Updating.Mode.NEW_VERSION;
    }
  }

  /** The tasks are those of this round, or 0 if they aren't counted. */
  public record Progress(String stage, int round, int tasks, int doneTasks) {
    Progress withOneMore() {
      return new Progress(stage, round, tasks, Math.min(tasks, doneTasks + 1));
    }
  }

  /** What a caller is told, unless the work has failed. */
  public sealed interface State {}

  public record Running(String upload, Progress progress) implements State {}

  public record Saved(Version version, List<String> hints) implements State {}

  /** What a dry run has found. */
  public record Counted(Origin changes, List<String> hints) implements State {}

  private record Name(
      String user, String document, String key, OptionalLong ifMatch, String recipe) {}

  private record Job(
      Name name,
      boolean makesNoVersion,
      boolean isDryRun,
      Assembly assembly,
      WorkerCrew crew,
      CompletableFuture<Derivation.Outcome> outcome) {}

  private final Catalog catalog;
  private final Uploads uploads;
  private final QueryService queries;
  private final StoredResults results;
  private final Function<String, Channel> channels;

  /** By upload. Guarded by this. */
  private final Map<String, Job> running = new HashMap<>();

  /** The running or ended jobs that a request has asked about without naming its upload. */
  private final Cache<Name, Job> polled =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  /** The jobs that have ended since their clients last asked. */
  private final Cache<String, Job> ended =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterWrite(Duration.ofSeconds(30))
          .build();

  /** The channels should carry no queries. */
  public Derivations(
      Catalog catalog,
      Uploads uploads,
      QueryService queries,
      StoredResults results,
      Function<String, Channel> channels) {
    this.catalog = catalog;
    this.uploads = uploads;
    this.queries = queries;
    this.results = results;
    this.channels = channels;
  }

  /** Opens the upload with the request's key, or finds it again, and returns its ID. */
  public String begin(Request request) {
    return assemble(request, request.delivery()).id();
  }

  private Assembly assemble(Request request, Delivery delivery) {
    return uploads.assemble(
        request.user(),
        request.document(),
        request.key(),
        request.ifMatch(),
        recipe(request),
        delivery);
  }

  /** Starts the work, or joins it, and waits up to {@code wait}. */
  public State submit(Request request, Duration wait) {
    try {
      return submit(request, request.delivery(), wait);
    } catch (SpinecutException e) {
      if (!request.isDryRun() || !e.code().equals(DRY_RUN_ENDED)) {
        throw e;
      }
      return submit(
          request, request.delivery().naming(repeatedDryRun(request).assembly.id()), wait);
    }
  }

  /** Only the coordinator that has counted keeps the counts, so another does the work again. */
  private Job repeatedDryRun(Request request) {
    Name name = name(request, request.key());
    Job job = find(name, Optional.empty());
    if (job == null) {
      requireRoom(request.user());
      Assembly keyless =
          uploads.assemble(
              request.user(),
              request.document(),
              "",
              request.ifMatch(),
              name.recipe,
              request.delivery().namingNone());
      job = start(name, request, keyless);
      polled.put(name, job);
    }
    return job;
  }

  private static Name name(Request request, String key) {
    return new Name(request.user(), request.document(), key, request.ifMatch(), recipe(request));
  }

  private State submit(Request request, Delivery delivery, Duration wait) {
    boolean hasKey = !request.key().isEmpty();
    String key = hasKey ? request.key() : " " + UUID.randomUUID();
    Name name = name(request, key);
    Job job = find(name, delivery.upload());
    if (job == null) {
      if (delivery.upload().isEmpty()) {
        requireRoom(request.user());
      }
      Assembly assembly = assemble(request, delivery);
      if (assembly.wasCommitted()) {
        return new Saved(assembly.version(), List.of());
      }
      job = start(name, request, assembly);
    }
    job.assembly.workFor(
        delivery, hasKey ? request.tokenCheck() : () -> requireNotRevoked(request));
    if (request.delivery().upload().isEmpty()) {
      polled.put(name, job);
    }
    try {
      return await(job, hasKey ? wait.toNanos() : Long.MAX_VALUE);
    } catch (SpinecutException e) {
      if (job.assembly.hasLostItsToken()) {
        request.tokenCheck().run();
      }
      if (!e.code().equals(Assembly.RESUMED)) {
        throw e;
      }
      return submit(request, delivery.naming(job.assembly.id()), Duration.ZERO);
    }
  }

  /** A request that is running may finish though its token expires. */
  private static void requireNotRevoked(Request request) {
    try {
      request.tokenCheck().run();
    } catch (SpinecutException e) {
      if (!e.code().equals("TOKEN_EXPIRED")) {
        throw e;
      }
    }
  }

  private static String recipe(Request request) {
    Object version =
        request.asOf().isPresent() ? "as of " + request.asOf().getAsLong() : request.version();
    MessageDigest digest = SourceDigest.sha256();
    Stream.concat(Stream.of(request.source(), version), request.recipe().identity().stream())
        .map(Object::toString)
        .forEach(part -> digest.update((part.length() + ":" + part).getBytes(UTF_8)));
    return HexFormat.of().formatHex(digest.digest());
  }

  /**
   * A request that names no upload is taken for a poll if there has been one like it. To take it
   * for a new run could restart what has just been called off.
   */
  private synchronized @Nullable Job find(Name name, Optional<String> upload) {
    return upload
        .or(() -> Optional.ofNullable(polled.getIfPresent(name)).map(job -> job.assembly.id()))
        .map(id -> running.containsKey(id) ? running.get(id) : ended.getIfPresent(id))
        .filter(job -> job.name.equals(name))
        .orElse(null);
  }

  /** Builds of projections have their own queue, and take no user's place. */
  private synchronized void requireRoom(String user) {
    List<String> users =
        running.values().stream()
            .map(job -> job.name.user)
            .filter(it -> !QueryService.isProjecting(it))
            .toList();
    if (!QueryService.isProjecting(user)
        && (users.size() >= MOST_RUNNING
            || Collections.frequency(users, user) >= MOST_OF_ONE_USER)) {
      throw new SpinecutException(
          SpinecutException.Kind.OVERLOADED,
          "TOO_MANY_TRANSFERS",
          "a coordinator makes %d documents from others at once, and %d for one user"
              .formatted(MOST_RUNNING, MOST_OF_ONE_USER));
    }
  }

  private synchronized Job start(Name name, Request request, Assembly assembly) {
    if (running.get(assembly.id()) instanceof Job rival) {
      return rival;
    }
    requireRoom(request.user());
    Job job =
        new Job(
            name,
            request.makesNoVersion(),
            request.isDryRun(),
            assembly,
            new WorkerCrew(assembly, results, channels, request.user()),
            new CompletableFuture<>());
    running.put(assembly.id(), job);
    Thread.ofPlatform().daemon().name("derivation").start(() -> run(request, job));
    return job;
  }

  private void run(Request request, Job job) {
    try (var _ = new Chore("derivation-lease", RENEWAL, RENEWAL, job.assembly::renew)) {
      Derivation.Outcome outcome =
          job.assembly
              .attempt(() -> work(request, job))
              .orElseGet(() -> new Derivation.Outcome(Origin.newBuilder(), List.of()));
      end(job);
      job.outcome.complete(outcome);
    } catch (RuntimeException | Error e) {
      end(job);
      job.outcome.completeExceptionally(e);
    }
  }

  /** An update starts over if another version comes first. */
  private Derivation.Outcome work(Request request, Job job) {
    Supplier<Derivation.Outcome> work = () -> Heap.within(() -> make(request, job));
    for (int tries = 1; ; tries++) {
      try {
        return request.takesTurn() ? job.assembly.inTurn(work) : work.get();
      } catch (SpinecutException e) {
        if (!(request.recipe() instanceof Updating) || !e.code().equals("BASE_CHANGED")) {
          throw e;
        }
        if (tries == UPDATE_TRIES) {
          throw Refusals.conflict(
              "VERSION_MISMATCH",
              "Other versions kept coming first, so nothing is changed. Update fewer nodes at a time, or pause the appends.");
        }
      }
    }
  }

  private synchronized void end(Job job) {
    running.remove(job.assembly.id());
    ended.put(job.assembly.id(), job);
  }

  private Derivation.Outcome make(Request request, Job job) {
    QueryEntry.Builder asked =
        QueryEntry.newBuilder()
            .setUser(request.user())
            .setDocument(request.source())
            .setRequestedVersion(request.version())
            .setVisible(request.visible());
    request.asOf().ifPresent(asked::setAsOf);
    QueryEntry named = asked.build();
    for (Query query : request.recipe().queries()) {
      named = NamedDocuments.addTo(named, query);
    }
    QueryVersions versions = NamedDocuments.hold(catalog, named);
    return job.assembly.reading(versions.all(), () -> make(request, job, versions));
  }

  private Derivation.Outcome make(Request request, Job job, QueryVersions versions) {
    StoredSource.Runner runner =
        (read, query, page) ->
            queries.answerUnrecorded(request.user(), read, query, page, job.assembly::isStopped);
    return switch (request.recipe()) {
      case Derivation derivation -> derive(request, derivation, job, versions, runner);
      case Updating update -> {
        Runnable letGo = uploads.exports().keepHeld(versions.all());
        try {
          yield update.run(versions, runner, job.crew, job.assembly.revising(versions.own()));
        } finally {
          letGo.run();
        }
      }
    };
  }

  private Derivation.Outcome derive(
      Request request,
      Derivation derivation,
      Job job,
      QueryVersions versions,
      StoredSource.Runner runner) {
    job.assembly.follow(versions.all());
    CsvColumns durations = job.assembly.durationsOf(versions.all());
    Derivation.Outcome outcome;
    try (var source = new StoredSource(versions, uploads.exports(), job.crew, runner)) {
      outcome = derivation.draft(source, job.crew);
      if (request.readsItsTarget()) {
        MisspeltNames.requireNone(
            List.of(derivation.selection()),
            false,
            versions,
            job.assembly.manifestOf(versions.own()),
            runner);
      }
    }
    job.crew.begin("sealing");
    job.assembly.commit(
        outcome.origin().setSourceVersion(versions.own().getNumber()).build(), durations);
    LOG.info("{} was made: {}", job.name.document, job.crew.timeline());
    return outcome;
  }

  private State await(Job job, long nanos) {
    try {
      Derivation.Outcome outcome = job.outcome.get(nanos, TimeUnit.NANOSECONDS);
      if (job.makesNoVersion) {
        if (job.isDryRun) {
          job.assembly.refuse(
              Refusals.conflict(DRY_RUN_ENDED, "This ID was used for a dry run, which has ended."));
        } else {
          job.assembly.abort();
        }
        return new Counted(outcome.origin().build(), outcome.hints());
      }
      ended.asMap().remove(job.assembly.id(), job);
      return new Saved(job.assembly.version(), outcome.hints());
    } catch (TimeoutException e) {
      return new Running(job.assembly.id(), job.crew.progress());
    } catch (ExecutionException e) {
      ended.asMap().remove(job.assembly.id(), job);
      throw RpcErrors.fromStatus(e);
    } catch (InterruptedException e) {
      throw Concurrency.interrupted();
    }
  }

  /** Running work fails with a retryable error, so that its clients go elsewhere. */
  @Override
  public synchronized void close() {
    var reason = SpinecutException.unavailable("SHUTTING_DOWN", "this coordinator is stopping");
    running.values().forEach(job -> job.assembly.stop(reason));
  }
}
