package io.spinecut.bench.peers;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.spinecut.bench.analysts.Firehose;
import io.spinecut.bench.analysts.Trial;
import io.spinecut.bench.engine.FormReport;
import io.spinecut.cli.launch.TemporaryCluster;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.client.QueryRequest;
import io.spinecut.client.Source;
import io.spinecut.client.SpinecutClient;
import io.spinecut.client.Upload;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The queries of {@code events.sql}, through Spinecut's API and then on each column store. */
final class EventsComparison {
  private static final String SPINECUT = "spinecut";
  private static final int SPINECUT_WARMUPS = 30;
  private static final int PEER_WARMUPS = 2;
  private static final int PAGE = 1000;
  private static final Pattern LIMIT = Pattern.compile("\\(: limit (\\d+) :\\)");

  private final List<Formulation> formulations = Formulation.load("events.sql");
  private final Firehose events;
  private final int runs;

  /** By query and draw, the first engine's answer. */
  private final Map<String, String> answers = new HashMap<>();

  /** Median waits by query, and then by engine. */
  private final Map<String, Map<String, Double>> waits = new LinkedHashMap<>();

  EventsComparison(Firehose events, int runs) {
    this.events = events;
    this.runs = runs;
  }

  void timeSpinecut(SpinecutClient client) throws IOException {
    if (client.documents().stream().noneMatch(it -> it.document().equals(events.label()))) {
      var _ = client.ingest(Upload.of(events.label(), "jsonl", Source.of(events.open())));
    }
    time(
        SPINECUT,
        Set.of(SPINECUT),
        SPINECUT_WARMUPS,
        query -> {
          Matcher limit = LIMIT.matcher(query);
          QueryRequest request =
              QueryRequest.of(events.label(), query)
                  .withLimit(limit.find() ? Integer.parseInt(limit.group(1)) : PAGE)
                  .withReuse(false);
          return String.join("\n", Trial.rows(client.query(request).answer())).replace(" | ", "\t");
        });
  }

  void timePeers(long duckDbBytes, @Nullable Path libchdb) throws IOException {
    Path folder = Files.createTempDirectory(TemporaryCluster.defaultParent(), "spinecut-peer-");
    try (InputStream text = events.open()) {
      Path file = folder.resolve("events.jsonl");
      Files.copy(text, file);
      try (DuckDb database = new DuckDb(folder, duckDbBytes)) {
        loading("duckdb", file).forEach(database::execute);
        time("duckdb", Set.of("sql", "duckdb"), PEER_WARMUPS, database::rows);
      }
      if (libchdb != null) {
        try (ClickHouse database = new ClickHouse(libchdb, folder.resolve("clickhouse"))) {
          for (String layout : List.of("clickhouse", "clickhouse-sorted")) {
            loading(layout, file).forEach(database::rows);
            loading("clickhouse-rows", file).forEach(database::rows);
            time(layout, Set.of("sql", "clickhouse"), PEER_WARMUPS, database::rows);
          }
        }
      }
    } finally {
      TemporaryCluster.deleteTree(folder);
    }
  }

  private List<String> loading(String layout, Path file) {
    Map<String, String> literals = Map.of("file", file.toString().replace("'", "''"));
    return formulations.stream()
        .filter(it -> it.form().equals("load") && it.name().equals(layout))
        .flatMap(it -> Arrays.stream(fill(it, literals).split(";\n", -1)))
        .toList();
  }

  private static String fill(Formulation formulation, Map<String, ?> literals) {
    String text = formulation.template();
    for (var literal : literals.entrySet()) {
      text = text.replace("{" + literal.getKey() + "}", String.valueOf(literal.getValue()));
    }
    return text;
  }

  private void time(String engine, Set<String> dialects, int warmups, UnaryOperator<String> ask) {
    List<Formulation> own =
        formulations.stream()
            .filter(it -> !it.form().equals("load") && dialects.contains(it.name()))
            .toList();
    for (int draw = runs; draw < runs + warmups; draw++) {
      for (Formulation query : own) {
        var _ = ask.apply(fill(query, events.literals(draw)));
      }
    }
    for (Formulation query : own) {
      double[] millis = new double[runs];
      for (int draw = 0; draw < runs; draw++) {
        String text = fill(query, events.literals(draw));
        long start = System.nanoTime();
        String answer = ask.apply(text);
        millis[draw] = (System.nanoTime() - start) / 1e6;
        String first = answers.putIfAbsent(query.form() + " " + draw, answer);
        if (first != null && !first.equals(answer)) {
          throw new IllegalStateException(
              "%s answers%n%s%nand not%n%s%nto %s".formatted(engine, answer, first, text));
        }
      }
      Arrays.sort(millis);
      waits.computeIfAbsent(query.form(), _ -> new LinkedHashMap<>()).put(engine, millis[runs / 2]);
    }
  }

  void print(Terminal terminal) throws IOException {
    var table = new TextTable("query", "Spinecut ms", "the best peer ÷ Spinecut", "peers' ms");
    List<Double> ratios = new ArrayList<>();
    waits.forEach((query, engines) -> {
      Map<String, Double> peers = new LinkedHashMap<>(engines);
      double ours = requireNonNull(peers.remove(SPINECUT));
      ratios.add(Collections.min(peers.values()) / ours);
      table.row(
          query,
          FormReport.figure(ours),
          FormReport.figure(ratios.getLast()),
          peers.entrySet().stream()
              .map(peer -> peer.getKey() + " " + FormReport.figure(peer.getValue()))
              .collect(joining(", ")));
    });
    terminal.println("");
    table.print(terminal);
    terminal.println(
        "\nAll answers agree. The best peer's wait ÷ Spinecut's: least %s, geometric mean %s"
            .formatted(
                FormReport.figure(Collections.min(ratios)),
                FormReport.figure(FormReport.geometricMean(ratios, Double::doubleValue))));
  }
}
