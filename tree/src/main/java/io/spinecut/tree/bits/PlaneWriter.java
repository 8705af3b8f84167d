package io.spinecut.tree.bits;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Writes {@link Planes}. It narrows the values to one byte each, after which testing a bit of a
 * vector of them gives a stretch of that bit's plane.
 */
public final class PlaneWriter {
  /** Arrays are read in whole words of values, so they need this much room past the last. */
  public static final int SPARE = 64;

  private static final int VECTOR_BITS = Math.min(512, IntVector.SPECIES_PREFERRED.vectorBitSize());
  static final VectorSpecies<Integer> INTS =
      VectorSpecies.of(int.class, VectorShape.forBitSize(VECTOR_BITS));
  public static final VectorSpecies<Byte> BYTES = INTS.withLanes(byte.class);

  /** At least as many bytes as a vector has integers. */
  static final VectorSpecies<Byte> FEW_BYTES =
      VectorSpecies.of(byte.class, VectorShape.forBitSize(Math.max(64, VECTOR_BITS / 4)));

  private byte[] narrow = {};
  private int[] half = {};

  /** Writes so many planes of the values less the base. */
  public void write(long[] values, int count, long base, int bits, ByteWriter out) {
    if (half.length < count + SPARE) {
      half = new int[count + count / 2 + SPARE];
    }
    for (int shift = 0; shift < bits; shift += Integer.SIZE) {
      takeHalf(values, count, base, shift, half);
      write(half, count, 0, lowest(bits - shift), out);
    }
  }

  /** Writes a plane of the values less the base for each bit that is set in {@code planes}. */
  public void write(int[] values, int count, int base, int planes, ByteWriter out) {
    int words = Bits.words(count);
    if (narrow.length < 64 * words + SPARE) {
      narrow = new byte[96 * words + SPARE];
    }
    out.reserve(8 * words * Integer.bitCount(planes));
    for (int shift = 0; shift < Integer.SIZE && count > 0; shift += Byte.SIZE) {
      int bits = planes >>> shift & 0xFF;
      if (bits != 0) {
        takeByte(values, count, base, shift, narrow);
      }
      for (; bits != 0; bits &= bits - 1) {
        int end = out.size() + 8 * words;
        slice(narrow, words, (byte) Integer.lowestOneBit(bits), out.array(), out.size());
        Bytes.setLong(out.array(), end - 8, Bytes.getLong(out.array(), end - 8) & -1L >>> -count);
        out.resize(end);
      }
    }
  }

  /** The choice of so many planes from the lowest. */
  public static int lowest(int bits) {
    return (int) ((1L << Math.min(bits, Integer.SIZE)) - 1);
  }

  /** The mask of those of 64 bytes that have a bit. */
  static long word(byte[] bytes, int at, byte bit) {
    long word = 0;
    for (int lane = 0; lane < 64; lane += BYTES.length()) {
      word |= ByteVector.fromArray(BYTES, bytes, at + lane).and(bit).eq(bit).toLong() << lane;
    }
    return word;
  }

  private static void takeHalf(long[] values, int count, long base, int shift, int[] into) {
    for (int i = 0; i < count; i++) {
      into[i] = (int) ((values[i] - base) >>> shift);
    }
  }

  private static void takeByte(int[] values, int count, int base, int shift, byte[] into) {
    for (int i = 0; i < count; i += INTS.length()) {
      ((ByteVector)
              IntVector.fromArray(INTS, values, i)
                  .sub(base)
                  .lanewise(VectorOperators.LSHR, shift)
                  .convertShape(VectorOperators.I2B, FEW_BYTES, 0))
          .intoArray(into, i);
    }
  }

  private static void slice(byte[] bytes, int words, byte bit, byte[] into, int at) {
    for (int word = 0; word < words; word++) {
      Bytes.setLong(into, at + 8 * word, word(bytes, 64 * word, bit));
    }
  }
}
