package io.spinecut.query.compile;

import io.spinecut.query.compile.Atom.Numeric;
import io.spinecut.query.compile.Atom.Textual;
import io.spinecut.query.compile.Atom.Unit;
import io.spinecut.query.kernel.IsoDates;
import io.spinecut.query.operator.RowFunctions;
import io.spinecut.query.operator.Strings;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** ISO dates and times, held as the instant when they start. A missing time zone means UTC. */
final class Dates {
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
          unit == Unit.DATE ? seconds.map(context, "midnight", Dates::midnight) : seconds,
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
    Mask rows = context.candidates(text.isConstant());
    Amounts seconds =
        Amounts.of(
            Strings.parse(
                "parse " + units,
                rows.and(text.present()).operator(),
                text.text().whole(present),
                value ->
                    IsoDates.seconds(
                        value, units.contains(Unit.DATE), units.contains(Unit.DATE_TIME))));
    Atoms.refuseValue(
        present, text.text(), seconds.valid().not(), "NOT_A_DATE", "expected the form " + form);
    return seconds;
  }

  private static BigDecimal midnight(BigDecimal seconds) {
    return seconds.divide(DAY, 0, RoundingMode.FLOOR).multiply(DAY);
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
