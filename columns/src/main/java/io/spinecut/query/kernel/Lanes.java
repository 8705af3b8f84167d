package io.spinecut.query.kernel;

import static io.spinecut.query.kernel.LongVectors.LONGS;
import static io.spinecut.query.kernel.LongVectors.STEP;
import static io.spinecut.query.kernel.LongVectors.lanes;
import static io.spinecut.query.kernel.LongVectors.load;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Bytes;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Row-by-row kernels on columns of longs. Those that read or write masks use the Vector API and
 * work on whole words of 64 rows, so they rely on the spare room in {@link Scratch}'s arrays. The
 * JIT vectorizes the others.
 */
public final class Lanes {
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;

  private Lanes() {}

  /** {@code into = left + sign * right}, for a sign of 1 or -1. */
  public static long[] add(long[] left, int sign, long[] right, long[] into, int rows) {
    long flip = sign >> 1;
    for (int row = 0; row < rows; row++) {
      into[row] = left[row] + ((right[row] ^ flip) - flip);
    }
    return into;
  }

  public static long[] multiply(long[] left, long[] right, long[] into, int rows) {
    for (int row = 0; row < rows; row++) {
      into[row] = left[row] * right[row];
    }
    return into;
  }

  /** {@code into = values * factor + offset}. */
  public static long[] affine(long[] values, long factor, long offset, long[] into, int rows) {
    for (int row = 0; row < rows; row++) {
      into[row] = values[row] * factor + offset;
    }
    return into;
  }

  /** Whether each of the first so many values is one more than the one before. */
  public static boolean riseByOne(int[] values, int rows) {
    int at = 1;
    for (; at + IntVectors.STEP <= rows; at += IntVectors.STEP) {
      if (!IntVectors.load(values, at - 1).add(1).eq(IntVectors.load(values, at)).allTrue()) {
        return false;
      }
    }
    while (at < rows && values[at - 1] + 1 == values[at]) {
      at++;
    }
    return at >= rows;
  }

  public static long[] less(long[] left, long[] right, long[] into, int rows) {
    for (int word = 0, words = Bits.words(rows); word < words; word++) {
      long bits = 0;
      for (int lane = 0; lane < 64; lane += STEP) {
        int at = word * 64 + lane;
        bits |= load(left, at).lt(load(right, at)).toLong() << lane;
      }
      into[word] = bits;
    }
    Bits.trim(into, rows);
    return into;
  }

  /** The rows whose value lies in the closed range. */
  public static long[] between(long[] values, long low, long high, long[] into, int rows) {
    for (int word = 0, words = Bits.words(rows); word < words; word++) {
      long bits = 0;
      for (int lane = 0; lane < 64; lane += STEP) {
        LongVector value = load(values, word * 64 + lane);
        bits |=
            value
                    .compare(VectorOperators.GE, low)
                    .and(value.compare(VectorOperators.LE, high))
                    .toLong()
                << lane;
      }
      into[word] = bits;
    }
    Bits.trim(into, rows);
    return into;
  }

  /** {@code into = mask ? chosen : others}. */
  public static long[] choose(long[] mask, long[] chosen, long[] others, long[] into, int rows) {
    for (int word = 0, words = Bits.words(rows); word < words; word++) {
      long bits = mask[word];
      for (int lane = 0; lane < 64; lane += STEP) {
        int at = word * 64 + lane;
        load(others, at).blend(load(chosen, at), lanes(bits, lane)).intoArray(into, at);
      }
    }
    return into;
  }

  /** {@code into = mask ? chosen : other}. */
  public static long[] choose(long[] mask, long[] chosen, long other, long[] into, int rows) {
    LongVector others = LongVector.broadcast(LONGS, other);
    for (int word = 0, words = Bits.words(rows); word < words; word++) {
      long bits = mask[word];
      for (int lane = 0; lane < 64; lane += STEP) {
        int at = word * 64 + lane;
        others.blend(load(chosen, at), lanes(bits, lane)).intoArray(into, at);
      }
    }
    return into;
  }

  /** {@code into = mask ? chosen : other}. */
  public static long[] choose(long[] mask, long chosen, long other, long[] into, int rows) {
    LongVector others = LongVector.broadcast(LONGS, other);
    for (int word = 0, words = Bits.words(rows); word < words; word++) {
      long bits = mask[word];
      for (int lane = 0; lane < 64; lane += STEP) {
        others.blend(chosen, lanes(bits, lane)).intoArray(into, word * 64 + lane);
      }
    }
    return into;
  }

  /** Sets some bits in the values of the rows of the mask. */
  public static void orWhere(long[] mask, long bits, long[] values, int rows) {
    for (int word = 0, words = Bits.words(rows); word < words; word++) {
      for (int lane = 0; lane < 64; lane += STEP) {
        int at = word * 64 + lane;
        load(values, at)
            .lanewise(VectorOperators.OR, bits, lanes(mask[word], lane))
            .intoArray(values, at);
      }
    }
  }

  /** A byte of 1 for each row of the mask, and of 0 for the others. */
  public static byte[] toBytes(long[] mask, byte[] into, int rows) {
    for (int word = 0, words = Bits.words(rows); word < words; word++) {
      for (int row = 0; row < 64; row += Long.BYTES) {
        Bytes.setLong(into, word * 64 + row, Long.expand(mask[word] >>> row, 0x0101010101010101L));
      }
    }
    return into;
  }

  /** The rows whose byte has a given bit. */
  public static long[] havingBit(byte[] values, int bit, long[] into, int rows) {
    for (int word = 0, words = Bits.words(rows); word < words; word++) {
      long bits = 0;
      for (int lane = 0; lane < 64; lane += BYTES.length()) {
        ByteVector value = ByteVector.fromArray(BYTES, values, word * 64 + lane);
        bits |= value.and((byte) (1 << bit)).compare(VectorOperators.NE, 0).toLong() << lane;
      }
      into[word] = bits;
    }
    Bits.trim(into, rows);
    return into;
  }

  public static long sum(long[] values, long[] mask, int rows) {
    LongVector zero = LongVector.zero(LONGS);
    LongVector sum = zero;
    for (int at = 0; at < rows; at += STEP) {
      sum = sum.add(zero.blend(load(values, at), lanes(mask[at >>> 6], at)));
    }
    return sum.reduceLanes(VectorOperators.ADD);
  }

  /** The largest of the masked values, each with the bits of {@code flip} inverted. */
  static long maximum(long[] values, long flip, long[] mask, int rows) {
    LongVector none = LongVector.broadcast(LONGS, Long.MIN_VALUE);
    LongVector best = none;
    for (int at = 0; at < rows; at += STEP) {
      LongVector value = load(values, at).lanewise(VectorOperators.XOR, flip);
      best = best.max(none.blend(value, lanes(mask[at >>> 6], at)));
    }
    return best.reduceLanes(VectorOperators.MAX);
  }
}
