package io.spinecut.query.group;

import io.spinecut.tree.memory.Heap;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which groups of two tables have the same keys. It takes time and memory for the groups, and not
 * for their pairs, and holds on to neither table.
 */
public final class Matches {
  /** For each left group, the number of its keys, or {@link GroupTable#ABSENT}. */
  private final int[] keyOfLeft;

  private final int[] keyOfRight;
  private final int[] leftCounts;

  /** Where each key's right groups start in {@link Order#rights}. */
  private final int[] starts;

  private @Nullable Order order;

  /** The groups that have a match: the left ones in order, and the right ones so by key. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Order(int[] lefts, int[] rights) {}

  /** Takes the groups of so many pairs. The arrays are good until it returns. */
  @FunctionalInterface
  public interface Receiver {
    void accept(int[] lefts, int[] rights, int count);
  }

  /**
   * A table, and the range of its keys that are matched.
   *
   * @param isCopy tells, of the number in a key before those, that its groups are there under
   *     others too
   */
  public record Side(GroupTable table, int firstKey, int endKey, IntPredicate isCopy) {
    private GroupTable.KeyReader keys() {
      return (key, into) -> table.allKeys().read(firstKey + key, into);
    }
  }

  public Matches(Side left, Side right) {
    Heap.expect(16L * (left.table.size() + right.table.size()));
    int keyCount;
    if (right.endKey - right.firstKey == 1) {
      keyCount = right.table.values(right.firstKey).size();
      keyOfRight = right.table.valueIds(right.firstKey);
      keyOfLeft = left.table.valueIds(left.firstKey);
      int[] found = right.table.findValues(right.firstKey, left.table.values(left.firstKey));
      for (int group = 0; group < keyOfLeft.length; group++) {
        keyOfLeft[group] = found[keyOfLeft[group]];
      }
    } else {
      GroupTable keys = new GroupTable(right.endKey - right.firstKey, new int[0]);
      keyOfRight = Arrays.copyOf(keys.add(right.table.size(), right.keys()), right.table.size());
      keyOfLeft = Arrays.copyOf(keys.find(left.table.size(), left.keys()), left.table.size());
      keyCount = keys.size();
    }
    keepOneCopy(left, keyOfLeft, keyCount);
    keepOneCopy(right, keyOfRight, keyCount);
    leftCounts = new int[keyCount];
    starts = new int[keyCount + 1];
    for (int key : keyOfLeft) {
      if (key != GroupTable.ABSENT) {
        leftCounts[key]++;
      }
    }
    for (int key : keyOfRight) {
      if (key != GroupTable.ABSENT) {
        starts[key + 1] += Integer.signum(leftCounts[key]);
      }
    }
    for (int key = 0; key < leftCounts.length; key++) {
      starts[key + 1] += starts[key];
    }
  }

  /** Leaves each key only the copies with the highest number. */
  private static void keepOneCopy(Side side, int[] keys, int keyCount) {
    KeyList numbers = side.table.values(0);
    int[] copies = new int[side.firstKey == 0 ? 0 : numbers.size()];
    Arrays.setAll(
        copies,
        id -> side.isCopy.test((int) numbers.unscaled(id)) ? (int) numbers.unscaled(id) : 0);
    if (Arrays.stream(copies).allMatch(copy -> copy == 0)) {
      return;
    }
    int[] ids = side.table.valueIds(0);
    int[] kept = new int[keyCount];
    for (int group = 0; group < keys.length; group++) {
      if (keys[group] != GroupTable.ABSENT) {
        kept[keys[group]] = Math.max(kept[keys[group]], copies[ids[group]]);
      }
    }
    for (int group = 0; group < keys.length; group++) {
      if (keys[group] != GroupTable.ABSENT && copies[ids[group]] != kept[keys[group]]) {
        keys[group] = GroupTable.ABSENT;
      }
    }
  }

