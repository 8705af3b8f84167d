package io.spinecut.query.kernel;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;

/**
 * A date, perhaps with a time, and the zone that it was written in. No zone counts as UTC.
 *
 * <p>In a column it is one number, its <i>stamp</i>: the instant, with a code for the zone in four
 * decimals beyond the instant's own. Whatever carries numbers thus carries dates, and stamps are in
 * the order of their instants. UTC has the code 0, so that its stamps are plain instants.
 *
 * <p>A time that was moved to a named zone has a code of its own, since its day is one day also
 * when the offset changes in it. Such a <i>local day</i> has no zone. Its code keeps the offset of
 * its midnight, only for {@link #atMidnight}.
 *
 * @param instant seconds since 1970 began in UTC
 * @param offset minutes east of UTC
 */
public record ZonedDate(BigDecimal instant, int offset, boolean hasZone) {
  /** The most decimals of an instant with a time of day. One without has none. */
  public static final int TIME_PLACES = 9;

  /** How many decimals the code of a zone has. */
  public static final int ZONE_PLACES = 4;

  private static final int NO_ZONE = 1;

  /** Added to an offset, it gives a code above the other two. */
  private static final int OFFSET_BIAS = 2_000;

  /** Added to an offset's code, it gives that of a named zone, and added again, of a local day. */
  private static final int NAMED = 2_400;

  /** The codes of named zones begin here. No offset has 1,200 minutes. */
  private static final int FIRST_NAMED = OFFSET_BIAS + NAMED / 2;

  private static final int FIRST_LOCAL_DAY = FIRST_NAMED + NAMED;

  /** From here, a code has an offset in quarter hours, and how that has changed since midnight. */
  private static final int FIRST_CHANGED = FIRST_LOCAL_DAY + NAMED;

  private static final int QUARTER = 15;
  private static final int MOST_QUARTERS = 64;

  /** The minutes by which clocks are put forward or back. */
  private static final int[] CHANGES = {-120, -60, -40, -30, -20, 20, 30, 40, 60, 120};

  private static final BigDecimal DAY = BigDecimal.valueOf(86_400);

  public static ZonedDate ofStamp(BigDecimal stamp, int places) {
    int code = codeOf(stamp, places);
    return new ZonedDate(instantOf(stamp, places), (int) offsetOf(code), hasZone(code));
  }

  public static BigDecimal instantOf(BigDecimal stamp, int places) {
    return stamp.scale() <= places
        ? stamp
        : stamp.setScale(places, RoundingMode.FLOOR).stripTrailingZeros();
  }

  public static int code(int offset, boolean hasZone) {
    return !hasZone ? NO_ZONE : offset == 0 ? 0 : offset + OFFSET_BIAS;
  }

  /** The minutes east of UTC that a code stands for. */
  public static long offsetOf(long code) {
    if (code >= FIRST_CHANGED) {
      return ((code - FIRST_CHANGED) / CHANGES.length - MOST_QUARTERS) * QUARTER;
    }
    return hasZone(code) && code != 0 ? code - OFFSET_BIAS - (code >= FIRST_NAMED ? NAMED : 0) : 0;
  }

  public static boolean hasZone(long code) {
    return code != NO_ZONE && !isLocalDay(code);
  }

  public static boolean isLocalDay(long code) {
    return code >= FIRST_LOCAL_DAY && code < FIRST_CHANGED;
  }

  /** The code of a time in a named zone, given its offset and the one with which its day began. */
  public static int namedCode(int offset, int atMidnight) {
    int change = Arrays.binarySearch(CHANGES, offset - atMidnight);
    return change < 0 || offset % QUARTER != 0
        ? offset + OFFSET_BIAS + NAMED
        : FIRST_CHANGED + (offset / QUARTER + MOST_QUARTERS) * CHANGES.length + change;
  }

  /** The code of a time's day. */
  public static long codeOfDay(long code) {
    if (code >= FIRST_CHANGED) {
      long atMidnight = offsetOf(code) - CHANGES[(int) ((code - FIRST_CHANGED) % CHANGES.length)];
      return atMidnight + OFFSET_BIAS + 2 * NAMED;
    }
    return code >= FIRST_NAMED ? code + NAMED : code;
  }

  /** The code of a day's first moment. */
  public static long codeOfMidnight(long code) {
    return isLocalDay(code) ? code - NAMED : code;
  }

  /** The stamp of a time's day. */
  public static BigDecimal dayOf(BigDecimal stamp) {
    BigDecimal day = ofStamp(stamp, TIME_PLACES).local().divide(DAY, 0, RoundingMode.FLOOR);
    return stamp(day.multiply(DAY), codeOfDay(codeOf(stamp, TIME_PLACES)), 0);
  }

  /** The stamp of a day's first moment. */
  public static BigDecimal atMidnight(BigDecimal stamp) {
    return stamp(ofStamp(stamp, 0).local(), codeOfMidnight(codeOf(stamp, 0)), TIME_PLACES);
  }

  private static int codeOf(BigDecimal stamp, int places) {
    return stamp.subtract(instantOf(stamp, places)).movePointRight(places + ZONE_PLACES).intValue();
  }

  private static BigDecimal stamp(BigDecimal local, long code, int places) {
    BigDecimal instant = local.subtract(BigDecimal.valueOf(60 * offsetOf(code)));
    return code == 0 ? instant : instant.add(BigDecimal.valueOf(code, places + ZONE_PLACES));
  }

  public BigDecimal stamp(int places) {
    int code = code(offset, hasZone);
    return code == 0 ? instant : instant.add(BigDecimal.valueOf(code, places + ZONE_PLACES));
  }

  /** The seconds since 1970 on the zone's own clocks. */
  public BigDecimal local() {
    return offset == 0 ? instant : instant.add(BigDecimal.valueOf(60L * offset));
  }

  /** What a clock shows at so many seconds since 1970. */
  private static LocalDateTime clock(BigDecimal seconds) {
    BigDecimal whole = seconds.setScale(0, RoundingMode.FLOOR);
    int nanos = seconds.subtract(whole).movePointRight(TIME_PLACES).intValue();
    return LocalDateTime.ofEpochSecond(whole.longValue(), nanos, ZoneOffset.UTC);
  }

  /** XML Schema's canonical form. */
  public String print(boolean withTime) {
    var form = withTime ? DateTimeFormatter.ISO_LOCAL_DATE_TIME : DateTimeFormatter.ISO_LOCAL_DATE;
    return form.format(clock(local()))
        + (hasZone ? ZoneOffset.ofTotalSeconds(60 * offset).getId() : "");
  }
}
