package io.spinecut.cluster.backup;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.BackupJob;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.ingest.SegmentWriter;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.security.Tokens;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.Chore;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A coordinator's entry point for backups and restores. The work goes on for as long as its request
 * is repeated. Another coordinator that gets the same request takes it over, and goes on from what
 * has been copied.
 */
public final class Backups implements AutoCloseable {
  /** The target that stands for a folder on the client's machine. */
  public static final String CLIENT = "client";

  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(30);
  private static final int MOST_RUNNING = 8;
  private static final int MOST_OF_ONE_USER = 4;

  /** What a request asks for. An empty {@code backup} stands for the newest. */
  public sealed interface Action {}

  /** {@code keep} is how many backups to leave, or 0 for all. */
  public record Take(int keep) implements Action {}

  public record Verify(String backup) implements Action {}

  public record ListAll() implements Action {}

  public record RestoreAll(String backup) implements Action {}

  public record RestoreOne(String backup, String document) implements Action {}

  public record Request(String user, String key, String target, Action action) {}

  /** One request, whose client waits for the reply. */
  public interface Waiter {
    /**
     * Makes a change under the request's token, unless the client has left. It throws {@code
     * REQUEST_OVERTAKEN} then, and if the change's subject has changed since the client was seen.
     */
    <T> T carryOut(Function<Catalog, T> change);
  }

  public record Progress(String stage, long doneBytes, long totalBytes) {}

  /** What a caller is told, unless the work has failed. */
  public sealed interface State {}

  /** {@code steps} are for the client to take, in order, and to answer by their IDs. */
  public record Running(Progress progress, Map<String, FolderStep> steps) implements State {}

  /**
   * @param backup empty for a list
   * @param backups the IDs of all that are whole, oldest first; empty for a restore
   * @param made the new version, if one document was restored
   */
  public record Summary(
      String backup,
      int documents,
      long versions,
      long bytes,
      long copiedBytes,
      List<String> backups,
      Optional<Version> made)
      implements State {
    static Summary of(BackupJob.Summary contents, long copied, Collection<String> backups) {
      return new Summary(
          contents.getBackup(),
          contents.getDocuments(),
          contents.getVersions(),
          contents.getBytes(),
          copied,
          List.copyOf(backups),
          Optional.empty());
    }

    Summary with(Version version) {
      return new Summary(
          backup, documents, versions, bytes, copiedBytes, backups, Optional.of(version));
    }
  }

  private final Peers peers;
  private final Manifests manifests;
  private final Function<String, Channel> channels;
  private final SegmentWriter writer;
  private final ByteBudget budget = new ByteBudget();
  private final Chore sweeper;

  /** Guarded by this. */
  private final Map<Request, Job> jobs = new HashMap<>();

  /** The channels should carry no queries. */
  public Backups(Peers peers, Manifests manifests, Function<String, Channel> channels) {
    this.peers = peers;
    this.manifests = manifests;
    this.channels = channels;
    this.writer = new SegmentWriter(peers);
    Duration tick = Duration.ofSeconds(1);
    this.sweeper = new Chore("backups", tick, tick, this::sweep);
  }

  /**
   * Starts the work, or joins it, and waits up to {@code wait}.
   *
   * @param answers to the last reply's steps; empty where a file was missing
   */
  public State submit(
      Request request, Map<String, Optional<ByteString>> answers, Waiter waiter, Duration wait) {
    Job job = join(request);
    try {
      return job.await(answers, waiter, wait);
    } catch (SpinecutException e) {
      forget(request, job);
      throw e;
    }
  }

  /**
   * Ends the work on any coordinator, and refuses every later copy of its request.
   *
   * @return false if it was done already
   */
  public boolean callOff(Request request) {
    boolean inTime = jobId(request).map(id -> Attempt.callOff(peers.catalog(), id)).orElse(true);
    synchronized (this) {
      if (inTime && jobs.get(request) instanceof Job job) {
        forget(request, job);
      }
    }
    return inTime;
  }

  /** The catalog's name for the request's key. Empty if the request only reads. */
  private static Optional<String> jobId(Request request) {
    Optional<String> subject =
        switch (request.action) {
          case Take _ -> Optional.of("backup " + request.target);
          case RestoreAll _ -> Optional.of("restore");
          case RestoreOne one -> Optional.of("restore " + one.document);
          case Verify _, ListAll _ -> Optional.empty();
        };
    return subject.map(it -> Tokens.hash(String.join("\n", request.user, request.key, it)));
  }

  private synchronized void forget(Request request, Job job) {
    job.fail(SpinecutException.unavailable("BACKUP_STOPPED", "its request has ended"));
    jobs.remove(request, job);
  }

  private synchronized Job join(Request request) {
    if (jobs.get(request) instanceof Job known) {
      return known;
    }
    requireRoom(request.user);
    var job = new Job();
    Repository repository =
        request.target.equals(CLIENT)
            ? new FolderRepository(job, peers, budget)
            : new BucketRepository(request.target, peers, channels);
    jobs.put(request, job);
    Thread.ofVirtual()
        .name("backup")
        .start(() -> run(job, () -> work(request, new Layout(repository), job)));
    return job;
  }

