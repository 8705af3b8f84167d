package io.spinecut.formats.source;

import io.spinecut.tree.SpinecutException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.List;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.xz.XZCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdUtils;

/** Unpacks gzip, bzip2, xz and zstd, which are told by their first bytes and not by a name. */
public final class Compression {
  public static final List<String> SUFFIXES = List.of(".gz", ".bz2", ".xz", ".zst", ".zstd");

  /** How many bytes {@link #isCompressed} wants to see. */
  public static final int SIGNATURE_BYTES = 8;

  private static final int XZ_MEMORY_KIB = 128 << 10;

  private Compression() {}

  public static boolean isCompressed(byte[] head) {
    return GzipCompressorInputStream.matches(head, head.length)
        || BZip2CompressorInputStream.matches(head, head.length)
        || XZCompressorInputStream.matches(head, head.length)
        || ZstdUtils.matches(head, head.length);
  }

  /**
   * The source's bytes, unpacked if need be, through all concatenated members. Damaged data gives a
   * {@link SpinecutException}; a failure of the given stream stays an {@link IOException}.
   */
  public static InputStream unpack(InputStream source) throws IOException {
    var peeked = new PushbackInputStream(source, SIGNATURE_BYTES);
    byte[] head = peeked.readNBytes(SIGNATURE_BYTES);
    peeked.unread(head);
    return isCompressed(head) ? new Unpacked(peeked, head) : peeked;
  }

  private static InputStream decoder(InputStream packed, byte[] head) throws IOException {
    if (GzipCompressorInputStream.matches(head, head.length)) {
      return GzipCompressorInputStream.builder()
          .setInputStream(packed)
          .setDecompressConcatenated(true)
          .get();
    }
    if (BZip2CompressorInputStream.matches(head, head.length)) {
      return new BZip2CompressorInputStream(packed, true);
    }
    if (XZCompressorInputStream.matches(head, head.length)) {
      return XZCompressorInputStream.builder()
          .setInputStream(packed)
          .setDecompressConcatenated(true)
          .setMemoryLimitKiB(XZ_MEMORY_KIB)
          .get();
    }
    return new ZstdCompressorInputStream(packed);
  }

  /** Tells the decoder's complaints from failures of the stream beneath it. */
  private static final class Unpacked extends BulkInputStream {
    private final InputStream decoder;
    private boolean sourceFailed;
    private long unpacked;

    Unpacked(InputStream packed, byte[] head) throws IOException {
      InputStream watched =
          new BulkInputStream() {
            @Override
            public int read(byte[] into, int at, int length) throws IOException {
              sourceFailed = true;
              int count = packed.read(into, at, length);
              sourceFailed = false;
              return count;
            }

            @Override
            public void close() throws IOException {
              packed.close();
            }
          };
      try {
        decoder = decoder(new BufferedInputStream(watched, 1 << 16), head);
      } catch (IOException e) {
        throw blame(e);
      }
    }

    @Override
    public int read(byte[] into, int at, int length) throws IOException {
      try {
        int count = decoder.read(into, at, length);
        unpacked += Math.max(0, count);
        return count;
      } catch (IOException e) {
        throw blame(e);
      }
    }

    @Override
    public void close() throws IOException {
      decoder.close();
    }

    private SpinecutException blame(IOException e) throws IOException {
      if (sourceFailed) {
        throw e;
      }
      String reason = e.getMessage() == null ? "it ends too soon" : e.getMessage();
      return SpinecutException.invalid(
          "BAD_COMPRESSION",
          "The compressed input can't be unpacked beyond byte " + unpacked + ": " + reason);
    }
  }
}
