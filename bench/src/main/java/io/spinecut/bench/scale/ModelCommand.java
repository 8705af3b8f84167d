package io.spinecut.bench.scale;

import io.spinecut.bench.engine.Waits;
import io.spinecut.bench.load.BusyHour;
import io.spinecut.bench.scale.Plot.Point;
import io.spinecut.bench.scale.Plot.Style;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code spinecut bench model}. */
@Command(
    description = "Fit a model of the wait to measured runs, check it on others, and extrapolate.",
    footer =
        "  spinecut bench model journal/scaling-runs/runs.csv --hours journal/scaling-runs/hours.csv")
public final class ModelCommand extends BaseCommand {
  private static final List<String> PLOTTED = List.of("Q1", "Q3", "Q6");

  @Parameters(paramLabel = "FILE", description = "The measured runs.")
  private Path file = Path.of("");

  @Option(
      names = "--hours",
      paramLabel = "FILE",
      description = "The queries of measured busy hours.")
  private @Nullable Path hoursFile;

  @Option(names = "--plots", paramLabel = "DIR", description = "Write SVG plots there.")
  private @Nullable Path plots;

  @Option(names = "--machines", paramLabel = "N", description = "To extrapolate to. Default: 500.")
  private int machines = 500;

  @Option(names = "--cores", paramLabel = "N", description = "Of each machine. Default: 16.")
  private int cores = SimulatedWorker.CORES;

  @Option(names = "--documents", paramLabel = "N", description = "Default: 40.")
  private int documents = 40;

  @Option(
      names = "--size",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description = "Of the largest document; the smallest is a quarter. Default: 4000GB.")
  private long bytes = 4_000_000_000_000L;

  @Option(
      names = "--chunk-micros",
      paramLabel = "N",
      description = "A coordinator's time for a chunk in a pass. Default: 2.")
  private double chunkMicros = 2;

  @Option(names = "--call-micros", paramLabel = "N", description = "And for a worker. Default: 33.")
  private double callMicros = 33;

  @Option(names = "--pass-millis", paramLabel = "N", description = "And for the pass. Default: 6.")
  private double tripMillis = 6;

  @Option(
      names = "--stored-share",
      paramLabel = "X",
      description = "Bytes read from a cold disk, over source bytes. Default: 0.15.")
  private double storedShare = 0.15;

