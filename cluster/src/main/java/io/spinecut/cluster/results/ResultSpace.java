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
 * user's a quarter. An upload's ID starts with its user, so the disk itself is the only record.
 */
final class ResultSpace {
  private static final int USER_DIGITS = 16;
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
    return Tokens.hash(user).substring(0, USER_DIGITS)
        + UUID.randomUUID().toString().replace("-", "");
  }

  /** Throws a retryable error unless a file fits. Those being written meanwhile aren't counted. */
  synchronized void requireRoom(String upload, long bytes) {
    if (System.nanoTime() - countedNanos > RECOUNT_NANOS || refusal(upload, bytes) != null) {
      bytesByUpload.keySet().retainAll(store.uploadsWithDrafts());
      countedNanos = System.nanoTime();
    }
    if (refusal(upload, bytes) instanceof String whose) {
      throw SpinecutException.unavailable(
          WorkerShelf.NO_ROOM, whose + " stored results have filled their share of the disk");
    }
  }

  private @Nullable String refusal(String upload, long bytes) {
    long all = 0;
    long own = 0;
    for (var each : bytesByUpload.entrySet()) {
      all += each.getValue();
      own += each.getKey().regionMatches(0, upload, 0, USER_DIGITS) ? each.getValue() : 0;
    }
    long space = store.freeBytes() + all;
    if (own + bytes > Math.min(userBytes, space / 4)) {
      return "your";
    }
    return all + bytes > space / 2 ? "all users'" : null;
  }

  /** The healer's copies count too, though no share refuses them. */
  private synchronized void written(String upload, long bytes) {
    bytesByUpload.merge(upload, bytes, Long::sum);
  }
}
