package io.spinecut.cluster.ingest;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.spinecut.tree.error.Tunings;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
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
  private final Runnable pause;

  /** The threads end when they have been idle for a while, so there is nothing to close. */
  public BackgroundThreads(int threads, Runnable pause) {
    this.pause = pause;
    WAKER.prestartCoreThread();
    var factory = Thread.ofPlatform().name("ingest-", 0).daemon().factory();
    pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            30,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            work -> {
              boolean inherits = IS_LOWERED.isBound();
              return factory.newThread(() -> {
                if (!inherits) {
                  lowerPriority();
                }
                ScopedValue.where(IS_LOWERED, true).run(work);
              });
            });
    pool.allowCoreThreadTimeOut(true);
  }

  /** A quarter of a core that a query wants too. With less, a busy host starves an upload. */
  public static int niceness() {
    return (int)
        Tunings.number("spinecut.storage.ingestNiceness", 5, Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  /** An interrupt doesn't end the wait, since the work may still be using the caller's buffers. */
  @Override
  public byte[] run(Supplier<byte[]> work) {
    try {
      return CompletableFuture.supplyAsync(work, pool)
          .whenCompleteAsync((_, _) -> {}, WAKER)
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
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
