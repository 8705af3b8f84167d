package io.spinecut.tree;

import io.spinecut.tree.bits.Characters;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a string plainly means. A string's <i>form</i> is its kind and a variant, as one int.
 * Strings of one form are in the order of their meanings, unless that form is irregular.
 */
public enum StringKind {
  BLANK,
  /** The variant is the count of digits on each side of the point. */
  NUMERAL,
  /** It begins with a year and a month, as in ISO 8601, but is no timestamp. */
  DATE,
  /**
   * A date and a time of day. The variant is the zone, what stands for the {@code T}, and the
   * layout: the lengths of the seconds and of the zone.
   */
  TIMESTAMP,
  /** As in {@code +1985-04-12}. The variant is the width of the year. */
  SIGNED_DATE,
  /** See {@link IetfDates}. */
  IETF_DATE,
  /** As in {@code 12/31/2019}. It is regular if the year is first and each part is padded. */
  LOCAL_DATE,
  /** What people write for a missing value, such as {@code N/A}. */
  PLACEHOLDER,
  OTHER,
  /** A JSON number, which isn't a string at all. */
  NUMBER,
  /** See {@link WrittenAmounts}. The variant stands for all but the values of its digits. */
  AMOUNT,
  /**
   * As in {@code 9:05}. The variant is the width of the hour, whether seconds follow, and whether
   * two parts can only be minutes and seconds. With AM or PM it is irregular.
   */
  TIME_OF_DAY,
  /** As in {@code Infinity} or {@code inf}. With a minus sign it is irregular. */
  INFINITY,
  /** {@code false}, {@code False} or {@code FALSE}. */
  FALSE,
  /** An ISO date and a time whose hour isn't padded, or that has AM or PM. */
  LOOSE_TIMESTAMP,
  /** See {@link NamedDates}. */
  NAMED_DATE,
  /**
   * See {@link IsoDurations}. It shares its bits with the one before, whose variant is negative.
   */
  DURATION;

  /** No form depends on more bytes than these. */
  public static final int MOST_BYTES = Numeral.MAX_BYTES + 1;

  private static final StringKind[] KINDS = values();
  private static final int KIND_BITS = 4;
  private static final int LAYOUT_BITS = 7;
  private static final int LAYOUT = (1 << LAYOUT_BITS) - 1 << KIND_BITS;
  private static final int MOST_PLACEHOLDER_BYTES = 7;
  private static final long[] PLACEHOLDERS =
      Stream.of(
              "n/a", "#n/a", "na", "nan", "null", "none", "unknown", "\\n", "-", "--", "?", "n.a.",
              "n/d", "<na>", "nil", "tba", "tbd", "missing", ".", "..", "...", "–", "—", "---", ":",
              "*", "n.d.", "#div/0!", "#value!", "#ref!", "#num!", "#null!", "#name?")
          .mapToLong(word -> lowerCase(Slice.of(word)))
          .sorted()
          .toArray();
  private static final String[] INFINITIES = {"inf", "Inf", "INF", "Infinity"};
  private static final String[] FALSES = {"false", "False", "FALSE"};
  private static final Pattern REGION =
      Pattern.compile(
          "(?:Africa|America|Antarctica|Arctic|Asia|Atlantic|Australia|Brazil|Canada|Chile|Etc|Europe|Indian|Mexico|Pacific|US)/[A-Z][\\w/+-]*|MS[KD]|WIB|WITA|ChST|MES?Z|(?:UTC|GMT)[+-]\\d\\d?(?::?\\d\\d)?");
  private static final int LONGEST_REGION = 32;

  /** Under this modulus, no two of the JDK's zones have one hash. */
  private static final int REGIONS = 500_029;

  /** Their numbers go down from here, past every offset. */
  private static final int FIRST_REGION = -10_000;

  private static final int IRREGULAR = -1;
  private static final int WITH_SECONDS = 4;
  private static final int PAST_ALL_HOURS = 8;
  private static final int MONTH_END = 7;
  private static final int DAY_END = 10;
  private static final int MINUTE_END = 16;

  /** Stands for bytes that are no zone. */
  public static final int NO_ZONE = Integer.MIN_VALUE;

  /** The {@link #formToEquate} of a timestamp that has no zone. */
  public static final int WITHOUT_ZONE = TIMESTAMP.form(1);

