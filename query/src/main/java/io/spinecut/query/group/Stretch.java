package io.spinecut.query.group;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.model.Answer;
import io.spinecut.tree.bits.Bits;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Groups whose one key is a whole number in a short range. A group's number is its key's place in
 * the range, so nothing is hashed or sorted.
 */
public final class Stretch {
  private final long start;
  private final int span;
  private final long[] present;
  private final GroupTotals[] totals;

  /** The keys are below {@code end}. The signs are as for a {@link GroupTable}. */
  public Stretch(long start, long end, int[] signs) {
    this.start = start;
    this.span = Math.toIntExact(end - start);
    this.present = new long[Bits.words(span) + 1];
    this.totals = Arrays.stream(signs).mapToObj(GroupTotals::new).toArray(GroupTotals[]::new);
    for (GroupTotals each : totals) {
      each.makeRoom(span);
    }
  }

  public long start() {
    return start;
  }

  public long end() {
    return start + span;
  }

  public GroupTotals totals(int aggregate) {
    return totals[aggregate];
  }

  /** Writes the group of each of so many keys, which is made if it is new. */
  public void add(long[] keys, int count, int[] groups) {
    for (int at = 0; at < count; at++) {
      int group = (int) (keys[at] - start);
      groups[at] = group;
      Bits.set(present, group);
    }
  }

  /** A finished table of the groups from one key up to another. It shares their totals. */
  public GroupTable between(long from, long to) {
    long[] chosen = new long[present.length];
    if (from < to) {
      Bits.setRange(chosen, (int) (from - start), (int) (to - start));
    }
    return new View(Bits.and(chosen, present, chosen, span));
  }

  /** Adds those groups to another table. */
  public void addTo(GroupTable table, long from, long to) {
    int[] own = between(from, to).sorted();
    int[] groups =
        table.addValues(into -> Arrays.stream(own).forEach(it -> into.addNumber(start + it, 0)));
    for (int aggregate = 0; aggregate < totals.length; aggregate++) {
      for (int at = 0; at < own.length; at++) {
        table.totals(aggregate).add(groups[at], totals[aggregate], own[at]);
      }
    }
  }

  /** Good only as rows, which are the {@link #sorted} groups. */
  private final class View extends GroupTable {
    private final long[] chosen;
    private final int size;
    private int @Nullable [] listed;
    private @Nullable KeyList keys;

    View(long[] chosen) {
      super(new KeyIndex[1], new KeyIndex[0], totals);
      this.chosen = chosen;
      this.size = Bits.count(chosen, span);
    }

    @Override
    public int size() {
      return size;
    }

    @Override
    public int[] sorted() {
      if (listed == null) {
        listed = new int[size];
        int group = Bits.next(chosen, 0, span);
        boolean hasNoGap = size == 0 || Bits.last(chosen, span) - group + 1 == size;
        for (int row = 0; row < size; row++) {
          listed[row] = group;
          group = hasNoGap ? group + 1 : Bits.next(chosen, group + 1, span);
        }
      }
      return listed;
    }

    @Override
    public KeyList values(int key) {
      if (keys == null) {
        keys = new KeyList();
        keys.expect(span);
        for (int group = 0; group < span; group++) {
          keys.addNumber(start + group, 0);
        }
      }
      return keys;
    }

    @Override
    public long[] keyIs(int key, Answer.Type type, Scratch scratch) {
      return type == Answer.Type.NUMBER ? scratch.all() : scratch.none();
    }

    @Override
    public Numbers keyNumbers(int key, Scratch scratch) {
      int[] groups = sorted();
      long[] numbers = scratch.longs();
      for (int row = 0; row < size; row++) {
        numbers[row] = start + groups[row];
      }
      return Narrow.of(scratch, scratch.all(), numbers, 0, Math.abs(start) + span);
    }
  }
}
