package io.spinecut.query.column;

import io.spinecut.tree.Limb;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Timestamps;
import io.spinecut.tree.ZonedTimes;
import io.spinecut.tree.bits.Bits;
import java.time.LocalDate;
import java.time.temporal.TemporalAdjuster;
import java.time.temporal.TemporalAdjusters;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Stored timestamps of which only the first few characters matter. Those of one year, month, day,
 * hour or minute then share a code, and only one of them is spelled.
 */
final class TimestampStarts extends Texts {
  // How many characters each unit settles, with the mark that follows it.
  private static final int YEAR = 5;
  private static final int MONTH = 8;
  private static final int DAY = 11;
  private static final int HOUR = 14;
  private static final int MINUTE = 17;

  private static final int SECONDS_A_DAY = 86_400;

  /** Over a longer span, a table of the days would cost more than spelling each value. */
  private static final int MOST_UNITS_A_ROW = 16;

  private final StoredTexts source;
  private final Limb ticks;
  private final int secondsATick;

  /** Null if the ticks are those of the clocks, and not instants. */
  private final @Nullable ZonedTimes zoned;

  private final int characters;

  private TimestampStarts(
      StoredTexts source,
      Limb ticks,
      int secondsATick,
      @Nullable ZonedTimes zoned,
      int characters) {
    super(source.scratch);
    this.source = source;
    this.ticks = ticks;
    this.secondsATick = secondsATick;
    this.zoned = zoned;
    this.characters = characters;
  }

  /** Strings that start with the same so many characters, and have codes if they can. */
  static Texts of(StoredTexts source, int characters) {
    if (characters > MINUTE) {
      return source;
    }
    if (source.timestamps() instanceof Timestamps stored) {
      return new TimestampStarts(source, stored.ticks(), stored.seconds(), null, characters);
    }
    return source.zonedTimes() instanceof ZonedTimes zoned
        ? new TimestampStarts(source, zoned.instants(), 1, zoned, characters)
        : source;
  }

  @Override
  public void read(int row, Slice into) {
    source.read(row, into);
  }

  @Override
  public int codes(long[] rows, int[] into) {
    int seconds = characters <= DAY ? SECONDS_A_DAY : characters <= HOUR ? 3600 : 60;
    long unit = Math.max(1, seconds / secondsATick) * Numeral.powerOfTen(ticks.scale());
    long[] shifts = zoned == null ? new long[1] : ZonedNumbers.shifts(zoned);
    LongSummaryStatistics shift = Arrays.stream(shifts).summaryStatistics();
    long first = Math.floorDiv(ticks.minimum() + shift.getMin(), unit);
    long units = Math.floorDiv(ticks.maximum() + shift.getMax(), unit) - first + 1;
    if (units > (long) MOST_UNITS_A_ROW * scratch.count(rows)) {
      return -1;
    }
    int[] codeOfUnit = characters <= MONTH ? byCalendar(first, (int) units) : null;
    int absent = codeOfUnit == null ? (int) units : codeOfUnit[(int) units - 1] + 1;
    long[] present = source.present();
    long[] values = scratch.longs();
    ticks.unscaled(values);
    if (zoned != null) {
      ZonedNumbers.addByForm(zoned, shifts, values, scratch);
    }
    int[] listed = scratch.ints();
    for (int at = 0, count = Bits.list(rows, scratch.rows(), listed); at < count; at++) {
      int row = listed[at];
      if (Bits.get(present, row)) {
        int own = (int) ((values[row] - first * unit) / unit);
        into[row] = codeOfUnit == null ? own : codeOfUnit[own];
      } else {
        into[row] = absent;
      }
    }
    return absent + 1;
  }

  /** For so many days from one on, the number of each one's month or year among theirs. */
  private int[] byCalendar(long firstDay, int days) {
    int[] codes = days <= scratch.rows() ? scratch.ints() : new int[days];
    TemporalAdjuster next =
        characters <= YEAR
            ? TemporalAdjusters.firstDayOfNextYear()
            : TemporalAdjusters.firstDayOfNextMonth();
    LocalDate date = LocalDate.ofEpochDay(firstDay);
    for (int day = 0, code = 0; day < days; code++) {
      date = date.with(next);
      int end = (int) Math.min(days, date.toEpochDay() - firstDay);
      Arrays.fill(codes, day, end, code);
      day = end;
    }
    return codes;
  }
}
