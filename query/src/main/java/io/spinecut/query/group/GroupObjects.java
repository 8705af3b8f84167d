package io.spinecut.query.group;

import io.spinecut.query.plan.Codec;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;

/** One total for each group that is no number, such as a set or the least of some strings. */
public final class GroupObjects<V> {
  /** About what a total takes. */
  static final int FOOTPRINT = 200;

  private final BinaryOperator<V> combine;
  private final Codec<V> codec;
  private final List<V> totals = new ArrayList<>();

  public GroupObjects(BinaryOperator<V> combine, Codec<V> codec) {
    this.combine = combine;
    this.codec = codec;
  }

  public V get(int group) {
    return totals.get(group);
  }

  /** Adds the n-th value to the n-th of the groups. Every new group must get one. */
  public void add(int[] groups, int count, IntFunction<V> values) {
    int known = totals.size();
    for (int at = 0; at < count; at++) {
      while (totals.size() <= groups[at]) {
        totals.add(null);
      }
      V value = values.apply(at);
      V total = totals.get(groups[at]);
      totals.set(groups[at], total == null ? value : combine.apply(total, value));
    }
    Heap.expect((long) FOOTPRINT * (totals.size() - known));
  }

  void write(int group, DataOutput out) throws IOException {
    codec.write(totals.get(group), out);
  }

  void add(int group, DataInput in) throws IOException {
    V value = codec.read(in);
    add(new int[] {group}, 1, _ -> value);
  }
}
