package io.spinecut.query.operator.text;

import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Cancellation;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import java.util.function.IntFunction;

/**
 * The serialized text of the wanted rows, and "" on others. A plan reads each twice, since it first
 * checks the length.
 */
final class KeptTexts implements Texts.Reader {
  private static final int MOST_BYTES = 4 << 20;
  private static final int ROWS_PER_POLL = 256;

  private final byte[][] texts;
  private final long[] wanted;
  private final IntFunction<byte[]> write;
  private int bytes;
  private int written;

  KeptTexts(int rows, long[] wanted, IntFunction<byte[]> write) {
    this.texts = new byte[rows][];
    this.wanted = wanted;
    this.write = write;
  }

  @Override
  public void read(int row, Slice into) {
    if (!Bits.get(wanted, row)) {
      into.clear();
      return;
    }
    byte[] text = texts[row];
    if (text == null) {
      if (++written % ROWS_PER_POLL == 0) {
        Cancellation.poll();
      }
      text = write.apply(row);
      if (bytes < MOST_BYTES) {
        bytes += text.length;
        texts[row] = text;
      }
    }
    into.set(text, 0, text.length);
  }
}
