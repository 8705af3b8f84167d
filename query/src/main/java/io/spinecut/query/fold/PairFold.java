package io.spinecut.query.fold;

import io.spinecut.query.column.Limbs;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.fold.Matrices.Matrix;
import io.spinecut.query.kernel.Lanes;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.tree.bits.Bits;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A linear fold over one tile whose numbers are too wide for a {@link NarrowFold}, but provably fit
 * in {@link Pairs}, as ids and doubles do. Totals lie side by side at a <i>place</i> of an array.
 */
final class PairFold {
  /**
   * A cell of the rows' matrices that is valid on some row.
   *
   * @param column 0 for the constant, or one more than the total that it multiplies
   * @param rowBits 0 if all rows have the first of the values, and otherwise all ones
   */
  private record Cell(int column, long[] valid, Pairs values, int rowBits) {}

  private final Matrices matrices;
  private final Shape shape;
  private final int totals;
  private final int scale;
  private final long highBound;
  private final boolean isMaxPlus;

  /** The high part of the semiring's zero. */
  private final long zero;

  private final boolean[] adds;
  private final Cell[][] cellsOfTotal;

  /** At each depth, the totals so far of the children of the row above. */
  private final Pairs stack;

  /** For each row, a bit for each total that it may change. */
  private final long[] changed;

  private final Pairs term = new Pairs(1);

  private PairFold(Matrices matrices, Shape shape, List<Limbs> cells, int scale, long highBound) {
    this.matrices = matrices;
    this.shape = shape;
    this.scale = scale;
    this.highBound = highBound;
    totals = matrices.totals();
    isMaxPlus = matrices.semiring() == Semiring.MAX_PLUS;
    zero = isMaxPlus ? Pairs.MINUS_INFINITY : 0;
    adds = new boolean[totals];
    cellsOfTotal = new Cell[totals][];
    changed = shape.scratch().longs();
    Arrays.fill(changed, 0, shape.rows(), 0);
    for (int total = 0; total < totals; total++) {
      adds[total] = FoldKernel.adds(matrices, total);
      List<Cell> own = new ArrayList<>();
      for (int column = 0; column <= totals; column++) {
        Limbs cell = cells.get(total * matrices.width() + column);
        if (!shape.scratch().isEmpty(cell.valid())) {
          long[] rows = column == 0 && adds[total] ? cell.nonZero() : cell.valid();
          Lanes.orWhere(rows, 1L << total, changed, shape.rows());
          own.add(convert(cell, column));
        }
      }
      cellsOfTotal[total] = own.toArray(Cell[]::new);
    }
    stack = new Pairs((shape.height() + 1) * totals);
    for (int depth = 0; depth <= shape.height(); depth++) {
      clear(depth * totals);
    }
  }

  /** Null if some number is too wide. */
  static @Nullable PairFold of(
      Matrices matrices, Shape shape, List<Numbers> columns, Matrix inside) {
    List<Limbs> cells = columns.stream().map(Limbs::of).toList();
    int scale = 0;
    for (int cell = 0; cell < cells.size(); cell++) {
      int own = cells.get(cell).scale();
      if (own > 0 && NarrowFold.scaleOf(matrices, 1, cell) == 0) {
        return null;
      }
      BigDecimal given = inside.cells()[cell];
      scale = Math.max(scale, Math.max(own, given == null ? 0 : given.scale()));
    }
    double bound = 1;
    for (int cell = 0; cell < cells.size(); cell++) {
      bound +=
          Pairs.highBound(cells.get(cell), NarrowFold.scaleOf(matrices, scale, cell))
              * shape.scratch().count(cells.get(cell).valid());
      if (inside.cells()[cell] instanceof BigDecimal given) {
        bound += 1 + given.abs().scaleByPowerOfTen(scale - Pairs.LOW_DIGITS).doubleValue();
      }
    }
    // Each total of a row may draw on each of its children's.
    bound *= 1.001 * matrices.totals();
    return bound < (double) Pairs.LIMIT
        ? new PairFold(matrices, shape, cells, scale, (long) bound)
        : null;
  }

  private Cell convert(Limbs cell, int column) {
    int wanted = NarrowFold.scaleOf(matrices, scale, column);
    if (!cell.isConstant()) {
      return new Cell(column, cell.valid(), Pairs.of(shape.scratch(), cell, wanted), -1);
    }
    Pairs only = new Pairs(1);
    only.set(0, cell.get(0), wanted);
    return new Cell(column, cell.valid(), only, 0);
  }

