package io.spinecut.query.group;

import io.spinecut.query.rows.BucketRun;
import io.spinecut.query.rows.RowBytes;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.memory.Heap;
import java.io.DataOutputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Groups as {@linkplain RowBytes rows}. A <i>number</i> is a byte with a tag in its first five bits
 * and a width less one in the rest, and then that many bytes.
 *
 * <pre>
 * for each key: its payload as a number tagged with its form; or if it is long, its length as
 *   such a number, and its bytes
 * for each total: its written form as a number tagged with its scale
 * if anything follows: each total's wide part, and the group's object
 * </pre>
 */
public final class GroupRows {
  private static final int TAG_SHIFT = 3;

  private GroupRows() {}

  /** A {@link BucketRun} of a table's groups. */
  public static byte[] write(GroupTable table, GroupHashes hashes) {
    KeyList[] values = new KeyList[table.keyCount()];
    Arrays.setAll(values, table::values);
    int[][] ids = new int[values.length][];
    Arrays.setAll(ids, table::valueIds);
    return write(values, ids, table, hashes.buckets());
  }

  /** The n-th row has the n-th of each key's ids, and the totals of a table's n-th group. */
  static byte[] write(KeyList[] values, int[][] ids, GroupTable totals, char[] buckets) {
    Writer writer = new Writer(values, ids, totals, buckets.length);
    return BucketRun.write(buckets, writer.lengths(), writer);
  }

  private static int width(long number) {
    return Long.BYTES - (Long.numberOfLeadingZeros(number | 1) >>> 3);
  }

  private static int put(int tag, long number, byte[] run, int at) {
    int width = width(number);
    run[at] = (byte) (tag << TAG_SHIFT | width - 1);
    Bytes.setLong(run, at + 1, number);
    return at + 1 + width;
  }

  private static int tagAt(byte[] rows, int at) {
    return (rows[at] & 0xFF) >>> TAG_SHIFT;
  }

  private static int widthAt(byte[] rows, int at) {
    return (rows[at] & (1 << TAG_SHIFT) - 1) + 1;
  }

  private static long numberAt(byte[] rows, int at) {
    return Bytes.word(rows, at + 1) & -1L >>> Long.SIZE - Byte.SIZE * widthAt(rows, at);
  }

  private static final class Writer implements BucketRun.Contents {
    private final int size;
    private final KeyList[] values;
    private final int[][] ids;
    private final long[][] totals;
    private final int[] scales;
    private byte[] extras = {};

    /** Where each group's start in those, and where the last end. Null if there are none. */
    private int @Nullable [] extrasAt;

    Writer(KeyList[] values, int[][] ids, GroupTable table, int size) {
      this.size = size;
      this.values = values;
      this.ids = ids;
      totals = new long[table.totalCount()][];
      Arrays.setAll(totals, total -> table.totals(total).written(size));
      scales = new int[totals.length];
      Arrays.setAll(scales, total -> table.totals(total).scale());
      if (table.hasExtras()) {
        int[] starts = new int[size + 1];
        extrasAt = starts;
        extras =
            Wire.encode(out -> {
              for (int group = 0; group < size; group++) {
                table.writeExtras(group, out);
                starts[group + 1] = ((DataOutputStream) out).size();
              }
            });
      }
    }

    int[] lengths() {
      Heap.expect((long) Integer.BYTES * size);
      int[] lengths = new int[size];
      for (int key = 0; key < values.length; key++) {
        KeyList list = values[key];
        for (int group = 0; group < size; group++) {
          int id = ids[key][group];
          lengths[group] +=
              1
                  + (list.isLong(id)
                      ? width(list.length(id)) + list.length(id)
                      : width(list.payload(id)));
        }
      }
      for (long[] column : totals) {
        for (int group = 0; group < size; group++) {
          lengths[group] += 1 + width(column[group]);
        }
      }
      for (int group = 0; extrasAt != null && group < size; group++) {
        lengths[group] += extrasAt[group + 1] - extrasAt[group];
      }
      return lengths;
    }

    @Override
    public void write(int group, byte[] run, int start) {
      int at = start;
      for (int key = 0; key < values.length; key++) {
        KeyList list = values[key];
        int id = ids[key][group];
        if (list.isLong(id)) {
          at = list.copy(id, run, put(list.form(id), list.length(id), run, at));
        } else {
          at = put(list.form(id), list.payload(id), run, at);
        }
      }
      for (int total = 0; total < totals.length; total++) {
        at = put(scales[total], totals[total][group], run, at);
      }
      if (extrasAt != null) {
        System.arraycopy(extras, extrasAt[group], run, at, extrasAt[group + 1] - extrasAt[group]);
      }
    }
  }

  /** Some rows, of which it reads one field after another. */
  static final class Block {
    final KeyList[] keys;

    /** For each row, where its next field is, and where it ends. */
    private final int[] places;

    private final int[] ends;
    private byte[] rows = {};

    /** It takes up to so many rows. */
    Block(int keyCount, int capacity) {
      Heap.expect((8 + 16L * keyCount) * capacity);
      keys = new KeyList[keyCount];
      Arrays.setAll(keys, _ -> new KeyList());
      places = new int[capacity];
      ends = new int[capacity];
    }

    /** Takes the rows from a place on, reads their keys, and returns where they end. */
    int load(byte[] bytes, int from, int end) {
      rows = bytes;
      int count = 0;
      int at = from;
      for (; count < places.length && at < end; count++) {
        places[count] = RowBytes.content(bytes, at);
        at = RowBytes.next(bytes, at);
        ends[count] = at;
      }
      for (KeyList key : keys) {
        readKey(count, key);
      }
      return at;
    }

    private void readKey(int count, KeyList into) {
      into.view(rows, count);
      for (int row = 0; row < count; row++) {
        int at = places[row];
        int form = tagAt(rows, at);
        long number = numberAt(rows, at);
        at += 1 + widthAt(rows, at);
        if (form >= KeyList.LONG_NUMBER) {
          into.set(row, form, at, (int) number);
          at += (int) number;
        } else {
          into.set(row, form, number);
        }
        places[row] = at;
      }
    }

    /** Adds the n-th row's next total to that of the n-th of the groups. */
    void addTotal(int[] groups, GroupTotals into) {
      for (int row = 0; row < groups.length; row++) {
        int at = places[row];
        into.addWritten(groups[row], numberAt(rows, at), tagAt(rows, at));
        places[row] = at + 1 + widthAt(rows, at);
      }
    }

    private void addExtras(int[] groups, GroupTable into) {
      Wire.Cursor extras = new Wire.Cursor(rows);
      for (int row = 0; row < groups.length; row++) {
        if (places[row] < ends[row]) {
          into.addExtras(groups[row], extras.at(places[row], ends[row] - places[row]));
        }
      }
    }
  }

  /** Adds groups to a table, from the rows of tables like it. */
  public static final class Reader implements RowBytes.Receiver {
    private static final int BLOCK = 256;

    private final GroupTable table;
    private final Block block;

    public Reader(GroupTable table) {
      this.table = table;
      block = new Block(table.keyCount(), BLOCK);
    }

    @Override
    public void add(byte[] rows, int length) {
      for (int at = 0; at < length; ) {
        at = block.load(rows, at, length);
        int[] groups = table.add(block.keys);
        for (int total = 0; total < table.totalCount(); total++) {
          block.addTotal(groups, table.totals(total));
        }
        block.addExtras(groups, table);
      }
    }
  }
}
