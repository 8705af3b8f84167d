package io.spinecut.query.rows;

import io.spinecut.tree.bits.ExactVectors;
import io.spinecut.tree.bits.PlaneKernels;
import io.spinecut.tree.bits.PlaneWriter;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Copies and compares keys and rows. Most fit in one vector, which takes no call, and no branch
 * that depends on their lengths.
 */
public final class FewBytes {
  private FewBytes() {}

  /** It spoils the bytes after the copy. */
  public static void copy(byte[] from, int start, byte[] into, int at, int length) {
    if (PlaneKernels.HAS_VECTORS && Vectors.fits(from, start, into, at, length)) {
      Vectors.copy(from, start, into, at);
    } else {
      System.arraycopy(from, start, into, at, length);
    }
  }

  /** The same, but it leaves them. */
  public static void insert(byte[] from, int start, byte[] into, int at, int length) {
    if (PlaneKernels.HAS_VECTORS
        && Vectors.HAS_MASKS
        && Vectors.fits(from, start, into, at, length)) {
      Vectors.insert(from, start, into, at, length);
    } else {
      System.arraycopy(from, start, into, at, length);
    }
  }

  public static boolean equal(byte[] one, int start, byte[] other, int at, int length) {
    return PlaneKernels.HAS_VECTORS && Vectors.fits(one, start, other, at, length)
        ? Vectors.shared(one, start, other, at) >= length
        : Arrays.equals(one, start, start + length, other, at, at + length);
  }

  /** How many of so many bytes are alike before the first that isn't. */
  static int shared(byte[] one, int start, byte[] other, int at, int length) {
    if (PlaneKernels.HAS_VECTORS && Vectors.fits(one, start, other, at, length)) {
      return Math.min(length, Vectors.shared(one, start, other, at));
    }
    int differs = Arrays.mismatch(one, start, start + length, other, at, at + length);
    return differs < 0 ? length : differs;
  }

  private static final class Vectors {
    private static final VectorSpecies<Byte> BYTES = PlaneWriter.BYTES;
    private static final int LENGTH = BYTES.length();

    /** Narrower vectors have no instruction that stores some of their bytes. */
    static final boolean HAS_MASKS = LENGTH == Long.SIZE;

    private static ByteVector load(byte[] from, int start) {
      return ExactVectors.of(ByteVector.fromArray(BYTES, from, start));
    }

    static boolean fits(byte[] one, int start, byte[] other, int at, int length) {
      return (LENGTH - length | one.length - LENGTH - start | other.length - LENGTH - at) >= 0;
    }

    static void copy(byte[] from, int start, byte[] into, int at) {
      load(from, start).intoArray(into, at);
    }

    static void insert(byte[] from, int start, byte[] into, int at, int length) {
      long first = -1L >>> -length & -length >> 31;
      load(from, start).intoArray(into, at, VectorMask.fromLong(BYTES, first));
    }

    static int shared(byte[] one, int start, byte[] other, int at) {
      return load(one, start).compare(VectorOperators.NE, load(other, at)).firstTrue();
    }
  }
}
