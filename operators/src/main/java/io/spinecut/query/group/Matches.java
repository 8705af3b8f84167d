package io.spinecut.query.group;

import io.spinecut.tree.memory.Heap;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Which groups of two tables have the same first keys. It takes time and memory for the groups, and
 * not for their pairs, and holds on to neither table.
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

  public Matches(GroupTable left, GroupTable right, int keyCount) {
    Heap.expect(16L * (left.size() + right.size()));
    GroupTable keys = new GroupTable(keyCount, new int[0]);
    keyOfRight = Arrays.copyOf(keys.add(right.size(), right.allKeys()), right.size());
    keyOfLeft = Arrays.copyOf(keys.find(left.size(), left.allKeys()), left.size());
    leftCounts = new int[keys.size()];
    starts = new int[keys.size() + 1];
    for (int key : keyOfLeft) {
      if (key != GroupTable.ABSENT) {
        leftCounts[key]++;
      }
    }
    for (int key : keyOfRight) {
      starts[key + 1] += Integer.signum(leftCounts[key]);
    }
    for (int key = 0; key < leftCounts.length; key++) {
      starts[key + 1] += starts[key];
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

  /** Some groups in the order of some of their keys, in which no two of them are equal. */
  public static int[] sortedBy(GroupTable table, int[] keys, int[] groups) {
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
