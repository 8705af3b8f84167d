package io.spinecut.tree.text;

import io.spinecut.tree.Needle;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.PlaneWriter;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.Scratch;
import java.util.List;

/**
 * The first or the last four bytes of each string, as a part of planes. Each byte has its five low
 * bits there, which are the same in either case, and one that lacks is 0.
 */
enum Edges {
  FIRST,
  LAST;

  private static final int STORED_BITS = 0x1F1F1F1F;
  private static final int PLANES = Integer.bitCount(STORED_BITS);

  /** The bytes of either part, without its checksum. */
  static int bytes(int strings) {
    return Long.BYTES * Bits.words(strings) * PLANES;
  }

  /** The bits that a string of some length fills. */
  private int filled(int length) {
    int lacking = Byte.SIZE * Math.max(0, Integer.BYTES - length);
    return (int) (this == FIRST ? 0xFFFFFFFFL >>> lacking : 0xFFFFFFFFL << lacking);
  }

  private int of(byte[] text, int start, int end) {
    int length = Math.min(end - start, Integer.BYTES);
    long word = Bytes.word(text, this == FIRST ? start : end - length);
    return (int) (this == FIRST ? word : word << Byte.SIZE * (Integer.BYTES - length))
        & filled(length);
  }

  /** The array has room for the strings, and for the planes' writer. */
  void write(StringPile strings, int[] room, PlaneWriter planes, PartWriter out) {
    byte[] text = strings.bytes();
    int[] starts = strings.starts();
    for (int index = 0; index < strings.size(); index++) {
      room[index] = of(text, starts[index], starts[index + 1]);
    }
    int start = out.body().size();
    planes.write(room, strings.size(), 0, STORED_BITS, out.body());
    out.endPart(start);
  }

  /** Adds to a mask the strings that may have one of some words at this edge. */
  void addStrings(
      List<Needle> words, int strings, PartReader parts, int at, Scratch.Pool pool, long[] into) {
    if (words.isEmpty()) {
      return;
    }
    int mark = pool.mark();
    Planes planes = new Planes(parts.read(at, bytes(strings), pool), 0, strings, PLANES);
    for (Needle word : words) {
      int length = word.bytes().length;
      int wanted = Integer.compress(of(word.bytes(), 0, length), STORED_BITS);
      int known = Integer.compress(filled(length), STORED_BITS);
      for (int index = 0; index < Bits.words(strings); index++) {
        long alike = -1;
        for (int left = known; left != 0 && alike != 0; left &= left - 1) {
          int bit = Integer.numberOfTrailingZeros(left);
          alike &= planes.word(bit, index) ^ (wanted >>> bit & 1) - 1L;
        }
        into[index] |= alike;
      }
    }
    Bits.trim(into, strings);
    pool.release(mark);
  }
}
