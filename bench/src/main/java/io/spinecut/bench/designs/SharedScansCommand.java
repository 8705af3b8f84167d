package io.spinecut.bench.designs;

import io.spinecut.bench.load.Arrival;
import io.spinecut.bench.load.StandardHour;
import io.spinecut.cli.Terminal;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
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
import picocli.CommandLine.Option;

/** {@code spinecut bench designs shared-scans}. */
@Command(
    description = "Play the busy hour and its burst on one core, with and without shared scans.",
    footer = "  spinecut bench designs shared-scans --core-megabytes 1000,250")
final class SharedScansCommand extends BaseCommand {
  private static final int WARM_UP_QUERIES = 300;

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

  @Option(names = "--seed", paramLabel = "N", description = "Default: a fresh one.")
  private long seed = System.nanoTime();

  SharedScansCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    List<LocalDocument> documents = new ArrayList<>();
    try {
      Map<Specimen, SharedScan> scans = new LinkedHashMap<>();
      for (SyntheticDocument source : StandardHour.documents(megabytes * 1_000_000L, seed)) {
        IngestOptions options = IngestOptions.of(Format.parse(source.notation().toString()));
        documents.add(LocalIngest.onDisk(source.open(0, 1), options));
        scans.put(
            new Specimen(source.shape().toString(), source),
            new SharedScan(
                new TileLayout(documents.getLast().manifest(), documents.getLast().chunks())));
      }
      compare(scans);
    } finally {
      documents.forEach(LocalDocument::close);
    }
  }

  private void compare(Map<Specimen, SharedScan> scans) throws IOException {
    List<Specimen> specimens = List.copyOf(scans.keySet());
    List<Arrival> warmUp = StandardHour.arrivals(specimens, seed).subList(0, WARM_UP_QUERIES);
    alternate(List.of(new Replay(scans, warmUp, 1, 1)));
    for (int round = 0; round < shares.size(); round++) {
      List<Arrival> arrivals = StandardHour.arrivals(specimens, seed + 1 + round);
      double scale = (double) shares.get(round) / megabytes;
      List<Replay> replays =
          limits.stream().map(limit -> new Replay(scans, arrivals, limit, scale)).toList();
      alternate(replays);
      terminal.println(
          String.format(
              Locale.ROOT,
              "\n%d MB a core, seed %d. Every answer is checked.",
              shares.get(round),
              seed));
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
