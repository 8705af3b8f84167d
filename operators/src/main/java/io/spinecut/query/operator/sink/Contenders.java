package io.spinecut.query.operator.sink;

import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.item.Ordering;
import io.spinecut.query.operator.scalar.Logic;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Origin;
import io.spinecut.query.physical.Output;
import io.spinecut.tree.Extent;
import io.spinecut.tree.bits.Bits;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Narrows a frame's rows to the first in some order, by the keys' columns and with no object for a
 * row. Each key is read only for the rows that tie on those before it.
 */
final class Contenders {
  /** With more rows than this for each that is kept, a sample finds a bound first. */
  static final int SAMPLE_ABOVE = 16;

  private static final Field BY_POSITION =
      Field.of(new Field.NumberCase(Logic.TRUE, Nodes.POSITION));

  private final Frame frame;
  private final Scratch scratch;
  private final List<Output.Order> order;
  private final List<Ordering.Direction> directions;
  private final boolean inDocument;
  private final @Nullable RowSource grouping;
  private long @Nullable [] lastTies;

  /** Rows that tie are in the order of their nodes. */
  Contenders(Frame frame, List<Output.Order> order) {
    this(frame, order, true, null);
  }

  /** Unless {@code inDocument}, they are in their own. They may be a grouping's groups. */
  Contenders(
      Frame frame, List<Output.Order> order, boolean inDocument, @Nullable RowSource grouping) {
    this.grouping = grouping;
    this.frame = frame;
    this.scratch = frame.scratch();
    this.order = order;
    this.directions = Ordering.of(order).directions();
    this.inDocument = inDocument;
  }

  /**
   * Whether every row is later than an entry: in the document, or among groups, of which a frame
   * has its own in the order of their keys.
   */
  boolean areAllLater(Shortlist.Entry last) {
    return (inDocument ? earliest() : frame.firstGroup()) > last.position()
        && (grouping == null
            || Ordering.ASCENDING.compare(grouping.tieBreak(frame, 0), last.tieBreak()) > 0);
  }

  /** Whether the order is the reverse of the document's, and the whole tile precedes an entry. */
  boolean areAllEarlierInReverse(Shortlist.Entry last) {
    if (!inDocument
        || !isReverse(order)
        || !(last.keys().getFirst() instanceof Datum.Decimal(BigDecimal bound))) {
      return false;
    }
    Extent extent = frame.extent();
    long afterHole = extent.after() == 0 ? 0 : frame.origin().skipped() + extent.after();
    return BigDecimal.valueOf(frame.origin().start() + extent.before() + afterHole).compareTo(bound)
        < 0;
  }

  static boolean isReverse(List<Output.Order> order) {
    return !order.isEmpty()
        && order.getFirst().descending()
        && order.getFirst().key().equals(BY_POSITION);
  }

  /** A field that follows a nested child comes after all that fills the tile's hole. */
  private long earliest() {
    Origin origin = frame.origin();
    boolean followsHole =
        frame.owner() instanceof Frame owner
            && owner.tile().hole() >= 0
            && frame.tile().fieldsBeforeHole() == 0;
    return origin.start() + (followsHole ? frame.extent().before() + origin.skipped() : 0);
  }

  /** Clears the rows that come after an entry. */
  void dropAfter(Shortlist.Entry last, long[] rows) {
    long[] tied = rows;
    for (int level = 0; level < order.size() && !scratch.isEmpty(tied); level++) {
      Datum bound = last.keys().get(level);
      boolean tiesLose = level == order.size() - 1 && areAllLater(last);
      List<Stratum> strata = Stratum.of(frame, order.get(level).key(), tied);
      tied = scratch.none();
      for (Stratum stratum : strata) {
        tied = scratch.or(tied, dropAfter(stratum, directions.get(level), bound, tiesLose, rows));
      }
    }
    if (!scratch.isEmpty(tied) && (inDocument || areAllLater(last))) {
      Datum position = new Datum.Decimal(BigDecimal.valueOf(last.position()));
      drop(areAllLater(last) ? tied : among(positions(tied), Relation.GREATER, position), rows);
    }
  }

  /** Returns the rows that are left and tie with the bound. */
  private long[] dropAfter(
      Stratum stratum, Ordering.Direction direction, Datum bound, boolean tiesLose, long[] rows) {
    if (stratum instanceof Stratum.Ranged ranged && ranged.isOfKind(bound)) {
      Relation worse = tiesLose ? Relation.GREATER_OR_EQUAL : Relation.GREATER;
      drop(among(ranged, direction.descending() ? worse.swapped() : worse, bound), rows);
      return tiesLose ? scratch.none() : equal(ranged, bound, rows);
    }
    int sign = direction.compare(stratum.typical(), bound);
    if (sign > 0) {
      drop(stratum.rows(), rows);
    }
    return sign == 0 ? stratum.rows() : scratch.none();
  }

  private long[] among(Stratum.Ranged stratum, Relation relation, Datum bound) {
    long[] found = scratch.copy(stratum.rows());
    stratum.retain(relation, bound, found);
    return found;
  }

