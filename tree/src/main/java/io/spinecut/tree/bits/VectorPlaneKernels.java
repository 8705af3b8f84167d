package io.spinecut.tree.bits;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * {@link PlaneKernels} for vectors of 256 or 512 bits. {@link ScalarPlaneKernels} explains them.
 */
final class VectorPlaneKernels implements PlaneKernels {
  private static final VectorShape SHAPE =
      LongVector.SPECIES_PREFERRED.vectorBitSize() >= 512
          ? VectorShape.S_512_BIT
          : VectorShape.S_256_BIT;
  private static final VectorSpecies<Byte> BYTES = VectorSpecies.of(byte.class, SHAPE);
  private static final VectorSpecies<Short> SHORTS = VectorSpecies.of(short.class, SHAPE);
  private static final VectorSpecies<Long> LONGS = VectorSpecies.of(long.class, SHAPE);

  private static final VectorSpecies<Integer> INTS = VectorSpecies.of(int.class, SHAPE);

  /** As many shorts as a vector has ints. */
  private static final VectorSpecies<Short> HALF_SHORTS =
      VectorSpecies.of(short.class, VectorShape.forBitSize(SHAPE.vectorBitSize() / 2));

  /** As many shorts as a vector has longs. */
  private static final VectorSpecies<Short> FEW_SHORTS =
      VectorSpecies.of(short.class, VectorShape.forBitSize(SHAPE.vectorBitSize() / 4));

  private static final ShortVector LANE_BITS =
      ShortVector.broadcast(SHORTS, (short) 1)
          .lanewise(VectorOperators.LSHL, ShortVector.zero(SHORTS).addIndex(1));

  /** How many words are unpacked to shorts before those are widened, so that they stay in cache. */
  private static final int STRIPE_WORDS = 16;

  static boolean isWorthwhile() {
    return LongVector.SPECIES_PREFERRED.vectorBitSize() >= 256;
  }

  @Override
  public void between(Planes planes, long low, long high, long[] into) {
    int words = planes.words();
    if (words < LONGS.length()) {
      ScalarPlaneKernels.compare(planes, low, high, into);
      return;
    }
    boolean hasEnd = Long.bitCount(high) < planes.bits();
    if (low == high) {
      equal(planes, low, into);
    } else if (!hasEnd) {
      compare(planes, low, 0, into);
    } else if (low == 0) {
      compare(planes, high + 1, -1L, into);
    } else {
      long[] below = new long[words];
      compare(planes, low, 0, into);
      compare(planes, high + 1, -1L, below);
      Bits.and(below, into, planes.count());
    }
  }

  private static void equal(Planes planes, long value, long[] into) {
    Bits.fill(into, planes.count());
    for (int bit = 0; bit < planes.bits(); bit++) {
      and(planes, bit, (value >>> bit & 1) - 1, into);
    }
  }

  /** Writes the mask of the values from a bound up, or with a flip of -1 that of the others. */
  private static void compare(Planes planes, long bound, long flip, long[] into) {
    Arrays.fill(into, 0, planes.words(), ~flip);
    // The planes below the bound's lowest one can't tell.
    for (int bit = Long.numberOfTrailingZeros(bound); bit < planes.bits(); bit++) {
      if (((bound ^ flip) >>> bit & 1) != 0) {
        and(planes, bit, flip, into);
      } else {
        or(planes, bit, flip, into);
      }
    }
  }

  /** A whole plane at a time needs no check of bounds. The last vector may overlap. */
  private static void and(Planes planes, int bit, long flip, long[] into) {
    byte[] bytes = planes.bytes();
    int start = planes.offset() + 8 * bit * planes.words();
    int last = planes.words() - LONGS.length();
    for (int word = 0; word < last; word += LONGS.length()) {
      Vectors.and(bytes, start + 8 * word, flip, into, word);
    }
    Vectors.and(bytes, start + 8 * last, flip, into, last);
  }

  private static void or(Planes planes, int bit, long flip, long[] into) {
    byte[] bytes = planes.bytes();
    int start = planes.offset() + 8 * bit * planes.words();
    int last = planes.words() - LONGS.length();
    for (int word = 0; word < last; word += LONGS.length()) {
      Vectors.or(bytes, start + 8 * word, flip, into, word);
    }
    Vectors.or(bytes, start + 8 * last, flip, into, last);
  }

