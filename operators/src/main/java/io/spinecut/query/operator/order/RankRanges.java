package io.spinecut.query.operator.order;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Subtrees of which none lies in another, each as the ranks of its first and its last node. */
public final class RankRanges {
  private final long[] firsts;
  private final long[] lasts;

  private RankRanges(long[] firsts, long[] lasts) {
    this.firsts = firsts;
    this.lasts = lasts;
  }

  /** One subtree on each row that has both of its ranks. */
  public static Operator<Cells<RankRanges>> of(Operator<Numbers> first, Operator<Numbers> last) {
    return Operator.local(
        "subtree",
        List.of(),
        List.of(first, last),
        Support.within(0),
        frame -> {
          Numbers firsts = frame.get(first);
          Numbers lasts = frame.get(last);
          return new Cells<>(
              frame.scratch().and(firsts.valid(), lasts.valid()),
              row ->
                  new RankRanges(
                      new long[] {firsts.get(row).longValue()},
                      new long[] {lasts.get(row).longValue()}));
        });
  }

  /** Whether the root of one of them is an ancestor of that of another's first. */
  public boolean lieAbove(RankRanges other, boolean orSelf) {
    int before = startingBefore(other.firsts[0] + (orSelf ? 1 : 0));
    return before > 0 && lasts[before - 1] >= other.firsts[0];
  }

  /** Whether one of them is another's first, or lies inside that. */
  public boolean lieWithin(RankRanges other) {
    int next = startingBefore(other.firsts[0]);
    return next < firsts.length && firsts[next] <= other.lasts[0];
  }

  private int startingBefore(long rank) {
    int found = Arrays.binarySearch(firsts, rank);
    return found < 0 ? ~found : found;
  }

  /** Which to keep of two subtrees that nest. */
  public enum Union implements Combiner<RankRanges> {
    OUTERMOST,
    INNERMOST;

    @Override
    public RankRanges combine(RankRanges left, RankRanges right) {
      int most = left.firsts.length + right.firsts.length;
      Heap.expect(2 * (growth(left) + growth(right)));
      long[] firsts = new long[most];
      long[] lasts = new long[most];
      int size = 0;
      for (int inLeft = 0, inRight = 0; inLeft + inRight < most; ) {
        boolean leftFirst =
            inRight == right.firsts.length
                || (inLeft < left.firsts.length && left.firsts[inLeft] <= right.firsts[inRight]);
        RankRanges from = leftFirst ? left : right;
        int at = leftFirst ? inLeft++ : inRight++;
        boolean nests = size > 0 && from.firsts[at] <= lasts[size - 1];
        size += nests ? 0 : 1;
        if (!nests || this == INNERMOST) {
          firsts[size - 1] = from.firsts[at];
          lasts[size - 1] = from.lasts[at];
        }
      }
      return new RankRanges(Arrays.copyOf(firsts, size), Arrays.copyOf(lasts, size));
    }

    @Override
    public String title() {
      return this == OUTERMOST ? "outermost subtrees" : "innermost subtrees";
    }

    @Override
    public boolean grows() {
      return true;
    }

    @Override
    public long growth(RankRanges total) {
      return 2L * Long.BYTES * total.firsts.length;
    }

    @Override
    public void write(RankRanges ranges, DataOutput out) throws IOException {
      Wire.writeLong(out, ranges.firsts.length);
      for (int at = 0; at < ranges.firsts.length; at++) {
        Wire.writeLong(out, ranges.firsts[at]);
        Wire.writeLong(out, ranges.lasts[at] - ranges.firsts[at]);
      }
    }

    @Override
    public RankRanges read(DataInput in) throws IOException {
      int size = Wire.readInt(in);
      Heap.expect(2L * Long.BYTES * size);
      RankRanges ranges = new RankRanges(new long[size], new long[size]);
      for (int at = 0; at < size; at++) {
        ranges.firsts[at] = Wire.readLong(in);
        ranges.lasts[at] = ranges.firsts[at] + Wire.readLong(in);
      }
      return ranges;
    }
  }
}
