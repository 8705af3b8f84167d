package io.spinecut.tree;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.util.function.IntFunction;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Stores bytes as their 32-bit length, the stored length, and a compressor's output if that is
 * shorter. The stored length has its top bit set for LZ4, and not for zstd.
 */
final class Packing {
  private static final int ZSTD_LEVEL = 1;
  private static final int LZ4_FLAG = Integer.MIN_VALUE;
  private static final int HEADER_BYTES = 8;

  /** Fewer bytes don't repay a native call on every read. */
  private static final int MIN_COMPRESSED_BYTES = 256;

  /** LZ4 is quicker to search, but looks back only 64 KiB: too little for revisions of a page. */
  private static final int LONG_VALUE_BYTES = 8 << 10;

  private Packing() {}

  /** Loaded on first use. Only the native library, so that every worker writes the same bytes. */
  private static final class Lz4 {
    static final LZ4Factory FACTORY = LZ4Factory.nativeInstance();

    private Lz4() {}
  }

  /** Appends the bytes as they are. */
  private static void store(ByteWriter raw, ByteWriter out) {
    out.writeInt(raw.size());
    out.writeInt(raw.size());
    out.write(raw.array(), 0, raw.size());
  }

  /** Appends bytes that hold so many values, for reading often. */
  static void pack(ByteWriter raw, int values, ByteWriter out) {
    compress(raw, raw.size() < (long) LONG_VALUE_BYTES * values, out);
  }

  static void packQuickly(ByteWriter raw, ByteWriter out) {
    compress(raw, /* lz4= */ true, out);
  }

  /** The offset after what was packed here. */
  static int end(byte[] bytes, int offset) {
    return offset + HEADER_BYTES + (Bytes.getInt(bytes, offset + 4) & ~LZ4_FLAG);
  }

  /** Appends bytes that queries seldom read. */
  static void packTightly(ByteWriter raw, ByteWriter out) {
    compress(raw, /* lz4= */ false, out);
  }

  /** Returns a reader at the start of the original bytes. {@code room} gives an array for them. */
  static ByteReader unpack(byte[] bytes, int offset, IntFunction<byte[]> room) {
    int length = Bytes.getInt(bytes, offset);
    int stored = Bytes.getInt(bytes, offset + 4);
    int start = offset + HEADER_BYTES;
    if (stored == length) {
      return new ByteReader(bytes, start);
    }
    byte[] raw = room.apply(length);
    try {
      long found =
          stored < 0
              ? Lz4.FACTORY
                  .safeDecompressor()
                  .decompress(bytes, start, stored ^ LZ4_FLAG, raw, 0, length)
              : Zstd.decompressByteArray(raw, 0, length, bytes, start, stored);
      if (found != length) {
        throw StoredFormat.CHUNK.corrupt("its text has another length than it states");
      }
    } catch (LZ4Exception | ZstdException e) {
      throw StoredFormat.CHUNK.corrupt("its text doesn't decompress (" + e.getMessage() + ")");
    }
    return new ByteReader(raw, 0);
  }

  private static void compress(ByteWriter raw, boolean lz4, ByteWriter out) {
    int length = raw.size();
    if (length >= MIN_COMPRESSED_BYTES) {
      int bound =
          lz4
              ? Lz4.FACTORY.fastCompressor().maxCompressedLength(length)
              : (int) Zstd.compressBound(length);
      out.reserve(HEADER_BYTES + bound);
      int start = out.size() + HEADER_BYTES;
      long stored =
          lz4
              ? Lz4.FACTORY
                  .fastCompressor()
                  .compress(raw.array(), 0, length, out.array(), start, bound)
              : Zstd.compressByteArray(
                  out.array(), start, bound, raw.array(), 0, length, ZSTD_LEVEL);
      if (stored > 0 && stored < length) {
        out.writeInt(length);
        out.writeInt((int) stored | (lz4 ? LZ4_FLAG : 0));
        out.resize(start + (int) stored);
        return;
      }
    }
    store(raw, out);
  }
}
