package io.spinecut.query.operator.sink;

import io.spinecut.query.exchange.ByPartition;
import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.HotKeys;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Finds every key that at least so many of a side's rows have, by counting all keys, or whose rows
 * weigh as much.
 */
final class CountedKeys extends KeySlices.Finder implements ByPartition {
  /** A row weighs one more for every so many bytes that it carries. */
  private static final int ROW_BYTES = 1_024;

  private static final int ROWS = 0;
  private static final int WEIGHT = 1;

  private final Counts counts;
  private final long fewest;
  private final int total;

  CountedKeys(Operator<long[]> rows, JoinKey key, long fewest) {
    this(new Counts(rows, key), fewest, ROWS);
  }

  private CountedKeys(Counts counts, long fewest, int total) {
    super("common keys", List.of(fewest, total), List.of(counts), 1);
    this.total = total;
    this.counts = counts;
    this.fewest = fewest;
  }

  @Override
  KeySlices.Finder byWeight() {
    return new CountedKeys(counts, fewest, WEIGHT);
  }

  void weigh(Field.StringCase text) {
    counts.weigh(text);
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
    hot.add(frame.get(counts), total, fewest);
    return hot;
  }

  private static final class Counts extends Partitioned {
    private final Operator<long[]> mask;
    private final JoinKey key;
    private final List<Field.StringCase> carried = new ArrayList<>();

    Counts(Operator<long[]> mask, JoinKey key) {
      super("rows by key", key.forms(), key.inputsWith(mask));
      this.mask = mask;
      this.key = key;
    }

    void weigh(Field.StringCase text) {
      if (!carried.contains(text)) {
        carried.add(text);
        alsoCollect(carried.size(), text.when());
        alsoCollect(carried.size(), text.column());
      }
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
      return new GroupTable(key.width(), new int[] {0, 0});
    }

    @Override
    public GroupTable collect(GroupTable table, Frame frame) {
      long[] rows = frame.among(frame.real(), mask);
      if (!frame.scratch().isEmpty(rows)) {
        JoinKey.Entries own = key.read(frame, rows, List.of());
        int[] groups = table.add(own.count(), own.keys());
        int[] found = Arrays.copyOf(groups, own.count());
        table.totals(ROWS).addCounts(weights(frame, own, List.of()), found);
        table.totals(WEIGHT).addCounts(weights(frame, own, carried), found);
      }
      return table;
    }

    private static int[] weights(
        Frame frame, JoinKey.Entries entries, List<Field.StringCase> texts) {
      int[] weights = new int[entries.count()];
      Arrays.fill(weights, 1);
      Slice value = new Slice();
      for (Field.StringCase text : texts) {
        long[] present = frame.get(text.when());
        for (int at = 0; at < weights.length; at++) {
          if (Bits.get(present, entries.rows()[at])) {
            frame.get(text.column()).read(entries.rows()[at], value);
            weights[at] += value.length() / ROW_BYTES;
          }
        }
      }
      return weights;
    }
  }
}
