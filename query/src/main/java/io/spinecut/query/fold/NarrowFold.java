package io.spinecut.query.fold;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.fold.Matrices.Matrix;
import io.spinecut.query.kernel.Bits;
import io.spinecut.query.kernel.Lanes;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A linear fold over one tile whose numbers provably fit in longs, run by a generated kernel. */
final class NarrowFold {
  /** Every finite value stays below the limit over this, which keeps it clear of the zero. */
  private static final long HEADROOM = 32;

  /** How many rows to climb with every column before looking whether they have run parallel. */
  private static final int STRETCH = 256;

  private final Matrices matrices;
  private final Shape shape;
  private final int scale;
  private final long[][] cells;
  private final long[] inHole;
  private final long[][] stacks;
  private final long[] contributing;
  private final List<Integer> sources = new ArrayList<>();

  /** Its sources are filled in by {@link #load}. */
  private final FoldKernel.Form form;

  private long bound;

  private NarrowFold(Matrices matrices, Shape shape, int scale) {
    this.form = new FoldKernel.Form(matrices, sources);
    this.matrices = matrices;
    this.shape = shape;
    this.scale = scale;
    this.cells = new long[matrices.totals() * matrices.width()][];
    this.contributing = shape.scratch().emptyMask();
    this.inHole = new long[matrices.totals()];
    this.stacks = new long[matrices.totals()][];
  }

  /** Null if some number is too wide. */
  static @Nullable NarrowFold of(
      Matrices matrices, Shape shape, List<Numbers> columns, Matrix inside) {
    int scale = 0;
    for (int cell = 0; cell < columns.size(); cell++) {
      if (!(columns.get(cell) instanceof Narrow narrow)) {
        return null;
      }
      BigDecimal given = inside.cells()[cell];
      scale = Math.max(scale, Math.max(narrow.scale(), given == null ? 0 : given.scale()));
    }
    NarrowFold fold = new NarrowFold(matrices, shape, scale);
    return fold.load(columns, inside) ? fold : null;
  }

  private int scaleOf(int cell) {
    return matrices.semiring() == Semiring.MAX_PLUS || cell % matrices.width() == 0 ? scale : 0;
  }

  private boolean load(List<Numbers> columns, Matrix inside) {
    Scratch scratch = shape.scratch();
    long terms = (long) shape.rows() * matrices.totals();
    long largest = 0;
    for (int cell = 0; cell < cells.length; cell++) {
      Narrow column = (Narrow) columns.get(cell);
      if (scratch.isEmpty(column.valid())) {
        sources.add(FoldKernel.Form.ZERO);
        continue;
      }
      boolean addsConstant = cell % matrices.width() == 0 && form.adds(cell / matrices.width());
      Bits.or(
          contributing,
          addsConstant ? column.nonZero() : column.valid(),
          contributing,
          shape.rows());
      int twin = columns.indexOf(column);
      if (twin < cell && scaleOf(twin) == scaleOf(cell)) {
        sources.add(sources.get(twin));
        continue;
      }
      column = column.scale() > scaleOf(cell) ? null : column.atScale(scaleOf(cell));
      if (column == null || !column.hasRoomFor(HEADROOM * terms)) {
        return false;
      }
      largest = Math.max(largest, column.bound());
      if (scratch.isEmpty(scratch.and(column.valid(), shape.real()))) {
        sources.add(FoldKernel.Form.ZERO);
      } else if (column.isConstant()
          && column.constantValue() == matrices.semiring().one().longValue()
          && scratch.isEmpty(scratch.andNot(shape.real(), column.valid()))) {
        sources.add(FoldKernel.Form.ONE);
      } else {
        sources.add(cell);
        cells[cell] = column.filled(form.zero(), shape.real());
      }
    }
    bound = largest * terms;
    for (int total = 0; total < inHole.length; total++) {
      BigDecimal given = inside.cells()[total * matrices.width()];
      inHole[total] = given == null ? form.zero() : Narrow.unscale(given, scale);
      if (given != null) {
        if (inHole[total] == Narrow.TOO_LARGE
            || Math.abs(inHole[total]) >= Narrow.LIMIT / HEADROOM / inHole.length) {
          return false;
        }
        bound += Math.abs(inHole[total]);
      }
      stacks[total] = scratch.longs();
      Arrays.fill(stacks[total], 0, shape.height() + 2, form.identity(total));
    }
    return true;
  }

