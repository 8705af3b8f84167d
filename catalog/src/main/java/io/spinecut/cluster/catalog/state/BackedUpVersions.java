package io.spinecut.cluster.catalog.state;

import com.google.protobuf.Int64Value;
import io.spinecut.cluster.catalog.proto.BackedUpVersion;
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

  /** The revision of each whose file was written. */
  private final Table<Int64Value> saved;

  /** By document and number. */
  private final Table<BackedUpVersion> kept;

  BackedUpVersions(Store store, Timeline timeline, Segments segments) {
    this.timeline = timeline;
    this.segments = segments;
    lastBegun = new Table<>(store, "last-backup", Int64Value.parser());
    saved = new Table<>(store, "saved-backups", Int64Value.parser());
    kept = new Table<>(store, "backed-up", BackedUpVersion.parser());
  }

  void noteBegun() {
    if (timeline.isFormat6()) {
      lastBegun.put(Int64Value.of(timeline.revision()));
    }
  }

  void noteSaved() {
    lastBegun.get().ifPresent(at -> saved.put(at, Table.ordered(at.getValue())));
  }

  /** Call it when an append commits. A backup that failed displaces none that was saved. */
  void noteAppendTo(Version base) {
    String name = base.getDocument();
    long backup = lastBegun.get().map(Int64Value::getValue).orElse(-1L);
    if (backup < base.getCommittedRevision() || isKept(name, base.getNumber())) {
      return;
    }
    var newest =
        BackedUpVersion.newBuilder()
            .setNumber(base.getNumber())
            .setFirst(base.getCommittedRevision())
            .setLast(backup)
            .build();
    int room = KEPT_BACKUPS - (isSaved(newest) ? 1 : 0);
    for (BackedUpVersion earlier : kept.values(name).reversed()) {
      if (room > 0 && isSaved(earlier)) {
        room--;
      } else {
        release(name, earlier.getNumber());
      }
    }
    kept.put(newest, name, Table.ordered(base.getNumber()));
  }

  private boolean isSaved(BackedUpVersion version) {
    boolean[] found = {false};
    saved.scanFrom(
        Table.ordered(version.getFirst()),
        (_, at) -> {
          found[0] = at.getValue() <= version.getLast();
          return false;
        });
    return found[0];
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
