package io.spinecut.query.fold;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
import io.spinecut.query.kernel.Shape;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows of a tile as a fold's kernel takes them. Leaves that add nothing are left out. The rest
 * may be sorted into <i>kinds</i> by which cells of their matrix are zero: a path of two steps, as
 * every recursion in JSON has, makes two kinds that each use half of the totals.
 */
final class FoldRows {
  private static final int MAX_KINDS = 4;

  /** With no more totals than this, one kind is quicker than a branch that may be mispredicted. */
  private static final int FEW_TOTALS = 2;

  private final Matrices matrices;
  private final Scratch scratch;
  private final Selection selection;
  private final FoldKernel.Form form;
  private final long[][] cells;
  private final long[][] kinds;

  /** The columns are at the fold's scale, and one that stands twice is the same object. */
  FoldRows(Matrices matrices, Shape shape, List<Narrow> columns, long[] omitted) {
    scratch = shape.scratch();
    List<List<Integer>> sources = new ArrayList<>();
    this.matrices = matrices;
    long[] needed = shape.needed(Axis.PARENT, contributing(columns));
    selection =
        scratch.isEmpty(omitted)
            ? scratch.atLeast(needed)
            : scratch.exactly(scratch.andNot(needed, omitted));
    long[] real = scratch.and(selection.mask(), shape.real());
    List<long[]> masks = matrices.totals() > FEW_TOTALS ? split(real, columns) : List.of(real);
    cells = new long[columns.size()][];
    for (long[] mask : masks) {
      sources.add(columns.stream().map(column -> source(column, columns, mask)).toList());
    }
    boolean hasGaps = false;
    for (int cell = 0; cell < cells.length; cell++) {
      long[] readers = scratch.none();
      for (int kind = 0; kind < masks.size(); kind++) {
        readers = sources.get(kind).contains(cell) ? scratch.or(readers, masks.get(kind)) : readers;
      }
      if (!scratch.isEmpty(readers)) {
        cells[cell] = columns.get(cell).filled(selection, FoldKernel.zero(matrices), readers);
        hasGaps |= !scratch.isWithin(readers, columns.get(cell).valid());
      }
    }
    form = new FoldKernel.Form(matrices, sources, hasGaps);
    kinds = masks.stream().limit(masks.size() - 1L).map(selection::pack).toArray(long[][]::new);
  }

  Selection selection() {
    return selection;
  }

  FoldKernel.Form form() {
    return form;
  }

  long[][] cells() {
    return cells;
  }

  long[][] kinds() {
    return kinds;
  }

  private long[] contributing(List<Narrow> columns) {
    int width = matrices.width();
    long[] rows = scratch.none();
    for (int cell = 0; cell < columns.size(); cell++) {
      Narrow column = columns.get(cell);
      boolean addsConstant = cell % width == 0 && FoldKernel.adds(matrices, cell / width);
      rows = scratch.or(rows, addsConstant ? column.nonZero() : column.valid());
    }
    return rows;
  }

  /** Splits the rows by where each column is valid, for as long as that makes few kinds. */
  private List<long[]> split(long[] rows, List<Narrow> columns) {
    List<long[]> masks = new ArrayList<>(List.of(rows));
    for (Narrow column : columns) {
      for (int kind = masks.size() - 1; kind >= 0 && masks.size() < MAX_KINDS; kind--) {
        long[] mask = masks.get(kind);
        long[] valid = scratch.and(mask, column.valid());
        if (!scratch.isEmpty(valid) && !scratch.isSame(valid, mask)) {
          masks.set(kind, valid);
          masks.add(scratch.andNot(mask, valid));
        }
      }
    }
    return masks;
  }

  private int source(Narrow column, List<Narrow> columns, long[] rows) {
    if (scratch.isEmpty(scratch.and(rows, column.valid()))) {
      return FoldKernel.Form.ZERO;
    }
    boolean isOne =
        column.isConstant()
            && column.constantValue() == matrices.semiring().one().longValue()
            && scratch.isWithin(rows, column.valid());
    return isOne ? FoldKernel.Form.ONE : columns.indexOf(column);
  }
}
