package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Limbs;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.RowOrder;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.PlainNumerals;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.item.Ordering;
import io.spinecut.query.plan.Field;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Output;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntBinaryOperator;

/**
 * Narrows a frame's rows to those that may be among the first in some order, by the columns of the
 * first key alone. Only the rest are made into entries.
 */
final class Contenders {
  /** Beside a key of another type, one value stands for all of its own. */
  private static final Datum ANY_NUMBER = new Datum.Decimal(BigDecimal.ZERO);

  private static final Datum ANY_STRING = new Datum.Plain(Answer.Type.STRING, "");

  private final Frame frame;
  private final Scratch scratch;
  private final List<Output.Order> order;

  Contenders(Frame frame, List<Output.Order> order) {
    this.frame = frame;
    this.scratch = frame.scratch();
    this.order = order;
  }

  /** The forms of the first key, of which no row has two. */
  private List<Field.Case> keys() {
    return order.isEmpty() ? List.of() : order.getFirst().key().cases();
  }

  /** Clears rows that come after an entry. With {@code allLater}, so do those that tie with it. */
  void dropAfter(Shortlist.Entry last, boolean allLater, long[] rows) {
    if (order.isEmpty()) {
      return;
    }
    boolean ties = allLater && order.size() == 1;
    Datum threshold = last.keys().getFirst();
    long[] keyless = rows;
    for (Field.Case key : keys()) {
      long[] keyed = frame.among(keyless, key.when());
      keyless = scratch.andNot(keyless, keyed);
      if (!scratch.isEmpty(keyed)) {
        dropAfter(key, threshold, ties, keyed, rows);
      }
    }
    if (loses(Datum.Plain.EMPTY, threshold, ties)) {
      Bits.andNot(rows, keyless, rows, scratch.rows());
    }
  }

  private boolean loses(Datum key, Datum threshold, boolean ties) {
    int sign = Ordering.of(order.subList(0, 1)).compare(List.of(key), List.of(threshold));
    return sign > 0 || (sign == 0 && ties);
  }

  /** Narrows the rows that have one form of key to those that lose, and clears these. */
  private void dropAfter(
      Field.Case key, Datum threshold, boolean ties, long[] beaten, long[] rows) {
    Relation ascending = ties ? Relation.GREATER_OR_EQUAL : Relation.GREATER;
    Relation worse = order.getFirst().descending() ? ascending.swapped() : ascending;
    switch (key) {
      case Field.NumberCase it when threshold.number() instanceof BigDecimal number ->
          NumberMath.retain(
              frame.get(it.column()), worse, Numbers.constant(scratch, number), beaten);
      case Field.NumeralCase it when threshold instanceof Datum.Decimal -> {
        Slice plain = Slice.of(threshold.text());
        frame
            .get(it.column())
            .retain(
                value ->
                    PlainNumerals.isComparable(value)
                        && worse.holds(PlainNumerals.compare(value, plain)),
                beaten);
      }
      case Field.StringCase it when threshold.type() == Answer.Type.STRING -> {
        Slice bytes = Slice.of(threshold.text());
        frame.get(it.column()).retain(value -> worse.holds(Utf8.compare(value, bytes)), beaten);
      }
      case Field.NumeralCase it when loses(ANY_NUMBER, threshold, false) ->
          frame.get(it.column()).retain(PlainNumerals::isComparable, beaten);
      case Field.StringCase _ when loses(ANY_STRING, threshold, false) -> {}
      case Field.BooleanCase it -> {
        long[] holds = frame.among(beaten, it.column());
        if (!loses(new Datum.Plain(Answer.Type.BOOLEAN, "false"), threshold, ties)) {
          Bits.and(beaten, holds, beaten, scratch.rows());
        }
        if (!loses(new Datum.Plain(Answer.Type.BOOLEAN, "true"), threshold, ties)) {
          Bits.andNot(beaten, holds, beaten, scratch.rows());
        }
      }
      default -> {
        return;
      }
    }
    Bits.andNot(rows, beaten, rows, scratch.rows());
  }

