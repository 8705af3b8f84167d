package io.spinecut.bench.engine;

import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spinecut bench numbers}. */
@Command(
    description =
        "Time the same queries on columns of ids, doubles, odd values and small integers.",
    footer = "  spinecut bench numbers --kinds small,doubles --uses filter,sum")
public final class NumbersCommand extends BaseCommand {
  /** In a query, V stands for a record's number and T for a threshold. */
  private enum Use {
    FILTER("count(//_[V > T])"),
    EQUAL("count(//_[V = T])"),
    SUM("sum(//_[w > 2]/V)"),
    MAX("max(//_[w > 2]/V)"),
    ANCESTORS("max(//_/sum(ancestor-or-self::_/V))"),
    DESCENDANTS("count(//_[sum(.//_/V) > T])"),
    ALL_SUMS("sum(//_/sum(ancestor::_/V))"),
    MAX_BELOW("count(//_[max(.//_/V) > V])"),
    PRODUCT("sum(//_/(V * w))"),
    QUOTIENT("max(//_/(V div w))"),
    AVERAGE("count(//_[avg(r/_/V) > T])"),
    ROUND("sum(//_/round(V * 1.5))"),
    GROUPS("for $n in //_ group by $w := $n/w return [$w, sum($n/V), max($n/V)]"),
    TOP("for $n in //_[V > 0] order by $n/V descending return $n/w"),
    FOLD(
        "declare function local:best($n) { sum($n/V) + max((0, $n/r/_/local:best(.))) };"
            + " max(/json/_/local:best(.))");

    private final String query;

    Use(String query) {
      this.query = query;
    }

    String on(NumberKind kind) {
      return query.replace("V", kind.path()).replace("T", kind.threshold());
    }
  }

  @Option(names = "--records", paramLabel = "N", description = "Of each kind. Default: a million.")
  private int records = 1_000_000;

  @Option(
      names = "--kinds",
      paramLabel = "KIND",
      split = ",",
      description = "Of ${COMPLETION-CANDIDATES}. Ratios are to the first.")
  private List<NumberKind> kinds = List.of(NumberKind.values());

  @Option(
      names = "--uses",
      paramLabel = "USE",
      split = ",",
      description = "Of ${COMPLETION-CANDIDATES}.")
  private List<Use> uses = List.of(Use.values());

  @Option(names = "--millis", paramLabel = "N", description = "Of CPU a query. Default: 300.")
  private int millis = 300;

  @Mixin private SeedOption seed = new SeedOption();

  public NumbersCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    if (records < 1) {
      throw new UsageException("--records is at least 1");
    }
    List<LocalDocument> documents = new ArrayList<>();
    try {
      for (NumberKind kind : kinds) {
        var source = new ByteArrayInputStream(generate(kind));
        documents.add(LocalIngest.onDisk(source, IngestOptions.of(Format.parse("json"))));
      }
      terminal.println("Least task ns a record, and its ratio to the first column.");
      terminal.println(
          " ".repeat(12) + kinds.stream().map("%15s"::formatted).collect(Collectors.joining()));
      print(
          "stored bytes",
          documents.stream().mapToDouble(it -> (double) it.manifest().storedBytes()).toArray());
      List<OneCore> cores = documents.stream().map(OneCore::new).toList();
      // All warm up before any is timed, so that the code is compiled for all, as on a worker.
      uses.forEach(use -> race(use, cores));
      for (Use use : uses) {
        print(use.name().toLowerCase(Locale.ROOT), race(use, cores));
      }
    } finally {
      documents.forEach(LocalDocument::close);
    }
  }

  /** A forest of records with a number, a weight from 1 to 9 and replies. */
  private byte[] generate(NumberKind kind) {
    var shape = new SplittableRandom(seed.value());
    SplittableRandom values = shape.split();
    StringBuilder text = new StringBuilder("[");
    int depth = 0;
    for (int record = 0; record < records; record++) {
      text.append("{\"v\":").append(kind.draw(values));
      text.append(",\"w\":").append(shape.nextInt(1, 10)).append(",\"r\":[");
      boolean isLast = record == records - 1;
      int open = ++depth;
      while (depth > 0 && (isLast || shape.nextInt(100) < 52)) {
        text.append("]}");
        depth--;
      }
      text.append(isLast ? "]" : depth < open ? "," : "");
    }
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }

  /** Each kind's least task time in ns. They take turns, and a slow one has fewer. */
  private double[] race(Use use, List<OneCore> cores) {
    double[] least = new double[kinds.size()];
    Arrays.fill(least, Double.POSITIVE_INFINITY);
    double[] spent = new double[kinds.size()];
    while (Arrays.stream(spent).anyMatch(it -> it <= millis)) {
      for (int kind = 0; kind < least.length; kind++) {
        if (spent[kind] <= millis) {
          OneCore.Run run = cores.get(kind).run(use.on(kinds.get(kind)), _ -> {});
          least[kind] = Math.min(least[kind], 1e6 * run.taskMillis());
          spent[kind] += run.millis();
        }
      }
    }
    return least;
  }

  private void print(String name, double[] totals) throws IOException {
    StringBuilder line = new StringBuilder("%-12s".formatted(name));
    for (double total : totals) {
      line.append(String.format(Locale.ROOT, "%8.2f %6.1f", total / records, total / totals[0]));
    }
    terminal.println(line.toString());
  }
}
