package io.spinecut.synthetic;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ObjLongConsumer;

/** The text of numbered blocks in order, written ahead by several threads into reused buffers. */
final class BlockStream extends InputStream {
  /** What a pipe holds. Larger writes to one measured slower. */
  private static final int MAX_WRITE_BYTES = 1 << 16;

  private final long blocks;
  private final ObjLongConsumer<TextBuffer> writer;
  private final ExecutorService pool;
  private final Queue<CompletableFuture<TextBuffer>> ahead = new ArrayDeque<>();
  private long nextBlock;
  private TextBuffer current = new TextBuffer();

  /** Where reading goes on, from the start of {@link #current}. It may lie in a later block. */
  private long position;

  /** Starts {@code offset} bytes after the start of block {@code first}. */
  BlockStream(
      long blocks, ObjLongConsumer<TextBuffer> writer, long first, long offset, int threads) {
    if (offset < 0 || threads < 1) {
      throw new IllegalArgumentException("an offset is 0 or more, and threads are 1 or more");
    }
    this.nextBlock = first;
    this.blocks = blocks;
    this.writer = writer;
    this.position = offset;
    this.pool =
        Executors.newFixedThreadPool(
            threads, Thread.ofPlatform().name("generator-", 0).daemon().factory());
    for (int i = 0; i < 2 * threads; i++) {
      writeAhead(new TextBuffer());
    }
  }

  private void writeAhead(TextBuffer buffer) {
    if (nextBlock < blocks) {
      long block = nextBlock++;
      ahead.add(
          CompletableFuture.supplyAsync(
              () -> {
                buffer.clear();
                writer.accept(buffer, block);
                return buffer;
              },
              pool));
    }
  }

  /** Moves to the block that holds the position, and returns how many of its bytes are left. */
  private int advance() throws IOException {
    if (pool.isShutdown()) {
      throw new IOException("the stream is closed");
    }
    while (position >= current.length()) {
      if (ahead.isEmpty()) {
        return 0;
      }
      position -= current.length();
      writeAhead(current);
      current = ahead.remove().join();
    }
    return current.length() - (int) position;
  }

  @Override
  public int read() throws IOException {
    return advance() == 0 ? -1 : current.bytes()[(int) position++] & 0xff;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, target.length);
    int count = Math.min(length, advance());
    if (count == 0) {
      return length == 0 ? 0 : -1;
    }
    System.arraycopy(current.bytes(), (int) position, target, offset, count);
    position += count;
    return count;
  }

  @Override
  public long transferTo(OutputStream target) throws IOException {
    long total = 0;
    for (int left = advance(); left > 0; left = advance()) {
      int count = Math.min(left, MAX_WRITE_BYTES);
      target.write(current.bytes(), (int) position, count);
      position += count;
      total += count;
    }
    return total;
  }

  @Override
  public void close() {
    pool.shutdownNow();
  }
}
