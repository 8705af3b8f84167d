package io.spinecut.tree.memory;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.spinecut.tree.error.SpinecutException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Keeps records whose number grows with a document, such as a report of each chunk. They stay on
 * the heap while the pool has room, and go to a temporary file from then on. That has no name, and
 * so ends with the process at the latest. Any thread may call it.
 */
public final class Spill implements AutoCloseable {
  private static final Room ROOM = MemoryUse.CHUNK_REPORTS.room();

  /** Left free for a voter's log, which may be on the same disk. */
  private static final long RESERVE_BYTES = 256 << 20;

  private static volatile Path folder = Path.of(System.getProperty("java.io.tmpdir"));

  private final Room.Share share;
  private @Nullable FileChannel file;
  private long fileBytes;

  public Spill() {
    this(ROOM);
  }

  Spill(Room room) {
    share = room.share();
  }

  /** Sets where this process puts the files. The system's temporary folder may be in memory. */
  public static void useFolder(Path existing) {
    folder = existing;
  }

  /** Takes ownership of the bytes, and returns what gives them until this is closed. */
  public Supplier<byte[]> keep(byte[] record) {
    if (share.tryAdd(record.length)) {
      return () -> record;
    }
    int length = record.length;
    long checksum = checksum(record);
    long position = write(record);
    return () -> read(position, length, checksum);
  }

  private synchronized long write(byte[] record) {
    try {
      if (folder.toFile().getUsableSpace() < RESERVE_BYTES + record.length) {
        throw SpinecutException.unavailable(
            "DISK_FULL", "the coordinator's disk has no room for the reports of the chunks");
      }
      long position = fileBytes;
      for (var rest = ByteBuffer.wrap(record); rest.hasRemaining(); ) {
        fileBytes += file().write(rest, fileBytes);
      }
      return position;
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private byte[] read(long position, int length, long checksum) {
    var record = ByteBuffer.allocate(length);
    try {
      while (record.hasRemaining()) {
        if (file().read(record, position + record.position()) < 0) {
          throw new EOFException();
        }
      }
      if (checksum(record.array()) != checksum) {
        throw new IOException("a record is damaged");
      }
      return record.array();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private synchronized FileChannel file() throws IOException {
    if (file == null) {
      Path path = folder.resolve("spill-" + UUID.randomUUID());
      file = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    }
    return file;
  }

  private static long checksum(byte[] record) {
    var crc = new CRC32C();
    crc.update(record);
    return crc.getValue();
  }

  private static SpinecutException failure(IOException cause) {
    return SpinecutException.unavailable(
        "DISK_FAILED", "the coordinator's temporary file failed: " + cause);
  }

  @Override
  public synchronized void close() {
    share.close();
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException nothingInItIsNeeded) {
      // The system frees it all the same.
    }
  }
}