  /** That of one with any offset but zero. */
  public static final int WITH_OFFSET = TIMESTAMP.form(2);

  /** That of {@code 2024-01-01 09:00-12:00}, whose offset may be the time at which it ends. */
  public static final int MAYBE_SPAN = TIMESTAMP.form(3);

  public static StringKind of(int form) {
    StringKind kind = KINDS[form & (1 << KIND_BITS) - 1];
    return kind == NAMED_DATE && form >= 0 ? DURATION : kind;
  }

  public static boolean isIrregular(int form) {
    StringKind kind = of(form);
    return kind != TIMESTAMP
        && form >> KIND_BITS == (kind == DURATION ? IsoDurations.IRREGULAR : IRREGULAR);
  }

  /** Of a regular time of day. */
  public static int widthOfHour(int form) {
    return form >> KIND_BITS & WITH_SECONDS - 1;
  }

  /** Whether a regular time of day has three parts. */
  public static boolean hasSeconds(int form) {
    return (form >> KIND_BITS & WITH_SECONDS) != 0;
  }

  /** Whether a regular time of two parts begins with more than a day has hours. */
  public static boolean lacksHour(int form) {
    return (form >> KIND_BITS & PAST_ALL_HOURS) != 0;
  }

  /** Whether a timestamp has a space for its {@code T}. */
  public static boolean isSpaced(int form) {
    return (form >> KIND_BITS + LAYOUT_BITS & 1) != 0;
  }

  /** Whether a timestamp names its zone. One that doesn't has the form of UTC. */
  public static boolean hasZone(String timestamp) {
    return !timestamp.substring(MINUTE_END).matches("[0-9:.]*");
  }

  /** A timestamp's offset in minutes, or for a zone that has only a name, a number past all. */
  public static int zoneOf(int form) {
    return form >> KIND_BITS + LAYOUT_BITS + 1;
  }

  /** Whether a timestamp's zone is only a name, such as {@code EST}, or is out of range. */
  public static boolean hasUnknownOffset(int form) {
    return Math.abs(zoneOf(form)) > TimeSpan.MAX_OFFSET;
  }

  /**
   * The form, in which timestamps differ only by what is known of their zones: nothing, that it is
   * UTC, that it is some other offset, or a name.
   */
  public static int formToEquate(Slice text) {
    int form = formOf(text);
    if (of(form) != TIMESTAMP) {
      return form;
    }
    if (skipClock(text.bytes(), text.start() + MINUTE_END, text.end()) == text.end()) {
      return WITHOUT_ZONE;
    }
    if (isSpaced(form)
        && text.length() == MINUTE_END + "-12:00".length()
        && fits(text.bytes(), text.start() + MINUTE_END, text.end(), "-dd:dd")) {
      return MAYBE_SPAN;
    }
    return zoneOf(form) == 0 || hasUnknownOffset(form)
        ? TIMESTAMP.form(2 * zoneOf(form) << LAYOUT_BITS)
        : WITH_OFFSET;
  }

  public boolean beginsAsIsoDate() {
    return this == DATE || this == TIMESTAMP || this == LOOSE_TIMESTAMP;
  }

  /** The kind that the census counts it under. */
  StringKind counted() {
    return switch (this) {
      case AMOUNT, TIME_OF_DAY, INFINITY, FALSE, NAMED_DATE, DURATION -> OTHER;
      case LOOSE_TIMESTAMP -> DATE;
      default -> this;
    };
  }

  static boolean isPaddedTime(int form) {
    return form == TIME_OF_DAY.form(2) || form == TIME_OF_DAY.form(2 | WITH_SECONDS);
  }

  /** What 0.5.0 and 0.6.0 stored for words. It took in durations, and times that lack an hour. */
  static int earlierOther() {
    return OTHER.form(1);
  }

  /** The form of a kind that has no variants. */
  public int form() {
    // Up to 0.4.0, the variant 0 of these took in strings that text order misleads on.
    return form(this == OTHER ? 2 : this == DATE || this == LOCAL_DATE ? 1 : 0);
  }

  @SuppressWarnings("EnumOrdinal") // The order of the kinds is part of the format.
  private int form(int variant) {
    return variant << KIND_BITS | Math.min(ordinal(), NAMED_DATE.ordinal());
  }

  /** Whether a timestamp's form says that all of it have the same decimals and spelling of zone. */
  static boolean hasLayout(int form) {
    return (form & LAYOUT) != 0;
  }

