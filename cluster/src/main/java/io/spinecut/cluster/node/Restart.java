package io.spinecut.cluster.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.spinecut.tree.memory.HeapCanary;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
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
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(30).toNanos();

  /** Enough for an election, and the one entry that the answer needs. */
  private static final int ANSWERING_SECONDS = 5;

  private static final long SYS_CLOSE_RANGE = 436;
  private static final long CLOSE_RANGE_CLOEXEC = 4;
  private static final long FIRST_OWN_DESCRIPTOR = 3;

  private Restart() {}

  static void onceTheHeapRunsOut() {
    Thread.ofPlatform().daemon().name("restart").start(Restart::watch);
  }

  /** It allocates nothing until the heap has room. */
  private static void watch() {
    try {
      while (!HeapCanary.isDead()) {
        LockSupport.parkNanos(LOOK_NANOS);
      }
      awaitRoom();
      for (int second = 0; second < ANSWERING_SECONDS; second++) {
        LockSupport.parkNanos(SECOND_NANOS);
      }
      LOG.error("this node has run out of heap, and starts again");
      execute();
    } catch (Throwable e) {
      LOG.error("this node cannot start itself again, and exits", e);
    } finally {
      Runtime.getRuntime().halt(Jvm.OUT_OF_HEAP_STATUS);
    }
  }

  private static void awaitRoom() {
    Runtime jvm = Runtime.getRuntime();
    long start = System.nanoTime();
    while (jvm.totalMemory() - jvm.freeMemory() > jvm.maxMemory() / 3 * 2
        && System.nanoTime() - start < LONGEST_WAIT_NANOS) {
      LockSupport.parkNanos(SECOND_NANOS);
      jvm.gc();
    }
  }

  /** It needs Linux 5.11, and returns only by throwing. */
  @SuppressWarnings("restricted")
  private static void execute() throws Throwable {
    Arena arena = Arena.global();
    MemorySegment program =
        arena.allocateFrom(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    MemorySegment arguments = arguments(Files.readAllBytes(Path.of("/proc/self/cmdline")), arena);
    Linker linker = Linker.nativeLinker();
    // The JDK leaves sockets and locked files open for the next program.
    long marked =
        (long)
            linker
                .downcallHandle(
                    linker.defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1))
                .invokeExact(
                    SYS_CLOSE_RANGE,
                    FIRST_OWN_DESCRIPTOR,
                    (long) Integer.MAX_VALUE,
                    CLOSE_RANGE_CLOEXEC);
    if (marked != 0) {
      throw new IllegalStateException("close_range failed");
    }
    linker
        .downcallHandle(
            linker.defaultLookup().findOrThrow("execv"),
            FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS))
        .invoke(program, arguments);
    throw new IllegalStateException("execv failed");
  }

  /** Points at each of a command line's words, which end with a zero byte, and then at nothing. */
  private static MemorySegment arguments(byte[] line, Arena arena) {
    MemorySegment words = arena.allocateFrom(JAVA_BYTE, line);
    MemorySegment pointers = arena.allocate(ADDRESS, line.length + 1L);
    for (int at = 0, count = 0; at < line.length; at++) {
      if (at == 0 || line[at - 1] == 0) {
        pointers.setAtIndex(ADDRESS, count++, words.asSlice(at));
      }
    }
    return pointers;
  }
}
