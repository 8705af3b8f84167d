package io.spinecut.bench.designs;

import static java.util.Objects.requireNonNull;

import io.spinecut.bench.engine.Documents;
import io.spinecut.bench.engine.SeedOption;
import io.spinecut.bench.load.Arrival;
import io.spinecut.bench.load.StandardHour;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.formats.LocalDocument;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spinecut bench designs shared-scans}. */
@Command(
    description = "Play the busy hour and its burst on one core, with and without shared scans.",
    footer = "  spinecut bench designs shared-scans --core-megabytes 1000,250")
final class SharedScansCommand extends BaseCommand {
  private static final int WARM_UP_QUERIES = 150;

  @Option(
      names = "--megabytes",
      paramLabel = "N",
      description = "Of the largest document, as stored. Default: 125.")
  private int megabytes = 125;

  @Option(
      names = "--core-megabytes",
      split = ",",
      paramLabel = "N",
      description =
          "The core's share of the largest document, to which CPU time is scaled. Default: 1000.")
  private List<Integer> shares = List.of(1000);

  @Option(
      names = "--together",
      split = ",",
      paramLabel = "N",
      description = "The most queries in one scan, for each design. Default: 1,16.")
  private List<Integer> limits = List.of(1, 16);

  @Mixin private SeedOption seed = new SeedOption();

  SharedScansCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    List<LocalDocument> documents = new ArrayList<>();
    try {
      Map<Specimen, SharedScan> scans = new LinkedHashMap<>();
      Map<Specimen, Engine> engines = new LinkedHashMap<>();
      for (SyntheticDocument source :
          StandardHour.documents(megabytes * 1_000_000L, seed.value())) {
        LocalDocument document = Documents.onDisk(source);
        documents.add(document);
        Specimen specimen = new Specimen(source.shape().toString(), source);
        scans.put(specimen, new SharedScan(new TileLayout(document.manifest(), document.chunks())));
        engines.put(specimen, new Engine(document.manifest(), document.chunks()));
      }
      calibrate(scans, engines);
      compare(scans);
    } finally {
      documents.forEach(LocalDocument::close);
    }
  }

  /**
   * Warms up, and shows what a task for each tile adds to the engine's usual task for each chunk.
   */
  private void calibrate(Map<Specimen, SharedScan> scans, Map<Specimen, Engine> engines)
      throws IOException {
    List<Arrival> arrivals = StandardHour.arrivals(List.copyOf(scans.keySet()), seed.value());
    double byChunk = 0;
    double byTile = 0;
    for (int at = 0; at < 2 * WARM_UP_QUERIES; at++) {
      Arrival arrival = arrivals.get(at);
      int counted = at < WARM_UP_QUERIES ? 0 : 1;
      byChunk +=
          counted
              * requireNonNull(engines.get(arrival.specimen()))
                  .measure(arrival.query())
                  .workerMillis();
      byTile +=
          counted * requireNonNull(scans.get(arrival.specimen())).run(List.of(arrival.query()))[0];
    }
    terminal.println(
        String.format(
            Locale.ROOT,
            "A task for each tile costs %.2f times a task for each chunk.",
            byTile / byChunk));
  }

  private void compare(Map<Specimen, SharedScan> scans) throws IOException {
    List<Specimen> specimens = List.copyOf(scans.keySet());
    for (int round = 0; round < shares.size(); round++) {
      List<Arrival> arrivals = StandardHour.arrivals(specimens, seed.value() + 1 + round);
      double scale = (double) shares.get(round) / megabytes;
      List<Replay> replays =
          limits.stream().map(limit -> new Replay(scans, arrivals, limit, scale)).toList();
      alternate(replays);
      terminal.println(
          String.format(
              Locale.ROOT,
              "\n%d MB a core, seed %d. Every answer is checked.",
              shares.get(round),
              seed.value()));
      terminal.println(Replay.HEADINGS);
      for (Replay replay : replays) {
        terminal.println(replay.report());
      }
    }
  }

  /** Always advances the one that is furthest behind, so that the host's speed favours none. */
  private static void alternate(List<Replay> replays) {
    while (true) {
      Replay behind = Collections.max(replays, Comparator.comparingInt(Replay::unserved));
      if (behind.unserved() == 0) {
        return;
      }
      behind.step();
    }
  }
}
