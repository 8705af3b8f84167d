package io.spinecut.query.fold;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.fold.Matrices.Matrix;
import io.spinecut.query.kernel.Forest;
import io.spinecut.query.kernel.Integers;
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

  /** How many rows to climb with every column before looking for some to merge. */
  private static final int STRETCH = 64;

  private static final long[][] NO_TOTALS = {};

  private final Matrices matrices;
  private final Shape shape;
  private final int scale;
  private final long bound;
  private final long[] inHole;
  private final FoldRows rows;
  private final FoldKernel.Form form;
  private final Forest forest;
  private final long[] stack;

  private NarrowFold(
      Matrices matrices, Shape shape, int scale, long bound, long[] inHole, FoldRows rows) {
    this.matrices = matrices;
    this.shape = shape;
    this.scale = scale;
    this.bound = bound;
    this.inHole = inHole;
    this.rows = rows;
    this.form = rows.form();
    this.forest = shape.forest(rows.selection());
    int length = (forest.height() + 2) * inHole.length;
    this.stack = shape.scratch().stack(length);
    for (int total = 0; total < inHole.length; total++) {
      stack[total] = form.identity(total);
    }
    for (int filled = inHole.length; filled < length; filled *= 2) {
      System.arraycopy(stack, 0, stack, filled, Math.min(filled, length - filled));
    }
  }

  /** Null if some number is too wide. The children of the omitted rows count as their parents'. */
  static @Nullable NarrowFold of(
      Matrices matrices, Shape shape, List<Numbers> columns, Matrix inside, long[] omitted) {
    int scale = 0;
    for (int cell = 0; cell < columns.size(); cell++) {
      if (!(columns.get(cell) instanceof Narrow narrow)) {
        return null;
      }
      BigDecimal given = inside.cells()[cell];
      scale = Math.max(scale, Math.max(narrow.scale(), given == null ? 0 : given.scale()));
    }
    long terms = (long) shape.rows() * matrices.totals();
    long bound = 0;
    List<Narrow> scaled = new ArrayList<>();
    for (int cell = 0; cell < columns.size(); cell++) {
      Narrow column = (Narrow) columns.get(cell);
      int wanted = scaleOf(matrices, scale, cell);
      int twin = columns.indexOf(column);
      if (twin < cell && scaleOf(matrices, scale, twin) == wanted) {
        column = scaled.get(twin);
      } else if (!shape.scratch().isEmpty(column.valid())) {
        column = column.scale() > wanted ? null : column.atScale(wanted);
        if (column == null || !column.hasRoomFor(HEADROOM * terms)) {
          return null;
        }
        bound = Math.max(bound, column.bound() * terms);
      }
      scaled.add(column);
    }
    long[] inHole = new long[matrices.totals()];
    for (int total = 0; total < inHole.length; total++) {
      BigDecimal given = inside.cells()[total * matrices.width()];
      inHole[total] = given == null ? FoldKernel.zero(matrices) : Narrow.unscale(given, scale);
      if (given != null) {
        if (inHole[total] == Narrow.TOO_LARGE
            || Math.abs(inHole[total]) >= Narrow.LIMIT / HEADROOM / inHole.length) {
          return null;
        }
        bound += Math.abs(inHole[total]);
      }
    }
    return new NarrowFold(
        matrices, shape, scale, bound, inHole, new FoldRows(matrices, shape, scaled, omitted));
  }

  static int scaleOf(Matrices matrices, int scale, int cell) {
    return matrices.semiring() == Semiring.MAX_PLUS || cell % matrices.width() == 0 ? scale : 0;
  }

  Matrix summarize() {
    int hole = forest.hole();
    int width = matrices.width();
    long[] spine = new long[inHole.length * width];
    Arrays.fill(spine, form.zero());
    for (int total = 0; total < inHole.length; total++) {
      spine[total * width + total + 1] = matrices.semiring().one().longValue();
    }

    boolean onlyLeaves = forest.hasOnlyLeavesOffSpine();
    run(FoldKernels.get(form, 1, onlyLeaves), hole + 1, forest.rows(), 0, NO_TOTALS, spine);
    if (hole > 0) {
      climb(spine, onlyLeaves);
    }
    Matrix roots = matrices.blank(false);
    for (int total = 0; total < inHole.length; total++) {
      roots.cells()[total * width] = decode(stack[total], scale);
    }
    if (hole < 0) {
      return roots;
    }
    Matrix context = matrices.blank(true);
    for (int cell = 0; cell < spine.length; cell++) {
      context.cells()[cell] = decode(spine[cell], scaleOf(matrices, scale, cell));
    }
    return matrices.beside(roots, context);
  }

  private int run(
      FoldKernel kernel, int from, int to, int spineDepth, long[][] totals, long[] spine) {
    return kernel.run(
        forest.depths(), from, to, spineDepth, rows.cells(), rows.kinds(), stack, totals, spine);
  }

  /** Folds the rows before the hole, carrying ever fewer columns. */
  private void climb(long[] spine, boolean onlyLeaves) {
    SpineColumns columns = new SpineColumns(form, spine);
    int depth = forest.depths()[forest.hole()];
    FoldKernel[] byColumns = new FoldKernel[matrices.width() + 1];
    for (int to = forest.hole(), stretch = STRETCH; to > 0; to -= stretch, stretch *= 2) {
      int carried = columns.carried();
      if (byColumns[carried] == null) {
        byColumns[carried] = FoldKernels.get(form, carried, onlyLeaves);
      }
      depth = run(byColumns[carried], Math.max(to - stretch, 0), to, depth, NO_TOTALS, spine);
      columns.merge();
    }
    columns.restore();
  }

  private static @Nullable BigDecimal decode(long unscaled, int scale) {
    return FoldKernel.isMinusInfinity(unscaled) ? null : BigDecimal.valueOf(unscaled, scale);
  }

  List<Numbers> apply() {
    Scratch scratch = shape.scratch();
    int hole = forest.hole();
    long[][] totals = new long[inHole.length][];
    for (int total = 0; total < totals.length; total++) {
      totals[total] = scratch.longs();
    }

    FoldKernel kernel = FoldKernels.get(form, 0, false);
    run(kernel, hole + 1, forest.rows(), 0, totals, inHole);
    if (hole >= 0) {
      int depth = forest.depths()[hole];
      for (int total = 0; total < inHole.length; total++) {
        long seen = stack[depth * inHole.length + total];
        stack[depth * inHole.length + total] =
            form.adds(total) ? seen + inHole[total] : Math.max(seen, inHole[total]);
      }
      run(kernel, 0, hole, 0, totals, inHole);
    }
    List<Numbers> columns = new ArrayList<>();
    for (int total = 0; total < totals.length; total++) {
      if (hole >= 0) {
        totals[total][hole] = form.identity(total);
      }
      Integers packed = Integers.of(scratch, totals[total], forest.rows());
      long[] valid =
          form.adds(total)
              ? scratch.all()
              : rows.selection()
                  .unpack(packed.between(FoldKernel.MINUS_INFINITY / 2, Narrow.LIMIT));
      Integers byRow = scratch.everyRow().repack(packed, rows.selection());
      columns.add(Narrow.of(scratch, valid, byRow, scale, bound));
    }
    return columns;
  }
}
