package io.spinecut.cluster.backup;

import com.google.common.collect.Lists;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Document;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.storage.Chore;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The versions whose files a backup keeps until this is closed. Their records are on disk. */
final class HeldVersions implements AutoCloseable {
  /** One catalog entry holds the latest versions of so many documents. */
  private static final int DOCUMENTS_AT_ONCE = 2_000;

  private static final Duration SHORTEST_HOLD = Duration.ofSeconds(30);
  private static final int RENEWALS_PER_HOLD = 6;

  /** A hold is as long again for each so many entries, so that renewals load the catalog evenly. */
  private static final int ENTRIES_PER_SHORTEST_HOLD = 50;

  private static final int MOST_TRIES = 20;

  /** What one catalog entry has held. */
  private static final class Hold {
    final List<Version> versions;
    long dueNanos;

    Hold(List<Version> versions) {
      this.versions = versions;
    }
  }

  private final Catalog catalog;
  private final Spool spool = new Spool();
  private final Queue<Hold> holds = new ConcurrentLinkedQueue<>();
  private final AtomicInteger entries = new AtomicInteger();
  private final Chore renewal;

  HeldVersions(Catalog catalog) {
    this.catalog = catalog;
    Duration tick = Duration.ofSeconds(1);
    renewal = new Chore("backup-holds", tick, tick, this::renew);
  }

  /**
   * Each document's latest version at one moment, by name. That is the moment of one entry, which
   * takes the documents that changed last. The others are held before it, and must not change.
   */
  List<Version> holdLatest() {
    Map<String, Version> found = new TreeMap<>();
    for (int tries = 0; tries < MOST_TRIES; tries++) {
      List<Document> all = new ArrayList<>(catalog.documents());
      all.sort(Comparator.comparingLong(Document::getChangedRevision));
      found.keySet().retainAll(new HashSet<>(Lists.transform(all, Document::getName)));
      int quiet = Math.max(0, all.size() - DOCUMENTS_AT_ONCE);
      List<Document> stale = all.subList(0, quiet).stream().filter(it -> !isIn(found, it)).toList();
      List<Document> busy = all.subList(quiet, all.size());
      if (Lists.partition(stale, DOCUMENTS_AT_ONCE).stream().allMatch(it -> holdLatest(it, found))
          && holdLatest(busy, found)
          && areOfOneMoment(found, Set.copyOf(Lists.transform(busy, Document::getName)))) {
        return List.copyOf(found.values());
      }
    }
    throw SpinecutException.unavailable(
        "BACKUP_OVERTAKEN", "documents kept changing while they were listed");
  }

  private static boolean isIn(Map<String, Version> found, Document document) {
    return found.get(document.getName()) instanceof Version known
        && known.getNumber() == document.getLatest().getNumber();
  }

  /** Returns false if one has been removed. */
  private boolean holdLatest(List<Document> documents, Map<String, Version> found) {
    Duration time = holdTime();
    Optional<List<Version>> latest =
        hold(documents.stream().map(it -> name(it.getName(), Conventions.LATEST)).toList(), time);
    latest.ifPresent(all -> keep(all, time).forEach(it -> found.put(it.getDocument(), it)));
    return latest.isPresent();
  }

  /** No other than the busy ones has changed, and none was made before a version that was found. */
  private boolean areOfOneMoment(Map<String, Version> found, Set<String> busy) {
    long moment = found.values().stream().mapToLong(Version::getCommittedRevision).max().orElse(0);
    int unchanged = 0;
    for (Document document : catalog.documents()) {
      if (!found.containsKey(document.getName()) && hasVersionBefore(document.getName(), moment)) {
        return false;
      }
      unchanged += !busy.contains(document.getName()) && isIn(found, document) ? 1 : 0;
    }
    return unchanged == found.size() - busy.size();
  }

  private boolean hasVersionBefore(String document, long revision) {
    return unlessRemoved(() -> catalog.versions(document)).orElse(List.of()).stream()
        .anyMatch(it -> it.getCommittedRevision() < revision);
  }

  /** A document's versions, oldest first. */
  List<Version> holdUpTo(Version latest) {
    List<Version> all = new SpooledList<>(spool, Version.parser());
    var _ =
        unlessRemoved(() -> {
          catalog.forEachPageOfVersions(
              latest.getDocument(),
              page -> {
                List<Version> older =
                    page.stream()
                        .filter(it -> it.getNumber() < latest.getNumber())
                        .map(it -> name(it.getDocument(), it.getNumber()))
                        .toList();
                Duration time = holdTime();
                all.addAll(keep(holdWhatIsLeft(older, time), time));
              });
          return all;
        });
    all.add(latest);
    return all;
  }

  private Duration holdTime() {
    return SHORTEST_HOLD.multipliedBy(1 + entries.get() / ENTRIES_PER_SHORTEST_HOLD);
  }

  private List<Version> keep(List<Version> versions, Duration time) {
    if (!versions.isEmpty()) {
      var hold = new Hold(new SpooledList<>(spool, Version.parser()));
      versions.forEach(it -> hold.versions.add(it.toBuilder().clearInfo().build()));
      hold.dueNanos = due(time);
      holds.add(hold);
      entries.incrementAndGet();
    }
    return versions;
  }

  private static long due(Duration time) {
    return System.nanoTime() + time.toNanos() / RENEWALS_PER_HOLD;
  }

  private void renew() {
    for (Hold hold : holds) {
      if (hold.dueNanos - System.nanoTime() <= 0) {
        Duration time = holdTime();
        var _ = holdWhatIsLeft(List.copyOf(hold.versions), time);
        hold.dueNanos = due(time);
      }
    }
  }

  /** The catalog holds all or none. The newer half goes first, as a retention takes the oldest. */
  private List<Version> holdWhatIsLeft(List<Version> wanted, Duration time) {
    return hold(wanted, time)
        .orElseGet(() -> {
          if (wanted.size() == 1) {
            return List.of();
          }
          int half = wanted.size() / 2;
          List<Version> newer = holdWhatIsLeft(wanted.subList(half, wanted.size()), time);
          List<Version> older = holdWhatIsLeft(wanted.subList(0, half), time);
          return Stream.concat(older.stream(), newer.stream()).toList();
        });
  }

  private Optional<List<Version>> hold(List<Version> wanted, Duration time) {
    return unlessRemoved(() -> wanted.isEmpty() ? wanted : catalog.holdAll(wanted, time));
  }

  private static <T> Optional<T> unlessRemoved(Supplier<T> call) {
    try {
      return Optional.of(call.get());
    } catch (SpinecutException e) {
      if (e.kind() != SpinecutException.Kind.NOT_FOUND) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static Version name(String document, long number) {
    return Version.newBuilder().setDocument(document).setNumber(number).build();
  }

  @Override
  public void close() {
    renewal.close();
    spool.close();
  }
}
