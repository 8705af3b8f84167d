package io.spinecut.reference.evaluator;

import io.spinecut.tree.SpinecutException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A date, or a date and time, as the instant at which it starts. No time zone means UTC. */
record Moment(Instant start, boolean hasTime) {
  private static final Pattern PARTS =
      Pattern.compile("([0-9]{4}-[0-9-]{5})(T[0-9:.]{8,})?(Z|[+-][0-9:]{5})?");

  static Moment parse(String text, boolean hasTime) {
    Matcher parts = PARTS.matcher(Values.trim(text));
    if (!parts.matches() || hasTime != (parts.group(2) != null)) {
      throw malformed(text);
    }
    String time = hasTime ? parts.group(2) : "T00:00:00";
    String zone = Objects.requireNonNullElse(parts.group(3), "Z");
    try {
      return new Moment(OffsetDateTime.parse(parts.group(1) + time + zone).toInstant(), hasTime);
    } catch (DateTimeParseException _) {
      throw malformed(text);
    }
  }

  private static SpinecutException malformed(String text) {
    return SpinecutException.invalid("NOT_A_DATE", "'" + text + "' is not a date");
  }

  @Override
  public String toString() {
    return hasTime ? start.toString() : start.toString().replace("T00:00:00Z", "");
  }
}
