package io.spinecut.query.kernel;

import java.util.function.IntPredicate;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Some characters of ASCII, which it finds in up to 64 bytes of a text at once. */
public final class AsciiSet {
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
  private static final int NIBBLES = 16;

  /** A byte is a member if the entries for its two halves have a bit in common. */
  private final byte[] byLow = new byte[Long.SIZE];

  private final byte[] byHigh = new byte[Long.SIZE];

  public AsciiSet(IntPredicate isMember) {
    for (int character = 0; character < Byte.SIZE * NIBBLES; character++) {
      byLow[character % NIBBLES] |=
          (byte) (isMember.test(character) ? 1 << character / NIBBLES : 0);
    }
    for (int lane = 0; lane < Long.SIZE; lane++) {
      byHigh[lane] = (byte) (1 << lane % NIBBLES);
      byLow[lane] = byLow[lane % NIBBLES];
    }
  }

  public boolean has(byte character) {
    return (byLow[character & 0xf] & byHigh[character >> 4 & 0xf]) != 0;
  }

  /** A bit for each member among the bytes from an offset on. There is at least one byte. */
  public long find(byte[] bytes, int from, int end) {
    int count = Math.min(Long.SIZE, end - from);
    if (!hasVectors(bytes, from)) {
      return findEach(bytes, from, count);
    }
    long found = 0;
    for (int done = 0; done < Long.SIZE; done += BYTES.length()) {
      ByteVector some = ByteVector.fromArray(BYTES, bytes, from + done);
      ByteVector high =
          some.reinterpretAsLongs().lanewise(VectorOperators.LSHR, 4).reinterpretAsBytes();
      found |=
          some.selectFrom(ByteVector.fromArray(BYTES, byLow, 0))
                  .and(high.selectFrom(ByteVector.fromArray(BYTES, byHigh, 0)))
                  .compare(VectorOperators.NE, (byte) 0)
                  .toLong()
              << done;
    }
    return found & (-1L >>> -count);
  }

  private long findEach(byte[] bytes, int from, int count) {
    long found = 0;
    for (int done = 0; done < count; done++) {
      found |= has(bytes[from + done]) ? 1L << done : 0;
    }
    return found;
  }

  /** The same for the bytes that are no part of ASCII. */
  public static long findOthers(byte[] bytes, int from, int end) {
    int count = Math.min(Long.SIZE, end - from);
    long found = 0;
    if (hasVectors(bytes, from)) {
      for (int done = 0; done < Long.SIZE; done += BYTES.length()) {
        found |= ByteVector.fromArray(BYTES, bytes, from + done).lt((byte) 0).toLong() << done;
      }
    } else {
      for (int done = 0; done < count; done++) {
        found |= bytes[from + done] < 0 ? 1L << done : 0;
      }
    }
    return found & (-1L >>> -count);
  }

  /** The offset of the next byte that is no part of ASCII, or the end. */
  static int nextOther(byte[] bytes, int from, int end) {
    for (int at = from; at < end; at += Long.SIZE) {
      long others = findOthers(bytes, at, end);
      if (others != 0) {
        return at + Long.numberOfTrailingZeros(others);
      }
    }
    return end;
  }

  private static boolean hasVectors(byte[] bytes, int at) {
    return BYTES.length() >= NIBBLES && at + Long.SIZE <= bytes.length;
  }
}
