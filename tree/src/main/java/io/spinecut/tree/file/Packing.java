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
 * shorter. The stored length has its top bit set for LZ4, the next for an {@link Alphabet}, and
 * neither for zstd.
 */
public final class Packing {
  private static final int ZSTD_LEVEL = 1;
  private static final int LZ4_FLAG = Integer.MIN_VALUE;
  private static final int ALPHABET_FLAG = 1 << 30;
  private static final int HEADER_BYTES = 8;

  /** Fewer bytes don't repay a native call on every read. */
  private static final int MIN_COMPRESSED_BYTES = 256;

  /** LZ4 is quicker to search, but looks back only 64 KiB: too little for revisions of a page. */
  private static final int LONG_VALUE_BYTES = 8 << 10;

  /**
   * LZ4 is tried on a sample: this share of a text, or more if that has too few bytes or values.
   */
  private static final int SAMPLE_SHARE = 64;

  private static final int SAMPLE_BYTES = 4 << 10;
  private static final int SAMPLE_VALUES = 8;

  /** LZ4 repays its time if it brings the sample down to this share of an alphabet's size. */
  private static final double WORTHWHILE = 0.8;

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
  public static void pack(ByteWriter raw, int values, boolean alphabets, ByteWriter out) {
    boolean isShort = raw.size() < (long) LONG_VALUE_BYTES * values;
    if (!isShort || !alphabets || !packAsProse(raw, values, out)) {
      compress(raw, /* lz4= */ isShort, out);
    }
  }

  /** Uses an alphabet, unless the text repeats itself enough for LZ4. */
  private static boolean packAsProse(ByteWriter raw, int values, ByteWriter out) {
    int length = raw.size();
    int sample =
        Math.max(Math.max(length / SAMPLE_SHARE, SAMPLE_BYTES), length / values * SAMPLE_VALUES);
    if (length < 4 * sample) {
      return false;
    }
    Alphabet alphabet = new Alphabet(raw.array(), length);
    if (alphabet.share() >= 1
        || lz4(raw, (length - sample) / 2, sample, out) < WORTHWHILE * alphabet.share() * sample) {
      return false;
    }
    int start = out.size();
    out.writeInt(length);
    out.writeInt(0);
    alphabet.write(raw, out);
    int stored = out.size() - start - HEADER_BYTES;
    Bytes.setInt(out.array(), start + 4, stored | ALPHABET_FLAG);
    if (stored >= length) {
      out.resize(start);
    }
    return stored < length;
  }

  public static void packQuickly(ByteWriter raw, ByteWriter out) {
    compress(raw, /* lz4= */ true, out);
  }

  /** The offset after what was packed here. */
  public static int end(byte[] bytes, int offset) {
    return offset + HEADER_BYTES + (Bytes.getInt(bytes, offset + 4) & (ALPHABET_FLAG - 1));
  }

  /** Appends bytes that queries seldom read. */
  public static void packTightly(ByteWriter raw, ByteWriter out) {
    compress(raw, /* lz4= */ false, out);
  }

  /** Returns a reader at the start of the original bytes. {@code room} gives an array for them. */
  public static ByteReader unpack(byte[] bytes, int offset, IntFunction<byte[]> room) {
    int length = Bytes.getInt(bytes, offset);
    int stored = Bytes.getInt(bytes, offset + 4);
    int start = offset + HEADER_BYTES;
    if (stored == length) {
      return new ByteReader(bytes, start);
    }
    byte[] raw = room.apply(length + Alphabet.SLACK);
    if (stored >>> 30 == 1) {
      if (!Alphabet.read(bytes, start, end(bytes, offset), raw, length)) {
        throw StoredFormat.CHUNK.corrupt("its text doesn't decode");
      }
      return new ByteReader(raw, 0);
    }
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
      int start = out.size() + HEADER_BYTES;
      long stored = lz4 ? lz4(raw, 0, length, out) : zstd(raw, out);
      if (stored > 0 && stored < length) {
        out.writeInt(length);
        out.writeInt((int) stored | (lz4 ? LZ4_FLAG : 0));
        out.resize(start + (int) stored);
        return;
      }
    }
    store(raw, out);
  }

  /** Compresses to where the next header will end, and returns the size. So does {@link #zstd}. */
  private static int lz4(ByteWriter raw, int from, int length, ByteWriter out) {
    int bound = Lz4.FACTORY.fastCompressor().maxCompressedLength(length);
    out.reserve(HEADER_BYTES + bound);
    return Lz4.FACTORY
        .fastCompressor()
        .compress(raw.array(), from, length, out.array(), out.size() + HEADER_BYTES, bound);
  }

  private static long zstd(ByteWriter raw, ByteWriter out) {
    int bound = (int) Zstd.compressBound(raw.size());
    out.reserve(HEADER_BYTES + bound);
    return Zstd.compressByteArray(
        out.array(), out.size() + HEADER_BYTES, bound, raw.array(), 0, raw.size(), ZSTD_LEVEL);
  }
}
