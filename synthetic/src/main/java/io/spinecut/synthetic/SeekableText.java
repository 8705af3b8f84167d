package io.spinecut.synthetic;

import java.io.InputStream;
import java.util.function.LongUnaryOperator;

/** A text that knows where each block starts, and so opens at any byte in logarithmic time. */
public final class SeekableText {
  private final BlockText text;
  private final LongUnaryOperator starts;

  /** The start of the block after the last is the size. */
  SeekableText(BlockText text, LongUnaryOperator starts) {
    this.text = text;
    this.starts = starts;
  }

  public long size() {
    return starts.applyAsLong(text.blocks());
  }

  public InputStream open(long offset, int threads) {
    long low = 0;
    long high = text.blocks();
    while (low < high) {
      long middle = (low + high + 1) >>> 1;
      if (starts.applyAsLong(middle) <= offset) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return new BlockStream(
        text.blocks(), text.writer(), low, offset - starts.applyAsLong(low), threads);
  }
}
