package io.spinecut.query.column;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * An object on each valid row.
 *
 * @param values asked only about valid rows
 * @param members null unless they are known
 */
public record Cells<V>(long[] valid, IntFunction<V> values, @Nullable Members members) {
  public Cells(long[] valid, IntFunction<V> values) {
    this(valid, values, null);
  }

  /** The same on only some of the valid rows. */
  public Cells<V> on(long[] rows) {
    return new Cells<>(rows, values, members);
  }

  public Cells<V> with(@Nullable Members known) {
    return new Cells<>(valid, values, known);
  }

  /** The cells that are computed on the rows of a mask, and valid where they aren't null. */
  public static <V> Cells<V> compute(Scratch scratch, long[] rows, IntFunction<@Nullable V> body) {
    Builder<V> cells = new Builder<>(scratch);
    for (int row = scratch.next(rows, 0); row >= 0; row = scratch.next(rows, row + 1)) {
      cells.set(row, body.apply(row));
    }
    return cells.build();
  }

  /** The cells of no rows at all. */
  public static <V> Cells<V> none() {
    return new Cells<>(new long[0], row -> List.<V>of().get(row));
  }

  public @Nullable V get(int row) {
    return Bits.get(valid, row) ? values.apply(row) : null;
  }

  /** Takes each row's object once, in any order. */
  public static final class Builder<V> {
    private final int rows;
    private final long[] valid;
    private List<@Nullable V> values = List.of();

    public Builder(Scratch scratch) {
      this.rows = scratch.rows();
      this.valid = scratch.emptyMask();
    }

    public void set(int row, @Nullable V value) {
      if (value != null) {
        if (values.isEmpty()) {
          values = slots(rows);
        }
        values.set(row, value);
        Bits.set(valid, row);
      }
    }

    public Cells<V> build() {
      return new Cells<>(valid, row -> Objects.requireNonNull(values.get(row)));
    }
  }

  /** A list of so many nulls, which stands in for an array of a generic type. */
  public static <V> List<@Nullable V> slots(int size) {
    Heap.expect(8L * size);
    return new ArrayList<@Nullable V>(Collections.<@Nullable V>nCopies(size, null));
  }
}
