package io.spinecut.bench.peers;

import io.spinecut.bench.analysts.Firehose;
import io.spinecut.bench.engine.RunsOption;
import io.spinecut.bench.load.DepthOption;
import io.spinecut.bench.load.Testbed;
import io.spinecut.bench.load.TestbedOptions;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.command.Execution;
import io.spinecut.cli.launch.TemporaryCluster;
import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.reference.workload.QueryClass;
import io.spinecut.reference.workload.Workload;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "bench/peers.sh",
    description = "Time queries through Spinecut's API and on other engines, one at a time.",
    footer = {
      "  taskset -c 0-7 bench/peers.sh --records 8GB",
      "  taskset -c 0-7 bench/peers.sh --items 300000000 --peers duckdb",
      "  taskset -c 0-7 bench/peers.sh --items 5000000 --depth 1000"
    })
public final class PeersCommand extends BaseCommand {
  private static final List<QueryClass> CLASSES =
      List.of(QueryClass.Q1, QueryClass.Q2, QueryClass.Q3, QueryClass.Q4);

  /** Saxon and BaseX recurse on a document's depth. */
  private static final long STACK_BYTES = 1L << 30;

  private static final long LEAST_EVENTS = 100_000;
  private static final long SAXON_HEAP_PER_ITEM = 150;
  private static final long BASEX_HEAP_PER_ITEM = 900;

  enum Engine {
    DUCKDB,
    SAXON,
    BASEX
  }

  @Option(
      names = "--items",
      paramLabel = "N",
      description = "Elements a document. Default: 5000000.")
  long items = 5_000_000;

  @Option(
      names = "--records",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description = "In place of the shapes: C1 to E5 on flat records of this size, beside DuckDB.")
  @Nullable Long recordBytes;

  @Option(
      names = "--events",
      paramLabel = "N",
      description = "In place of the shapes: 14 queries on so many JSON events, beside DuckDB.")
  @Nullable Long events;

  @Option(
      names = "--chdb",
      paramLabel = "FILE",
      description = "With --events: libchdb.so, to time ClickHouse too.")
  @Nullable Path libchdb;

  @Mixin DepthOption depth = new DepthOption();

  @Option(
      names = "--shapes",
      paramLabel = "SHAPE",
      split = ",",
      description = "Default: balanced,random,chain,caterpillar.")
  List<Shape> shapes = List.of(Shape.BALANCED, Shape.RANDOM, Shape.CHAIN, Shape.CATERPILLAR);

  @Option(
      names = "--peers",
      paramLabel = "PEER",
      split = ",",
      description = "Default: duckdb,saxon,basex.")
  List<Engine> engines = List.of(Engine.values());

  @Mixin RunsOption runs = new RunsOption(5);

  @Option(
      names = "--limit",
      paramLabel = "SECONDS",
      description = "For one query of a peer. Default: 60.")
  int limitSeconds = 60;

  @Option(
      names = "--duckdb-memory",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description = "Default: 20GB.")
  long duckDbBytes = 20_000_000_000L;

  @Mixin TestbedOptions cluster;

  private PeersCommand(Terminal terminal) {
    super(terminal);
  }

  public static void main(String[] arguments) {
    Terminal terminal = Terminal.system();
    CommandLine line = new CommandLine(new PeersCommand(terminal));
    Thread.ofPlatform()
        .name("peers")
        .stackSize(STACK_BYTES)
        .start(() -> System.exit(Execution.run(line, terminal, arguments)));
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    if (limitSeconds < 1 || shapes.stream().anyMatch(Shape::isRealistic)) {
      throw new UsageException("--limit is at least 1, and shapes are of the first six");
    }
    if (events != null) {
      compareOnEvents(events);
      return;
    }
    if (recordBytes != null) {
      try (Testbed testbed = new Testbed(terminal, cluster)) {
        new RecordsComparison(testbed, terminal, runs.count(), limitSeconds, duckDbBytes)
            .run(recordBytes);
      }
      return;
    }
    double bandwidth = MemoryBandwidth.bytesPerSecond();
    try (Testbed testbed = new Testbed(terminal, cluster)) {
      terminal.println("These cores read memory at " + ByteSize.format((long) bandwidth) + "/s.");
      for (Shape shape : shapes) {
        long levels = depth.of(shape);
        var document = new SyntheticDocument(shape, Notation.XML, items, levels, testbed.seed());
        compare(testbed, testbed.store(List.of(document)).getFirst(), bandwidth);
        testbed.removeStored();
      }
    }
    terminal.println("\nEvery answer of every engine equals the sequential evaluator's.");
  }

