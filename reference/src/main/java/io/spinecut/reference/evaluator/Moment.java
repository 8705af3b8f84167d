package io.spinecut.reference.evaluator;

import io.spinecut.tree.error.SpinecutException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneRules;
import java.util.Comparator;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A date, or a date and time, as it was written. With no time zone it counts as UTC.
 *
 * @param atMidnight null unless a named zone gave the offset, and then the one with which that day
 *     began
 */
record Moment(
    LocalDateTime local,
    @Nullable ZoneOffset zone,
    boolean hasTime,
    @Nullable ZoneOffset atMidnight) {
  Moment(LocalDateTime local, @Nullable ZoneOffset zone, boolean hasTime) {
    this(local, zone, hasTime, null);
  }

  boolean isNamed() {
    return atMidnight != null;
  }

  /**
   * By instant. Of equal ones UTC is first, then no zone, then offsets and then named zones, from
   * west to east.
   */
  private static final Comparator<Moment> ORDER_AS_SHOWN =
      Comparator.comparing(Moment::start)
          .thenComparing(Moment::isNamed)
          .thenComparing(
              moment -> moment.isNamed() && !Objects.equals(moment.atMidnight, moment.zone))
          .thenComparing(moment -> moment.isNamed() || !ZoneOffset.UTC.equals(moment.zone))
          .thenComparing(moment -> moment.zone != null)
          .thenComparingInt(moment -> moment.zone == null ? 0 : moment.zone.getTotalSeconds());

  private static final Pattern PARTS =
      Pattern.compile(
          "([0-9]{4}-[0-9]{2}-[0-9]{2})(?:(Z|[+-][0-9]{2}:[0-9]{2})?"
              + "|[T ]([0-9]{2}:[0-9]{2}(?::[0-9]{2}(?:\\.[0-9]{1,9})?)?)"
              + "(?: ?(Z|UTC|[+-][0-9]{2}(?::?[0-9]{2})?))?)");

  /** What {@code xs:date} or {@code xs:dateTime} makes of an atom: nothing, if it is blank. */
  static Optional<Moment> cast(Object atom, boolean hasTime) {
    Optional<Moment> found = of(atom);
    if (!(atom instanceof Moment) && found.filter(it -> it.hasTime != hasTime).isPresent()) {
      throw malformed(atom);
    }
    return found.map(it -> hasTime ? new Moment(it.local, it.zone, true, it.atMidnight) : it.day());
  }

  /** A date, or a text that spells one with or without a time. */
  static Optional<Moment> of(Object atom) {
    if (atom instanceof Moment moment) {
      return Optional.of(moment);
    }
    if (!Values.isText(atom)) {
      throw Values.typeError("expected a date, found " + atom);
    }
    String text =
        Values.trim(atom instanceof Untyped value ? value.scalar().text() : Values.string(atom));
    if (text.isEmpty()) {
      return Optional.empty();
    }
    Matcher parts = PARTS.matcher(text);
    if (!parts.matches()) {
      throw malformed(atom);
    }
    boolean hasTime = parts.group(3) != null;
    String zone = parts.group(hasTime ? 4 : 2);
    try {
      String time = hasTime ? parts.group(3) : "00:00";
      return Optional.of(
          new Moment(
              time.matches("24:[0:.]+") && !parts.group(1).equals("9999-12-31")
                  ? LocalDateTime.parse(parts.group(1) + "T00:00").plusDays(1)
                  : LocalDateTime.parse(parts.group(1) + "T" + time),
              zone == null ? null : ZoneOffset.of(zone.replace("UTC", "Z")),
              hasTime));
    } catch (DateTimeException _) {
      throw malformed(atom);
    }
  }

  /** The order of any atoms, in which dates at one instant differ by their zones. */
  static int orderAsShown(Object left, Object right) {
    int order = Values.order(left, right);
    return order == 0 && left instanceof Moment a && right instanceof Moment b
        ? ORDER_AS_SHOWN.compare(a, b)
        : order;
  }

  /** Which of two equal atoms stands for both. */
  static Object shown(Object earlier, Object later) {
    return later instanceof Moment && orderAsShown(later, earlier) < 0 ? later : earlier;
  }

  private static SpinecutException malformed(Object atom) {
    return SpinecutException.invalid("NOT_A_DATE", "'" + Values.string(atom) + "' is not a date");
  }

  Instant start() {
    return asWritten().firstMoment();
  }

  private Instant firstMoment() {
    return local.toInstant(Objects.requireNonNullElse(zone, ZoneOffset.UTC));
  }

  private Moment day() {
    return new Moment(
        local.truncatedTo(ChronoUnit.DAYS), isNamed() ? atMidnight : zone, false, atMidnight);
  }

  private boolean isLocalDay() {
    return isNamed() && !hasTime;
  }

  /** Of two atoms that are compared or subtracted. */
  static void refuseDayBesideOffset(Object left, Object right) {
    if (left instanceof Moment a
        && right instanceof Moment b
        && !a.hasTime
        && !b.hasTime
        && a.isLocalDay() != b.isLocalDay()
        && (a.isLocalDay() ? b : a).zone instanceof ZoneOffset offset
        && !offset.equals(ZoneOffset.UTC)) {
      throw Values.typeError("a local day beside a date with an offset");
    }
  }

  /** A day in a named zone is the local day, which has no zone. */
  Moment asWritten() {
    return isLocalDay() ? new Moment(local, null, false) : this;
  }

  /** A date's first moment, as it is written. */
  Moment withTime() {
    Moment written = asWritten();
    return new Moment(local, written.zone, true, written.atMidnight);
  }

  /** The value of a function such as {@code year-from-date}, or of {@code to-unix-time}. */
  BigDecimal part(String function) {
    BigDecimal fraction = BigDecimal.valueOf(local.getNano(), 9);
    return switch (function.substring(0, function.indexOf('-'))) {
      case "year" -> BigDecimal.valueOf(local.getYear());
      case "month" -> BigDecimal.valueOf(local.getMonthValue());
      case "day" -> BigDecimal.valueOf(local.getDayOfMonth());
      case "hours" -> BigDecimal.valueOf(local.getHour());
      case "minutes" -> BigDecimal.valueOf(local.getMinute());
      case "seconds" -> BigDecimal.valueOf(local.getSecond()).add(fraction);
      default -> BigDecimal.valueOf(firstMoment().getEpochSecond()).add(fraction);
    };
  }

  Moment plus(Period period) {
    BigDecimal amount = period.amount();
    if (amount.abs().compareTo(BigDecimal.valueOf(period.isMonths() ? 1e6 : 1e12)) > 0) {
      throw outOfRange();
    }
    LocalDateTime later =
        period.isMonths()
            ? local.plusMonths(amount.longValueExact())
            : local
                .plusSeconds(amount.longValue())
                .plusNanos(amount.remainder(BigDecimal.ONE).movePointRight(9).longValueExact());
    return at(later, zone, atMidnight);
  }

  /** For a zone that is a duration, a name or null for none. Nothing, if the name is empty. */
  Optional<Moment> inZone(@Nullable Object target) {
    if (target == null) {
      return Optional.of(at(local, null, null));
    }
    if (target instanceof Period period) {
      if (period.amount().abs().compareTo(BigDecimal.valueOf(14 * 3600)) > 0
          || period.part("seconds-from-duration").signum() != 0) {
        throw SpinecutException.invalid("BAD_TIME_ZONE", period + " is no offset");
      }
      return Optional.of(at(ZoneOffset.ofTotalSeconds(period.amount().intValueExact()), null));
    }
    String name = Functions.scalarText(target);
    if (name.isEmpty()) {
      return Optional.empty();
    }
    if (!ZoneId.getAvailableZoneIds().contains(name) || !name.matches(".*/.*|UTC|GMT")) {
      throw SpinecutException.invalid("BAD_TIME_ZONE", name + " is no zone");
    }
    ZoneRules rules = ZoneId.of(name).getRules();
    ZoneOffset exact = zone == null ? rules.getOffset(local) : rules.getOffset(start());
    ZoneOffset offset = inMinutes(exact);
    LocalDateTime clock = zone == null ? local : LocalDateTime.ofInstant(start(), offset);
    return Optional.of(at(offset, inMinutes(rules.getOffset(clock.truncatedTo(ChronoUnit.DAYS)))));
  }

  private static ZoneOffset inMinutes(ZoneOffset exact) {
    return ZoneOffset.ofTotalSeconds(exact.getTotalSeconds() / 60 * 60);
  }

  private Moment at(ZoneOffset offset, @Nullable ZoneOffset named) {
    return at(zone == null ? local : LocalDateTime.ofInstant(start(), offset), offset, named);
  }

  private Moment at(LocalDateTime clock, @Nullable ZoneOffset offset, @Nullable ZoneOffset named) {
    if (clock.getYear() < 0 || clock.getYear() > 9999) {
      throw outOfRange();
    }
    Moment time = new Moment(clock, offset, true, named);
    return hasTime ? time : time.day();
  }

  private static SpinecutException outOfRange() {
    return SpinecutException.invalid("NOT_A_DATE", "a date is outside the years 0 to 9999");
  }

  /** For pictures with the commonest markers. */
  String format(String picture) {
    return Pattern.compile("\\[(.*?)]")
        .matcher(picture)
        .replaceAll(marker ->
            DateTimeFormatter.ofPattern(letters(marker.group(1)), Locale.UK).format(local));
  }

  private static String letters(String marker) {
    return switch (marker) {
      case "Y" -> "u";
      case "Y01" -> "uu";
      case "M", "H", "h" -> marker;
      case "M01" -> "MM";
      case "MNn" -> "MMMM";
      case "D" -> "d";
      case "D01" -> "dd";
      case "d" -> "D";
      case "W" -> "w";
      case "F", "FNn" -> "EEEE";
      case "FNn,*-3" -> "EEE";
      case "H01" -> "HH";
      case "m", "s" -> marker + marker;
      default -> throw SpinecutException.invalid("UNSUPPORTED", "the marker " + marker);
    };
  }

  @Override
  public String toString() {
    String text =
        hasTime
            ? DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(local)
            : local.toLocalDate().toString();
    return text + Objects.toString(asWritten().zone, "");
  }
}
