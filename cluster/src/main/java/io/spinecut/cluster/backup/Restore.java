package io.spinecut.cluster.backup;

import static java.util.stream.Collectors.toMap;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.spinecut.cluster.backup.proto.SavedSegment;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.BackupJob;
import io.spinecut.cluster.catalog.proto.BackupJobReply;
import io.spinecut.cluster.catalog.proto.ClusterRestore;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Document;
import io.spinecut.cluster.catalog.proto.OnBackupJob;
import io.spinecut.cluster.catalog.proto.UsedKey;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.catalog.state.Restorations;
import io.spinecut.cluster.ingest.SegmentWriter;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * One attempt to restore a backup, or one of its documents. Nothing shows until every file has been
 * checked and is on three machines.
 */
record Restore(Peers peers, SegmentWriter writer, Layout layout, Job job, Attempt attempt) {
  private static final int DOCUMENTS_AT_ONCE = 4;

  // What one command stages.
  private static final int COMMAND_BYTES = 1 << 20;
  private static final int COMMAND_VERSIONS = 32;
  private static final int COMMAND_RECORDS = 500;

  /** The backup to restore: the one that the job has chosen, or else the named one. */
  String choose(String named) {
    BackupJob known = attempt.begun().getJob();
    return known.hasSummary() ? known.getSummary().getBackup() : named;
  }

  /** The same for a whole restore, which goes on with one that was broken off. */
  String chooseForCluster(String named) {
    ClusterRestore earlier = attempt.begun().getRestore();
    return choose(named).isEmpty()
            && earlier.getReservedDocuments() > 0
            && layout.exists(Layout.BACKUPS, earlier.getBackup())
        ? earlier.getBackup()
        : choose(named);
  }

  /** What an earlier attempt has finished. */
  Backups.Summary done() {
    BackupJob done = attempt.begun().getJob();
    Backups.Summary summary = Backups.Summary.of(done.getSummary(), 0, List.of());
    return done.getUploadId().isEmpty()
        ? summary
        : summary.with(catalog().upload(done.getUploadId()).orElseThrow().getVersion());
  }

  /** Every version under its own number, into a cluster that has no other document. */
  Backups.Summary everything(Index index) {
    BackupJob.Summary summary = index.summary();
    ClusterRestore earlier = attempt.take(it -> it.setDecide(summary)).getRestore();
    boolean goesOn =
        earlier.getReservedDocuments() > 0
            && earlier.getBackup().equals(index.id)
            && !earlier.getDiscarding();
    if (!goesOn) {
      requireEmpty(index);
      requireUsable(index.segments());
    }
    long generation = (goesOn ? earlier : discard(earlier)).getGeneration();
    List<Index.Document> left = reserveAllOrNone(index);
    if (goesOn) {
      requireUsable(FluentIterable.from(left).transformAndConcat(it -> it.segments));
    }
    job.begin("copying", summary.getBytes());
    String run = generation == 0 ? index.id : index.id + " " + generation;
    var copied = new AtomicLong();
    try {
      forEachReserved(left, generation, it -> copied.addAndGet(stage(index, it, run)));
    } catch (SpinecutException e) {
      if (e.code().equals(Damage.CODE)) {
        unstage(left, generation);
      }
      throw e;
    }
    job.begin("committing", 0);
    var _ = attempt.takeWhileAwaited(it -> it);
    forEachReserved(left, generation, it -> stageKeys(index, it));
    forEachReserved(left, generation, it -> publish(index, it));
    attempt.finish();
    return Backups.Summary.of(summary, copied.get(), List.of());
  }

  /** A document that a user gives up meanwhile stops no other. */
  private void forEachReserved(
      List<Index.Document> documents, long generation, Consumer<Index.Document> work) {
    peers
        .concurrency()
        .map(
            documents,
            DOCUMENTS_AT_ONCE,
            document -> {
              try {
                work.accept(document);
              } catch (SpinecutException e) {
                BackupJobReply now = attempt.take(it -> it.setLookUp(document.name));
                if (now.getReservedCount() > 0
                    || now.getRestore().getDiscarding()
                    || now.getRestore().getGeneration() != generation) {
                  throw e;
                }
              }
              return document;
            });
  }

