package io.spinecut.bench.scale;

import io.spinecut.bench.load.BusyHour;
import io.spinecut.bench.load.Schedule;
import io.spinecut.bench.load.Waits;
import io.spinecut.cli.UsageException;
import io.spinecut.reference.workload.QueryClass;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.DoubleStream;

/**
 * The waits of {@code bench busy-hour}'s mix, with warm disks, no ingest and enough coordinators.
 * Every query uses all the workers, so they are one queue, served in order of arrival.
 */
final class QueueModel {
  private static final int QUERIES = 200_000;

  /** The waits leave out text searches, and have no bound unless {@code busyShare} is below 1. */
  record Hour(double busyShare, Waits waits) {}

  private final CostModel costs;
  private final List<List<Run>> queriesByPopularity = new ArrayList<>();

  /** The documents take the busy hour's shapes in turn, and fall to a quarter of the largest. */
  QueueModel(
      CostModel costs, List<Run> kinds, Deployment cluster, int documents, double gigabytes) {
    this.costs = costs;
    List<String> shapes = BusyHour.labels();
    for (int rank = 0; rank < documents; rank++) {
      String shape = shapes.get(rank % shapes.size());
      double size = gigabytes * Math.pow(0.25, rank / Math.max(1.0, documents - 1));
      List<Run> queries =
          kinds.stream()
              .filter(kind -> kind.shape().equals(shape))
              .map(kind -> cluster.scale(kind, size, 0))
              .toList();
      if (queries.isEmpty()) {
        throw new UsageException("the busy hour needs WORK runs on " + shape);
      }
      queriesByPopularity.add(queries);
    }
  }

  Hour play(double queriesPerSecond) {
    Random random = new Random(0);
    DoubleStream.Builder waits = DoubleStream.builder();
    double backlog = 0;
    double allWork = 0;
    for (int count = 0; count < QUERIES; count++) {
      List<Run> queries =
          queriesByPopularity.get(Schedule.zipfRank(random, queriesByPopularity.size()));
      Run query = queries.get(random.nextInt(queries.size()));
      double work = costs.workMillis(query);
      backlog = Math.max(0, backlog - random.nextExponential() * 1e3 / queriesPerSecond);
      if (!query.query().equals(QueryClass.CONTAINS.name())) {
        waits.add(backlog + costs.warmMillis(query));
      }
      backlog += work;
      allWork += work;
    }
    return new Hour(allWork / QUERIES * queriesPerSecond / 1e3, new Waits(waits.build()));
  }
}
