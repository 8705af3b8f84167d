package io.spinecut.query.kernel;

/** A stack of one bit a level, which joins the words that {@link Spans} has paired one by one. */
final class BitStack {

  private BitStack() {}

  /** Puts the bits from a level up on some places, the topmost on the first. */
  static long pop(long[] stack, int level, long places) {
    long bits = stack[level >>> 6] >>> level | stack[(level >>> 6) + 1] << 1 << ~level;
    return Long.expand(Long.reverse(bits) >>> -Long.bitCount(places), places);
  }

  /** Overwrites everything from a level up with the bits on some places. */
  static void push(long[] stack, int level, long bits, long places) {
    long pushed = Long.compress(bits, places);
    stack[level >>> 6] = stack[level >>> 6] & ~(-1L << level) | pushed << level;
    stack[(level >>> 6) + 1] = pushed >>> 1 >>> ~level;
  }
}