  private void requireRoom(String user) {
    List<Request> running =
        jobs.entrySet().stream()
            .filter(it -> it.getValue().isRunning())
            .map(Map.Entry::getKey)
            .toList();
    if (running.size() >= MOST_RUNNING
        || running.stream().filter(it -> it.user.equals(user)).count() >= MOST_OF_ONE_USER) {
      throw new SpinecutException(
          SpinecutException.Kind.OVERLOADED,
          "TOO_MANY_TRANSFERS",
          "a coordinator runs %d backups and restores at once, and %d for one user"
              .formatted(MOST_RUNNING, MOST_OF_ONE_USER));
    }
  }

  private static void run(Job job, Supplier<Summary> work) {
    try {
      job.finish(work.get());
    } catch (RuntimeException | Error e) {
      job.fail(RpcErrors.fromStatus(e));
    }
  }

  private Summary work(Request request, Layout layout, Job job) {
    peers.view().refresh();
    if (!peers.view().isUpgraded() || Backlog.hasOlderInService(peers.view())) {
      throw SpinecutException.unavailable(
          "OLDER_NODES", "backups begin once every node runs this release; see 'spinecut status'");
    }
    return switch (request.action) {
      case ListAll _ ->
          Summary.of(BackupJob.Summary.getDefaultInstance(), 0, layout.indexes(Layout.BACKUPS));
      case Verify verify -> reading(layout, verify.backup, index -> verify(layout, index, job));
      case Take take ->
          attempt(
              request,
              "" + take.keep,
              job,
              it -> new Backup(peers, manifests, layout, job, it, writer.width()).take(take.keep));
      case RestoreAll all ->
          restore(
              request,
              all.backup,
              layout,
              job,
              it -> reading(layout, it.chooseForCluster(all.backup), it::everything));
      case RestoreOne one ->
          restore(
              request,
              one.backup,
              layout,
              job,
              it ->
                  reading(
                      layout,
                      it.choose(one.backup),
                      index -> restoreOne(it, index, one.document, request)));
    };
  }

  /** {@code options} are what the key stands for, beside the target. */
  private Summary attempt(
      Request request, String options, Job job, Function<Attempt, Summary> work) {
    String digest = Tokens.hash(request.target + "\n" + options);
    try (var attempt = new Attempt(peers.catalog(), job, jobId(request).orElseThrow(), digest)) {
      try {
        return work.apply(attempt);
      } catch (RuntimeException e) {
        throw attempt.end(RpcErrors.fromStatus(e));
      }
    }
  }

  private Summary restore(
      Request request, String backup, Layout layout, Job job, Function<Restore, Summary> work) {
    return attempt(
        request,
        backup,
        job,
        attempt -> {
          var restore = new Restore(peers, writer, layout, job, attempt);
          return attempt.isDone() ? restore.done() : work.apply(restore);
        });
  }

  /** Before format 8, only the upload of its version recorded that a key was used. */
  private Summary restoreOne(Restore restore, Index index, String document, Request request) {
    return RestoredSegments.committed(
            peers, document, Tokens.hash(request.user + " " + request.key))
        .map(it -> new Summary(index.id, 1, 1, 0, 0, List.of(), Optional.of(it.getVersion())))
        .orElseGet(() -> restore.document(index, document, request.user));
  }

  private static Summary reading(Layout layout, String backup, Function<Index, Summary> work) {
    try (Index index = layout.choose(backup)) {
      try {
        return work.apply(index);
      } catch (SpinecutException e) {
        throw e.code().equals(Damage.CODE) && !layout.exists(Layout.BACKUPS, index.id)
            ? Refusals.notFound(
                "NO_SUCH_BACKUP", "Backup %s was dropped while it was read.".formatted(index.id))
            : e;
      }
    }
  }

  private Summary verify(Layout layout, Index index, Job job) {
    BackupJob.Summary contents = index.summary();
    layout.requirePresent(index.segments());
    job.begin("reading", contents.getBytes());
    for (var part : Iterables.partition(Layout.entries(index.segments()), Layout.FILES_AT_ONCE)) {
      peers
          .concurrency()
          .map(
              part,
              writer.width(),
              entry -> {
                layout.repository().check(entry.path(), entry.file());
                job.advance(entry.file().length());
                return entry;
              });
    }
    return Summary.of(contents, 0, layout.indexes(Layout.BACKUPS));
  }

  private synchronized void sweep() {
    Map.copyOf(jobs)
        .forEach((request, job) -> {
          if (job.isUnheardFor(LONGEST_SILENCE)) {
            forget(request, job);
          }
        });
  }

  /** Running work fails with a retryable error, so that its clients go elsewhere. */
  @Override
  public synchronized void close() {
    sweeper.close();
    var reason = SpinecutException.unavailable("SHUTTING_DOWN", "this coordinator is stopping");
    jobs.values().forEach(job -> job.fail(reason));
  }
}
