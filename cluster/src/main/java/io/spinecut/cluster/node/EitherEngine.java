package io.spinecut.cluster.node;

import io.spinecut.cluster.scheduler.TaskService;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.cluster.upgrade.PreviousEngine;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Gives each task to the engine that planned it. This release's refuses those of any third. */
record EitherEngine(TaskService.Engine own, TaskService.Engine other, PreviousEngine previous)
    implements TaskService.Engine {
  @Override
  public byte[] run(
      String upload, TaskRequest.Task task, byte[] shared, BooleanSupplier cancelled) {
    return planner(shared).run(upload, task, shared, cancelled);
  }

  @Override
  public TaskService.Call begin(
      String upload, List<TaskRequest.Task> tasks, byte[] shared, BooleanSupplier cancelled) {
    return planner(shared).begin(upload, tasks, shared, cancelled);
  }

  private TaskService.Engine planner(byte[] shared) {
    return previous.planned(shared) ? other : own;
  }
}
