package io.spinecut.query.lower.function;

import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.ZonedDate;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Program;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.function.Traits.Flag;
import io.spinecut.query.lower.function.Traits.Gives;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atom.Unit;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Dates;
import io.spinecut.query.lower.value.Durations;
import io.spinecut.query.lower.value.LocalDays;
import io.spinecut.query.lower.value.Text;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.operator.scalar.RowFunctions;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.physical.Constant;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Set;

/** Moves dates to other time zones, given as offsets or by their IANA names. */
public final class TimeZones {
  private static final Amounts LARGEST_OFFSET = Amounts.of(14 * 3600);

  /** The JDK's rules, which are read only once a query names a zone. */
  private static final class Known {
    /** An abbreviation such as CET or EST would hide whether summer time is meant. */
    static final Set<String> NAMES =
        Set.copyOf(
            ZoneId.getAvailableZoneIds().stream()
                .filter(it -> it.contains("/") || it.equals("UTC") || it.equals("GMT"))
                .toList());

    static final String EDITION = ZoneRulesProvider.getVersions("UTC").lastKey();

    private Known() {}
  }

  private TimeZones() {}

  static void register(Library library) {
    for (Unit unit : List.of(Unit.DATE, Unit.DATE_TIME)) {
      String type = unit == Unit.DATE ? "date" : "dateTime";
      library.addOfAtoms(
          "adjust-" + type + "-to-timezone", 1, 2, (context, all) -> adjust(context, all, unit));
      library.addOfAtoms(
          "timezone-from-" + type,
          1,
          1,
          (context, one) -> {
            Numeric time = Dates.moment(context, one.getFirst());
            return Durations.of(offset(context, time).where(Dates.hasZone(time)), Unit.SECONDS);
          });
    }
    library.add("implicit-timezone", 0, 0, (_, _) -> Durations.of(Amounts.ZERO, Unit.SECONDS));
    library.declare(
        Traits.ofValues(Gives.TIME, Flag.CALENDAR),
        "adjust-date-to-timezone adjust-dateTime-to-timezone");
    library.declare(
        Traits.ofValues(Gives.DURATION, Flag.CALENDAR),
        "timezone-from-date timezone-from-dateTime");
  }

  /**
   * Which edition of the zones' rules a plan would use here, such as 2025b, or "" if it needs none.
   * Processes with different editions must not share a query.
   */
  public static String editionFor(Program plan) {
    return plan.contains(it ->
        it instanceof Expr.Call call
            && call.name().matches("adjust-.*-to-timezone|format-date(Time)?")
            && call.arguments().size() > (call.name().startsWith("adjust") ? 1 : 2))
        ? Known.EDITION
        : "";
  }

  private static Atom adjust(Context context, List<Atom> arguments, Unit unit) {
    Atom given = arguments.getFirst();
    if (unit == Unit.DATE && given instanceof Numeric date && date.unit() == Unit.DATE_TIME) {
      throw Refusal.type(
          "adjust-date-to-timezone takes a date, and this has a time of day: for its day in a zone,"
              + " write xs:date(adjust-dateTime-to-timezone(t, 'Europe/Paris'))");
    }
    Numeric time =
        LocalDays.momentAsWritten(
            context, Dates.isDate(given) ? given : Dates.cast(context, given, unit));
    Atom zone = arguments.size() == 1 ? Durations.of(Amounts.ZERO, Unit.SECONDS) : arguments.get(1);
    Numeric moved;
    if (zone instanceof Numeric offset && offset.unit() == Unit.SECONDS) {
      moved = toOffset(context, time, offset.amounts());
    } else if (zone.equals(Atoms.ABSENT)) {
      moved = toOffset(context, time, Amounts.NONE);
    } else {
      moved = toNamed(context, time, zone);
    }
    Mask outside = DateFunctions.isOutOfRange(Dates.local(context, moved));
    context.check(outside, "NOT_A_DATE", "the result is a date outside the years 0 to 9999");
    return Dates.cast(context, moved.where(outside.not()), unit);
  }

  /** Where there is no offset, the time loses its zone and keeps its clock. */
  private static Numeric toOffset(Context context, Numeric time, Amounts seconds) {
    Mask odd =
        seconds
            .both(Arithmetic::remainder, Amounts.of(60))
            .compare(Relation.NOT_EQUAL, Amounts.ZERO)
            .or(seconds.compare(Relation.GREATER, LARGEST_OFFSET))
            .or(seconds.compare(Relation.LESS, Amounts.ZERO.minus(LARGEST_OFFSET)));
    context.check(
        odd.and(time.present()),
        "BAD_TIME_ZONE",
        "a time zone's offset is whole minutes, from -PT14H to PT14H");
    Amounts local = Dates.local(context, time);
    Amounts offset = seconds.where(odd.not());
    Amounts zoned = Dates.withZone(instantsAt(context, time, offset), offset);
    Amounts bare = Dates.withoutZone(local).where(seconds.valid().not());
    return new Numeric(zoned.orElse(bare), Mask.NONE, Unit.DATE_TIME);
  }