  static int withoutLayout(int form) {
    return of(form) == TIMESTAMP ? form & ~LAYOUT : form;
  }

  /** The form, in which timestamps that differ only in decimals or in {@code Z} are alike. */
  public static int looseFormOf(Slice text) {
    return withoutLayout(formOf(text));
  }

  public static int formOf(Slice text) {
    byte[] bytes = text.bytes();
    int start = text.start();
    int end = start + Math.min(text.length(), MOST_BYTES);
    if (start < end && (bytes[start] & 0xFF) > '9') {
      return wordForm(text);
    }
    if (fits(bytes, start, end, "dddd-dd") && !isDigit(bytes, start + MONTH_END, end)) {
      return dateForm(bytes, start, end);
    }
    if (text.length() >= MOST_BYTES) {
      return OTHER.form();
    }
    boolean signed = start < end && (bytes[start] == '+' || bytes[start] == '-');
    int first = start + (signed ? 1 : 0);
    int point = skipDigits(bytes, first, end);
    boolean regular = !signed || bytes[start] == '+';
    if (signed && point - first >= 4 && fits(bytes, point, end, "-dd-dd")) {
      return SIGNED_DATE.form(regular ? point - first : IRREGULAR);
    }
    int last = point < end && bytes[point] == '.' ? skipDigits(bytes, point + 1, end) : point;
    if (regular && point > first && last == end) {
      return NUMERAL.form(2 * ((point - first) * MOST_BYTES + last - point) + first - start);
    }
    if (!signed && isTime(bytes, start, point, end)) {
      return timeForm(bytes, start, point, end);
    }
    int date = signed ? OTHER.form() : localDateForm(bytes, start, point, end);
    return date == OTHER.form() ? irregularForm(text) : date;
  }

  /** Whether an hour, whose digits end at the colon, has minutes after it. */
  private static boolean isTime(byte[] bytes, int hour, int colon, int end) {
    return colon > hour && colon <= hour + 2 && fits(bytes, colon, end, ":dd");
  }

  private static int timeForm(byte[] bytes, int hour, int colon, int end) {
    int past = skipClock(bytes, colon, end);
    if (past == end) {
      boolean hasSeconds = fits(bytes, colon, end, ":dd:");
      boolean lacksHour = !hasSeconds && colon - hour == 2 && twoDigits(bytes, hour) > 24;
      return TIME_OF_DAY.form(
          colon - hour | (hasSeconds ? WITH_SECONDS : 0) | (lacksHour ? PAST_ALL_HOURS : 0));
    }
    return isHalfOfDay(bytes, past, end) ? TIME_OF_DAY.form(IRREGULAR) : OTHER.form();
  }

  /** Whether a padded date has a time after it that text would misorder. */
  private static boolean hasLooseTime(byte[] bytes, int start, int end) {
    int hour = start + DAY_END + 1;
    int colon = skipDigits(bytes, hour, end);
    return isTime(bytes, hour, colon, end)
        && (bytes[hour - 1] == ' ' || bytes[hour - 1] == 'T')
        && (colon == hour + 1
            || ((bytes[end - 1] | ' ') == 'm'
                && isHalfOfDay(bytes, skipClock(bytes, colon, end), end)));
  }

  private static boolean isHalfOfDay(byte[] bytes, int from, int end) {
    int at = from < end && bytes[from] == ' ' ? from + 1 : from;
    return at + 2 == end
        && ((bytes[at] | ' ') == 'a' || (bytes[at] | ' ') == 'p')
        && (bytes[at + 1] | ' ') == 'm';
  }

  private static int skipClock(byte[] bytes, int from, int end) {
    int at = from;
    while (at < end && (isDigit(bytes, at, end) || bytes[at] == ':' || bytes[at] == '.')) {
      at++;
    }
    return at;
  }

