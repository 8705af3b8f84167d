package io.spinecut.bench.scale;

import io.spinecut.bench.load.Waits;
import io.spinecut.bench.scale.Plot.Point;
import io.spinecut.bench.scale.Plot.Style;
import io.spinecut.cli.Terminal;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.output.TextTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code spinecut bench model}. */
@Command(
    description = "Fit a model of the wait to measured runs, check it on others, and extrapolate.",
    footer = "  spinecut bench model docs/scaling/runs.csv --plots docs/scaling")
public final class ModelCommand extends BaseCommand {
  private static final int DOCUMENTS = 40;
  private static final int QUERIES = 200_000;
  private static final double CHUNK_GIGABYTES = (64 << 20) / 1e9;

  @Parameters(paramLabel = "FILE", description = "The measured runs.")
  private Path file = Path.of("");

  @Option(names = "--plots", paramLabel = "DIR", description = "Write SVG plots there.")
  private @Nullable Path plots;

  @Option(names = "--machines", paramLabel = "N", description = "Of 16 cores. Default: 500.")
  private int machines = 500;

  @Option(
      names = "--chunk-micros",
      paramLabel = "N",
      description = "A coordinator's time for a chunk in a pass. Default: 3.")
  private double chunkMicros = 3;

  @Option(
      names = "--stored-share",
      paramLabel = "X",
      description = "Bytes read from a cold disk, over source bytes. Default: 0.15.")
  private double storedShare = 0.15;

  @Option(names = "--disk", paramLabel = "MB/S", description = "Of each machine. Default: 2000.")
  private double diskSpeed = 2_000;

  @Option(
      names = "--worker-millis",
      paramLabel = "X",
      description = "Extrapolate with this cost of a worker in a pass. Default: the fitted one.")
  private @Nullable Double workerMillis;

  public ModelCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    List<Run> runs = Run.read(file);
    CostModel model = new CostModel(runs, chunkMicros / 1e3);
    terminal.println(
        String.format(
            Locale.ROOT,
            "A pass costs %.1f ms, and %.3f ms for each worker.\n",
            model.passMillis(),
            model.workerMillis()));
    var checks =
        groups(
            runs.stream().filter(run -> run.use() == Run.Use.CHECK).toList(),
            ModelCommand::setting);
    check(model, checks);
    List<Run> kinds = runs.stream().filter(run -> run.use() == Run.Use.WORK).toList();
    CostModel large = workerMillis == null ? model : model.withWorkerMillis(workerMillis);
    extrapolate(large, kinds);
    busyHour(large, kinds);
    if (plots != null) {
      plotSpeedUp(runs, kinds, plots.resolve("speed-up.svg"));
      plotCheck(model, checks, plots.resolve("model.svg"));
    }
  }

  private static String setting(Run run) {
    return run.workers() + " workers, " + Math.round(run.gigabytes()) + " GB";
  }

  private static Map<String, List<Run>> groups(List<Run> runs, Function<Run, String> key) {
    return runs.stream()
        .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()));
  }

  private void check(CostModel model, Map<String, List<Run>> checks) throws IOException {
    var table =
        new TextTable("not fitted to", "runs", "within 25%", "median error %", "worst error %");
    checks.forEach((setting, runs) -> {
      double[] errors =
          runs.stream()
              .mapToDouble(run -> 100 * (model.warmMillis(run) / run.millis() - 1))
              .sorted()
              .toArray();
      double least = errors[0];
      double most = errors[errors.length - 1];
      table.row(
          setting,
          errors.length,
          Arrays.stream(errors).filter(error -> Math.abs(error) <= 25).count(),
          Math.round(errors[errors.length / 2]),
          Math.round(-least > most ? least : most));
    });
    table.print(terminal);
  }

  private Run atFullSize(Run kind, double gigabytes) {
    return new Run(
        Run.Use.CHECK,
        machines,
        machines * SimulatedWorker.CORES,
        kind.shape(),
        gigabytes,
        (int) (gigabytes / CHUNK_GIGABYTES),
        kind.query(),
        kind.supersteps(),
        Double.NaN);
  }

  private void extrapolate(CostModel model, List<Run> kinds) throws IOException {
    var table =
        new TextTable("modelled, 4 TB", "shape", "overhead ms", "work ms", "warm ms", "cold ms");
    for (Run kind : kinds) {
      Run run = atFullSize(kind, 4_000);
      table.row(
          run.query(),
          run.shape(),
          Math.round(model.overheadMillis(run)),
          Math.round(model.workMillis(run)),
          Math.round(model.warmMillis(run)),
          Math.round(model.coldMillis(run, storedShare, diskSpeed)));
    }
    terminal.println("");
    table.print(terminal);
  }

  /**
   * Every query uses all the workers, so they are one queue. Documents fall from 4 TB to 1 TB, the
   * largest is the most popular, and every shape and class of query is equally likely.
   */
  private void busyHour(CostModel model, List<Run> kinds) throws IOException {
    var table = new TextTable("modelled, queries/s", "workers busy %", "p50 ms", "p99 ms");
    for (double rate : List.of(1.0, 2.0, 4.0, 20.0)) {
      Random random = new Random(0);
      double[] waits = new double[QUERIES];
      double backlog = 0;
      double work = 0;
      for (int query = 0; query < QUERIES; query++) {
        double rank = Math.floor(Math.pow(DOCUMENTS + 1, random.nextDouble())) - 1;
        Run run =
            atFullSize(
                kinds.get(random.nextInt(kinds.size())),
                4_000 * Math.pow(0.25, rank / (DOCUMENTS - 1)));
        backlog =
            Math.max(0, backlog - random.nextExponential() * 1e3 / rate) + model.workMillis(run);
        work += model.workMillis(run);
        waits[query] = backlog + model.overheadMillis(run);
      }
      double busy = work / QUERIES * rate / 1e3;
      Waits all = new Waits(Arrays.stream(waits));
      table.row(
          rate,
          Math.round(100 * busy),
          busy < 1 ? Waits.format(all.median()) : "unbounded",
          busy < 1 ? Waits.format(all.percentile(99)) : "unbounded");
    }
    terminal.println("");
    table.print(terminal);
  }

  private static void plotSpeedUp(List<Run> runs, List<Run> kinds, Path file) throws IOException {
    Plot plot = new Plot();
    List<Point> ideal = new ArrayList<>();
    for (Run base : kinds.stream().filter(run -> run.shape().equals("chain")).toList()) {
      List<Run> same =
          runs.stream()
              .filter(run -> run.shape().equals(base.shape()) && run.query().equals(base.query()))
              .filter(run -> run.gigabytes() == base.gigabytes())
              .sorted(Comparator.comparingInt(Run::cores))
              .toList();
      plot.add(
          base.query(),
          Style.LINE,
          same.stream().map(run -> new Point(run.cores(), base.millis() / run.millis())).toList());
      ideal =
          same.stream()
              .map(run -> new Point(run.cores(), (double) run.cores() / base.cores()))
              .toList();
    }
    plot.add("linear", Style.GUIDE, ideal);
    plot.write(file, "Measured speed-up on a chain", "cores", "speed-up over the smallest cluster");
  }

  private static void plotCheck(CostModel model, Map<String, List<Run>> checks, Path file)
      throws IOException {
    Plot plot = new Plot();
    checks.forEach((setting, runs) ->
        plot.add(
            setting,
            Style.DOTS,
            runs.stream().map(run -> new Point(run.millis(), model.warmMillis(run))).toList()));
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
