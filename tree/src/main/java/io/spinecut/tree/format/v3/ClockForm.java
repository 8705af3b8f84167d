package io.spinecut.tree.format.v3;

import io.spinecut.tree.Limb;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringKind;
import io.spinecut.tree.ZonedTimes;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Characters;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import org.jspecify.annotations.Nullable;

/**
 * One way to write timestamps: {@code 2015-01-31}; perhaps a separator, {@code 18:30:00} and a
 * fixed count of decimals; and then a few fixed bytes, such as a zone. Texts of one form are in the
 * order of their <i>ticks</i>, which are what their clock shows since 1970, in days or in units of
 * the last decimal.
 */
public final class ClockForm {
  /** Stands for a text that isn't in the form. */
  public static final long NO_TICKS = Long.MIN_VALUE;

  /** See {@link #keyOfTime}. */
  public static final long NO_KEY = -1;

  // The first and the last second that a form can spell.
  static final long FIRST_SECOND = -62_167_219_200L;
  static final long LAST_SECOND = 253_402_300_799L;

  private static final int DATE_BYTES = 10;
  private static final int CLOCK_BYTES = 19;
  private static final int MAX_DECIMALS = 9;
  private static final int MAX_SUFFIX_BYTES = 6;
  private static final int DAY = 86_400;
  private static final String CLOCK_ALPHABET = "0123456789-:.";
  private static final int CASE_BIT = 0x20;

  /** 0 for a date alone. */
  private final byte separator;

  private final int scale;

  /** As a {@linkplain Bytes#key key}. */
  private final long suffix;

  private final int suffixStart;
  private final int length;
  private final int offset;

  // Neighbouring values are often of one day.
  private final byte[] lastDate = new byte[DATE_BYTES];
  private long lastDay = NO_TICKS;

  /** The form whose {@link #code} and {@link #scale} are given. */
  ClockForm(long code, int scale) {
    this.scale = scale;
    separator = (byte) code;
    suffix = code >>> Byte.SIZE;
    suffixStart = separator == 0 ? DATE_BYTES : CLOCK_BYTES + scale + Integer.signum(scale);
    length = suffixStart + Bytes.keyLength(suffix);
    offset = readOffset();
  }

  /**
   * A date alone takes only {@code Z} or {@code +01:00}, and a time also a space before its zone.
   */
  private int readOffset() {
    byte[] zone = new byte[length - suffixStart];
    for (int at = 0; at < zone.length; at++) {
      zone[at] = (byte) (suffix >>> Byte.SIZE * at);
    }
    if (separator == 0
        ? zone.length > 1 && zone.length < MAX_SUFFIX_BYTES
        : separator != 'T' && separator != ' ') {
      return StringKind.NO_ZONE;
    }
    return zone.length == 0
        ? 0
        : StringKind.validOffset(zone, separator != 0 && zone[0] == ' ' ? 1 : 0, zone.length);
  }

  /** The form with no decimals and no zone. */
  static ClockForm toTheSecond(byte separator) {
    return new ClockForm(Bytes.key(new byte[Bytes.SLACK], 0, 0) << Byte.SIZE | separator, 0);
  }

  /** The form of a text, if it has one. */
  public static @Nullable ClockForm of(byte[] bytes, int start, int end) {
    if (end - start < DATE_BYTES || bytes[start + 4] != '-' || bytes[start + 7] != '-') {
      return null;
    }
    byte separator = end - start < CLOCK_BYTES ? 0 : bytes[start + DATE_BYTES];
    int scale = separator == 0 ? 0 : decimals(bytes, start + CLOCK_BYTES, end);
    int at = start + (separator == 0 ? DATE_BYTES : CLOCK_BYTES) + scale + Integer.signum(scale);
    if (end - at > MAX_SUFFIX_BYTES) {
      return null;
    }
    var form = new ClockForm(Bytes.key(bytes, at, end - at) << Byte.SIZE | separator & 0xFF, scale);
    return form.parse(bytes, start, end) == NO_TICKS ? null : form;
  }

