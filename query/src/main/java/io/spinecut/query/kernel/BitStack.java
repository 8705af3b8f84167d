package io.spinecut.query.kernel;

/**
 * A stack of one bit a level, which joins the words that {@link Spans} has paired one by one. The
 * word with the top is kept out of the array, so in a loop that makes its own stack it is a
 * register.
 */
final class BitStack {
  private final long[] words;
  private long top;
  private int depth;

  /** It starts with one level, for a close that has no open. */
  BitStack(long[] words) {
    this.words = words;
    depth = 1;
  }

  /** Pops a bit for each of some places, the topmost for the first. */
  long pop(long places) {
    int before = depth;
    depth -= Long.bitCount(places);
    long bits = top << -before;
    if ((before ^ depth) >= Long.SIZE) {
      top = words[depth >>> 6];
      bits = join(bits, top, before);
    }
    return Long.expand(Long.reverse(bits), places);
  }

  /** The 64 bits below a depth, given those in its own word and the word before that. */
  private static long join(long upper, long lower, int depth) {
    return (depth & 63) == 0 ? lower : upper | lower >>> depth;
  }

  /** Pushes the bits on some places, the last on top. */
  void push(long bits, long places) {
    long pushed = Long.compress(bits, places);
    int before = depth;
    depth += Long.bitCount(places);
    top = top & ~(-1L << before) | pushed << before;
    if ((before ^ depth) >= Long.SIZE) {
      words[before >>> 6] = top;
      top = pushed >>> 1 >>> ~before;
    }
  }
}
