package io.spinecut.query.lower.function;

import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.value.Dates;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalField;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A picture of {@code format-dateTime}, such as {@code [Y]-[M01]}, with names in English. */
final class DatePicture {
  private static final int MOST_CHARACTERS = 200;
  private static final Pattern TOKEN =
      Pattern.compile("(?<text>[^\\[\\]]+)|\\[\\[|]]|\\[(?<marker>[^\\[\\]]*)]");
  private static final Pattern MARKER =
      Pattern.compile(
          "(?<part>[YMDdFWHhPms])(?<style>\\d{1,9}|Nn|N|n)?"
              + "(?:,(?:(?<least>[1-9])|\\*)(?:-(?:(?<most>[1-9])|\\*))?)?");
  private static final Map<String, TemporalField> FIELDS =
      Map.of(
          "Y", ChronoField.YEAR,
          "M", ChronoField.MONTH_OF_YEAR,
          "D", ChronoField.DAY_OF_MONTH,
          "d", ChronoField.DAY_OF_YEAR,
          "F", ChronoField.DAY_OF_WEEK,
          "W", IsoFields.WEEK_OF_WEEK_BASED_YEAR,
          "H", ChronoField.HOUR_OF_DAY,
          "h", ChronoField.CLOCK_HOUR_OF_AMPM,
          "m", ChronoField.MINUTE_OF_HOUR,
          "s", ChronoField.SECOND_OF_MINUTE);

  private final List<Function<LocalDateTime, String>> parts = new ArrayList<>();

  private record Printed(long steps, String text) {}

  /** Most tiles have the same days. Threads share this without a lock, since no entry changes. */
  private final @Nullable Printed[] recent = new Printed[1 << 13];

  private long step = Dates.DAY;

  DatePicture(String picture) {
    Matcher token = TOKEN.matcher(picture);
    for (int at = 0; at < picture.length(); at = token.end()) {
      if (picture.length() > MOST_CHARACTERS || !token.region(at, picture.length()).lookingAt()) {
        throw unreadable();
      }
      if (token.group("marker") instanceof String marker) {
        parts.add(part(marker.replaceAll("\\s", "")));
      } else {
        String text = token.group("text") == null ? token.group().substring(1) : token.group();
        parts.add(_ -> text);
      }
    }
  }

  /** The seconds for which its text stays the same. */
  long step() {
    return step;
  }

  /** For a count of such steps since 1970, on a date's own clock. */
  String print(long steps) {
    int place = (int) steps & recent.length - 1;
    Printed known = recent[place];
    if (known == null || known.steps != steps) {
      known = new Printed(steps, spell(steps));
      recent[place] = known;
    }
    return known.text;
  }

  private String spell(long steps) {
    LocalDateTime time = LocalDateTime.ofEpochSecond(steps * step, 0, ZoneOffset.UTC);
    StringBuilder text = new StringBuilder();
    parts.forEach(part -> text.append(part.apply(time)));
    return text.toString();
  }

  private Function<LocalDateTime, String> part(String text) {
    Matcher marker = MARKER.matcher(text);
    if (!marker.matches()) {
      throw unreadable();
    }
    String part = marker.group("part");
    step =
        Math.min(
            step,
            switch (part) {
              case "s" -> 1;
              case "m" -> 60;
              case "H", "h", "P" -> 3600;
              default -> Dates.DAY;
            });
    String style =
        marker.group("style") instanceof String given
            ? given
            : switch (part) {
              case "F" -> "Nn";
              case "P" -> "n";
              case "m", "s" -> "01";
              default -> "1";
            };
    int least = width(marker.group("least"), 0);
    int most = width(marker.group("most"), Integer.MAX_VALUE);
    if (!Character.isDigit(style.charAt(0))) {
      return name(part).andThen(name -> styled(name, style, least, most));
    }
    if (!(FIELDS.get(part) instanceof TemporalField field)) {
      throw unreadable();
    }
    int padded = Math.max(least, style.length());
    // Only a year loses its first digits.
    int kept =
        !part.equals("Y")
            ? Integer.MAX_VALUE
            : style.length() > 1 && most == Integer.MAX_VALUE ? padded : most;
    return time -> {
      String digits = Integer.toString(time.get(field));
      digits = "0".repeat(Math.max(0, padded - digits.length())) + digits;
      return digits.substring(Math.max(0, digits.length() - kept));
    };
  }

  /** In capitals. */
  private static Function<LocalDateTime, String> name(String part) {
    return switch (part) {
      case "M" -> time -> time.getMonth().name();
      case "F" -> time -> time.getDayOfWeek().name();
      case "P" -> time -> time.getHour() < 12 ? "AM" : "PM";
      default -> throw unreadable();
    };
  }

  private static String styled(String name, String style, int least, int most) {
    int capitals = style.equals("N") ? name.length() : style.equals("Nn") ? 1 : 0;
    String cased = name.substring(0, capitals) + name.substring(capitals).toLowerCase(Locale.ROOT);
    String cut = cased.substring(0, Math.min(most, cased.length()));
    return cut + " ".repeat(Math.max(0, least - cut.length()));
  }

  private static int width(@Nullable String digit, int otherwise) {
    return digit == null ? otherwise : Integer.parseInt(digit);
  }

  private static Refusal unreadable() {
    return Refusal.unsupported(
        ("a date's picture has at most "
                + MOST_CHARACTERS
                + " characters, and the parts [Y] [M] [D] [d] [F]")
            + " [W] [H] [h] [P] [m] [s], as in '[Y]-[M01]-[D01] [H01]:[m]' or '[FNn,*-3] [D] [MNn]'");
  }
}
