package io.spinecut.cluster.results;

import io.spinecut.cluster.security.Tokens;
import io.spinecut.cluster.storage.WorkerStore;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Shares one worker's disk. Of the space that documents leave, all results may take a half, and one
 * user's a quarter. The rows of the cluster's own builds count as nobody's results, and may take
 * half of what those leave. An upload's ID starts with its user, so the disk itself is the only
 * record.
 */
final class ResultSpace {
  private static final int USER_DIGITS = 16;
  private static final String BUILDS = "0".repeat(USER_DIGITS);
  private static final long RECOUNT_NANOS = Duration.ofSeconds(1).toNanos();

  private final WorkerStore store;
  private final long userBytes;
  private final Map<String, Long> bytesByUpload;
  private long countedNanos = System.nanoTime();

  ResultSpace(WorkerStore store, long userBytes) {
    this.store = store;
    this.userBytes = userBytes;
    bytesByUpload = new HashMap<>(store.rowBytesByUpload());
    store.afterWritingRows(this::written);
  }

  /** A new ID for an upload that is to own files of this user's. */
  static String newUpload(String user) {
    return Tokens.hash(user).substring(0, USER_DIGITS) + randomDigits();
  }

  /** The same for the rows of a build. */
  static String newBuildUpload() {
    return BUILDS + randomDigits();
  }

  private static String randomDigits() {
    return UUID.randomUUID().toString().replace("-", "");
  }

  static boolean isOfBuild(String upload) {
    return upload.startsWith(BUILDS);
  }

  /** Throws a retryable error unless a file fits. Those being written meanwhile aren't counted. */
  synchronized void requireRoom(String upload, long bytes) {
    if (System.nanoTime() - countedNanos > RECOUNT_NANOS || refusal(upload, bytes) != null) {
      bytesByUpload.keySet().retainAll(store.uploadsWithDrafts());
      countedNanos = System.nanoTime();
    }
    if (refusal(upload, bytes) instanceof String whose) {
      throw SpinecutException.unavailable(
          WorkerShelf.NO_ROOM, whose + " have filled their share of the disk");
    }
  }

  private @Nullable String refusal(String upload, long bytes) {
    long all = 0;
    long own = 0;
    long builds = 0;
    for (var each : bytesByUpload.entrySet()) {
      builds += isOfBuild(each.getKey()) ? each.getValue() : 0;
      all += isOfBuild(each.getKey()) ? 0 : each.getValue();
      own += each.getKey().regionMatches(0, upload, 0, USER_DIGITS) ? each.getValue() : 0;
    }
    if (isOfBuild(upload)) {
      return builds + bytes > (store.freeBytes() + builds) / 2 ? "the rows of builds" : null;
    }
    long space = store.freeBytes() + all;
    if (own + bytes > Math.min(userBytes, space / 4)) {
      return "your stored results";
    }
    return all + bytes > space / 2 ? "all users' stored results" : null;
  }

  /** The healer's copies count too, though no share refuses them. */
  private synchronized void written(String upload, long bytes) {
    bytesByUpload.merge(upload, bytes, Long::sum);
  }
}
