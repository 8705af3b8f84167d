package io.spinecut.formats.source;

import com.github.luben.zstd.ZstdInputStream;
import io.spinecut.tree.error.SpinecutException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.List;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.xz.XZCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdUtils;
import org.jspecify.annotations.Nullable;
import org.tukaani.xz.ArrayCache;
import org.tukaani.xz.MemoryLimitException;
import org.tukaani.xz.XZInputStream;

/** Unpacks gzip, bzip2, xz and zstd, which are told by their first bytes and not by a name. */
public final class Compression {
  public static final List<String> SUFFIXES = List.of(".gz", ".bz2", ".xz", ".zst", ".zstd");

  /** How many bytes {@link #isCompressed} wants to see. */
  public static final int SIGNATURE_BYTES = 8;

  /** A dictionary of 128 MiB, and the rest of its decoder. */
  private static final int XZ_MEMORY_KIB = 129 << 10;

  /** Hears of the memory that a source's bytes ask for before it is used, and may throw. */
  public interface Budget {
    /** The decoder will hold this much of the heap in all. */
    void heap(long bytes);

    /** The same outside the heap. */
    void outsideHeap(long bytes);
  }

  private Compression() {}

  public static boolean isCompressed(byte[] head) {
    return GzipCompressorInputStream.matches(head, head.length)
        || BZip2CompressorInputStream.matches(head, head.length)
        || XZCompressorInputStream.matches(head, head.length)
        || ZstdUtils.matches(head, head.length);
  }

  /**
   * The source's bytes, unpacked if need be, through all concatenated members. Nothing is read
   * before the first call. Damaged data gives a {@link SpinecutException}; a failure of the given
   * stream stays an {@link IOException}.
   */
  public static InputStream unpack(InputStream source) {
    return unpack(source, null);
  }

  /** The same, under a budget. */
  public static InputStream unpack(InputStream source, @Nullable Budget budget) {
    return new Unpacked(source, budget);
  }

  private static InputStream decoder(
      BufferedInputStream packed, byte[] head, @Nullable Budget budget) throws IOException {
    if (GzipCompressorInputStream.matches(head, head.length)) {
      return new Members(packed, GzipCompressorInputStream::new);
    }
    if (BZip2CompressorInputStream.matches(head, head.length)) {
      return new Members(packed, BZip2CompressorInputStream::new);
    }
    if (XZCompressorInputStream.matches(head, head.length)) {
      return new XZInputStream(
          packed, XZ_MEMORY_KIB, budget == null ? new ArrayCache() : new CountedArrays(budget));
    }
    return budget == null
        ? new ZstdInputStream(packed).setLongMax(ZstdWindows.LARGEST_LOG)
        : countedZstd(new ZstdWindows(packed), budget);
  }

  /** A window is allocated whole, but takes memory only as it is filled. */
  private static InputStream countedZstd(ZstdWindows packed, Budget budget) throws IOException {
    InputStream decoder = new ZstdInputStream(packed).setLongMax(ZstdWindows.LARGEST_LOG);
    return new BulkInputStream() {
      private long unpacked;

      @Override
      public int read(byte[] into, int at, int length) throws IOException {
        budget.outsideHeap(Math.min(unpacked + length, packed.largest()));
        int count = decoder.read(into, at, length);
        unpacked += Math.max(0, count);
        return count;
      }

      @Override
      public void close() throws IOException {
        decoder.close();
      }
    };
  }

  /** An xz decoder gets its dictionary here. */
  private static final class CountedArrays extends ArrayCache {
    private final Budget budget;
    private long held;

    CountedArrays(Budget budget) {
      this.budget = budget;
    }

    @Override
    public byte[] getByteArray(int size, boolean fillWithZeros) {
      held += size;
      budget.heap(held);
      return new byte[size];
    }

    @Override
    public void putArray(byte[] array) {
      held -= array.length;
    }
  }

  /** Tells the decoder's complaints from failures of the stream beneath it. */
  private static final class Unpacked extends BulkInputStream {
    private final PushbackInputStream source;
    private final @Nullable Budget budget;
    private @Nullable InputStream decoder;
    private boolean sourceFailed;
    private long unpacked;
    private @Nullable IOException failure;

    Unpacked(InputStream source, @Nullable Budget budget) {
      this.source = new PushbackInputStream(new Watched(source), SIGNATURE_BYTES);
      this.budget = budget;
    }

    @Override
    public int read(byte[] into, int at, int length) throws IOException {
      if (failure != null) {
        // A decoder that has failed may go on to say that the source has ended.
        throw blame(failure);
      }
      try {
        if (decoder == null) {
          byte[] head = source.readNBytes(SIGNATURE_BYTES);
          source.unread(head);
          decoder =
              isCompressed(head)
                  ? decoder(new BufferedInputStream(source, 1 << 16), head, budget)
                  : source;
        }
        int count = decoder.read(into, at, length);
        unpacked += Math.max(0, count);
        return count;
      } catch (IOException e) {
        failure = e;
        throw blame(e);
      }
    }

    @Override
    public void close() throws IOException {
      (decoder == null ? source : decoder).close();
    }

    private final class Watched extends BulkInputStream {
      private final InputStream packed;

      Watched(InputStream packed) {
        this.packed = packed;
      }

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
    }

    private SpinecutException blame(IOException e) throws IOException {
      if (sourceFailed) {
        throw e;
      }
      if (e instanceof MemoryLimitException) {
        return SpinecutException.invalid(
            "TOO_LONG", "The xz input needs over 128 MiB of memory; pipe it through 'xz -dc'");
      }
      String reason = e.getMessage() == null ? "it ends too soon" : e.getMessage();
      return SpinecutException.invalid(
          "BAD_COMPRESSION",
          "The compressed input can't be unpacked beyond byte " + unpacked + ": " + reason);
    }
  }
}
