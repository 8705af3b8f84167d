package io.spinecut.query.column;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.tree.Slice;
import java.math.BigDecimal;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One node for each valid row, known by its position, with the values that it carries. Scans move
 * only the positions; values are looked up for the rows that need them.
 *
 * @param positions asked for only if some row is valid
 */
public record Picks(
    long[] valid,
    Supplier<Numbers> positions,
    LongFunction<Picked> lookup,
    @Nullable Provenance provenance) {
  /**
   * Where the values are: in columns of this tile, but for a few nodes known by a boundary.
   *
   * @param sources if known without positions, the row that each valid row has picked, or else the
   *     complement of an index among the visitors
   * @param node the node on a row of those columns
   * @param isInOrder whether the sources are {@link #OWN_ROW}, and no later row has an earlier node
   */
  public record Provenance(
      Supplier<Texts> texts,
      Supplier<Numbers> numbers,
      RowFinder finder,
      long[] visitors,
      @Nullable IntUnaryOperator sources,
      IntFunction<Picked> node,
      boolean isInOrder) {

    /** The sources where each row's values are on that row of the columns. */
    public static final IntUnaryOperator OWN_ROW = row -> row;

    /** Each row has picked itself. */
    public Provenance(
        Supplier<Texts> texts,
        Supplier<Numbers> numbers,
        RowFinder finder,
        IntFunction<Picked> node,
        boolean isInOrder) {
      this(texts, numbers, finder, new long[0], OWN_ROW, node, isInOrder);
    }

    /** The index among the visitors of the node at a position, or -1. */
    public int visitor(long position) {
      int index = visitors.length - 1;
      while (index >= 0 && visitors[index] != position) {
        index--;
      }
      return index;
    }

    public Provenance with(LongStream more, @Nullable IntUnaryOperator picked) {
      return new Provenance(
          texts,
          numbers,
          finder,
          LongStream.concat(LongStream.of(visitors), more).toArray(),
          picked,
          node,
          false);
    }
  }

  public Picks(long[] valid, Supplier<Numbers> positions, LongFunction<Picked> lookup) {
    this(valid, positions, lookup, null);
  }

  /** Finds the row of those columns that has the node at a position. */
  @FunctionalInterface
  public interface RowFinder {
    int rowAt(long position, int near);
  }

  /** A node and its values. */
  public record Picked(long position, Slice text, @Nullable BigDecimal number) {}

  /** The positions on some valid rows. They aren't worked out for no rows. */
  public Numbers positionsOn(Scratch scratch, long[] rows) {
    return scratch.isEmpty(rows) ? Numbers.none(scratch) : positions.get().where(rows);
  }

  /** The node of a valid row. */
  public Picked get(int row) {
    return lookup.apply(positions.get().get(row).longValue());
  }
}
