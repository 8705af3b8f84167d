package io.spinecut.cluster.node;

import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.cluster.storage.OpenChunk;
import io.spinecut.cluster.storage.WorkerStore;

/** The file that a task reads. */
record TaskFile(String segment, int number, int checksum) {
  static TaskFile of(String upload, TaskRequest.Task task) {
    return new TaskFile(
        task.getSegment().isEmpty() ? upload : task.getSegment(),
        task.getChunk() + task.getFileShift(),
        task.getChecksum());
  }

  OpenChunk open(WorkerStore store) {
    return store.open(segment, number, checksum);
  }

  void reportCorrupt(WorkerStore store) {
    store.reportCorrupt(segment, number, checksum);
  }
}