  /** Clears rows that come after at least {@code keep} others of the mask. */
  void keepBest(int keep, long[] rows) {
    keys().forEach(key -> keepBest(key, keep, rows));
  }

  private void keepBest(Field.Case key, int keep, long[] rows) {
    if (scratch.count(rows) <= 2L * keep) {
      return;
    }
    long[] keyed = frame.among(rows, key.when());
    if (scratch.isEmpty(keyed)) {
      return;
    }
    switch (key) {
      case Field.NumberCase it
          when frame.get(it.column()).where(keyed) instanceof Narrow numbers -> {
        long[] values = numbers.values();
        keepBest(
            keep,
            numbers.valid(),
            (left, right) -> Long.compare(values[left], values[right]),
            rows);
      }
      case Field.NumberCase it when frame.get(it.column()).where(keyed) instanceof Limbs numbers ->
          keepBest(keep, numbers.valid(), new RowOrder(numbers), rows);
      case Field.NumeralCase it -> {
        Texts texts = frame.get(it.column());
        texts.retain(PlainNumerals::isComparable, keyed);
        keepBest(keep, keyed, byText(texts, PlainNumerals::compare), rows);
      }
      case Field.StringCase it ->
          keepBest(keep, keyed, byText(frame.get(it.column()), Utf8::compare), rows);
      case Field.BooleanCase it -> {
        long[] holds = frame.among(keyed, it.column());
        keepBest(
            keep,
            keyed,
            (left, right) -> Boolean.compare(Bits.get(holds, left), Bits.get(holds, right)),
            rows);
      }
      default -> {}
    }
  }

  /** Compares a row with a pivot, which is read only when it changes. */
  private static IntBinaryOperator byText(Texts texts, Comparator<Slice> ascending) {
    Slice pivot = new Slice();
    Slice other = new Slice();
    int[] pivotRow = {-1};
    return (left, right) -> {
      if (right != pivotRow[0]) {
        texts.read(right, pivot);
        pivotRow[0] = right;
      }
      texts.read(left, other);
      return ascending.compare(other, pivot);
    };
  }

  /** Quickselect, which keeps the listed rows in order so that the first of those that tie win. */
  private void keepBest(int keep, long[] keyed, IntBinaryOperator ascending, long[] rows) {
    int direction = order.getFirst().descending() ? -1 : 1;
    int[] open = scratch.ints();
    int[] signs = scratch.ints();
    int count = Bits.list(keyed, scratch.rows(), open);
    for (int room = keep; count > room; ) {
      int pivot = open[ThreadLocalRandom.current().nextInt(count)];
      int better = 0;
      int tied = 0;
      for (int at = 0; at < count; at++) {
        signs[at] = direction * Integer.signum(ascending.applyAsInt(open[at], pivot));
        better += signs[at] >>> 31;
        tied += ~signs[at] & 1;
      }
      if (better < room && better + tied >= room) {
        dropLosers(open, signs, count, order.size() == 1 ? room - better : tied, rows);
        return;
      }
      int undecided = better >= room ? -1 : 1;
      if (undecided < 0) {
        dropLosers(open, signs, count, 0, rows);
      } else {
        room -= better + tied;
      }
      int left = 0;
      for (int at = 0; at < count; at++) {
        open[left] = open[at];
        left += signs[at] == undecided ? 1 : 0;
      }
      count = left;
    }
  }

  /** Clears the rows that are worse than the pivot, and all but so many that tie with it. */
  private static void dropLosers(int[] open, int[] signs, int count, int ties, long[] rows) {
    for (int at = 0, tied = 0; at < count; at++) {
      tied += ~signs[at] & 1;
      long loses = signs[at] >= (tied > ties ? 0 : 1) ? 1 : 0;
      rows[open[at] >>> 6] &= ~(loses << open[at]);
    }
  }
}
