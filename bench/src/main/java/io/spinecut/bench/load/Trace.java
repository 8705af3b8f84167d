package io.spinecut.bench.load;

import io.spinecut.cli.trial.Specimen;
import io.spinecut.client.JsonObject;
import io.spinecut.client.QueryResult;
import io.spinecut.reference.workload.CheckedQuery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Each timed query's wait and statistics, for {@code --trace}. Any thread may add to it. */
final class Trace {
  static final String DESCRIPTION =
      "Write each timed query's wait and statistics there as it ends, one JSON object a line.";

  private final @Nullable Path file;

  /** Empties the file, if there is one. */
  Trace(@Nullable Path file) throws IOException {
    this.file = file;
    if (file != null) {
      Files.write(file, List.of());
    }
  }

  void add(double second, Specimen specimen, CheckedQuery query, double wait, QueryResult result) {
    if (file != null) {
      append(
          file,
          JsonObject.write(
              Map.of(
                  "second", second,
                  "endedAt", Instant.now().toString(),
                  "id", result.json().text("id"),
                  "document", specimen.name(),
                  "query", query.text(),
                  "class", query.form().toString(),
                  "waitMillis", wait,
                  "stats", result.json().get("stats"))));
    }
  }

  private synchronized void append(Path to, String line) {
    try {
      Files.write(to, List.of(line), StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
