package io.spinecut.cluster.catalog.state;

import io.spinecut.tree.error.SpinecutException;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Keeps an ID from being used twice across a restore. A restored catalog cannot know which IDs were
 * used after its backup, so it takes a new one only if it shows that it was made after the restore.
 */
final class RestoreFence {
  private static final Pattern UUID_VERSION_7 =
      Pattern.compile("(?i)[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}");

  private RestoreFence() {}

  /** The epoch is the wall time of the restore, or 0 if there never was one. */
  static void check(long epoch, String id) {
    String prefix = "r" + epoch + "-";
    if (epoch != 0 && !id.startsWith(prefix) && madeAt(id) <= epoch) {
      throw new SpinecutException(
          SpinecutException.Kind.EXPIRED,
          "ID_PREDATES_RESTORE",
          "The catalog was restored from a backup, and this ID may have been used since that"
              + " backup. Use a new UUID of version 7, or an ID that starts with '"
              + prefix
              + "'.");
    }
  }

  private static long madeAt(String id) {
    return UUID_VERSION_7.matcher(id).matches()
        ? UUID.fromString(id).getMostSignificantBits() >>> 16
        : 0;
  }
}
