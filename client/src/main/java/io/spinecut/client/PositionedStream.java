package io.spinecut.client;

import java.io.IOException;
import java.io.InputStream;

/** A stream over bytes that are read by position, and that other streams may share. */
final class PositionedStream extends InputStream {
  interface Reader {
    /** As {@link InputStream#read(byte[], int, int)}. */
    int readAt(long position, byte[] into, int at, int wanted) throws IOException;
  }

  private final Reader reader;
  private long position;

  PositionedStream(long position, Reader reader) {
    this.position = position;
    this.reader = reader;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return readNBytes(one, 0, 1) == 1 ? one[0] & 0xff : -1;
  }

  @Override
  public int read(byte[] into, int at, int wanted) throws IOException {
    int count = wanted == 0 ? 0 : reader.readAt(position, into, at, wanted);
    position += Math.max(0, count);
    return count;
  }
}
