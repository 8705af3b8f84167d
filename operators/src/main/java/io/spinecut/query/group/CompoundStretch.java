package io.spinecut.query.group;

import io.spinecut.tree.memory.Heap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stretch with further keys. Each of those numbers its own values, which are mostly few. The rows
 * are then counted into the order of all keys, so no group is hashed, and none is compared.
 */
public final class CompoundStretch implements Stretch {
  /**
   * Some rows of the tile.
   *
   * @param keys reads all their keys but the level
   * @param groups gets the group of each
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Rows(int count, long[] levels, GroupTable.KeyReader keys, int[] groups) {}

  private final long start;
  private final int span;
  private final int level;

  /** By key, its distinct values. The level's are not used. */
  private final GroupTable[] distinct;

  /** By key and group, the number of its value. Groups are numbered in the order of their keys. */
  private final int[][] ids;

  /** By place in the range, how many groups have a lower level. */
  private final int[] below;

  private final GroupTotals[] totals;

  /** {@code level} says which of the keys that is. The signs are as for a {@link GroupTable}. */
  public CompoundStretch(
      long start, long end, int keyCount, int level, int[] signs, List<Rows> parts) {
    this.start = start;
    this.span = Math.toIntExact(end - start);
    this.level = level;
    distinct = new GroupTable[keyCount];
    Arrays.setAll(distinct, _ -> new GroupTable(1, new int[0]));
    int count = parts.stream().mapToInt(Rows::count).sum();
    int[][] ofRows = new int[keyCount][];
    Arrays.setAll(ofRows, key -> read(key, parts, count));
    // With a row for each level, in order, only the keys before the level can reorder the rows.
    boolean isChain = count == span && Consecutive.are(ofRows[level], count);
    Heap.expect((long) Integer.BYTES * count);
    int[] order = Consecutive.from(0, count);
    for (int key = (isChain ? level : keyCount) - 1; key >= 0; key--) {
      order = sortBy(key, ofRows[key], order);
    }
    boolean isInOrder = isChain && level == 0;
    int[] groupOf = isInOrder ? order : ints(count);
    int size = isInOrder ? count : number(ofRows, order, groupOf);
    ids = isInOrder ? ofRows : byGroup(ofRows, groupOf, size);
    below = isChain ? Consecutive.from(0, span + 1) : countBelow(ids[level], span);
    int first = 0;
    for (Rows part : parts) {
      System.arraycopy(groupOf, first, part.groups, 0, part.count);
      first += part.count;
    }
    totals = Arrays.stream(signs).mapToObj(GroupTotals::new).toArray(GroupTotals[]::new);
    for (GroupTotals each : totals) {
      each.makeRoom(size);
    }
  }

  private static int[][] byGroup(int[][] ofRows, int[] groupOf, int size) {
    int[][] ofGroups = new int[ofRows.length][];
    for (int key = 0; key < ofRows.length; key++) {
      ofGroups[key] = ints(size);
      for (int row = 0; row < groupOf.length; row++) {
        ofGroups[key][groupOf[row]] = ofRows[key][row];
      }
    }
    return ofGroups;
  }

  private static int[] ints(int length) {
    Heap.expect((long) Integer.BYTES * length);
    return new int[length];
  }

  /** The number of each row's value. */
  private int[] read(int key, List<Rows> parts, int count) {
    int[] values = ints(count);
    int first = 0;
    for (Rows part : parts) {
      if (key == level) {
        for (int row = 0; row < part.count; row++) {
          values[first + row] = (int) (part.levels[row] - start);
        }
      } else {
        int[] own = distinct[key].add(part.count, (_, into) -> part.keys.read(key, into));
        System.arraycopy(own, 0, values, first, part.count);
      }
      first += part.count;
    }
    return values;
  }

  /** Rows that tie stay in their order. */
  private int[] sortBy(int key, int[] values, int[] order) {
    int[] next;
    if (key == level) {
      next = countBelow(values, span);
    } else if (distinct[key].size() == 1) {
      return order;
    } else {
      int[] lower = countBelow(values, distinct[key].size());
      next = ints(distinct[key].size());
      int first = 0;
      for (int id : distinct[key].sorted()) {
        next[id] = first;
        first += lower[id + 1] - lower[id];
      }
    }
    int[] sorted = ints(order.length);
    for (int row : order) {
      sorted[next[values[row]]++] = row;
    }
    return sorted;
  }

  /** For each number up to and with a bound that none reaches, how many of some are less. */
  private static int[] countBelow(int[] numbers, int bound) {
    int[] counts = ints(bound + 1);
    for (int number : numbers) {
      counts[number + 1]++;
    }
    for (int at = 0; at < bound; at++) {
      counts[at + 1] += counts[at];
    }
    return counts;
  }

  /** Writes each row's group, and returns how many there are. */
  private static int number(int[][] values, int[] order, int[] groupOf) {
    int group = 0;
    for (int at = 1; at < order.length; at++) {
      int differences = 0;
      for (int[] ofKey : values) {
        differences |= ofKey[order[at]] ^ ofKey[order[at - 1]];
      }
      group += differences == 0 ? 0 : 1;
      groupOf[order[at]] = group;
    }
    return order.length == 0 ? 0 : group + 1;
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

  /** About how many bytes of heap its groups take. */
  public long footprint() {
    long each = (long) Integer.BYTES * ids.length + (long) Long.BYTES * totals.length;
    return each * below[span] + Arrays.stream(distinct).mapToLong(GroupTable::footprint).sum();
  }

  @Override
  public LevelView between(long from, long to) {
    return new View(from, to);
  }

  @Override
  public void addTo(GroupTable table, long from, long to) {
    new View(from, to).addTo(table);
  }

  private final class View extends LevelView {
    private final int from;
    private final int to;
    private int @Nullable [] listed;

    View(long from, long to) {
      super(ids.length, level, CompoundStretch.this, totals);
      this.from = (int) (from - start);
      this.to = (int) (to - start);
    }

    @Override
    public int size() {
      return below[to] - below[from];
    }

    @Override
    public int[] sorted() {
      if (listed == null) {
        listed = ints(size());
        int[] places = ids[level];
        for (int group = level == 0 ? below[from] : 0, row = 0; row < listed.length; group++) {
          listed[row] = group;
          row += places[group] >= from && places[group] < to ? 1 : 0;
        }
      }
      return listed;
    }

    @Override
    int firstIfConsecutive() {
      return level == 0 ? below[from] : -1;
    }

    @Override
    public int value(int key, int group) {
      return ids[key][group];
    }

    @Override
    public KeyList values(int key) {
      return key == level ? super.values(key) : distinct[key].values(0);
    }
  }
}
