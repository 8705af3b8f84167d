package io.spinecut.cluster.catalog.state;

import static io.spinecut.cluster.catalog.state.Conventions.MOST_AHEAD_MILLIS;

import io.spinecut.cluster.catalog.proto.ClockRun;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The stretches in which the leaders' wall clocks ran without a jump or a long outage. A clock that
 * is wrong for a while then spoils only the times that it showed, or that it skipped.
 */
final class ClockRuns {
  /** Clocks that are right may differ by this much. */
  private static final long MOST_BACK_MILLIS = 1_000;

  /** A point in the catalog's history. */
  record Moment(long run, long millis) {
    static Moment endOf(long run) {
      return new Moment(run, Long.MAX_VALUE);
    }
  }

  private final Timeline timeline;
  private final Table<ClockRun> runs;

  ClockRuns(Store store, Timeline timeline) {
    this.timeline = timeline;
    runs = new Table<>(store, "clock-run", ClockRun.parser());
  }

  /** Returns the first run's number. */
  long begin(long firstMillis) {
    return save(ClockRun.newBuilder().setNumber(1).setFirstAt(firstMillis)).getNumber();
  }

  /** Call it at each entry, with the wall time of the last one and the catalog's time since. */
  void advance(long lastMillis, long elapsed) {
    long wall = timeline.wallMillis();
    if (wall < lastMillis - MOST_BACK_MILLIS || wall > lastMillis + elapsed + MOST_AHEAD_MILLIS) {
      ClockRun ended = save(current().toBuilder().setLastAt(lastMillis));
      var next = ClockRun.newBuilder().setNumber(ended.getNumber() + 1).setFirstAt(wall);
      var _ = save(next.setJumpMillis(timeline.jumpMillis()));
    }
  }

  Moment now() {
    return new Moment(current().getNumber(), timeline.wallMillis());
  }

  /** Each moment at which the clock showed a time. If it skipped that, those on either side. */
  List<Moment> at(long millis) {
    List<ClockRun> all = new ArrayList<>(runs.values());
    ClockRun current = all.removeLast();
    all.add(current.toBuilder().setLastAt(timeline.wallMillis() + MOST_AHEAD_MILLIS).build());
    List<Moment> shown =
        all.stream()
            .filter(it -> it.getFirstAt() <= millis && millis <= it.getLastAt())
            .map(it -> new Moment(it.getNumber(), millis))
            .toList();
    if (!shown.isEmpty()) {
      return shown;
    }
    if (millis > timeline.wallMillis()) {
      return List.of(Moment.endOf(current.getNumber()));
    }
    long before =
        all.stream()
            .filter(it -> it.getLastAt() < millis)
            .max(Comparator.comparingLong(ClockRun::getLastAt))
            .map(ClockRun::getNumber)
            .orElse(0L);
    ClockRun after =
        all.stream()
            .filter(it -> it.getFirstAt() > millis)
            .min(Comparator.comparingLong(ClockRun::getFirstAt))
            .orElseThrow();
    List<Moment> moments =
        new ArrayList<>(List.of(Moment.endOf(before), Moment.endOf(after.getNumber() - 1)));
    if (after.getJumpMillis() > 0 && before == after.getNumber() - 1) {
      // No time passed in this gap, so the clock was wrong either before it or after it.
      long later = millis + after.getJumpMillis();
      moments.add(new Moment(before, millis - after.getJumpMillis()));
      moments.add(later <= after.getLastAt() ? new Moment(after.getNumber(), later) : now());
    }
    return List.copyOf(moments);
  }

  private ClockRun current() {
    return runs.last().orElseThrow();
  }

  private ClockRun save(ClockRun.Builder run) {
    return runs.put(run.build(), Table.ordered(run.getNumber()));
  }
}
