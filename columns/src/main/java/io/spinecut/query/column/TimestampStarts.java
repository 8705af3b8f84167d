package io.spinecut.query.column;

import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.Selection;
import io.spinecut.tree.Limb;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringSink;
import io.spinecut.tree.Timestamps;
import io.spinecut.tree.ZonedTimes;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.format.v3.ClockForm;
import java.time.LocalDate;
import java.time.temporal.TemporalAdjuster;
import java.time.temporal.TemporalAdjusters;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.function.IntToLongFunction;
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

  /** All forms spell so many characters alike. */
  private static final int DATE = 10;

  /** Room for a vector that starts in a string. */
  private static final int SPARE_BYTES = 128;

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
    long[] held = scratch.and(rows, source.present());
    if (!(coded(held) instanceof Coded coded)) {
      return -1;
    }
    int[] listed = scratch.ints();
    for (int at = 0, count = Bits.list(rows, scratch.rows(), listed), next = 0; at < count; at++) {
      into[listed[at]] = Bits.get(held, listed[at]) ? coded.codes()[next++] : coded.bound();
    }
    return coded.bound() + 1;
  }

  @Override
  public @Nullable Coded coded(long[] rows) {
    if (!scratch.isWithin(rows, source.present())) {
      return super.coded(rows);
    }
    int seconds = characters <= DAY ? SECONDS_A_DAY : characters <= HOUR ? 3600 : 60;
    long unit = Math.max(1, seconds / secondsATick) * Numeral.powerOfTen(ticks.scale());
    long[] shifts = zoned == null ? new long[1] : ZonedNumbers.shifts(zoned);
    LongSummaryStatistics shift = Arrays.stream(shifts).summaryStatistics();
    long first = Math.floorDiv(ticks.minimum() + shift.getMin(), unit);
    long units = Math.floorDiv(ticks.maximum() + shift.getMax(), unit) - first + 1;
    Selection chosen = scratch.exactly(rows);
    if (units > (long) MOST_UNITS_A_ROW * chosen.count()) {
      return null;
    }
    long[] clocks = clocks(chosen, shifts);
    int[] codeOfUnit = characters <= MONTH ? byCalendar(first, (int) units) : null;
    int bound = codeOfUnit == null ? (int) units : codeOfUnit[(int) units - 1] + 1;
    int[] codes = scratch.ints();
    int[] placeOfCode = bound <= scratch.rows() ? scratch.ints() : new int[bound];
    for (int at = 0; at < chosen.count(); at++) {
      int own = (int) ((clocks[at] - first * unit) / unit);
      codes[at] = codeOfUnit == null ? own : codeOfUnit[own];
      placeOfCode[codes[at]] = at;
    }
    if (characters > DATE) {
      int[] listed = scratch.ints();
      var _ = Bits.list(rows, scratch.rows(), listed);
      return new Coded(
          codes,
          bound,
          (wanted, into) -> readEach(wanted, bound, code -> listed[placeOfCode[code]], into));
    }
    return new Coded(
        codes,
        bound,
        (wanted, into) ->
            spellDates(
                wanted, bound, code -> Math.floorDiv(clocks[placeOfCode[code]], unit), into));
  }

  /** What the clocks show, packed for some rows that have values. */
  private long[] clocks(Selection rows, long[] shifts) {
    Integers stored = Narrow.stored(scratch, source.present(), ticks, source::present).values(rows);
    return zoned == null
        ? stored.longs()
        : stored.plus(1, ZonedNumbers.byForm(zoned, shifts, rows, scratch), Narrow.LIMIT).longs();
  }

  private static void spellDates(
      long[] codes, int bound, IntToLongFunction dayOf, StringSink into) {
    byte[] text = new byte[DATE + SPARE_BYTES];
    Slice date = new Slice();
    for (int code = Bits.next(codes, 0, bound);
        code >= 0;
        code = Bits.next(codes, code + 1, bound)) {
      ClockForm.writeDate(dayOf.applyAsLong(code), text);
      into.add(date.set(text, 0, DATE));
    }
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
