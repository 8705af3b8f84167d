package io.spinecut.bench.scale;

import io.spinecut.bench.engine.Waits;
import io.spinecut.bench.load.BusyHour;
import io.spinecut.bench.load.Schedule;
import io.spinecut.cli.option.UsageException;
import io.spinecut.reference.workload.QueryClass;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/** A busy hour's queries in the order of their arrival, measured or imagined. */
record Hour(List<Arrival> arrivals) {
  private static final int IMAGINED_QUERIES = 50_000;

  /** {@code rate} is the hour's, in queries a second. */
  record Arrival(double rate, double second, Run query) {
    /** Text searches are part of the load, but not of the waits. */
    boolean isCounted() {
      return !query.query().equals(QueryClass.CONTAINS.name());
    }

    String hour() {
      return query.setting() + ", " + rate + " a second";
    }
  }

  /** Each line is the rate, the second of arrival, and then as in a file of runs. */
  static List<Hour> read(Path file) throws IOException {
    List<Arrival> all =
        Run.read(
            file,
            "rate,second," + Run.HEADING,
            cells ->
                new Arrival(
                    Double.parseDouble(cells.get(0)),
                    Double.parseDouble(cells.get(1)),
                    Run.parse(cells.subList(2, cells.size()))));
    return all.stream()
        .collect(Collectors.groupingBy(Arrival::hour, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(same ->
            new Hour(same.stream().sorted(Comparator.comparingDouble(Arrival::second)).toList()))
        .toList();
  }

  /**
   * The mix of {@code bench busy-hour}. The documents take its shapes in turn, and fall to a
   * quarter of the largest.
   *
   * @param kinds a run of each class on each shape
   */
  static Hour imagine(
      List<Run> kinds, Deployment cluster, int documents, double gigabytes, double rate) {
    List<String> shapes = BusyHour.labels();
    List<List<Run>> queriesByPopularity = new ArrayList<>();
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
    Random random = new Random(0);
    List<Arrival> arrivals = new ArrayList<>();
    double second = 0;
    while (arrivals.size() < IMAGINED_QUERIES) {
      second += random.nextExponential() / rate;
      List<Run> queries = queriesByPopularity.get(Schedule.zipfRank(random, documents));
      arrivals.add(new Arrival(rate, second, queries.get(random.nextInt(queries.size()))));
    }
    return new Hour(arrivals);
  }

  String name() {
    return arrivals.getFirst().hour();
  }

  Run.Use use() {
    return arrivals.getFirst().query().use();
  }

  Waits measured() {
    return new Waits(
        arrivals.stream().filter(Arrival::isCounted).mapToDouble(each -> each.query().millis()));
  }
}
