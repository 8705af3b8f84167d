package io.spinecut.tree.disk;

import com.sun.management.OperatingSystemMXBean;
import io.spinecut.tree.error.Tunings;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a long stream of bytes, such as an ingest or a search of much text, from pushing all else
 * out of the kernel's cache. Only its latest bytes stay there, unless memory is to spare. Any
 * thread may call it.
 */
public final class Transit {
  private record Passed(long bytes, Runnable drop) {}

  /** The figures are those of the container, if there is one. Asking takes a few file reads. */
  private static final class Memory {
    static final OperatingSystemMXBean SYSTEM =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    static final long SHARE = SYSTEM.getTotalMemorySize() / 16;

    static boolean isTight() {
      return SYSTEM.getFreeMemorySize() < SHARE;
    }
  }

  /** See journal/keeping-hot-columns.md. */
  private static final long ROOM = Tunings.number("spinecut.cache.transitBytes", Memory.SHARE / 2);

  private final long room;
  private final BooleanSupplier isTight;
  private final Deque<Passed> latest = new ArrayDeque<>();
  private long bytes;

  public Transit() {
    this(ROOM, Memory::isTight);
  }

  Transit(long room, BooleanSupplier isTight) {
    this.room = room;
    this.isTight = isTight;
  }

  /** Takes note of bytes that have entered the cache, and how to drop them from it. */
  public void pass(long length, Runnable drop) {
    add(new Passed(length, drop));
    for (Passed oldest = overflow(); oldest != null; oldest = overflow()) {
      if (isTight.getAsBoolean()) {
        oldest.drop.run();
      }
    }
  }

  /** Drops from the cache those pages of a file that are on disk, and that nobody has mapped. */
  public static void drop(Path file) {
    if (Linux.IS_HERE) {
      Linux.adviseUnneeded(file);
    }
  }

  private synchronized void add(Passed passed) {
    latest.addLast(passed);
    bytes += passed.bytes;
  }

  private synchronized @Nullable Passed overflow() {
    if (bytes <= room) {
      return null;
    }
    bytes -= latest.getFirst().bytes;
    return latest.removeFirst();
  }
}
