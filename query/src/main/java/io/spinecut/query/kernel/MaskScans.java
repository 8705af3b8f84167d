package io.spinecut.query.kernel;

import io.spinecut.tree.bits.Bits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Boolean scans within one tile. Results are remembered by their marks, since the worlds of a pass
 * and the kernels on numbers often ask for the same scan.
 */
final class MaskScans {
  private record Known(Axis axis, long[] marks, long[] result) {}

  private final Shape shape;
  private final Scratch scratch;
  private final List<Known> known = new ArrayList<>();
  private final Map<Selection, long[]> selectedTokens = new HashMap<>();
  private @Nullable TokenScans tokenScans;
  private @Nullable Leading leading;

  /** By axis, whether a sparse scan has given up on this tile, as the next is then likely to. */
  private int gaveUp;

  MaskScans(Shape shape) {
    this.shape = shape;
    this.scratch = shape.scratch();
  }

  /** The rows that see a marked row. */
  long[] scan(Axis axis, long[] marks) {
    if (scratch.isEmpty(marks)) {
      return scratch.none();
    }
    for (Known before : known) {
      if (before.axis == axis && scratch.isSame(before.marks, marks)) {
        return before.result;
      }
    }
    long[] sparse = sparse(axis, marks);
    long[] result = sparse != null ? sparse : scanAll(axis, marks);
    known.add(new Known(axis, scratch.copy(marks), result));
    return result;
  }

  private boolean isWorthTrying(Axis axis, long[] marks) {
    if (!axis.isVertical() || (gaveUp >>> axis.ordinal() & 1) != 0) {
      return false;
    }
    int count = scratch.count(marks);
    return SparseScans.areFew(count, shape.rows())
        && (axis != Axis.DESCENDANT
            || count == 1
            || SparseScans.areTreesSmall(scratch.count(shape.roots()), shape.rows()));
  }

  private long @Nullable [] sparse(Axis axis, long[] marks) {
    return isWorthTrying(axis, marks)
        ? noting(axis, SparseScans.scan(axis, shape.parentheses(), marks, scratch))
        : null;
  }

  private long @Nullable [] noting(Axis axis, long @Nullable [] found) {
    gaveUp |= found == null ? 1 << axis.ordinal() : 0;
    return found;
  }

  /** As {@link Shape#retainSeeing}. */
  void retainSeeing(Axis axis, UnaryOperator<long[]> marksAmong, long[] rows) {
    if (axis == Axis.PARENT && isWorthTrying(Axis.CHILD, rows)) {
      int[] parentOf = scratch.ints();
      if (noting(Axis.CHILD, SparseScans.parents(shape.parentheses(), rows, parentOf, scratch))
          instanceof long[] parents) {
        long[] marks = marksAmong.apply(parents);
        scratch.retain(rows, row -> parentOf[row] >= 0 && Bits.get(marks, parentOf[row]));
        return;
      }
    }
    long[] seen = sparse(axis.inverse(), rows);
    retainSeeingAny(
        axis,
        marksAmong.apply(seen == null ? shape.real() : scratch.and(seen, shape.real())),
        rows);
  }

  private void retainSeeingAny(Axis axis, long[] marks, long[] rows) {
    if (axis == Axis.PARENT && leading != null && leading.covers(rows)) {
      leading.retainChildrenOf(marks, rows);
    } else {
      Bits.and(rows, scan(axis, marks), rows, shape.rows());
    }
  }

  private long[] scanAll(Axis axis, long[] marks) {
    return switch (axis) {
      case CHILD -> parentsOf(marks);
      case PARENT -> childrenOf(marks);
      case ANCESTOR -> toRows(tokenScans().descendantsOf(toTokens(marks)));
      case DESCENDANT -> toRows(tokenScans().ancestorsOf(toTokens(marks)));
      case PRECEDING_SIBLING -> siblingsOf(marks, 1);
      case FOLLOWING_SIBLING -> siblingsOf(marks, -1);
      case BEFORE -> scratch.range(scratch.next(marks, 0) + 1, shape.rows());
      case AFTER -> scratch.range(0, Bits.last(marks, shape.rows()));
    };
  }

  private long[] childrenOf(long[] marks) {
    // Only so many marks are at all likely to include every parent.
    return 2 * scratch.count(marks) > shape.rows() && scratch.isWithin(shape.parents(), marks)
        ? scratch.andNot(scratch.all(), shape.roots())
        : toRows(tokenScans().childrenOf(toTokens(marks)));
  }

  private long[] parentsOf(long[] marks) {
    if (coversEveryChild(marks)) {
      return parentsOfAll(marks);
    }
    // Only leaves are at all likely to be leading, and only they are worth finding out about.
    if (leading == null && !scratch.overlap(marks, shape.parents())) {
      leading = shape.forest(scratch.everyRow()).leading();
    }
    return leading != null && leading.covers(marks)
        ? leading.parentsOf(marks)
        : toRows(tokenScans().parentsOf(toTokens(marks)));
  }

  /** The opens and closes of some rows. */
  long[] tokensOf(Selection rows) {
    return selectedTokens.computeIfAbsent(
        rows, _ -> tokenScans().withCloses(toTokens(rows.mask())));
  }

  /** The parentheses of some rows alone. */
  long[] parenthesesOf(Selection rows) {
    long[] kept = scratch.parentheses();
    Bits.extract(shape.parentheses(), tokensOf(rows), 2 * shape.rows(), kept);
    return kept;
  }

  private TokenScans tokenScans() {
    if (tokenScans == null) {
      tokenScans = new TokenScans(shape.parentheses(), 2 * shape.rows(), scratch);
    }
    return tokenScans;
  }

  long[] toTokens(long[] rows) {
    long[] tokens = scratch.parentheses();
    Bits.deposit(rows, shape.parentheses(), 2 * shape.rows(), tokens);
    return tokens;
  }

  private long[] toRows(long[] tokens) {
    long[] rows = scratch.mask();
    Bits.extract(tokens, shape.parentheses(), 2 * shape.rows(), rows);
    return rows;
  }

  /** Whether every row is marked, but perhaps for the hole and row 0, which is nobody's child. */
  private boolean coversEveryChild(long[] marks) {
    int hole = shape.hole();
    int exempt = (hole > 0 && !Bits.get(marks, hole) ? 1 : 0) + (Bits.get(marks, 0) ? 0 : 1);
    return scratch.count(marks) + exempt == shape.rows();
  }

  private long[] parentsOfAll(long[] marks) {
    int hole = shape.hole();
    if (hole <= 0 || Bits.get(marks, hole) || !shape.holeIsOnlyChild()) {
      return shape.parents();
    }
    long[] into = scratch.copy(shape.parents());
    Bits.clear(into, hole - 1);
    return into;
  }

  /** The rows beyond a marked sibling, going forward for a step of 1 and backward for -1. */
  private long[] siblingsOf(long[] marks, int step) {
    int rows = shape.rows();
    char[] depths = shape.depths();
    byte[] flags = Lanes.toBytes(marks, scratch.bytes(), rows);
    byte[] passed = scratch.bytes();
    Arrays.fill(passed, 0, shape.height() + 2, (byte) 0);
    for (int done = 0, row = step > 0 ? 0 : rows - 1; done < rows; done++, row += step) {
      int depth = depths[row];
      byte seen = passed[depth];
      passed[depth] = (byte) (seen | flags[row]);
      passed[depth + 1] = 0;
      flags[row] = seen;
    }
    return Lanes.havingBit(flags, 0, scratch.mask(), rows);
  }
}