  /** A time with a zone keeps its instant, and one without keeps its clock. */
  private static Amounts instantsAt(Context context, Numeric time, Amounts offset) {
    Amounts instants = Dates.instant(context, time);
    Mask hasZone = Dates.hasZone(time);
    return instants.where(hasZone).orElse(instants.minus(offset).where(hasZone.not()));
  }

  /** Where the name is missing or empty there is no result, as for any other missing value. */
  static Numeric toNamed(Context context, Numeric time, Atom zone) {
    if (!(zone instanceof Textual)) {
      throw Refusal.type(
          "a time zone is a name such as 'Europe/Paris' or an xs:dayTimeDuration, not "
              + zone.type());
    }
    Text name = Atoms.text(zone);
    Amounts instants = Dates.instant(context, time);
    Mask hasZone = Dates.hasZone(time);
    Amounts codes;
    if (name.constant() instanceof Constant<String> constant
        && constant.map("is a zone", Known.NAMES::contains).decide()) {
      String id = constant.decide();
      ZoneRules rules = ZoneId.of(id).getRules();
      codes =
          instants
              .ofFloor("code in " + id, Dates.ZONE_CODES, it -> codeAt(rules, it, true))
              .where(hasZone)
              .orElse(
                  instants
                      .ofFloor(
                          "code of a clock in " + id,
                          Dates.ZONE_CODES,
                          it -> codeAt(rules, it, false))
                      .where(hasZone.not()));
    } else {
      codes = codesByRow(context, time, name);
    }
    Amounts stamps = Dates.withCodes(instantsAt(context, time, Dates.offsets(codes)), codes);
    return new Numeric(stamps, Mask.NONE, Unit.DATE_TIME);
  }

  private static Amounts codesByRow(Context context, Numeric time, Text name) {
    Context present = context.where(time.present());
    var whole = name.whole(present);
    Atoms.refuseValue(
        present,
        name,
        Mask.of(
            Strings.test(
                "is no zone",
                whole,
                it -> it.length() > 0 && !Known.NAMES.contains(it.toString()))),
        "BAD_TIME_ZONE",
        "expected a time zone's IANA name, such as America/New_York or UTC");
    Mask rows = context.candidates(time.isConstant() && name.isConstant()).and(time.present());
    return Amounts.of(
        RowFunctions.number(
            "code in a zone",
            rows.operator(),
            List.of(time.amounts().operator(), whole),
            row -> {
              String id = row.text(1);
              if (!(row.number(0) instanceof BigDecimal stamp) || !Known.NAMES.contains(id)) {
                return null;
              }
              ZonedDate date = ZonedDate.ofStamp(stamp, ZonedDate.TIME_PLACES);
              long second = date.instant().setScale(0, RoundingMode.FLOOR).longValue();
              return BigDecimal.valueOf(codeAt(ZoneId.of(id).getRules(), second, date.hasZone()));
            }));
  }

  private static long codeAt(ZoneRules rules, long second, boolean isInstant) {
    long offset = offsetAt(rules, second, isInstant);
    long local = isInstant ? second + offset : second;
    long atMidnight = offsetAt(rules, local - Math.floorMod(local, Dates.DAY), false);
    return ZonedDate.namedCode((int) (offset / 60), (int) (atMidnight / 60));
  }

  /**
   * In seconds, but whole minutes. A clock's time that a change skips or repeats has the offset
   * from before the change.
   */
  private static long offsetAt(ZoneRules rules, long second, boolean isInstant) {
    long near = Math.clamp(second, -Dates.LARGEST_SECOND, Dates.LARGEST_SECOND);
    ZoneOffset offset =
        isInstant
            ? rules.getOffset(Instant.ofEpochSecond(near))
            : rules.getOffset(LocalDateTime.ofEpochSecond(near, 0, ZoneOffset.UTC));
    return offset.getTotalSeconds() / 60 * 60L;
  }

  private static Amounts offset(Context context, Numeric time) {
    return Dates.local(context, time).minus(Dates.instant(context, time));
  }
}
