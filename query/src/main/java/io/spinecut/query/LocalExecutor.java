package io.spinecut.query;

import io.spinecut.tree.Chunk;
import java.util.List;

/** Runs every task in this process, on all its cores. */
public final class LocalExecutor implements SuperstepExecutor {
  private final TaskRunner runner = new TaskRunner();
  private final List<? extends Chunk> chunks;

  public LocalExecutor(List<? extends Chunk> chunks) {
    this.chunks = chunks;
  }

  @Override
  public List<byte[]> run(Superstep superstep) {
    return superstep.tasks().parallelStream()
        .map(task ->
            runner.run(superstep.shared(), chunks.get(task.chunk()), task.input(), () -> false))
        .toList();
  }
}
