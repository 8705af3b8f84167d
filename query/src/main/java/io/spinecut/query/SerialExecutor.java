package io.spinecut.query;

import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.tree.Chunk;
import java.util.List;

/** Runs every task on the calling thread, in order, so that a run can be timed or replayed. */
public final class SerialExecutor implements SuperstepExecutor {
  private final TaskRunner runner;
  private final List<? extends Chunk> chunks;

  public SerialExecutor(List<? extends Chunk> chunks) {
    this(chunks, new TaskRunner());
  }

  public SerialExecutor(List<? extends Chunk> chunks, TaskRunner runner) {
    this.chunks = chunks;
    this.runner = runner;
  }

  @Override
  public List<byte[]> run(Superstep superstep) {
    return superstep.tasks().stream()
        .map(task ->
            runner.run(
                superstep.shared(),
                task.chunk(),
                chunks.get(task.chunk()),
                task.input(),
                () -> false))
        .toList();
  }
}
