package io.spinecut.cluster.node;

import io.spinecut.cluster.exchange.Reducers;
import io.spinecut.cluster.scheduler.TaskService;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.cluster.storage.OpenChunk;
import io.spinecut.cluster.storage.WorkerStore;
import io.spinecut.query.ReadAhead;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.memory.Heap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** Runs another engine's tasks, and has their chunks read ahead of them. */
record ReadingAhead(TaskService.Engine engine, WorkerStore store, ReadAhead ahead)
    implements TaskService.Engine {
  @Override
  public byte[] run(
      String upload, TaskRequest.Task task, byte[] shared, BooleanSupplier cancelled) {
    return begin(upload, List.of(task), shared, cancelled).run(0);
  }

  @Override
  public TaskService.Call begin(
      String upload, List<TaskRequest.Task> tasks, byte[] shared, BooleanSupplier cancelled) {
    TaskService.Call plain = engine.begin(upload, tasks, shared, cancelled);
    // Planning runs a part of the query here, which a suspect task must not.
    if (upload.equals(Reducers.NO_UPLOAD)
        || tasks.stream().anyMatch(TaskRequest.Task::getSuspect)) {
      return plain;
    }
    ReadAhead.Call call = ahead.begin(shared, new StoredTasks(store, upload, tasks), cancelled);
    return task -> call.run(task, () -> plain.run(task));
  }

  private record StoredTasks(WorkerStore store, String upload, List<TaskRequest.Task> tasks)
      implements ReadAhead.Tasks {
    @Override
    public int size() {
      return tasks.size();
    }

    @Override
    public void open(int index, BiConsumer<Chunk, byte[]> reader) {
      TaskRequest.Task task = tasks.get(index);
      try (OpenChunk copy = TaskFile.of(upload, task).open(store)) {
        Heap.expect(task.getInput().size());
        var _ =
            WorkerStore.readMapping(() -> {
              reader.accept(copy.chunk(), task.getInput().toByteArray());
              return copy;
            });
      }
    }
  }
}
