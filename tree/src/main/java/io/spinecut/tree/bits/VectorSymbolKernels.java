package io.spinecut.tree.bits;

import static io.spinecut.tree.bits.PlaneWriter.BYTES;
import static io.spinecut.tree.bits.PlaneWriter.INTS;
import static jdk.incubator.vector.VectorOperators.AND_NOT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/** {@link SymbolKernels} for vectors of 256 or 512 bits. */
final class VectorSymbolKernels extends ScalarSymbolKernels {
  private static final VectorSpecies<Long> LONGS = BYTES.withLanes(long.class);
  private static final IntVector LANE_NUMBERS = IntVector.zero(INTS).addIndex(1);

  /** Undoes the order in which {@link Vectors#codesOfHalf} spreads 32 bits over the bytes. */
  private static final VectorShuffle<Byte> IN_ORDER =
      VectorShuffle.fromOp(BYTES, i -> 4 * (i % 8) + i / 8);

  @Override
  public void slice(byte[] text, int from, byte[] codeOf, Planes into) {
    byte[] bytes = into.bytes();
    int stride = 8 * into.words();
    int end = into.end();
    for (int eighth = 0; eighth < stride; eighth += BYTES.length() / 8) {
      ByteVector codes =
          Vectors.lookUp(ByteVector.fromArray(BYTES, text, from + 8 * eighth), codeOf, 256);
      for (int at = into.offset() + eighth, bit = 1; at < end; at += stride, bit *= 2) {
        long set = codes.and((byte) bit).compare(NE, (byte) 0).toLong();
        if (BYTES.length() == Long.SIZE) {
          Bytes.setLong(bytes, at, set);
        } else {
          Bytes.setInt(bytes, at, (int) set);
        }
      }
    }
  }

  @Override
  public void spell(Planes planes, int firstWord, int words, byte[] byteOf, byte[] into, int at) {
    byte[] bytes = planes.bytes();
    int stride = 8 * planes.words();
    int start = planes.offset() + 8 * firstWord;
    int bits = planes.bits();
    for (int eighth = 0; eighth < 8 * words; eighth += BYTES.length() / 8) {
      ByteVector codes =
          BYTES.length() == Long.SIZE
              ? Vectors.codesOfWord(bytes, start + eighth, stride, bits)
              : Vectors.codesOfHalf(bytes, start + eighth, stride, bits);
      Vectors.lookUp(codes, byteOf, 1 << bits).intoArray(into, at + 8 * eighth);
    }
  }

  /** Written out, so that every shift is by a constant and the bits stay in registers. */
  @Override
  public boolean match(byte[] plane, int from, int words, int wanted, int known, long[] places) {
    LongVector wanted0 = Vectors.spread(wanted, 0);
    LongVector wanted1 = Vectors.spread(wanted, 1);
    LongVector wanted2 = Vectors.spread(wanted, 2);
    LongVector wanted3 = Vectors.spread(wanted, 3);
    LongVector wanted4 = Vectors.spread(wanted, 4);
    LongVector wanted5 = Vectors.spread(wanted, 5);
    LongVector wanted6 = Vectors.spread(wanted, 6);
    LongVector wanted7 = Vectors.spread(wanted, 7);
    LongVector known0 = Vectors.spread(known, 0);
    LongVector known1 = Vectors.spread(known, 1);
    LongVector known2 = Vectors.spread(known, 2);
    LongVector known3 = Vectors.spread(known, 3);
    LongVector known4 = Vectors.spread(known, 4);
    LongVector known5 = Vectors.spread(known, 5);
    LongVector known6 = Vectors.spread(known, 6);
    LongVector known7 = Vectors.spread(known, 7);
    LongVector any = LongVector.zero(LONGS);
    for (int word = 0; word < words; word += LONGS.length()) {
      LongVector left = LongVector.fromArray(LONGS, places, word);
      if (Vectors.isAnySet(left)) {
        LongVector low = Vectors.words(plane, from + 8 * word);
        LongVector high = Vectors.words(plane, from + 8 * word + 8);
        left =
            left.lanewise(
                AND_NOT,
                low.lanewise(XOR, wanted0)
                    .and(known0)
                    .or(Vectors.differs(low, high, 1, wanted1, known1))
                    .or(Vectors.differs(low, high, 2, wanted2, known2))
                    .or(Vectors.differs(low, high, 3, wanted3, known3))
                    .or(Vectors.differs(low, high, 4, wanted4, known4))
                    .or(Vectors.differs(low, high, 5, wanted5, known5))
                    .or(Vectors.differs(low, high, 6, wanted6, known6))
                    .or(Vectors.differs(low, high, 7, wanted7, known7)));
        left.intoArray(places, word);
        any = any.or(left);
      }
    }
    return Vectors.isAnySet(any);
  }

