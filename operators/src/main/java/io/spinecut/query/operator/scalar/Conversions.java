package io.spinecut.query.operator.scalar;

import io.spinecut.query.column.DateReading;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.ParsedDates;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.physical.Filter;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.ValueColumn;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Strings as numbers and dates. Those of a stored column were parsed at ingest, and its synopsis
 * has their range and tells whether any value is at fault.
 */
public final class Conversions {
  private Conversions() {}

  /** The numbers that the strings spell, valid within the guard. */
  public static Operator<Numbers> toNumber(Operator<long[]> guard, Operator<Texts> text) {
    return new Conversion("to number", List.of(), guard, text) {
      @Override
      Numbers convert(Frame frame, long[] rows) {
        return frame.get(this.text).numbers(rows);
      }

      @Override
      public boolean isRuledOut(Frame frame) {
        return !SummarizedTexts.mayHave(frame, this.text, ValueColumn::mayHaveNumbers);
      }

      @Override
      boolean mayCompare(ValueColumn column, Relation relation, BigDecimal mark) {
        return relation == Relation.EQUAL
            ? column.mayHaveNumber(mark)
            : column.mayHaveNumbers()
                && mayCompare(column.minimum(), column.maximum(), relation, mark);
      }
    };
  }

  /** The dates that the strings spell, valid within the guard. */
  public static Operator<Numbers> toDate(
      DateReading reading, Operator<long[]> guard, Operator<Texts> text) {
    if (guard == Logic.FALSE) {
      return Arithmetic.NONE;
    }
    return new ToDate(
        reading,
        guard,
        text,
        Operator.local(
            "parse dates",
            List.of(reading.withoutTime(), reading.withTime()),
            List.of(guard, text),
            Support.within(0),
            frame ->
                new ParsedDates(
                    frame.get(text), frame.get(guard), reading.withoutTime(), reading.withTime())));
  }

  /**
   * If some stamps come straight from strings, another number of the same dates, which then takes
   * no arithmetic. It may be valid on more rows. Otherwise null.
   */
  public static @Nullable Operator<Numbers> reread(
      Operator<Numbers> stamps, DateReading.Kind kind) {
    return Arithmetic.unmasked(stamps) instanceof ToDate dates
            && dates.reading.kind() == DateReading.Kind.STAMP
        ? new ToDate(
            new DateReading(kind, dates.reading.withoutTime(), dates.reading.withTime()),
            dates.guard,
            dates.text,
            dates.parsed)
        : null;
  }

  private static final class ToDate extends Conversion {
    private final DateReading reading;
    private final Operator<ParsedDates> parsed;

    ToDate(
        DateReading reading,
        Operator<long[]> guard,
        Operator<Texts> text,
        Operator<ParsedDates> parsed) {
      super("to date", List.of(reading), guard, text, parsed);
      this.reading = reading;
      this.parsed = parsed;
    }

    @Override
    Numbers convert(Frame frame, long[] rows) {
      return reading.read(frame.get(text), rows, () -> frame.get(parsed));
    }

    @Override
    boolean mayCompare(ValueColumn column, Relation relation, BigDecimal mark) {
      return !(reading.bounds(column) instanceof DateReading.Bounds bounds)
          || mayCompare(bounds.least(), bounds.greatest(), relation, mark);
    }
  }

  /** For a conjunction that finds strings that are neither numbers nor blank, to spare the rest. */
  public static Operator<long[]> mayBeNonNumeric(Operator<Texts> text) {
    return suspected("may be no number", List.of(), text, ValueColumn::mayHaveOtherText);
  }

  /** The same for strings that are neither dates nor blank. */
  public static Operator<long[]> mayBeNoDate(DateReading reading, Operator<Texts> text) {
    return suspected(
        "may be no date", List.of(reading), text, column -> reading.bounds(column) == null);
  }

  /** Every row, unless the strings are stored in columns that are above suspicion. */
  private static Operator<long[]> suspected(
      String name, List<?> parameters, Operator<Texts> text, Predicate<ValueColumn> isSuspect) {
    return text instanceof SummarizedTexts
        ? Filter.of(
            name,
            parameters,
            List.of(text),
            Support.ANYWHERE,
            frame -> !SummarizedTexts.mayHave(frame, text, isSuspect),
            (_, _) -> {})
        : Logic.TRUE;
  }

  /** The rows whose string is empty or all whitespace. */
  public static Operator<long[]> blank(Operator<Texts> text) {
    return Filter.of(
        "blank", List.of(), List.of(text), (frame, rows) -> frame.get(text).retainBlank(rows));
  }

  private abstract static class Conversion extends SummarizedNumbers {
    private static final Support GUARD = Support.within(0);

    final Operator<long[]> guard;
    final Operator<Texts> text;

    Conversion(
        String name,
        List<?> parameters,
        Operator<long[]> guard,
        Operator<Texts> text,
        Operator<?>... more) {
      super(name, parameters, Stream.concat(Stream.of(guard, text), Stream.of(more)).toList());
      this.guard = guard;
      this.text = text;
    }

    abstract Numbers convert(Frame frame, long[] rows);

    abstract boolean mayCompare(ValueColumn column, Relation relation, BigDecimal mark);

    @Override
    public final Numbers evaluate(Frame frame) {
      long[] rows = frame.get(guard);
      return frame.scratch().isEmpty(rows) ? Numbers.none(frame.scratch()) : convert(frame, rows);
    }

    @Override
    public final Support support() {
      return GUARD;
    }

    @Override
    final boolean mayCompare(Frame frame, Relation relation, BigDecimal mark) {
      return SummarizedTexts.mayHave(frame, text, column -> mayCompare(column, relation, mark));
    }
  }
}
