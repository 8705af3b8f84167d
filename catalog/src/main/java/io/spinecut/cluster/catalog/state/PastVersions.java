package io.spinecut.cluster.catalog.state;

import com.google.protobuf.Int64Value;
import io.spinecut.cluster.catalog.proto.Upload;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Which version of each document was the latest at any time, whether or not it is still kept. */
final class PastVersions {
  /** The number, or 0 for none, by document and by the time from which it held, newest first. */
  private final Table<Int64Value> latest;

  /** The start of each stretch that a restore has lost, by its end. */
  private final Table<Int64Value> lost;

  PastVersions(Store store) {
    lost = new Table<>(store, "lost-time", Int64Value.parser());
    latest = new Table<>(store, "latest", Int64Value.parser());
  }

  void noteLost(long after, long before) {
    lost.put(Int64Value.of(after), Table.ordered(before));
  }

  void checkKnown(long millis) {
    lost.scanFrom(
        "",
        (end, start) -> {
          if (start.getValue() < millis && millis < Long.parseLong(end)) {
            throw Refusals.notFound(
                "NO_SUCH_VERSION",
                ("The catalog was restored, and doesn't know which versions were the latest between %s and %s."
                        + " Ask for another time, or for a version.")
                    .formatted(
                        Instant.ofEpochMilli(start.getValue()),
                        Instant.ofEpochMilli(Long.parseLong(end))));
          }
          return true;
        });
  }

  /** It is 0 if the document didn't exist then. */
  long numberAt(String document, long millis) {
    long[] found = {0};
    if (millis >= 0) {
      latest.scanFrom(
          key(millis),
          (_, number) -> {
            found[0] = number.getValue();
            return false;
          },
          document);
    }
    return found[0];
  }

  /** If the clock has gone back, this takes the place of what seems to come after it. */
  void note(String document, long millis, long number) {
    String key = key(millis);
    List<String> later = new ArrayList<>();
    latest.scanFrom("", (other, _) -> other.compareTo(key) < 0 && later.add(other), document);
    later.forEach(other -> latest.delete(document, other));
    latest.put(Int64Value.of(number), document, key);
  }

  /**
   * Takes in the commits of earlier formats. Those kept no time of a removal, so each version
   * counts as the latest until the next.
   */
  void begin(Table<Upload> uploads) {
    Map<String, NavigableMap<Long, Long>> times = new HashMap<>();
    uploads.scanFrom(
        "",
        (_, upload) -> {
          if (upload.hasVersion()) {
            times
                .computeIfAbsent(upload.getDocument(), _ -> new TreeMap<>())
                .put(upload.getVersion().getNumber(), upload.getVersion().getCommittedAt());
          }
          return true;
        });
    times.forEach((document, byNumber) -> {
      long next = Long.MAX_VALUE;
      for (Map.Entry<Long, Long> commit : byNumber.reversed().entrySet()) {
        if (commit.getValue() < next) {
          next = commit.getValue();
          latest.put(Int64Value.of(commit.getKey()), document, key(next));
        }
      }
    });
  }

  private static String key(long millis) {
    return Table.ordered(Long.MAX_VALUE - Math.max(0, millis));
  }
}
