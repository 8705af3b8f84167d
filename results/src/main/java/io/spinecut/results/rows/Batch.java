package io.spinecut.results.rows;

import java.util.List;
import java.util.function.BiConsumer;

/**
 * Some consecutive rows of a table, as {@link Rows} lays them out.
 *
 * @param offset how many rows come before them, where that is known
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record Batch(byte[] bytes, int start, int end, int count, long offset) {
  /** Rows that are lists of cells of any kind. */
  public static <C> Batch of(List<List<C>> rows, BiConsumer<Buffer, C> writer) {
    Buffer all = new Buffer(0);
    Buffer cells = new Buffer(0);
    for (List<C> row : rows) {
      cells.clear();
      row.forEach(cell -> writer.accept(cells, cell));
      Rows.write(all, cells.bytes(), 0, cells.size());
    }
    return new Batch(all.bytes(), 0, all.size(), rows.size(), 0);
  }

  /** The rows that fill an array. */
  public static Batch of(byte[] bytes) {
    int count = 0;
    for (Rows rows = new Rows().open(bytes, 0, bytes.length); rows.hasNext(); rows.next()) {
      count++;
    }
    return new Batch(bytes, 0, bytes.length, count, 0);
  }

  /** A reader that stands just before the first. */
  public Rows rows() {
    return new Rows().open(bytes, start, end);
  }

  /** Those rows that lie from one offset up to another. */
  public Batch within(long least, long past) {
    int from = Math.clamp(least - offset, 0, count);
    int to = Math.clamp(past - offset, 0, count);
    if (from == 0 && to == count) {
      return this;
    }
    Rows rows = rows();
    int first = skip(rows, from);
    return new Batch(bytes, first, skip(rows, to - from), to - from, offset + from);
  }

  private static int skip(Rows rows, int count) {
    for (int left = count; left > 0; left--) {
      rows.next();
    }
    return rows.end();
  }
}
