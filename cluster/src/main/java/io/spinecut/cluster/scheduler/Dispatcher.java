package io.spinecut.cluster.scheduler;

import io.grpc.Channel;
import io.spinecut.cluster.scheduler.proto.CallName;
import io.spinecut.cluster.scheduler.proto.Heartbeat;
import io.spinecut.query.model.Superstep;
import io.spinecut.tree.error.SpinecutException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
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

  /** Each takes about 40 µs to build and hand to its connection, so several threads share these. */
  private static final int MANY_MESSAGES = 64;

  final Parcels parcels = new Parcels(this);
  final LongConsumer arrived;
  final PracticeOffers practice;

  private final long sender = new SecureRandom().nextLong();
  private final Function<String, Channel> channels;
  private final ReentrantLock lock = new ReentrantLock();
  private final Scheduler scheduler;
  private final Map<Call, SentCall> sentCalls = new HashMap<>();
  private final Map<String, Link> links = new ConcurrentHashMap<>();
  private final List<Runnable> outbox = new ArrayList<>();
  private final Thread ticker;
  private volatile boolean closed;
  private boolean tickerIdle;
  private long calls;

  public Dispatcher(Function<String, Channel> channels, HedgePolicy policy) {
    this(channels, policy, _ -> {});
  }

  /**
   * @param channels gives the channel to a worker by its ID, or throws
   * @param arrived is told the size of the outputs in each batch that a query waits for
   */
  public Dispatcher(Function<String, Channel> channels, HedgePolicy policy, LongConsumer arrived) {
    this.arrived = arrived;
    this.channels = channels;
    this.practice = new PracticeOffers(channels);
    this.scheduler =
        new Scheduler(
            System::nanoTime, new Outbox(), policy, Runtime.getRuntime().availableProcessors());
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
        scheduler.setBoot(worker, heartbeat.getBoot());
      }
      scheduler.setReachable(worker, heartbeat != null);
    });
  }

  public boolean isSuspect(String worker) {
    return call(scheduler -> scheduler.isSuspect(worker));
  }

  /** Whether the worker should get work that any other could do as well. */
  public boolean canHelp(String worker) {
    return call(scheduler -> scheduler.canHelp(worker));
  }

  /** Whether a request, a result or a part of one has lately crossed the link to this worker. */
  public boolean hasMovedWithin(String worker, Duration time) {
    return call(scheduler -> scheduler.stillNanos(worker) < time.toNanos());
  }

  void moved(String worker) {
    run(scheduler -> scheduler.moved(worker));
  }

  /** Takes no lock: see {@link Scheduler#assign}. */
  SuperstepRun assign(Job job, Superstep superstep) {
    return scheduler.assign(job, superstep);
  }

  Channel channel(Call call) {
    return channels.apply(call.worker());
  }

  Link link(Call call) {
    Channel channel = channel(call);
    Link known = links.get(call.worker());
    if (known != null && known.serves(channel)) {
      return known;
    }
    if (known != null && links.remove(call.worker(), known)) {
      known.close();
    }
    return links.computeIfAbsent(call.worker(), worker -> new Link(channel, () -> moved(worker)));
  }

  void ended(Call call, SpinecutException cause) {
    run(scheduler -> {
      sentCalls.remove(call);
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
    (actions.size() < MANY_MESSAGES ? actions.stream() : actions.parallelStream())
        .forEach(Runnable::run);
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
    links.values().forEach(Link::close);
    LockSupport.unpark(ticker);
  }

  private final class Outbox implements Network {
    @Override
    public void send(Call call) {
      SentCall sent =
          new SentCall(
              Dispatcher.this,
              call,
              CallName.newBuilder().setSender(sender).setNumber(++calls).build());
      sentCalls.put(call, sent);
      outbox.add(sent::start);
    }

    @Override
    public void defer(Call call, List<Integer> slots) {
      SentCall sent = sentCalls.get(call);
      if (sent != null) {
        outbox.add(() -> sent.defer(slots));
      }
    }

    @Override
    public void hurry(Call call) {
      SentCall sent = sentCalls.get(call);
      if (sent != null) {
        outbox.add(sent::hurry);
      }
    }

    @Override
    public void cancel(Call call) {
      SentCall sent = sentCalls.remove(call);
      if (sent != null) {
        outbox.add(sent::cancel);
      }
    }
  }
}
