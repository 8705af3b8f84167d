package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.plan.Field;
import io.spinecut.query.plan.Frame;
import io.spinecut.tree.bits.Bits;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Counts a tile's rows by the codes of one key, in one loop, and leaves one row to stand for each
 * code. Groups that are only counted need no more.
 */
final class Tally {
  /** With fewer rows than this for each code, too few are spared. */
  private static final int LEAST_ROWS_A_CODE = 4;

  private final Frame frame;
  private final Scratch scratch;
  private final long[] chosen;
  private final long[] weights;

  private Tally(Frame frame) {
    this.frame = frame;
    this.scratch = frame.scratch();
    this.chosen = scratch.emptyMask();
    this.weights = scratch.longs();
  }

  /** On some of the rows, how many each stands for. Null unless the key has few codes. */
  static @Nullable Narrow of(Frame frame, Field key, long[] rows) {
    Scratch scratch = frame.scratch();
    Tally tally = new Tally(frame);
    long[] rest = rows;
    for (Field.Case alternative : key.cases()) {
      long[] own = frame.among(rest, alternative.when());
      if (!scratch.isEmpty(own)) {
        rest = scratch.andNot(rest, own);
        if (!tally.add(alternative, own)) {
          return null;
        }
      }
    }
    tally.addAlike(rest);
    return Narrow.of(scratch, tally.chosen, tally.weights, 0, scratch.rows());
  }

  private boolean add(Field.Case alternative, long[] rows) {
    int[] codes = scratch.ints();
    return switch (alternative) {
      case Field.StringCase it -> add(rows, codes, frame.get(it.column()).codes(rows, codes));
      case Field.NumeralCase it -> add(rows, codes, frame.get(it.column()).codes(rows, codes));
      case Field.NumberCase it -> {
        Numbers numbers = frame.get(it.column()).where(rows);
        addAlike(scratch.andNot(rows, numbers.valid()));
        yield numbers.narrow() instanceof Narrow narrow
            && add(narrow.valid(), codes, narrow.offsets(codes));
      }
      case Field.BooleanCase it -> {
        long[] holds = frame.among(rows, it.column());
        addAlike(holds);
        addAlike(scratch.andNot(rows, holds));
        yield true;
      }
      case Field.NodeCase _, Field.ReferenceCase _ -> false;
    };
  }

  private void addAlike(long[] rows) {
    int row = scratch.next(rows, 0);
    if (row >= 0) {
      Bits.set(chosen, row);
      weights[row] = scratch.count(rows);
    }
  }

  private boolean add(long[] rows, int[] codes, int bound) {
    if (bound < 0 || bound > scratch.count(rows) / LEAST_ROWS_A_CODE) {
      return false;
    }
    int[] counts = scratch.ints();
    int[] lastRows = scratch.ints();
    Arrays.fill(counts, 0, bound, 0);
    count(rows, Bits.words(scratch.rows()), codes, counts, lastRows);
    for (int code = 0; code < bound; code++) {
      if (counts[code] > 0) {
        Bits.set(chosen, lastRows[code]);
        weights[lastRows[code]] = counts[code];
      }
    }
    return true;
  }

  private static void count(long[] rows, int words, int[] codes, int[] counts, int[] lastRows) {
    for (int word = 0; word < words; word++) {
      for (long left = rows[word]; left != 0; left &= left - 1) {
        int row = word << 6 | Long.numberOfTrailingZeros(left);
        counts[codes[row]]++;
        lastRows[codes[row]] = row;
      }
    }
  }
}
