package io.spinecut.query.column;

import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.ZonedDate;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.TimeSpan;
import io.spinecut.tree.ZonedTimes;
import java.util.Arrays;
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

  /** Adds to each row's number that of its form. A row without a value gets any. */
  static void addByForm(ZonedTimes times, long[] byForm, long[] numbers, Scratch scratch) {
    int[] forms = scratch.ints();
    Arrays.fill(forms, 0, scratch.rows(), 0);
    times.forms(forms);
    for (int row = 0, rows = scratch.rows(); row < rows; row++) {
      numbers[row] += byForm[forms[row]];
    }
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
            scratch::all,
            _ -> {
              long[] numbers = scratch.longs();
              Arrays.fill(numbers, 0, scratch.rows(), 0);
              addByForm(times, table.get(), numbers, scratch);
              return Integers.of(scratch, numbers, scratch.rows());
            });
    return new Narrow(scratch, present, scale, bound, store);
  }
}
