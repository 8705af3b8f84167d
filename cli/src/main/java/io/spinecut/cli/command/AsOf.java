package io.spinecut.cli.command;

import io.spinecut.cli.option.UsageException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;

/** The time that {@code --as-of} gives. */
final class AsOf {
  private AsOf() {}

  /** A date stands for the end of that day in UTC. */
  static Instant parse(String time) {
    try {
      return time.contains("T")
          ? OffsetDateTime.parse(time).toInstant()
          : LocalDate.parse(time).atTime(LocalTime.MAX).toInstant(ZoneOffset.UTC);
    } catch (DateTimeParseException _) {
      throw new UsageException(
          "--as-of takes a date, or a time with its zone: 2026-01-31 or 2026-01-31T09:00Z");
    }
  }
}
