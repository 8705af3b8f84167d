package io.spinecut.query.rows;

import java.util.ArrayList;
import java.util.List;

/** Some rows, as columns. The first has each row's {@linkplain Buckets bucket}. */
public final class RowBlock {
  /** Takes blocks. It may spoil one, and must not keep it. */
  @FunctionalInterface
  public interface Receiver {
    void add(RowBlock block);
  }

  final List<RowColumn> columns = new ArrayList<>();
  int rows;

  public RowBlock(int rows, long[] buckets, List<RowColumn> fields) {
    this.rows = rows;
    columns.add(RowColumn.ofNumbers(0, buckets, rows));
    columns.addAll(fields);
  }

  /** An empty one, whose columns have these {@linkplain RowColumn#shape shapes}. */
  RowBlock(int[] shapes) {
    for (int shape : shapes) {
      columns.add(RowColumn.ofShape(shape));
    }
  }

  public int rows() {
    return rows;
  }

  /** They are all 0 for a reader that wanted none. */
  public long[] buckets() {
    return columns.getFirst().words;
  }

  /** The columns after that. */
  public List<RowColumn> fields() {
    return columns.subList(1, columns.size());
  }

  boolean hasShapes(int[] shapes) {
    boolean alike = shapes.length == columns.size();
    for (int at = 0; alike && at < shapes.length; at++) {
      alike = shapes[at] == columns.get(at).shape();
    }
    return alike;
  }

  /** About what its rows take. */
  long footprint() {
    long bytes = 0;
    for (RowColumn column : columns) {
      bytes += (long) Long.BYTES * rows + column.used;
    }
    return bytes;
  }

  void clear() {
    rows = 0;
    for (RowColumn column : columns) {
      column.values = 0;
      column.used = 0;
    }
  }
}
