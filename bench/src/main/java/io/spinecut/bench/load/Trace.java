package io.spinecut.bench.load;

import io.spinecut.cli.trial.Specimen;
import io.spinecut.client.JsonObject;
import io.spinecut.client.QueryResult;
import io.spinecut.reference.workload.CheckedQuery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Each timed query's wait and statistics, for {@code --trace}. Any thread may add to it. */
final class Trace {
  static final String DESCRIPTION =
      "Write each timed query's wait and statistics there, one JSON object a line.";

  private final Queue<Map<String, ?>> lines = new ConcurrentLinkedQueue<>();

  void add(double second, Specimen specimen, CheckedQuery query, double wait, QueryResult result) {
    lines.add(
        Map.of(
            "second",
            second,
            "endedAt",
            Instant.now().toString(),
            "document",
            specimen.name(),
            "query",
            query.text(),
            "class",
            query.form().toString(),
            "waitMillis",
            wait,
            "stats",
            result.json().get("stats")));
  }

  void write(@Nullable Path file) throws IOException {
    if (file != null) {
      Files.write(file, lines.stream().map(JsonObject::write).toList());
    }
  }
}
