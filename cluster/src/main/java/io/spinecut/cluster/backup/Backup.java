package io.spinecut.cluster.backup;

import static io.spinecut.cluster.backup.Layout.BACKUPS;
import static io.spinecut.cluster.backup.Layout.FILES;
import static io.spinecut.cluster.backup.Layout.PENDING;

import io.spinecut.cluster.backup.proto.BackupIndex;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.tree.error.SpinecutException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Takes one backup, and drops older ones. Several may run on a repository without a lock.
 *
 * <p>Each first writes its index as pending, which keeps its files from being deleted. A drop
 * deletes the pending indexes that are older than its own backup, and only then reads the rest. So
 * a backup is whole if its pending index is still there once the final one is written.
 *
 * @param width how many files to copy at once
 */
record Backup(Peers peers, Manifests manifests, Repository repository, Job job, int width) {
  /**
   * @param tag the same for each copy of a request, so that those make one backup
   * @param keep how many backups to leave, or 0 for all
   */
  Backups.Summary take(String tag, int keep) {
    var layout = new Layout(repository);
    NavigableMap<String, Long> whole = layout.indexes(BACKUPS);
    var copied = new AtomicLong();
    BackupIndex index =
        whole.keySet().stream()
            .filter(id -> id.endsWith(tag))
            .findFirst()
            .map(layout::choose)
            .orElseGet(() -> write(layout, whole, tag, copied));
    if (keep > 0) {
      dropOlder(layout, index.getId(), keep);
    }
    return Backups.Summary.of(
        index.getId(), index.getDocumentsList(), copied.get(), layout.indexes(BACKUPS).keySet());
  }

  private BackupIndex write(
      Layout layout, NavigableMap<String, Long> whole, String tag, AtomicLong copied) {
    String id = Layout.nextId(whole, Instant.now(), tag);
    try (var snapshot = new Snapshot(peers, manifests)) {
      BackupIndex index = whileStored(snapshot::take).setId(id).build();
      if (index.getDocumentsCount() == 0 && !whole.isEmpty()) {
        throw new SpinecutException(
            SpinecutException.Kind.CONFLICT,
            "NOTHING_TO_BACK_UP",
            "This cluster has no documents, and its backup would take the place of the newest there. Restore first, or choose another target.");
      }
      byte[] content = IndexFile.toBytes(index);
      repository.write(PENDING + "/" + id, content);
      // A newer one's drop may have read the pending indexes before this one.
      if (layout.indexes(BACKUPS).higherKey(id) != null) {
        throw overtaken();
      }
      copy(layout, snapshot, Layout.entries(index.getDocumentsList()), copied);
      requirePending(layout, id);
      repository.write(BACKUPS + "/" + id, content);
      if (!layout.indexes(PENDING).containsKey(id)) {
        repository.delete(BACKUPS + "/" + id);
        throw overtaken();
      }
      repository.delete(PENDING + "/" + id);
      return index;
    }
  }

  private void copy(Layout layout, Snapshot snapshot, List<Layout.Entry> all, AtomicLong copied) {
    Map<String, Long> present = layout.files();
    job.begin("copying", Backups.bytes(all));
    peers
        .concurrency()
        .map(
            all,
            width,
            entry -> {
              long length = entry.file().length();
              if (present.getOrDefault(entry.name(), -1L) != length) {
                repository.save(
                    entry.path(), entry.file(), whileStored(() -> snapshot.sources(entry)));
                copied.addAndGet(length);
              }
              job.advance(length);
              return entry;
            });
  }

  /** A hold lapses while its coordinator is paused or cut off, and a purge ends it. */
  private static <T> T whileStored(Supplier<T> work) {
    try {
      return work.get();
    } catch (SpinecutException e) {
      throw e.kind() == SpinecutException.Kind.NOT_FOUND
          ? SpinecutException.unavailable(
              "BACKUP_OVERTAKEN", "a version was deleted before it was copied; send this again")
          : e;
    }
  }

  private void requirePending(Layout layout, String id) {
    job.requireWanted();
    if (!layout.indexes(PENDING).containsKey(id)) {
      throw overtaken();
    }
  }

  private static SpinecutException overtaken() {
    return SpinecutException.unavailable(
        "BACKUP_OVERTAKEN", "a newer backup was finished there first; send this again");
  }

  private void dropOlder(Layout layout, String own, int keep) {
    job.begin("dropping", 0);
    Set<String> unused = new HashSet<>(layout.files().keySet());
    layout.indexes(PENDING).headMap(own).keySet().forEach(id -> delete(PENDING, id));
    // One that ends meanwhile is in the second list before it leaves the first.
    layout.indexes(PENDING).forEach((id, length) -> spare(layout, PENDING, id, length, unused));
    NavigableMap<String, Long> whole = layout.indexes(BACKUPS);
    List<String> dropped = new ArrayList<>(whole.descendingKeySet().stream().skip(keep).toList());
    dropped.removeIf(id -> id.compareTo(own) >= 0);
    dropped.forEach(whole::remove);
    whole.forEach((id, length) -> spare(layout, BACKUPS, id, length, unused));
    dropped.reversed().forEach(id -> delete(BACKUPS, id));
    peers.concurrency().map(List.copyOf(unused), width, name -> delete(FILES, name));
  }

  /** Takes an index's files out of the set, unless the index has gone since it was listed. */
  private static void spare(
      Layout layout, String folder, String id, long length, Set<String> unused) {
    try {
      for (Layout.Entry entry :
          Layout.entries(layout.read(folder, id, length).getDocumentsList())) {
        unused.remove(entry.name());
      }
    } catch (SpinecutException e) {
      if (e.retryable() || layout.indexes(folder).containsKey(id)) {
        throw e;
      }
    }
  }

  private String delete(String folder, String name) {
    job.requireWanted();
    repository.delete(folder + "/" + name);
    return name;
  }
}
