package io.spinecut.tree.file;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import java.util.function.IntFunction;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Stores bytes as their 32-bit length, the stored length, and a compressor's output if that is
 * shorter. The stored length has its top bit set for LZ4, and clear for zstd.
 */
public final class Packing {
  private static final int ZSTD_LEVEL = 1;
  private static final int LZ4_FLAG = Integer.MIN_VALUE;
  private static final int HEADER_BYTES = 8;

  /** Fewer bytes don't repay a native call on every read. */
  private static final int MIN_COMPRESSED_BYTES = 256;

  private Packing() {}

  /** Loaded on first use. Only the native library, so that every worker writes the same bytes. */
  private static final class Lz4 {
    static final LZ4Factory FACTORY = LZ4Factory.nativeInstance();

    private Lz4() {}
  }

  /** Appends some bytes as they are. */
  public static void store(byte[] raw, int from, int length, ByteWriter out) {
    out.writeInt(length);
    out.writeInt(length);
    out.write(raw, from, from + length);
  }

  public static void packQuickly(ByteWriter raw, ByteWriter out) {
    pack(raw.array(), 0, raw.size(), /* quickly= */ true, out);
  }

  /** The offset after what was packed here. */
  public static int end(byte[] bytes, int offset) {
    return offset + HEADER_BYTES + (Bytes.getInt(bytes, offset + 4) & ~LZ4_FLAG);
  }

  /** Appends bytes that queries seldom read. */
  public static void packTightly(ByteWriter raw, ByteWriter out) {
    pack(raw.array(), 0, raw.size(), /* quickly= */ false, out);
  }

  /** Returns a reader at the start of the original bytes. {@code room} gives an array for them. */
  public static ByteReader unpack(byte[] bytes, int offset, IntFunction<byte[]> room) {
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

  /** Appends some bytes, with LZ4 if it is to be done quickly, and otherwise with zstd. */
  public static void pack(byte[] raw, int from, int length, boolean quickly, ByteWriter out) {
    if (length >= MIN_COMPRESSED_BYTES) {
      int start = out.size() + HEADER_BYTES;
      long stored = quickly ? lz4(raw, from, length, out) : zstd(raw, from, length, out);
      if (stored > 0 && stored < length) {
        out.writeInt(length);
        out.writeInt((int) stored | (quickly ? LZ4_FLAG : 0));
        out.resize(start + (int) stored);
        return;
      }
    }
    store(raw, from, length, out);
  }

  /** Compresses to where the next header will end, and returns the size. So does {@link #zstd}. */
  private static int lz4(byte[] raw, int from, int length, ByteWriter out) {
    int bound = Lz4.FACTORY.fastCompressor().maxCompressedLength(length);
    out.reserve(HEADER_BYTES + bound);
    return Lz4.FACTORY
        .fastCompressor()
        .compress(raw, from, length, out.array(), out.size() + HEADER_BYTES, bound);
  }

  private static long zstd(byte[] raw, int from, int length, ByteWriter out) {
    int bound = (int) Zstd.compressBound(length);
    out.reserve(HEADER_BYTES + bound);
    return Zstd.compressByteArray(
        out.array(), out.size() + HEADER_BYTES, bound, raw, from, length, ZSTD_LEVEL);
  }
}