  private long[] equal(Stratum.Ranged stratum, Datum key, long[] rows) {
    long[] found = Bits.and(stratum.rows(), rows, scratch.mask(), scratch.rows());
    if (!scratch.isEmpty(found)) {
      stratum.retain(Relation.EQUAL, key, found);
    }
    return found;
  }

  private void drop(long[] losers, long[] rows) {
    Bits.andNot(rows, losers, rows, scratch.rows());
  }

  private Stratum.Ranged positions(long[] rows) {
    return new Stratum.OfNumbers(scratch, frame.get(Nodes.POSITION).where(scratch.copy(rows)));
  }

  /** Clears all rows but the first {@code keep}. */
  void keepBest(int keep, long[] rows) {
    keepBest(0, keep, scratch.copy(rows), rows);
  }

  /**
   * The same for rows in any order: those that tie with the last of the first stay too. It returns
   * those, if some are too many.
   */
  long[] keepBestWithTies(int keep, long[] rows) {
    lastTies = scratch.none();
    keepBest(keep, rows);
    return lastTies;
  }

  /** Of some rows that tie on the keys before a level, clears all but the first few. */
  private void keepBest(int level, int keep, long[] tied, long[] rows) {
    if (scratch.count(tied) <= keep) {
      return;
    }
    if (keep == 0) {
      drop(tied, rows);
    } else if (level == order.size()) {
      if (lastTies == null) {
        keepEarliest(keep, tied, rows);
      } else {
        lastTies = tied;
      }
    } else {
      Ordering.Direction direction = directions.get(level);
      List<Stratum> strata = Stratum.of(frame, order.get(level).key(), tied);
      strata.sort(Comparator.comparing(Stratum::typical, direction::compare));
      int room = keep;
      for (Stratum stratum : strata) {
        int count = scratch.count(stratum.rows());
        if (stratum instanceof Stratum.Ranged ranged && room > 0 && count > room) {
          long[] ties = cut(ranged, direction.descending(), room, rows);
          int better = scratch.count(scratch.and(ranged.rows(), rows)) - scratch.count(ties);
          keepBest(level + 1, room - better, ties, rows);
        } else {
          keepBest(level + 1, room, stratum.rows(), rows);
        }
        room = Math.max(0, room - count);
      }
    }
  }

  private void keepEarliest(int keep, long[] tied, long[] rows) {
    if (inDocument && !frame.tile().isInDocumentOrder()) {
      var _ = cut(positions(tied), false, keep, rows);
      return;
    }
    int end = 0;
    for (int kept = 0; kept < keep; kept++) {
      end = scratch.next(tied, end) + 1;
    }
    drop(scratch.andNot(tied, scratch.range(0, end)), rows);
  }

  /** Clears the rows that are worse than the one of a rank, and returns those that tie with it. */
  private long[] cut(Stratum.Ranged stratum, boolean descending, int rank, long[] rows) {
    Relation worse = descending ? Relation.LESS : Relation.GREATER;
    int[] open = scratch.ints();
    int count = Bits.list(stratum.rows(), scratch.rows(), open);
    if (count / SAMPLE_ABOVE > rank) {
      // As many rows beat the sample's bound as the sample has, whatever order they are in.
      int sampled = (int) Math.sqrt((double) count * rank);
      for (int at = 0; at < sampled; at++) {
        open[at] = open[(int) ((long) at * count / sampled)];
      }
      Datum bound = stratum.get(select(stratum, descending, open, sampled, rank));
      drop(among(stratum, worse, bound), rows);
      long[] ties = equal(stratum, bound, rows);
      count =
          Bits.list(scratch.andNot(scratch.and(stratum.rows(), rows), ties), scratch.rows(), open);
      if (count < rank) {
        return ties;
      }
    }
    Datum bound = stratum.get(select(stratum, descending, open, count, rank));
    long[] losers = Bits.and(stratum.rows(), rows, scratch.mask(), scratch.rows());
    stratum.retain(worse, bound, losers);
    drop(losers, rows);
    return equal(stratum, bound, rows);
  }

  /** Quickselect: a listed row whose key is that of a rank, counted from 1. It spoils the list. */
  private int select(Stratum.Ranged stratum, boolean descending, int[] open, int listed, int rank) {
    IntBinaryOperator ascending = stratum.comparator();
    int direction = descending ? -1 : 1;
    int[] signs = scratch.ints();
    int count = listed;
    for (int room = rank; ; ) {
      int pivot = open[ThreadLocalRandom.current().nextInt(count)];
      int better = 0;
      int tied = 0;
      for (int at = 0; at < count; at++) {
        signs[at] = direction * Integer.signum(ascending.applyAsInt(open[at], pivot));
        better += signs[at] >>> 31;
        tied += ~signs[at] & 1;
      }
      if (better < room && better + tied >= room) {
        return pivot;
      }
      int undecided = better >= room ? -1 : 1;
      room -= undecided > 0 ? better + tied : 0;
      int left = 0;
      for (int at = 0; at < count; at++) {
        open[left] = open[at];
        left += signs[at] == undecided ? 1 : 0;
      }
      count = left;
    }
  }
}
