package io.spinecut.tree;

import io.spinecut.tree.bits.Characters;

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
  /** A date and a time of day. The variant is the zone, and what stands for the {@code T}. */
  TIMESTAMP,
  /** As in {@code +1985-04-12}. The variant is the width of the year. */
  SIGNED_DATE,
  /** See {@link IetfDates}. */
  IETF_DATE,
  OTHER,
  /** A JSON number, which isn't a string at all. */
  NUMBER;

  /** No form depends on more bytes than these. */
  public static final int MOST_BYTES = Numeral.MAX_BYTES + 1;

  private static final StringKind[] KINDS = values();
  private static final int KIND_BITS = 3;
  private static final int IRREGULAR = -1;
  private static final int MONTH_END = 7;
  private static final int DAY_END = 10;
  private static final int MINUTE_END = 16;

  /** Stands for bytes that are no zone. */
  public static final int NO_ZONE = Integer.MIN_VALUE;

  public static StringKind of(int form) {
    return KINDS[form & (1 << KIND_BITS) - 1];
  }

  public static boolean isIrregular(int form) {
    return of(form) != TIMESTAMP && form >> KIND_BITS == IRREGULAR;
  }

  /** Whether a timestamp has a space for its {@code T}. */
  public static boolean isSpaced(int form) {
    return (form >> KIND_BITS & 1) != 0;
  }

  /** Whether a timestamp names its zone. One that doesn't has the form of UTC. */
  public static boolean hasZone(String timestamp) {
    return !timestamp.substring(MINUTE_END).matches("[0-9:.]*");
  }

  public boolean beginsAsIsoDate() {
    return this == DATE || this == TIMESTAMP;
  }

  /** The form of a kind that has no variants. */
  public int form() {
    return form(0);
  }

  @SuppressWarnings("EnumOrdinal") // The order of the kinds is part of the format.
  private int form(int variant) {
    return variant << KIND_BITS | ordinal();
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
    return irregularForm(text);
  }

  private static int wordForm(Slice text) {
    return IetfDates.isOne(text) ? IETF_DATE.form(IRREGULAR) : OTHER.form();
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
        : Numeral.parse(text) == null ? OTHER.form() : NUMERAL.form(IRREGULAR);
  }

  private static int dateForm(byte[] bytes, int start, int end) {
    if (!fits(bytes, start + MONTH_END, end, "-dd?dd:dd") || end - start >= MOST_BYTES) {
      return DATE.form();
    }
    byte separator = bytes[start + DAY_END];
    int at = start + MINUTE_END;
    while (at < end && (isDigit(bytes, at, end) || bytes[at] == ':' || bytes[at] == '.')) {
      at++;
    }
    int offset = at == end ? 0 : zone(bytes, bytes[at] == ' ' ? at + 1 : at, end);
    return offset == NO_ZONE || (separator != 'T' && separator != ' ')
        ? DATE.form()
        : TIMESTAMP.form(2 * offset + (separator == ' ' ? 1 : 0));
  }

  /**
   * An offset, perhaps with a name after it as Java and Go write one. A name alone, such as {@code
   * EST}, gives a number that no offset does.
   */
  private static int zone(byte[] bytes, int start, int end) {
    int offset = offset(bytes, start, end);
    if (offset != NO_ZONE || start == end) {
      return offset;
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
