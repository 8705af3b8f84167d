package io.spinecut.client;

import java.io.IOException;
import java.io.InputStream;
import java.util.OptionalLong;

/** Lets a stream that can be read only once be opened again a little way back. */
final class RewindableSource implements Source {
  private static final int PAGE_BYTES = 1 << 20;
  private static final int PAGES = 64;

  private final Source source;
  private final InputStream stream;
  private final byte[][] pages = new byte[PAGES][];
  private long length;

  RewindableSource(Source source) throws IOException {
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
    return new InputStream() {
      private long position = offset;

      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return readNBytes(one, 0, 1) == 1 ? one[0] & 0xff : -1;
      }

      @Override
      public int read(byte[] into, int at, int wanted) throws IOException {
        int count = readAt(position, into, at, wanted);
        position += Math.max(0, count);
        return count;
      }
    };
  }

  private synchronized int readAt(long position, byte[] into, int at, int wanted)
      throws IOException {
    requireKept(position);
    while (length <= position) {
      int used = (int) (length % PAGE_BYTES);
      int count = stream.read(page(length), used, PAGE_BYTES - used);
      if (count < 0) {
        return -1;
      }
      length += count;
    }
    int from = (int) (position % PAGE_BYTES);
    int count = (int) Math.min(Math.min(wanted, PAGE_BYTES - from), length - position);
    System.arraycopy(page(position), from, into, at, count);
    return count;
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
