package io.spinecut.query.column;

import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
import io.spinecut.query.kernel.ZonedDate;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.TimeSpan;
import io.spinecut.tree.ZonedTimes;
import io.spinecut.tree.bits.Bits;
import java.util.List;
import java.util.function.Supplier;

/** The numbers of stored times in several zones. Their zones are read only if they matter. */
final class ZonedNumbers {
  /** No zone has a greater {@linkplain ZonedDate#code code}. */
  static final int MAX_CODE = ZonedDate.code(TimeSpan.MAX_OFFSET, true);

  private final ZonedTimes times;
  private final long[] present;
  private final Scratch scratch;

  ZonedNumbers(ZonedTimes times, long[] present, Scratch scratch) {
    this.times = times;
    this.present = present;
    this.scratch = scratch;
  }

  Numbers of(DateReading.Kind kind) {
    Narrow instants = Narrow.stored(scratch, present, times.instants(), () -> present);
    return switch (kind) {
      case INSTANT -> instants;
      case LOCAL -> NumberMath.add(instants, 1, offsets());
      case STAMP ->
          Limbs.sum(
              scratch,
              present,
              List.of(instants, zones(ZonedDate.TIME_PLACES + ZonedDate.ZONE_PLACES)));
      case ZONE -> zones(0);
    };
  }

  /** By form, how far its clocks are ahead, in the units of the instants. */
  static long[] shifts(ZonedTimes times) {
    long minute = 60 * Numeral.powerOfTen(times.instants().scale());
    return times.zones().stream().mapToLong(zone -> minute * zone.offset()).toArray();
  }

  /** The number of each row's form, packed for some rows that have values. */
  static Integers byForm(ZonedTimes times, long[] table, Selection rows, Scratch scratch) {
    int[] forms = scratch.ints();
    times.forms(forms);
    int[] listed = scratch.ints();
    long[] numbers = scratch.longs();
    for (int at = 0, count = Bits.list(rows.mask(), scratch.rows(), listed); at < count; at++) {
      numbers[at] = table[forms[listed[at]]];
    }
    return Integers.of(scratch, numbers, rows.count());
  }

  private Narrow offsets() {
    int scale = times.instants().scale();
    return byForm(
        () -> shifts(times), scale, 60L * TimeSpan.MAX_OFFSET * Numeral.powerOfTen(scale));
  }

  private Narrow zones(int scale) {
    return byForm(
        () ->
            times.zones().stream()
                .mapToLong(zone -> ZonedDate.code(zone.offset(), zone.isWritten()))
                .toArray(),
        scale,
        MAX_CODE);
  }

  private Narrow byForm(Supplier<long[]> table, int scale, long bound) {
    Store store =
        Store.deferred(
            scratch,
            scratch::none,
            rows -> {
              Selection held = scratch.exactly(scratch.and(rows.mask(), present));
              return rows.repack(byForm(times, table.get(), held, scratch), held);
            });
    return new Narrow(scratch, present, scale, bound, store);
  }
}
