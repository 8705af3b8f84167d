package io.spinecut.tree.format.v3;

import static java.util.Objects.requireNonNull;

import io.spinecut.tree.Limb;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.TimeSpan;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Scratch;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Turns tests on the text of numbers and timestamps into tests on limbs, which spell nothing. */
final class SpelledRanges {
  /** Spelling one timestamp costs about as much as unpacking so many. */
  private static final int ROWS_A_SPELLING = 256;

  private SpelledRanges() {}

  /** Clears from the mask some of the rows that don't have a number. */
  static void retainNear(BigDecimal number, ColumnNumbers column, long[] rows) {
    StoredLimb first = column.limbs().getFirst();
    BigDecimal digits = number.setScale(first.scale(), RoundingMode.DOWN);
    if (first.isDense() && digits.precision() <= Numeral.MAX_DIGITS) {
      long unscaled = digits.unscaledValue().longValueExact();
      retainBetween(first, unscaled, unscaled, column, rows);
    }
  }

  /** Whether some timestamp from the earliest to the latest lies in a range. */
  static boolean overlaps(TextRange range, ColumnHeader header) {
    return !range.follows(greatestText(header)) && !range.precedes(leastText(header));
  }

  /** No text of a column of timestamps is less. */
  static Slice leastText(ColumnHeader header) {
    return header.clockForm() instanceof ClockForm form
        ? form.spell(header.minimum())
        : toTheSecond(header).spell(firstSecond(requireNonNull(header.timeSpan())));
  }

  /** None is greater. */
  static Slice greatestText(ColumnHeader header) {
    if (header.clockForm() instanceof ClockForm form) {
      return form.spell(header.maximum());
    }
    Slice text = toTheSecond(header).spell(lastSecond(requireNonNull(header.timeSpan())));
    text.bytes()[text.end() - 1]++;
    return text;
  }

  /** The form that all texts of a column with {@link MixedForms} start with. */
  private static ClockForm toTheSecond(ColumnHeader header) {
    return ClockForm.toTheSecond(requireNonNull(header.mixedForms()).separator());
  }

  private static long firstSecond(TimeSpan span) {
    return Math.max(span.localFrom(), ClockForm.FIRST_SECOND);
  }

  private static long lastSecond(TimeSpan span) {
    return Math.min(span.localUntil() - 1, ClockForm.LAST_SECOND);
  }

  /** Clears from the mask the rows that don't have a timestamp in a range. */
  static void retain(TextRange range, ClockForm form, ColumnNumbers column, long[] rows) {
    Limb ticks = column.limbs().getFirst();
    Ticks within = within(range, form, ticks.minimum(), ticks.maximum());
    retainBetween(ticks, within.from, within.until - 1, column, rows);
  }

  /**
   * The same for {@link MixedForms}. Texts are in the order of their clocks' seconds. So instants
   * settle the rows that are hours from both ends, and zones all but those in the ends' own
   * seconds.
   *
   * @param byText clears from a mask the rows that fail
   */
  static void retainMixed(
      TextRange range,
      ColumnHeader header,
      StoredTimes times,
      ColumnNumbers column,
      long[] rows,
      Consumer<long[]> byText) {
    TimeSpan span = requireNonNull(header.timeSpan());
    Ticks seconds = within(range, toTheSecond(header), firstSecond(span), lastSecond(span));
    long unit = Numeral.powerOfTen(header.scale());
    Ticks possible = new Ticks((seconds.from - 1) * unit, seconds.until * unit);
    Ticks sure = new Ticks(seconds.from * unit, (seconds.until - 1) * unit);
    long west = 60 * unit * span.leastOffset();
    long east = 60 * unit * span.greatestOffset();
    Limb instants = times.instants();
    int count = column.rows();
    retainBetween(instants, possible.from - east, possible.until - west - 1, column, rows);

    Scratch.Pool temporary = column.scratch().temporary;
    int mark = temporary.mark();
    long[] unsure = temporary.mask(count);
    instants.between(sure.from - west, sure.until - east - 1, unsure);
    var _ = Bits.andNot(rows, unsure, unsure, count);
    var _ = Bits.andNot(rows, unsure, rows, count);
    if (Bits.count(unsure, count) > count / ROWS_A_SPELLING) {
      settleByZones(times, possible, sure, column, unsure, rows);
    }
    if (!Bits.isEmpty(unsure, count)) {
      byText.accept(unsure);
      Bits.or(unsure, rows, count);
    }
    temporary.release(mark);
  }

  /**
   * Moves the rows whose clocks are sure to another mask, and clears those that aren't possible.
   */
  private static void settleByZones(
      StoredTimes times,
      Ticks possible,
      Ticks sure,
      ColumnNumbers column,
      long[] unsure,
      long[] passed) {
    int count = column.rows();
    long minute = 60 * Numeral.powerOfTen(times.instants().scale());
    long[] shifts = times.zones().stream().mapToLong(zone -> minute * zone.offset()).toArray();
    long[] instants = column.scratch().temporary.longs(count);
    int[] forms = column.scratch().temporary.ints(count);
    times.instants().unscaled(instants);
    times.forms(forms);
    for (int word = 0; word < Bits.words(count); word++) {
      long mayPass = 0;
      long passes = 0;
      for (long left = unsure[word]; left != 0; left &= left - 1) {
        int row = word << 6 | Long.numberOfTrailingZeros(left);
        long local = instants[row] + shifts[forms[row]];
        mayPass |= possible.bitOf(local) << row;
        passes |= sure.bitOf(local) << row;
      }
      unsure[word] = mayPass & ~passes;
      passed[word] |= passes;
    }
  }

  private record Ticks(long from, long until) {
    /** 1 if the ticks are among these, with no branch. */
    long bitOf(long ticks) {
      return (ticks >= from ? 1L : 0) & (ticks < until ? 1L : 0);
    }
  }

  /** Those ticks of a closed range whose texts lie in a range. */
  private static Ticks within(TextRange range, ClockForm form, long least, long most) {
    return new Ticks(
        firstWith(text -> !range.follows(text), range.low(), form, least, most),
        firstWith(range::precedes, range.high(), form, least, most));
  }

  /** The least ticks whose text passes a test that later ones pass too, or one past the most. */
  private static long firstWith(
      Predicate<Slice> test, byte[] bound, ClockForm form, long least, long most) {
    long fails = least;
    long passes = most;
    if (test.test(form.spell(fails))) {
      return fails;
    }
    if (!test.test(form.spell(passes))) {
      return passes + 1;
    }
    long guess = form.earliestStartingWith(bound);
    for (long near = guess - 1; guess != ClockForm.NO_TICKS && near <= guess + 1; near++) {
      if (near <= fails || near >= passes) {
        continue;
      }
      if (test.test(form.spell(near))) {
        passes = near;
      } else {
        fails = near;
      }
    }
    while (passes - fails > 1) {
      long middle = fails + passes >> 1;
      if (test.test(form.spell(middle))) {
        passes = middle;
      } else {
        fails = middle;
      }
    }
    return passes;
  }

  private static void retainBetween(
      Limb limb, long low, long high, ColumnNumbers column, long[] rows) {
    Scratch.Pool temporary = column.scratch().temporary;
    int mark = temporary.mark();
    long[] passing = temporary.mask(column.rows());
    limb.between(low, high, passing);
    Bits.and(passing, rows, column.rows());
    temporary.release(mark);
  }
}
