package io.spinecut.tree.format.v2;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.file.StoredFormat;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Unpacks old text: its 32-bit length, the stored length, and the stored bytes. The top bit of the
 * stored length means LZ4, the next an alphabet, and neither zstd, unless the lengths are equal.
 */
final class OldPacking {
  private static final int LZ4 = 2;
  private static final int ALPHABET = 1;
  private static final int CODEC_SHIFT = 30;
  private static final int BLOCK_BYTES = 16 << 10;
  private static final int PADDING = 512;
  private static final long ONES = 0x0101010101010101L;

  private OldPacking() {}

  static ByteReader unpack(byte[] bytes, int offset, Scratch.Pool pool) {
    ByteReader in = new ByteReader(bytes, offset);
    int length = in.readInt();
    int flagged = in.readInt();
    if (flagged == length) {
      return in;
    }
    int stored = flagged & ((1 << CODEC_SHIFT) - 1);
    int start = in.position();
    byte[] text = pool.bytes(length + PADDING);
    try {
      long found =
          switch (flagged >>> CODEC_SHIFT) {
            case LZ4 ->
                LZ4Factory.nativeInstance()
                    .safeDecompressor()
                    .decompress(bytes, start, stored, text, 0, length);
            case ALPHABET -> spell(bytes, start, start + stored, text, length);
            default -> Zstd.decompressByteArray(text, 0, length, bytes, start, stored);
          };
      if (found != length) {
        throw StoredFormat.CHUNK.corrupt("its text doesn't unpack to its length");
      }
    } catch (LZ4Exception | ZstdException e) {
      throw StoredFormat.CHUNK.corrupt("its text doesn't unpack (" + e.getMessage() + ")");
    }
    return new ByteReader(text, 0);
  }

  /**
   * An alphabet is the codes, the exceptions, each code's byte, and the number of bits. The highest
   * code stands for the next exception. The codes of a block, padded, form eight equal stripes, of
   * which as many are stored as a code has bits. Bit k of a code in a later stripe s is bit s of
   * the byte in the same place of stripe k. Returns the length, or -1 if exceptions are left over.
   */
  private static int spell(byte[] stored, int start, int end, byte[] text, int length) {
    int bits = stored[end - 1];
    int escape = (1 << bits) - 1;
    int table = end - 2 - escape;
    int padded = PADDING * Math.ceilDiv(length, PADDING);
    for (int block = 0; block < padded; block += BLOCK_BYTES) {
      int stripe = Math.min(BLOCK_BYTES, padded - block) / 8;
      int first = start + block / 8 * bits;
      for (int s = 0; s < 8; s++) {
        for (int at = 0; at < stripe; at += 8) {
          long codes = s < bits ? Bytes.getLong(stored, first + s * stripe + at) : 0;
          for (int k = 0; s >= bits && k < bits; k++) {
            codes |= (Bytes.getLong(stored, first + k * stripe + at) >>> s & ONES) << k;
          }
          Bytes.setLong(text, block + s * stripe + at, codes);
        }
      }
    }
    int exception = start + padded / 8 * bits;
    for (int at = 0; at < length; at++) {
      int code = text[at] & escape;
      int rare = (code + 1) >>> bits;
      text[at] = stored[rare == 0 ? table + code : exception];
      exception += rare;
    }
    return exception == table ? length : -1;
  }
}
