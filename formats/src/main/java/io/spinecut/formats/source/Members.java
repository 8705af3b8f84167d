package io.spinecut.formats.source;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.function.IOFunction;

/**
 * The members of a gzip or bzip2 file, unpacked one after another. Zeros may follow the last, as
 * tapes and block devices leave them. Anything else there may be data, so it is an error.
 */
final class Members extends BulkInputStream {
  private final BufferedInputStream packed;
  private final IOFunction<InputStream, InputStream> decoder;
  private InputStream member;

  /** The decoder reads one member, and leaves the stream at its end. */
  Members(BufferedInputStream packed, IOFunction<InputStream, InputStream> decoder)
      throws IOException {
    this.packed = packed;
    this.decoder = decoder;
    member = decoder.apply(packed);
  }

  @Override
  public int read(byte[] into, int at, int length) throws IOException {
    int count;
    while ((count = member.read(into, at, length)) < 0 && hasAnother()) {
      member = decoder.apply(packed);
    }
    return count;
  }

  private boolean hasAnother() throws IOException {
    packed.mark(1);
    int next = packed.read();
    if (next > 0) {
      packed.reset();
      return true;
    }
    while (next == 0) {
      next = packed.read();
    }
    if (next > 0) {
      throw new IOException("more data follows a run of zeros, so a part may be lost");
    }
    return false;
  }

  @Override
  public void close() throws IOException {
    try (packed) {
      member.close();
    }
  }
}
