package io.spinecut.query.group;

import io.spinecut.query.rows.BucketRun;
import io.spinecut.query.rows.RowBlock;
import io.spinecut.query.rows.RowColumn;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Groups as a {@link RowBlock}. It has a column for each key, and one for each total, tagged with
 * its scale. If some group has a total that is no long, a last one has those as bytes.
 */
public final class GroupRows {
  private GroupRows() {}

  /** A {@link BucketRun} of a table's groups. */
  public static byte[] write(GroupTable table, GroupHashes hashes) {
    return write(table, hashes, new byte[0]);
  }

  /** The same, at the start of an array if that has room. */
  public static byte[] write(GroupTable table, GroupHashes hashes, byte[] room) {
    List<RowColumn> keys = keyColumns(table, hashes.valueIds());
    return BucketRun.write(block(table.size(), hashes.buckets(), keys, table), room);
  }

  private static List<RowColumn> keyColumns(GroupTable table, int[][] ids) {
    if (table.keyCount() == 1) {
      return List.of(table.values(0).column());
    }
    List<RowColumn> keys = new ArrayList<>();
    for (int key = 0; key < ids.length; key++) {
      keys.add(table.values(key).column().codedBy(ids[key]));
    }
    return List.copyOf(keys);
  }

  /** The n-th of so many rows has the n-th keys, and the totals of a table's n-th group. */
  static RowBlock block(int rows, long[] buckets, List<RowColumn> keys, GroupTable totals) {
    List<RowColumn> fields = new ArrayList<>(keys);
    for (int at = 0; at < totals.totalCount(); at++) {
      GroupTotals total = totals.totals(at);
      fields.add(RowColumn.ofNumbers(total.scale(), total.written(rows), rows));
    }
    if (totals.hasExtras()) {
      fields.add(extras(totals, rows));
    }
    return new RowBlock(rows, buckets, fields);
  }

  private static RowColumn extras(GroupTable table, int rows) {
    Heap.expect((long) Long.BYTES * rows);
    long[] words = new long[rows];
    byte[] bytes =
        Wire.encode(out -> {
          for (int group = 0; group < rows; group++) {
            int start = out.size();
            table.writeExtras(group, out);
            words[group] = RowColumn.wordOf(out.size() - start);
          }
        });
    return new RowColumn(0, words, rows, bytes, bytes.length);
  }

  static GroupTable.KeyReader keysOf(RowBlock block) {
    return (key, into) -> {
      RowColumn column = block.fields().get(key);
      into.addAll(column);
      return column.places(block.rows());
    };
  }

  /** Adds to a table the rows of tables like it. */
  public static RowBlock.Receiver into(GroupTable table) {
    return block -> {
      var _ = add(block, table);
    };
  }

  /** Returns each row's group. */
  private static int[] add(RowBlock block, GroupTable table) {
    List<RowColumn> fields = block.fields();
    int[] groups =
        table.keyCount() == 1
            ? table.addValues(into -> into.addAll(fields.getFirst()))
            : table.add(block.rows(), keysOf(block));
    for (int total = 0; total < table.totalCount(); total++) {
      RowColumn column = fields.get(table.keyCount() + total);
      table.totals(total).addWritten(groups, column.words(), column.tag());
    }
    if (fields.size() > table.keyCount() + table.totalCount()) {
      long[] words = fields.getLast().words();
      Wire.Cursor extras = new Wire.Cursor(fields.getLast().bytes());
      for (int row = 0, start = 0; row < groups.length; row++) {
        int length = RowColumn.lengthOf(words[row]);
        table.addExtras(groups[row], extras.at(start, length));
        start += length;
      }
    }
    return groups;
  }

  /**
   * Makes one row of all that have the same keys. They keep their buckets, and so aren't hashed.
   */
  public static final class Combiner implements RowBlock.Receiver {
    private final GroupTable table;
    private final boolean withBuckets;
    private long[] buckets = {};

    /** The table is empty. */
    public Combiner(GroupTable table, boolean withBuckets) {
      this.table = table;
      this.withBuckets = withBuckets;
    }

    @Override
    public void add(RowBlock block) {
      int[] groups = GroupRows.add(block, table);
      if (withBuckets) {
        long[] own = reserve(2 * table.size());
        long[] given = block.buckets();
        for (int row = 0; row < groups.length; row++) {
          own[groups[row]] = given[row];
        }
      }
    }

    private long[] reserve(int capacity) {
      if (buckets.length < table.size()) {
        Heap.expect((long) Long.BYTES * capacity);
        buckets = Arrays.copyOf(buckets, capacity);
      }
      return buckets;
    }

    /** Those rows, in any order. They last until the table changes. */
    public RowBlock finish() {
      return block(table.size(), reserve(table.size()), keyColumns(table, table.valueIds()), table);
    }
  }
}
