package io.spinecut.query.column;

import io.spinecut.query.kernel.IsoDates;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.ZonedDate;
import io.spinecut.tree.Limb;
import io.spinecut.tree.Slice;
import io.spinecut.tree.TimeSpan;
import io.spinecut.tree.Timestamps;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.ZonedTimes;
import java.math.BigDecimal;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads texts as dates, and gives a number for each, without an object a row.
 *
 * @param withoutTime whether a date may lack a time of day
 * @param withTime whether it may have one
 */
public record DateReading(Kind kind, boolean withoutTime, boolean withTime) {
  /**
   * Which number of a {@link ZonedDate} is wanted. In one zone the first three differ by a
   * constant.
   */
  public enum Kind {
    INSTANT,
    LOCAL,
    STAMP,
    /** The {@linkplain ZonedDate#code code} of its zone alone. */
    ZONE
  }

  /** The number of one text, or null if that is no such date. */
  public @Nullable BigDecimal read(Slice text) {
    ZonedDate date = IsoDates.read(text, withoutTime, withTime);
    return date == null
        ? null
        : switch (kind) {
          case INSTANT -> date.instant();
          case LOCAL -> date.local();
          case STAMP -> date.stamp(places());
          case ZONE -> BigDecimal.valueOf(ZonedDate.code(date.offset(), date.hasZone()));
        };
  }

  /** No number of some dates is outside these. */
  public record Bounds(BigDecimal least, BigDecimal greatest) {}

  /** Null unless a column's synopsis shows that all of its values are such dates. */
  public @Nullable Bounds bounds(ValueColumn column) {
    if (column.timestamps() instanceof Timestamps stored) {
      return read(stored.earliest()) instanceof BigDecimal earliest
          ? new Bounds(earliest, latest(stored, earliest))
          : null;
    }
    if (!(column.timeSpan() instanceof TimeSpan span
        && (span.hasTime() ? withTime : withoutTime))) {
      return null;
    }
    return switch (kind) {
      case INSTANT, STAMP -> bounds(span.from(), span.until());
      case LOCAL -> bounds(span.localFrom(), span.localUntil());
      case ZONE -> bounds(0, ZonedNumbers.MAX_CODE);
    };
  }

  private static Bounds bounds(long least, long greatest) {
    return new Bounds(BigDecimal.valueOf(least), BigDecimal.valueOf(greatest));
  }

  /** The number of the latest of some timestamps, given that of the earliest. */
  private BigDecimal latest(Timestamps stored, BigDecimal earliest) {
    if (kind == Kind.ZONE) {
      return earliest;
    }
    Limb ticks = stored.ticks();
    return earliest.add(
        BigDecimal.valueOf((ticks.maximum() - ticks.minimum()) * stored.seconds(), ticks.scale()));
  }

  /** Valid on those of the rows whose text is such a date. They are parsed only if they must be. */
  public Numbers read(Texts whole, long[] rows, Supplier<ParsedDates> parsed) {
    Texts texts = whole instanceof StoredTexts all ? all.partOn(rows) : whole;
    if (texts instanceof StoredTexts stored && stored.timestamps() instanceof Timestamps times) {
      return shift(times, stored.present(), texts.scratch).where(rows);
    }
    if (texts instanceof StoredTexts stored && stored.zonedTimes() instanceof ZonedTimes times) {
      return withTime
          ? new ZonedNumbers(times, stored.present(), texts.scratch).of(kind).where(rows)
          : Numbers.none(texts.scratch);
    }
    return texts.isConstant()
        ? texts.parse(this::read, rows)
        : parsed.get().numbers(kind, places());
  }

  /** Stored timestamps are all in one form and zone, so only one text is read. */
  private Numbers shift(Timestamps stored, long[] present, Scratch scratch) {
    BigDecimal earliest = read(stored.earliest());
    if (earliest == null) {
      return Numbers.none(scratch);
    }
    if (kind == Kind.ZONE) {
      return Numbers.constant(scratch, earliest).where(present);
    }
    Limb ticks = stored.ticks();
    Narrow seconds =
        Narrow.stored(scratch, present, ticks, () -> present)
            .affine(stored.seconds(), 0, ticks.scale());
    BigDecimal shift =
        earliest.subtract(BigDecimal.valueOf(ticks.minimum() * stored.seconds(), ticks.scale()));
    return NumberMath.add(seconds, 1, Numbers.constant(scratch, shift.stripTrailingZeros()));
  }

  private int places() {
    return withTime ? ZonedDate.TIME_PLACES : 0;
  }
}
