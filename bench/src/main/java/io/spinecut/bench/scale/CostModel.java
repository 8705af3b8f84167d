package io.spinecut.bench.scale;

import io.spinecut.cli.UsageException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * The wait for one query on an idle cluster: a fixed time for its class, an overhead in each pass
 * for the workers and the chunks, and then the work, shared among the cores and the disks.
 */
final class CostModel {
  private final double chunkMillis;
  private final double workerMillis;
  private final double diskMillisPerMegabyte;
  private final Map<String, Double> fixedMillisByQuery = new HashMap<>();
  private final Map<String, Double> coreMillisPerGigabyte = new HashMap<>();

  /**
   * Fits the model to the runs that aren't kept for checking it.
   *
   * @param chunkMillis the coordinator's time for a chunk in a pass, from {@code bench full-size}
   */
  CostModel(List<Run> runs, double chunkMillis) {
    this.chunkMillis = chunkMillis;
    Map<String, List<Run>> tiny =
        Run.usedFor(Run.Use.OVERHEAD, runs).stream().collect(Collectors.groupingBy(Run::query));
    workerMillis = fitWorkerMillis(tiny);
    tiny.forEach((query, same) ->
        fixedMillisByQuery.put(query, mean(same, run -> run.millis() - passesMillis(run))));
    for (Run run : Run.usedFor(Run.Use.WORK, runs)) {
      double work = Math.max(0, run.millis() - overheadMillis(run));
      coreMillisPerGigabyte.put(kind(run), work * run.cores() / run.gigabytes());
    }
    diskMillisPerMegabyte =
        mean(
            Run.usedFor(Run.Use.DISK, runs),
            run -> (run.millis() - warmMillis(run)) * run.workers() / run.coldMegabytes());
  }

  /** Least squares, with one slope for all classes of query and an intercept for each. */
  private double fitWorkerMillis(Map<String, List<Run>> tiny) {
    double covariance = 0;
    double variance = 0;
    for (List<Run> same : tiny.values()) {
      double usualCalls = mean(same, Run::calls);
      for (Run run : same) {
        double calls = run.calls() - usualCalls;
        covariance += calls * (run.millis() - chunkMillis * run.passes() * run.chunks());
        variance += calls * calls;
      }
    }
    if (variance == 0) {
      throw new UsageException("the model needs OVERHEAD runs on two sizes of cluster");
    }
    return covariance / variance;
  }

  double workerMillis() {
    return workerMillis;
  }

  /** NaN if no run was cold. */
  double diskMegabytesPerSecond() {
    return 1e3 / diskMillisPerMegabyte;
  }

  /** A class that no tiny document answered is taken to be as quick as the quickest. */
  double fixedMillis(String query) {
    return fixedMillisByQuery.getOrDefault(query, Collections.min(fixedMillisByQuery.values()));
  }

  double overheadMillis(Run run) {
    return fixedMillis(run.query()) + passesMillis(run);
  }

  private double passesMillis(Run run) {
    return workerMillis * run.calls() + chunkMillis * run.passes() * run.chunks();
  }

  /** How long the query keeps all the cores busy. */
  double workMillis(Run run) {
    Double rate = coreMillisPerGigabyte.get(kind(run));
    if (rate == null) {
      throw new UsageException("no WORK run has " + kind(run));
    }
    return rate * run.gigabytes() / run.cores();
  }

  double warmMillis(Run run) {
    return overheadMillis(run) + workMillis(run);
  }

  /** A task that waits for the disk holds its thread, so the two times add up. */
  double millis(Run run) {
    return run.coldMegabytes() == 0
        ? warmMillis(run)
        : warmMillis(run) + diskMillisPerMegabyte * run.coldMegabytes() / run.workers();
  }

  private static String kind(Run run) {
    return run.query() + " on " + run.shape();
  }

  private static double mean(List<Run> runs, ToDoubleFunction<Run> value) {
    return runs.stream().mapToDouble(value).average().orElse(Double.NaN);
  }
}
