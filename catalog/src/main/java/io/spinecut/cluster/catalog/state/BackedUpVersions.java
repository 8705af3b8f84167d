package io.spinecut.cluster.catalog.state;

import com.google.protobuf.Int64Value;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps readable the versions that were the latest at a backup, while appends go on under a
 * retention. Nearly every append merges its base's newest small segments into its own, so they
 * would go with the base, and a restore would find no version that it can read. They are kept here,
 * up to a limit. The large segments stay for as long as later versions share them.
 */
final class BackedUpVersions {
  /** The last backup may have failed after it was noted. */
  private static final int KEPT_BACKUPS = 2;

  private final Timeline timeline;
  private final Segments segments;
  private final PlacementRecords placements;
  private final Table<Upload> uploads;

  /** The revision at which the last backup began. */
  private final Table<Int64Value> lastBackup;

  /** The numbers of the versions that have segments kept, by document and number. */
  private final Table<Int64Value> kept;

  BackedUpVersions(
      Store store,
      Timeline timeline,
      Segments segments,
      PlacementRecords placements,
      Table<Upload> uploads) {
    this.timeline = timeline;
    this.segments = segments;
    this.placements = placements;
    this.uploads = uploads;
    lastBackup = new Table<>(store, "last-backup", Int64Value.parser());
    kept = new Table<>(store, "backed-up", Int64Value.parser());
  }

  void noteBackup() {
    if (timeline.isFormat6()) {
      lastBackup.put(Int64Value.of(timeline.revision()));
    }
  }

  /** Call it when an append commits, while its base is still listed. */
  void keep(Version base, long mostBytes) {
    String name = base.getDocument();
    if (lastBackup.get().filter(at -> at.getValue() >= base.getCommittedRevision()).isEmpty()
        || kept.get(name, Table.ordered(base.getNumber())).isPresent()) {
      return;
    }
    List<Int64Value> earlier = kept.values(name);
    if (earlier.size() == KEPT_BACKUPS) {
      release(name, earlier.getFirst().getValue());
    }
    kept.put(Int64Value.of(base.getNumber()), name, Table.ordered(base.getNumber()));
    segments.add(owner(name, base.getNumber()), newestWithin(base, mostBytes / KEPT_BACKUPS));
  }

  private List<String> newestWithin(Version version, long bytes) {
    List<Version> makers =
        Stream.concat(
                Stream.of(version.getUploadId()), segments.namedBy(version.getUploadId()).stream())
            .map(id -> uploads.get(id).orElseThrow().getVersion())
            .sorted(Comparator.comparingLong(Version::getNumber).reversed())
            .toList();
    List<String> chosen = new ArrayList<>();
    long room = bytes;
    for (Version maker : makers) {
      Placement placement = placements.get(maker.getUploadId()).orElseThrow();
      long size = placement.getGroupsList().stream().mapToLong(Group::getBytes).sum();
      // Chunks of an older format go once they are converted.
      if (size < room && placement.getChunkFormat() >= Conventions.CONVERTED_FORMAT) {
        chosen.add(maker.getUploadId());
        room -= size;
      }
    }
    return chosen;
  }

  /** What a user removes is freed, whatever a backup lists. */
  void release(String name, long number) {
    if (kept.get(name, Table.ordered(number)).isPresent()) {
      kept.delete(name, Table.ordered(number));
      var _ = segments.releaseNamedBy(owner(name, number));
    }
  }

  /** The same for a document that is removed, or replaced by an ingest. */
  void releaseAll(String name) {
    kept.values(name).forEach(number -> release(name, number.getValue()));
  }

  /** No upload's ID has a space. */
  private static String owner(String name, long number) {
    return number + " " + name;
  }
}
