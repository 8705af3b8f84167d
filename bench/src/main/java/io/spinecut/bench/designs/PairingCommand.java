package io.spinecut.bench.designs;

import io.spinecut.bench.designs.ContiguousChunks.Match;
import io.spinecut.bench.engine.RunsOption;
import io.spinecut.bench.engine.SeedOption;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.output.Terminal;
import io.spinecut.formats.IngestOptions;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.QueryClass;
import io.spinecut.reference.workload.Workload;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spinecut bench designs pairing}. */
@Command(
    description = "Pair runs at ingest, exchange them in every query, or send them to one merger.",
    footer = "  spinecut bench designs pairing --items 300000000 --shapes chain --depths 1000,0")
final class PairingCommand extends BaseCommand {
  @Option(
      names = "--items",
      paramLabel = "N",
      description = "Of each document; each takes about 16 bytes of heap. Default: 30000000.")
  private long items = 30_000_000;

  @Option(
      names = "--shapes",
      split = ",",
      paramLabel = "SHAPE",
      description = "Default: chain,left-comb,caterpillar.")
  private List<Shape> shapes = List.of(Shape.CHAIN, Shape.LEFT_COMB, Shape.CATERPILLAR);

  @Option(
      names = "--depths",
      split = ",",
      paramLabel = "N",
      description = "0 is the deepest possible. Default: 1000,100000,0.")
  private List<Long> depths = List.of(1_000L, 100_000L, 0L);

  @Option(names = "--chunk-bytes", paramLabel = "N", description = "Of source. Default: 8388608.")
  private int chunkBytes = IngestOptions.DEFAULT_CHUNK_BYTES;

  @Mixin private RunsOption runs = new RunsOption(3);

  @Mixin private SeedOption seed = new SeedOption();

  PairingCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    terminal.println(
        "Medians of CPU time on one thread. Every answer is checked. Seed " + seed.value() + ".");
    for (Shape shape : shapes) {
      for (long depth : depths) {
        measure(new SyntheticDocument(shape, Notation.XML, items, depth, seed.value()));
      }
    }
  }

  private void measure(SyntheticDocument document) throws IOException {
    Workload workload = Workload.of(document);
    PhasedIngest ingest = PhasedIngest.of(document, chunkBytes);
    terminal.println(
        String.format(
            Locale.ROOT,
            "\n%s, depth %d, %d chunks: tokenize %.0f ms, move and seal %.0f ms, %d bytes moved of %d stored",
            document.shape(),
            workload.depth(),
            ingest.chunks().size(),
            ingest.tokenizeMillis(),
            ingest.sealMillis(),
            ingest.movedBytes(),
            ingest.manifest().storedBytes()));
    terminal.println("   design      workers ms  serial ms        bytes");
    Engine engine = new Engine(ingest.manifest(), ingest.chunks());
    List<Match> matches = ContiguousChunks.of(document, chunkBytes);
    for (QueryClass queryClass : List.of(QueryClass.Q1, QueryClass.Q3)) {
      Map<String, List<Cost>> costs = new LinkedHashMap<>();
      for (int run = 0; run <= runs.count(); run++) {
        CheckedQuery query = workload.query(queryClass, run + 1);
        costs.computeIfAbsent("SPINECUT", _ -> new ArrayList<>()).add(engine.measure(query));
        for (Exchange.Design design : Exchange.Design.values()) {
          costs
              .computeIfAbsent(design.name(), _ -> new ArrayList<>())
              .add(Exchange.measure(design, matches, query));
        }
      }
      for (var design : costs.entrySet()) {
        List<Cost> warm = design.getValue().subList(1, runs.count() + 1);
        terminal.println(
            String.format(
                Locale.ROOT,
                "%s %-10s %11.1f %10.2f %12.0f",
                queryClass,
                design.getKey().toLowerCase(Locale.ROOT),
                Cost.median(warm, Cost::workerMillis),
                Cost.median(warm, Cost::serialMillis),
                Cost.median(warm, cost -> (double) cost.bytes())));
      }
    }
  }
}
