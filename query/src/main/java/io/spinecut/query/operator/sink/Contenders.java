package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.plan.Field;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Output;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Narrows a frame's rows to those that may be among the first in some order, by the columns of the
 * first key alone. Only the rest are made into entries.
 */
final class Contenders {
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

  /** Null unless the key is a number. */
  private @Nullable Numbers numbers(Field.Case key, long[] rows) {
    return switch (key) {
      case Field.NumberCase it -> frame.get(it.column());
      case Field.NumeralCase it -> frame.get(it.column()).numbers(rows);
      default -> null;
    };
  }

  /** Clears rows that come after an entry. With {@code allLater}, so do those that tie with it. */
  void dropAfter(Shortlist.Entry last, boolean allLater, long[] rows) {
    keys().forEach(key -> dropAfter(key, last, allLater, rows));
  }

  private void dropAfter(Field.Case key, Shortlist.Entry last, boolean allLater, long[] rows) {
    long[] beaten = frame.among(rows, key.when());
    if (scratch.isEmpty(beaten)) {
      return;
    }
    boolean ties = allLater && order.size() == 1;
    Relation ascending = ties ? Relation.GREATER_OR_EQUAL : Relation.GREATER;
    Relation worse = order.getFirst().descending() ? ascending.swapped() : ascending;
    Datum threshold = last.keys().getFirst();
    if (threshold instanceof Datum.Decimal(BigDecimal number)
        && numbers(key, beaten) instanceof Numbers numbers) {
      NumberMath.retain(numbers, worse, Numbers.constant(scratch, number), beaten);
    } else if (key instanceof Field.StringCase it
        && threshold instanceof Datum.Plain(Answer.Type type, String text)
        && type == Answer.Type.STRING) {
      Slice bytes = Slice.of(text);
      frame.get(it.column()).retain(value -> worse.holds(Utf8.compare(value, bytes)), beaten);
    } else {
      return;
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
    if (numbers(key, keyed) instanceof Numbers all && all.where(keyed) instanceof Narrow numbers) {
      long[] values = numbers.values();
      keepBest(
          keep, numbers.valid(), (left, right) -> Long.compare(values[left], values[right]), rows);
    } else if (key instanceof Field.StringCase it) {
      Texts texts = frame.get(it.column());
      Slice pivot = new Slice();
      Slice other = new Slice();
      int[] pivotRow = {-1};
      keepBest(
          keep,
          keyed,
          (left, right) -> {
            if (right != pivotRow[0]) {
              texts.read(right, pivot);
              pivotRow[0] = right;
            }
            texts.read(left, other);
            return Utf8.compare(other, pivot);
          },
          rows);
    }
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
