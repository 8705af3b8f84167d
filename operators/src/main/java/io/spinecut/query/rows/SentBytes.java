package io.spinecut.query.rows;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of columns' values as they cross the network. Values of one length, as ids are, lose
 * the bits that they share at each place, which takes far less time than zstd. One thread uses it.
 *
 * <pre>
 * how many bytes there are; and unless there are none, each value's length, or 0 if they differ
 * if they have one length, for each block of values and each long of a value:
 *   {@link IdDigits} and {@link PackedLongs}
 * or else for each portion: the length of its zstd frame and that, or 0 and the portion as it is
 * </pre>
 */
final class SentBytes implements AutoCloseable {
  private static final int PORTION_BYTES = 96 << 10;
  private static final int LEAST_COMPRESSED = 2 << 10;
  private static final int LONGEST_ID = 64;
  private static final int IDS_A_BLOCK = 512;

  // Most of the gain is in the bytes' codes and in long prefixes, so it hardly looks for matches.
  private static final int SHORTEST_MATCH = 7;
  private static final int HASH_BITS = 10;

  private final PackedLongs longs;
  private @Nullable ZstdCompressCtx compressor;
  private @Nullable ZstdDecompressCtx decompressor;
  private byte[] frame = {};
  private long[] parts = {};
  private long[] numbers = {};

  SentBytes(PackedLongs longs) {
    this.longs = longs;
  }

  void write(RowColumn column, boolean compresses, DataOutput out) throws IOException {
    Wire.writeLong(out, column.used);
    if (!column.hasBytes()) {
      return;
    }
    int idLength = idLength(column);
    Wire.writeLong(out, idLength);
    if (idLength > 0) {
      writeIds(column.bytes, column.used / idLength, idLength, out);
      return;
    }
    for (int from = 0, length; from < column.used; from += length) {
      length = Math.min(PORTION_BYTES, column.used - from);
      // A lone value is most likely a table, for which each of many workers asks.
      boolean tries = compresses && length >= LEAST_COMPRESSED && column.values > 1;
      int stored = tries ? compress(column.bytes, from, length) : length;
      if (stored < length) {
        Wire.writeLong(out, stored);
        out.write(frame, 0, stored);
      } else {
        Wire.writeLong(out, 0);
        out.write(column.bytes, from, length);
      }
    }
  }

  /** Gives a column that has no bytes yet those that were written. */
  void read(DataInput in, RowColumn column) throws IOException {
    int used = Wire.readInt(in);
    if (used == 0) {
      return;
    }
    column.reserveBytes(used);
    column.used = used;
    int idLength = Wire.readInt(in);
    if (idLength > 0) {
      readIds(in, column.bytes, used / idLength, idLength);
      return;
    }
    for (int from = 0, length; from < used; from += length) {
      length = Math.min(PORTION_BYTES, used - from);
      int stored = Wire.readInt(in);
      if (stored == 0) {
        in.readFully(column.bytes, from, length);
      } else {
        reserveFrame(length);
        in.readFully(frame, 0, stored);
        decompressor = decompressor != null ? decompressor : new ZstdDecompressCtx();
        var _ = decompressor.decompressByteArray(column.bytes, from, length, frame, 0, stored);
      }
    }
  }

  /** The length of every value that has bytes, or 0 if they aren't ids. */
  private static int idLength(RowColumn column) {
    long[] words = column.words;
    long inSome = 0;
    long inAll = -1;
    for (int at = 0, count = column.values; at < count; at++) {
      long hasBytes = words[at] >> 63;
      inSome |= words[at] & hasBytes;
      inAll &= words[at] | ~hasBytes;
    }
    int length = (int) inSome;
    return length == (int) inAll && length >= Long.BYTES && length <= LONGEST_ID ? length : 0;
  }

  /** An id's longs are taken from its end, so that only the first may be short. */
  private void writeIds(byte[] ids, int count, int length, DataOutput out) throws IOException {
    long[] parts = reserveParts(count);
    for (int first = 0; first < count; first += IDS_A_BLOCK) {
      int taken = Math.min(IDS_A_BLOCK, count - first);
      for (int place = 0, width; place < length; place += width) {
        width = widthAt(place, length);
        long mask = -1L >>> Long.SIZE - Byte.SIZE * width;
        for (int id = 0, at = first * length + place; id < taken; id++, at += length) {
          parts[id] = Bytes.getLong(ids, at) & mask;
        }
        IdDigits.number(parts, taken, numbers).write(out);
        longs.pack(numbers, taken, out);
      }
    }
  }

  private void readIds(DataInput in, byte[] ids, int count, int length) throws IOException {
    long[] parts = reserveParts(count);
    for (int first = 0; first < count; first += IDS_A_BLOCK) {
      int taken = Math.min(IDS_A_BLOCK, count - first);
      for (int place = 0; place < length; place += widthAt(place, length)) {
        IdDigits digits = IdDigits.read(in);
        longs.unpack(in, parts, taken);
        digits.restore(parts, taken);
        for (int id = 0, at = first * length + place; id < taken; id++, at += length) {
          Bytes.setLong(ids, at, parts[id]);
        }
      }
    }
  }

  private static int widthAt(int place, int length) {
    return (length - place - 1) % Long.BYTES + 1;
  }

  private long[] reserveParts(int count) {
    if (parts.length < Math.min(count, IDS_A_BLOCK)) {
      parts = new long[Math.min(count, IDS_A_BLOCK)];
      numbers = new long[parts.length];
    }
    return parts;
  }

  private int compress(byte[] bytes, int from, int length) {
    if (compressor == null) {
      compressor =
          new ZstdCompressCtx().setLevel(1).setMinMatch(SHORTEST_MATCH).setHashLog(HASH_BITS);
    }
    reserveFrame(length);
    return compressor.compressByteArray(frame, 0, frame.length, bytes, from, length);
  }

  private void reserveFrame(int length) {
    if (frame.length < Zstd.compressBound(length)) {
      frame = Heap.bytes((int) Zstd.compressBound(Math.min(2 * length, PORTION_BYTES)));
    }
  }

  @Override
  public void close() {
    if (compressor != null) {
      compressor.close();
    }
    if (decompressor != null) {
      decompressor.close();
    }
  }
}
