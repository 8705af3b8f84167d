package io.spinecut.bench.designs;

import static java.util.Objects.requireNonNull;

import io.spinecut.bench.engine.Waits;
import io.spinecut.bench.load.Arrival;
import io.spinecut.bench.load.StandardHour;
import io.spinecut.cli.trial.Specimen;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;

/**
 * One core that serves arrivals in order, on a clock that its CPU time drives. The oldest waiting
 * query starts a scan, and takes along others that wait for the same document.
 */
final class Replay {
  static final String HEADINGS =
      "most a scan  period  queries  met another  a scan  CPU ms a query  median wait  p99 wait";

  /**
   * @param company the queries in its scan, itself included
   * @param overlapped whether another query on its document was running or waiting when it came
   */
  private record Served(
      Arrival arrival, double end, double cpuSeconds, int company, boolean overlapped) {}

  private final Map<Specimen, SharedScan> scans;
  private final List<Arrival> unserved;
  private final int mostTogether;
  private final double scale;
  private final List<Served> served = new ArrayList<>();
  private double clock;

  /**
   * {@code scale} multiplies CPU time, so that small documents stand in for a core's real share.
   */
  Replay(Map<Specimen, SharedScan> scans, List<Arrival> arrivals, int mostTogether, double scale) {
    this.scans = scans;
    this.unserved = new ArrayList<>(arrivals);
    this.mostTogether = mostTogether;
    this.scale = scale;
  }

  /** How many arrivals are left. */
  int unserved() {
    return unserved.size();
  }

  /** Runs one scan. */
  void step() {
    Arrival oldest = unserved.getFirst();
    clock = Math.max(clock, oldest.time());
    List<Arrival> batch =
        unserved.stream()
            .filter(other -> other.time() <= clock && other.specimen().equals(oldest.specimen()))
            .limit(mostTogether)
            .toList();
    unserved.removeAll(batch);
    double[] millis =
        requireNonNull(scans.get(oldest.specimen()))
            .run(batch.stream().map(Arrival::query).toList());
    double seconds = Arrays.stream(millis).max().orElseThrow() * scale / 1e3;
    for (int at = 0; at < batch.size(); at++) {
      Arrival arrival = batch.get(at);
      boolean overlapped =
          served.stream()
              .anyMatch(other ->
                  other.arrival.specimen().equals(arrival.specimen())
                      && other.end > arrival.time());
      served.add(
          new Served(
              arrival,
              clock + millis[at] * scale / 1e3,
              seconds / batch.size(),
              batch.size(),
              overlapped));
    }
    clock += seconds;
  }

  /** A line for the calm minute and one for the rest, with times in milliseconds. */
  String report() {
    Predicate<Served> calm = query -> query.arrival.time() < StandardHour.CALM_SECONDS;
    return line("calm", calm) + "\n" + line("burst", calm.negate());
  }

  private String line(String period, Predicate<Served> within) {
    List<Served> queries = served.stream().filter(within).toList();
    Waits waits =
        new Waits(queries.stream().mapToDouble(query -> 1e3 * (query.end - query.arrival.time())));
    return String.format(
        Locale.ROOT,
        "%11d  %-6s %8d %11.0f%% %7.2f %15.1f %12.0f %9.0f",
        mostTogether,
        period,
        queries.size(),
        100.0 * queries.stream().filter(Served::overlapped).count() / queries.size(),
        queries.size() / queries.stream().mapToDouble(query -> 1.0 / query.company).sum(),
        1e3 * queries.stream().mapToDouble(Served::cpuSeconds).average().orElseThrow(),
        waits.median(),
        waits.percentile(99));
  }
}
