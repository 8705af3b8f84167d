package io.spinecut.cluster.scheduler;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Channel;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.scheduler.proto.CallName;
import io.spinecut.cluster.scheduler.proto.Deferral;
import io.spinecut.cluster.scheduler.proto.Order;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.cluster.scheduler.proto.TaskResults;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/** A coordinator's end of one {@link Call}. Its other end is a {@link ServedCall}. */
final class SentCall {
  private static final ThreadFactory MOVERS = Thread.ofVirtual().name("parcels").factory();

  /** Every call ends with this, and it counts only for those that left something undone. */
  @SuppressWarnings("StaticAssignmentOfThrowable")
  static final SpinecutException ENDED_EARLY =
      SpinecutException.unavailable("NODE_UNREACHABLE", "the call ended early");

  private interface Transfer {
    void over(Channel channel) throws InterruptedException;
  }

  private final Dispatcher dispatcher;
  private final Call call;
  private final CallName name;
  private final Replies replies;

  private @Nullable Link link;

  /** Moves the call's parcels one after another, once there are any. */
  private @Nullable ExecutorService mover;

  private boolean cancelled;

  SentCall(Dispatcher dispatcher, Call call, CallName name) {
    this.dispatcher = dispatcher;
    this.call = call;
    this.name = name;
    this.replies = new Replies(call.run);
  }

  void start() {
    try {
      Link way = dispatcher.link(call);
      way.start(name.getNumber(), this, request());
      synchronized (this) {
        link = way;
        if (!cancelled) {
          return;
        }
      }
      way.cancel(name.getNumber());
    } catch (RuntimeException e) {
      fail(RpcErrors.fromStatus(e));
    }
  }

  void cancel() {
    Link way;
    synchronized (this) {
      cancelled = true;
      way = link;
      if (mover != null) {
        mover.shutdownNow();
      }
    }
    if (way != null) {
      way.cancel(name.getNumber());
    }
  }

  void defer(List<Integer> slots) {
    Deferral.Builder deferral = Deferral.newBuilder().setNumber(name.getNumber());
    slots.forEach(
        slot -> call.run.bundles.places(slot).forEach(deferral.getTasksBuilder()::addSlots));
    hint(Order.newBuilder().setDeferral(deferral).build());
  }

  void hurry() {
    hint(Order.newBuilder().setHurried(name.getNumber()).build());
  }

  private void hint(Order order) {
    Link way;
    synchronized (this) {
      way = link;
    }
    if (way != null) {
      way.send(order);
    }
  }

  private Order request() {
    byte[] shared = call.superstep().shared();
    int taskBytes = call.run.bundles.encodedBytes(call.slots);
    TaskRequest.Builder request = heading();
    if ((long) shared.length + taskBytes > Parcels.INLINE_BYTES) {
      request.getRestBuilder().setSharedBytes(shared.length).setTaskBytes(taskBytes);
      return Order.newBuilder().setRequest(request).build();
    }
    return EncodedTasks.order(request.setShared(UnsafeByteOperations.unsafeWrap(shared)), tasks());
  }

  private byte[] tasks() {
    return call.run.bundles.encode(call.slots);
  }

  private TaskRequest.Builder heading() {
    Job job = call.job();
    return TaskRequest.newBuilder()
        .setQueryId(job.queryId())
        .setUser(job.user)
        .setEarlierNanos(job.servedNanos.get())
        .setBackground(job.background)
        .setUpload(job.locations().upload())
        .setSender(name.getSender())
        .setNumber(name.getNumber())
        // A later call shares its tasks with another, and one that lost would spoil its batch.
        .setMergeable(call.first && call.superstep().mergeable())
        .setTakesPacked(!call.superstep().mergeable())
        .setWatched(call.followsALoss)
        .setBatchNanos(call.batchNanos())
        .setAgeNanos(System.nanoTime() - job.startNanos() - job.setbackNanos);
  }

  void receive(TaskResults batch) {
    if (batch.hasRefusal()) {
      fail(Failures.decode(batch.getRefusal()));
      return;
    }
    if (batch.getWantsRest()) {
      move(channel ->
          dispatcher.parcels.supply(
              call.worker(), channel, name, call.superstep().shared(), tasks()));
    }
    long bytes = batch.getPacked().getOutputs().size();
    for (TaskResults.Result result : batch.getResultsList()) {
      bytes += result.getOutput().size();
      if (result.getParcelBytes() > 0) {
        move(channel -> {
          var whole = dispatcher.parcels.fetch(call.worker(), channel, name, result);
          deliver(batch.toBuilder().clearPacked().clearResults().addResults(whole).build());
        });
      }
    }
    dispatcher.arrived.accept(bytes);
    if (batch.getLast()) {
      // Its delivery may end the query.
      call.job().callEnds.add(batch.getBusy());
    }
    deliver(batch);
    if (batch.getLast()) {
      endAfterParcels();
    }
  }

  private void deliver(TaskResults batch) {
    List<Outcome> outcomes;
    try {
      outcomes = replies.add(batch);
    } catch (SpinecutException full) {
      giveUp(full);
      return;
    }
    Batch decoded = new Batch(outcomes, batch.getBusy(), batch.getStalledNanos(), batch.getCold());
    dispatcher.run(scheduler -> scheduler.received(call, decoded));
  }

  private synchronized void move(Transfer transfer) {
    if (mover == null) {
      mover = Executors.newSingleThreadExecutor(MOVERS);
    }
    if (!cancelled) {
      mover.execute(() -> {
        try {
          transfer.over(dispatcher.channel(call));
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
        } catch (RuntimeException e) {
          giveUp(RpcErrors.fromStatus(e));
        }
      });
    }
  }

  /** Another copy is no help if it is this heap that is full. */
  private void giveUp(SpinecutException cause) {
    if (Heap.isFull(cause)) {
      dispatcher.run(scheduler -> scheduler.abandon(call.run, cause));
    }
    fail(cause);
  }

  /** Whatever it has not delivered is lost. */
  void fail(SpinecutException cause) {
    dispatcher.ended(call, cause);
    cancel();
  }

  /** The last part of one may still be on the way. */
  private void endAfterParcels() {
    synchronized (this) {
      if (mover != null && !cancelled) {
        mover.execute(() -> dispatcher.ended(call, ENDED_EARLY));
        mover.shutdown();
        return;
      }
    }
    dispatcher.ended(call, ENDED_EARLY);
  }
}