  /** Three numbers with one separator, perhaps with a time of day after them. */
  private static int localDateForm(byte[] bytes, int start, int first, int end) {
    byte separator = first < end ? bytes[first] : 0;
    if (first == start || (separator != '/' && separator != '.' && separator != '-')) {
      return OTHER.form();
    }
    int second = skipDigits(bytes, first + 1, end);
    int third = second < end && bytes[second] == separator ? skipDigits(bytes, second + 1, end) : 0;
    if (second == first + 1
        || second > first + 3
        || third <= second + 1
        || (third < end && bytes[third] != ' ' && bytes[third] != ',')) {
      return OTHER.form();
    }
    int last = third - second - 1;
    if (first - start == 4 && last <= 2) {
      return third - start == DAY_END && !hasLooseTime(bytes, start, end)
          ? LOCAL_DATE.form()
          : LOCAL_DATE.form(IRREGULAR);
    }
    return first - start <= 2 && (last == 4 || (last == 2 && separator == '/'))
        ? LOCAL_DATE.form(IRREGULAR)
        : OTHER.form();
  }

  /** The bytes of a short text as one number. */
  private static long lowerCase(Slice text) {
    long word = 1;
    for (int at = text.start(); at < text.end(); at++) {
      int next = text.bytes()[at] & 0xFF;
      word = word << Byte.SIZE | (next >= 'A' && next <= 'Z' ? next | ' ' : next);
    }
    return word;
  }

  private static int wordForm(Slice text) {
    if (text.length() <= MOST_PLACEHOLDER_BYTES
        && Arrays.binarySearch(PLACEHOLDERS, lowerCase(text)) >= 0) {
      return PLACEHOLDER.form();
    }
    if (text.length() <= "-Infinity".length()) {
      byte sign = text.bytes()[text.start()];
      int unsigned = text.start() + (sign == '-' || sign == '+' ? 1 : 0);
      if (isAny(INFINITIES, text.bytes(), unsigned, text.end())) {
        return INFINITY.form(sign == '-' ? IRREGULAR : 0);
      }
      if (isAny(FALSES, text.bytes(), text.start(), text.end())) {
        return FALSE.form();
      }
    }
    if (WrittenAmounts.isOne(text)) {
      // What may be either says nothing of the values beside it.
      return WrittenAmounts.mayBeAddress(text)
          ? PLACEHOLDER.form()
          : AMOUNT.form(WrittenAmounts.shape(text));
    }
    if (NamedDates.isOne(text)) {
      return NAMED_DATE.form(IRREGULAR);
    }
    if (IsoDurations.isOne(text)) {
      return DURATION.form(IsoDurations.shape(text));
    }
    return IetfDates.isOne(text) ? IETF_DATE.form(IRREGULAR) : OTHER.form();
  }

  /** Whether people write it for a missing value. A table stores it as null among numbers. */
  public static boolean isMissingWord(String word) {
    // The kind also has what may be a network address.
    return of(formOf(Slice.of(word))) == PLACEHOLDER && !Character.isDigit(word.charAt(0));
  }

  /** Whether a text of over 7 bytes, whose first comes after the digits, is sure to be a word. */
  public static boolean isSurelyOther(byte first, int length) {
    return !IetfDates.mayHaveLength(length)
        && !NamedDates.mayBe(first, length)
        && !WrittenAmounts.mayBe(first, length)
        && !IsoDurations.mayBe(first, length)
        && (first != 'I' || length != "Infinity".length());
  }

  private static boolean isAny(String[] words, byte[] bytes, int start, int end) {
    for (String word : words) {
      if (word.length() == end - start && fits(bytes, start, end, word)) {
        return true;
      }
    }
    return false;
  }

  private static int irregularForm(Slice text) {
    boolean blank = true;
    for (int at = text.start(); at < text.end(); at++) {
      byte next = text.bytes()[at];
      if (!Characters.isSpace(next)) {
        blank = false;
        if ((next < '+' || next > '9') && (next | ' ') != 'e') {
          return wordForm(text);
        }
      }
    }
    return blank
        ? BLANK.form()
        : Numeral.parse(text) == null ? wordForm(text) : NUMERAL.form(IRREGULAR);
  }

  private static int dateForm(byte[] bytes, int start, int end) {
    if (fits(bytes, start + MONTH_END, end, "-dd") && hasLooseTime(bytes, start, end)) {
      return LOOSE_TIMESTAMP.form(IRREGULAR);
    }
    if (!fits(bytes, start + MONTH_END, end, "-dd?dd:dd") || end - start >= MOST_BYTES) {
      return DATE.form();
    }
    byte separator = bytes[start + DAY_END];
    int at = skipClock(bytes, start + MINUTE_END, end);
    int offset = at == end ? 0 : zone(bytes, bytes[at] == ' ' ? at + 1 : at, end);
    int clock = at - start - MINUTE_END;
    int layout = clock < 15 && end - at < 8 ? 8 * (clock + 1) + end - at : 0;
    return offset == NO_ZONE || (separator != 'T' && separator != ' ')
        ? DATE.form()
        : TIMESTAMP.form((2 * offset + (separator == ' ' ? 1 : 0)) << LAYOUT_BITS | layout);
  }

