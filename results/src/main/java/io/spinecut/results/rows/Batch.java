package io.spinecut.results.rows;

/** Some consecutive rows of a table, as {@link Rows} lays them out. */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record Batch(byte[] bytes, int start, int end, int count) {
  /** A reader that stands just before the first. */
  public Rows rows() {
    return new Rows().open(bytes, start, end);
  }

  /** The rows from one index up to another. */
  public Batch slice(int from, int to) {
    if (from == 0 && to == count) {
      return this;
    }
    Rows rows = rows();
    int first = skip(rows, from);
    return new Batch(bytes, first, skip(rows, to - from), to - from);
  }

  private static int skip(Rows rows, int count) {
    for (int left = count; left > 0; left--) {
      rows.next();
    }
    return rows.end();
  }
}
