package io.spinecut.query.rows;

import io.spinecut.tree.bits.ExactVectors;
import io.spinecut.tree.bits.PlaneKernels;
import io.spinecut.tree.bits.PlaneWriter;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Copies and compares keys and rows. Most fit in one vector, which takes no call, and no branch
 * that depends on their lengths.
 */
public final class FewBytes {
  /** An array with so many bytes to spare is copied to and from in vectors up to its end. */
  static final int SLACK = 64;

  private FewBytes() {}

  /** It spoils the bytes after the copy. */
  public static void copy(byte[] from, int start, byte[] into, int at, int length) {
    if (PlaneKernels.HAS_VECTORS && Vectors.fits(from, start, into, at, length)) {
      Vectors.copy(from, start, into, at);
    } else {
      System.arraycopy(from, start, into, at, length);
    }
  }

  public static boolean equal(byte[] one, int start, byte[] other, int at, int length) {
    return PlaneKernels.HAS_VECTORS && Vectors.fits(one, start, other, at, length)
        ? Vectors.shared(one, start, other, at) >= length
        : Arrays.equals(one, start, start + length, other, at, at + length);
  }

  private static final class Vectors {
    private static final VectorSpecies<Byte> BYTES = PlaneWriter.BYTES;
    private static final int LENGTH = BYTES.length();

    private static ByteVector load(byte[] from, int start) {
      return ExactVectors.of(ByteVector.fromArray(BYTES, from, start));
    }

    static boolean fits(byte[] one, int start, byte[] other, int at, int length) {
      return (LENGTH - length | one.length - LENGTH - start | other.length - LENGTH - at) >= 0;
    }

    static void copy(byte[] from, int start, byte[] into, int at) {
      load(from, start).intoArray(into, at);
    }

    static int shared(byte[] one, int start, byte[] other, int at) {
      return load(one, start).compare(VectorOperators.NE, load(other, at)).firstTrue();
    }
  }
}
