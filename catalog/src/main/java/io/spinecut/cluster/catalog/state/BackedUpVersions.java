package io.spinecut.cluster.catalog.state;

import com.google.protobuf.Int64Value;
import io.spinecut.cluster.catalog.proto.Version;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps readable the versions that were the latest at a backup, while appends go on under a
 * retention. Appends and compactions replace segments, which would go with the last version that
 * names them. A restore would then find no version that it can read.
 */
final class BackedUpVersions {
  private static final int KEPT_BACKUPS = 2;

  private final Timeline timeline;
  private final Segments segments;

  /** The revision of the last backup that was begun. */
  private final Table<Int64Value> lastBegun;

  /** The same for the last whose file was written. */
  private final Table<Int64Value> lastSaved;

  /** The number and revision of each version to keep, by document and number. */
  private final Table<Version> kept;

  BackedUpVersions(Store store, Timeline timeline, Segments segments) {
    this.timeline = timeline;
    this.segments = segments;
    lastBegun = new Table<>(store, "last-backup", Int64Value.parser());
    lastSaved = new Table<>(store, "saved-backup", Int64Value.parser());
    kept = new Table<>(store, "backed-up", Version.parser());
  }

  void noteBegun() {
    if (timeline.isFormat6()) {
      lastBegun.put(Int64Value.of(timeline.revision()));
    }
  }

  void noteSaved() {
    lastBegun.get().ifPresent(lastSaved::put);
  }

  /** Call it when an append commits. A backup that failed displaces none that was saved. */
  void noteAppendTo(Version base) {
    String name = base.getDocument();
    if (!covers(lastBegun, base) || isKept(name, base.getNumber())) {
      return;
    }
    List<Version> earlier = kept.values(name);
    if (earlier.size() == KEPT_BACKUPS) {
      Version spare = covers(lastSaved, earlier.getLast()) ? earlier.getFirst() : earlier.getLast();
      release(name, spare.getNumber());
    }
    var brief =
        Version.newBuilder()
            .setNumber(base.getNumber())
            .setCommittedRevision(base.getCommittedRevision());
    kept.put(brief.build(), name, Table.ordered(base.getNumber()));
  }

  private static boolean covers(Table<Int64Value> backup, Version version) {
    return backup.get().filter(at -> at.getValue() >= version.getCommittedRevision()).isPresent();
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
      kept.delete(name, Table.ordered(number));
      var _ = segments.releaseNamedBy(owner(name, number));
    }
  }

  /** The same for a document that is removed, or replaced by an ingest. */
  void releaseAll(String name) {
    kept.values(name).forEach(version -> release(name, version.getNumber()));
  }

  /** No upload's ID has a space. */
  private static String owner(String name, long number) {
    return number + " " + name;
  }
}
