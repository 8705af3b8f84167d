package io.spinecut.query.group;

import io.spinecut.query.physical.Codec;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A total for each group that is no number, such as a set or the least of some strings. */
public final class GroupObjects<V> {
  /** About what a total takes, unless that is known. */
  private static final int FOOTPRINT = 200;

  private final int footprint;

  private final BinaryOperator<V> combine;
  private final Codec<V> codec;
  private final ToLongFunction<V> growth;
  private final List<@Nullable V> totals = new ArrayList<>();
  private long grownBytes;

  /** A total's growth is the heap that it takes beyond {@link #FOOTPRINT}. */
  public GroupObjects(BinaryOperator<V> combine, Codec<V> codec, ToLongFunction<V> growth) {
    this(FOOTPRINT, combine, codec, growth);
  }

  GroupObjects(int footprint, BinaryOperator<V> combine, Codec<V> codec, ToLongFunction<V> growth) {
    this.footprint = footprint;
    this.combine = combine;
    this.codec = codec;
    this.growth = growth;
  }

  /** Empty, and for values that are all equal within a group. */
  GroupObjects<V> keepingAny() {
    return new GroupObjects<>((any, _) -> any, codec, growth);
  }

  /** Null for a group that has none, or is {@linkplain GroupTable#ABSENT absent}. */
  public @Nullable V get(int group) {
    return group >= 0 && group < totals.size() ? totals.get(group) : null;
  }

  /** Adds the n-th value, if there is one, to the n-th of the groups. */
  public void add(int[] groups, int count, IntFunction<? extends @Nullable V> values) {
    for (int at = 0; at < count; at++) {
      add(groups[at], values.apply(at));
    }
  }

  void add(int group, @Nullable V value) {
    if (value == null) {
      return;
    }
    while (totals.size() <= group) {
      Heap.expect(footprint);
      totals.add(null);
    }
    V total = totals.get(group);
    grownBytes -= total == null ? 0 : growth.applyAsLong(total);
    V next = total == null ? value : combine.apply(total, value);
    grownBytes += growth.applyAsLong(next);
    totals.set(group, next);
  }

  void clear() {
    totals.clear();
    grownBytes = 0;
  }

  /** For totals that have been changed in place. */
  void noteGrowth(long bytes) {
    grownBytes += bytes;
  }

  /** About what the totals of so many groups take. */
  long footprint(int groups) {
    return (long) footprint * groups + grownBytes;
  }

  void write(int group, DataOutput out) throws IOException {
    V total = get(group);
    out.writeBoolean(total != null);
    if (total != null) {
      codec.write(total, out);
    }
  }

  void read(int group, DataInput in) throws IOException {
    add(group, in.readBoolean() ? codec.read(in) : null);
  }
}
