package io.spinecut.tree;

import com.github.luben.zstd.Zstd;
import java.util.function.IntFunction;

/** Stores bytes as their 32-bit length, the stored length, and zstd's output if that is shorter. */
final class Packing {
  private static final int LEVEL = 1;

  /** Fewer bytes don't repay a call into zstd on every read. */
  private static final int MIN_COMPRESSED_BYTES = 256;

  private Packing() {}

  static void pack(ByteWriter raw, ByteWriter out) {
    out.writeInt(raw.size());
    out.writeInt(raw.size());
    if (raw.size() >= MIN_COMPRESSED_BYTES) {
      int bound = (int) Zstd.compressBound(raw.size());
      out.reserve(bound);
      long length =
          Zstd.compressByteArray(out.array(), out.size(), bound, raw.array(), 0, raw.size(), LEVEL);
      if (!Zstd.isError(length) && length < raw.size()) {
        Bytes.setInt(out.array(), out.size() - 4, (int) length);
        out.resize(out.size() + (int) length);
        return;
      }
    }
    out.write(raw.array(), 0, raw.size());
  }

  /** Returns a reader at the start of the original bytes. {@code room} gives an array for them. */
  static ByteReader unpack(byte[] bytes, int offset, IntFunction<byte[]> room) {
    int length = Bytes.getInt(bytes, offset);
    int stored = Bytes.getInt(bytes, offset + 4);
    if (stored == length) {
      return new ByteReader(bytes, offset + 8);
    }
    byte[] raw = room.apply(length);
    if (Zstd.decompressByteArray(raw, 0, length, bytes, offset + 8, stored) != length) {
      throw StoredFormat.CHUNK.corrupt("its text doesn't decompress");
    }
    return new ByteReader(raw, 0);
  }
}
