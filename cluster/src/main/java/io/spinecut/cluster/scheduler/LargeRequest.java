package io.spinecut.cluster.scheduler;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.spinecut.cluster.scheduler.proto.Part;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;

/** Where a worker collects the shared bytes and the tasks that come as {@link Parcels}. */
final class LargeRequest {
  final byte[] shared;
  private final byte[] tasks;
  private final CountDownLatch whole = new CountDownLatch(1);

  private LargeRequest(TaskRequest.Rest rest) {
    shared = Heap.bytes(rest.getSharedBytes());
    tasks = Heap.bytes(rest.getTaskBytes());
  }

  /** Throws if there is no room even without the caches. */
  static LargeRequest reserve(TaskRequest.Rest rest, Runnable dropCaches) {
    try {
      return Heap.within(() -> new LargeRequest(rest));
    } catch (SpinecutException full) {
      dropCaches.run();
    }
    try {
      return Heap.within(() -> new LargeRequest(rest));
    } catch (SpinecutException full) {
      throw bytes(rest) > Runtime.getRuntime().maxMemory() / 4 ? Heap.blame() : full;
    }
  }

  static long bytes(TaskRequest.Rest rest) {
    return (long) rest.getSharedBytes() + rest.getTaskBytes();
  }

  /** Parts come in order, and none lies across both arrays. */
  void add(Part part) {
    long offset = part.getOffset();
    if (offset < shared.length) {
      part.getBytes().copyTo(shared, (int) offset);
    } else {
      part.getBytes().copyTo(tasks, (int) (offset - shared.length));
    }
    if (offset + part.getBytes().size() == (long) shared.length + tasks.length) {
      whole.countDown();
    }
  }

  /** Waits for the last part. The tasks' inputs are not copied. */
  List<TaskRequest.Task> awaitTasks() throws InterruptedException {
    whole.await();
    ByteString bytes = UnsafeByteOperations.unsafeWrap(tasks);
    CodedInputStream in = bytes.newCodedInput();
    in.enableAliasing(true);
    try {
      return TaskRequest.parseFrom(in).getTasksList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
