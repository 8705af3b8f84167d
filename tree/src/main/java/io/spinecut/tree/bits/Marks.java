package io.spinecut.tree.bits;

import java.util.Arrays;

/**
 * Builds a mask from a byte for each bit. Setting a bit in a word has to wait for the last bit set
 * there, where storing a byte waits for nothing.
 */
public final class Marks {
  private byte[] bytes = {};

  /** Zeros for so many bits, of which the caller makes some 1. */
  public byte[] begin(int bits) {
    int length = 64 * Bits.words(bits);
    if (bytes.length < length) {
      bytes = new byte[length + length / 2];
    }
    Arrays.fill(bytes, 0, length, (byte) 0);
    return bytes;
  }

  public void finish(int bits, long[] mask) {
    for (int word = 0; word < Bits.words(bits); word++) {
      mask[word] = PlaneWriter.word(bytes, 64 * word, (byte) 1);
    }
  }
}
