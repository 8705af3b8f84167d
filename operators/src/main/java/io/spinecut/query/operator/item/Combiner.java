package io.spinecut.query.operator.item;

import io.spinecut.query.column.Cells;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.physical.Codec;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A commutative and associative way to make one value of two, for totals that have no kernel.
 * Values are immutable, null stands for none, and equal combiners mean the same.
 */
public interface Combiner<V> extends Codec<V> {
  V combine(V left, V right);

  /** The same, for one of many totals that overlap and of which little is asked, as in windows. */
  default V combineLazily(V left, V right) {
    return combine(left, right);
  }

  /** What {@code explain} calls the total. */
  String title();

  /** The same value, holding on to nothing of the tile in hand. */
  default V detach(V value) {
    return value;
  }

  /** Whether a total can take far more heap than any of its values. */
  default boolean grows() {
    return false;
  }

  /** About how many more bytes of heap it takes than a small value does. */
  default long growth(V total) {
    return 0;
  }

  /** Whether a value that comes twice counts once. */
  default boolean isIdempotent() {
    return false;
  }

  /** A ledger for a tile's cells, and for some values from beyond the tile. */
  default Ledger<V> ledger(Scratch scratch, Cells<V> cells, List<@Nullable V> visitors) {
    return new Ledger.Listed<>(this, cells);
  }

  /**
   * Does some work that only totals a tile's cells and some values from beyond it. If they are too
   * large for a ledger of integers, it may be done for each of their parts in turn.
   */
  default Cells<V> inParts(
      Scratch scratch,
      Cells<V> cells,
      List<@Nullable V> visitors,
      BiFunction<Cells<V>, List<@Nullable V>, Cells<V>> work) {
    return work.apply(cells, visitors);
  }

  /**
   * A test of a valid row and a total, which fails only if the row would leave the total as it is.
   */
  default CodedCells.Pairing<V, Boolean> mayChange(Cells<V> cells) {
    return (_, _) -> true;
  }

  /** The same cells, for a caller that wants only a few. */
  default Cells<V> oneByOne(Cells<V> cells) {
    return cells;
  }

  /** So many totals, place by place, of one list and of another that starts some places later. */
  default List<@Nullable V> overlay(
      List<@Nullable V> near, List<@Nullable V> far, int shift, int size) {
    List<@Nullable V> both = Cells.slots(size);
    for (int at = 0; at < size; at++) {
      V other = at >= shift && at - shift < far.size() ? far.get(at - shift) : null;
      both.set(at, merge(at < near.size() ? near.get(at) : null, other));
    }
    return both;
  }

  /** The total of some valid rows. */
  default @Nullable V total(Scratch scratch, Cells<V> cells, long[] rows) {
    V total = null;
    for (int row = scratch.next(rows, 0); row >= 0; row = scratch.next(rows, row + 1)) {
      total = merge(total, cells.get(row));
    }
    return total;
  }

  default @Nullable V merge(@Nullable V left, @Nullable V right) {
    return left == null ? right : right == null ? left : combine(left, right);
  }

  default void writeOptional(@Nullable V value, DataOutput out) throws IOException {
    out.writeBoolean(value != null);
    if (value != null) {
      write(value, out);
    }
  }

  default @Nullable V readOptional(DataInput in) throws IOException {
    return in.readBoolean() ? read(in) : null;
  }
}
