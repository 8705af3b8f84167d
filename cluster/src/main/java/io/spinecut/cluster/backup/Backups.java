package io.spinecut.cluster.backup;

import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.spinecut.cluster.backup.proto.BackupIndex;
import io.spinecut.cluster.backup.proto.SavedDocument;
import io.spinecut.cluster.backup.proto.SavedSegment;
import io.spinecut.cluster.catalog.proto.Version;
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
 * is repeated. Another coordinator that gets the same request goes on from what has been copied.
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
    static Summary of(
        String backup, List<SavedDocument> documents, long copied, Collection<String> backups) {
      long versions =
          documents.stream()
              .flatMap(it -> it.getSegmentsList().stream())
              .filter(SavedSegment::getListed)
              .count();
      long bytes = Backups.bytes(Layout.entries(documents));
      return new Summary(
          backup,
          documents.size(),
          versions,
          bytes,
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

  static long bytes(List<Layout.Entry> entries) {
    return entries.stream().mapToLong(it -> it.file().length()).sum();
  }

  /**
   * Starts the work, or joins it, and waits up to {@code wait}.
   *
   * @param answers to the last reply's steps; empty where a file was missing
   * @param tokenCheck throws once the caller's token is revoked
   */
  public State submit(
      Request request,
      Map<String, Optional<ByteString>> answers,
      Runnable tokenCheck,
      Duration wait) {
    Job job = join(request, tokenCheck);
    try {
      return job.await(answers, wait);
    } catch (SpinecutException e) {
      forget(request, job);
      throw e;
    }
  }

  private synchronized void forget(Request request, Job job) {
    job.fail(SpinecutException.unavailable("BACKUP_STOPPED", "its request has ended"));
    jobs.remove(request, job);
  }

  private synchronized Job join(Request request, Runnable tokenCheck) {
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
        .start(() -> run(job, () -> work(request, repository, job, tokenCheck)));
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

  private Summary work(Request request, Repository repository, Job job, Runnable tokenCheck) {
    peers.view().refresh();
    if (!peers.view().isUpgraded() || peers.view().members().stream().anyMatch(Backlog::isOlder)) {
      throw SpinecutException.unavailable(
          "OLDER_NODES", "backups begin once every node runs this release; see 'spinecut status'");
    }
    var layout = new Layout(repository);
    var restore = new Restore(peers, writer, repository, job, tokenCheck);
    String hash = Tokens.hash(request.user + " " + request.key);
    return switch (request.action) {
      case Take take ->
          new Backup(peers, manifests, repository, job, writer.width())
              .take(hash.substring(0, 8), take.keep);
      case Verify verify -> verify(layout, layout.choose(verify.backup), job);
      case ListAll _ -> Summary.of("", List.of(), 0, layout.indexes(Layout.BACKUPS).keySet());
      case RestoreAll all -> restore.everything(layout.choose(all.backup));
      case RestoreOne one ->
          restore.document(layout.choose(one.backup), one.document, hash, request.user);
    };
  }

  private Summary verify(Layout layout, BackupIndex index, Job job) {
    List<Layout.Entry> entries = Layout.entries(index.getDocumentsList());
    layout.requirePresent(entries);
    job.begin("reading", bytes(entries));
    peers
        .concurrency()
        .map(
            entries,
            writer.width(),
            entry -> {
              layout.repository().check(entry.path(), entry.file());
              job.advance(entry.file().length());
              return entry;
            });
    return Summary.of(
        index.getId(), index.getDocumentsList(), 0, layout.indexes(Layout.BACKUPS).keySet());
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
