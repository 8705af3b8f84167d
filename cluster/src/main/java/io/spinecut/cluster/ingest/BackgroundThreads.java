package io.spinecut.cluster.ingest;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.spinecut.tree.error.Tunings;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs an ingest's computing on threads that give way to queries. Java ignores thread priorities on
 * Linux, so each thread raises its own niceness, which Linux keeps for each thread.
 */
public final class BackgroundThreads implements IngestWorker.Compute {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundThreads.class);

  /**
   * Wakes the callers. Waking a virtual thread may start a carrier, and a thread inherits its
   * starter's niceness for good, so no ingest thread may do it.
   */
  private static final ThreadPoolExecutor WAKER =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("ingest-waker").daemon().factory());

  /** Bound on these threads. One that they start has their niceness already. */
  private static final ScopedValue<Boolean> IS_LOWERED = ScopedValue.newInstance();

  private final ThreadPoolExecutor pool;
  private final ThreadPoolExecutor urgentPool;

  /** The two pools together compute on no more threads than one has. */
  private final Semaphore places;

  private final Runnable pause;
  private final BooleanSupplier isUrgent;

  /** The threads end when they have been idle for a while, so there is nothing to close. */
  public BackgroundThreads(int threads, Runnable pause) {
    this(threads, pause, () -> false);
  }

  /** Work that comes while {@code isUrgent} holds keeps the niceness of queries. */
  public BackgroundThreads(int threads, Runnable pause, BooleanSupplier isUrgent) {
    this.pause = pause;
    this.isUrgent = isUrgent;
    places = new Semaphore(threads, true);
    WAKER.prestartCoreThread();
    var factory = Thread.ofPlatform().name("ingest-", 0).daemon().factory();
    urgentPool = poolOf(threads, factory);
    pool =
        poolOf(
            threads,
            work -> {
              boolean inherits = IS_LOWERED.isBound();
              return factory.newThread(() -> {
                if (!inherits) {
                  lowerPriority();
                }
                ScopedValue.where(IS_LOWERED, true).run(work);
              });
            });
  }

  private static ThreadPoolExecutor poolOf(int threads, ThreadFactory factory) {
    var pool =
        new ThreadPoolExecutor(
            threads, threads, 30, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), factory);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** A quarter of a core that a query wants too. With less, a busy host starves an upload. */
  public static int niceness() {
    return (int)
        Tunings.number("spinecut.storage.ingestNiceness", 5, Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  /** An interrupt doesn't end the wait, since the work may still be using the caller's buffers. */
  @Override
  public byte[] run(Supplier<byte[]> work) {
    places.acquireUninterruptibly();
    try {
      return CompletableFuture.supplyAsync(work, isUrgent.getAsBoolean() ? urgentPool : pool)
          .whenCompleteAsync((_, _) -> {}, WAKER)
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      places.release();
    }
  }

  @Override
  public void giveWay() {
    pause.run();
  }

  private static void lowerPriority() {
    if (!"Linux".equals(System.getProperty("os.name"))) {
      return;
    }
    try {
      Linker linker = Linker.nativeLinker();
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.of(JAVA_INT, JAVA_INT))
          .invoke(niceness());
    } catch (Throwable e) {
      LOG.warn("ingest will run at the same priority as queries", e);
    }
  }
}
