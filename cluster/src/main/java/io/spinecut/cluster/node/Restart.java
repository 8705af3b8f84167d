package io.spinecut.cluster.node;

import io.spinecut.tree.memory.HeapCanary;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a coordinating node again once it has run out of heap, as the same process, so that it
 * needs no supervisor. First the request that filled the heap has time to fail and be answered.
 * journal/keeping-the-voters-alive.md compares the other ways.
 */
final class Restart {
  private static final Logger LOG = LoggerFactory.getLogger(Restart.class);

  private static final long LOOK_NANOS = Duration.ofMillis(50).toNanos();
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(15).toNanos();

  /** Enough for an election, and the one entry that the answer needs. */
  private static final int ANSWERING_SECONDS = 5;

  private static final Runtime JVM = Runtime.getRuntime();

  private Restart() {}

  static void onceTheHeapRunsOut() {
    Thread.ofPlatform().daemon().name("restart").start(Restart::watch);
  }

  private static void watch() {
    Exec exec = prepare();
    try {
      while (!HeapCanary.isDead()) {
        LockSupport.parkNanos(LOOK_NANOS);
      }
      letTheRequestFail();
    } catch (OutOfMemoryError stillFull) {
      // Only the new process can mend that.
    }
    try {
      if (exec != null) {
        exec.run();
      }
    } catch (Throwable e) {
      LOG.error("this node cannot start itself again, and exits", e);
    } finally {
      JVM.halt(Jvm.OUT_OF_HEAP_STATUS);
    }
  }

  private static @Nullable Exec prepare() {
    try {
      return new Exec();
    } catch (Throwable e) {
      LOG.info("this node will exit if it runs out of heap: {}", e.toString());
      return null;
    }
  }

  private static void letTheRequestFail() {
    long start = System.nanoTime();
    while (JVM.totalMemory() - JVM.freeMemory() > JVM.maxMemory() / 3 * 2
        && System.nanoTime() - start < LONGEST_WAIT_NANOS) {
      LockSupport.parkNanos(SECOND_NANOS);
      JVM.gc();
    }
    for (int second = 0; second < ANSWERING_SECONDS; second++) {
      LockSupport.parkNanos(SECOND_NANOS);
    }
    LOG.error("this node has run out of heap, and starts again");
  }
}
