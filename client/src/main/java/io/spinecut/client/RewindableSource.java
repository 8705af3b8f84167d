package io.spinecut.client;

import java.io.IOException;
import java.io.InputStream;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Lets a stream that can be read only once be opened again a little way back. How the stream ended
 * is kept too: the reader that met a failure may have been given up, and a stream that is asked
 * again may say that it has simply ended.
 */
final class RewindableSource implements Source {
  private static final int PAGE_BYTES = 1 << 20;
  private static final int PAGES = 64;

  private final Source source;
  private final InputStream stream;
  private final byte[][] pages = new byte[PAGES][];
  private final Stopwatch waiting;
  private long length;
  private boolean ended;
  private @Nullable Throwable failure;

  /** {@code waiting} runs while the stream is being waited for. */
  RewindableSource(Source source, Stopwatch waiting) throws IOException {
    this.waiting = waiting;
    this.source = source;
    this.stream = source.open(0);
  }

  @Override
  public OptionalLong size() {
    return source.size();
  }

  @Override
  public synchronized InputStream open(long offset) {
    requireKept(offset);
    return new PositionedStream(offset, this::readAt);
  }

  private synchronized int readAt(long position, byte[] into, int at, int wanted)
      throws IOException {
    requireKept(position);
    while (length <= position) {
      if (ended) {
        return -1;
      }
      readMore();
    }
    int from = (int) (position % PAGE_BYTES);
    int count = (int) Math.min(Math.min(wanted, PAGE_BYTES - from), length - position);
    System.arraycopy(page(position), from, into, at, count);
    return count;
  }

  private void readMore() throws IOException {
    switch (failure) {
      case null -> {}
      case IOException e -> throw e;
      case RuntimeException e -> throw e;
      default -> throw new IOException(failure);
    }
    int used = (int) (length % PAGE_BYTES);
    waiting.start();
    try {
      int count = stream.read(page(length), used, PAGE_BYTES - used);
      ended = count < 0;
      length += Math.max(0, count);
    } catch (Throwable e) {
      failure = e;
      throw e;
    } finally {
      waiting.stop();
    }
  }

  private byte[] page(long position) {
    int index = (int) (position / PAGE_BYTES % PAGES);
    if (pages[index] == null) {
      pages[index] = new byte[PAGE_BYTES];
    }
    return pages[index];
  }

  private void requireKept(long position) {
    if (position < length - (long) PAGES * PAGE_BYTES) {
      String message = "the upload broke off, and a stream can't go back to byte " + position;
      throw new ApiException(0, "CANNOT_REWIND", message, true, null);
    }
  }
}
