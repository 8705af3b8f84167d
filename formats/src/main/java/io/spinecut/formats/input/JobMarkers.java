package io.spinecut.formats.input;

import java.util.regex.Pattern;

/** The files that Spark and Hadoop leave beside their output, which hold none of its rows. */
public final class JobMarkers {
  /** Those tools pass over every name that starts with _ or a dot, but such a file may be data. */
  private static final Pattern MARKER =
      Pattern.compile(
          "_SUCCESS|_(common_)?metadata|_(started|committed)_(vacuum)?\\d+|\\..+\\.crc|.*_\\$folder\\$");

  private JobMarkers() {}

  public static boolean isMarker(String path) {
    return MARKER.matcher(path.substring(path.lastIndexOf('/') + 1)).matches();
  }
}
