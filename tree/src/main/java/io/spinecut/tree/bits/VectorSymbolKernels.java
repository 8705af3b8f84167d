package io.spinecut.tree.bits;

import static io.spinecut.tree.bits.PlaneWriter.BYTES;
import static io.spinecut.tree.bits.PlaneWriter.INTS;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;

import java.util.Arrays;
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
    if (bits == 0) {
      Arrays.fill(into, at, at + 64 * words, byteOf[0]);
      return;
    }
    for (int eighth = 0; eighth < 8 * words; eighth += BYTES.length() / 8) {
      ByteVector codes =
          BYTES.length() == Long.SIZE
              ? Vectors.codesOfWord(bytes, start + eighth, stride, bits)
              : Vectors.codesOfHalf(bytes, start + eighth, stride, bits);
      ExactVectors.of(Vectors.lookUp(codes, byteOf, 1 << bits)).intoArray(into, at + 8 * eighth);
    }
  }

  /** A look-up wraps its index to the vector's length, so the other bits need no clearing. */
  @Override
  public boolean match(byte[] plane, int from, int words, BitPattern pattern, long[] places) {
    ByteVector first = ByteVector.fromArray(BYTES, pattern.tables(), 0);
    ByteVector second = ByteVector.fromArray(BYTES, pattern.tables(), BitPattern.TABLE_BYTES);
    ByteVector third = ByteVector.fromArray(BYTES, pattern.tables(), 2 * BitPattern.TABLE_BYTES);
    ByteVector fourth = ByteVector.fromArray(BYTES, pattern.tables(), 3 * BitPattern.TABLE_BYTES);
    LongVector any = LongVector.zero(LONGS);
    for (int word = 0; word < words; word += LONGS.length()) {
      LongVector left =
          Vectors.lookUpNibbles(plane, from + 8 * word, first, second)
              .and(Vectors.lookUpNibbles(plane, from + 8 * word + 1, third, fourth))
              .and(LongVector.fromArray(LONGS, places, word));
      left.intoArray(places, word);
      any = any.or(left);
    }
    return any.compare(NE, 0).anyTrue();
  }

  /** Each pass takes every fourth gram. */
  @Override
  public int hashGrams(byte[] text, int from, int to, int[] into) {
    int end = from + BYTES.loopBound(Math.max(0, to - from - (Grams.BYTES - 1)));
    int count = 0;
    for (int pass = 0; pass < Grams.BYTES; pass++) {
      for (int at = from; at < end; at += BYTES.length()) {
        IntVector folded =
            ByteVector.fromArray(BYTES, text, at + pass).reinterpretAsInts().and(~Grams.SPACES);
        VectorMask<Integer> solid =
            folded.sub(Grams.ONES).and(folded.not()).and(Grams.ONES << 7).eq(0);
        folded
            .mul(Grams.MULTIPLIER)
            .lanewise(LSHR, Integer.SIZE - Grams.HASH_BITS)
            .compress(solid)
            .intoArray(into, count);
        count += solid.trueCount();
      }
    }
    return hashGrams(text, end, to, into, count);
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
    static LongVector lookUpNibbles(byte[] plane, int at, ByteVector low, ByteVector high) {
      ByteVector bytes = ByteVector.fromArray(BYTES, plane, at);
      ByteVector shifted = bytes.reinterpretAsLongs().lanewise(LSHR, 4).reinterpretAsBytes();
      return bytes.selectFrom(low).and(shifted.selectFrom(high)).reinterpretAsLongs();
    }

    /** Written out, since a loop of a few rounds costs more than its body. */
    static ByteVector codesOfWord(byte[] planes, int at, int stride, int bits) {
      ByteVector codes = withBit(ByteVector.zero(BYTES), planes, at, 0);
      codes = bits > 1 ? withBit(codes, planes, at + stride, 1) : codes;
      codes = bits > 2 ? withBit(codes, planes, at + 2 * stride, 2) : codes;
      codes = bits > 3 ? withBit(codes, planes, at + 3 * stride, 3) : codes;
      codes = bits > 4 ? withBit(codes, planes, at + 4 * stride, 4) : codes;
      for (int bit = 5; bit < bits; bit++) {
        codes = withBit(codes, planes, at + bit * stride, bit);
      }
      return codes;
    }

    static ByteVector withBit(ByteVector codes, byte[] planes, int at, int bit) {
      return codes.add((byte) (1 << bit), VectorMask.fromLong(BYTES, Bytes.getLong(planes, at)));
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
