package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The history of the latest versions, as far as formats before 6 recorded it. They kept no time of
 * a removal, only its place among the commits. So unless the leader saw it in the log, it counts
 * from the first commit after it, of any document, and until then the removed version does.
 */
final class EarlierVersions {
  /** From this wall time, the version with this number was the document's latest. */
  record Change(String document, long millis, long number) {}

  /** {@code goneAt} is the revision at which its files went, or the greatest if they are there. */
  private record Life(Version version, long goneAt) {}

  private record Event(long revision, Version version, boolean isRemoval, Optional<Long> millis) {}

  private final long nowMillis;
  private final Predicate<Version> isRemovedByUser;
  private final Map<String, NavigableMap<Long, Life>> lives = new TreeMap<>();

  /** The wall time of each commit, by its revision. */
  private final NavigableMap<Long, Long> commits = new TreeMap<>();

  private final Map<String, Command.Removal> seen = new HashMap<>();

  EarlierVersions(
      long nowMillis,
      Table<Upload> uploads,
      PlacementRecords placements,
      Predicate<Version> isRemovedByUser,
      List<Command.Removal> removals) {
    removals.forEach(it -> seen.put(it.getNumber() + " " + it.getDocument(), it));
    this.nowMillis = nowMillis;
    this.isRemovedByUser = isRemovedByUser;
    uploads.scanFrom(
        "",
        (id, upload) -> {
          if (upload.hasVersion()) {
            boolean isGone = upload.getState() == Upload.State.DELETED;
            add(new Life(upload.getVersion(), isGone ? placements.revision(id) : Long.MAX_VALUE));
          }
          return true;
        });
  }

  /** A version that was converted has several uploads. */
  private void add(Life life) {
    Version version = life.version;
    commits.merge(version.getCommittedRevision(), version.getCommittedAt(), Math::max);
    lives
        .computeIfAbsent(version.getDocument(), _ -> new TreeMap<>())
        .merge(version.getNumber(), life, (one, other) -> one.goneAt > other.goneAt ? one : other);
  }

  private List<Version> versions() {
    return lives.values().stream().flatMap(it -> it.values().stream()).map(Life::version).toList();
  }

  long firstMillis() {
    return versions().stream().mapToLong(Version::getCommittedAt).reduce(nowMillis, Math::min);
  }

  /** The time of the last commit before a wall time, or 0. */
  long lastCommitBefore(long millis) {
    return versions().stream()
        .mapToLong(Version::getCommittedAt)
        .filter(it -> it < millis)
        .reduce(0, Math::max);
  }

  /** In the order in which they happened to each document. */
  List<Change> changes() {
    List<Change> changes = new ArrayList<>();
    lives.forEach((document, byNumber) -> {
      TreeSet<Long> listed = new TreeSet<>();
      for (Event event : events(byNumber)) {
        long number = event.version.getNumber();
        if (!event.isRemoval) {
          listed.add(number);
          changes.add(new Change(document, event.version.getCommittedAt(), number));
        } else if (listed.remove(number) && !listed.isEmpty() && listed.last() < number) {
          event.millis.ifPresent(at -> changes.add(new Change(document, at, listed.last())));
        }
      }
    });
    return changes;
  }

  private Event removal(Life life) {
    Command.Removal exact = seen.get(life.version.getNumber() + " " + life.version.getDocument());
    if (exact != null) {
      return new Event(exact.getRevision(), life.version, true, Optional.of(exact.getWallMillis()));
    }
    var nextCommit = Optional.ofNullable(commits.higherEntry(life.goneAt));
    return new Event(life.goneAt, life.version, true, nextCommit.map(Map.Entry::getValue));
  }

  private List<Event> events(NavigableMap<Long, Life> byNumber) {
    List<Event> events = new ArrayList<>();
    for (Life life : byNumber.values()) {
      events.add(
          new Event(life.version.getCommittedRevision(), life.version, false, Optional.empty()));
      if (isRemovedByUser.test(life.version)) {
        events.add(removal(life));
      }
    }
    events.sort(Comparator.comparingLong(Event::revision));
    return events;
  }
}
