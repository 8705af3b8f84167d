package io.spinecut.bench.scale;

import io.spinecut.cli.UsageException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * The wait for one query on an idle cluster: a fixed time for its class, an overhead in each pass
 * for the workers and the chunks, and then the work, shared among the cores and the disks. The more
 * workers there are, the later the last of them is.
 */
final class CostModel {
  private final double chunkMillis;
  private final double workerMillis;
  private final double lagExponent;
  private final double diskMillisPerMegabyte;
  private final double openingMillis;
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
    workerMillis =
        slope(
            tiny.values(),
            Run::calls,
            run -> run.millis() - chunkMillis * run.passes() * run.chunks());
    if (Double.isNaN(workerMillis)) {
      throw new UsageException("the model needs OVERHEAD runs on two sizes of cluster");
    }
    tiny.forEach((query, same) ->
        fixedMillisByQuery.put(query, mean(same, run -> run.millis() - passesMillis(run))));
    Map<String, List<Run>> large =
        Run.usedFor(Run.Use.WORK, runs).stream().collect(Collectors.groupingBy(CostModel::kind));
    double lag =
        slope(large.values(), run -> Math.log(run.workers()), run -> Math.log(seenRate(run)));
    lagExponent = Double.isNaN(lag) ? 0 : lag;
    large.forEach((kind, same) ->
        coreMillisPerGigabyte.put(kind, mean(same, run -> seenRate(run) / lag(run))));
    List<Run> cold = Run.usedFor(Run.Use.DISK, runs);
    diskMillisPerMegabyte =
        slope(
            List.of(cold),
            run -> run.coldMegabytes() / run.workers(),
            run -> run.millis() - warmMillis(run));
    openingMillis = mean(cold, run -> run.millis() - warmMillis(run) - diskMillis(run));
  }

  /** Least squares, with an intercept for each group. NaN unless x varies within one. */
  private static double slope(
      Collection<List<Run>> groups, ToDoubleFunction<Run> x, ToDoubleFunction<Run> y) {
    double covariance = 0;
    double variance = 0;
    for (List<Run> group : groups) {
      double usual = mean(group, x);
      for (Run run : group) {
        double offset = x.applyAsDouble(run) - usual;
        covariance += offset * y.applyAsDouble(run);
        variance += offset * offset;
      }
    }
    return variance == 0 ? Double.NaN : covariance / variance;
  }

  /** Core milliseconds a gigabyte, counting those in which cores waited for the last worker. */
  private double seenRate(Run run) {
    return Math.max(1, run.millis() - overheadMillis(run)) * run.cores() / run.gigabytes();
  }

  /** The last worker's time over the mean worker's. */
  private double lag(Run run) {
    return Math.pow(run.workers(), lagExponent);
  }

  double lagExponent() {
    return lagExponent;
  }

  double workerMillis() {
    return workerMillis;
  }

  /** NaN without DISK runs of two sizes. */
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
    return overheadMillis(run) + workMillis(run) * lag(run);
  }

  /** A task that waits for the disk holds its thread, so the two times add up. */
  double millis(Run run) {
    return run.coldMegabytes() == 0
        ? warmMillis(run)
        : warmMillis(run) + openingMillis + diskMillis(run);
  }

  private double diskMillis(Run run) {
    return diskMillisPerMegabyte * run.coldMegabytes() / run.workers();
  }

  static String kind(Run run) {
    return run.query() + " on " + run.shape();
  }

  private static double mean(List<Run> runs, ToDoubleFunction<Run> value) {
    return runs.stream().mapToDouble(value).average().orElse(Double.NaN);
  }
}
