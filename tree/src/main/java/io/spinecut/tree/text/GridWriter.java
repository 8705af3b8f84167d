package io.spinecut.tree.text;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.SymbolKernels;
import java.util.Arrays;

/** Writes {@link GridStrings}, if they come out no larger than prose of the same length would. */
final class GridWriter {
  static final int WIDEST = 128;

  /** With fewer, a plane isn't one word long. */
  private static final int FEWEST = 64;

  private static final double PROSE_BITS_A_BYTE = 5.5;
  private static final int BITS_A_LENGTH = 8;
  private static final long ONES = 0x0101010101010101L;

  private final byte[] seen = new byte[256];
  private final byte[] codeOf = new byte[256];
  private final byte[] symbols = new byte[256];
  private long[] words = {};
  private byte[] column = {};

  /** If it returns false, both writers are as they were. */
  boolean write(StringPile strings, PartWriter out, ByteWriter directory) {
    int count = strings.size();
    if (count < FEWEST || strings.totalBytes() > (long) WIDEST * count) {
      return false;
    }
    int[] starts = strings.starts();
    int width = 0;
    for (int index = 0; index < count; index++) {
      width = Math.max(width, starts[index + 1] - starts[index]);
    }
    double mean = (double) strings.totalBytes() / count;
    double mostBits = PROSE_BITS_A_BYTE * mean + BITS_A_LENGTH;
    if (width > WIDEST || width > mostBits || hasZero(strings)) {
      return false;
    }
    if (words.length < count) {
      words = new long[count + count / 2];
      column = new byte[words.length + 64];
    }
    // The first few strings need no more bits than all do, and most prose fails on them.
    int start = out.body().size();
    for (int tried : count > 8 * FEWEST ? new int[] {FEWEST, count} : new int[] {count}) {
      out.discardFrom(start);
      directory.clear();
      if (!write(strings, tried, width, mostBits, out, directory)) {
        out.discardFrom(start);
        directory.clear();
        return false;
      }
    }
    return true;
  }

  private boolean write(
      StringPile strings,
      int count,
      int width,
      double mostBits,
      PartWriter out,
      ByteWriter directory) {
    directory.writeVarint(width);
    long varying = 0;
    for (int position = 0, bits = 0; position < width; position++) {
      int shift = 8 * (position % 8);
      if (shift == 0) {
        varying = takeWords(strings, count, position);
      }
      int found = findSymbols((varying >>> shift & 0xFF) == 0 ? 1 : count, shift);
      directory.writeSized(symbols, 0, found);
      bits += Planes.bitsFor(found - 1);
      if (bits > mostBits) {
        return false;
      }
      if (found > 1) {
        int start = out.body().size();
        slice(column, 0, count, codeOf, Planes.bitsFor(found - 1), out.body());
        out.endPart(start);
      }
    }
    return true;
  }

  /** Appends the planes of the codes of so many bytes, with zeros after the last. */
  static Planes slice(byte[] text, int from, int count, byte[] codeOf, int bits, ByteWriter out) {
    int planeBytes = 8 * Bits.words(count);
    out.reserve(bits * planeBytes);
    Planes planes = new Planes(out.array(), out.size(), count, bits);
    SymbolKernels.BEST.slice(text, from, codeOf, planes);
    for (int last = planes.end() - 8; last >= planes.offset(); last -= planeBytes) {
      Bytes.setLong(out.array(), last, Bytes.getLong(out.array(), last) & -1L >>> -count);
    }
    out.resize(planes.end());
    return planes;
  }

  /** Loads eight positions of each string, and returns the bits in which any two differ. */
  private long takeWords(StringPile strings, int count, int position) {
    byte[] text = strings.bytes();
    int[] starts = strings.starts();
    long any = 0;
    long all = -1;
    for (int index = 0; index < count; index++) {
      int at = starts[index] + position;
      long word = StringPile.word(text, at, starts[index + 1] - at);
      words[index] = word;
      any |= word;
      all &= word;
    }
    return any ^ all;
  }

  /** Takes one byte of each word, gives those that occur codes, and returns how many they are. */
  private int findSymbols(int count, int shift) {
    Arrays.fill(seen, (byte) 0);
    long[] from = words;
    byte[] into = column;
    byte[] marks = seen;
    for (int index = 0; index < count; index++) {
      int symbol = (int) (from[index] >>> shift) & 0xFF;
      into[index] = (byte) symbol;
      marks[symbol] = 1;
    }
    int found = 0;
    for (int first = 0; first < seen.length; first += 8) {
      for (long left = Bytes.getLong(seen, first); left != 0; left &= left - 1) {
        int symbol = first + Long.numberOfTrailingZeros(left) / 8;
        codeOf[symbol] = (byte) found;
        symbols[found++] = (byte) symbol;
      }
    }
    return found;
  }

  private static boolean hasZero(StringPile strings) {
    byte[] text = strings.bytes();
    Bytes.setLong(text, strings.totalBytes(), -1);
    long zeros = 0;
    for (int at = 0; at < strings.totalBytes(); at += 8) {
      long word = Bytes.getLong(text, at);
      zeros |= word - ONES & ~word;
    }
    return (zeros & ONES << 7) != 0;
  }
}
