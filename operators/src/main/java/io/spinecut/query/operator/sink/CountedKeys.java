package io.spinecut.query.operator.sink;

import io.spinecut.query.exchange.ByPartition;
import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.HotKeys;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import java.util.Arrays;
import java.util.List;

/** Finds every key that at least so many of a side's rows have, by counting all keys. */
final class CountedKeys extends KeySlices.Finder implements ByPartition {
  private final Counts counts;
  private final long fewest;

  CountedKeys(Operator<long[]> rows, JoinKey key, long fewest) {
    this(new Counts(rows, key), fewest);
  }

  private CountedKeys(Counts counts, long fewest) {
    super("common keys", List.of(fewest), List.of(counts), 1);
    this.counts = counts;
    this.fewest = fewest;
  }

  @Override
  public List<Partitioned> tables() {
    return List.of(counts);
  }

  @Override
  public HotKeys start() {
    return new HotKeys(Integer.MAX_VALUE);
  }

  @Override
  public HotKeys collect(HotKeys hot, Frame frame) {
    hot.add(frame.get(counts), fewest);
    return hot;
  }

  private static final class Counts extends Partitioned {
    private final Operator<long[]> mask;
    private final JoinKey key;

    Counts(Operator<long[]> mask, JoinKey key) {
      super("rows by key", key.forms(), key.inputsWith(mask));
      this.mask = mask;
      this.key = key;
    }

    @Override
    public boolean takesAnyOrder() {
      return true;
    }

    @Override
    public Support support() {
      return Support.within(0);
    }

    @Override
    public GroupTable start() {
      return new GroupTable(key.width(), new int[] {0});
    }

    @Override
    public GroupTable collect(GroupTable table, Frame frame) {
      long[] rows = frame.among(frame.real(), mask);
      if (!frame.scratch().isEmpty(rows)) {
        JoinKey.Entries own = key.read(frame, rows, List.of());
        int[] groups = table.add(own.count(), own.keys());
        int[] ones = new int[own.count()];
        Arrays.fill(ones, 1);
        table.totals(0).addCounts(ones, Arrays.copyOf(groups, ones.length));
      }
      return table;
    }
  }
}
