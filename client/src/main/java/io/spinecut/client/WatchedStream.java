package io.spinecut.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A reply that fails when its coordinator falls silent. Nothing can end a read of an {@code
 * HttpURLConnection} from outside, so another thread reads ahead, and is left behind if need be.
 */
final class WatchedStream extends InputStream {
  private static final int BLOCK_BYTES = 1 << 16;
  private static final long TICK_MILLIS = 200;

  /** With neither bytes nor a failure, it is the end. */
  private record Block(@Nullable ByteBuffer bytes, @Nullable IOException failure) {}

  private final BlockingQueue<Block> blocks = new ArrayBlockingQueue<>(8);
  private final Endpoint endpoint;
  private final Silences silences;
  private final Executor threads;
  private Block current = new Block(ByteBuffer.allocate(0), null);
  private volatile boolean closed;

  WatchedStream(InputStream body, Endpoint endpoint, Silences silences, Executor threads) {
    this.endpoint = endpoint;
    this.silences = silences;
    this.threads = threads;
    threads.execute(() -> readAhead(body));
  }

  private void readAhead(InputStream body) {
    try {
      Block last = new Block(null, null);
      try (body) {
        byte[] bytes = new byte[BLOCK_BYTES];
        for (int count; !closed && (count = body.read(bytes)) >= 0; ) {
          hand(new Block(ByteBuffer.wrap(Arrays.copyOf(bytes, count)), null));
        }
      } catch (IOException | RuntimeException e) {
        last = new Block(null, e instanceof IOException broken ? broken : new IOException(e));
      }
      hand(last);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void hand(Block block) throws InterruptedException {
    boolean taken = false;
    while (!closed && !taken) {
      taken = blocks.offer(block, TICK_MILLIS, MILLISECONDS);
    }
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return readNBytes(one, 0, 1) == 0 ? -1 : one[0] & 255;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, into.length);
    if (closed) {
      throw new IOException("the reply is closed");
    }
    if (length == 0) {
      return 0;
    }
    while (true) {
      if (current.failure() != null) {
        throw current.failure();
      }
      ByteBuffer bytes = current.bytes();
      if (bytes == null) {
        return -1;
      }
      if (bytes.hasRemaining()) {
        int count = Math.min(length, bytes.remaining());
        bytes.get(into, offset, count);
        return count;
      }
      current = next();
    }
  }

  /** It counts ticks and not time, so that a pause of this process is no silence. */
  private Block next() throws InterruptedIOException {
    try {
      for (long waited = 0; ; waited += MILLISECONDS.toNanos(TICK_MILLIS)) {
        Block block = blocks.poll(TICK_MILLIS, MILLISECONDS);
        if (block != null) {
          return block;
        }
        endpoint.probe(threads);
        if (waited > silences.withinReply()
            || Math.min(waited, endpoint.silentNanos()) > silences.ofCostly()) {
          endpoint.markSuspect();
          return new Block(null, new IOException(endpoint + " has stopped sending its reply"));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the download was interrupted");
    }
  }

  @Override
  public void close() {
    closed = true;
    blocks.clear();
  }
}
