package io.spinecut.formats.source;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/** Classifies 64 bytes at a time into a mask, with the first byte in the lowest bit. */
public final class Block {
  public static final int BYTES = 64;

  private static final VectorSpecies<Byte> SPECIES =
      ByteVector.SPECIES_PREFERRED.length() > BYTES
          ? ByteVector.SPECIES_512
          : ByteVector.SPECIES_PREFERRED;
  private static final int LANES = SPECIES.length();

  private Block() {}

  public static long mask(byte[] bytes, int at, char value) {
    long mask = 0;
    for (int lane = 0; lane < BYTES; lane += LANES) {
      mask |= ByteVector.fromArray(SPECIES, bytes, at + lane).eq((byte) value).toLong() << lane;
    }
    return mask;
  }

  /** The mask of a curly bracket and its square twin, which differ in one bit. */
  public static long maskOfPair(byte[] bytes, int at, char curly) {
    long mask = 0;
    for (int lane = 0; lane < BYTES; lane += LANES) {
      mask |=
          ByteVector.fromArray(SPECIES, bytes, at + lane).or((byte) 0x20).eq((byte) curly).toLong()
              << lane;
    }
    return mask;
  }

  /**
   * The first byte from here on that is one of three, a control character or outside ASCII. It may
   * read a block past that.
   */
  public static int nextSpecial(byte[] bytes, int from, char first, char second, char third) {
    for (int at = from; ; at += LANES) {
      long found = Vectors.special(ByteVector.fromArray(SPECIES, bytes, at), first, second, third);
      if (found != 0) {
        return at + Long.numberOfTrailingZeros(found);
      }
    }
  }

  /**
   * Copies bytes up to the first that {@link #nextSpecial} would find, or up to a place at or past
   * the limit, and returns that place. It may write a block more.
   *
   * @param lines whether tabs and line feeds are ordinary
   */
  public static int copyPlain(
      byte[] bytes,
      int from,
      int limit,
      byte[] into,
      int shift,
      char first,
      char second,
      char third,
      boolean lines) {
    int at = from;
    for (; at < limit; at += LANES) {
      ByteVector next = ByteVector.fromArray(SPECIES, bytes, at);
      next.intoArray(into, at + shift);
      long found = Vectors.special(next, first, second, third);
      if (lines) {
        found &= ~next.eq((byte) '\n').or(next.eq((byte) '\t')).toLong();
      }
      if (found != 0) {
        return at + Long.numberOfTrailingZeros(found);
      }
    }
    return at;
  }

  /** The mask of a block's bytes that lie before {@code to}. */
  public static long before(int at, int to) {
    return to - at >= BYTES ? -1L : (1L << (to - at)) - 1;
  }

  public static int count(byte[] bytes, int from, int to, char value) {
    int count = 0;
    for (int at = from; at < to; at += BYTES) {
      count += Long.bitCount(mask(bytes, at, value) & before(at, to));
    }
    return count;
  }

  /** The launcher has the JIT inline these, by the class's name. */
  private static final class Vectors {
    static long special(ByteVector bytes, char first, char second, char third) {
      return bytes
          .lt((byte) ' ')
          .or(bytes.eq((byte) first))
          .or(bytes.eq((byte) second).or(bytes.eq((byte) third)))
          .toLong();
    }
  }
}
