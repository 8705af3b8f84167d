package io.spinecut.cli.command;

import io.spinecut.client.Source;
import io.spinecut.formats.source.Compression;
import io.spinecut.tree.error.SpinecutException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.LongConsumer;

/**
 * A compressed file, unpacked on this side so that its upload can be resumed: the cluster counts
 * what it has saved in unpacked bytes.
 *
 * @param position told how far into the file the unpacking has come
 */
record UnpackedSource(Source packed, LongConsumer position) implements Source {
  /** Whether a source that can be read twice is compressed. */
  static boolean isNeeded(Source source) throws IOException {
    try (InputStream in = source.open(0)) {
      return Compression.isCompressed(in.readNBytes(Compression.SIGNATURE_BYTES));
    }
  }

  @Override
  public InputStream open(long offset) throws IOException {
    InputStream unpacked =
        Compression.unpack(
            new FilterInputStream(packed.open(0)) {
              private long read;

              @Override
              public int read(byte[] buffer, int at, int length) throws IOException {
                int count = in.read(buffer, at, length);
                read += Math.max(0, count);
                position.accept(read);
                return count;
              }
            });
    try {
      unpacked.skipNBytes(offset);
    } catch (IOException e) {
      unpacked.close();
      throw e;
    }
    return unpacked;
  }

  /** A pipe that ends too soon may only have lost its producer. */
  @Override
  public boolean isHopeless(RuntimeException failure) {
    return packed.isHopeless(failure)
        || packed.repeatable()
            && failure instanceof SpinecutException refusal
            && refusal.code().equals("BAD_COMPRESSION");
  }

  @Override
  public boolean repeatable() {
    return packed.repeatable();
  }
}
