package io.spinecut.cluster.scheduler;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.scheduler.proto.Deferral;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.cluster.scheduler.proto.TaskResults;
import io.spinecut.cluster.scheduler.proto.TasksGrpc;
import io.spinecut.query.Superstep;
import io.spinecut.tree.SpinecutException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link Scheduler} on the real clock and gRPC. Each event runs on the thread that brought
 * it, under one lock, so a superstep costs no hop between threads. Requests are built and sent
 * after the lock is released.
 */
public final class Dispatcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);
  private static final CallOptions ON_EVENT_LOOP = CallOptions.DEFAULT.withExecutor(Runnable::run);
  private static final Duration DEFERRAL_TIMEOUT = Duration.ofSeconds(1);

  private final long sender = new SecureRandom().nextLong();
  private final Function<String, Channel> channels;
  private final ReentrantLock lock = new ReentrantLock();
  private final Scheduler scheduler;
  private final Map<Call, Stream> streams = new HashMap<>();
  private final List<Runnable> outbox = new ArrayList<>();
  private final Thread ticker;
  private volatile boolean closed;
  private boolean tickerIdle;

  /** {@code channels} gives the channel to a worker by its ID, or throws. */
  public Dispatcher(Function<String, Channel> channels, HedgePolicy policy) {
    this.channels = channels;
    this.scheduler = new Scheduler(System::nanoTime, new Outbox(), policy);
    this.ticker = Thread.ofPlatform().daemon().name("scheduler").unstarted(this::tickUntilClosed);
    ticker.start();
  }

  /** The executor of one query. */
  public ClusterExecutor executor(String queryId, Locations locations) {
    return new ClusterExecutor(
        this, new Job(queryId, locations, System.nanoTime()), ClusterExecutor.MAX_WAITING_BYTES);
  }

  /** See {@link Scheduler#setReachable}. */
  public void setReachable(String worker, boolean reachable) {
    run(scheduler -> scheduler.setReachable(worker, reachable));
  }

  public boolean isSuspect(String worker) {
    return call(scheduler -> scheduler.isSuspect(worker));
  }

  /** Takes no lock: see {@link Scheduler#assign}. */
  SuperstepRun assign(Job job, Superstep superstep) {
    return scheduler.assign(job, superstep);
  }

  void run(Consumer<Scheduler> event) {
    var _ =
        call(scheduler -> {
          event.accept(scheduler);
          return true;
        });
  }

  <T> T call(Function<Scheduler, T> event) {
    T result;
    List<Runnable> actions;
    lock.lock();
    try {
      result = event.apply(scheduler);
      actions = List.copyOf(outbox);
      outbox.clear();
      if (tickerIdle && !scheduler.isIdle()) {
        tickerIdle = false;
        LockSupport.unpark(ticker);
      }
    } finally {
      lock.unlock();
    }
    actions.forEach(Runnable::run);
    return result;
  }

  private void tickUntilClosed() {
    while (!closed) {
      try {
        boolean idle =
            call(scheduler -> {
              scheduler.tick();
              tickerIdle = scheduler.isIdle();
              return tickerIdle;
            });
        if (idle) {
          LockSupport.park();
        }
      } catch (RuntimeException e) {
        LOG.error("the scheduler's tick failed", e);
      }
      LockSupport.parkNanos(Scheduler.TICK_NANOS);
    }
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(ticker);
  }

  private void sendDeferral(Call call, List<Integer> slots) {
    Deferral deferral =
        Deferral.newBuilder()
            .setSender(sender)
            .setQueryId(call.job().queryId())
            .addAllSlots(
                slots.stream().flatMap(slot -> call.run.bundles.places(slot).boxed()).toList())
            .build();
    try {
      Context.ROOT.run(() -> {
        var _ =
            TasksGrpc.newFutureStub(channels.apply(call.worker()))
                .withDeadlineAfter(DEFERRAL_TIMEOUT)
                .defer(deferral);
      });
    } catch (SpinecutException e) {
      LOG.debug("a deferral was not sent", e);
    }
  }

  private final class Outbox implements Network {
    @Override
    public void send(Call call) {
      Stream stream = new Stream(call);
      streams.put(call, stream);
      outbox.add(stream::start);
    }

    @Override
    public void defer(Call call, List<Integer> slots) {
      outbox.add(() -> sendDeferral(call, slots));
    }

    @Override
    public void cancel(Call call) {
      Stream stream = streams.remove(call);
      if (stream != null) {
        outbox.add(stream::cancel);
      }
    }
  }

  private final class Stream extends ClientCall.Listener<TaskResults> {
    private final Call call;
    private final Replies replies;
    private @Nullable ClientCall<TaskRequest, TaskResults> started;
    private boolean cancelled;

    Stream(Call call) {
      this.call = call;
      this.replies = new Replies(call.run);
    }

    void start() {
      ClientCall<TaskRequest, TaskResults> grpc;
      // A retry starts on the thread that ended another call, and must not share that call's fate.
      Context previous = Context.ROOT.attach();
      try {
        grpc = channels.apply(call.worker()).newCall(TasksGrpc.getRunMethod(), ON_EVENT_LOOP);
        grpc.start(this, new Metadata());
        grpc.request(Integer.MAX_VALUE);
        grpc.sendMessage(request());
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
      }
      if (grpc != null) {
        grpc.cancel("not needed", null);
      }
    }

    private TaskRequest request() {
      Job job = call.job();
      TaskRequest.Builder request =
          TaskRequest.newBuilder()
              .setQueryId(job.queryId())
              .setUpload(job.locations().upload())
              .setShared(UnsafeByteOperations.unsafeWrap(call.superstep().shared()))
              .setSender(sender)
              // A later call shares its tasks with another, and one that lost would spoil its
              // batch.
              .setMergeable(call.first && call.superstep().mergeable())
              .setBatchNanos(call.batchNanos())
              .setAgeNanos(System.nanoTime() - job.startNanos() - job.setbackNanos);
      for (Slot slot : call.slots) {
        call.run.bundles.addTo(request, slot.index);
      }
      return request.build();
    }

    @Override
    public void onMessage(TaskResults batch) {
      Batch decoded = new Batch(replies.add(batch), batch.getBusy(), batch.getStalledNanos());
      run(scheduler -> scheduler.received(call, decoded));
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      end(
          status.isOk() || status.getCode() == Status.Code.CANCELLED
              ? SpinecutException.unavailable("NODE_UNREACHABLE", "the call ended early")
              : RpcErrors.fromStatus(status.asRuntimeException(trailers)));
    }

    private void end(SpinecutException cause) {
      run(scheduler -> {
        streams.remove(call);
        scheduler.ended(call, cause);
      });
    }
  }
}
