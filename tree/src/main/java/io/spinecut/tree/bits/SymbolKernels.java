package io.spinecut.tree.bits;

/**
 * The loops between bytes and the {@link Planes} of their codes. They work on whole words of 64
 * bytes, and their tables have 256 entries.
 */
public interface SymbolKernels {
  SymbolKernels BEST =
      PlaneKernels.BEST instanceof VectorPlaneKernels
          ? new VectorSymbolKernels()
          : new ScalarSymbolKernels();

  /** {@link #match} works on so many words at a time, and reads one more of the plane. */
  int MATCH_WORDS = 8;

  /** Fills the planes with the codes of the bytes from an offset on, and of any after the last. */
  void slice(byte[] text, int from, byte[] codeOf, Planes into);

  /** Writes the bytes for the codes in some words of the planes. */
  void spell(Planes planes, int firstWord, int words, byte[] byteOf, byte[] into, int at);

  /**
   * Keeps in a mask the places from which a plane, which starts at a given byte, reads as the
   * pattern does. Returns whether any are left.
   */
  boolean match(byte[] plane, int from, int words, BitPattern pattern, long[] places);

  /**
   * Lists the hashes of the {@link Grams} that lie wholly in a range, in any order, and returns how
   * many they are. It may write 16 more.
   */
  int hashGrams(byte[] text, int from, int to, int[] into);

  /** Copies the chosen bytes side by side, and returns where they end. It may write 64 more. */
  int list(byte[] text, int from, long[] chosen, int words, byte[] into, int at);

  /** The reverse of {@link #list}, for some words of a text at 0. It may read 64 bytes more. */
  void patch(byte[] listed, int at, long[] chosen, int firstWord, int endWord, byte[] text);
}
