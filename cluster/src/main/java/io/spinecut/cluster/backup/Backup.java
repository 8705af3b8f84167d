package io.spinecut.cluster.backup;

import static io.spinecut.cluster.backup.Layout.BACKUPS;
import static io.spinecut.cluster.backup.Layout.PENDING;

import com.google.common.collect.Iterables;
import io.spinecut.cluster.catalog.proto.BackupJob;
import io.spinecut.cluster.catalog.proto.BackupJobReply;
import io.spinecut.cluster.catalog.proto.RecentBackups;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.tree.error.SpinecutException;
import java.time.Instant;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * One attempt to take a backup. It writes its index as pending, which keeps its files from {@link
 * Pruning}, and copies those. Then the catalog makes it the one backup of its key. From there on
 * any attempt can list it, and none takes another.
 *
 * @param width how many files to copy at once
 */
record Backup(
    Peers peers, Manifests manifests, Layout layout, Job job, Attempt attempt, int width) {
  /**
   * @param keep how many of this cluster's backups to leave, or 0 for all
   */
  Backups.Summary take(int keep) {
    var copied = new AtomicLong();
    BackupJob known = attempt.begun().getJob();
    try (Index index =
        known.hasSummary() ? resume(known.getSummary().getBackup()) : write(keep > 0, copied)) {
      if (!attempt.isDone()) {
        var _ = attempt.take(it -> it.setListed(true));
        layout.delete(PENDING, index.id);
        if (keep > 0) {
          new Pruning(peers, layout, job, attempt, width).dropOlder(index, keep);
        }
        attempt.finish();
      }
      NavigableSet<String> whole = layout.indexes(BACKUPS);
      whole.add(index.id);
      return Backups.Summary.of(index.summary(), copied.get(), whole);
    }
  }

  private Index resume(String id) {
    Index index =
        layout
            .find(id)
            .orElseThrow(() ->
                Refusals.notFound(
                    "NO_SUCH_BACKUP",
                    "This key has made backup %s, which isn't there. Use a new key."
                        .formatted(id)));
    return closingOnFailure(
        index,
        () -> {
          layout.requirePresent(index.segments());
          if (!layout.exists(BACKUPS, id)) {
            layout.write(BACKUPS, index);
          }
        });
  }

  private Index write(boolean drops, AtomicLong copied) {
    NavigableSet<String> whole = layout.indexes(BACKUPS);
    NavigableSet<String> earlier = new TreeSet<>(whole);
    earlier.addAll(layout.indexes(PENDING));
    earlier.addAll(committed(attempt.begun()));
    var index = new Index(Layout.nextId(earlier, Instant.now()));
    index.earlier.addAll(drops ? earlier : List.of());
    return closingOnFailure(
        index,
        () -> {
          List<String> before = committed(attempt.take(it -> it.setAnnounce(index.id)));
          try (var snapshot = new Snapshot(peers, manifests)) {
            whileStored(() -> snapshot.describeIn(index));
            if (index.documents.isEmpty() && !whole.isEmpty()) {
              throw Refusals.conflict(
                  "NOTHING_TO_BACK_UP",
                  "This cluster has no documents, and its backup would take the place of the newest there. Restore first, or choose another target.");
            }
            layout.write(PENDING, index);
            requireNoNewer(before);
            BackupJob.Summary summary = index.summary();
            copy(index, snapshot, summary.getBytes(), copied);
            requireWhole(index);
            var _ = attempt.takeWhileAwaited(it -> it.setDecide(summary));
          }
          layout.write(BACKUPS, index);
        });
  }

  private static Index closingOnFailure(Index index, Runnable work) {
    try {
      work.run();
      return index;
    } catch (RuntimeException e) {
      index.close();
      throw e;
    }
  }

  private static List<String> committed(BackupJobReply reply) {
    return reply.getRecent().getEntriesList().stream()
        .filter(RecentBackups.Entry::getCommitted)
        .map(RecentBackups.Entry::getId)
        .toList();
  }

  /** One that was committed meanwhile may be dropping files without having seen this index. */
  private void requireNoNewer(List<String> before) {
    for (String id : committed(attempt.take(it -> it))) {
      if (!before.contains(id) && (layout.exists(PENDING, id) || layout.exists(BACKUPS, id))) {
        throw overtaken("another backup was finished there first");
      }
    }
  }

  private void copy(Index index, Snapshot snapshot, long bytes, AtomicLong copied) {
    Fingerprints present = layout.files();
    job.begin("copying", bytes);
    for (var part : Iterables.partition(Layout.entries(index.segments()), Layout.FILES_AT_ONCE)) {
      peers
          .concurrency()
          .map(
              part,
              width,
              entry -> {
                job.requireWanted();
                if (!entry.isIn(present)) {
                  var sources = whileStored(() -> snapshot.sources(entry));
                  layout.repository().save(entry.path(), entry.file(), sources);
                  copied.addAndGet(entry.file().length());
                }
                job.advance(entry.file().length());
                return entry;
              });
    }
  }

  /** A file that was there when the copy began may have gone since. */
  private void requireWhole(Index index) {
    try {
      layout.requirePresent(index.segments());
    } catch (SpinecutException e) {
      throw e.code().equals(Damage.CODE) ? overtaken("a file was removed from the target") : e;
    }
  }

  /** A hold lapses while its coordinator is paused or cut off, and a purge ends it. */
  private static <T> T whileStored(Supplier<T> work) {
    try {
      return work.get();
    } catch (SpinecutException e) {
      throw e.kind() == SpinecutException.Kind.NOT_FOUND
          ? overtaken("a version was deleted before it was copied")
          : e;
    }
  }

  private static SpinecutException overtaken(String cause) {
    return SpinecutException.unavailable("BACKUP_OVERTAKEN", cause + "; send this again");
  }
}
