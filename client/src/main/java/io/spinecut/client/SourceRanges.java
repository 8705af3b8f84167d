package io.spinecut.client;

import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;

/** Reads ranges of a source. */
record SourceRanges(Source source) {
  /** The bytes up to {@code end} or the source's end. {@code position} follows the reading. */
  InputStream open(long start, long end, LongConsumer position) throws IOException {
    return new FilterInputStream(source.open(start)) {
      private long at = start;

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = at == end ? -1 : in.read(buffer, offset, (int) Math.min(length, end - at));
        at += Math.max(0, count);
        position.accept(at);
        return count;
      }
    };
  }

  boolean hasByteAt(long offset) {
    if (source.size().isPresent()) {
      return offset < source.size().getAsLong();
    }
    try (InputStream in = source.open(offset)) {
      return in.read() >= 0;
    } catch (EOFException shorter) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether the source has this range, with this CRC-32C. */
  boolean matches(long start, long end, long checksum) {
    CRC32C actual = new CRC32C();
    long length = 0;
    try (InputStream in = open(start, end, _ -> {})) {
      byte[] buffer = new byte[1 << 18];
      for (int count; (count = in.read(buffer, 0, buffer.length)) >= 0; length += count) {
        actual.update(buffer, 0, count);
      }
    } catch (EOFException shorter) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return length == end - start && actual.getValue() == checksum;
  }
}