  /**
   * A number that tells apart the forms with one separator and a time of day, for a text that may
   * have one, or else {@link #NO_KEY}. It makes no object.
   */
  public static long keyOfTime(byte[] bytes, int start, int end) {
    if (end - start < CLOCK_BYTES) {
      return NO_KEY;
    }
    int scale = decimals(bytes, start + CLOCK_BYTES, end);
    int at = start + CLOCK_BYTES + scale + Integer.signum(scale);
    return end - at > MAX_SUFFIX_BYTES
        ? NO_KEY
        : Bytes.key(bytes, at, end - at) << Byte.SIZE | scale;
  }

  private static int decimals(byte[] bytes, int point, int end) {
    int scale = 0;
    if (point < end && bytes[point] == '.') {
      while (scale < MAX_DECIMALS
          && point + scale + 1 < end
          && digit(bytes, point + scale + 1) >= 0) {
        scale++;
      }
    }
    return scale;
  }

  /** Whether its texts are dates that a query can read, so that they have an {@link #offset}. */
  public boolean isIso() {
    return offset != StringKind.NO_ZONE;
  }

  /** In minutes east of UTC, which a form without a zone counts as. */
  public int offset() {
    return offset;
  }

  ZonedTimes.Zone zone() {
    return new ZonedTimes.Zone(offset, length > suffixStart);
  }

  /** The ticks of an instant that has so many decimals, of which those past its own are zeros. */
  long ticksAt(long instant, int decimals) {
    long local = instant + 60L * offset * Numeral.powerOfTen(decimals);
    return decimals == scale ? local : local / Numeral.powerOfTen(decimals - scale);
  }

  /** 0 for a date alone. */
  public byte separator() {
    return separator;
  }

  public long code() {
    return suffix << Byte.SIZE | separator & 0xFF;
  }

  public int scale() {
    return scale;
  }

  int length() {
    return length;
  }

  /** Only the suffix can have characters of several bytes. */
  int codePoints() {
    int count = length;
    for (int at = 0; at < length - suffixStart; at++) {
      count -= Characters.isContinuation((byte) (suffix >>> Byte.SIZE * at)) ? 1 : 0;
    }
    return count;
  }

  /** How many seconds a whole tick has. */
  int seconds() {
    return separator == 0 ? DAY : 1;
  }

  Slice spell(long ticks) {
    byte[] text = new byte[length + Bytes.SLACK];
    format(ticks, text, length);
    return new Slice().set(text, 0, length);
  }

  /** The least ticks whose text starts like some bytes, if any does and its suffix isn't needed. */
  long earliestStartingWith(byte[] start) {
    Slice text = spell(0);
    for (int at = 0; at < Math.min(start.length, suffixStart) && start[at] > 0; at++) {
      text.bytes()[at] = start[at];
    }
    return parse(text.bytes(), 0, length);
  }

  /** False only if none of its texts has a word in it, in any case. */
  boolean maySpell(byte[] word) {
    int from = 0;
    while (from < word.length
        && (CLOCK_ALPHABET.indexOf(word[from]) >= 0 || isAlike(word[from], separator))) {
      from++;
    }
    int rest = word.length - from;
    for (int start = 0; start + rest <= length - suffixStart; start++) {
      int same = 0;
      while (same < rest
          && isAlike(word[from + same], (byte) (suffix >>> Byte.SIZE * (start + same)))) {
        same++;
      }
      if (same == rest) {
        return true;
      }
    }
    return false;
  }

  private static boolean isAlike(byte one, byte other) {
    return (one | CASE_BIT) == (other | CASE_BIT);
  }

  /** The ticks of a text, or {@link #NO_TICKS}. */
  public long parse(byte[] bytes, int start, int end) {
    if (end - start != length
        || Bytes.key(bytes, start + suffixStart, length - suffixStart) != suffix
        || !readDate(bytes, start)) {
      return NO_TICKS;
    }
    if (separator == 0) {
      return lastDay;
    }
    int hours = twoDigits(bytes, start + 11);
    int minutes = twoDigits(bytes, start + 14);
    int seconds = twoDigits(bytes, start + 17);
    int wrong = hours | minutes | seconds | 23 - hours | 59 - minutes | 59 - seconds;
    long fraction = 0;
    for (int at = start + CLOCK_BYTES + 1; at < start + suffixStart; at++) {
      wrong |= digit(bytes, at);
      fraction = 10 * fraction + digit(bytes, at);
    }
    long whole = lastDay * DAY + 3600L * hours + 60L * minutes + seconds;
    return wrong < 0
            || bytes[start + DATE_BYTES] != separator
            || bytes[start + 13] != ':'
            || bytes[start + 16] != ':'
            || (scale > 0 && bytes[start + CLOCK_BYTES] != '.')
            || !Limb.fits(Math.abs(whole) + 1, Numeral.powerOfTen(scale))
        ? NO_TICKS
        : whole * Numeral.powerOfTen(scale) + fraction;
  }

