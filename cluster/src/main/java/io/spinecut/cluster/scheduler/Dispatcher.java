package io.spinecut.cluster.scheduler;

import io.grpc.Channel;
import io.grpc.Context;
import io.spinecut.cluster.scheduler.proto.CallName;
import io.spinecut.cluster.scheduler.proto.Deferral;
import io.spinecut.cluster.scheduler.proto.Heartbeat;
import io.spinecut.cluster.scheduler.proto.TasksGrpc;
import io.spinecut.query.model.Superstep;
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
  private static final Duration DEFERRAL_TIMEOUT = Duration.ofSeconds(1);

  final Parcels parcels = new Parcels();

  private final long sender = new SecureRandom().nextLong();
  private final Function<String, Channel> channels;
  private final ReentrantLock lock = new ReentrantLock();
  private final Scheduler scheduler;
  private final Map<Call, Stream> streams = new HashMap<>();
  private final List<Runnable> outbox = new ArrayList<>();
  private final Thread ticker;
  private volatile boolean closed;
  private boolean tickerIdle;
  private long calls;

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

  /** What a ping brought: null if the worker didn't answer. */
  public void pinged(String worker, @Nullable Heartbeat heartbeat) {
    run(scheduler -> {
      if (heartbeat != null) {
        scheduler.setWarming(worker, heartbeat.getWarming());
      }
      scheduler.setReachable(worker, heartbeat != null);
    });
  }

  public boolean isSuspect(String worker) {
    return call(scheduler -> scheduler.isSuspect(worker));
  }

  /** Takes no lock: see {@link Scheduler#assign}. */
  SuperstepRun assign(Job job, Superstep superstep) {
    return scheduler.assign(job, superstep);
  }

  Channel channel(Call call) {
    return channels.apply(call.worker());
  }

  void ended(Call call, SpinecutException cause) {
    run(scheduler -> {
      streams.remove(call);
      scheduler.ended(call, cause);
    });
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
            TasksGrpc.newFutureStub(channel(call))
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
      Stream stream =
          new Stream(
              Dispatcher.this,
              call,
              CallName.newBuilder().setSender(sender).setNumber(++calls).build());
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
}
