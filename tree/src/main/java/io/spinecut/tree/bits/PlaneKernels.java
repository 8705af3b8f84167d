package io.spinecut.tree.bits;

/** The loops that read {@link Planes}. They work on whole words, past the last value too. */
public interface PlaneKernels {
  /** Whether this process has the Vector API, and a processor on which it pays. */
  boolean HAS_VECTORS =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
          && VectorPlaneKernels.isWorthwhile();

  /** The Vector API where the module is there and the processor's vectors are wide enough. */
  PlaneKernels BEST = HAS_VECTORS ? new VectorPlaneKernels() : new ScalarPlaneKernels();

  /** Writes the mask of the values in a closed range, whose ends must fit the planes. */
  void between(Planes planes, long low, long high, long[] into);

  /** The sum of the values in a mask, modulo 2^64. */
  long sum(Planes planes, long[] mask);

  /** Writes each value plus the base. */
  void unpack(Planes planes, long base, long[] into);

  /** The same for values of at most 32 bits, modulo 2^32. */
  void unpack(Planes planes, int base, int[] into, Scratch.Pool pool);

  /** Zeroes the values that aren't in a mask. */
  void keep(long[] mask, int words, long[] values);

  void keep(long[] mask, int words, int[] values);

  /**
   * Gives the n-th row of a mask the n-th dense value, and other rows 0. The dense array needs room
   * for 64 more.
   */
  void spread(long[] dense, long[] mask, int words, long[] into);

  /** The inverse of {@link #spread}. The two arrays may be one. */
  void pack(long[] values, long[] mask, int words, long[] dense);

  void pack(int[] values, long[] mask, int words, int[] dense);
}
