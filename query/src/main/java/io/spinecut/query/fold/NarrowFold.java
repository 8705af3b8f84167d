package io.spinecut.query.fold;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.fold.Matrices.Matrix;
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

  private final FoldKernel.Form form;
  private final Matrices matrices;
  private final Shape shape;
  private final int scale;
  private final long[][] cells;
  private final int[] strides;
  private final long[] inHole;
  private final long[][] stacks;
  private long bound;

  private NarrowFold(FoldKernel.Form form, Shape shape, int scale) {
    this.form = form;
    this.matrices = form.matrices();
    this.shape = shape;
    this.scale = scale;
    this.cells = new long[form.used().size()][];
    this.strides = new int[cells.length];
    this.inHole = new long[matrices.totals()];
    this.stacks = new long[matrices.totals()][];
  }

  /** Null if some number is too wide. */
  static @Nullable NarrowFold of(
      FoldKernel.Form form, Shape shape, List<Numbers> columns, Matrix inside) {
    int scale = 0;
    for (int cell = 0; cell < columns.size(); cell++) {
      if (!(columns.get(cell) instanceof Narrow narrow)) {
        return null;
      }
      BigDecimal given = inside.cells()[cell];
      scale = Math.max(scale, Math.max(narrow.scale(), given == null ? 0 : given.scale()));
    }
    NarrowFold fold = new NarrowFold(form, shape, scale);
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
      if (!form.used().get(cell)) {
        continue;
      }
      Narrow column = (Narrow) columns.get(cell);
      column = column.scale() > scaleOf(cell) ? null : column.atScale(scaleOf(cell));
      if (column == null || !column.hasRoomFor(HEADROOM * terms)) {
        return false;
      }
      largest = Math.max(largest, column.bound());
      if (scratch.isEmpty(scratch.and(column.valid(), shape.real()))) {
        cells[cell] = new long[] {form.zero()};
      } else if (column.isConstant()
          && scratch.isEmpty(scratch.andNot(shape.real(), column.valid()))) {
        cells[cell] = new long[] {column.constantValue()};
      } else {
        cells[cell] = column.filled(form.zero(), shape.real());
        strides[cell] = -1;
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
    FoldKernel kernel = FoldKernels.get(form, true);
    int hole = shape.hole();
    int width = matrices.width();
    long[] spine = new long[cells.length];
    Arrays.fill(spine, form.zero());
    for (int total = 0; total < inHole.length; total++) {
      spine[total * width + total + 1] = matrices.semiring().one().longValue();
    }
    kernel.run(shape.depths(), hole + 1, shape.rows(), 0, cells, strides, stacks, stacks, spine);
    Matrix roots = matrices.blank(false);
    if (hole > 0) {
      kernel.run(
          shape.depths(), 0, hole, shape.depths()[hole], cells, strides, stacks, stacks, spine);
    }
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

  private static @Nullable BigDecimal decode(long unscaled, int scale) {
    return unscaled < FoldKernel.MINUS_INFINITY / 2 ? null : BigDecimal.valueOf(unscaled, scale);
  }

  List<Numbers> apply() {
    FoldKernel kernel = FoldKernels.get(form, false);
    Scratch scratch = shape.scratch();
    int hole = shape.hole();
    long[][] totals = new long[inHole.length][];
    Arrays.setAll(totals, _ -> scratch.longs());
    kernel.run(shape.depths(), hole + 1, shape.rows(), 0, cells, strides, stacks, totals, inHole);
    if (hole >= 0) {
      int depth = shape.depths()[hole];
      for (int total = 0; total < inHole.length; total++) {
        long seen = stacks[total][depth];
        stacks[total][depth] =
            form.adds(total) ? seen + inHole[total] : Math.max(seen, inHole[total]);
        totals[total][hole] = form.identity(total);
      }
      kernel.run(shape.depths(), 0, hole, 0, cells, strides, stacks, totals, inHole);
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
