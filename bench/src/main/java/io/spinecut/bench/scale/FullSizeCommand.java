package io.spinecut.bench.scale;

import com.sun.management.OperatingSystemMXBean;
import io.spinecut.bench.engine.Waits;
import io.spinecut.bench.scale.SimulatedCoordinator.Timing;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.synthetic.Shape;
import io.spinecut.tree.spine.Manifest;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code spinecut bench full-size}. */
@Command(
    description = {
      "Load one coordinator with the manifests of terabyte documents and simulated workers.",
      "The planner, catalog, driver and scheduler are real. There is no network, log or data."
    },
    footer = "  spinecut bench full-size --workers 500,1000 --rates 4,20")
public final class FullSizeCommand extends BaseCommand {
  private static final List<Shape> SHAPES =
      List.of(Shape.CATERPILLAR, Shape.VERSIONS, Shape.BALANCED, Shape.CHAIN);

  /** A coordinator's default for {@code queries.running}. */
  private static final int RUNNING = 64;

  @Option(names = "--workers", split = ",", paramLabel = "N", description = "Default: 500,1000.")
  private List<Integer> workerCounts = List.of(500, 1000);

  @Option(
      names = "--rates",
      split = ",",
      paramLabel = "N",
      description = "Queries a second. Default: 4,20.")
  private List<Integer> rates = List.of(4, 20);

  @Option(names = "--documents", paramLabel = "N", description = "Default: 40.")
  private int documents = 40;

  @Option(
      names = "--chunks",
      paramLabel = "N",
      description =
          "Of the largest; the others have 3/4, 1/2 and 1/4. Default: 59605, as 4 TB has.")
  private int chunks = 59_605;

  @Option(names = "--seconds", paramLabel = "N", description = "At each rate. Default: 15.")
  private int seconds = 15;

  @Option(names = "--task-millis", paramLabel = "N", description = "A simulated task. Default: 3.")
  private int taskMillis = 3;

  @Option(names = "--seed", paramLabel = "N", description = "Default: a fresh one.")
  private long seed = System.nanoTime();

  public FullSizeCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    if (documents < 1
        || chunks < SHAPES.size()
        || seconds < 1
        || taskMillis < 0
        || rates.stream().anyMatch(rate -> rate < 1)
        || workerCounts.stream().anyMatch(workers -> workers < 3)) {
      throw new UsageException("counts must be positive, with 4 chunks and 3 workers at least");
    }
    List<Miniature> miniatures = miniatures();
    for (int workers : workerCounts) {
      Archive archive = new Archive(workers);
      for (int document = 0; document < documents; document++) {
        archive.add(miniatures.get(document % miniatures.size()));
      }
      List<Placement> placements = archive.view().placements();
      terminal.println(
          "\n%d workers: %d placement groups, which take %s in the catalog\n"
              .formatted(
                  workers,
                  placements.stream().mapToLong(Placement::getGroupsCount).sum(),
                  ByteSize.format(
                      placements.stream().mapToLong(Placement::getSerializedSize).sum())));
      try (var coordinator = new SimulatedCoordinator(archive, Duration.ofMillis(taskMillis))) {
        askInTurn(coordinator, archive.entries().getFirst());
        askAtRates(coordinator, archive.entries());
      }
    }
  }

  private List<Miniature> miniatures() throws IOException {
    List<Miniature> miniatures = new ArrayList<>();
    var table = new TextTable("shape", "chunks", "pieces", "manifest");
    for (Shape shape : SHAPES) {
      int share = SHAPES.size() - miniatures.size();
      Miniature miniature = new Miniature(shape, chunks / SHAPES.size() * share, seed);
      Manifest manifest = miniature.manifest();
      table.row(
          shape,
          manifest.chunkCount(),
          manifest.skeleton().size(),
          ByteSize.format(manifest.toBytes().length));
      miniatures.add(miniature);
    }
    table.print(terminal);
    return miniatures;
  }

  private void askInTurn(SimulatedCoordinator coordinator, Archive.Entry largest)
      throws IOException {
    var table =
        new TextTable(
            "alone, on the largest " + largest.miniature().shape(), "median ms", "in the driver");
    for (CheckedQuery query : largest.miniature().queries()) {
      List<Timing> timings =
          Stream.generate(() -> coordinator.ask(largest, query, System.nanoTime()))
              .limit(9)
              .toList();
      table.row(
          query.form(),
          Waits.format(waits(timings).median()),
          Waits.format(new Waits(timings.stream().mapToDouble(Timing::driverMillis)).median()));
    }
    table.print(terminal);
  }

  private void askAtRates(SimulatedCoordinator coordinator, List<Archive.Entry> entries)
      throws IOException, InterruptedException {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    var table =
        new TextTable("queries/s", "answers", "p50 ms", "p99 ms", "CPU ms a query", "hedged");
    for (int rate : rates) {
      long cpuNanos = system.getProcessCpuTime();
      List<Timing> timings = play(coordinator, entries, rate);
      table.row(
          rate,
          timings.size(),
          Waits.format(waits(timings).median()),
          Waits.format(waits(timings).percentile(99)),
          Waits.format((system.getProcessCpuTime() - cpuNanos) / 1e6 / timings.size()),
          timings.stream().mapToLong(Timing::hedgedTasks).sum());
    }
    terminal.println("");
    table.print(terminal);
  }

  /** Queries arrive at random, whether or not earlier ones have ended. */
  private List<Timing> play(SimulatedCoordinator coordinator, List<Archive.Entry> entries, int rate)
      throws InterruptedException {
    Random random = new Random(seed);
    List<CompletableFuture<Timing>> pending = new ArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(RUNNING)) {
      long next = System.nanoTime();
      while (pending.size() < rate * seconds) {
        next += Math.round(random.nextExponential() * 1e9 / rate);
        long arrival = next;
        Archive.Entry entry = entries.get(random.nextInt(entries.size()));
        List<CheckedQuery> queries = entry.miniature().queries();
        CheckedQuery query = queries.get(random.nextInt(queries.size()));
        Thread.sleep(Duration.ofNanos(arrival - System.nanoTime()));
        pending.add(
            CompletableFuture.supplyAsync(() -> coordinator.ask(entry, query, arrival), threads));
      }
    }
    return pending.stream().map(CompletableFuture::join).toList();
  }

  private static Waits waits(List<Timing> timings) {
    return new Waits(timings.stream().mapToDouble(Timing::millis));
  }
}
