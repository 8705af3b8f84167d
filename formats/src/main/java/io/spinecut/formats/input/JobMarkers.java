package io.spinecut.formats.input;

import java.util.regex.Pattern;

/** The files that Spark, Hive and Hadoop leave beside their output, which are none of its rows. */
public final class JobMarkers {
  /** Those tools pass over every name that starts with _ or a dot, but such a file may be data. */
  private static final Pattern MARKER =
      Pattern.compile(
          "_SUCCESS|_(common_)?metadata|_(started|committed)_(vacuum)?\\d+|\\..+\\.crc|.*_\\$folder\\$");

  /** A folder with the output of attempts that have failed, or are yet to be committed. */
  private static final Pattern STAGING =
      Pattern.compile("(^|/)(_temporary|\\.(spark|hive)-staging[^/]*|__magic[^/]*|_tmp\\.[^/]*)/");

  private JobMarkers() {}

  /** For a key of a listing, from below the folders that the user has named. */
  public static boolean isMarker(String path) {
    return MARKER.matcher(path.substring(path.lastIndexOf('/') + 1)).matches()
        || STAGING.matcher(path).find();
  }
}
