package io.spinecut.bench.load;

import io.spinecut.bench.analysts.Sets;
import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.option.UsageException;
import io.spinecut.reference.workload.QueryClass;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The load of a busy hour, and when it is disturbed. Times are seconds from its start. */
final class BusyHourOptions {
  static final int DEFAULT_SECONDS = 60;
  static final int BURST_RATE = 20;
  static final int BURST_SECONDS = 30;

  /** A burst's queries are reported apart until this long after it, the time it has to drain. */
  static final int DRAIN_SECONDS = 30;

  @Option(
      names = "--size",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description =
          "Of the largest document; the smallest is a quarter. Default: 100MB a core, at most 1GB. The target is set at 1GB a core.")
  @Nullable Long bytes;

  @Option(names = "--seconds", paramLabel = "N", description = "Of arrivals. Default: 60.")
  int seconds = DEFAULT_SECONDS;

  @Option(names = "--rate", paramLabel = "N", description = "Queries a second. Default: 4.")
  double rate = 4;

  @Option(
      names = "--queries",
      paramLabel = "CLASS",
      split = ",",
      description = "Of the plain mix, which this implies: Q1 to GROUP.")
  @Nullable List<QueryClass> classes;

  @Option(names = "--plain", description = "Play the plain mix, on the shapes and not the schemas.")
  boolean plain;

  @Option(
      names = "--held-out",
      description = "Add the two schemas that are kept out of tuning, and report them apart.")
  boolean heldOut;

  @Option(
      names = "--sets",
      paramLabel = "N",
      split = ",",
      description = "Play these sets of 'bench analysts', the most popular first.")
  List<Integer> sets = List.of();

  @Option(names = "--no-joins", description = "Leave out the sets' joins.")
  boolean noJoins;

  @Option(
      names = "--burst",
      description = "Then go on for 60 s, with 20 more queries a second in the first 30.")
  boolean burst;

  @Option(
      names = "--fault",
      paramLabel = "FAULT",
      split = ",",
      description = "Of ${COMPLETION-CANDIDATES}; spread evenly over the run.")
  List<Fault> faults = List.of();

  @Option(
      names = "--fault-seconds",
      paramLabel = "N",
      description = "Until the node is restarted or resumed. Default: 8.")
  int faultSeconds = 8;

  @Option(names = "--no-reingest", description = "Run no ingest beside the queries.")
  boolean noReingest;

  @Option(
      names = "--alone",
      paramLabel = "N",
      description = "In place of the load, ask each form N times, one query at a time.")
  int alone;

  @Option(names = "--warmups", paramLabel = "N", description = "Of each form. Default: 2.")
  int warmups = 2;

  @Option(
      names = "--phases",
      paramLabel = "PHASE",
      split = ",",
      converter = Phase.Converter.class,
      description = Phase.DESCRIPTION)
  List<Phase> phases = List.of(Phase.FIRST_HOUR);

  @Option(names = "--trace", paramLabel = "FILE", description = Trace.DESCRIPTION)
  @Nullable Path trace;

  void check() {
    if (seconds < 1 || !(rate > 0) || faultSeconds < 1) {
      throw new UsageException("--seconds, --rate and --fault-seconds must be positive");
    }
    if (alone < 0 || warmups < 0 || (alone > 0 && (burst || !faults.isEmpty()))) {
      throw new UsageException(
          "--alone and --warmups are 0 or more, and --alone goes without --burst and --fault");
    }
    if (sets.stream().filter(set -> set >= 1 && set <= Sets.COUNT).distinct().count()
        < sets.size()) {
      throw new UsageException("--sets are 1 to " + Sets.COUNT + ", each at most once");
    }
    if (!sets.isEmpty() && (heldOut || isPlain())) {
      throw new UsageException("--sets goes without --plain, --queries and --held-out");
    }
    if (noJoins && sets.isEmpty()) {
      throw new UsageException("--no-joins needs --sets");
    }
    if (heldOut && isPlain()) {
      throw new UsageException("the plain mix has nothing held out");
    }
    if (classes != null
        && classes.stream().noneMatch(queryClass -> queryClass.compareTo(QueryClass.Q6) <= 0)) {
      throw new UsageException("--queries needs one of Q1 to Q6, which every shape has");
    }
    if (classes != null && !QueryClass.STANDARD.containsAll(classes)) {
      throw new UsageException("the busy hour's --queries are of " + QueryClass.STANDARD);
    }
    int needed = 2 * faults.size() * faultSeconds;
    if (seconds < needed) {
      throw new UsageException("these faults need --seconds " + needed + " or more");
    }
  }

  boolean isPlain() {
    return plain || classes != null;
  }

  /** Each fault has an equal share of the run, and comes a quarter of the way into it. */
  double faultTime(int index) {
    return (index + 0.25) * seconds / faults.size();
  }

  int endTime() {
    return burst ? seconds + BURST_SECONDS + DRAIN_SECONDS : seconds;
  }
}
