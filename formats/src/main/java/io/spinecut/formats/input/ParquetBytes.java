package io.spinecut.formats.input;

import dev.hardwood.InputFile;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * The bytes of a Parquet file, in any order. They are never mapped: a native codec that reads a
 * mapping ends the process if the file shrinks.
 */
final class ParquetBytes implements InputFile {
  private static final long LONGEST_STREAM = 4L << 30;

  /** The JDK keeps a direct buffer as long as a thread's longest read. */
  private static final int BLOCK_BYTES = 256 << 10;

  private final FileChannel channel;
  private final Closeable owner;

  private ParquetBytes(FileChannel channel, Closeable owner) {
    this.channel = channel;
    this.owner = owner;
  }

  static ParquetBytes of(Path file) throws IOException {
    FileChannel channel = FileChannel.open(file);
    return new ParquetBytes(channel, channel);
  }

  /** Copies a stream, of which {@code head} has been read, to a temporary file. */
  static ParquetBytes copyOf(byte[] head, InputStream source) throws IOException {
    var copy = new TemporaryCopy(LONGEST_STREAM, "a stream of Parquet has at most 4 GiB");
    try {
      copy.write(head);
      byte[] block = new byte[BLOCK_BYTES];
      for (int count; (count = source.readNBytes(block, 0, block.length)) > 0; ) {
        copy.write(block, 0, count);
      }
      return new ParquetBytes(copy.channel(), copy);
    } catch (IOException | RuntimeException e) {
      copy.close();
      throw e;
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
    owner.close();
  }
}