  /** Writes the text of some ticks, so that it ends at {@code end}. */
  void format(long ticks, byte[] into, int end) {
    int start = end - length;
    long whole = scale == 0 ? ticks : Math.floorDiv(ticks, Numeral.powerOfTen(scale));
    long day = separator == 0 ? ticks : Math.floorDiv(whole, DAY);
    if (day != lastDay) {
      writeDate(day, lastDate);
      lastDay = day;
    }
    System.arraycopy(lastDate, 0, into, start, DATE_BYTES);
    if (separator != 0) {
      int seconds = (int) (whole - day * DAY);
      writeAfter((char) separator, seconds / 3600, into, start + DATE_BYTES);
      writeAfter(':', seconds / 60 % 60, into, start + 13);
      writeAfter(':', seconds % 60, into, start + 16);
    }
    if (scale > 0) {
      into[start + CLOCK_BYTES] = '.';
      int fraction = (int) (ticks - whole * Numeral.powerOfTen(scale));
      for (int at = start + suffixStart - 1; at > start + CLOCK_BYTES; at--, fraction /= 10) {
        into[at] = (byte) ('0' + fraction % 10);
      }
    }
    for (int at = suffixStart; at < length; at++) {
      into[start + at] = (byte) (suffix >>> Byte.SIZE * (at - suffixStart));
    }
  }

  /** Writes the date of a day since 1970 at the start of an array. */
  public static void writeDate(long day, byte[] into) {
    LocalDate date = LocalDate.ofEpochDay(day);
    writeTwo(date.getYear() / 100, into, 0);
    writeTwo(date.getYear() % 100, into, 2);
    writeAfter('-', date.getMonthValue(), into, 4);
    writeAfter('-', date.getDayOfMonth(), into, 7);
  }

  /** Sets {@link #lastDay}, unless there is no date. */
  private boolean readDate(byte[] bytes, int start) {
    if (lastDay != NO_TICKS
        && Bytes.getLong(bytes, start) == Bytes.getLong(lastDate, 0)
        && Bytes.getLong(bytes, start + 2) == Bytes.getLong(lastDate, 2)) {
      return true;
    }
    int century = twoDigits(bytes, start);
    int ofCentury = twoDigits(bytes, start + 2);
    int year = 100 * century + ofCentury;
    int month = twoDigits(bytes, start + 5);
    int day = twoDigits(bytes, start + 8);
    if ((century | ofCentury | month - 1 | 12 - month | day - 1) < 0
        || bytes[start + 4] != '-'
        || bytes[start + 7] != '-'
        || (day > 28 && day > Month.of(month).length(Year.isLeap(year)))) {
      return false;
    }
    System.arraycopy(bytes, start, lastDate, 0, DATE_BYTES);
    lastDay = LocalDate.of(year, month, day).toEpochDay();
    return true;
  }

  /** Negative for any other byte. */
  private static int digit(byte[] bytes, int at) {
    int digit = bytes[at] - '0';
    return digit | (9 - digit) >> 31;
  }

  private static int twoDigits(byte[] bytes, int at) {
    int tens = digit(bytes, at);
    int ones = digit(bytes, at + 1);
    return 10 * tens + ones | (tens | ones) >> 31;
  }

  private static void writeAfter(char mark, int number, byte[] into, int at) {
    into[at] = (byte) mark;
    writeTwo(number, into, at + 1);
  }

  private static void writeTwo(int number, byte[] into, int at) {
    into[at] = (byte) ('0' + number / 10);
    into[at + 1] = (byte) ('0' + number % 10);
  }
}
