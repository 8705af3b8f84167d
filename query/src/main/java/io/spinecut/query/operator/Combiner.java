package io.spinecut.query.operator;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.NumberTotals;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.plan.Codec;
import io.spinecut.query.plan.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A commutative and associative way to make one value of two, for totals that have no kernel.
 * Values are immutable, null stands for none, and equal combiners mean the same.
 */
public interface Combiner<V> extends Codec<V> {
  V combine(V left, V right);

  /** What {@code explain} calls the total. */
  String title();

  /** The same value, holding on to nothing of the tile in hand. */
  default V detach(V value) {
    return value;
  }

  /** Whether a value that comes twice counts once. */
  default boolean isIdempotent() {
    return false;
  }

  /** A ledger for a tile's cells, and for some values from beyond the tile. */
  default Ledger<V> ledger(Scratch scratch, Cells<V> cells, List<V> visitors) {
    return new Ledger.Listed<>(this, cells);
  }

  default @Nullable V merge(@Nullable V left, @Nullable V right) {
    return left == null ? right : right == null ? left : combine(left, right);
  }

  /** The totals of numbers. */
  enum OfNumbers implements Combiner<BigDecimal> {
    MIN,
    SUM,
    MAX;

    @Override
    public BigDecimal combine(BigDecimal left, BigDecimal right) {
      return Objects.requireNonNull(NumberTotals.combine(ordinal() - 1, left, right));
    }

    @Override
    public Ledger<BigDecimal> ledger(
        Scratch scratch, Cells<BigDecimal> cells, List<BigDecimal> visitors) {
      Ledger<BigDecimal> ledger =
          cells.values() instanceof NumberCells numbers
              ? numbers.ledger(scratch, ordinal() - 1, cells.valid(), visitors)
              : null;
      return ledger != null ? ledger : Combiner.super.ledger(scratch, cells, visitors);
    }

    @Override
    public String title() {
      return name().toLowerCase(Locale.ROOT);
    }

    @Override
    public void write(BigDecimal number, DataOutput out) throws IOException {
      Wire.writeNumber(out, number);
    }

    @Override
    public BigDecimal read(DataInput in) throws IOException {
      return Wire.readNumber(in);
    }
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
