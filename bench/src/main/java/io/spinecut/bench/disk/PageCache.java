package io.spinecut.bench.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.spinecut.tree.disk.Transit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Linux's cache of this benchmark's own files. It changes nothing for any other file. */
final class PageCache {
  static final int PAGE_BYTES = 4 << 10;

  private static final int MADV_RANDOM = 1;
  private static final int MAJOR_FAULTS_FIELD = 9;
  private static final int ATTEMPTS = 50;

  private PageCache() {}

  static MemorySegment map(Path file, Arena arena) {
    try (FileChannel channel = FileChannel.open(file)) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Drops a synced file that nobody has mapped, and makes sure that no page of it is left. */
  static void evict(Path file) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment bytes = map(file, arena);
      // A page that readahead is still filling stays.
      for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
        Transit.drop(file);
        if (isAbsent(bytes)) {
          return;
        }
        LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
      }
    }
    throw new IllegalStateException(file + " stays in memory: is its folder on a disk?");
  }

  private static boolean isAbsent(MemorySegment bytes) {
    for (long at = 0; at < bytes.byteSize(); at += PAGE_BYTES) {
      if (bytes.asSlice(at, 1).isLoaded()) {
        return false;
      }
    }
    return true;
  }

  static MemorySegment adviseRandom(MemorySegment mapped) {
    var signature = FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
    var _ = call("madvise", signature, mapped, mapped.byteSize(), MADV_RANDOM);
    return mapped;
  }

  private static int call(String name, FunctionDescriptor signature, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    try {
      return (int)
          linker
              .downcallHandle(linker.defaultLookup().findOrThrow(name), signature)
              .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException(name + " failed", e);
    }
  }

  /** What this process has had read from disks, by the kernel's count. */
  static long bytesRead() throws IOException {
    String line =
        Files.readAllLines(Path.of("/proc/self/io")).stream()
            .filter(each -> each.startsWith("read_bytes:"))
            .findFirst()
            .orElseThrow();
    return Long.parseLong(line.substring(line.indexOf(' ') + 1));
  }

  /** The page faults of this thread that waited for a disk. */
  static long majorFaults() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Long.parseLong(stat.substring(stat.lastIndexOf(')') + 2).split(" ")[MAJOR_FAULTS_FIELD]);
  }
}
