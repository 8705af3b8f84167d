package io.spinecut.tree.bits;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.Vector;

/**
 * Tells the compiler a vector's class. Where it learns that too late, it allocates each vector that
 * is stored. The launcher has the JIT inline this, by the class's name.
 */
public final class ExactVectors {
  private static final Class<? extends Vector<Byte>> BYTES = PlaneWriter.BYTES.vectorType();

  private ExactVectors() {}

  /** The same vector, which is of the species {@link PlaneWriter#BYTES}. */
  public static ByteVector of(ByteVector vector) {
    return (ByteVector) BYTES.cast(vector);
  }
}
