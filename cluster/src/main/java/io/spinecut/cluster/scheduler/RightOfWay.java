package io.spinecut.cluster.scheduler;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Holds a worker's ingest, repairs and background tasks back while queries fill half of its task
 * threads. Flow control passes the wait on to the coordinator and the uploader, whom no thread
 * priority here could reach. A coordinator has one too, for the uploads that pass through it: one
 * is enough to fill two cores.
 *
 * <p>As an interceptor it holds back each message that a service receives, and each call that a
 * channel starts. Both must be on threads that may block.
 */
public final class RightOfWay implements ServerInterceptor, ClientInterceptor {
  /** The tasks that are charged to this user are a build's: see {@link #noteBuild}. */
  public static final String BUILDING_USER = "(builds)";

  /** Longer than one of a build's tasks, or the wait for its next stage. */
  private static final long BUILD_GRACE_NANOS = 5_000_000_000L;

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition clear = lock.newCondition();
  private final Holdup holdup = new Holdup(System.nanoTime());
  private boolean busy;
  private boolean owesHalf;
  private volatile boolean mayHoldBack;
  private volatile long buildNotedNanos = System.nanoTime() - BUILD_GRACE_NANOS;
  private int claims;

  /** A query's hold on the way. */
  public interface Claim extends AutoCloseable {
    @Override
    void close();
  }

  /** Holds background work back until every claim is closed. */
  public Claim claim() {
    count(1);
    return () -> count(-1);
  }

  private void count(int change) {
    lock.lock();
    try {
      claims += change;
      setBusy(claims > 0, claims > 0);
    } finally {
      lock.unlock();
    }
  }

  /**
   * A projection is being built here, which is what will end the long queries. It still gives way
   * to all of them, until they have long left it under half of the time. It then takes that half
   * from the long ones. All other background work gains with it, since the build shares its threads
   * and its memory.
   */
  public void noteBuild() {
    buildNotedNanos = System.nanoTime();
  }

  private boolean isBuilding() {
    return System.nanoTime() - buildNotedNanos < BUILD_GRACE_NANOS;
  }

  /** Whether a build has to take its time from queries, and so can't be nice to them. */
  public boolean isBuildStarved() {
    lock.lock();
    try {
      return isBuilding() && holdup.isStarved(System.nanoTime());
    } finally {
      lock.unlock();
    }
  }

  /** The caller makes one call at a time. */
  void setBusy(boolean isBusy, boolean withShortQueries) {
    boolean isOwedHalf = !withShortQueries && isBuilding();
    if (isBusy == busy && isOwedHalf == owesHalf) {
      return;
    }
    lock.lock();
    try {
      owesHalf = isOwedHalf;
      holdup.setOwedHalf(isOwedHalf, System.nanoTime());
      if (isBusy != busy) {
        change(isBusy);
      }
    } finally {
      lock.unlock();
    }
  }

  private void change(boolean isBusy) {
    busy = isBusy;
    mayHoldBack = true;
    holdup.setBusy(isBusy, System.nanoTime());
    if (!isBusy) {
      if (isBuilding()) {
        holdup.stopLingering();
      }
      clear.signalAll();
    }
  }

  /** Whether {@link #giveWay} is worth calling. It costs one read. */
  boolean mayHoldBack() {
    return mayHoldBack;
  }

  /** Call it at least once a millisecond of work, holding nothing that a task needs. */
  public void giveWay() {
    if (!mayHoldBack) {
      return;
    }
    lock.lock();
    try {
      for (long wait; (wait = holdup.nanosLeft(System.nanoTime())) > 0; ) {
        var _ = clear.awaitNanos(wait);
      }
      mayHoldBack = busy;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      lock.unlock();
    }
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      @Override
      public void onMessage(Q message) {
        giveWay();
        super.onMessage(message);
      }
    };
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    giveWay();
    return next.newCall(method, options);
  }
}
