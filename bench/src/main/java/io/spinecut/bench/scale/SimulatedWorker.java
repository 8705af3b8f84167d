package io.spinecut.bench.scale;

import com.google.protobuf.UnsafeByteOperations;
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
      throw SpinecutException.unavailable("NOT_SIMULATED", "a simulated worker takes no parcels");
    }
    return (ClientCall<Q, R>) new Link();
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
        open.add(order.getRequest().getNumber());
        new Call(order.getRequest(), open, Objects.requireNonNull(listener)).scheduleBatch();
      } else if (order.hasCancelled()) {
        open.remove(order.getCancelled());
      }
    }

    @Override
    public void halfClose() {}
  }

  private final class Call {
    private final TaskRequest request;
    private final Set<Long> open;
    private final ClientCall.Listener<TaskResults> coordinator;
    private final long startNanos;
    private int sent;

    Call(TaskRequest request, Set<Long> open, ClientCall.Listener<TaskResults> coordinator) {
      this.request = request;
      this.open = open;
      this.coordinator = coordinator;
      this.startNanos = enqueue(request.getTasksCount());
    }

    private long endNanos(int task) {
      return startNanos + (task / CORES + 1) * taskNanos;
    }

    private void scheduleBatch() {
      long left = endNanos(request.getTasksCount() - 1) - System.nanoTime();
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
      long now = System.nanoTime();
      for (; sent < request.getTasksCount() && endNanos(sent) <= now; sent++) {
        TaskRequest.Task task = request.getTasks(sent);
        batch.addResults(
            TaskResults.Result.newBuilder()
                .setSlot(task.getSlot())
                .setOutput(UnsafeByteOperations.unsafeWrap(outputs.of(task.getChunk())))
                .setNanos(taskNanos));
      }
      coordinator.onMessage(
          batch.setNumber(request.getNumber()).setLast(sent == request.getTasksCount()).build());
      if (sent < request.getTasksCount()) {
        scheduleBatch();
      } else {
        open.remove(request.getNumber());
      }
    }
  }
}
