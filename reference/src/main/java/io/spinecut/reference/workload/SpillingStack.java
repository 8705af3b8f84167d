package io.spinecut.reference.workload;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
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

  private final long[] values = new long[2 * PAGE];
  private final ByteWriter page = new ByteWriter();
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
    page.clear();
    for (int i = 0; i < PAGE; i++) {
      page.writeVarint(values[i] << 1 ^ values[i] >> 63);
    }
    spilledLengths.push(page.size());
    ByteBuffer encoded = ByteBuffer.wrap(page.array(), 0, page.size());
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
    // The array once held this page, and never shrinks.
    ByteBuffer encoded = ByteBuffer.wrap(page.array(), 0, spilledLengths.pop());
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
    for (var in = new ByteReader(page.array(), 0); size < PAGE; size++) {
      long zigzag = in.readVarint();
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
