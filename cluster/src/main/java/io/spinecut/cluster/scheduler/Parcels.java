package io.spinecut.cluster.scheduler;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Channel;
import io.spinecut.cluster.scheduler.proto.CallName;
import io.spinecut.cluster.scheduler.proto.Part;
import io.spinecut.cluster.scheduler.proto.TaskResults;
import io.spinecut.cluster.scheduler.proto.TasksGrpc;
import io.spinecut.tree.memory.Heap;
import io.spinecut.tree.memory.MemoryUse;
import io.spinecut.tree.memory.Room;
import java.time.Duration;

/**
 * Moves what is too large for a call's own messages. The network holds a whole message outside the
 * heap, and the parser copies it, before anything could refuse it. So a parcel is only announced.
 * It then goes one part at a time, into an array for which its receiver has found room.
 */
final class Parcels {
  /** No message of a call carries much more than this. */
  static final int INLINE_BYTES = 256 << 10;

  static final int PART_BYTES = 512 << 10;

  /** A stalled transfer keeps others waiting for no longer than this. */
  private static final Duration PART_TIMEOUT = Duration.ofSeconds(10);

  // Apart, since a worker that waits for its request holds up others until it has run.
  private final Room sending = MemoryUse.PARCELS_SENT.room();
  private final Room fetching = MemoryUse.PARCELS_FETCHED.room();

  /** Gives a worker the rest of its request, as if the arrays were one. */
  void supply(Channel worker, CallName call, byte[]... arrays) throws InterruptedException {
    long offset = 0;
    for (byte[] array : arrays) {
      for (int from = 0; from < array.length; from += PART_BYTES) {
        Part.Builder part = Part.newBuilder().setCall(call).setOffset(offset + from);
        try (var _ = sending.enter(PART_BYTES)) {
          var _ = stub(worker).supply(part.setBytes(part(array, from)).build());
        }
      }
      offset += array.length;
    }
  }

  /** The result with the output that it announced. */
  TaskResults.Result fetch(Channel worker, CallName call, TaskResults.Result announced)
      throws InterruptedException {
    try (var _ = fetching.enter(announced.getParcelBytes())) {
      byte[] output = Heap.within(() -> Heap.bytes(announced.getParcelBytes()));
      Part.Builder wanted = Part.newBuilder().setCall(call).setSlot(announced.getSlot());
      for (int from = 0; from < output.length; from += PART_BYTES) {
        stub(worker).fetch(wanted.setOffset(from).build()).getBytes().copyTo(output, from);
      }
      return announced.toBuilder().setOutput(UnsafeByteOperations.unsafeWrap(output)).build();
    }
  }

  private static ByteString part(byte[] array, int from) {
    return UnsafeByteOperations.unsafeWrap(array, from, Math.min(PART_BYTES, array.length - from));
  }

  private static TasksGrpc.TasksBlockingStub stub(Channel worker) {
    return TasksGrpc.newBlockingStub(worker).withDeadlineAfter(PART_TIMEOUT);
  }
}
