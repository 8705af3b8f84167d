package io.spinecut.formats.input;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.hardwood.InputFile;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Room;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.function.IOSupplier;

/**
 * The bytes of a Parquet file, in any order. They are never mapped: a native codec that reads a
 * mapping ends the process if the file shrinks.
 */
final class ParquetBytes implements InputFile {
  private static final long LONGEST_STREAM = 4L << 30;
  private static final Room COPIES = Room.apart(4 * LONGEST_STREAM);

  /** The JDK keeps a direct buffer as long as a thread's longest read. */
  private static final int BLOCK_BYTES = 256 << 10;

  private final FileChannel channel;
  private final Room.Share space = COPIES.share();

  private ParquetBytes(FileChannel channel) {
    this.channel = channel;
  }

  static ParquetBytes of(Path file) throws IOException {
    return new ParquetBytes(FileChannel.open(file));
  }

  /** Copies a stream, of which {@code head} has been read, to a temporary file. */
  static ParquetBytes copyOf(byte[] head, InputStream source) throws IOException {
    var copy =
        new ParquetBytes(
            onDisk(() ->
                FileChannel.open(
                    Files.createTempFile("spinecut", ".tmp"), READ, WRITE, DELETE_ON_CLOSE)));
    try {
      copy.append(ByteBuffer.wrap(head));
      byte[] block = new byte[BLOCK_BYTES];
      for (int count; (count = source.readNBytes(block, 0, block.length)) > 0; ) {
        copy.append(ByteBuffer.wrap(block, 0, count));
      }
      return copy;
    } catch (IOException | RuntimeException e) {
      copy.close();
      throw e;
    }
  }

  private void append(ByteBuffer block) {
    if (space.held() + block.remaining() > LONGEST_STREAM) {
      throw SpinecutException.invalid(
          "TOO_LONG", "a stream of Parquet has at most 4 GiB; give the file to 'spinecut ingest'");
    }
    if (!space.tryAdd(block.remaining())) {
      throw new SpinecutException(
          SpinecutException.Kind.OVERLOADED,
          "TOO_MANY_TRANSFERS",
          "this node has no room for another temporary copy of Parquet");
    }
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
          "DISK_FULL", "Parquet can't be copied to Java's temporary folder: " + e);
    }
  }

  @Override
  public void open() {}

  @Override
  public synchronized ByteBuffer readRange(long offset, int length) throws IOException {
    if (offset < 0 || offset + length > channel.size()) {
      throw new EOFException("it ends too soon");
    }
    ByteBuffer range = ByteBuffer.allocate(length);
    channel.position(offset);
    while (range.position() < length) {
      range.limit(range.position() + Math.min(BLOCK_BYTES, length - range.position()));
      if (channel.read(range) < 0) {
        throw new EOFException("it ends too soon");
      }
    }
    return range.flip();
  }

  @Override
  public long length() throws IOException {
    return channel.size();
  }

  @Override
  public String name() {
    return "source";
  }

  @Override
  public void close() throws IOException {
    space.close();
    channel.close();
  }
}