  public ModelCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    if (machines < 1 || cores < 1 || documents < 1 || bytes < 1) {
      throw new UsageException("--machines, --cores, --documents and --size must be positive");
    }
    List<Run> runs = Run.read(file);
    List<Hour> hours = hoursFile == null ? List.of() : Hour.read(hoursFile);
    CostModel model =
        new CostModel(
            runs, new CostModel.Coordinator(tripMillis, callMicros / 1e3, chunkMicros / 1e3));
    QueueModel queue = QueueModel.fit(model, hours);
    terminal.println(
        String.format(
            Locale.ROOT,
            "The spread is %.3f alone and %.3f in a line. A cold disk gives %.0f MB/s.%n",
            model.spread(),
            queue.spread(),
            model.diskMegabytesPerSecond()));
    List<Run> checks = Run.usedFor(Run.Use.CHECK, runs);
    new ModelCheck(terminal).loneQueries(model, checks);
    new ModelCheck(terminal).busyHours(queue, hours);
    List<Run> kinds =
        Run.grouped(Run.usedFor(Run.Use.WORK, runs), Run::kind).values().stream()
            .map(List::getFirst)
            .filter(run -> !run.isCrowded())
            .toList();
    Deployment cluster = new Deployment(machines, cores);
    extrapolate(model, kinds, cluster);
    busyHour(queue, kinds, cluster);
    if (plots != null) {
      plotSpeedUp(runs, plots.resolve("speed-up.svg"));
      plotCheck(model, Run.grouped(checks, Run::setting), plots.resolve("model.svg"));
    }
  }

  /** The largest document, in the shapes of the busy hour's two most popular. */
  private void extrapolate(CostModel model, List<Run> kinds, Deployment cluster)
      throws IOException {
    var table =
        new TextTable(
            "modelled", "shape", "k", "overhead ms", "last worker ms", "warm ms", "cold ms");
    for (String shape : BusyHour.labels().subList(0, 2)) {
      for (Run kind : kinds.stream().filter(run -> run.shape().equals(shape)).toList()) {
        Run run = cluster.scale(kind, bytes / 1e9, storedShare);
        table.row(
            run.query(),
            run.shape(),
            Math.round(model.coreMillisPerGigabyte(run)),
            Math.round(model.overheadMillis(run)),
            Math.round(model.lastWorkerMillis(run)),
            Math.round(model.warmMillis(run)),
            Waits.format(model.millis(run)));
      }
    }
    terminal.println("");
    table.print(terminal);
  }

  private void busyHour(QueueModel queue, List<Run> kinds, Deployment cluster) throws IOException {
    var table = new TextTable("modelled, queries/s", "busy %", "p50 ms", "p99 ms");
    for (double rate : List.of(1.0, 2.0, 4.0, 10.0, 20.0)) {
      QueueModel.Replay hour =
          queue.replay(Hour.imagine(kinds, cluster, documents, bytes / 1e9, rate));
      boolean stable = hour.busyShare() < 1;
      table.row(
          rate,
          Math.round(100 * hour.busyShare()),
          stable ? Waits.format(hour.waits().median()) : "unbounded",
          stable ? Waits.format(hour.waits().percentile(99)) : "unbounded");
    }
    terminal.println("");
    table.print(terminal);
  }

  /** Has a line for each query and size of chain that more than two clusters ran. */
  private static void plotSpeedUp(List<Run> runs, Path file) throws IOException {
    List<Run> chains =
        runs.stream()
            .filter(run -> run.shape().equals("chain.xml") && run.coldMegabytes() == 0)
            .filter(run -> !run.isCrowded() && PLOTTED.contains(run.query()))
            .sorted(Comparator.comparingInt(Run::cores))
            .toList();
    Plot plot = new Plot();
    List<Point> ideal = List.of();
    for (var line : Run.grouped(chains, run -> run.query() + ", " + size(run)).entrySet()) {
      Run base = line.getValue().getFirst();
      if (line.getValue().size() > 2) {
        plot.add(
            line.getKey(), Style.LINE, points(line.getValue(), r -> base.millis() / r.millis()));
        ideal = points(line.getValue(), run -> (double) run.cores() / base.cores());
      }
    }
    plot.add("linear", Style.GUIDE, ideal);
    plot.write(file, "Measured speed-up on a chain", "cores", "speed-up over the smallest cluster");
  }

  private static String size(Run run) {
    return Math.round(run.gigabytes()) + " GB";
  }

  private static List<Point> points(List<Run> runs, ToDoubleFunction<Run> speedUp) {
    return runs.stream().map(run -> new Point(run.cores(), speedUp.applyAsDouble(run))).toList();
  }

  private static void plotCheck(CostModel model, Map<String, List<Run>> checks, Path file)
      throws IOException {
    Plot plot = new Plot();
    checks.forEach((setting, runs) ->
        plot.add(
            setting,
            Style.DOTS,
            runs.stream().map(run -> new Point(run.millis(), model.millis(run))).toList()));
    var range =
        checks.values().stream().flatMap(List::stream).mapToDouble(Run::millis).summaryStatistics();
    for (int percent : List.of(25, -25)) {
      double factor = 1 + percent / 100.0;
      plot.add(
          String.format(Locale.ROOT, "%+d%%", percent),
          Style.GUIDE,
          List.of(
              new Point(range.getMin(), range.getMin() * factor),
              new Point(range.getMax(), range.getMax() * factor)));
    }
    plot.write(
        file, "The model against runs that it was not fitted to", "measured ms", "modelled ms");
  }
}