  public long pairs() {
    long pairs = 0;
    for (int key = 0; key < leftCounts.length; key++) {
      pairs += (long) leftCounts[key] * (starts[key + 1] - starts[key]);
    }
    return pairs;
  }

  /** In how many pairs a group is, which is in some. */
  public int pairsOf(boolean isLeft, int group) {
    return isLeft
        ? starts[keyOfLeft[group] + 1] - starts[keyOfLeft[group]]
        : leftCounts[keyOfRight[group]];
  }

  /**
   * Hands over all pairs, at most so many at a time, by their left group and then their right one.
   * Each function puts some groups of its side in order, always in the same way.
   */
  public void forEach(
      UnaryOperator<int[]> sortLeft, UnaryOperator<int[]> sortRight, int most, Receiver receiver) {
    if (order == null) {
      order =
          new Order(
              sortLeft.apply(matched(keyOfLeft)), byKey(sortRight.apply(matched(keyOfRight))));
    }
    int[] lefts = new int[(int) Math.min(most, pairs())];
    int[] rights = new int[lefts.length];
    int count = 0;
    for (int left : order.lefts) {
      for (int at = starts[keyOfLeft[left]], end = starts[keyOfLeft[left] + 1]; at < end; at++) {
        lefts[count] = left;
        rights[count++] = order.rights[at];
        if (count == lefts.length) {
          receiver.accept(lefts, rights, count);
          count = 0;
        }
      }
    }
    if (count > 0) {
      receiver.accept(lefts, rights, count);
    }
  }

  private int[] matched(int[] keys) {
    int[] groups = new int[keys.length];
    int count = 0;
    for (int group = 0; group < keys.length; group++) {
      if (keys[group] != GroupTable.ABSENT && leftCounts[keys[group]] > 0) {
        groups[count++] = group;
      }
    }
    return Arrays.copyOf(groups, count);
  }

  private int[] byKey(int[] rights) {
    int[] next = starts.clone();
    int[] placed = new int[rights.length];
    for (int right : rights) {
      placed[next[keyOfRight[right]]++] = right;
    }
    return placed;
  }

  /** Adds to a table without totals the keys of one that another lacks. */
  public static void addUnmatched(GroupTable own, GroupTable other, GroupTable into) {
    int[] found = other.find(own.size(), own.allKeys());
    int[] lacking =
        IntStream.range(0, own.size()).filter(it -> found[it] == GroupTable.ABSENT).toArray();
    var _ = into.add(lacking.length, own.keysOf(lacking));
  }

  /** Null unless the key has only short whole numbers, as positions are. */
  private static int @Nullable [] byWholeNumber(GroupTable table, int key, int[] groups) {
    KeyList values = table.values(key);
    Heap.expect(12L * groups.length);
    long[] numbers = new long[groups.length];
    for (int at = 0; at < groups.length; at++) {
      int id = table.value(key, groups[at]);
      if (values.form(id) != KeyList.SHORT_NUMBER || values.scale(id) != 0) {
        return null;
      }
      numbers[at] = values.unscaled(id) ^ Long.MIN_VALUE;
    }
    int[] sorted = groups.clone();
    RadixSort.sort(numbers, sorted, 0, sorted.length);
    return sorted;
  }

  /** Some groups in the order of some of their keys, in which no two of them are equal. */
  public static int[] sortedBy(GroupTable table, int[] keys, int[] groups) {
    if (keys.length == 1 && byWholeNumber(table, keys[0], groups) instanceof int[] sorted) {
      return sorted;
    }
    GroupTable own = new GroupTable(keys.length, new int[0]);
    GroupTable.KeyReader all = table.keysOf(groups);
    int[] numbers = own.add(groups.length, (key, into) -> all.read(keys[key], into));
    int[] byNumber = new int[groups.length];
    for (int at = 0; at < groups.length; at++) {
      byNumber[numbers[at]] = groups[at];
    }
    int[] sorted = new int[groups.length];
    int[] order = own.sorted();
    Arrays.setAll(sorted, at -> byNumber[order[at]]);
    return sorted;
  }
}
