package io.spinecut.query.operator.order;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.tree.bits.Bits;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Answers about the sets of {@link Sliding} windows, from one set that counts how often it has each
 * value. A row then costs the same in a full window as in one near the root. Where a target has
 * many values or long ones, each method gives null, and the rows' own sets have to be asked.
 */
final class SlidingSet implements Sliding.Follower<ValueSet> {
  /** A target may enter and leave for each row. */
  private static final int MOST_VALUES = 8;

  private interface Question {
    boolean ask(SlidingSet window, int row);
  }

  private final Map<ValueTrie, int[]> counts = new HashMap<>();
  private final int width;
  private final @Nullable Question question;

  /** With no question, it only checks the targets. */
  private SlidingSet(int width, @Nullable Question question) {
    this.width = width;
    this.question = question;
  }

  private static boolean slide(Cells<ValueSet> cells, long[] rows, @Nullable Question question) {
    return cells.values() instanceof Sliding<ValueSet> windows
        && windows.slide(rows, new SlidingSet(windows.width(), question));
  }

  /** Whether it can tell that the sets of some valid rows are all within the limits. */
  static boolean allFit(Cells<ValueSet> cells, long[] rows) {
    return slide(cells, rows, null);
  }

  static @Nullable Numbers sizes(Scratch scratch, Cells<ValueSet> cells) {
    int[] sizes = scratch.ints();
    Question size =
        (window, row) -> {
          sizes[row] = window.counts.size();
          return true;
        };
    return slide(cells, cells.valid(), size)
        ? NumberMath.counts(scratch, cells.valid(), row -> sizes[row])
        : null;
  }

  /** Those of some rows, valid in both, on which the windows have one of the others' values. */
  static long @Nullable [] meeting(
      Scratch scratch, Cells<ValueSet> cells, Cells<ValueSet> others, long[] rows) {
    long[] found = scratch.emptyMask();
    Question meets =
        (window, row) -> {
          ValueSet other = others.values().apply(row);
          if (!other.hasAtMost(MOST_VALUES)) {
            return false;
          }
          if (other.trie().hasLeaf(window.counts::containsKey)) {
            Bits.set(found, row);
          }
          return true;
        };
    return slide(cells, rows, meets) ? found : null;
  }

  @Override
  public boolean enter(ValueSet set) {
    if (!set.hasAtMost(MOST_VALUES) || !set.fitsTimes(width)) {
      return false;
    }
    if (question != null) {
      set.trie().forEachLeaf(this::add);
    }
    return true;
  }

  @Override
  public void leave(ValueSet set) {
    if (question != null) {
      set.trie().forEachLeaf(this::remove);
    }
  }

  private void add(ValueTrie leaf) {
    counts.computeIfAbsent(leaf, _ -> new int[1])[0]++;
  }

  private void remove(ValueTrie leaf) {
    counts.computeIfPresent(leaf, (_, count) -> --count[0] == 0 ? null : count);
  }

  @Override
  public boolean see(int row) {
    return question == null || question.ask(this, row);
  }
}
