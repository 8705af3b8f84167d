package io.spinecut.query.rows;

import io.spinecut.query.wire.Wire;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * {@linkplain RowBlock Rows} as they cross the network. One thread reads one message after another
 * with it, into the same arrays.
 *
 * <pre>
 * for each block:
 *   its rows, its columns, and each column's shape
 *   for each column: if it has codes, its values' number and those; its words; its {@link SentBytes}
 * 0
 * </pre>
 */
public final class SentRows {
  /** About what a word takes once it is packed. */
  private static final int WORD_BITS = 24;

  /** The same for a byte of text. */
  private static final int TEXT_BITS = 5;

  private static final int CODES_A_BLOCK = 1024;

  private final PackedLongs longs = new PackedLongs();
  private long[] someCodes = {};
  private RowBlock block = new RowBlock(new int[0]);

  /** What to send for the rows that a source hands over, whose text it may compress. */
  public static byte[] of(boolean compresses, Consumer<RowBlock.Receiver> source) {
    SentRows sent = new SentRows();
    List<byte[]> blocks = new ArrayList<>();
    try (SentBytes text = new SentBytes(sent.longs)) {
      source.accept(block -> {
        if (block.rows > 0) {
          blocks.add(Wire.encode(out -> sent.write(block, text, compresses, out)));
        }
      });
    }
    long length = blocks.stream().mapToLong(it -> it.length).sum();
    byte[] message = Heap.bytes(RowColumn.arrayLength(length + 1));
    int at = 0;
    for (byte[] block : blocks) {
      System.arraycopy(block, 0, message, at, block.length);
      at += block.length;
    }
    return message;
  }

  /** What to send for no rows. */
  public static byte[] none() {
    return new byte[1];
  }

  private void write(RowBlock block, SentBytes text, boolean compresses, DataOutput out)
      throws IOException {
    int rows = block.rows;
    Wire.writeLong(out, rows);
    Wire.writeLong(out, block.columns.size());
    for (RowColumn column : block.columns) {
      Wire.writeLong(out, RowColumn.shape(column.tag, keepsCodes(column, rows)));
    }
    for (RowColumn given : block.columns) {
      RowColumn column = keepsCodes(given, rows) ? given : given.spelledOut(rows);
      if (column.codes instanceof int[] codes) {
        Wire.writeLong(out, column.values);
        writeCodes(codes, rows, out);
      }
      longs.pack(
          given.equals(block.columns.getFirst()) ? steps(column) : column.words,
          column.values,
          out);
      text.write(column, compresses, out);
    }
  }

  /** Buckets mostly rise, so the steps between them take fewer bits. */
  private static long[] steps(RowColumn buckets) {
    long[] words = buckets.words;
    if (words[0] == 0 && PackedLongs.varying(words, 0, buckets.values) == 0) {
      return words;
    }
    Heap.expect((long) Long.BYTES * buckets.values);
    long[] steps = new long[buckets.values];
    steps[0] = words[0];
    for (int row = 1; row < steps.length; row++) {
      steps[row] = (words[row] - words[row - 1]) & (Buckets.COUNT - 1);
    }
    return steps;
  }

  private static void addUp(long[] steps, int rows) {
    if (steps[0] != 0 || PackedLongs.varying(steps, 0, rows) != 0) {
      for (int row = 1; row < rows; row++) {
        steps[row] = (steps[row] + steps[row - 1]) & (Buckets.COUNT - 1);
      }
    }
  }

  /** Whether it has codes, and they take less than the repeats that they stand for. */
  private static boolean keepsCodes(RowColumn column, int rows) {
    long valueBits = WORD_BITS + (long) TEXT_BITS * column.used / column.values;
    long codeBits = (long) Integer.SIZE - Integer.numberOfLeadingZeros(column.values);
    return column.codes != null && (rows - column.values) * valueBits > rows * codeBits;
  }

  private void writeCodes(int[] codes, int rows, DataOutput out) throws IOException {
    long[] some = roomForCodes(rows);
    for (int first = 0; first < rows; first += CODES_A_BLOCK) {
      int count = Math.min(CODES_A_BLOCK, rows - first);
      for (int at = 0; at < count; at++) {
        some[at] = codes[first + at];
      }
      longs.pack(some, count, out);
    }
  }

  private void readCodes(DataInput in, int[] codes, int rows) throws IOException {
    long[] some = roomForCodes(rows);
    for (int first = 0; first < rows; first += CODES_A_BLOCK) {
      int count = Math.min(CODES_A_BLOCK, rows - first);
      longs.unpack(in, some, count);
      for (int at = 0; at < count; at++) {
        codes[first + at] = (int) some[at];
      }
    }
  }

  private long[] roomForCodes(int rows) {
    if (someCodes.length < Math.min(rows, CODES_A_BLOCK)) {
      someCodes = new long[Math.min(rows, CODES_A_BLOCK)];
    }
    return someCodes;
  }

  /** Hands over the rows that were sent, a block at a time. */
  public void read(byte[] sent, RowBlock.Receiver receiver) {
    DataInput in = Wire.reader(sent);
    try (SentBytes text = new SentBytes(longs)) {
      for (int rows = Wire.readInt(in); rows > 0; rows = Wire.readInt(in)) {
        readBlock(rows, text, in);
        receiver.add(block);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("rows that were sent are malformed", e);
    }
  }

  private void readBlock(int rows, SentBytes text, DataInput in) throws IOException {
    int[] shapes = new int[Wire.readInt(in)];
    for (int at = 0; at < shapes.length; at++) {
      shapes[at] = Wire.readInt(in);
    }
    block = block.hasShapes(shapes) ? block : new RowBlock(shapes);
    block.clear();
    block.rows = rows;
    for (RowColumn column : block.columns) {
      int values = rows;
      if (column.codes != null) {
        values = Wire.readInt(in);
        readCodes(in, column.reserveCodes(0, rows), rows);
      }
      column.reserveValues(values);
      longs.unpack(in, column.words, values);
      column.values = values;
      text.read(in, column);
    }
    addUp(block.buckets(), rows);
  }
}