  /**
   * An offset, perhaps with a name after it as Java and Go write one. A name alone, such as {@code
   * EST}, {@code Asia/Tokyo} or {@code GMT+9}, gives a number that no offset does.
   */
  private static int zone(byte[] bytes, int start, int end) {
    int offset = offset(bytes, start, end);
    if (offset != NO_ZONE || start == end) {
      return offset;
    }
    // Go writes an offset again where a zone has no name.
    if (fits(bytes, start, end, "?dddd ?dd")
        && offset(bytes, start + "+0000 ".length(), end) != NO_ZONE) {
      return offset(bytes, start, start + "+0000".length());
    }
    if (end - start <= LONGEST_REGION) {
      String text = new String(bytes, start, end - start, StandardCharsets.ISO_8859_1);
      if (REGION.matcher(text).matches()) {
        return FIRST_REGION - Math.floorMod(text.hashCode(), REGIONS);
      }
    }
    int capitals = end;
    int name = 0;
    while (capitals > start && bytes[capitals - 1] >= 'A' && bytes[capitals - 1] <= 'Z') {
      name = name << 5 | bytes[--capitals] & 31;
    }
    if (capitals == start) {
      boolean isName = end - start >= 3 && end - start <= 4 && bytes[end - 1] == 'T';
      return !isName ? NO_ZONE : fits(bytes, start, end, "GMT") ? 0 : name;
    }
    int stop = start;
    while (stop < end && bytes[stop] != '[' && bytes[stop] != ' ') {
      stop++;
    }
    boolean named =
        stop < end
            && (bytes[stop] == '['
                ? bytes[end - 1] == ']'
                : capitals == stop + 1 && capitals < end);
    return named ? offset(bytes, start, stop) : NO_ZONE;
  }

  /** The same as {@link #offset}, but only for one that a date may have. */
  public static int validOffset(byte[] bytes, int at, int end) {
    int offset = offset(bytes, at, end);
    return offset == NO_ZONE
            || Math.abs(offset) > TimeSpan.MAX_OFFSET
            || (end - at > 3 && twoDigits(bytes, end - 2) > 59)
        ? NO_ZONE
        : offset;
  }

  /** In minutes, if the bytes are an offset. */
  private static int offset(byte[] bytes, int at, int end) {
    String zone =
        switch (end - at) {
          case 1 -> "Z";
          case 3 -> bytes[at] == 'U' ? "UTC" : "?dd";
          case 5 -> "?dddd";
          default -> "?dd:dd";
        };
    if (zone.length() != end - at || !fits(bytes, at, end, zone)) {
      return NO_ZONE;
    }
    if (zone.charAt(0) != '?') {
      return 0;
    }
    int minutes = 60 * twoDigits(bytes, at + 1) + (end - at > 3 ? twoDigits(bytes, end - 2) : 0);
    return bytes[at] == '+' ? minutes : bytes[at] == '-' ? -minutes : NO_ZONE;
  }

  /** Whether the bytes begin as a picture does, in which d is a digit and ? is anything. */
  private static boolean fits(byte[] bytes, int start, int end, String picture) {
    if (end - start < picture.length()) {
      return false;
    }
    for (int at = 0; at < picture.length(); at++) {
      char wanted = picture.charAt(at);
      if (wanted == 'd'
          ? !isDigit(bytes, start + at, end)
          : wanted != '?' && bytes[start + at] != wanted) {
        return false;
      }
    }
    return true;
  }

  private static int skipDigits(byte[] bytes, int from, int end) {
    int at = from;
    while (isDigit(bytes, at, end)) {
      at++;
    }
    return at;
  }

  private static int twoDigits(byte[] bytes, int at) {
    return 10 * (bytes[at] - '0') + bytes[at + 1] - '0';
  }

  private static boolean isDigit(byte[] bytes, int at, int end) {
    return at < end && bytes[at] >= '0' && bytes[at] <= '9';
  }
}
