package io.spinecut.formats;

/**
 * Where two ranges of an upload meet: some bytes soon after the offset at which one is to stop and
 * the other to start. Both choose their cut among these, and so agree without a word.
 *
 * @param from how far after the offset they begin, which leaves room for a first guess
 */
record Seam(int from, int to) {
  private static final int MOST_BYTES = 256 << 10;

  /** Both sides must give the same size. */
  static Seam forSlicesOf(int sliceBytes) {
    int bytes = Math.min(MOST_BYTES, sliceBytes / 16);
    return new Seam(bytes / 16, bytes);
  }
}
