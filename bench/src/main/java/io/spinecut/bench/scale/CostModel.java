package io.spinecut.bench.scale;

import io.spinecut.bench.engine.Waits;
import io.spinecut.cli.option.UsageException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * The wait for one query on an idle cluster: a fixed time for its class, the coordinator's time for
 * each pass, call and chunk, and then the time of the worker that ends last.
 *
 * <p>Workers that outnumber their cores share them with as many compilers, so such a cluster has
 * its own fixed times and rates. They come from a few hosts that are as crowded.
 */
final class CostModel {
  /** A coordinator's time in each pass. These are measured apart, and not fitted. */
  record Coordinator(double tripMillis, double callMillis, double chunkMillis) {}

  private record Floor(boolean crowded, String query) {
    static Floor of(Run run) {
      return new Floor(run.isCrowded(), run.query());
    }
  }

  private final Coordinator coordinator;
  private final Map<Floor, Double> fixedMillis = new HashMap<>();
  private final Map<String, Double> coreMillisPerGigabyte = new HashMap<>();
  private final double spread;
  private final double diskMillisPerMegabyte;

  /** Fits the model to the runs that aren't kept for checking it. */
  CostModel(List<Run> runs, Coordinator coordinator) {
    this.coordinator = coordinator;
    Run.usedFor(Run.Use.OVERHEAD, runs).stream()
        .collect(Collectors.groupingBy(Floor::of))
        .forEach((floor, same) ->
            fixedMillis.put(
                floor, sum(same, run -> run.millis() - passesMillis(run)) / same.size()));
    List<Run> large = Run.usedFor(Run.Use.WORK, runs);
    // A crowded worker's tasks take their time waiting for a core, too.
    spread =
        new Waits(large.stream().filter(run -> !run.isCrowded()).mapToDouble(this::seenSpread))
            .median();
    if (!Double.isFinite(spread)) {
      throw new UsageException("the model needs WORK runs on several workers, each with a core");
    }
    large.stream()
        .collect(Collectors.groupingBy(Run::kind))
        .forEach((kind, same) ->
            coreMillisPerGigabyte.put(
                kind, sum(same, this::seenCoreMillis) / sum(same, Run::gigabytes)));
    List<Run> cold = Run.usedFor(Run.Use.DISK, runs);
    diskMillisPerMegabyte =
        sum(cold, run -> run.millis() - warmMillis(run)) / sum(cold, Run::coldMegabytesEach);
  }

  private double seenSpread(Run run) {
    double lag = (run.millis() - overheadMillis(run)) / (run.taskMillis() / run.cores());
    return (lag - 1 - run.lastTaskShare()) / Math.log(run.workers());
  }

  private double seenCoreMillis(Run run) {
    return Math.max(1, run.millis() - overheadMillis(run)) / lag(run) * run.cores();
  }

  /**
   * The last worker's time over the mean worker's. The longest of many delays grows with the
   * logarithm of their number, and a last task runs while other cores are idle.
   */
  private double lag(Run run) {
    return 1 + spread * Math.log(run.workers()) + run.lastTaskShare();
  }

  double spread() {
    return spread;
  }

  /** NaN without DISK runs. */
  double diskMegabytesPerSecond() {
    return 1e3 / diskMillisPerMegabyte;
  }

  /** A class that no tiny document answered is taken to be as quick as Q1. */
  private double fixedMillis(Run run) {
    Double fixed =
        fixedMillis.getOrDefault(Floor.of(run), fixedMillis.get(new Floor(run.isCrowded(), "Q1")));
    if (fixed == null) {
      throw new UsageException("no OVERHEAD run of Q1 is as crowded as " + run.setting());
    }
    return fixed;
  }

  double overheadMillis(Run run) {
    return fixedMillis(run) + passesMillis(run);
  }

  private double passesMillis(Run run) {
    return run.passes()
        * (coordinator.tripMillis
            + coordinator.callMillis * run.workers()
            + coordinator.chunkMillis * run.chunks());
  }

  /** The tasks' time for a gigabyte. */
  double coreMillisPerGigabyte(Run run) {
    Double rate = coreMillisPerGigabyte.get(run.kind());
    if (rate == null) {
      throw new UsageException("no WORK run has " + run.kind());
    }
    return rate;
  }

  /** How long the query keeps all the cores busy. */
  double workMillis(Run run) {
    return coreMillisPerGigabyte(run) * run.gigabytes() / run.cores();
  }

  double lastWorkerMillis(Run run) {
    return workMillis(run) * lag(run);
  }

  double warmMillis(Run run) {
    return overheadMillis(run) + lastWorkerMillis(run);
  }

  /** A task that waits for the disk holds its thread, so the two times add up. */
  double millis(Run run) {
    return warmMillis(run)
        + (run.coldMegabytes() == 0 ? 0 : diskMillisPerMegabyte * run.coldMegabytesEach());
  }

  private static double sum(List<Run> runs, ToDoubleFunction<Run> value) {
    return runs.stream().mapToDouble(value).sum();
  }
}
