package io.spinecut.tree.text;

import io.spinecut.tree.Needle;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Grams;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.bits.SymbolKernels;
import java.util.Arrays;

/**
 * Says which blocks of a text may have a word. For each hash of a {@linkplain Grams gram} it stores
 * a <i>row</i>: the mask of the blocks that have one with that hash. A part holds a few rows, and a
 * search reads only those of its own grams.
 */
final class GramFilter {
  /** A part's checksum adds no more than a sixty-fourth. */
  private static final int LEAST_PART_BYTES = 256;

  /** After so many, reading another row costs more than it saves. */
  private static final int MOST_GRAMS = 12;

  private final int blocks;
  private final int rowBytes;
  private final int rowsInPart;

  GramFilter(int blocks) {
    this.blocks = blocks;
    rowBytes = Math.ceilDiv(blocks, Byte.SIZE);
    rowsInPart = Integer.highestOneBit(2 * Math.ceilDiv(LEAST_PART_BYTES, rowBytes) - 1);
  }

  private int partBytes() {
    return rowsInPart * rowBytes;
  }

  /** Writes the mask of the blocks that may have a word, given where the filter starts. */
  void find(Needle word, PartReader parts, int start, Scratch.Pool pool, long[] into) {
    Bits.fill(into, blocks);
    byte[] bytes = word.bytes();
    int read = 0;
    for (int at = 0; at + Grams.BYTES <= bytes.length && read < MOST_GRAMS; at++) {
      int row = Grams.hash(Bytes.getInt(bytes, at));
      if (row >= 0 && !Bits.isEmpty(into, blocks)) {
        read++;
        int mark = pool.mark();
        int offset = start + row / rowsInPart * (partBytes() + PartReader.CHECKSUM_BYTES);
        byte[] part = parts.read(offset, partBytes(), pool);
        for (int index = 0; index < Bits.words(blocks); index++) {
          into[index] &= Bytes.getLong(part, row % rowsInPart * rowBytes + 8 * index);
        }
        pool.release(mark);
      }
    }
  }

  /** Takes a text's blocks in order, and then writes their filter. */
  static final class Builder {
    /** Not a power of two, or the bytes of one row would share a set of the cache. */
    private static final int STRIDE = Grams.HASHES + 64;

    private static final int STRETCH = 4096;

    /** For each eight blocks, a byte of every row. */
    private byte[] columns = {};

    private final byte[] seen = new byte[Grams.HASHES];
    private final int[] hashes = new int[STRETCH + 64];
    private int blocks;

    void begin(int blockCount) {
      int bytes = STRIDE * Math.ceilDiv(blockCount, Byte.SIZE);
      if (columns.length < bytes) {
        columns = new byte[bytes + bytes / 2];
      }
      Arrays.fill(columns, 0, bytes, (byte) 0);
      blocks = 0;
    }

    void add(byte[] text, int from, int to) {
      Arrays.fill(seen, (byte) 0);
      byte bit = (byte) (1 << blocks % Byte.SIZE);
      for (int at = from; at <= to - Grams.BYTES; at += STRETCH) {
        int end = Math.min(to, at + STRETCH + Grams.BYTES - 1);
        mark(hashes, SymbolKernels.BEST.hashGrams(text, at, end, hashes), bit, seen);
      }
      merge(seen, columns, blocks / Byte.SIZE * STRIDE);
      blocks++;
    }

    /** Plain stores, since setting a bit would wait for the last store to the same row. */
    private static void mark(int[] hashes, int count, byte bit, byte[] into) {
      int last = into.length - 1;
      for (int index = 0; index < count; index++) {
        into[hashes[index] & last] = bit;
      }
    }

    private static void merge(byte[] marks, byte[] into, int at) {
      for (int row = 0; row < Grams.HASHES; row += 8) {
        Bytes.setLong(into, at + row, Bytes.getLong(into, at + row) | Bytes.getLong(marks, row));
      }
    }

    void write(PartWriter out) {
      GramFilter filter = new GramFilter(blocks);
      ByteWriter body = out.body();
      for (int first = 0; first < Grams.HASHES; first += filter.rowsInPart) {
        int start = body.size();
        body.reserve(filter.partBytes());
        byte[] into = body.array();
        for (int row = 0; row < filter.rowsInPart; row++) {
          int at = start + row * filter.rowBytes;
          for (int column = 0; column < filter.rowBytes; column++) {
            into[at + column] = columns[column * STRIDE + first + row];
          }
        }
        body.resize(start + filter.partBytes());
        out.endPart(start);
      }
    }
  }
}
