package io.spinecut.cluster.catalog.state;

import java.util.stream.Stream;

/**
 * What last wrote an upload's files, as the suffix of its ID tells. The digits of an original ID
 * may end like any suffix, so only this reads them.
 */
public enum Lineage {
  ORIGINAL(""),
  FORMERLY_CONVERTED(Conventions.FORMERLY_CONVERTED),
  COMPACTED(Conventions.COMPACTED),
  CONVERTED(Conventions.CONVERTED),
  PURGED(Conventions.PURGED),
  PURGED_IN_PART(Conventions.PURGED_IN_PART);

  private final String suffix;

  Lineage(String suffix) {
    this.suffix = suffix;
  }

  public static Lineage of(String uploadId) {
    if (uploadId.length() <= Conventions.RANDOM_ID_LENGTH) {
      return ORIGINAL;
    }
    return Stream.of(values())
        .filter(it -> it != ORIGINAL && uploadId.endsWith(it.suffix))
        .findFirst()
        .orElse(ORIGINAL);
  }
}
