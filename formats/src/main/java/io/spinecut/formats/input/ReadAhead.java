package io.spinecut.formats.input;

import io.spinecut.formats.source.BulkInputStream;
import io.spinecut.formats.source.Compression;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Reads and unpacks the next few sources at once, each on its own thread and into a bounded buffer.
 * A failure waits for its turn. The sources must be independent, as files are.
 */
public final class ReadAhead implements Inputs, Closeable {
  /** What each source holds at most. */
  public static final int BUFFER_BYTES = 32 << 20;

  private static final int BLOCK_BYTES = 256 << 10;

  /** No bytes mean the end. */
  private record Block(byte[] bytes, @Nullable Throwable failure) {}

  private final Inputs inputs;
  private final int width;
  private final Queue<Input> started = new ArrayDeque<>();
  private boolean ended;
  private @Nullable Exception failure;

  public ReadAhead(Inputs inputs, int width) {
    this.inputs = inputs;
    this.width = width;
  }

  @Override
  public @Nullable Input next() throws IOException {
    try {
      while (!ended && started.size() < width) {
        Input next = inputs.next();
        ended = next == null;
        if (next != null) {
          started.add(next.with(new Buffered(Compression.unpack(next.bytes()))));
        }
      }
    } catch (IOException | RuntimeException e) {
      failure = e;
      ended = true;
    }
    if (started.isEmpty()) {
      rethrow(failure);
    }
    return started.poll();
  }

  private static void rethrow(@Nullable Throwable failure) throws IOException {
    switch (failure) {
      case null -> {}
      case IOException e -> throw e;
      case RuntimeException e -> throw e;
      case Error e -> throw e;
      default -> throw new IOException(failure);
    }
  }

  @Override
  public void close() throws IOException {
    ended = true;
    while (!started.isEmpty()) {
      started.remove().bytes().close();
    }
  }

  private static final class Buffered extends BulkInputStream {
    private final BlockingQueue<Block> blocks =
        new ArrayBlockingQueue<>(BUFFER_BYTES / BLOCK_BYTES);
    private final Thread reader;
    private @Nullable Block current;
    private int given;

    Buffered(InputStream source) {
      reader = Thread.ofPlatform().name("read-ahead").daemon().start(() -> fill(source));
    }

    private void fill(InputStream source) {
      try {
        Block last = new Block(new byte[0], null);
        try (source) {
          byte[] bytes = source.readNBytes(BLOCK_BYTES);
          while (bytes.length > 0) {
            blocks.put(new Block(bytes, null));
            bytes = source.readNBytes(BLOCK_BYTES);
          }
        } catch (IOException | RuntimeException | Error e) {
          last = new Block(last.bytes, e);
        }
        blocks.put(last);
      } catch (InterruptedException closed) {
        // Nobody wants the rest.
      }
    }

    @Override
    public int read(byte[] into, int at, int length) throws IOException {
      if (current == null || (given > 0 && given == current.bytes.length)) {
        try {
          current = blocks.take();
          given = 0;
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new InterruptedIOException();
        }
      }
      rethrow(current.failure);
      int count = Math.min(length, current.bytes.length - given);
      System.arraycopy(current.bytes, given, into, at, count);
      given += count;
      return current.bytes.length == 0 ? -1 : count;
    }

    @Override
    public void close() {
      reader.interrupt();
    }
  }
}
