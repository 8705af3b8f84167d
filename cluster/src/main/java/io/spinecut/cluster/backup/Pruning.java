package io.spinecut.cluster.backup;

import static io.spinecut.cluster.backup.Layout.BACKUPS;
import static io.spinecut.cluster.backup.Layout.FILES;
import static io.spinecut.cluster.backup.Layout.PENDING;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import io.spinecut.cluster.backup.proto.SavedSegment;
import io.spinecut.cluster.catalog.proto.RecentBackups;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.storage.Peers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Drops a cluster's older backups from a target, beside any that are running there. A file goes
 * only if a dropped index names it and no other does. Any error stops this.
 *
 * <p>It needs no lock. Only indexes from before the new backup's moment are dropped, so their files
 * that it lacks had left the cluster by then, and no backup that begins later names them. One that
 * began earlier has a pending index by now, or starts again once it has written that. The catalog
 * names the recent ones, so it does no harm if a listing lags.
 */
final class Pruning {
  /** A catalog that was restored may have forgotten some of a backup's uploads. */
  private static final int UPLOADS_ASKED_FOR = 1_000;

  private final Peers peers;
  private final Layout layout;
  private final Job job;
  private final Attempt attempt;
  private final int width;

  /** The uploads whose files stay, or have been deleted already. */
  private final Fingerprints settled = new Fingerprints();

  Pruning(Peers peers, Layout layout, Job job, Attempt attempt, int width) {
    this.peers = peers;
    this.layout = layout;
    this.job = job;
    this.attempt = attempt;
    this.width = width;
  }

  /** Leaves {@code own}, which is whole, and this cluster's newest {@code keep}. */
  void dropOlder(Index own, int keep) {
    job.begin("dropping", 0);
    Map<String, RecentBackups.Entry> recent =
        attempt.take(it -> it).getRecent().getEntriesList().stream()
            .collect(toMap(RecentBackups.Entry::getId, it -> it, (_, later) -> later));
    // One that ends meanwhile is in the second folder before it leaves the first.
    NavigableSet<String> pending = layout.indexes(PENDING, recent.keySet());
    NavigableSet<String> whole = layout.indexes(BACKUPS, recent.keySet());
    NavigableSet<String> all = new TreeSet<>(whole);
    all.addAll(pending);
    all.add(own.id);
    Set<String> earlier = Set.copyOf(own.earlier);
    List<String> dropped = new ArrayList<>();
    boolean isAlone = true;
    int newer = 0;
    for (String id : all.descendingSet()) {
      if (id.equals(own.id)) {
        spare(own);
        newer++;
        continue;
      }
      RecentBackups.Entry known = recent.getOrDefault(id, RecentBackups.Entry.getDefaultInstance());
      try (Index index = find(id).orElse(null)) {
        if (index == null) {
          continue;
        }
        boolean isOurs = isOfThisCluster(index);
        boolean isWanted =
            whole.contains(id)
                ? newer < keep
                : known.getRunning() || (known.getCommitted() && newer < keep);
        if (isOurs && earlier.contains(id) && !isWanted) {
          dropped.add(id);
        } else {
          spare(index);
          isAlone &= whole.contains(id);
        }
        newer += isOurs && whole.contains(id) ? 1 : 0;
      }
    }
    // No whole backup may be left with files that go with another.
    dropped.reversed().stream().filter(whole::contains).forEach(this::unlist);
    dropped.reversed().forEach(this::deleteWithFiles);
    if (isAlone) {
      deleteTemporaries();
    }
  }

  /** Empty only if another has dropped it. */
  private Optional<Index> find(String id) {
    Optional<Index> index = layout.find(id);
    for (String folder : index.isEmpty() ? List.of(PENDING, BACKUPS) : List.<String>of()) {
      if (layout.indexes(folder).contains(id)) {
        throw Damage.missing(layout.repository().show(folder + "/" + id));
      }
    }
    return index;
  }

  /** A catalog never forgets an upload, and a restore gives each a new ID. */
  private boolean isOfThisCluster(Index index) {
    List<String> uploads =
        FluentIterable.from(index.segments())
            .limit(UPLOADS_ASKED_FOR)
            .transform(SavedSegment::getUpload)
            .toList();
    return uploads.isEmpty()
        || peers.catalog().uploadStates(uploads).stream()
            .anyMatch(it -> it != Upload.State.UNKNOWN);
  }

  private void spare(Index index) {
    index.segments().forEach(it -> settled.add(it.getUpload()));
  }

  /** Its index becomes a pending one, so that a later drop can go on if this one is broken off. */
  private void unlist(String id) {
    try (Index index = find(id).orElse(null)) {
      if (index != null) {
        var _ = attempt.takeWhileAwaited(it -> it);
        layout.write(PENDING, index);
        layout.delete(BACKUPS, id);
      }
    }
  }

  private void deleteWithFiles(String id) {
    try (Index index = layout.read(PENDING, id).orElse(null)) {
      if (index != null) {
        var _ = attempt.takeWhileAwaited(it -> it);
        var unused = Iterables.filter(index.segments(), it -> settled.add(it.getUpload()));
        delete(Iterables.transform(Layout.entries(unused), Layout.Entry::path));
        layout.delete(PENDING, id);
      }
    }
  }

  /** No index names these. If one is being written after all, its backup only starts again. */
  private void deleteTemporaries() {
    List<String> paths = Collections.synchronizedList(new ArrayList<>());
    List.of(BACKUPS, PENDING, FILES).forEach(it -> layout.forEachTemporary(it, paths::add));
    delete(paths);
  }

  private void delete(Iterable<String> paths) {
    for (List<String> part : Iterables.partition(paths, Layout.FILES_AT_ONCE)) {
      peers
          .concurrency()
          .map(
              part,
              width,
              path -> {
                job.requireWanted();
                layout.repository().delete(path);
                return path;
              });
    }
  }
}
