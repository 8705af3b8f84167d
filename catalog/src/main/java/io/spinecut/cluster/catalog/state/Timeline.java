package io.spinecut.cluster.catalog.state;

import com.google.protobuf.StringValue;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Counters;
import io.spinecut.cluster.catalog.proto.IdSpan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The catalog's clock, its revision counter and its timers.
 *
 * <p>The clock advances by the difference between two readings of one leader's monotonic clock. It
 * stands still across a change of leader and ignores wall clocks, so neither a clock jump nor an
 * outage ends a lease early.
 */
final class Timeline {
  /** What a timer is for. The names are stored. */
  enum Purpose {
    UPLOAD_LEASE,
    HOLD,
    ANSWER,
    REQUEST,
    SWEEP,
    TOKEN,
    BACKED_UP
  }

  /** A timer that is due. */
  record Timer(Purpose purpose, List<String> subject) {}

  /** Every catalog begins in this format, and is raised by a command. */
  private static final int FIRST_FORMAT = 1;

  /** From this one on, a key keeps its condition, and a result is deleted in one command. */
  private static final int BINDING_FORMAT = 4;

  /** From this one on there are {@link Tallies}, and the other rules of format 5. */
  static final int TALLIED_FORMAT = 5;

  /** Bounds the work that one command does for timers. */
  private static final int TIMERS_PER_COMMAND = 64;

  private final Table<Counters> saved;
  private final Table<StringValue> timers;
  private final Counters.Builder counters;

  /** No timer sorts before this. It spares each command a scan over deleted timers. */
  private long earliestTimer;

  Timeline(Store store) {
    saved = new Table<>(store, "counters", Counters.parser());
    timers = new Table<>(store, "timer", StringValue.parser());
    counters =
        saved.get().map(Counters::toBuilder).orElse(Counters.newBuilder().setFormat(FIRST_FORMAT));
    if (format() < FIRST_FORMAT || format() > CatalogState.FORMAT) {
      throw new IllegalStateException(
          "The catalog has format "
              + format()
              + "; this release reads up to "
              + CatalogState.FORMAT);
    }
  }

  void advance(Command.Stamp stamp) {
    Command.Stamp last = counters.getLastStamp();
    long elapsed = stamp.getMonotonicMillis() - last.getMonotonicMillis();
    if (stamp.getClockId() != last.getClockId()) {
      counters.setLastStamp(stamp);
    } else if (elapsed >= 0) {
      counters.setLastStamp(stamp).setNowMillis(now() + elapsed);
    }
  }

  void save() {
    saved.put(counters.build());
  }

  int format() {
    return counters.getFormat();
  }

  /** Entries from before format 3 must replay as they first did, so its rules ask this. */
  boolean isGuarded() {
    return format() >= Conventions.GUARDED_FORMAT;
  }

  /** The same for the rules of format 4. */
  boolean isBinding() {
    return format() >= BINDING_FORMAT;
  }

  /** The same for those of format 5. */
  boolean isTallied() {
    return format() >= TALLIED_FORMAT;
  }

  /** The same for those of format 6. */
  boolean isFormat6() {
    return format() >= 6;
  }

  /** In format 7 a lease that runs out doesn't end its upload's key. */
  boolean isFormat7() {
    return format() >= 7;
  }

  boolean isFormat8() {
    return format() >= 8;
  }

  /** Format 7 has {@link Projections}. */
  boolean hasProjections() {
    return isFormat7();
  }

  void raiseFormat(int format) {
    if (format > CatalogState.FORMAT) {
      throw new IllegalStateException(
          "The catalog now has format " + format + ": upgrade this voter");
    }
    counters.setFormat(Math.max(format(), format));
  }

  long now() {
    return counters.getNowMillis();
  }

  long wallMillis() {
    return counters.getLastStamp().getWallMillis();
  }

  long jumpMillis() {
    return counters.getLastStamp().getJumpMillis();
  }

  long revision() {
    return counters.getRevision();
  }

  long nextRevision() {
    return counters.setRevision(revision() + 1).getRevision();
  }

  /** Rises with each call, whatever the wall clock does, and follows that where it can. */
  long nextQueryOrder() {
    long order = Math.max(counters.getQueryOrder() + 1, wallMillis());
    return counters.setQueryOrder(order).getQueryOrder();
  }

  /** The wall time of the latest restore from a backup or accepted loss, or 0. */
  long epoch() {
    return counters.getEpoch();
  }

  /** Whether the state came from a backup, and no epoch has begun since. */
  boolean isRestored() {
    return counters.getRestored();
  }

  void markRestored() {
    counters.setRestored(true);
  }

  /** Begins an epoch that is later than the present one and than {@code known}. */
  void beginEpoch(long known) {
    counters.setEpoch(Math.max(wallMillis(), Math.max(epoch(), known) + 1)).clearRestored();
  }

  /** The times in the IDs that earlier epochs took, as far as witnesses have told. */
  List<IdSpan> used() {
    return counters.getUsedList();
  }

  /** Whether {@link #noteUsed} would add anything. */
  boolean isNews(List<IdSpan> told) {
    return isGuarded() && !told.isEmpty() && !usedWith(told).equals(used());
  }

  void noteUsed(List<IdSpan> told) {
    if (isNews(told)) {
      List<IdSpan> union = usedWith(told);
      counters.clearUsed().addAllUsed(union);
    }
  }

  private List<IdSpan> usedWith(List<IdSpan> told) {
    return IdSpans.union(used(), IdSpans.before(epoch(), told), wallMillis());
  }

  void schedule(long due, Purpose purpose, String... subject) {
    timers.put(StringValue.of(timerKey(due, purpose, subject)), timerKey(due, purpose, subject));
    earliestTimer = Math.min(earliestTimer, due);
  }

  void cancel(long due, Purpose purpose, String... subject) {
    timers.delete(timerKey(due, purpose, subject));
  }

  /** Removes and returns the first timers that are due, as was the rule before format 6. */
  List<Timer> takeDue() {
    return dueKeys().stream().map(this::take).toList();
  }

  /** Fires those of them that no earlier one cancels, until {@code fire} returns false. */
  void fireDue(Predicate<Timer> fire) {
    for (String key : dueKeys()) {
      if (timers.get(key).isPresent() && !fire.test(take(key))) {
        earliestTimer = dueOf(key);
        return;
      }
    }
  }

  private List<String> dueKeys() {
    if (now() < earliestTimer) {
      return new ArrayList<>();
    }
    List<String> keys = new ArrayList<>();
    String from = Table.ordered(earliestTimer);
    earliestTimer = Long.MAX_VALUE;
    timers.scanFrom(
        from,
        (_, key) -> {
          long due = dueOf(key.getValue());
          if (due > now() || keys.size() == TIMERS_PER_COMMAND) {
            earliestTimer = due;
            return false;
          }
          return keys.add(key.getValue());
        });
    return keys;
  }

  private Timer take(String key) {
    timers.delete(key);
    List<String> parts = List.of(key.split("\0", -1));
    return new Timer(Purpose.valueOf(parts.get(1)), parts.subList(2, parts.size()));
  }

  private static long dueOf(String key) {
    return Long.parseLong(key.split("\0", 2)[0]);
  }

  private static String timerKey(long due, Purpose purpose, String... subject) {
    return Table.ordered(due) + '\0' + purpose + '\0' + String.join("\0", subject);
  }
}
