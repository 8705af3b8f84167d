package io.spinecut.bench.designs;

import io.spinecut.tree.bits.Bits;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * Scans and a fold over a {@link LevelOrder}. Going down, a word compresses what its children and
 * its next siblings see, and appends that. Going up, it expands what they have found. Results are
 * arbitrary in empty slots, and last until the next call.
 */
final class LevelScans {
  /** Words past the last, which the engine's kernels read too. */
  static final int SPARE = 16;

  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final int STEP = INTS.length();

  private final LevelOrder order;
  private long[] mask = {};
  private long[] chained = {};
  private int[] sums = {};

  /** For each slot, a total over its row and the later siblings. */
  private int[] totals = {};

  private int[] otherTotals = {};

  LevelScans(LevelOrder order) {
    this.order = order;
  }

  /** Makes room for the order's present tile. */
  void prepare() {
    if (mask.length < order.words + SPARE) {
      mask = new long[2 * order.words + SPARE];
      chained = new long[mask.length];
      sums = new int[64 * mask.length];
      totals = new int[sums.length];
      otherTotals = new int[sums.length];
    }
  }

  /** The rows whose parent is marked or, if {@code anyAncestor}, that have a marked ancestor. */
  long[] below(long[] marks, boolean anyAncestor) {
    Arrays.fill(mask, 0, order.words + SPARE, 0);
    int first = Bits.next(marks, 0, order.spineRows);
    if (anyAncestor && first >= 0) {
      Bits.setRange(mask, first + 1, order.spineRows);
    }
    for (int word = 0; !anyAncestor && word < Bits.words(order.spineRows); word++) {
      mask[word] = marks[word] << 1 | (word == 0 ? 0 : marks[word - 1] >>> 63);
    }
    long inherited = anyAncestor ? -1L : 0;
    for (int word = 0; word < order.words; word++) {
      long children = order.withChild[word];
      long seen = mask[word];
      int start = order.starts[word];
      add(Long.compress(marks[word] | seen & inherited, children), start);
      add(Long.compress(seen, order.withSibling[word]), start + Long.bitCount(children));
    }
    return mask;
  }

  /** The rows that have a marked descendant. */
  long[] above(long[] marks) {
    for (int word = order.words - 1; word >= 0; word--) {
      long children = order.withChild[word];
      int start = order.starts[word];
      long later =
          Long.expand(chainedFrom(start + Long.bitCount(children)), order.withSibling[word]);
      mask[word] = Long.expand(chainedFrom(start), children);
      chained[word] = marks[word] | mask[word] | later;
    }
    Bits.setRange(mask, 0, Bits.last(chained, order.spineRows));
    return mask;
  }

  /** The rows that follow a marked sibling. Only for a tile that has no spine. */
  long[] after(long[] marks) {
    Arrays.fill(mask, 0, order.words + SPARE, 0);
    int first = Bits.next(marks, 0, order.rootsEnd);
    if (first >= 0 && first < order.rootsEnd) {
      Bits.setRange(mask, first + 1, order.rootsEnd);
    }
    for (int word = 0; word < order.words; word++) {
      int start = order.starts[word] + Long.bitCount(order.withChild[word]);
      add(Long.compress(marks[word] | mask[word], order.withSibling[word]), start);
    }
    return mask;
  }

  int[] overAncestors(int[] values) {
    for (int slot = 0, sum = 0; slot < order.spineRows; slot++) {
      sums[slot] = sum;
      sum += values[slot];
    }
    Arrays.fill(sums, order.spineRows, order.rootsEnd, 0);
    for (int word = 0; word < order.words; word++) {
      int next = handToChildren(values, word);
      handToSiblings(word, next);
    }
    return sums;
  }

  int[] overDescendants(int[] values) {
    for (int word = order.words - 1; word >= 0; word--) {
      addUp(values, word);
    }
    for (int slot = order.spineRows - 1, sum = 0; slot >= 0; slot--) {
      sums[slot] += sum;
      sum = sums[slot] + values[slot];
    }
    return sums;
  }

  /** The weight of the heaviest set of rows in which none is another's parent. */
  long heaviestIndependentSet(int[] weights) {
    for (int word = order.words - 1; word >= 0; word--) {
      fold(weights, word);
    }
    // On the spine, sums and otherTotals have what the children beside it come to.
    int best = 0;
    for (int slot = order.spineRows - 1, without = 0; slot >= 0; slot--) {
      int taken = sums[slot] + without;
      without = otherTotals[slot] + best;
      best = Math.max(taken, without);
    }
    long total = best;
    for (int slot = 64 * Bits.words(order.spineRows); slot < order.rootsEnd; slot++) {
      total += totals[slot];
    }
    return total;
  }

