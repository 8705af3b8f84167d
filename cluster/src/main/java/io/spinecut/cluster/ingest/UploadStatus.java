package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.proto.FetchProgress;
import java.util.List;
import java.util.Optional;

/**
 * How far an upload has come.
 *
 * @param version present once it has committed, and then nothing else matters
 * @param saved the stretches that are on three machines, in order
 * @param checks checksums that cover them, for a client to compare with its source before it
 *     resumes
 * @param complete whether nothing more need be sent before the commit
 * @param splittable false once it is known that a range can't start at an arbitrary byte
 * @param activity changes every few seconds while anybody is sending or committing
 * @param attempts how often it was begun
 * @param whole what a commit would make the version from, once the source is saved to its end
 * @param digest the digest of that, or empty
 * @param fetching present, in place of any ranges, if workers fetch the source
 */
public record UploadStatus(
    String upload,
    Optional<Version> version,
    List<Range> saved,
    List<Check> checks,
    boolean complete,
    boolean splittable,
    int activity,
    int attempts,
    Optional<Check> whole,
    String digest,
    Optional<FetchProgress> fetching) {

  /** Bytes of the source. */
  public record Range(long start, long end, Ending ending) {}

  /** What a range ends with. Only after a cut must more be sent. */
  public enum Ending {
    CUT,
    SOURCE,
    ERROR
  }

  /** The CRC-32C of bytes of the source. */
  public record Check(long start, long end, int checksum) {}

  static UploadStatus committed(Upload record) {
    return new UploadStatus(
        record.getId(),
        Optional.of(record.getVersion()),
        List.of(),
        List.of(),
        true,
        false,
        0,
        record.getAttempt(),
        Optional.empty(),
        "",
        Optional.empty());
  }

  static UploadStatus fetching(Upload record, FetchProgress progress, int activity) {
    return new UploadStatus(
        record.getId(),
        Optional.empty(),
        List.of(),
        List.of(),
        false,
        false,
        activity,
        record.getAttempt(),
        Optional.empty(),
        "",
        Optional.of(progress));
  }
}