  /** One document's latest version, as its next. */
  Backups.Summary document(Index index, String name, String user) {
    List<SavedSegment> all =
        index.documents.stream()
            .filter(it -> it.name.equals(name))
            .findFirst()
            .orElseThrow(() ->
                Refusals.notFound(
                    "NO_SUCH_DOCUMENT",
                    "Backup %s has no document '%s'.".formatted(index.id, name)))
            .segments;
    SavedSegment latest = all.getLast();
    Set<String> shared = Set.copyOf(latest.getSharedList());
    List<SavedSegment> wanted = new ArrayList<>();
    all.stream()
        .filter(it -> shared.contains(it.getUpload()))
        .forEach(it -> wanted.add(it.toBuilder().setListed(false).clearShared().build()));
    wanted.add(latest.toBuilder().setUser(user).build());
    BackupJob.Summary summary = Index.summary(index.id, 1, wanted);
    var _ = attempt.take(it -> it.setDecide(summary));
    requireUsable(wanted);
    job.begin("copying", summary.getBytes());
    var made = new AtomicReference<Optional<Version>>(Optional.empty());
    try (RestoredSegments segments = segments(name, unusedRun(index, name, latest))) {
      try {
        segments.store(wanted, command -> made.set(Optional.of(commit(command))));
      } catch (SpinecutException e) {
        if (e.code().equals(Damage.CODE)) {
          segments.abort();
        }
        throw e;
      }
      return Backups.Summary.of(summary, segments.copiedBytes(), List.of())
          .with(made.get().orElseThrow());
    }
  }

  /** The first run on this version that has not committed. It may have been broken off. */
  private String unusedRun(Index index, String name, SavedSegment latest) {
    for (int number = 0; ; number++) {
      String run = index.id + " alone " + number;
      if (RestoredSegments.committed(peers, name, run + latest.getUpload()).isEmpty()) {
        return run;
      }
    }
  }

  /** It replaces the document, so nothing may have been stored since the client was last seen. */
  private Version commit(Command.Restore.Builder command) {
    job.begin("committing", 0);
    attempt.expectEnd();
    return job.whileAwaited(it -> it.restore(command.setJob(attempt.name()).build()).getLast());
  }

  private Catalog catalog() {
    return peers.catalog();
  }

  private RestoredSegments segments(String document, String run) {
    return new RestoredSegments(peers, writer, layout.repository(), job, document, run);
  }

  /** What this backup has restored doesn't count, unless it has changed since. */
  private void requireEmpty(Index index) {
    Map<String, Long> latest =
        index.documents.stream().collect(toMap(it -> it.name, Index.Document::lastNumber));
    for (Document present : catalog().documents()) {
      if (present.getLatest().getNumber() > latest.getOrDefault(present.getName(), 0L)) {
        throw Restorations.notEmpty(present.getName());
      }
    }
  }

  private void requireUsable(Iterable<SavedSegment> segments) {
    for (SavedSegment segment : segments) {
      if (segment.getChunkFormat() > Backlog.CHUNK_FORMAT) {
        throw IndexFile.newer(layout.repository().show(Layout.manifest(segment).path()));
      }
    }
    layout.requirePresent(segments);
  }

  /** Undoes an unfinished restore, if there is one. It is refused once some of that has shown. */
  private ClusterRestore discard(ClusterRestore unfinished) {
    ClusterRestore now = unfinished;
    while (now.getReservedDocuments() > 0 && now.getBackup().equals(unfinished.getBackup())) {
      now = attempt.take(it -> it.setDiscard(unfinished.getBackup())).getRestore();
    }
    return now;
  }

  /**
   * Frees what has been copied, but not the names: a file that is missing may come back, and a
   * write that has been waiting would by then have taken its document's place.
   */
  private void unstage(List<Index.Document> documents, long generation) {
    var step = OnBackupJob.Unstage.newBuilder().setGeneration(generation);
    for (Index.Document document : documents) {
      BackupJobReply reply;
      do {
        reply = attempt.take(it -> it.setUnstage(step.setDocument(document.name)));
      } while (reply.getReservedCount() > 0);
    }
    var _ = attempt.take(it -> it.setUnstage(step.clearDocument()));
  }

