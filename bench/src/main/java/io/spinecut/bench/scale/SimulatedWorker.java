package io.spinecut.bench.scale;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.spinecut.cluster.scheduler.proto.Order;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.cluster.scheduler.proto.TaskResults;
import io.spinecut.cluster.scheduler.proto.TasksGrpc;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.GrowingBytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The far end of a coordinator's channel to a worker. It serves calls in turn, spends a fixed time
 * on each task, and sends recorded outputs in batches at a real worker's pace.
 */
final class SimulatedWorker extends Channel {
  static final int CORES = 16;

  private final Function<String, Miniature> documentsByUpload;
  private final ScheduledExecutorService eventLoop;
  private final long taskNanos;
  private long busyUntilNanos = System.nanoTime();

  SimulatedWorker(
      Function<String, Miniature> documentsByUpload,
      ScheduledExecutorService eventLoop,
      long taskNanos) {
    this.documentsByUpload = documentsByUpload;
    this.eventLoop = eventLoop;
    this.taskNanos = taskNanos;
  }

  @Override
  @SuppressWarnings("unchecked")
  public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
    if (!method.equals(TasksGrpc.getServeMethod())) {
      throw takesNoParcels();
    }
    return (ClientCall<Q, R>) new Link();
  }

  private static SpinecutException takesNoParcels() {
    return SpinecutException.unavailable("NOT_SIMULATED", "a simulated worker takes no parcels");
  }

  @Override
  public String authority() {
    return "simulated";
  }

  /** Returns when the first of these tasks starts. */
  private synchronized long enqueue(int tasks) {
    long start = Math.max(System.nanoTime(), busyUntilNanos);
    busyUntilNanos = start + tasks * taskNanos / CORES;
    return start;
  }

  /** It ignores hints. */
  private final class Link extends ClientCall<Order, TaskResults> {
    private final Set<Long> open = ConcurrentHashMap.newKeySet();
    private @Nullable Listener<TaskResults> listener;

    @Override
    public void start(Listener<TaskResults> listener, Metadata headers) {
      this.listener = listener;
    }

    @Override
    public void request(int messages) {}

    @Override
    public void cancel(@Nullable String message, @Nullable Throwable cause) {
      open.clear();
    }

    @Override
    public void sendMessage(Order order) {
      if (order.hasRequest()) {
        if (order.getRequest().hasRest()) {
          throw takesNoParcels();
        }
        open.add(order.getRequest().getNumber());
        new Call(order, open, Objects.requireNonNull(listener)).scheduleBatch();
      } else if (order.hasCancelled()) {
        open.remove(order.getCancelled());
      }
    }

    @Override
    public void halfClose() {}
  }

  /**
   * What it needs of a call's tasks. Parsing them whole would charge a worker's cost to this
   * process.
   */
  private static final class Tasks {
    int[] slots = new int[128];
    int[] chunks = new int[128];
    int count;

    static Tasks of(Order order) {
      Tasks tasks = new Tasks();
      var field = order.getUnknownFields().getField(Order.REQUEST_FIELD_NUMBER);
      try {
        for (ByteString encoded : field.getLengthDelimitedList()) {
          for (CodedInputStream in = encoded.newCodedInput(); in.readTag() != 0; ) {
            tasks.read(in);
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return tasks;
    }

    private void read(CodedInputStream in) throws IOException {
      if (count == slots.length) {
        slots = Arrays.copyOf(slots, 2 * count);
        chunks = Arrays.copyOf(chunks, 2 * count);
      }
      int outer = in.pushLimit(in.readRawVarint32());
      for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
        switch (WireFormat.getTagFieldNumber(tag)) {
          case TaskRequest.Task.SLOT_FIELD_NUMBER -> slots[count] = in.readInt32();
          case TaskRequest.Task.CHUNK_FIELD_NUMBER -> chunks[count] = in.readInt32();
          default -> in.skipField(tag);
        }
      }
      in.popLimit(outer);
      count++;
    }
  }

  private final class Call {
    private final TaskRequest request;
    private final Tasks tasks;
    private final Set<Long> open;
    private final ClientCall.Listener<TaskResults> coordinator;
    private final long startNanos;
    private int sent;

    Call(Order order, Set<Long> open, ClientCall.Listener<TaskResults> coordinator) {
      this.request = order.getRequest();
      this.tasks = Tasks.of(order);
      this.open = open;
      this.coordinator = coordinator;
      this.startNanos = enqueue(tasks.count);
    }

    private long endNanos(int task) {
      return startNanos + (task / CORES + 1) * taskNanos;
    }

    private void scheduleBatch() {
      long left = endNanos(tasks.count - 1) - System.nanoTime();
      var _ =
          eventLoop.schedule(
              this::sendBatch, Math.min(left, request.getBatchNanos()), TimeUnit.NANOSECONDS);
    }

    private void sendBatch() {
      if (!open.contains(request.getNumber())) {
        return;
      }
      Miniature.Outputs outputs =
          documentsByUpload
              .apply(request.getUpload())
              .outputs(request.getShared().asReadOnlyByteBuffer());
      TaskResults.Builder batch = TaskResults.newBuilder();
      TaskResults.Packed.Builder packed = batch.getPackedBuilder();
      GrowingBytes bytes = new GrowingBytes();
      long now = System.nanoTime();
      for (; sent < tasks.count && endNanos(sent) <= now; sent++) {
        outputs.write(tasks.chunks[sent], bytes);
        packed.addSlots(tasks.slots[sent]).addEnds(bytes.size()).addNanos(taskNanos);
      }
      packed.setOutputs(UnsafeByteOperations.unsafeWrap(bytes.toByteArray()));
      coordinator.onMessage(
          batch.setNumber(request.getNumber()).setLast(sent == tasks.count).build());
      if (sent < tasks.count) {
        scheduleBatch();
      } else {
        open.remove(request.getNumber());
      }
    }
  }
}
