package io.spinecut.cluster.projections;

import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Which projection is built next. Those that users have asked for are built one at a time, and
 * never wait for automatic ones. Times are in nanoseconds.
 */
final class BuildQueue {
  /** A build that has run for so long may hang, so the next no longer waits for it. */
  static final Duration OVERDUE = Duration.ofMinutes(5);

  /** A survey is many passes, each of which waits for its last worker. Others use that time. */
  private static final int AUTOMATIC_AT_ONCE = 3;

  /** A build waits no longer for one of a far larger document. */
  static final Duration LONGEST_TURN = Duration.ofMinutes(2);

  private static final Duration LEAST_REST = Duration.ofSeconds(2);
  private static final int MOST_DOUBLINGS = 8;

  /** So a document that changes faster than its projection is built costs a fifth of the time. */
  private static final int REST_PER_BUILD_TIME = 4;

  private record Key(String document, String id) {
    Key(ProjectionEntry entry) {
      this(entry.getDocument(), entry.getId());
    }
  }

  private record Running(boolean isAutomatic, double saving, long since) {
    boolean precedes(Running other) {
      return saving == other.saving ? since - other.since < 0 : saving > other.saving;
    }
  }

  /**
   * The wait after a build.
   *
   * @param version the latest when it began
   * @param faults how many builds in a row have met one
   */
  private record Rest(long since, long nanos, long version, int faults) {}

  private final Map<Key, Running> running = new HashMap<>();
  private final Map<Key, Rest> rests = new HashMap<>();

  synchronized boolean isBusy() {
    return !running.isEmpty();
  }

  synchronized Optional<ProjectionEntry> next(List<ProjectionEntry> all, long now) {
    Set<Key> wanted =
        all.stream()
            .filter(it -> it.getShelvedUntil() == 0)
            .map(Key::new)
            .collect(Collectors.toSet());
    rests.keySet().retainAll(wanted);
    return all.stream()
        .filter(it -> ProjectionState.of(it) == ProjectionState.PENDING)
        .filter(it -> !running.containsKey(new Key(it)) && isRested(it, now))
        .filter(it -> hasRoom(it, now))
        .min(
            Comparator.comparing(ProjectionEntry::getAutomatic)
                .thenComparingDouble(it -> -savingOf(it))
                .thenComparingLong(ProjectionEntry::getBegunAt));
  }

  /** How dear its queries are without it, and how often they came while it was in use. */
  private static double savingOf(ProjectionEntry entry) {
    return ProjectionBudget.saving(entry, entry.getUsedAt());
  }

  /** An automatic one rests again at each new version, as its build would be outdated unread. */
  private boolean isRested(ProjectionEntry entry, long now) {
    Rest rest = rests.get(new Key(entry));
    if (rest == null || now - rest.since >= rest.nanos) {
      return true;
    }
    if (entry.getAutomatic() && entry.getLatestVersion() != rest.version) {
      rests.put(new Key(entry), new Rest(now, rest.nanos, entry.getLatestVersion(), rest.faults));
    }
    return false;
  }

  /** One that saves far more than any that is being built doesn't wait for those. */
  private boolean hasRoom(ProjectionEntry entry, long now) {
    boolean isAutomatic = entry.getAutomatic();
    List<Running> alike =
        running.values().stream().filter(it -> it.isAutomatic == isAutomatic).toList();
    int atOnce = isAutomatic ? AUTOMATIC_AT_ONCE : 1;
    boolean anyIsOverdue = alike.stream().anyMatch(it -> now - it.since >= OVERDUE.toNanos());
    boolean isUrgent =
        isAutomatic && alike.stream().allMatch(it -> savingOf(entry) > 2 * it.saving);
    return alike.size() < atOnce + (anyIsOverdue || isUrgent ? 1 : 0);
  }

  /**
   * Whether a running build should go on from its survey. The rest fills the cores, so automatic
   * ones that shared them would all end late. They go one by one, by what they save.
   */
  synchronized boolean isInTurn(ProjectionEntry entry, long now) {
    return !(running.get(new Key(entry)) instanceof Running own)
        || !own.isAutomatic
        || now - own.since >= LONGEST_TURN.toNanos()
        || running.values().stream().noneMatch(it -> it.isAutomatic && it.precedes(own));
  }

  synchronized void begin(ProjectionEntry entry, long now) {
    running.put(new Key(entry), new Running(entry.getAutomatic(), savingOf(entry), now));
  }

  /**
   * Returns how many of its builds in a row have met a fault.
   *
   * @param isWasted whether it is still pending
   */
  synchronized int end(ProjectionEntry entry, boolean isWasted, boolean isFault, long now) {
    var key = new Key(entry);
    long took = running.remove(key) instanceof Running it ? now - it.since : 0;
    Rest last = rests.remove(key);
    int earlier = last == null ? 0 : last.faults;
    int faults = isFault ? earlier + 1 : 0;
    if (isWasted) {
      long least = LEAST_REST.toNanos() << Math.min(earlier, MOST_DOUBLINGS);
      // One new version doesn't show that more will follow.
      long nanos = isFault || last == null ? least : Math.max(least, REST_PER_BUILD_TIME * took);
      rests.put(key, new Rest(now, nanos, entry.getLatestVersion(), faults));
    }
    return faults;
  }
}
