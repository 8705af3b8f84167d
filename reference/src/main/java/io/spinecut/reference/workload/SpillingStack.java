package io.spinecut.reference.workload;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** A stack of longs that keeps two pages in memory, and the rest in a temporary file as varints. */
final class SpillingStack implements AutoCloseable {
  static final int PAGE = 1 << 16;
  private static final int MAX_VARINT_BYTES = 10;

  private final long[] values = new long[2 * PAGE];
  private final ByteBuffer encoded = ByteBuffer.allocate(PAGE * MAX_VARINT_BYTES);
  private final Deque<Integer> spilledLengths = new ArrayDeque<>();
  private @Nullable FileChannel file;
  private long fileEnd;
  private int size;

  void push(long value) {
    if (size == values.length) {
      spill();
    }
    values[size++] = value;
  }

  long pop() {
    if (size == 0) {
      reload();
    }
    return values[--size];
  }

  private void spill() {
    encoded.clear();
    for (int i = 0; i < PAGE; i++) {
      long rest = values[i] << 1 ^ values[i] >> 63;
      for (; rest >>> 7 != 0; rest >>>= 7) {
        encoded.put((byte) (rest | 0x80));
      }
      encoded.put((byte) rest);
    }
    spilledLengths.push(encoded.flip().remaining());
    try {
      while (encoded.hasRemaining()) {
        fileEnd += file().write(encoded, fileEnd);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("can't spill the evaluator's stack", e);
    }
    System.arraycopy(values, PAGE, values, 0, PAGE);
    size = PAGE;
  }

  private void reload() {
    encoded.clear().limit(spilledLengths.pop());
    fileEnd -= encoded.limit();
    try {
      while (encoded.hasRemaining()) {
        if (file().read(encoded, fileEnd + encoded.position()) < 0) {
          throw new EOFException();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("can't reload the evaluator's stack", e);
    }
    for (encoded.flip(); size < PAGE; size++) {
      long zigzag = 0;
      byte next = -1;
      for (int shift = 0; next < 0; shift += 7) {
        next = encoded.get();
        zigzag |= (next & 0x7fL) << shift;
      }
      values[size] = zigzag >>> 1 ^ -(zigzag & 1);
    }
  }

  private FileChannel file() throws IOException {
    if (file == null) {
      file =
          FileChannel.open(
              Files.createTempFile("spinecut-", ".stack"), READ, WRITE, DELETE_ON_CLOSE);
    }
    return file;
  }

  @Override
  public void close() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
