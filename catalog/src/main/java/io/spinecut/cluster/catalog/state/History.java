package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.ClockRun;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Mark;
import io.spinecut.cluster.catalog.proto.Testimony;
import io.spinecut.cluster.catalog.proto.Trail;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which entries this catalog has applied, ever, and whether a witness has seen one that it lacks.
 *
 * <p>A term and an index would not do: voters that go back in time use both again. So each run of
 * entries by one leader has a <em>lineage</em>, which digests that leader's random clock ID and all
 * earlier runs. Two histories that have once differed never share a lineage again. One small record
 * is kept for each run.
 */
final class History {
  private final Table<Trail> saved;

  /** The last entry of each run that has ended, by lineage. */
  private final Table<Mark> runs;

  private volatile Trail trail;

  /** From format 6: the wall times of that entry and the next, by its epoch and index. */
  private final Table<ClockRun> gaps;

  History(Store store) {
    gaps = new Table<>(store, "run-end", ClockRun.parser());
    saved = new Table<>(store, "trail", Trail.parser());
    runs = new Table<>(store, "run", Mark.parser());
    trail = saved.get().orElse(Trail.getDefaultInstance());
  }

  /** Safe from any thread. */
  Mark last() {
    return trail.getLast();
  }

  void append(long index, long clockId, long epoch) {
    Mark last = last();
    Mark.Builder next = last.toBuilder().setIndex(index).setEpoch(epoch);
    if (last.getLineage() == 0 || clockId != trail.getClockId()) {
      runs.put(last, Long.toHexString(last.getLineage()));
      String ancestry = last.getLineage() + " " + last.getIndex() + " " + clockId + " " + index;
      next.setLineage(TokenTable.hash(ancestry).asReadOnlyByteBuffer().getLong() | 1);
    }
    save(trail.toBuilder().setLast(next).setClockId(clockId));
  }

  /** Call it before each entry, with the wall time of the one before. */
  void noteTime(Command.Stamp stamp, long lastMillis) {
    if (stamp.getClockId() != trail.getClockId() && !trail.hasLost()) {
      gaps.put(
          ClockRun.newBuilder().setFirstAt(lastMillis).setLastAt(stamp.getWallMillis()).build(),
          Long.toString(last().getEpoch()),
          Table.ordered(last().getIndex()));
    }
  }

  /**
   * The wall times in which the history of the lost entry may have differed from this one. If its
   * leader is unknown here, that may have led between any two of ours.
   */
  List<ClockRun> lostTimes(long nowMillis) {
    Mark lost = trail.getLost().getMark();
    Optional<Mark> known = runs.get(Long.toHexString(lost.getLineage()));
    long shared = known.map(Mark::getIndex).orElse(lost.getIndex() - 1);
    List<ClockRun> times = new ArrayList<>();
    gaps.scanFrom(
        "",
        (index, gap) -> Long.parseLong(index) <= shared && times.add(gap),
        Long.toString(last().getEpoch()));
    if (times.isEmpty()) {
      return times;
    }
    ClockRun untilNow = times.removeLast().toBuilder().setLastAt(nowMillis).build();
    return known.isPresent()
        ? List.of(untilNow)
        : Stream.concat(times.stream(), Stream.of(untilNow)).toList();
  }

  /** A restored catalog has a new log, in which the old indexes mean nothing. */
  void forgetPosition() {
    save(trail.toBuilder().clearLast());
  }

  boolean contains(Mark mark) {
    long lineage = mark.getLineage();
    Optional<Mark> end =
        lineage == last().getLineage() ? Optional.of(last()) : runs.get(Long.toHexString(lineage));
    return lineage == 0 || end.filter(found -> mark.getIndex() <= found.getIndex()).isPresent();
  }

  /** Safe from any thread. */
  Optional<Testimony> lost() {
    return Optional.of(trail).filter(Trail::hasLost).map(Trail::getLost);
  }

  void stop(Testimony lost) {
    if (!trail.hasLost()) {
      save(trail.toBuilder().setLost(lost));
    }
  }

  void resume() {
    save(trail.toBuilder().clearLost());
  }

  static SpinecutException rolledBack(Testimony lost) {
    return SpinecutException.unavailable(
        "CATALOG_ROLLED_BACK",
        "The catalog has stopped, because it has gone back in time: node '"
            + lost.getWitness()
            + "' has seen its entry "
            + lost.getMark().getIndex()
            + ", which the voters no longer have. Acknowledged versions and answers may be missing."
            + " A voter that was away may have them: 'spinecut catalog backup BACKUP --from VOTER'"
            + " saves its state. Restore a backup, or go on without them:"
            + " 'spinecut catalog resume --accept-loss --config FILE'.");
  }

  private void save(Trail.Builder changed) {
    trail = saved.put(changed.build());
  }
}