  private void compareOnEvents(long count) throws IOException, InterruptedException {
    if (count < LEAST_EVENTS) {
      throw new UsageException("--events is at least " + LEAST_EVENTS);
    }
    EventsComparison comparison;
    try (Testbed testbed = new Testbed(terminal, cluster)) {
      comparison = new EventsComparison(new Firehose(count, testbed.seed()), runs.count());
      comparison.timeSpinecut(testbed.client());
    }
    terminal.err().println("Loading the peers...");
    comparison.timePeers(duckDbBytes, libchdb);
    comparison.print(terminal);
  }

  private void compare(Testbed testbed, Specimen specimen, double bandwidth) throws IOException {
    Race race = new Race(specimen.workload(), runs.count(), limitSeconds);
    var table = new TextTable("engine", "query", "ms", "M nodes/s", "× Spinecut", "note");
    Map<QueryClass, Double> ours = race.spinecut(testbed.client(), specimen, CLASSES);
    ours.forEach((queryClass, millis) ->
        addRow(table, "spinecut", queryClass, millis, millis, "through the API"));
    long stored = testbed.client().describe(specimen.name(), null).json().count("storedBytes");
    double floor = 1e3 * stored / bandwidth;
    table.row(
        "memory", "any", round(floor), round(items / floor / 1e3), "", "reading one stored copy");
    for (Engine engine : engines) {
      String name = engine.name().toLowerCase(Locale.ROOT);
      Optional<String> obstacle = obstacle(engine, levels(specimen));
      if (obstacle.isPresent()) {
        table.row(name, "any", "", "", "", obstacle.get());
        continue;
      }
      terminal.err().println("Loading " + name + "...");
      Path folder = Files.createTempDirectory(TemporaryCluster.defaultParent(), "spinecut-peer-");
      try (Peer peer = load(engine, specimen, folder)) {
        ours.forEach((queryClass, millis) ->
            race.best(peer, queryClass)
                .ifPresentOrElse(
                    time ->
                        addRow(table, name, queryClass, time.millis(), millis, time.formulation()),
                    () -> table.row(name, queryClass, "", "", "", "out of time or memory")));
      }
      Files.delete(folder);
    }
    terminal.println("");
    table.print(terminal);
  }

  private static long levels(Specimen specimen) {
    return ((Workload) specimen.workload()).depth();
  }

  private Optional<String> obstacle(Engine engine, long levels) {
    if (engine == Engine.DUCKDB) {
      return Optional.empty();
    }
    if (levels > SaxonPeer.MAX_DEPTH) {
      return Optional.of(
          "not run: "
              + (engine == Engine.SAXON ? "wrong" : "quadratic")
              + " at this depth; see --depth");
    }
    long heap = items * (engine == Engine.SAXON ? SAXON_HEAP_PER_ITEM : BASEX_HEAP_PER_ITEM);
    return heap > Runtime.getRuntime().maxMemory()
        ? Optional.of("not run: needs about " + ByteSize.format(heap) + " of heap")
        : Optional.empty();
  }

  private Peer load(Engine engine, Specimen specimen, Path folder) {
    var document = (SyntheticDocument) specimen.document();
    return switch (engine) {
      case DUCKDB -> new DuckDbPeer(document, levels(specimen), folder, duckDbBytes);
      case SAXON -> new SaxonPeer(document);
      case BASEX -> new BaseXPeer(document);
    };
  }

  private void addRow(
      TextTable table,
      String engine,
      QueryClass queryClass,
      double millis,
      double ours,
      String note) {
    table.row(
        engine, queryClass, round(millis), round(items / millis / 1e3), round(millis / ours), note);
  }

  private static String round(double value) {
    return String.format(Locale.ROOT, value < 100 ? "%.1f" : "%.0f", value);
  }
}
