package io.spinecut.cluster.scheduler;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.scheduler.proto.CallName;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.cluster.scheduler.proto.TaskResults;
import io.spinecut.cluster.scheduler.proto.TasksGrpc;
import io.spinecut.tree.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/** A coordinator's end of one {@link Call} over gRPC. */
final class Stream extends ClientCall.Listener<TaskResults> {
  private static final CallOptions ON_EVENT_LOOP = CallOptions.DEFAULT.withExecutor(Runnable::run);
  private static final ThreadFactory MOVERS = Thread.ofVirtual().name("parcels").factory();

  /** Every call ends with this, and it counts only for those that left something undone. */
  @SuppressWarnings("StaticAssignmentOfThrowable")
  private static final SpinecutException ENDED_EARLY =
      SpinecutException.unavailable("NODE_UNREACHABLE", "the call ended early");

  private interface Transfer {
    void over(Channel channel) throws InterruptedException;
  }

  private final Dispatcher dispatcher;
  private final Call call;
  private final CallName name;
  private final Replies replies;

  /** The tasks of a request that is too large to carry them. */
  private volatile TaskRequest rest = TaskRequest.getDefaultInstance();

  private @Nullable ClientCall<TaskRequest, TaskResults> started;

  /** Moves the call's parcels one after another, once there are any. */
  private @Nullable ExecutorService mover;

  private boolean cancelled;

  Stream(Dispatcher dispatcher, Call call, CallName name) {
    this.dispatcher = dispatcher;
    this.call = call;
    this.name = name;
    this.replies = new Replies(call.run);
  }

  void start() {
    ClientCall<TaskRequest, TaskResults> grpc;
    // A retry starts on the thread that ended another call, and must not share that call's fate.
    Context previous = Context.ROOT.attach();
    try {
      grpc = dispatcher.channel(call).newCall(TasksGrpc.getRunMethod(), ON_EVENT_LOOP);
      TaskRequest request = request();
      grpc.start(this, new Metadata());
      grpc.request(Integer.MAX_VALUE);
      grpc.sendMessage(request);
      grpc.halfClose();
    } catch (RuntimeException e) {
      end(RpcErrors.fromStatus(e));
      return;
    } finally {
      Context.ROOT.detach(previous);
    }
    synchronized (this) {
      if (!cancelled) {
        started = grpc;
        return;
      }
    }
    grpc.cancel("not needed", null);
  }

  void cancel() {
    ClientCall<TaskRequest, TaskResults> grpc;
    synchronized (this) {
      cancelled = true;
      grpc = started;
      if (mover != null) {
        mover.shutdownNow();
      }
    }
    if (grpc != null) {
      grpc.cancel("not needed", null);
    }
  }

  private TaskRequest request() {
    Job job = call.job();
    byte[] shared = call.superstep().shared();
    TaskRequest.Builder request = TaskRequest.newBuilder();
    for (Slot slot : call.slots) {
      call.run.bundles.addTo(request, slot.index, slot.isSuspect());
    }
    TaskRequest tasks = request.build();
    if ((long) shared.length + tasks.getSerializedSize() > Parcels.INLINE_BYTES) {
      rest = tasks;
      request
          .clearTasks()
          .getRestBuilder()
          .setSharedBytes(shared.length)
          .setTaskBytes(tasks.getSerializedSize());
    } else {
      request.setShared(UnsafeByteOperations.unsafeWrap(shared));
    }
    return request
        .setQueryId(job.queryId())
        .setUser(job.user)
        .setUpload(job.locations().upload())
        .setSender(name.getSender())
        .setNumber(name.getNumber())
        // A later call shares its tasks with another, and one that lost would spoil its batch.
        .setMergeable(call.first && call.superstep().mergeable())
        .setWatched(call.followsALoss)
        .setBatchNanos(call.batchNanos())
        .setAgeNanos(System.nanoTime() - job.startNanos() - job.setbackNanos)
        .build();
  }

  @Override
  public void onMessage(TaskResults batch) {
    if (batch.getWantsRest()) {
      move(channel -> {
        Heap.expect(rest.getSerializedSize());
        dispatcher.parcels.supply(channel, name, call.superstep().shared(), rest.toByteArray());
      });
    }
    for (TaskResults.Result result : batch.getResultsList()) {
      if (result.getParcelBytes() > 0) {
        move(channel -> {
          var whole = dispatcher.parcels.fetch(channel, name, result);
          receive(batch.toBuilder().clearResults().addResults(whole).build());
        });
      }
    }
    receive(batch);
  }

  private void receive(TaskResults batch) {
    List<Outcome> outcomes;
    try {
      outcomes = replies.add(batch);
    } catch (SpinecutException full) {
      giveUp(full);
      return;
    }
    Batch decoded = new Batch(outcomes, batch.getBusy(), batch.getStalledNanos());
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
    end(cause);
    cancel();
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    synchronized (this) {
      if (mover != null && !cancelled) {
        if (status.isOk()) {
          // Its last part may still be on the way.
          mover.execute(() -> end(ENDED_EARLY));
          mover.shutdown();
          return;
        }
        mover.shutdownNow();
      }
    }
    end(
        status.isOk() || status.getCode() == Status.Code.CANCELLED
            ? ENDED_EARLY
            : RpcErrors.fromStatus(status.asRuntimeException(trailers)));
  }

  private void end(SpinecutException cause) {
    dispatcher.ended(call, cause);
  }
}