  Matrix summarize() {
    int hole = shape.hole();
    int width = matrices.width();
    long[] spine = new long[cells.length];
    Arrays.fill(spine, form.zero());
    for (int total = 0; total < inHole.length; total++) {
      spine[total * width + total + 1] = matrices.semiring().one().longValue();
    }
    Shape.Visits visits = shape.visits(contributing);
    run(1, visits, visits.hole() + 1, visits.count(), 0, stacks, spine);
    if (hole > 0) {
      climb(visits, spine);
    }
    Matrix roots = matrices.blank(false);
    for (int total = 0; total < inHole.length; total++) {
      roots.cells()[total * width] = decode(stacks[total][0], scale);
    }
    if (hole < 0) {
      return roots;
    }
    Matrix context = matrices.blank(true);
    for (int cell = 0; cell < spine.length; cell++) {
      context.cells()[cell] = decode(spine[cell], scaleOf(cell));
    }
    return matrices.beside(roots, context);
  }

  private int run(
      int spineColumns,
      Shape.Visits visits,
      int from,
      int to,
      int spineDepth,
      long[][] totals,
      long[] spine) {
    return FoldKernels.get(form, spineColumns)
        .run(visits.rows(), shape.depths(), from, to, spineDepth, cells, stacks, totals, spine);
  }

  /**
   * Folds the rows before the hole. A product of max-plus matrices soon has rank one, so that its
   * columns differ by constants; from there on one of them, and the constant column, stand for all.
   */
  private void climb(Shape.Visits visits, long[] spine) {
    int width = matrices.width();
    int depth = shape.depths()[shape.hole()];
    int to = visits.hole();
    long[] offsets = null;
    for (int stretch = STRETCH; to > 0 && offsets == null; to -= stretch, stretch *= 2) {
      depth = run(width, visits, Math.max(to - stretch, 0), to, depth, stacks, spine);
      offsets = form.isMaxPlus() ? mergeParallelColumns(spine) : null;
    }
    if (offsets != null) {
      run(2, visits, 0, to, depth, stacks, spine);
      for (int cell = 0; cell < spine.length; cell += width) {
        long shared = spine[cell + 1];
        for (int column = 1; column < width; column++) {
          spine[cell + column] = Math.max(shared + offsets[column], FoldKernel.MINUS_INFINITY);
        }
      }
    }
  }

  /**
   * If every column but the constant one is zero or a multiple of one of them, moves that to column
   * 1 and returns the multipliers. Otherwise returns null.
   */
  private long @Nullable [] mergeParallelColumns(long[] spine) {
    int width = matrices.width();
    long[] offsets = new long[width];
    Arrays.fill(offsets, FoldKernel.MINUS_INFINITY);
    int pivot = 0;
    while (pivot < spine.length && (pivot % width == 0 || isZero(spine[pivot]))) {
      pivot++;
    }
    if (pivot == spine.length) {
      return offsets;
    }
    int chosen = pivot % width;
    for (int column = 1; column < width; column++) {
      long head = spine[pivot - chosen + column];
      offsets[column] = isZero(head) ? FoldKernel.MINUS_INFINITY : head - spine[pivot];
      for (int cell = 0; cell < spine.length; cell += width) {
        long expected = spine[cell + chosen] + offsets[column];
        if (isZero(expected) ? !isZero(spine[cell + column]) : expected != spine[cell + column]) {
          return null;
        }
      }
    }
    for (int cell = 0; cell < spine.length; cell += width) {
      spine[cell + 1] = spine[cell + chosen];
    }
    return offsets;
  }

  private static boolean isZero(long unscaled) {
    return unscaled < FoldKernel.MINUS_INFINITY / 2;
  }

  private static @Nullable BigDecimal decode(long unscaled, int scale) {
    return isZero(unscaled) ? null : BigDecimal.valueOf(unscaled, scale);
  }

  List<Numbers> apply() {
    Scratch scratch = shape.scratch();
    int hole = shape.hole();
    long[][] totals = new long[inHole.length][];
    for (int total = 0; total < totals.length; total++) {
      totals[total] = scratch.longs();
      Arrays.fill(totals[total], 0, shape.rows(), form.identity(total));
    }
    Shape.Visits visits = shape.visits(contributing);
    run(0, visits, visits.hole() + 1, visits.count(), 0, totals, inHole);
    if (hole >= 0) {
      int depth = shape.depths()[hole];
      for (int total = 0; total < inHole.length; total++) {
        long seen = stacks[total][depth];
        stacks[total][depth] =
            form.adds(total) ? seen + inHole[total] : Math.max(seen, inHole[total]);
      }
      run(0, visits, 0, visits.hole(), 0, totals, inHole);
    }
    List<Numbers> columns = new ArrayList<>();
    for (int total = 0; total < totals.length; total++) {
      long[] valid =
          form.adds(total)
              ? scratch.all()
              : Lanes.between(
                  totals[total],
                  FoldKernel.MINUS_INFINITY / 2,
                  Narrow.LIMIT,
                  scratch.mask(),
                  shape.rows());
      columns.add(Narrow.of(scratch, valid, totals[total], scale, bound));
    }
    return columns;
  }
}
