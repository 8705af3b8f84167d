package io.spinecut.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;

/** Reads ranges of a source, and keeps sums of as much as has been read from its start. */
final class SourceRanges {
  private static final int SAMPLES = 256;
  private static final int SAMPLE_BYTES = 4 << 10;

  private final Source source;
  private final CRC32C prefix = new CRC32C();
  private final TreeHash prefixDigest = new TreeHash();
  private volatile long prefixBytes;
  private volatile boolean sawEnd;
  private volatile boolean failed;
  private volatile boolean readingAhead;

  SourceRanges(Source source) {
    this.source = source;
  }

  /** The bytes up to {@code end} or the source's end. {@code position} follows the reading. */
  InputStream open(long start, long end, LongConsumer position) throws IOException {
    return new FilterInputStream(noting(() -> source.open(start))) {
      private long at = start;

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int count =
            at == end
                ? -1
                : noting(() -> in.read(buffer, offset, (int) Math.min(length, end - at)));
        // Readers that add nothing don't wait for the one that does.
        if (at < end && at <= prefixBytes && at + Math.max(1, count) > prefixBytes) {
          extendPrefix(at, buffer, offset, count);
        }
        at += Math.max(0, count);
        position.accept(at);
        return count;
      }
    };
  }

  private <T> T noting(Attempt.LocalRead<T> read) throws IOException {
    try {
      return read.get();
    } catch (IOException | RuntimeException e) {
      failed = true;
      throw e;
    }
  }

  boolean hasFailed() {
    return failed;
  }

  private synchronized void extendPrefix(long at, byte[] buffer, int offset, int count) {
    long known = prefixBytes - at;
    if (known == 0 && count < 0) {
      sawEnd = true;
    }
    if (known >= 0 && known < count) {
      prefix.update(buffer, offset + (int) known, count - (int) known);
      prefixDigest.update(buffer, offset + (int) known, offset + count);
      prefixBytes = at + count;
    }
  }

  /**
   * Whether all of the source has this length, CRC-32C and digest. It reads only what it hasn't
   * yet.
   */
  boolean isWhole(long length, OptionalLong checksum, Optional<String> digest) {
    if ((!sawEnd && source.size().orElse(length) != length) || prefixBytes > length) {
      return false;
    }
    stopReadingAhead();
    try {
      readUpTo(length + 1, () -> true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    synchronized (this) {
      return prefixBytes == length
          && checksum.orElse(prefix.getValue()) == prefix.getValue()
          && digest.stream().allMatch(prefixDigest.value()::equals);
    }
  }

  /** Starts to read what {@link #isWhole} will need, on a thread of its own. */
  void readAhead() {
    readingAhead = true;
    Thread.ofPlatform()
        .name("spinecut-checksum")
        .daemon()
        .start(() -> {
          try {
            readUpTo(Long.MAX_VALUE, () -> readingAhead);
          } catch (IOException | ApiException e) {
            // The comparison goes on from here, and meets it again.
          }
        });
  }

  boolean wasReadToItsEnd() {
    return sawEnd;
  }

  void stopReadingAhead() {
    readingAhead = false;
  }

  private void readUpTo(long end, BooleanSupplier wanted) throws IOException {
    // To open an unpacked source at its end would be to unpack it again.
    try (InputStream in =
        sawEnd ? InputStream.nullInputStream() : open(prefixBytes, end, _ -> {})) {
      byte[] buffer = new byte[1 << 18];
      while (wanted.getAsBoolean() && in.read(buffer, 0, buffer.length) >= 0) {}
    }
  }

  /**
   * A checksum of the length, and the recipe or evenly spread samples. The source must have a size.
   */
  long fingerprint() {
    long size = source.size().orElseThrow();
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(0, size));
    if (source.recipe().isPresent()) {
      checksum.update(source.recipe().get().getBytes(UTF_8));
      return checksum.getValue();
    }
    long step = Math.max(SAMPLE_BYTES, Math.ceilDiv(size, SAMPLES));
    for (long end = size; end > 0; end -= step) {
      long start = Math.max(0, end - SAMPLE_BYTES);
      try (InputStream in = source.open(start)) {
        checksum.update(in.readNBytes((int) (end - start)));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return checksum.getValue();
  }

  boolean hasByteAt(long offset) {
    if (source.size().isPresent()) {
      return offset < source.size().getAsLong();
    }
    try (InputStream in = openUnlessShorter(offset, offset + 1)) {
      return in.read(new byte[1], 0, 1) >= 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether the source has this range, with this CRC-32C. */
  boolean matches(long start, long end, long checksum) {
    CRC32C actual = new CRC32C();
    long length = 0;
    try (InputStream in = openUnlessShorter(start, end)) {
      byte[] buffer = new byte[1 << 18];
      for (int count; (count = in.read(buffer, 0, buffer.length)) >= 0; length += count) {
        actual.update(buffer, 0, count);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return length == end - start && actual.getValue() == checksum;
  }

  /** Only from opening does this exception mean a short source. From a read it means damage. */
  private InputStream openUnlessShorter(long start, long end) throws IOException {
    try {
      return open(start, end, _ -> {});
    } catch (EOFException shorter) {
      return InputStream.nullInputStream();
    }
  }
}
