package io.spinecut.bench.designs;

import io.spinecut.bench.engine.Waits;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * What one query took.
 *
 * @param workerMillis CPU time that could be spread over the workers
 * @param serialMillis CPU time in the coordinator
 * @param bytes what would cross the network
 */
record Cost(double workerMillis, double serialMillis, long bytes) {
  double millis() {
    return workerMillis + serialMillis;
  }

  static double median(List<Cost> costs, ToDoubleFunction<Cost> figure) {
    return new Waits(costs.stream().mapToDouble(figure)).median();
  }
}
