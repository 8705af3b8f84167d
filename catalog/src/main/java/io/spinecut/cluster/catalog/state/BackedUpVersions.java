package io.spinecut.cluster.catalog.state;

import com.google.protobuf.Int64Value;
import com.google.protobuf.StringValue;
import io.spinecut.cluster.catalog.proto.BackedUpVersion;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps readable the versions that were the latest at a backup, while appends go on under a
 * retention. Appends and compactions replace segments, which would go with the last version that
 * names them. A restore would then find no version that it can read.
 *
 * <p>Nothing tells which files an operator still has, or whether one that was sent was saved. So
 * every backup counts, until a user removes or replaces the document, or sets its retention again.
 */
final class BackedUpVersions {
  /** When a retention is set, so many that are known to be saved stay whatever they take. */
  private static final int SAVED_BACKUPS = 2;

  /** The others stay while a document has at most so many. */
  static final int MOST_VERSIONS = 64;

  /** And while all of them take at most so many times the largest, or else {@link #LEAST_ROOM}. */
  private static final int MOST_COPIES = 3;

  private static final long LEAST_ROOM = 256L << 20;

  /** One command lets go of so many versions, or of fewer once so many records have changed. */
  private static final int FREED_AT_ONCE = 64;

  private static final int FREED_RECORDS = 4_096;

  private final Timeline timeline;
  private final Segments segments;
  private final PlacementRecords placements;

  /** The revision of the last backup that was begun. */
  private final Table<Int64Value> lastBegun;

  /** The revision of each whose file was written. */
  private final Table<Int64Value> saved;

  /** By document and number. */
  private final Table<BackedUpVersion> kept;

  /** The owners of those that are no longer kept, but have yet to let go of their segments. */
  private final Table<StringValue> dropped;

  BackedUpVersions(Store store, Timeline timeline, Segments segments, PlacementRecords placements) {
    this.timeline = timeline;
    this.segments = segments;
    this.placements = placements;
    lastBegun = lastBegun(store);
    saved = new Table<>(store, "saved-backups", Int64Value.parser());
    kept = new Table<>(store, "backed-up", BackedUpVersion.parser());
    dropped = new Table<>(store, "dropped-backed-up", StringValue.parser());
  }

  /** In a backup, it has that backup's own revision. */
  static Table<Int64Value> lastBegun(Store store) {
    return new Table<>(store, "last-backup", Int64Value.parser());
  }

  void noteBegun() {
    if (timeline.isFormat6()) {
      lastBegun.put(Int64Value.of(timeline.revision()));
    }
  }

  void noteSaved(long revision) {
    if (lastBegun.get().filter(last -> revision <= last.getValue()).isPresent()) {
      saved.put(Int64Value.of(revision), Table.ordered(revision));
    }
  }

  /** The present state may be that of a saved backup of which the catalog has no note. */
  void assumeSaved() {
    noteBegun();
    noteSaved(timeline.revision());
  }

  /** Call it when an append commits. */
  void noteAppendTo(Version base) {
    long backup = lastBegun.get().map(Int64Value::getValue).orElse(-1L);
    if (backup >= base.getCommittedRevision() && !isKept(base.getDocument(), base.getNumber())) {
      keep(
          base, BackedUpVersion.newBuilder().setFirst(base.getCommittedRevision()).setLast(backup));
    }
  }

  /** For a version that an earlier format has held for the backup from before the upgrade. */
  void noteHeld(Version version) {
    keep(version, BackedUpVersion.newBuilder().setBeforeUpgrade(true));
  }

  private void keep(Version version, BackedUpVersion.Builder record) {
    kept.put(
        record.setNumber(version.getNumber()).build(),
        version.getDocument(),
        Table.ordered(version.getNumber()));
  }

  /** Lets go of a document's oldest versions. That spoils backups, so only a user may cause it. */
  void makeRoom(String name) {
    List<BackedUpVersion> all = kept.values(name).reversed();
    List<BackedUpVersion> sure = all.stream().filter(this::isSaved).limit(SAVED_BACKUPS).toList();
    Map<String, Long> sizes = new HashMap<>();
    long largest =
        all.stream()
            .limit(MOST_VERSIONS)
            .mapToLong(it -> bytes(name, it, new HashSet<>(), sizes))
            .reduce(0, Math::max);
    long room = Math.max(LEAST_ROOM, MOST_COPIES * largest);
    Set<String> counted = new HashSet<>();
    long taken = 0;
    for (int at = 0; at < all.size(); at++) {
      BackedUpVersion version = all.get(at);
      taken += at < MOST_VERSIONS ? bytes(name, version, counted, sizes) : 0;
      if ((taken > room || at >= MOST_VERSIONS) && !sure.contains(version)) {
        drop(name, version.getNumber());
      }
    }
    freeDropped();
  }

  /** What is kept for a version, without the segments that are counted already. */
  private long bytes(
      String name, BackedUpVersion version, Set<String> counted, Map<String, Long> sizes) {
    long bytes = 0;
    for (String id : segments.namedBy(owner(name, version.getNumber()))) {
      bytes += counted.add(id) ? sizes.computeIfAbsent(id, this::bytes) : 0;
    }
    return bytes;
  }

  private long bytes(String uploadId) {
    return placements.get(uploadId).stream()
        .flatMap(it -> it.getGroupsList().stream())
        .mapToLong(Group::getBytes)
        .sum();
  }

  private boolean isSaved(BackedUpVersion version) {
    boolean[] found = {false};
    saved.scanFrom(
        Table.ordered(version.getFirst()),
        (_, at) -> {
          found[0] = at.getValue() <= version.getLast();
          return false;
        });
    return found[0] || version.getBeforeUpgrade();
  }

  private boolean isKept(String name, long number) {
    return kept.get(name, Table.ordered(number)).isPresent();
  }

  /** Call it before a version lets go of its segments. */
  void takeOver(Version version) {
    if (isKept(version.getDocument(), version.getNumber())) {
      List<String> all = new ArrayList<>(segments.namedBy(version.getUploadId()));
      all.add(version.getUploadId());
      segments.add(owner(version.getDocument(), version.getNumber()), all);
    }
  }

  /** What a user removes is freed, whatever a backup lists. */
  void release(String name, long number) {
    if (isKept(name, number)) {
      drop(name, number);
      freeDropped();
    }
  }

  /** The same for a document that is removed, or replaced by an ingest. */
  void releaseAll(String name) {
    List<BackedUpVersion> all = kept.values(name);
    if (!all.isEmpty()) {
      all.forEach(version -> drop(name, version.getNumber()));
      freeDropped();
    }
  }

  private void drop(String name, long number) {
    kept.delete(name, Table.ordered(number));
    String owner = owner(name, number);
    if (!segments.namedBy(owner).isEmpty()) {
      dropped.put(StringValue.of(owner), owner);
    }
  }

  boolean isFreeing() {
    return !dropped.first(1).isEmpty();
  }

  /** Frees some of what was dropped, and leaves the rest to a timer. */
  void freeDropped() {
    List<StringValue> owners = dropped.first(FREED_AT_ONCE + 1);
    int freed = 0;
    for (int records = 0;
        freed < Math.min(owners.size(), FREED_AT_ONCE) && records < FREED_RECORDS;
        freed++) {
      String owner = owners.get(freed).getValue();
      dropped.delete(owner);
      records += segments.releaseNamedBy(owner);
    }
    if (freed < owners.size()) {
      timeline.schedule(timeline.now(), Timeline.Purpose.BACKED_UP);
    }
  }

  /** No upload's ID has a space. */
  private static String owner(String name, long number) {
    return number + " " + name;
  }
}
