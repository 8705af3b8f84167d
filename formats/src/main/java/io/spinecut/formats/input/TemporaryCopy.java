package io.spinecut.formats.input;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Room;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import org.apache.commons.io.function.IOSupplier;

/** A file with no name in Java's temporary folder, for a stream that has to be read again. */
final class TemporaryCopy extends OutputStream {
  /** What a process holds in all of its copies at once. */
  static final long ROOM_BYTES = 16L << 30;

  private static final Room COPIES = Room.apart(ROOM_BYTES);

  private final FileChannel channel;
  private final Room.Share space = COPIES.share();
  private final long mostBytes;
  private final String limit;

  /** {@code limit} puts {@code mostBytes} into words. */
  TemporaryCopy(long mostBytes, String limit) {
    this.mostBytes = mostBytes;
    this.limit = limit;
    channel =
        onDisk(() ->
            FileChannel.open(
                Files.createTempFile("spinecut", ".tmp"), READ, WRITE, DELETE_ON_CLOSE));
  }

  FileChannel channel() {
    return channel;
  }

  @Override
  public void write(int one) {
    write(new byte[] {(byte) one}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int at, int length) {
    if (space.held() + length > mostBytes) {
      throw SpinecutException.invalid("TOO_LONG", limit + "; give the file to 'spinecut ingest'");
    }
    if (!space.tryAdd(length)) {
      throw new SpinecutException(
          SpinecutException.Kind.OVERLOADED,
          "TOO_MANY_TRANSFERS",
          "this node has no room for another temporary copy of a table");
    }
    ByteBuffer block = ByteBuffer.wrap(bytes, at, length);
    while (block.hasRemaining()) {
      var _ = onDisk(() -> channel.write(block));
    }
  }

  /** Another node may have room, or this one later. */
  private static <T> T onDisk(IOSupplier<T> writing) {
    try {
      return writing.get();
    } catch (IOException e) {
      throw SpinecutException.unavailable(
          "DISK_FULL", "the table can't be copied to Java's temporary folder: " + e);
    }
  }

  @Override
  public void close() throws IOException {
    space.close();
    channel.close();
  }
}