  @Override
  public int list(byte[] text, int from, long[] chosen, int words, byte[] into, int at) {
    if (!Processor.COMPRESSES_SHORTS) {
      return super.list(text, from, chosen, words, into, at);
    }
    int end = at;
    for (int word = 0; word < words; word++) {
      ByteVector.fromArray(BYTES, text, from + 64 * word)
          .compress(VectorMask.fromLong(BYTES, chosen[word]))
          .intoArray(into, end);
      end += Long.bitCount(chosen[word]);
    }
    return end;
  }

  @Override
  public void patch(byte[] listed, int at, long[] chosen, int firstWord, int endWord, byte[] text) {
    if (!Processor.COMPRESSES_SHORTS) {
      super.patch(listed, at, chosen, firstWord, endWord, text);
      return;
    }
    for (int word = firstWord, next = at; word < endWord; next += Long.bitCount(chosen[word++])) {
      VectorMask<Byte> mask = VectorMask.fromLong(BYTES, chosen[word]);
      ByteVector.fromArray(BYTES, text, 64 * word)
          .blend(ByteVector.fromArray(BYTES, listed, next).expand(mask), mask)
          .intoArray(text, 64 * word);
    }
  }

  /** The launcher has the JIT inline these, by the class's name. */
  private static final class Vectors {
    static LongVector words(byte[] plane, int at) {
      return ByteVector.fromArray(BYTES, plane, at).reinterpretAsLongs();
    }

    static LongVector spread(int bits, int bit) {
      return LongVector.broadcast(LONGS, -(bits >>> bit & 1L));
    }

    static boolean isAnySet(LongVector words) {
      return words.compare(NE, 0).anyTrue();
    }

    static LongVector differs(
        LongVector low, LongVector high, int shift, LongVector wanted, LongVector known) {
      return low.lanewise(LSHR, shift)
          .or(high.lanewise(LSHL, 64 - shift))
          .lanewise(XOR, wanted)
          .and(known);
    }

    static ByteVector codesOfWord(byte[] planes, int at, int stride, int bits) {
      ByteVector codes = ByteVector.zero(BYTES);
      for (int bit = bits - 1; bit >= 0; bit--) {
        VectorMask<Byte> set = VectorMask.fromLong(BYTES, Bytes.getLong(planes, at + bit * stride));
        codes = codes.add(codes).add((byte) 1, set);
      }
      return codes;
    }

    /** Without mask registers, each of eight ints takes every eighth bit. */
    static ByteVector codesOfHalf(byte[] planes, int at, int stride, int bits) {
      IntVector codes = IntVector.zero(INTS);
      for (int bit = bits - 1; bit >= 0; bit--) {
        IntVector plane = IntVector.broadcast(INTS, Bytes.getInt(planes, at + bit * stride));
        codes = codes.add(codes).or(plane.lanewise(LSHR, LANE_NUMBERS).and(0x01010101));
      }
      return codes.reinterpretAsBytes().rearrange(IN_ORDER);
    }

    /** A vector looks up as many entries at once as it has lanes. */
    static ByteVector lookUp(ByteVector keys, byte[] table, int entries) {
      ByteVector found = keys.selectFrom(ByteVector.fromArray(BYTES, table, 0));
      for (int first = BYTES.length(); first < entries; first += BYTES.length()) {
        found =
            found.blend(
                keys.selectFrom(ByteVector.fromArray(BYTES, table, first)),
                keys.and((byte) -BYTES.length()).eq((byte) first));
      }
      return found;
    }
  }
}
