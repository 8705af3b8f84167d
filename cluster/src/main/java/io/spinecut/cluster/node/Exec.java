package io.spinecut.cluster.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Replaces this JVM by a new one with the same command line and process ID. Once it is made, that
 * takes no heap. It needs Linux 5.11.
 */
final class Exec {
  private static final long SYS_CLOSE_RANGE = 436;
  private static final long CLOSE_RANGE_CLOEXEC = 4;
  private static final long FIRST_OWN_DESCRIPTOR = 3;
  private static final long LAST_DESCRIPTOR = Integer.MAX_VALUE;

  private final MethodHandle syscall;
  private final MethodHandle execv;
  private final long program;
  private final long arguments;

  @SuppressWarnings("restricted")
  Exec() throws Throwable {
    Arena arena = Arena.global();
    Path java = Path.of(System.getProperty("java.home"), "bin", "java");
    program = arena.allocateFrom(java.toString()).address();
    arguments = pointers(Files.readAllBytes(Path.of("/proc/self/cmdline")), arena).address();
    Linker linker = Linker.nativeLinker();
    syscall =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    execv =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("execv"),
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG));
    // A first call links, which takes heap. This one names no open descriptor and no program.
    execute(LAST_DESCRIPTOR, arena.allocateFrom("").address());
  }

  /** It returns only if it has failed. */
  void run() throws Throwable {
    execute(FIRST_OWN_DESCRIPTOR, program);
  }

  private void execute(long firstToClose, long path) throws Throwable {
    // The JDK would leave its sockets and locked files open for the next program.
    long marked =
        (long)
            syscall.invokeExact(
                SYS_CLOSE_RANGE, firstToClose, LAST_DESCRIPTOR, CLOSE_RANGE_CLOEXEC);
    if (marked == 0) {
      var _ = (int) execv.invokeExact(path, arguments);
    }
  }

  /** Points at each of a command line's words, which end with a zero byte, and then at nothing. */
  private static MemorySegment pointers(byte[] line, Arena arena) {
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
