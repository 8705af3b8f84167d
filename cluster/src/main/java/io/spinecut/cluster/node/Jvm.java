package io.spinecut.cluster.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.spinecut.tree.memory.HeapCanary;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adjusts a running JVM, so that it is the same however the node was launched. A failure costs only
 * speed or memory, so it is logged.
 */
final class Jvm {
  private static final Logger LOG = LoggerFactory.getLogger(Jvm.class);
  private static final int NICENESS = 10;

  /** As with {@code ExitOnOutOfMemoryError}. */
  static final int OUT_OF_HEAP_STATUS = 3;

  private Jvm() {}

  /**
   * Keeps the optimizing compiler off code that runs once a query, since the kernels wait in the
   * same queue. A directive about inlining would override the launcher's flag for vectors.
   */
  static void spareCompiler() {
    try (InputStream directives = Jvm.class.getResourceAsStream("compiler-directives.json")) {
      Path file = Files.createTempFile("spinecut-", ".json");
      try {
        Files.write(file, Objects.requireNonNull(directives).readAllBytes());
        command("compilerDirectivesAdd", '"' + file.toString() + '"');
      } finally {
        Files.deleteIfExists(file);
      }
    } catch (IOException e) {
      LOG.warn("the compiler has no directives", e);
    }
  }

  /**
   * Leaves the optimizing compiler mostly the time that nobody wants. The quick one keeps its
   * priority: without it a busy node stays in the interpreter. Only Linux has a niceness for each
   * thread.
   */
  static void lowerOptimizerPriority() {
    Path threads = Path.of("/proc/self/task");
    if (!Files.isDirectory(threads)) {
      return;
    }
    try (var each = Files.newDirectoryStream(threads)) {
      Linker linker = Linker.nativeLinker();
      MethodHandle setPriority =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT));
      for (Path thread : each) {
        if (Files.readString(thread.resolve("comm")).startsWith("C2 Compiler")) {
          setPriority.invoke(0, Integer.parseInt(thread.getFileName().toString()), NICENESS);
        }
      }
    } catch (Throwable e) {
      LOG.warn("the compiler keeps its priority: {}", e.toString());
    }
  }

  /**
   * A query's work is failed where it runs out of heap. Any other thread that this ends would leave
   * the node half alive.
   */
  static void endIfAThreadRunsOutOfHeap() {
    whenAThreadRunsOutOfHeap(Jvm::halt);
  }

  /** The same for a node that coordinates. A voter can't wait to be told, so it has a canary. */
  static void restartIfAThreadRunsOutOfHeap(boolean isVoter) {
    if (isVoter) {
      HeapCanary.arm();
    }
    whenAThreadRunsOutOfHeap(HeapCanary::kill);
    Restart.onceTheHeapRunsOut();
  }

  private static void whenAThreadRunsOutOfHeap(Runnable reaction) {
    Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
      try {
        LOG.error("thread {} ended", thread.getName(), error);
      } finally {
        if (error instanceof OutOfMemoryError) {
          reaction.run();
        }
      }
    });
  }

  private static void halt() {
    try {
      LastWord.say();
    } finally {
      Runtime.getRuntime().halt(OUT_OF_HEAP_STATUS);
    }
  }

  /** Has the C library return what the compiler and the network have freed. */
  static void trimNativeHeap() {
    command("systemTrimNativeHeap");
  }

  private static void command(String name, String... arguments) {
    try {
      ManagementFactory.getPlatformMBeanServer()
          .invoke(
              new ObjectName("com.sun.management:type=DiagnosticCommand"),
              name,
              new Object[] {arguments},
              new String[] {String[].class.getName()});
    } catch (JMException | RuntimeException e) {
      LOG.warn("the JVM refused {}: {}", name, e.toString());
    }
  }
}
