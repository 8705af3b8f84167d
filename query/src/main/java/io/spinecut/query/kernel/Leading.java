package io.spinecut.query.kernel;

import io.spinecut.tree.bits.Bits;

/**
 * The rows with nothing but leaves between them and their parent, as most fields of a record have.
 * Such a row's parent is the last row before it that has children, so sums over children need no
 * stack.
 */
final class Leading {
  private final Scratch scratch;
  private final int length;
  private final long[] parents;

  /** The rows that follow a sibling with children. */
  private final long[] others;

  Leading(Forest forest, Scratch scratch) {
    this.scratch = scratch;
    length = forest.rows();
    parents = forest.parents();
    long[] tokens = forest.parentheses();
    long[] afterTwoCloses = scratch.parentheses();
    afterTwoCloses[0] = ~tokens[0] << 1 & ~tokens[0] << 2;
    for (int word = 1, end = Bits.words(2 * length); word < end; word++) {
      long before = tokens[word - 1];
      afterTwoCloses[word] =
          ~(tokens[word] << 1 | before >>> 63 | tokens[word] << 2 | before >>> 62);
    }
    long[] firsts = scratch.mask();
    Bits.extract(afterTwoCloses, tokens, 2 * length, firsts);
    others = after(Bits.andNot(firsts, parents, scratch.mask(), length));
    Bits.or(firsts, others, length);
  }

  boolean covers(long[] rows) {
    return Bits.isEmpty(Bits.and(rows, others, scratch.mask(), length), length);
  }

  /** What follows some rows, up to and including the next row with children. */
  private long[] after(long[] starts) {
    return Ripples.forward(starts, parents, scratch.mask(), length);
  }
}
