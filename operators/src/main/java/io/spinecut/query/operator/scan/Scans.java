package io.spinecut.query.operator.scan;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Picks;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.operator.scalar.Logic;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Located;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.PathFrame;
import io.spinecut.tree.Tile;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/**
 * For each row, a total over the rows that it sees on an axis. A scan of a scan costs another pass,
 * but for the last three Boolean scans of a plan and sums over ancestors that go, through {@code
 * where}, addition and subtraction only, into a document-wide maximum or minimum.
 */
public final class Scans {
  private Scans() {}

  /** The rows that see a marked row: on {@code PARENT}, the children of the marked rows. */
  public static Operator<long[]> any(Axis axis, Operator<long[]> marks) {
    if (axis == Axis.PARENT && marks == Nodes.DOCUMENT) {
      return Nodes.TOP_LEVEL;
    }
    return marks == Logic.FALSE
        ? marks
        : Logic.or(new AnyMonoid.Scan(axis, marks), new WithinTile(axis, marks));
  }

  /** The depth of the deepest row that can see, on an axis, a row of at most some depth. */
  static int deepestSeeing(Axis axis, int depth) {
    return switch (axis) {
      case PARENT -> depth == Located.ANY_DEPTH ? depth : depth + 1;
      case CHILD, DESCENDANT, PRECEDING_SIBLING, FOLLOWING_SIBLING -> depth;
      case ANCESTOR, BEFORE, AFTER -> Located.ANY_DEPTH;
    };
  }

  /** Valid on every row, and 0 where no number is seen. */
  public static Operator<Numbers> sum(Axis axis, Operator<Numbers> numbers) {
    if (numbers == Arithmetic.NONE) {
      return Arithmetic.ZERO;
    }
    if (axis == Axis.CHILD && Arithmetic.areOnes(numbers)) {
      return new SumMonoid.ChildCount(numbers);
    }
    return axis == Axis.ANCESTOR
        ? new SumMonoid.AncestorScan(numbers)
        : totals(axis, SumMonoid.SUM, numbers);
  }

  public static Operator<Numbers> count(Axis axis, Operator<long[]> marks) {
    return sum(axis, Arithmetic.where(marks, Arithmetic.ONE));
  }

  /** Whether it is a {@link #count} of ancestors or of descendants. */
  public static boolean countsAlongPaths(Operator<?> numbers) {
    return numbers instanceof AxisScan<?, ?> scan
        && (scan.axis == Axis.ANCESTOR || scan.axis == Axis.DESCENDANT)
        && scan.name().equals(SumMonoid.SUM.name())
        && Arithmetic.isZeroOrOne(scan.inputs().getFirst());
  }

  /** Valid where a number is seen. On {@code PARENT} it is simply the parent's number. */
  public static Operator<Numbers> max(Axis axis, Operator<Numbers> numbers) {
    return numbers == Arithmetic.NONE ? numbers : totals(axis, ExtremeMonoid.MAX, numbers);
  }

  public static Operator<Numbers> min(Axis axis, Operator<Numbers> numbers) {
    return numbers == Arithmetic.NONE ? numbers : totals(axis, ExtremeMonoid.MIN, numbers);
  }

  private static <V> Operator<Numbers> totals(
      Axis axis, Monoid<Numbers, V> monoid, Operator<Numbers> numbers) {
    return axis == Axis.CHILD
        ? new ChildTotals<>(monoid, numbers)
        : new AxisScan<>(axis, monoid, numbers);
  }

  /** Of the nodes picked by the rows seen, the first in document order. */
  public static Operator<Picks> first(Axis axis, Operator<Picks> picks) {
    return new AxisScan<>(axis, PickMonoid.FIRST, picks);
  }

  /** The last in document order: of candidates on {@code ANCESTOR}, the nearest. */
  public static Operator<Picks> last(Axis axis, Operator<Picks> picks) {
    return new AxisScan<>(axis, PickMonoid.LAST, picks);
  }

  /**
   * The marked rows that have from {@code from} up to but not including {@code to} marked rows
   * before them. Tiles outside that window aren't read a second time.
   */
  public static Operator<long[]> window(Operator<long[]> marks, long from, long to) {
    var ranks = new AxisScan<>(Axis.BEFORE, SumMonoid.SUM, Arithmetic.where(marks, Arithmetic.ONE));
    return Logic.and(
        new NearWindow(ranks, from, to),
        marks,
        Arithmetic.compare(
            ranks, Relation.GREATER_OR_EQUAL, Arithmetic.constant(BigDecimal.valueOf(from))),
        Arithmetic.compare(ranks, Relation.LESS, Arithmetic.constant(BigDecimal.valueOf(to))));
  }

  /**
   * Whole tiles, among them every row that has fewer than {@code distance} counted rows between
   * itself and a marked row before it. Other tiles are ruled out by their boundaries alone.
   */
  public static Operator<long[]> shortlyAfter(
      Operator<long[]> marks, Operator<long[]> counted, int distance) {
    var ranks =
        new AxisScan<>(Axis.BEFORE, SumMonoid.SUM, Arithmetic.where(counted, Arithmetic.ONE));
    var latest = new AxisScan<>(Axis.BEFORE, ExtremeMonoid.MAX, Arithmetic.where(marks, ranks));
    return Operator.cheap(
        Operator.Scope.DOCUMENT,
        "shortly after",
        List.of(distance),
        List.of(marks, ranks, latest),
        frame -> {
          long before = frame.boundary(ranks).outside().inward().longValue();
          long inside = frame.boundary(ranks).inside().outward().longValue();
          Boundary<AxisScan.Summary<Optional<BigDecimal>>> marked = frame.boundary(latest);
          boolean near =
              isWithin(marked.outside().inward(), distance, before)
                  || isWithin(marked.inside().outward(), distance, before + inside)
                  || isMarked(frame.owner() instanceof Frame owner ? owner : frame, marks);
          return near ? frame.scratch().all() : frame.scratch().none();
        });
  }

  /**
   * A folded tile may have to be unfolded before its marks can be evaluated, and a path has only
   * some of them.
   */
  private static boolean isMarked(Frame frame, Operator<long[]> marks) {
    Tile tile = frame.tile();
    return !frame.isAbsent(marks)
        && (frame instanceof PathFrame
            || tile.fields() > 0
            || tile.hasFoldedText()
            || !frame.scratch().isEmpty(frame.among(frame.real(), marks)));
  }

  private static boolean isWithin(Optional<BigDecimal> earlier, int distance, long rank) {
    return earlier.isPresent() && rank - earlier.get().longValue() < distance;
  }
}
