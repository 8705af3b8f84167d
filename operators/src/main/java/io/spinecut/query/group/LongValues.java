package io.spinecut.query.group;

import io.spinecut.tree.Numeral;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.PlaneKernels;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The bytes of values that are longer than a word. Most are copied and compared as one vector, and
 * hashed as four words that overlap: a loop or a call would cost more than they do, and its end
 * would be mispredicted.
 */
final class LongValues {
  private static final int WORD = Long.BYTES;
  private static final int PAIR = 2 * WORD;
  private static final int FOUR = 4 * WORD;
  private static final long ZEROS = 0x3030303030303030L;
  private static final long EIGHT_DIGITS = 100_000_000;

  private LongValues() {}

  /** All of its bits are good, and it is the same in every process that has these seeds. */
  static long hash(byte[] bytes, int start, int length, long seed, long secondSeed) {
    long hash = secondSeed + length;
    int end = start + length;
    int at = start;
    for (; end - at > FOUR; at += PAIR) {
      hash = mix(Bytes.getLong(bytes, at) ^ seed, Bytes.getLong(bytes, at + WORD) ^ hash);
    }
    int inner = Math.min(WORD, end - at - WORD);
    hash = mix(Bytes.getLong(bytes, at) ^ seed, Bytes.getLong(bytes, at + inner) ^ hash);
    return mix(
        Bytes.getLong(bytes, end - WORD - inner) ^ secondSeed,
        Bytes.getLong(bytes, end - WORD) ^ hash);
  }

  /** The integer that up to 18 digits spell, or -1 if they aren't digits or start with a zero. */
  static long integer(byte[] bytes, int start, int length) {
    long first = Bytes.getLong(bytes, start) ^ ZEROS;
    long last = Bytes.getLong(bytes, start + length - WORD) ^ ZEROS;
    int before = Math.max(0, length - PAIR);
    long middle = Bytes.getLong(bytes, start + before) ^ ZEROS;
    if ((Numeral.nonDigits(first) | Numeral.nonDigits(middle) | Numeral.nonDigits(last)) != 0
        || (byte) first == 0) {
      return -1;
    }
    long high = leading(first, before) * EIGHT_DIGITS + leading(middle, length - WORD - before);
    return high * EIGHT_DIGITS + Numeral.eightDigits(last);
  }

  /** What the first few of a word's digits spell. */
  private static long leading(long digits, int count) {
    int half = Byte.SIZE / 2 * (WORD - count);
    return Numeral.eightDigits(digits << half << half);
  }

  private static long mix(long first, long second) {
    return Math.multiplyHigh(first, second) ^ (first * second);
  }

  /** It spoils the bytes after the copy. */
  static void copy(byte[] from, int start, byte[] into, int at, int length) {
    if (PlaneKernels.HAS_VECTORS && Vectors.fits(from, start, into, at, length)) {
      Vectors.copy(from, start, into, at);
    } else {
      System.arraycopy(from, start, into, at, length);
    }
  }

  static boolean equal(byte[] one, int start, byte[] other, int at, int length) {
    return PlaneKernels.HAS_VECTORS && Vectors.fits(one, start, other, at, length)
        ? Vectors.shared(one, start, other, at) >= length
        : Arrays.equals(one, start, start + length, other, at, at + length);
  }

  private static final class Vectors {
    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
    private static final int LENGTH = BYTES.length();

    static boolean fits(byte[] one, int start, byte[] other, int at, int length) {
      return (LENGTH - length | one.length - LENGTH - start | other.length - LENGTH - at) >= 0;
    }

    static void copy(byte[] from, int start, byte[] into, int at) {
      ByteVector.fromArray(BYTES, from, start).intoArray(into, at);
    }

    static int shared(byte[] one, int start, byte[] other, int at) {
      return ByteVector.fromArray(BYTES, one, start)
          .compare(VectorOperators.NE, ByteVector.fromArray(BYTES, other, at))
          .firstTrue();
    }
  }
}
