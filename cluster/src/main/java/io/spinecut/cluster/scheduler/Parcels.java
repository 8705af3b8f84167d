package io.spinecut.cluster.scheduler;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Channel;
import io.grpc.Status;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.scheduler.proto.CallName;
import io.spinecut.cluster.scheduler.proto.Part;
import io.spinecut.cluster.scheduler.proto.TaskResults;
import io.spinecut.cluster.scheduler.proto.TasksGrpc;
import io.spinecut.tree.memory.Heap;
import io.spinecut.tree.memory.MemoryUse;
import io.spinecut.tree.memory.Room;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Moves what is too large for a call's own messages. The network holds a whole message outside the
 * heap, and the parser copies it, before anything could refuse it. So a parcel is only announced.
 * It then goes one part at a time, into an array for which its receiver has found room.
 */
final class Parcels {
  /** No message of a call carries much more than this. */
  static final int INLINE_BYTES = 256 << 10;

  static final int PART_BYTES = 512 << 10;

  /** A part fails once nothing has crossed its link for this long. */
  private static final Duration PART_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration POLL = Duration.ofMillis(500);

  /** For each worker and direction. Many would share a slow link, and all end late together. */
  private static final int PARTS_AT_ONCE = 2;

  // Apart, since a worker that waits for its request holds up others until it has run.
  private final Room sending = MemoryUse.PARCELS_SENT.room();
  private final Room fetching = MemoryUse.PARCELS_FETCHED.room();

  private final Map<String, Semaphore> outward = new ConcurrentHashMap<>();
  private final Map<String, Semaphore> inward = new ConcurrentHashMap<>();
  private final Dispatcher dispatcher;

  Parcels(Dispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  /** Gives a worker the rest of its request, as if the arrays were one. */
  void supply(String worker, Channel channel, CallName call, byte[]... arrays)
      throws InterruptedException {
    long offset = 0;
    for (byte[] array : arrays) {
      for (int from = 0; from < array.length; from += PART_BYTES) {
        Part.Builder part = Part.newBuilder().setCall(call).setOffset(offset + from);
        try (var _ = sending.enter(PART_BYTES)) {
          part.setBytes(part(array, from));
          var _ =
              move(worker, outward, () -> TasksGrpc.newFutureStub(channel).supply(part.build()));
        }
      }
      offset += array.length;
    }
  }

  /** The result with the output that it announced. */
  TaskResults.Result fetch(
      String worker, Channel channel, CallName call, TaskResults.Result announced)
      throws InterruptedException {
    try (var _ = fetching.enter(announced.getParcelBytes())) {
      byte[] output = Heap.within(() -> Heap.bytes(announced.getParcelBytes()));
      Part.Builder wanted = Part.newBuilder().setCall(call).setSlot(announced.getSlot());
      for (int from = 0; from < output.length; from += PART_BYTES) {
        wanted.setOffset(from);
        move(worker, inward, () -> TasksGrpc.newFutureStub(channel).fetch(wanted.build()))
            .getBytes()
            .copyTo(output, from);
      }
      return announced.toBuilder().setOutput(UnsafeByteOperations.unsafeWrap(output)).build();
    }
  }

  private static ByteString part(byte[] array, int from) {
    return UnsafeByteOperations.unsafeWrap(array, from, Math.min(PART_BYTES, array.length - from));
  }

  private <T> T move(String worker, Map<String, Semaphore> direction, Supplier<Future<T>> part)
      throws InterruptedException {
    Semaphore turns = direction.computeIfAbsent(worker, _ -> new Semaphore(PARTS_AT_ONCE, true));
    long startNanos = System.nanoTime();
    turns.acquire();
    try {
      return await(part.get(), worker, startNanos);
    } finally {
      turns.release();
    }
  }

  private <T> T await(Future<T> part, String worker, long startNanos) throws InterruptedException {
    try {
      while (System.nanoTime() - startNanos < PART_TIMEOUT.toNanos()
          || dispatcher.hasMovedWithin(worker, PART_TIMEOUT)) {
        try {
          T moved = part.get(POLL.toNanos(), TimeUnit.NANOSECONDS);
          dispatcher.moved(worker);
          return moved;
        } catch (TimeoutException notYet) {
          // It may be behind other calls' bytes.
        }
      }
      throw Status.DEADLINE_EXCEEDED.withDescription("its link stands still").asRuntimeException();
    } catch (ExecutionException e) {
      throw RpcErrors.fromStatus(e);
    } finally {
      part.cancel(true);
    }
  }
}