  /**
   * Each slot's row in preorder, if only the order's masks were stored. Only for a tile that has no
   * spine.
   */
  int[] preorderNumbers(int[] ones) {
    int[] sizes = overDescendants(ones);
    int[] numbers = otherTotals;
    for (int slot = 0, next = 0; slot < order.rootsEnd; slot++) {
      numbers[slot] = next;
      next += sizes[slot] + 1;
    }
    for (int word = 0; word < order.words; word++) {
      number(sizes, numbers, word);
    }
    return numbers;
  }

  private void number(int[] sizes, int[] numbers, int word) {
    long children = order.withChild[word];
    long siblings = order.withSibling[word];
    int next = order.starts[word];
    for (int lane = 0; lane < 64; lane += STEP) {
      load(numbers, 64 * word + lane)
          .add(1)
          .compress(lanes(children, lane))
          .intoArray(numbers, next);
      next += count(children, lane);
    }
    for (int lane = 0; lane < 64; lane += STEP) {
      IntVector own = load(numbers, 64 * word + lane).add(load(sizes, 64 * word + lane)).add(1);
      own.compress(lanes(siblings, lane)).intoArray(numbers, next);
      next += count(siblings, lane);
    }
  }

  private int handToChildren(int[] values, int word) {
    long children = order.withChild[word];
    int next = order.starts[word];
    for (int lane = 0; lane < 64; lane += STEP) {
      IntVector own = load(sums, 64 * word + lane).add(load(values, 64 * word + lane));
      own.compress(lanes(children, lane)).intoArray(sums, next);
      next += count(children, lane);
    }
    return next;
  }

  private void handToSiblings(int word, int start) {
    long siblings = order.withSibling[word];
    for (int lane = 0, next = start; lane < 64; lane += STEP) {
      load(sums, 64 * word + lane).compress(lanes(siblings, lane)).intoArray(sums, next);
      next += count(siblings, lane);
    }
  }

  private void addUp(int[] values, int word) {
    long children = order.withChild[word];
    long siblings = order.withSibling[word];
    int child = order.starts[word];
    int sibling = child + Long.bitCount(children);
    for (int lane = 0; lane < 64; lane += STEP) {
      int at = 64 * word + lane;
      IntVector below = load(totals, child).expand(lanes(children, lane));
      IntVector later = load(totals, sibling).expand(lanes(siblings, lane));
      below.intoArray(sums, at);
      below.add(later).add(load(values, at)).intoArray(totals, at);
      child += count(children, lane);
      sibling += count(siblings, lane);
    }
  }

  private void fold(int[] weights, int word) {
    long children = order.withChild[word];
    long siblings = order.withSibling[word];
    int child = order.starts[word];
    int sibling = child + Long.bitCount(children);
    for (int lane = 0; lane < 64; lane += STEP) {
      int at = 64 * word + lane;
      VectorMask<Integer> parents = lanes(children, lane);
      VectorMask<Integer> followed = lanes(siblings, lane);
      IntVector without = load(totals, child).expand(parents);
      IntVector taken = load(otherTotals, child).expand(parents).add(load(weights, at));
      taken.intoArray(sums, at);
      taken.max(without).add(load(totals, sibling).expand(followed)).intoArray(totals, at);
      without.add(load(otherTotals, sibling).expand(followed)).intoArray(otherTotals, at);
      child += count(children, lane);
      sibling += count(siblings, lane);
    }
  }

  private void add(long bits, int slot) {
    mask[slot >>> 6] |= bits << slot;
    mask[(slot >>> 6) + 1] |= bits >>> 1 >>> ~slot;
  }

  private long chainedFrom(int slot) {
    return chained[slot >>> 6] >>> slot | chained[(slot >>> 6) + 1] << 1 << ~slot;
  }

  private static IntVector load(int[] values, int at) {
    return IntVector.fromArray(INTS, values, at);
  }

  private static VectorMask<Integer> lanes(long bits, int lane) {
    return VectorMask.fromLong(INTS, bits >>> lane);
  }

  private static int count(long bits, int lane) {
    return Long.bitCount(bits >>> lane & -1L >>> -STEP);
  }
}
