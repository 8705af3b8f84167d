package io.spinecut.query.lower.value;

import io.spinecut.query.kernel.ZonedDate;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atom.Unit;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.operator.scalar.RowFunctions;
import io.spinecut.query.physical.Constant;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Durations, held as seconds with up to nine decimals or as whole months. A blank text is no
 * duration, and no error.
 */
public final class Durations {
  private static final String SPACE = "[ \t\r\n]*+";
  private static final String DIGITS = "([0-9]{1,18})";
  private static final Pattern SECONDS =
      Pattern.compile(
          "%1$s(-)?P(?=[0-9T])(?:%2$sD)?(?:T(?=[0-9])(?:%2$sH)?(?:%2$sM)?(?:%3$sS)?)?%1$s"
              .formatted(SPACE, DIGITS, "([0-9]{1,18}(?:\\.[0-9]{1,9})?)"));
  private static final Pattern MONTHS =
      Pattern.compile("%1$s(-)?P(?=[0-9])(?:%2$sY)?(?:%2$sM)?%1$s".formatted(SPACE, DIGITS));

  /** What each part counts, in the order written. */
  private static final long[] SECONDS_IN = {Dates.DAY, 3600, 60, 1};

  private static final long[] MONTHS_IN = {12, 1};

  private Durations() {}

  public static boolean isDuration(Atom atom) {
    return atom instanceof Numeric number && number.unit().isDuration();
  }

  /** From a text or a duration. As in the standard, one of the other kind has nothing to keep. */
  public static Numeric cast(Context context, Atom atom, Unit unit) {
    if (atom instanceof Numeric given && isDuration(given)) {
      return given.unit() == unit ? given : of(Amounts.ZERO.where(given.present()), unit);
    }
    if (!(atom instanceof Textual given)) {
      throw Refusal.type(
          "a duration is made from a string or a node, not from %s: for seconds, write n * xs:dayTimeDuration('PT1S')"
              .formatted(atom.type()));
    }
    Textual text = Coercions.scalar(context, given);
    if (text.text().constant() instanceof Constant<String> constant
        && constant.map("is " + unit, it -> read(it, unit) != null).decide()) {
      var value = constant.map("as " + unit, it -> Objects.requireNonNull(read(it, unit)));
      return of(Amounts.of(value).where(text.present()), unit);
    }
    Context present = context.where(text.present());
    var whole = text.text().whole(present);
    Mask rows = context.candidates(text.isConstant()).and(text.present());
    Amounts amounts =
        Amounts.of(
            RowFunctions.number(
                "read " + unit, rows.operator(), List.of(whole), row -> read(row.text(0), unit)));
    Atoms.refuseValue(
        present,
        text.text(),
        amounts.valid().not().and(Text.of(whole).blank(present).not()),
        "NOT_A_DATE",
        unit == Unit.SECONDS
            ? "expected a duration such as P3D, PT1H30M or -PT0.5S; months need xs:yearMonthDuration"
            : "expected a duration such as P1Y6M; days and hours need xs:dayTimeDuration");
    return of(amounts, unit);
  }

  public static Numeric of(Amounts amounts, Unit unit) {
    return new Numeric(amounts, Mask.NONE, unit);
  }

  /** The nearest that can be held. A half goes up, as in {@code round}. */
  public static Numeric rounded(Amounts amounts, Unit unit) {
    int places = unit == Unit.SECONDS ? ZonedDate.TIME_PLACES : 0;
    var nearest = Arithmetic.round(amounts.operator(), places, RoundingMode.HALF_UP);
    return of(new Amounts(nearest, amounts.valid(), null), unit);
  }

  private static @Nullable BigDecimal read(String text, Unit unit) {
    Matcher parts = (unit == Unit.SECONDS ? SECONDS : MONTHS).matcher(text);
    if (!parts.matches()) {
      return null;
    }
    long[] sizes = unit == Unit.SECONDS ? SECONDS_IN : MONTHS_IN;
    BigDecimal total = BigDecimal.ZERO;
    for (int at = 0; at < sizes.length; at++) {
      if (parts.group(at + 2) instanceof String count) {
        total = total.add(new BigDecimal(count).multiply(BigDecimal.valueOf(sizes[at])));
      }
    }
    return parts.group(1) == null ? total : total.negate();
  }

  static Text print(Numeric duration) {
    Unit unit = duration.unit();
    return Text.of(
        RowFunctions.text(
            "print " + unit,
            List.of(duration.amounts().operator()),
            row -> row.number(0) instanceof BigDecimal value ? print(value, unit) : ""));
  }

  /** XML Schema's canonical form. */
  private static String print(BigDecimal value, Unit unit) {
    if (value.signum() == 0) {
      return unit == Unit.SECONDS ? "PT0S" : "P0M";
    }
    long[] sizes = unit == Unit.SECONDS ? SECONDS_IN : MONTHS_IN;
    String letters = unit == Unit.SECONDS ? "DHMS" : "YM";
    StringBuilder text = new StringBuilder(value.signum() < 0 ? "-P" : "P");
    BigDecimal left = value.abs();
    for (int at = 0; left.signum() > 0; at++) {
      BigDecimal size = BigDecimal.valueOf(sizes[at]);
      BigDecimal count = sizes[at] == 1 ? left : left.divide(size, 0, RoundingMode.DOWN);
      if (unit == Unit.SECONDS && at == 1) {
        text.append('T');
      }
      if (count.signum() > 0) {
        text.append(count.stripTrailingZeros().toPlainString()).append(letters.charAt(at));
      }
      left = left.subtract(count.multiply(size));
    }
    return text.toString();
  }
}
