package io.spinecut.query.compile;

import io.spinecut.query.compile.Atom.Numeric;
import io.spinecut.query.compile.Atom.Textual;
import io.spinecut.query.compile.Atom.Unit;
import io.spinecut.query.operator.RowFunctions;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** ISO dates and times, held as the instant when they start. A missing time zone means UTC. */
final class Dates {
  private static final Pattern FORM =
      Pattern.compile(
          "\\s*+(\\d{4}-\\d\\d-\\d\\d)(T\\d\\d:\\d\\d:\\d\\d(?:\\.\\d{1,9})?)?(Z|[+-]\\d\\d:\\d\\d)?\\s*+");
  private static final BigDecimal DAY = BigDecimal.valueOf(86_400);
  private static final int NANO_DIGITS = 9;
  private static final String MIDNIGHT = "T00:00:00Z";

  private Dates() {}

  static Numeric cast(Context context, Atom atom, Unit unit) {
    if (atom instanceof Numeric date && date.unit() == unit) {
      return date;
    }
    if (atom instanceof Numeric date && date.unit() != Unit.NUMBER) {
      Amounts seconds = date.amounts();
      return new Numeric(
          unit == Unit.DATE ? compute(context, "midnight", seconds, Dates::midnight) : seconds,
          Mask.NONE,
          unit);
    }
    if (!(atom instanceof Textual text)) {
      throw Refusal.type("a date is made from a string or a node, not from " + atom.type());
    }
    String form =
        unit == Unit.DATE
            ? "2015-01-31 (with a time of day, use xs:dateTime)"
            : "2015-01-31T18:30:00 (without a time of day, use xs:date)";
    return new Numeric(read(context, text, EnumSet.of(unit), form), Mask.NONE, unit);
  }

  /** The seconds of a date, or of a text that spells one with or without a time of day. */
  static Amounts seconds(Context context, Atom atom) {
    return atom instanceof Textual text
        ? read(
            context,
            text,
            EnumSet.of(Unit.DATE, Unit.DATE_TIME),
            "2015-01-31 or 2015-01-31T18:30:00")
        : cast(context, atom, Unit.DATE_TIME).amounts();
  }

  private static Amounts read(Context context, Textual text, Set<Unit> units, String form) {
    Context present = context.where(text.present());
    Mask rows = text.isConstant() ? Mask.ALL : context.candidates();
    Amounts seconds =
        Amounts.of(
            RowFunctions.number(
                "parse " + units,
                rows.and(text.present()).operator(),
                List.of(text.text().whole(present)),
                row -> parse(row.text(0), units)));
    Atoms.refuseValue(
        present, text.text(), seconds.valid().not(), "NOT_A_DATE", "expected the form " + form);
    return seconds;
  }

  /** A function of the seconds on each row that has some. */
  static Amounts compute(
      Context context, String name, Amounts seconds, UnaryOperator<BigDecimal> body) {
    var result =
        RowFunctions.number(
            name,
            (seconds.isConstant() ? Mask.ALL : context.candidates()).operator(),
            List.of(seconds.operator()),
            row -> {
              BigDecimal value = row.number(0);
              return value == null ? null : body.apply(value);
            });
    return new Amounts(result, seconds.valid(), null);
  }

  private static BigDecimal midnight(BigDecimal seconds) {
    return seconds.divide(DAY, 0, RoundingMode.FLOOR).multiply(DAY);
  }

  private static @Nullable BigDecimal parse(String text, Set<Unit> units) {
    Matcher match = FORM.matcher(text);
    if (!match.matches() || !units.contains(match.group(2) == null ? Unit.DATE : Unit.DATE_TIME)) {
      return null;
    }
    try {
      LocalDateTime local =
          match.group(2) == null
              ? LocalDate.parse(match.group(1)).atStartOfDay()
              : LocalDateTime.parse(match.group(1) + match.group(2));
      Instant instant =
          local.toInstant(match.group(3) == null ? ZoneOffset.UTC : ZoneOffset.of(match.group(3)));
      BigDecimal seconds = BigDecimal.valueOf(instant.getEpochSecond());
      return instant.getNano() == 0
          ? seconds
          : seconds.add(BigDecimal.valueOf(instant.getNano(), NANO_DIGITS).stripTrailingZeros());
    } catch (DateTimeException _) {
      return null;
    }
  }

  static Text print(Numeric date) {
    return Text.of(
        RowFunctions.text(
            "print " + date.unit(),
            List.of(date.amounts().operator()),
            row -> print(row.number(0), date.unit())));
  }

  private static String print(@Nullable BigDecimal seconds, Unit unit) {
    if (seconds == null) {
      return "";
    }
    BigDecimal whole = seconds.setScale(0, RoundingMode.FLOOR);
    long nanos = seconds.subtract(whole).movePointRight(NANO_DIGITS).longValue();
    String text = Instant.ofEpochSecond(whole.longValue(), nanos).toString();
    return unit == Unit.DATE ? text.replace(MIDNIGHT, "") : text;
  }
}
