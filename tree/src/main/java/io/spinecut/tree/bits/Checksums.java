package io.spinecut.tree.bits;

/** Joins CRC-32Cs, so that the checksum of a whole follows from those of its stretches. */
public final class Checksums {
  /** The highest bit stands for the constant term. */
  private static final int POLYNOMIAL = 0x82f63b78;

  private static final int X_TO_THE_EIGHTH = 1 << 23;

  private Checksums() {}

  /** The checksum of two stretches, one after the other. Each byte multiplies the first by x^8. */
  public static int join(int first, int second, long secondBytes) {
    int shifted = first;
    int power = X_TO_THE_EIGHTH;
    for (long left = secondBytes; left > 0; left >>= 1) {
      shifted = (left & 1) == 0 ? shifted : multiply(shifted, power);
      power = multiply(power, power);
    }
    return shifted ^ second;
  }

  private static int multiply(int left, int right) {
    int product = 0;
    int term = right;
    for (int bits = left; bits != 0; bits <<= 1) {
      product ^= bits < 0 ? term : 0;
      term = (term >>> 1) ^ (-(term & 1) & POLYNOMIAL);
    }
    return product;
  }
}
