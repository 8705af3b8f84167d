package io.spinecut.results.store;

import io.spinecut.results.rows.Batch;
import io.spinecut.results.rows.Rows;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Iterator;
import java.util.List;

/** Reads a run row by row, an extent ahead. */
final class Cursor {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  final Rows row = new Rows();
  private final Iterator<Iterator<Batch>> later;
  private Iterator<Batch> batches;

  /** The first sixteen bytes of the row's key, which settle most comparisons. */
  private long head;

  private long neck;

  /** Reads the start of a run, and stands before it. */
  Cursor(Run run, Shelf shelf) {
    List<Extent> extents = Extent.of(run);
    batches = extents.getFirst().read(shelf, 0);
    later =
        run.isCarried()
            ? extents.stream().skip(1).map(extent -> extent.read(shelf, 0)).iterator()
            : new Ahead<>(extents.listIterator(1), 1, extent -> extent.read(shelf, 0));
  }

  /** Moves on to the first row whose key is no less, and returns whether there is one. */
  boolean skipTo(byte[] key) {
    while (advance()) {
      if (row.compareKeyTo(key) >= 0) {
        return true;
      }
    }
    return false;
  }

  /** Moves on to the next row, and returns whether there is one. */
  boolean advance() {
    if (!row.hasNext()) {
      if (!batches.hasNext()) {
        if (!later.hasNext()) {
          row.open(Block.NOTHING, 0, 0);
          return false;
        }
        batches = later.next();
      }
      Batch batch = batches.next();
      row.open(batch.bytes(), batch.start(), batch.end());
    }
    row.next();
    head = keyWord(row.keyStart());
    neck = keyWord(row.keyStart() + Long.BYTES);
    return true;
  }

  /** Padded with zeros, and with the top bit turned so that it compares as signed. */
  private long keyWord(int at) {
    byte[] bytes = row.bytes();
    int count = Math.min(row.keyEnd() - at, Long.BYTES);
    long word = 0;
    if (count > 0 && at + Long.BYTES <= bytes.length) {
      word = (long) LONGS.get(bytes, at) & -1L << Long.SIZE - 8 * count;
    } else {
      for (int place = 0; place < count; place++) {
        word |= (bytes[at + place] & 255L) << Long.SIZE - 8 - 8 * place;
      }
    }
    return word ^ Long.MIN_VALUE;
  }

  boolean isBefore(Cursor other) {
    if (head != other.head) {
      return head < other.head;
    }
    return neck != other.neck ? neck < other.neck : row.compareKeyTo(other.row) < 0;
  }
}
