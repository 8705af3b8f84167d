package io.spinecut.query.kernel;

import io.spinecut.tree.Slice;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@code 2015-01-31}; then perhaps {@code T} or a space and {@code 18:30}, with seconds and
 * up to nine decimals or without; then perhaps {@code Z} or {@code +01:00}. After a time, the zone
 * may also be {@code +0100}, {@code +01} or {@code UTC}, and may follow a space. The JDK's
 * formatters take ten times as long.
 */
public final class IsoDates {
  private static final int MAX_OFFSET_MINUTES = 18 * 60;

  private final byte[] bytes;
  private int at;
  private final int end;
  private boolean malformed;

  private IsoDates(Slice text) {
    bytes = text.bytes();
    at = text.start();
    end = text.end();
  }

  /** Null unless the text is a date in a form that is allowed. */
  public static @Nullable ZonedDate read(Slice text, boolean withoutTime, boolean withTime) {
    return new IsoDates(Utf8.trim(text, new Slice())).read(withoutTime, withTime);
  }

  private @Nullable ZonedDate read(boolean withoutTime, boolean withTime) {
    int year = 100 * twoDigits(99) + twoDigits(99);
    int month = twoDigitsAfter('-', 12);
    int day = twoDigitsAfter('-', 31);
    if (malformed || month == 0 || day == 0 || day > Month.of(month).length(Year.isLeap(year))) {
      return null;
    }
    long seconds = LocalDate.of(year, month, day).toEpochDay() * 86_400;
    BigDecimal fraction = BigDecimal.ZERO;
    boolean hasTime = skip('T') || skip(' ');
    if (hasTime) {
      seconds += 3600L * twoDigits(23) + 60L * twoDigitsAfter(':', 59);
      if (skip(':')) {
        seconds += twoDigits(59);
        fraction = skip('.') ? fraction() : fraction;
      }
    }
    boolean hasZone = at < end;
    int offset = hasZone ? offsetMinutes(hasTime) : 0;
    if (malformed || at < end || !(hasTime ? withTime : withoutTime)) {
      return null;
    }
    BigDecimal whole = BigDecimal.valueOf(seconds - 60L * offset);
    return new ZonedDate(
        fraction.signum() == 0 ? whole : whole.add(fraction.stripTrailingZeros()), offset, hasZone);
  }

  private BigDecimal fraction() {
    long digits = 0;
    int decimals = 0;
    for (; decimals < ZonedDate.TIME_PLACES && isDigit(at); decimals++) {
      digits = 10 * digits + (bytes[at++] - '0');
    }
    malformed |= decimals == 0;
    return BigDecimal.valueOf(digits, decimals);
  }

  private int offsetMinutes(boolean afterTime) {
    at += afterTime && bytes[at] == ' ' ? 1 : 0;
    if (skip('Z')) {
      return 0;
    }
    if (afterTime && skip('U')) {
      malformed |= !(skip('T') && skip('C'));
      return 0;
    }
    int sign = skip('+') ? 1 : skip('-') ? -1 : 0;
    int minutes = 60 * twoDigits(18);
    if (!afterTime || at < end) {
      malformed |= !(skip(':') || afterTime);
      minutes += twoDigits(59);
    }
    malformed |= sign == 0 || minutes > MAX_OFFSET_MINUTES;
    return sign * minutes;
  }

  private int twoDigitsAfter(char separator, int most) {
    malformed |= !skip(separator);
    return twoDigits(most);
  }

  private int twoDigits(int most) {
    if (!isDigit(at) || !isDigit(at + 1)) {
      malformed = true;
      return 0;
    }
    int number = 10 * (bytes[at++] - '0') + (bytes[at++] - '0');
    malformed |= number > most;
    return number;
  }

  private boolean isDigit(int index) {
    return index < end && bytes[index] >= '0' && bytes[index] <= '9';
  }

  private boolean skip(char wanted) {
    boolean found = at < end && bytes[at] == wanted;
    at += found ? 1 : 0;
    return found;
  }
}
