package io.spinecut.bench.scale;

import io.spinecut.cli.UsageException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * The wait for one query on an idle cluster: an overhead for each pass, which grows with the
 * workers and the chunks, and then the work, shared among the cores or the disks.
 */
final class CostModel {
  private final double chunkMillis;
  private final double passMillis;
  private final double workerMillis;
  private final Map<String, Double> coreMillisPerGigabyte = new HashMap<>();

  /**
   * Fits the model to the runs that aren't kept for checking it.
   *
   * @param chunkMillis the coordinator's time for a chunk in a pass, from {@code bench full-size}
   */
  CostModel(List<Run> runs, double chunkMillis) {
    this.chunkMillis = chunkMillis;
    List<Run> tiny = runs.stream().filter(run -> run.use() == Run.Use.OVERHEAD).toList();
    ToDoubleFunction<Run> perPass = run -> run.millis() / run.passes() - chunkMillis * run.chunks();
    double workers = mean(tiny, Run::workers);
    double spread = mean(tiny, run -> Math.pow(run.workers() - workers, 2));
    if (!(spread > 0)) {
      throw new UsageException("the model needs OVERHEAD runs on two sizes of cluster");
    }
    workerMillis =
        mean(tiny, run -> (run.workers() - workers) * perPass.applyAsDouble(run)) / spread;
    passMillis = mean(tiny, perPass) - workerMillis * workers;
    for (Run run : runs) {
      if (run.use() == Run.Use.WORK) {
        coreMillisPerGigabyte.put(
            kind(run), (run.millis() - overheadMillis(run)) * run.cores() / run.gigabytes());
      }
    }
  }

  private CostModel(CostModel fitted, double workerMillis) {
    this.chunkMillis = fitted.chunkMillis;
    this.passMillis = fitted.passMillis;
    this.workerMillis = workerMillis;
    coreMillisPerGigabyte.putAll(fitted.coreMillisPerGigabyte);
  }

  /** The same model with another cost for each worker, which small clusters measure poorly. */
  CostModel withWorkerMillis(double millis) {
    return new CostModel(this, millis);
  }

  double passMillis() {
    return passMillis;
  }

  double workerMillis() {
    return workerMillis;
  }

  double overheadMillis(Run run) {
    return run.passes() * (passMillis + workerMillis * run.workers() + chunkMillis * run.chunks());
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

  /**
   * A task that waits for the disk holds its thread, so the two times add up.
   *
   * @param storedShare the bytes that are read, as a share of the source
   */
  double coldMillis(Run run, double storedShare, double diskMegabytesPerSecond) {
    return warmMillis(run)
        + run.gigabytes() * storedShare * 1e6 / (run.workers() * diskMegabytesPerSecond);
  }

  private static String kind(Run run) {
    return run.query() + " on " + run.shape();
  }

  private static double mean(List<Run> runs, ToDoubleFunction<Run> value) {
    return runs.stream().mapToDouble(value).average().orElse(Double.NaN);
  }
}
