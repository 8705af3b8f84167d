package io.spinecut.query.kernel;

import io.spinecut.tree.Bits;

/**
 * The rows with nothing but leaves between them and their parent, as most fields of a record have.
 * Such a row's parent is the last row before it that has children, so scans between the two need no
 * stack.
 */
final class Leading {
  private final Scratch scratch;
  private final long[] parents;
  private final int words;

  /** The rows that follow a sibling with children. */
  private final long[] others;

  Leading(Shape shape) {
    scratch = shape.scratch();
    parents = shape.parents();
    words = Bits.words(shape.rows());
    long[] tokens = shape.parentheses();
    long[] afterTwoCloses = scratch.parentheses();
    afterTwoCloses[0] = ~tokens[0] << 1 & ~tokens[0] << 2;
    for (int word = 1, end = Bits.words(2 * shape.rows()); word < end; word++) {
      long before = tokens[word - 1];
      afterTwoCloses[word] =
          ~(tokens[word] << 1 | before >>> 63 | tokens[word] << 2 | before >>> 62);
    }
    others = scratch.mask();
    Bits.extract(afterTwoCloses, tokens, 2 * shape.rows(), others);
    long carry = 0;
    for (int word = 0; word < words; word++) {
      long leaves = ~parents[word];
      long own = others[word];
      long moved = (own & leaves) + leaves + carry;
      carry = ((own | ~moved) & leaves) >>> 63;
      others[word] = moved ^ leaves | own;
    }
  }

  boolean covers(long[] rows) {
    return scratch.isEmpty(scratch.and(rows, others));
  }

  /** The parents of some rows that it {@link #covers}. */
  long[] parentsOf(long[] marks) {
    long[] into = scratch.mask();
    long carry = 0;
    for (int word = words - 1; word >= 0; word--) {
      long own = Long.reverse(marks[word]);
      long leaves = ~Long.reverse(parents[word]);
      long starts = own << 1 | carry;
      long moved = (starts & leaves) + leaves;
      carry = (own | (starts | ~moved) & leaves) >>> 63;
      into[word] = Long.reverse(moved | starts) & parents[word];
    }
    return into;
  }

  /** Clears from some rows that it {@link #covers} those whose parent isn't marked. */
  void retainChildrenOf(long[] marks, long[] rows) {
    long carry = 0;
    for (int word = 0; word < words; word++) {
      long leaves = ~parents[word];
      long own = marks[word] & ~leaves;
      long moved = (own << 1 | carry) + leaves;
      carry = (own | leaves & ~moved) >>> 63;
      rows[word] &= moved ^ leaves;
    }
  }
}
