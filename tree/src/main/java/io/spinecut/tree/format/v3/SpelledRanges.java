package io.spinecut.tree.format.v3;

import io.spinecut.tree.Limb;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Scratch;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Turns tests on the text of numbers and timestamps into tests on limbs, which spell nothing. */
final class SpelledRanges {
  private SpelledRanges() {}

  /** The number that the only string of a range spells, if it has one string and that does. */
  static @Nullable BigDecimal onlyNumber(TextRange range) {
    return range.isOneString()
        ? Numeral.parse(new Slice().set(range.low(), 0, range.low().length))
        : null;
  }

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
  static boolean overlaps(TextRange range, ClockForm form, ColumnHeader header) {
    return !range.follows(form.spell(header.maximum()))
        && !range.precedes(form.spell(header.minimum()));
  }

  /** Clears from the mask the rows that don't have a timestamp in a range. */
  static void retain(TextRange range, ClockForm form, ColumnNumbers column, long[] rows) {
    Limb ticks = column.limbs().getFirst();
    long low = firstWith(text -> !range.follows(text), range.low(), form, ticks);
    retainBetween(
        ticks, low, firstWith(range::precedes, range.high(), form, ticks) - 1, column, rows);
  }

  /** The least ticks whose text passes a test that later ones pass too, or one past the most. */
  private static long firstWith(Predicate<Slice> test, byte[] bound, ClockForm form, Limb ticks) {
    long fails = ticks.minimum();
    long passes = ticks.maximum();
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
