package io.spinecut.query.group;

import io.spinecut.tree.bits.Bits;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A stretch with no other key. A group's number is its level's place in the range, so nothing is
 * hashed or sorted.
 */
public final class PlainStretch implements Stretch {
  private final long start;
  private final int span;
  private final long[] present;
  private final GroupTotals[] totals;

  /** The keys are below {@code end}. The signs are as for a {@link GroupTable}. */
  public PlainStretch(long start, long end, int[] signs) {
    this.start = start;
    this.span = Math.toIntExact(end - start);
    this.present = new long[Bits.words(span) + 1];
    this.totals = Arrays.stream(signs).mapToObj(GroupTotals::new).toArray(GroupTotals[]::new);
    for (GroupTotals each : totals) {
      each.makeRoom(span);
    }
  }

  @Override
  public long start() {
    return start;
  }

  @Override
  public long end() {
    return start + span;
  }

  @Override
  public GroupTotals totals(int aggregate) {
    return totals[aggregate];
  }

  /** Writes the group of each of so many keys, which is made if it is new. */
  public void add(long[] keys, int count, int[] groups) {
    for (int at = 0; at < count; at++) {
      groups[at] = (int) (keys[at] - start);
    }
    if (Consecutive.are(groups, count)) {
      Bits.setRange(present, groups[0], groups[0] + count);
      return;
    }
    // Neighbours mostly share a word, and would wait for each other's stores.
    int word = 0;
    long bits = 0;
    for (int at = 0; at < count; at++) {
      if (groups[at] >>> 6 != word) {
        present[word] |= bits;
        word = groups[at] >>> 6;
        bits = 0;
      }
      bits |= 1L << groups[at];
    }
    present[word] |= bits;
  }

  @Override
  public LevelView between(long from, long to) {
    return view(from, to);
  }

  @Override
  public void addTo(GroupTable table, long from, long to) {
    view(from, to).addTo(table);
  }

  private View view(long from, long to) {
    long[] chosen = new long[present.length];
    if (from < to) {
      Bits.setRange(chosen, (int) (from - start), (int) (to - start));
    }
    return new View(Bits.and(chosen, present, chosen, span));
  }

  private final class View extends LevelView {
    private final long[] chosen;
    private final int size;
    private final int first;
    private final boolean hasGap;
    private int @Nullable [] listed;

    View(long[] chosen) {
      super(1, 0, PlainStretch.this, totals);
      this.chosen = chosen;
      this.size = Bits.count(chosen, span);
      this.first = Bits.next(chosen, 0, span);
      this.hasGap = size > 0 && Bits.last(chosen, span) - first + 1 > size;
    }

    @Override
    public int size() {
      return size;
    }

    @Override
    public int[] sorted() {
      if (listed == null) {
        listed = list();
      }
      return listed;
    }

    private int[] list() {
      if (!hasGap) {
        return Consecutive.from(first, size);
      }
      int[] groups = new int[size];
      for (int word = 0, row = 0; row < size; word++) {
        for (long bits = chosen[word]; bits != 0; bits &= bits - 1) {
          groups[row++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        }
      }
      return groups;
    }

    @Override
    int firstIfConsecutive() {
      return hasGap ? -1 : first;
    }

    @Override
    public int groupAt(int row) {
      return row == 0 ? first : super.groupAt(row);
    }

    @Override
    public int value(int key, int group) {
      return group;
    }
  }
}
