package io.spinecut.query.exchange;

import io.spinecut.tree.bits.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Runs on disk. The file has no name once it is open, so its space is freed however the process
 * ends. Nothing is synced: a run that is lost is computed again.
 */
final class SpillFile implements AutoCloseable {
  /** The channel copies what it writes to a buffer outside the heap, which its thread keeps. */
  private static final int WRITTEN_AT_ONCE = 256 << 10;

  private final FileChannel channel;
  private final Arena arena = Arena.ofShared();
  private final AtomicLong size = new AtomicLong();
  private MemorySegment mapped = MemorySegment.NULL;

  SpillFile(Path folder) throws IOException {
    Path file = Files.createTempFile(Files.createDirectories(folder), "spinecut-", ".runs");
    channel =
        FileChannel.open(
            file,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  long size() {
    return size.get();
  }

  /** Returns the way to read the run back, which checks it the first time. */
  Supplier<MemorySegment> add(byte[] run, int size) throws IOException {
    long start = this.size.getAndAdd(size);
    for (int done = 0; done < size; ) {
      int length = Math.min(WRITTEN_AT_ONCE, size - done);
      done += channel.write(ByteBuffer.wrap(run, done, length), start + done);
    }
    return new Spilled(start, size, Bytes.checksum(run, 0, size));
  }

  private final class Spilled implements Supplier<MemorySegment> {
    private final long start;
    private final int length;
    private final int checksum;
    private @Nullable MemorySegment checked;

    Spilled(long start, int length, int checksum) {
      this.start = start;
      this.length = length;
      this.checksum = checksum;
    }

    @Override
    public synchronized MemorySegment get() {
      if (checked == null) {
        MemorySegment run = mappedUpTo(start + length).asSlice(start, length);
        CRC32C crc = new CRC32C();
        byte[] block = new byte[Math.min(length, WRITTEN_AT_ONCE)];
        for (int done = 0; done < length; done += block.length) {
          int count = Math.min(block.length, length - done);
          MemorySegment.copy(run, ValueLayout.JAVA_BYTE, done, block, 0, count);
          crc.update(block, 0, count);
        }
        if ((int) crc.getValue() != checksum) {
          throw LostInput.error("a run on disk has failed its checksum");
        }
        checked = run;
      }
      return checked;
    }
  }

  /** Runs are read once a superstep has written them all, so this seldom maps anew. */
  private synchronized MemorySegment mappedUpTo(long end) {
    if (mapped.byteSize() < end) {
      try {
        mapped = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      } catch (IOException e) {
        throw LostInput.error("a run on disk can't be read: " + e);
      }
    }
    return mapped;
  }

  /** Whoever is still reading gets an {@link IllegalStateException}. */
  @Override
  public synchronized void close() {
    try (channel) {
      arena.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