  /** Each total on every row. */
  List<Numbers> apply(Matrix inside) {
    Scratch scratch = shape.scratch();
    Pairs[] results = new Pairs[totals];
    for (int total = 0; total < totals; total++) {
      results[total] = new Pairs(scratch.longs(), scratch.longs());
    }
    char[] depths = shape.depths();
    for (int row = shape.rows() - 1; row >= 0; row--) {
      int place = depths[row] * totals;
      for (int total = 0; total < totals; total++) {
        int below = place + totals + total;
        results[total].set(row, stack.high()[below], stack.low()[below]);
      }
      if (row == shape.hole()) {
        addFilling(inside, place);
      } else {
        fold(row, place);
      }
    }
    List<Numbers> columns = new ArrayList<>();
    for (int total = 0; total < totals; total++) {
      columns.add(results[total].column(scratch, scale, highBound, isMaxPlus));
    }
    return columns;
  }

  private void addFilling(Matrix inside, int place) {
    for (int total = 0; total < totals; total++) {
      term.set(0, zero, 0);
      if (inside.cells()[total * matrices.width()] instanceof BigDecimal given) {
        term.set(0, given, scale);
      }
      include(total, stack, place + total, term, 0);
    }
  }

  /** The hole's ancestors carry each column of the summary, at a place of its own. */
  Matrix summarize() {
    int width = matrices.width();
    Pairs spine = new Pairs(totals * width);
    for (int at = 0; at < totals * width; at++) {
      boolean isOne = at / totals == at % totals + 1;
      spine.set(at, isOne ? 0 : zero, isOne ? matrices.semiring().one().longValue() : 0);
    }
    Pairs spare = new Pairs(totals * width);
    long[] ancestors = shape.spine();
    char[] depths = shape.depths();
    for (int row = shape.rows() - 1; row >= 0; row--) {
      if (Bits.get(ancestors, row)) {
        climb(row, (depths[row] + 1) * totals, spine, spare);
        Pairs climbed = spare;
        spare = spine;
        spine = climbed;
      } else if (row != shape.hole()) {
        fold(row, depths[row] * totals);
      }
    }
    return decode(spine);
  }

  private Matrix decode(Pairs spine) {
    int width = matrices.width();
    Matrix roots = matrices.blank(false);
    Matrix context = matrices.blank(true);
    for (int total = 0; total < totals; total++) {
      roots.cells()[total * width] = stack.get(total, scale);
      for (int column = 0; column < width; column++) {
        context.cells()[total * width + column] =
            spine.get(column * totals + total, NarrowFold.scaleOf(matrices, scale, column));
      }
    }
    return shape.hole() < 0 ? roots : matrices.beside(roots, context);
  }

  /** Adds a row's terms to its parent's totals. */
  private void fold(int row, int place) {
    for (long bits = changed[row]; bits != 0; bits &= bits - 1) {
      int total = Long.numberOfTrailingZeros(bits);
      evaluate(total, row, true, stack, place + totals);
      include(total, stack, place + total, term, 0);
    }
    clear(place + totals);
  }

  /** Joins the other children of an ancestor of the hole to the spine, and takes it past them. */
  private void climb(int row, int children, Pairs spine, Pairs into) {
    for (int column = 0; column <= totals; column++) {
      for (int total = 0; total < totals; total++) {
        if (column == 0 || (isMaxPlus && adds[total])) {
          include(total, spine, column * totals + total, stack, children + total);
        }
      }
      for (int total = 0; total < totals; total++) {
        evaluate(total, row, column == 0, spine, column * totals);
        into.set(column * totals + total, term.high()[0], term.low()[0]);
      }
    }
    clear(children);
  }

  /** Leaves in {@link #term} what a row gives a total, from its own totals at some place. */
  private void evaluate(int total, int row, boolean withConstant, Pairs own, int place) {
    term.set(0, zero, 0);
    for (Cell cell : cellsOfTotal[total]) {
      if (!Bits.get(cell.valid, row) || (cell.column == 0 && !withConstant)) {
        continue;
      }
      long high = cell.values.high()[row & cell.rowBits];
      long low = cell.values.low()[row & cell.rowBits];
      int at = place + cell.column - 1;
      if (cell.column == 0) {
        term.set(0, high, low);
      } else if (isMaxPlus) {
        term.raise(0, high, low, own.high()[at], own.low()[at]);
      } else {
        term.addMultiple(0, high < 0 ? -1 : low, own.high()[at], own.low()[at]);
      }
    }
  }

  private void include(int total, Pairs into, int at, Pairs from, int source) {
    if (adds[total]) {
      into.add(at, from.high()[source], from.low()[source]);
    } else {
      into.raise(at, from.high()[source], from.low()[source], 0, 0);
    }
  }

  private void clear(int place) {
    for (int total = 0; total < totals; total++) {
      stack.set(place + total, adds[total] ? 0 : zero, 0);
    }
  }
}