  private List<Index.Document> reserveAllOrNone(Index index) {
    try {
      return reserve(index);
    } catch (SpinecutException e) {
      if (e.code().equals("CLUSTER_NOT_EMPTY")) {
        ClusterRestore own = attempt.take(it -> it).getRestore();
        if (own.getBackup().equals(index.id) && !own.getSealed()) {
          var _ = discard(own);
        }
      }
      throw e;
    }
  }

  /** Returns the documents that are yet to be restored. */
  private List<Index.Document> reserve(Index index) {
    List<Index.Document> all = Lists.newArrayList(Iterables.concat(index.documents, index.removed));
    List<List<Index.Document>> pages = Lists.partition(all, COMMAND_RECORDS);
    Set<String> reserved = new HashSet<>();
    for (int at = 0; at < pages.size(); at++) {
      var page =
          OnBackupJob.Reserve.newBuilder().setBackup(index.id).setLastPage(at == pages.size() - 1);
      for (Index.Document document : pages.get(at)) {
        page.addDocumentsBuilder().setDocument(document.name).setLastNumber(document.lastNumber());
      }
      reserved.addAll(attempt.takeWhileAwaited(it -> it.setReserve(page)).getReservedList());
    }
    return all.stream().filter(it -> reserved.contains(it.name)).toList();
  }

  /** Returns how many bytes it has copied. */
  private long stage(Index index, Index.Document document, String run) {
    Map<String, Integer> unstaged = new HashMap<>();
    for (int at = 0; at < document.segments.size(); at++) {
      unstaged.put(document.segments.get(at).getUpload(), at);
    }
    try (RestoredSegments segments = segments(document.name, run)) {
      List<SavedSegment> batch = new ArrayList<>();
      int versions = 0;
      long bytes = 0;
      for (SavedSegment version : Iterables.filter(document.segments, SavedSegment::getListed)) {
        for (String upload :
            Iterables.concat(version.getSharedList(), List.of(version.getUpload()))) {
          if (unstaged.remove(upload) instanceof Integer at) {
            batch.add(document.segments.get(at));
            bytes += document.segments.length(at);
          }
        }
        if (++versions == COMMAND_VERSIONS
            || bytes >= COMMAND_BYTES
            || version.getNumber() == document.lastNumber()) {
          segments.store(batch, command -> send(index, command));
          batch.clear();
          versions = 0;
          bytes = 0;
        }
      }
      return segments.copiedBytes();
    }
  }

  /** A backup reads the keys after its moment, when a version that it has may have been removed. */
  private void stageKeys(Index index, Index.Document document) {
    long[] listed =
        document.segments.stream()
            .filter(SavedSegment::getListed)
            .mapToLong(SavedSegment::getNumber)
            .toArray();
    var command = Command.Restore.newBuilder().setDocument(document.name);
    long bytes = 0;
    for (UsedKey key : document.keys) {
      boolean isListed = Arrays.binarySearch(listed, key.getUpload().getVersion().getNumber()) >= 0;
      command.addKeys(key.toBuilder().setWithdrawn(key.getWithdrawn() && !isListed));
      bytes += key.getSerializedSize();
      if (bytes >= COMMAND_BYTES || command.getKeysCount() == COMMAND_RECORDS) {
        send(index, command);
        command.clearKeys();
        bytes = 0;
      }
    }
    if (command.getKeysCount() > 0) {
      send(index, command);
    }
  }

  private void send(Index index, Command.Restore.Builder command) {
    job.requireWanted();
    var _ = catalog().restore(command.setBackup(index.id).setJob(attempt.name()).build());
  }

  private void publish(Index index, Index.Document document) {
    var publish =
        OnBackupJob.Publish.newBuilder()
            .setBackup(index.id)
            .setDocument(document.name)
            .setKeepVersions(document.keepVersions)
            .addAllProjections(document.projections);
    var _ = attempt.take(it -> it.setPublish(publish));
  }
}
