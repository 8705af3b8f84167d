package io.spinecut.cluster.backup;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.ByteSource;
import io.spinecut.formats.source.BulkInputStream;
import io.spinecut.tree.error.SpinecutException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;

/** A temporary file for what may not fit the heap. It has no name, so a crash leaves nothing. */
final class Spool extends ByteSource implements AutoCloseable {
  private final FileChannel file;
  private long size;

  Spool() {
    try {
      file = FileChannel.open(Files.createTempFile("spinecut", ""), READ, WRITE, DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** Returns where the bytes start. */
  synchronized long append(ByteBuffer bytes) {
    long start = size;
    try {
      while (bytes.hasRemaining()) {
        size += file.write(bytes, size);
      }
    } catch (IOException e) {
      throw failure(e);
    }
    return start;
  }

  void read(long offset, ByteBuffer into) {
    try {
      for (long at = offset; into.hasRemaining(); ) {
        int count = file.read(into, at);
        if (count < 0) {
          throw new EOFException();
        }
        at += count;
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public synchronized long size() {
    return size;
  }

  OutputStream appender() {
    return new OutputStream() {
      @Override
      public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int at, int length) {
        append(ByteBuffer.wrap(bytes, at, length));
      }
    };
  }

  @Override
  public InputStream openStream() {
    return new BulkInputStream() {
      private long position;

      @Override
      public int read(byte[] into, int at, int length) {
        if (position == size()) {
          return -1;
        }
        int count = (int) Math.min(length, size() - position);
        Spool.this.read(position, ByteBuffer.wrap(into, at, count));
        position += count;
        return count;
      }
    };
  }

  /** The bytes from this offset on, but no more than {@code most}. */
  byte[] block(long offset, int most) {
    byte[] block = new byte[(int) Math.min(most, size() - offset)];
    read(offset, ByteBuffer.wrap(block));
    return block;
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private static SpinecutException failure(IOException cause) {
    return SpinecutException.unavailable(
        "BACKUP_STOPPED", "a node's temporary folder can't be used: " + cause);
  }
}
