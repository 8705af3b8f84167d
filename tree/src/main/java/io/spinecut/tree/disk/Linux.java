package io.spinecut.tree.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * The system calls that Java has no method for. Each is advice or a count, so errors are ignored.
 */
final class Linux {
  static final boolean IS_HERE = System.getProperty("os.name").equals("Linux");

  static final int MADV_WILLNEED = 3;

  /** Since Linux 5.14. Before that the call fails, and the thread waits in a page fault instead. */
  static final int MADV_POPULATE_READ = 22;

  /** Since Linux 5.4. */
  static final int MADV_PAGEOUT = 21;

  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int O_CLOEXEC = 0x80000;
  private static final int RUSAGE_THREAD = 1;
  private static final int RUSAGE_WORDS = 18;
  private static final int RU_INBLOCK = 11;
  private static final int BLOCK_BYTES = 512;

  private Linux() {}

  /** Linked on first use, which takes some tens of milliseconds. */
  private static final class Calls {
    static final MethodHandle MADVISE =
        link("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
    static final MethodHandle GETRUSAGE =
        link("getrusage", FunctionDescriptor.ofVoid(JAVA_INT, ADDRESS));
    static final MethodHandle OPEN =
        link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    static final MethodHandle CLOSE = link("close", FunctionDescriptor.ofVoid(JAVA_INT));
    static final MethodHandle FADVISE =
        link("posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    static final int PAGE_BYTES = askPageBytes();

    private static MethodHandle link(String name, FunctionDescriptor signature) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }

    private static int askPageBytes() {
      try {
        return (int) link("getpagesize", FunctionDescriptor.of(JAVA_INT)).invokeExact();
      } catch (Throwable e) {
        throw new LinkageError("getpagesize", e);
      }
    }
  }

  static void advise(long address, long length, int advice) {
    long start = address & -Calls.PAGE_BYTES;
    try {
      Calls.MADVISE.invokeExact(start, address + length - start, advice);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new LinkageError("madvise", e);
    }
  }

  /** Java keeps a file's descriptor to itself, so this opens its own. */
  static void adviseUnneeded(Path file) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) Calls.OPEN.invokeExact(arena.allocateFrom(file.toString()), O_CLOEXEC);
      if (descriptor >= 0) {
        Calls.FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
        Calls.CLOSE.invokeExact(descriptor);
      }
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new LinkageError("posix_fadvise", e);
    }
  }

  /** All that this thread has had a disk read, whether or not it waited. */
  static long bytesReadByThisThread() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment usage = arena.allocate(JAVA_LONG, RUSAGE_WORDS);
      Calls.GETRUSAGE.invokeExact(RUSAGE_THREAD, usage);
      return BLOCK_BYTES * usage.getAtIndex(JAVA_LONG, RU_INBLOCK);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new LinkageError("getrusage", e);
    }
  }
}
