package io.spinecut.cluster.catalog.state;

import com.google.protobuf.Int64Value;
import io.spinecut.cluster.catalog.state.ClockRuns.Moment;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Which version of each document was the latest at any time, whether or not it is still kept. */
final class PastVersions {
  private final ClockRuns clock;

  /** The number, or 0 for none, by document and by the moment from which it held, newest first. */
  private final Table<Int64Value> latest;

  /** The start of each stretch that a restore has lost, by that and its end. */
  private final Table<Int64Value> lost;

  PastVersions(Store store, Timeline timeline) {
    clock = new ClockRuns(store, timeline);
    lost = new Table<>(store, "lost-time", Int64Value.parser());
    latest = new Table<>(store, "latest", Int64Value.parser());
  }

  /** Takes in what earlier formats did. */
  void begin(EarlierVersions earlier) {
    long run = clock.begin(earlier.firstMillis());
    earlier.changes().forEach(it -> note(it.document(), new Moment(run, it.millis()), it.number()));
  }

  /** See {@link ClockRuns#advance}. */
  void advance(long lastMillis, long elapsed) {
    clock.advance(lastMillis, elapsed);
  }

  void noteLost(long after, long before) {
    if (Math.max(0, after) < before) {
      lost.put(Int64Value.of(after), Table.ordered(Math.max(0, after)), Table.ordered(before));
    }
  }

  /** Gives each document's number at a wall time, which is 0 if it didn't exist then. */
  ToLongFunction<String> at(long millis) {
    checkKnown(millis);
    List<Moment> moments = clock.at(millis);
    return document -> {
      long number = numberAt(document, moments.getFirst());
      if (moments.stream().anyMatch(it -> numberAt(document, it) != number)) {
        throw Refusals.notFound(
            "NO_SUCH_VERSION",
            ("The catalog's clock jumped, so it doesn't know which version of '%s' was the latest at %s."
                    + " Ask for another time, or for a version.")
                .formatted(document, Instant.ofEpochMilli(millis)));
      }
      return number;
    };
  }

  private void checkKnown(long millis) {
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

  private long numberAt(String document, Moment moment) {
    long[] found = {0};
    latest.scanFrom(
        key(moment),
        (_, number) -> {
          found[0] = number.getValue();
          return false;
        },
        document);
    return found[0];
  }

  /** From now on this is the latest. */
  void note(String document, long number) {
    note(document, clock.now(), number);
  }

  /** A clock may step back a little within a run. This then replaces what seems to follow it. */
  private void note(String document, Moment moment, long number) {
    String key = key(moment);
    List<String> later = new ArrayList<>();
    latest.scanFrom("", (other, _) -> other.compareTo(key) < 0 && later.add(other), document);
    later.forEach(other -> latest.delete(document, other));
    latest.put(Int64Value.of(number), document, key);
  }

  private static String key(Moment moment) {
    return Table.ordered(Long.MAX_VALUE - moment.run())
        + Table.ordered(Long.MAX_VALUE - Math.max(0, moment.millis()));
  }
}
