package io.spinecut.bench.scale;

import io.spinecut.bench.engine.Waits;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;

/**
 * The waits in a busy hour, with warm disks, no ingest and enough coordinators. Each worker serves
 * its equal share of the queries in order of arrival, at a speed that changes about once a second,
 * and a query waits for the last of them.
 *
 * @param spread as in the {@link CostModel}, but larger, since no worker is idle to help another
 */
record QueueModel(CostModel costs, double spread) {
  /** A worker's time on a call, beside its tasks. */
  static final double CALL_MILLIS = 2;

  private static final double STEADY_MILLIS = 1_000;
  private static final double PRECISION = 0.001;

  /** An hour is replayed until it has given this many waits. */
  private static final int SAMPLE = 5_000;

  /** The waits have no bound in the long run unless {@code busyShare} is below 1. */
  record Replay(double busyShare, Waits waits) {}

  /**
   * Finds the spread with which the QUEUE hours' medians are right on the whole. Without any, it is
   * that of a lone query.
   */
  static QueueModel fit(CostModel costs, List<Hour> hours) {
    List<Hour> fitted = hours.stream().filter(hour -> hour.use() == Run.Use.QUEUE).toList();
    if (fitted.isEmpty()) {
      return new QueueModel(costs, costs.spread());
    }
    double least = 0;
    double most = 1;
    while (most - least > PRECISION) {
      QueueModel trial = new QueueModel(costs, (least + most) / 2);
      if (fitted.stream().mapToDouble(trial::logOfError).sum() < 0) {
        least = trial.spread;
      } else {
        most = trial.spread;
      }
    }
    return new QueueModel(costs, least);
  }

  private double logOfError(Hour hour) {
    return Math.log(replay(hour).waits().median() / hour.measured().median());
  }

  Replay replay(Hour hour) {
    List<Hour.Arrival> arrivals = hour.arrivals();
    SplittableRandom random = new SplittableRandom(0);
    DoubleStream.Builder waits = DoubleStream.builder();
    for (int played = 0; played < SAMPLE; played += arrivals.size()) {
      Lines lines = new Lines(arrivals.getFirst().query().workers(), random);
      for (Hour.Arrival arrival : arrivals) {
        double wait = lines.serve(arrival.query(), arrival.second() * 1e3);
        if (arrival.isCounted()) {
          waits.add(wait);
        }
      }
    }
    double busy = arrivals.stream().mapToDouble(each -> costs.workMillis(each.query())).sum();
    return new Replay(busy / 1e3 / arrivals.getLast().second(), new Waits(waits.build()));
  }

  /** Each worker's line and speed. */
  private final class Lines {
    private final SplittableRandom random;
    private final double[] freeAt;
    private final double[] slowness;
    private final double[] steadyUntil;

    Lines(int workers, SplittableRandom random) {
      this.random = random;
      freeAt = new double[workers];
      slowness = new double[workers];
      steadyUntil = new double[workers];
    }

    /** Returns the query's wait. */
    double serve(Run query, double now) {
      double work = costs.workMillis(query);
      double calls = query.passes() * CALL_MILLIS;
      double end = now;
      for (int worker = 0; worker < freeAt.length; worker++) {
        if (now >= steadyUntil[worker]) {
          // The greatest of n exponential draws is about ln n plus a half.
          slowness[worker] = 1 + spread * (random.nextExponential() - 0.5);
          steadyUntil[worker] = now + STEADY_MILLIS * random.nextExponential();
        }
        freeAt[worker] = Math.max(freeAt[worker], now) + calls + work * slowness[worker];
        end = Math.max(end, freeAt[worker]);
      }
      // The fixed time has the calls in it already.
      return end - now - calls + costs.overheadMillis(query) + work * query.lastTaskShare();
    }
  }
}
