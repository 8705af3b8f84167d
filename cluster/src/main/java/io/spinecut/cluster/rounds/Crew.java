package io.spinecut.cluster.rounds;

import io.spinecut.cluster.results.StoredResults;
import io.spinecut.cluster.rounds.proto.Findings;
import io.spinecut.cluster.rounds.proto.Frame;
import io.spinecut.cluster.rounds.proto.Report;
import io.spinecut.cluster.rounds.proto.Task;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The workers, as the driver of some rounds sees them. A task is a pure function of its inputs, so
 * it may run any number of times. Exactly one report of each is handed over.
 */
public interface Crew {
  int cores();

  /** How much of a text of this length becomes one chunk. */
  int sliceBytes(long textBytes);

  /** No slice should be longer. */
  int mostSliceBytes();

  StoredResults.Temporary newShelf();

  /** Tells the user what is going on, where that is no round of these tasks. */
  default void begin(String stage) {}

  /**
   * Runs so many tasks, and gives their reports in order.
   *
   * @param stage tells the user what is going on
   */
  List<Report> run(String stage, int count, IntFunction<Task.Builder> tasks);

  /** The same with one task for each of some disks' IDs, which is best run where that disk is. */
  default List<Report> runNear(String stage, List<Long> disks, IntFunction<Task.Builder> tasks) {
    return run(stage, disks.size(), tasks);
  }

  /** Runs the tasks that write the new document's slices, as the last round, for their findings. */
  List<Findings> draft(Frame frame, int count, IntFunction<Task.Builder> tasks);
}
