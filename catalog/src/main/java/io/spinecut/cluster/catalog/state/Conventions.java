package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.Upload;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The numbers and names on which the catalog and its callers agree. */
public final class Conventions {
  /** From format 8: the base of an append that is to be its document's first version. */
  public static final String NO_BASE = "-";

  /** Stands for the newest version wherever a version number is taken. */
  public static final long LATEST = 0;

  /** How many machines hold each chunk. */
  public static final int COPIES = 3;

  public static final int MAX_ANSWER_BYTES = 1 << 20;

  public static final int RECENT_QUERIES = 50;

  /** The most that the list of everyone's queries has of those that are running. */
  public static final int LISTED_RUNNING_QUERIES = 1_000;

  /** That list has only so much of each text, so that it fits in one reply. */
  public static final int LISTED_TEXT_CHARACTERS = 500;

  /**
   * A clock has jumped once it is further ahead. An election, or a user's clock's lead, is less.
   */
  public static final long MOST_AHEAD_MILLIS = 60_000;

  /** The version of chunks that a conversion writes. */
  public static final int CONVERTED_FORMAT = 5;

  /** The first version of chunks that anything was converted to. */
  public static final int FIRST_CONVERTED_FORMAT = 3;

  /** The version of chunks from which a conversion may name the files of other uploads. */
  static final int SHARING_FORMAT = 4;

  /** Ends the ID of a conversion. No random ID is as long. */
  public static final String CONVERTED = suffix(CONVERTED_FORMAT);

  /** Ends the ID of a compaction, as it did that of a conversion to version 4 of chunks. */
  public static final String COMPACTED = suffix(SHARING_FORMAT);

  /** Ends the ID of a conversion to version 3 of chunks. */
  public static final String FORMERLY_CONVERTED = suffix(FIRST_CONVERTED_FORMAT);

  /** Ends the ID of a purge's rewrite. */
  static final String PURGED = "e" + CONVERTED_FORMAT;

  /** Ends the ID of a purge's rewrite that shares chunks with its earlier ones. */
  static final String PURGED_IN_PART = "d" + CONVERTED_FORMAT;

  static final int RANDOM_ID_LENGTH = 32;

  /** Each compaction of a version has a higher aim than the last, or frees what that one left. */
  private static final int MOST_COMPACTIONS = 4;

  /** The document of the uploads that own the files of results. No user can give this name. */
  public static final String RESULTS = "(results)";

  /**
   * The user who pins versions for the backup from before an upgrade, until the catalog has format
   * 6. No token can have this name.
   */
  public static final String UPGRADE = "(upgrade)";

  /** The owner of the uploads of restores. No token can have this name. */
  public static final String RESTORE = "(restore)";

  /** The part of a result's progress that lists the files of a complete result. */
  public static final String FILES_PART = "files";

  /** Starts the name of each part that says what one request has saved of a document. */
  public static final String SEGMENT_PREFIX = "segment-";

  /** The catalog's format from which it checks preconditions, and a draining worker can be dead. */
  public static final int GUARDED_FORMAT = 3;

  private Conventions() {}

  /**
   * The upload ID under which an upload's files are stored once they are converted. A backup from
   * before any switch finds it from the ID that it has.
   */
  public static String converted(String uploadId) {
    return converted(uploadId, CONVERTED_FORMAT);
  }

  /** The same for a conversion to this version of chunks. */
  public static String converted(String uploadId, int chunkFormat) {
    return chunkFormat < SHARING_FORMAT
        ? uploadId + FORMERLY_CONVERTED
        : first(uploadId) + suffix(chunkFormat);
  }

  private static String suffix(int chunkFormat) {
    return "c" + chunkFormat;
  }

  /** The ID of an appended version's next compaction. */
  public static String compacted(String uploadId) {
    return uploadId + COMPACTED;
  }

  /** The IDs of the compactions that an appended version can still have, the next one first. */
  public static List<String> compactions(String uploadId) {
    int longest = RANDOM_ID_LENGTH + MOST_COMPACTIONS * COMPACTED.length();
    return Stream.iterate(compacted(uploadId), id -> id.length() <= longest, Conventions::compacted)
        .toList();
  }

  /** The ID of a purge's rewrite of an appended version, whatever compactions that has had. */
  public static String purged(String uploadId) {
    return withoutSuffixes(uploadId) + PURGED;
  }

  /**
   * The ID of a rewrite that shares chunks with the purge's earlier ones, unless the version has
   * had that. It counts as appended, so it can be compacted, and a later purge can rewrite it.
   */
  public static Optional<String> purgedInPart(String uploadId) {
    return Optional.of(withoutSuffixes(uploadId) + PURGED_IN_PART)
        .filter(id -> !uploadId.startsWith(id) && !isPurged(uploadId));
  }

  /** The IDs that a purge's rewrite of an appended version can have. */
  public static List<String> rewrites(String uploadId) {
    return Stream.concat(purgedInPart(uploadId).stream(), Stream.of(purged(uploadId))).toList();
  }

  /** The IDs that an appended version can still get before {@link #purged}, in their order. */
  static List<String> beforePurged(String uploadId) {
    List<String> ids = new ArrayList<>(compactions(uploadId));
    purgedInPart(uploadId)
        .ifPresent(id -> {
          ids.add(id);
          ids.addAll(compactions(id));
        });
    return ids;
  }

  private static String withoutSuffixes(String uploadId) {
    return uploadId.substring(0, Math.min(uploadId.length(), RANDOM_ID_LENGTH));
  }

  /** Whether it is the ID of a purge's rewrite, in whole or in part. */
  public static boolean isPurged(String uploadId) {
    Lineage lineage = Lineage.of(uploadId);
    return lineage == Lineage.PURGED || lineage == Lineage.PURGED_IN_PART;
  }

  /**
   * Whether an upload ended only because its lease ran out, so that nobody has refused its key.
   * From format 7, that is the one ending whose revision isn't noted.
   */
  public static boolean hasLapsed(Upload upload) {
    return upload.getState() == Upload.State.ABORTED
        && upload.hasFormerEndedRevision()
        && upload.getEndedRevision() == 0;
  }

  /** The IDs that a conversion with this ID may have started from. */
  public static List<String> sources(String id) {
    String stem = id.substring(0, Math.max(0, id.length() - CONVERTED.length()));
    return switch (Lineage.of(id)) {
      case ORIGINAL -> List.of();
      case FORMERLY_CONVERTED -> List.of(stem);
      case COMPACTED -> List.of(stem, stem + FORMERLY_CONVERTED);
      case CONVERTED -> List.of(stem, stem + FORMERLY_CONVERTED, stem + COMPACTED);
      case PURGED -> Stream.concat(Stream.of(stem), beforePurged(stem).stream()).toList();
      case PURGED_IN_PART -> Stream.concat(Stream.of(stem), compactions(stem).stream()).toList();
    };
  }

  private static String first(String id) {
    return sources(id).stream().findFirst().orElse(id);
  }
}
