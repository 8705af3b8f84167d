package io.spinecut.query;

import java.util.List;

/** Runs tasks wherever the chunks are: in this process, or on a cluster's workers. */
public interface SuperstepExecutor {
  /**
   * Returns what {@link TaskRunner#run} gives for each task, in the order of the tasks. A task is a
   * pure function, so it may run on any copy and any number of times; exactly one result fills its
   * slot. If a slot can't be filled this throws, and never returns a partial list.
   */
  List<byte[]> run(Superstep superstep);
}
