package io.spinecut.cluster.scheduler;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.scheduler.proto.Order;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.cluster.scheduler.proto.TaskResults;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** A worker's end of one coordinator's {@link Link}. It calls nothing back while it is locked. */
final class Session implements StreamObserver<Order> {
  /** Its calls start no more tasks while this much of their results waits for the coordinator. */
  private static final int UNSENT_BYTES = 1 << 20;

  final CompletableFuture<Boolean> over = new CompletableFuture<>();

  private final ServerCallStreamObserver<TaskResults> replies;
  private final BiConsumer<Session, TaskRequest> accept;
  private final Map<Long, ServedCall> calls = new LinkedHashMap<>();

  Session(ServerCallStreamObserver<TaskResults> replies, BiConsumer<Session, TaskRequest> accept) {
    this.replies = replies;
    this.accept = accept;
    replies.setOnCancelHandler(this::end);
    replies.setOnReadyThreshold(UNSENT_BYTES);
    replies.setOnReadyHandler(() -> calls().forEach(ServedCall::followFlowControl));
  }

  synchronized void add(ServedCall call) {
    calls.put(call.request.getNumber(), call);
  }

  synchronized void remove(ServedCall call) {
    calls.remove(call.request.getNumber());
  }

  synchronized Optional<ServedCall> call(long number) {
    return Optional.ofNullable(calls.get(number));
  }

  /** The oldest first. */
  synchronized List<ServedCall> calls() {
    return List.copyOf(calls.values());
  }

  boolean isReady() {
    return replies.isReady();
  }

  synchronized void send(TaskResults batch) {
    replies.onNext(batch);
  }

  /** Returns the time until the next batch is due. One call's batches vouch for those in line. */
  long sendDueBatches() {
    long wait = TaskService.BATCH_NANOS;
    long quickestPace = Long.MAX_VALUE;
    for (ServedCall call : isReady() ? calls() : List.<ServedCall>of()) {
      wait = Math.min(wait, call.sendIfDue(call.paceNanos() < quickestPace));
      quickestPace = Math.min(quickestPace, call.paceNanos());
    }
    return wait;
  }

  @Override
  public void onNext(Order order) {
    switch (order.getKindCase()) {
      case REQUEST -> accept.accept(this, order.getRequest());
      case CANCELLED -> call(order.getCancelled()).ifPresent(ServedCall::cancel);
      case HURRIED -> call(order.getHurried()).ifPresent(ServedCall::hurry);
      case DEFERRAL ->
          call(order.getDeferral().getNumber())
              .ifPresent(
                  call -> call.defer(Set.copyOf(order.getDeferral().getTasks().getSlotsList())));
      case KIND_NOT_SET -> {}
    }
  }

  @Override
  public void onError(Throwable failure) {
    end();
  }

  /** A coordinator only ever cancels. */
  @Override
  public void onCompleted() {
    end();
  }

  /** Ends all its calls, in a way that their coordinator hears of. */
  void breakOff() {
    synchronized (this) {
      if (over.complete(true)) {
        replies.onError(Status.UNAVAILABLE.withDescription("a reply failed").asException());
      }
    }
    end();
  }

  void end() {
    over.complete(true);
    calls().forEach(ServedCall::end);
  }
}