  @Override
  public long sum(Planes planes, long[] mask) {
    byte[] bytes = planes.bytes();
    int bound = LONGS.loopBound(planes.words());
    long sum = ScalarPlaneKernels.sumFrom(bound, planes, mask);
    for (int bit = 0; bit < planes.bits(); bit++) {
      int start = planes.offset() + 8 * bit * planes.words();
      LongVector ones = LongVector.zero(LONGS);
      for (int word = 0; word < bound; word += LONGS.length()) {
        LongVector plane = Vectors.plane(bytes, start + 8 * word);
        ones =
            ones.add(
                plane
                    .and(LongVector.fromArray(LONGS, mask, word))
                    .lanewise(VectorOperators.BIT_COUNT));
      }
      sum += ones.reduceLanes(VectorOperators.ADD) << bit;
    }
    return sum;
  }

  @Override
  public void unpack(Planes planes, long base, long[] into) {
    forEachStripe(
        planes,
        (stripe, values, bit, at) -> {
          if (bit == 0) {
            widen(stripe, values, base, into, at);
          } else {
            addShifted(stripe, values, bit, into, at);
          }
        });
  }

  @Override
  public void unpack(Planes planes, int base, int[] into, Scratch.Pool pool) {
    forEachStripe(
        planes,
        (stripe, values, bit, at) -> {
          if (bit == 0) {
            widen(stripe, values, base, into, at);
          } else {
            addShifted(stripe, values, bit, into, at);
          }
        });
  }

  private interface StripeReader {
    /** Takes 16 bits, from the given one up, of so many values from {@code at} on. */
    void read(short[] stripe, int values, int bit, int at);
  }

  private static void forEachStripe(Planes planes, StripeReader reader) {
    int words = planes.words();
    short[] stripe = new short[64 * Math.min(STRIPE_WORDS, words)];
    for (int word = 0; word < words; word += STRIPE_WORDS) {
      int values = 64 * Math.min(STRIPE_WORDS, words - word);
      for (int bit = 0; bit == 0 || bit < planes.bits(); bit += Short.SIZE) {
        int start = planes.offset() + 8 * (bit * words + word);
        int bits = Math.min(Short.SIZE, planes.bits() - bit);
        gather(planes.bytes(), start, 8 * words, bits, stripe, values);
        reader.read(stripe, values, bit, 64 * word);
      }
    }
  }

  /** A plane's bits are a vector mask as they stand: each shifts into the lanes that it selects. */
  private static void gather(
      byte[] bytes, int start, int stride, int bits, short[] into, int values) {
    ShortVector one = ShortVector.broadcast(SHORTS, (short) 1);
    for (int i = 0; i < values; i += 2 * SHORTS.length()) {
      ShortVector first = ShortVector.zero(SHORTS);
      ShortVector second = first;
      for (int bit = bits - 1; bit >= 0; bit--) {
        int at = start + bit * stride + (i >>> 3);
        long plane = SHORTS.length() == 32 ? Bytes.getLong(bytes, at) : Bytes.getInt(bytes, at);
        first = first.add(first).add(one, Vectors.lanes(plane));
        second = second.add(second).add(one, Vectors.lanes(plane >>> SHORTS.length()));
      }
      first.intoArray(into, i);
      second.intoArray(into, i + SHORTS.length());
    }
  }

  private static void widen(short[] stripe, int values, long base, long[] into, int at) {
    for (int i = 0; i < values; i += LONGS.length()) {
      Vectors.widened(stripe, i).add(base).intoArray(into, at + i);
    }
  }

  private static void addShifted(short[] stripe, int values, int shift, long[] into, int at) {
    for (int i = 0; i < values; i += LONGS.length()) {
      Vectors.widened(stripe, i)
          .lanewise(VectorOperators.LSHL, shift)
          .add(LongVector.fromArray(LONGS, into, at + i))
          .intoArray(into, at + i);
    }
  }

  private static void widen(short[] stripe, int values, int base, int[] into, int at) {
    for (int i = 0; i < values; i += INTS.length()) {
      Vectors.asInts(stripe, i).add(base).intoArray(into, at + i);
    }
  }

  private static void addShifted(short[] stripe, int values, int shift, int[] into, int at) {
    for (int i = 0; i < values; i += INTS.length()) {
      Vectors.asInts(stripe, i)
          .lanewise(VectorOperators.LSHL, shift)
          .add(IntVector.fromArray(INTS, into, at + i))
          .intoArray(into, at + i);
    }
  }

