package io.spinecut.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** A stream that can be read once. What one upload has left of it is no document for another. */
final class StreamSource implements Source {
  private final InputStream stream;
  private volatile boolean used;

  StreamSource(InputStream stream) {
    this.stream = stream;
  }

  @Override
  public InputStream open(long offset) throws IOException {
    if (used) {
      throw new IOException("an earlier upload has read from this stream; open it afresh");
    }
    used = offset > 0;
    stream.skipNBytes(offset);
    return new FilterInputStream(stream) {
      @Override
      public int read() throws IOException {
        used = true;
        return in.read();
      }

      @Override
      public int read(byte[] into, int at, int length) throws IOException {
        used = true;
        return in.read(into, at, length);
      }
    };
  }

  @Override
  public boolean repeatable() {
    return false;
  }
}
