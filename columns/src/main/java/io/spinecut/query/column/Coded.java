package io.spinecut.query.column;

import io.spinecut.tree.StringSink;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.bits.Bits;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The strings of some rows by dictionary. Rows with the same code have the same string.
 *
 * @param codes the n-th is that of the n-th row, and below the bound
 * @param entries hands over, in order, the strings of a mask of codes that some row has
 * @param dictionary the stored column whose codes they are, if any. Its entries all differ
 */
public record Coded(
    int[] codes,
    int bound,
    BiConsumer<long[], StringSink> entries,
    @Nullable ValueColumn dictionary) {
  /** Words past a mask's last, which kernels may read. */
  private static final int SPARE_WORDS = 16;

  public Coded(int[] codes, int bound, BiConsumer<long[], StringSink> entries) {
    this(codes, bound, entries, null);
  }

  /** Whether strings of the two are equal just if their codes are. */
  @SuppressWarnings("ReferenceEquality")
  public boolean sharesDictionaryWith(Coded other) {
    return dictionary != null && dictionary == other.dictionary;
  }

  /** A new mask of codes. */
  long[] noCodes() {
    return new long[Bits.words(bound) + SPARE_WORDS];
  }

  /** Hands over the entries of a mask in which these codes start at an offset. */
  void listFrom(int offset, long[] wanted, StringSink into) {
    long[] own = noCodes();
    int end = offset + bound;
    for (int at = Bits.next(wanted, offset, end);
        at >= 0 && at < end;
        at = Bits.next(wanted, at + 1, end)) {
      Bits.set(own, at - offset);
    }
    if (!Bits.isEmpty(own, bound)) {
      entries.accept(own, into);
    }
  }
}