  @Override
  public void keep(long[] mask, int words, long[] values) {
    for (int word = 0; word < words; word++) {
      if (mask[word] != -1L) {
        keepWord(mask[word], values, 64 * word);
      }
    }
  }

  @Override
  public void keep(long[] mask, int words, int[] values) {
    for (int word = 0; word < words; word++) {
      for (int i = 0; mask[word] != -1L && i < 64; i += INTS.length()) {
        IntVector.zero(INTS)
            .blend(
                IntVector.fromArray(INTS, values, 64 * word + i),
                VectorMask.fromLong(INTS, mask[word] >>> i))
            .intoArray(values, 64 * word + i);
      }
    }
  }

  private static void keepWord(long bits, long[] values, int at) {
    for (int i = 0; i < 64; i += LONGS.length()) {
      LongVector.zero(LONGS)
          .blend(
              LongVector.fromArray(LONGS, values, at + i), VectorMask.fromLong(LONGS, bits >>> i))
          .intoArray(values, at + i);
    }
  }

  @Override
  public void spread(long[] dense, long[] mask, int words, long[] into) {
    int next = 0;
    for (int row = 0; row < 64 * words; row += LONGS.length()) {
      long bits = mask[row >>> 6] >>> row & ((1 << LONGS.length()) - 1);
      LongVector.fromArray(LONGS, dense, next)
          .expand(VectorMask.fromLong(LONGS, bits))
          .intoArray(into, row);
      next += Long.bitCount(bits);
    }
  }

  @Override
  public void pack(long[] values, long[] mask, int words, long[] dense) {
    int next = 0;
    for (int row = 0; row < 64 * words; row += LONGS.length()) {
      long bits = mask[row >>> 6] >>> row & ((1 << LONGS.length()) - 1);
      LongVector.fromArray(LONGS, values, row)
          .compress(VectorMask.fromLong(LONGS, bits))
          .intoArray(dense, next);
      next += Long.bitCount(bits);
    }
  }

  @Override
  public void pack(int[] values, long[] mask, int words, int[] dense) {
    int next = 0;
    for (int row = 0; row < 64 * words; row += INTS.length()) {
      long bits = mask[row >>> 6] >>> row & ((1 << INTS.length()) - 1);
      IntVector.fromArray(INTS, values, row)
          .compress(VectorMask.fromLong(INTS, bits))
          .intoArray(dense, next);
      next += Long.bitCount(bits);
    }
  }

  /** The launcher has the JIT inline these, by the class's name. */
  private static final class Vectors {

    static LongVector plane(byte[] bytes, int at) {
      return ByteVector.fromArray(BYTES, bytes, at).reinterpretAsLongs();
    }

    static void and(byte[] bytes, int at, long flip, long[] into, int word) {
      LongVector flipped =
          ByteVector.fromArray(BYTES, bytes, at)
              .reinterpretAsLongs()
              .lanewise(VectorOperators.XOR, flip);
      flipped.and(LongVector.fromArray(LONGS, into, word)).intoArray(into, word);
    }

    static void or(byte[] bytes, int at, long flip, long[] into, int word) {
      LongVector flipped =
          ByteVector.fromArray(BYTES, bytes, at)
              .reinterpretAsLongs()
              .lanewise(VectorOperators.XOR, flip);
      flipped.or(LongVector.fromArray(LONGS, into, word)).intoArray(into, word);
    }

    /** Without mask registers, testing each lane's own bit is quicker than converting the word. */
    static VectorMask<Short> lanes(long bits) {
      return SHORTS.length() == 32
          ? VectorMask.fromLong(SHORTS, bits)
          : ShortVector.broadcast(SHORTS, (short) bits).and(LANE_BITS).eq(LANE_BITS);
    }

    static IntVector asInts(short[] stripe, int at) {
      return (IntVector)
          ShortVector.fromArray(HALF_SHORTS, stripe, at)
              .convertShape(VectorOperators.ZERO_EXTEND_S2I, INTS, 0);
    }

    static LongVector widened(short[] stripe, int at) {
      return (LongVector)
          ShortVector.fromArray(FEW_SHORTS, stripe, at)
              .convertShape(VectorOperators.ZERO_EXTEND_S2L, LONGS, 0);
    }
  }
}
