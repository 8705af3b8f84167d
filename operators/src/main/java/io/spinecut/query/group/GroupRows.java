package io.spinecut.query.group;

import io.spinecut.query.rows.BucketRun;
import io.spinecut.query.rows.FewBytes;
import io.spinecut.query.rows.RowBytes;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.memory.Heap;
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
    return write(table, hashes, new byte[0]);
  }

  /** The same, at the start of an array if that has room. */
  public static byte[] write(GroupTable table, GroupHashes hashes, byte[] room) {
    Writer writer = new Writer(valuesOf(table), hashes.valueIds(), table, table.size());
    return BucketRun.write(hashes.buckets(), writer.lengths(), writer, room);
  }

  private static KeyList[] valuesOf(GroupTable table) {
    KeyList[] values = new KeyList[table.keyCount()];
    Arrays.setAll(values, table::values);
    return values;
  }

  /** The n-th row has the n-th of each key's ids, and the totals of a table's n-th group. */
  static byte[] write(KeyList[] values, int[][] ids, GroupTable totals, char[] buckets) {
    Writer writer = new Writer(values, ids, totals, buckets.length);
    return BucketRun.write(buckets, writer.lengths(), writer);
  }

  private static int width(long number) {
    return Long.BYTES - (Long.numberOfLeadingZeros(number | 1) >>> 3);
  }

  /** It spoils what follows the number, and returns where that starts. */
  private static int put(int tag, long number, byte[] run, int at) {
    int width = width(number);
    run[at] = (byte) (tag << TAG_SHIFT | width - 1);
    Bytes.setLong(run, at + 1, number);
    return at + 1 + width;
  }

  /** The same, but it leaves what follows. */
  private static int insert(int tag, long number, byte[] run, int at) {
    int width = width(number);
    long following = Bytes.getLong(run, at + 1) & -2L << Byte.SIZE * width - 1;
    run[at] = (byte) (tag << TAG_SHIFT | width - 1);
    Bytes.setLong(run, at + 1, following | number);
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

  /** Writes one field of a block of rows after another. */
  private static final class Writer implements RowBytes.Contents {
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
                starts[group + 1] = out.size();
              }
            });
      }
    }

    int[] lengths() {
      Heap.expect((long) Integer.BYTES * size);
      int[] lengths = new int[size];
      for (int key = 0; key < values.length; key++) {
        addLengths(values[key], ids[key], lengths);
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

    private static void addLengths(KeyList list, int[] ids, int[] lengths) {
      long[] words = list.words();
      long[] spans = spansOf(list);
      for (int group = 0; group < lengths.length; group++) {
        long word = words[ids[group]];
        int length = KeyList.lengthOf(spans[ids[group]] & word >> 63);
        lengths[group] += 1 + width(KeyList.payloadOf(word) | length) + length;
      }
    }

    /** Short values' spans are masked, so any array will do for a list of only those. */
    private static long[] spansOf(KeyList list) {
      return list.spans().length == 0 ? list.words() : list.spans();
    }

    @Override
    public void write(int[] groups, int[] places, int count, byte[] run) {
      for (int key = 0; key < values.length; key++) {
        if (values[key].spans().length == 0) {
          writeShortKey(values[key].words(), ids[key], groups, places, count, run);
        } else if (key == 0) {
          writeFirstKey(groups, places, count, run);
        } else {
          writeKey(key, groups, places, count, run);
        }
      }
      for (int total = 0; total < totals.length; total++) {
        writeTotal(totals[total], scales[total], groups, places, count, run);
      }
      for (int row = 0; extrasAt != null && row < count; row++) {
        int start = extrasAt[groups[row]];
        FewBytes.insert(extras, start, run, places[row], extrasAt[groups[row] + 1] - start);
      }
    }

    private static void writeShortKey(
        long[] words, int[] ids, int[] groups, int[] places, int count, byte[] run) {
      for (int row = 0; row < count; row++) {
        long word = words[ids[groups[row]]];
        places[row] = insert(KeyList.formOf(word), KeyList.payloadOf(word), run, places[row]);
      }
    }

    private void writeFirstKey(int[] groups, int[] places, int count, byte[] run) {
      long[] words = values[0].words();
      long[] spans = values[0].spans();
      byte[] bytes = values[0].bytes();
      int[] own = ids[0];
      for (int row = 0; row < count; row++) {
        int id = own[groups[row]];
        long word = words[id];
        long span = spans[id] & word >> 63;
        int length = KeyList.lengthOf(span);
        int at = put(KeyList.formOf(word), KeyList.payloadOf(word) | length, run, places[row]);
        FewBytes.copy(bytes, KeyList.startOf(span), run, at, length);
        places[row] = at + length;
      }
    }

    private void writeKey(int key, int[] groups, int[] places, int count, byte[] run) {
      long[] words = values[key].words();
      long[] spans = values[key].spans();
      byte[] bytes = values[key].bytes();
      int[] own = ids[key];
      for (int row = 0; row < count; row++) {
        int id = own[groups[row]];
        long word = words[id];
        long span = spans[id] & word >> 63;
        int length = KeyList.lengthOf(span);
        int at = insert(KeyList.formOf(word), KeyList.payloadOf(word) | length, run, places[row]);
        FewBytes.insert(bytes, KeyList.startOf(span), run, at, length);
        places[row] = at + length;
      }
    }

    private static void writeTotal(
        long[] total, int scale, int[] groups, int[] places, int count, byte[] run) {
      for (int row = 0; row < count; row++) {
        places[row] = insert(scale, total[groups[row]], run, places[row]);
      }
    }
  }

  /** Some rows, of which it reads one field after another. */
  static final class Block {
    final KeyList[] keys;

    /** For each row, where its next field is, and where it ends. */
    private final int[] places;

    private final int[] ends;
    private final long[] numbers;
    private final int[] tags;
    private byte[] rows = {};

    /** It takes up to so many rows. */
    Block(int keyCount, int capacity) {
      Heap.expect((20 + 16L * keyCount) * capacity);
      keys = new KeyList[keyCount];
      Arrays.setAll(keys, _ -> new KeyList());
      places = new int[capacity];
      ends = new int[capacity];
      numbers = new long[capacity];
      tags = new int[capacity];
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
      byte[] bytes = rows;
      long[] words = into.words();
      long[] spans = into.spans();
      long signs = 0;
      for (int row = 0; row < count; row++) {
        int at = places[row];
        long word = KeyList.word(tagAt(bytes, at), numberAt(bytes, at));
        int length = (int) (word & word >> 63);
        at += 1 + widthAt(bytes, at);
        signs |= word;
        words[row] = word;
        spans[row] = KeyList.span(at, length);
        places[row] = at + length;
      }
      if (signs < 0) {
        into.hashLongValues();
      }
    }

    /** Adds the n-th row's next total to that of the n-th of the groups. */
    void addTotal(int[] groups, GroupTotals into) {
      byte[] bytes = rows;
      int scales = 0;
      for (int row = 0; row < groups.length; row++) {
        int at = places[row];
        int scale = tagAt(bytes, at);
        scales |= 1 << scale;
        tags[row] = scale;
        numbers[row] = numberAt(bytes, at);
        places[row] = at + 1 + widthAt(bytes, at);
      }
      if (Integer.bitCount(scales) == 1) {
        into.addWritten(groups, numbers, tags[0]);
        return;
      }
      for (int row = 0; row < groups.length; row++) {
        into.addWritten(groups[row], numbers[row], tags[row]);
      }
    }

    private void addExtras(int[] groups, GroupTable into) {
      if (Arrays.equals(places, 0, groups.length, ends, 0, groups.length)) {
        return;
      }
      Wire.Cursor extras = new Wire.Cursor(rows);
      for (int row = 0; row < groups.length; row++) {
        if (places[row] < ends[row]) {
          into.addExtras(groups[row], extras.at(places[row], ends[row] - places[row]));
        }
      }
    }
  }

  /** Adds groups to a table, from the rows of tables like it. */
  public static class Reader implements RowBytes.Receiver {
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
        int first = at;
        at = block.load(rows, at, length);
        int[] groups = table.add(block.keys);
        for (int total = 0; total < table.totalCount(); total++) {
          block.addTotal(groups, table.totals(total));
        }
        block.addExtras(groups, table);
        note(rows, first, block.ends, groups);
      }
    }

    /** Is told where a block of rows starts, where each ends, and their groups. */
    void note(byte[] rows, int first, int[] ends, int[] groups) {}
  }

  /**
   * Makes one row of all that have the same keys. They keep their buckets, and so aren't hashed.
   */
  public static final class Combiner extends Reader {
    private final GroupTable table;
    private char[] buckets = {};

    /** The table is empty. */
    public Combiner(GroupTable table) {
      super(table);
      this.table = table;
    }

    @Override
    void note(byte[] rows, int first, int[] ends, int[] groups) {
      if (buckets.length < table.size()) {
        Heap.expect(2L * Character.BYTES * table.size());
        buckets = Arrays.copyOf(buckets, 2 * table.size());
      }
      char[] own = buckets;
      for (int row = 0, at = first; row < groups.length; at = ends[row++]) {
        own[groups[row]] = (char) RowBytes.bucket(rows, at);
      }
    }

    /** Hands over those rows, in any order. */
    public void finish(RowBytes.Receiver receiver) {
      Writer writer = new Writer(valuesOf(table), table.valueIds(), table, table.size());
      RowBytes.write(buckets, writer.lengths(), writer, receiver);
    }
  }
}
