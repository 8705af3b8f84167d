package io.spinecut.cli.command;

import io.spinecut.cli.option.UsageException;
import io.spinecut.client.SpinecutClient;
import io.spinecut.tree.error.SpinecutException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.List;

/** Finds the version of a document by the time when it was saved. */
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

  /** The newest version that is still kept and was saved by then. */
  static long version(SpinecutClient client, String document, Instant time) {
    List<Long> versions =
        client.describe(document, null).json().list("versions").stream()
            .map(it -> Long.valueOf(it.toString()))
            .sorted()
            .toList();
    for (long version : versions.reversed()) {
      if (!Instant.parse(client.describe(document, version).json().text("created")).isAfter(time)) {
        return version;
      }
    }
    throw SpinecutException.invalid(
        "NO_SUCH_VERSION",
        "no version of '" + document + "' that is still kept was saved by " + time);
  }
}
