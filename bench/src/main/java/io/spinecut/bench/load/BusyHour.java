package io.spinecut.bench.load;

import static io.spinecut.synthetic.Notation.JSON;
import static io.spinecut.synthetic.Notation.XML;

import io.spinecut.bench.analysts.AskedDocument;
import io.spinecut.bench.load.Arrival.Outcome;
import io.spinecut.bench.load.BusyHourReport.Injected;
import io.spinecut.cli.launch.LocalCluster;
import io.spinecut.cli.launch.NodeProcess;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.client.ApiException;
import io.spinecut.client.QueryResult;
import io.spinecut.client.SpinecutClient;
import io.spinecut.reference.workload.dump.Mix;
import io.spinecut.synthetic.GeneratedDocument;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Plays a busy hour against a cluster. */
public final class BusyHour {
  private static final int ANALYSTS = 250;

  private static final double LATE_SECONDS = 0.1;

  private record Kind(Shape shape, Notation notation) {}

  /** The plain mix. The most popular is the largest, and has the shape that is hardest to cut. */
  private static final List<Kind> BY_POPULARITY =
      List.of(
          new Kind(Shape.CATERPILLAR, XML),
          new Kind(Shape.VERSIONS, JSON),
          new Kind(Shape.BALANCED, XML),
          new Kind(Shape.CHAIN, JSON),
          new Kind(Shape.THREADS, XML),
          new Kind(Shape.LEFT_COMB, JSON),
          new Kind(Shape.RECORDS, JSON),
          new Kind(Shape.RIGHT_COMB, XML),
          new Kind(Shape.RANDOM, XML));

  private final Testbed testbed;
  private final BusyHourOptions options;
  private final Terminal terminal;
  private final Trace trace;
  private long startNanos;

  BusyHour(Testbed testbed, BusyHourOptions options, Terminal terminal) throws IOException {
    this.trace = new Trace(options.trace);
    this.testbed = testbed;
    this.options = options;
    this.terminal = terminal;
  }

  void run() throws IOException, InterruptedException {
    long largest = options.bytes != null ? options.bytes : testbed.defaultBytes();
    if (!options.faults.isEmpty()) {
      testbed.processes().awaitReady();
    }
    List<Specimen> specimens = testbed.store(documents(largest));
    if (testbed.ingestOnly()) {
      return;
    }
    Schedule schedule = new Schedule(specimens, options, testbed.seed(), testbed.newSupply());
    for (Phase phase : EnumSet.copyOf(options.phases)) {
      measure(phase, specimens, schedule, largest);
    }
  }

  private void measure(Phase phase, List<Specimen> specimens, Schedule schedule, long largest)
      throws IOException, InterruptedException {
    List<String> names = specimens.stream().map(Specimen::name).toList();
    if (phase == Phase.SETTLED) {
      Settling.run(testbed.client(), names, () -> askInTurn(schedule.oneOfEach(), true), terminal);
    }
    // The first hour's warm-up must not have projections chosen.
    boolean projects =
        phase == Phase.SETTLED || !Settling.isPossible(testbed.client(), names.getFirst());
    Reingest reingest =
        options.noReingest ? null : new Reingest(testbed.client(), specimens.getFirst());
    terminal.err().println("Warming up...");
    List<Outcome> idle = List.of();
    for (int round = 0; round < options.warmups; round++) {
      idle = askInTurn(schedule.oneOfEach(), projects);
    }
    Settling.awaitGuesses(testbed.client(), names);
    terminal.println("\n" + phase);
    if (options.alone > 0) {
      new BusyHourReport(options, idle, playAlone(schedule), List.of()).print(terminal);
      return;
    }
    List<Arrival> arrivals = schedule.draw();

    terminal.err().println(arrivals.size() + " queries in " + options.endTime() + " s...");
    if (reingest != null) {
      reingest.start();
    }
    List<Outcome> outcomes = new ArrayList<>();
    List<Injected> faults = play(arrivals, outcomes);
    terminal.println(
        String.format(
            Locale.ROOT,
            "%s queries/s for %d s; the largest document has %.3f GB a core; %s",
            options.rate,
            options.seconds,
            largest / 1e9 / testbed.cores(),
            reingest == null ? "no re-ingest" : reingest.finish()));
    new BusyHourReport(options, idle, outcomes, faults).print(terminal);
  }

  private List<? extends GeneratedDocument> documents(long largest) throws IOException {
    if (!options.sets.isEmpty()) {
      return AskedDocument.of(
          options.sets, largest, testbed.seed(), !options.noJoins, testbed.answersFolder());
    }
    return options.isPlain()
        ? plainDocuments(largest, testbed.seed())
        : Mix.documents(largest, testbed.seed(), options.heldOut);
  }

  /** Each plain document's shape and format, from the most popular down. */
  public static List<String> labels() {
    return BY_POPULARITY.stream().map(kind -> kind.shape() + "." + kind.notation()).toList();
  }

  /** Sizes fall evenly, by ratio, to a quarter of the largest. */
  static List<SyntheticDocument> plainDocuments(long largest, long seed) {
    List<SyntheticDocument> documents = new ArrayList<>();
    for (Kind kind : BY_POPULARITY) {
      double share = Math.pow(0.25, documents.size() / (BY_POPULARITY.size() - 1.0));
      long bytes = Math.round(largest * share);
      // Another seed than the comparison of shapes has, so that none of its queries repeats here.
      documents.add(SyntheticDocument.ofSize(kind.shape(), kind.notation(), bytes, 0, seed + 1));
    }
    return documents;
  }

  private List<Outcome> askInTurn(List<Arrival> arrivals, boolean projects) {
    return arrivals.stream().map(it -> askAlone(it, projects)).toList();
  }

  private Outcome askAlone(Arrival arrival, boolean projects) {
    try {
      double millis =
          arrival
              .specimen()
              .ask(testbed.client(), arrival.query(), it -> it.withProjections(projects))
              .millis();
      return new Outcome(arrival, millis, 0, 0, Work.NONE, "");
    } catch (ApiException e) {
      return Outcome.refused(arrival, e.code());
    }
  }

  private List<Outcome> playAlone(Schedule schedule) {
    List<Outcome> outcomes = new ArrayList<>();
    startNanos = System.nanoTime();
    for (int round = 0; round < options.alone; round++) {
      for (Arrival next : schedule.oneOfEach()) {
        outcomes.add(ask(testbed.client(), new Arrival(now(), next.specimen(), next.query())));
      }
    }
    return outcomes;
  }

  private List<Injected> play(List<Arrival> arrivals, List<Outcome> outcomes)
      throws IOException, InterruptedException {
    // A client each, since what one analyst learns of a dead coordinator doesn't help the next.
    List<SpinecutClient> analysts =
        Stream.generate(() -> new SpinecutClient(testbed.settings())).limit(ANALYSTS).toList();
    List<Future<Outcome>> pending = new ArrayList<>();
    startNanos = System.nanoTime();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<List<Injected>> faults = threads.submit(this::injectFaults);
      for (Arrival arrival : arrivals) {
        SpinecutClient analyst = analysts.get(pending.size() % ANALYSTS);
        sleepUntil(arrival.time());
        pending.add(threads.submit(() -> ask(analyst, arrival)));
      }
      for (Future<Outcome> outcome : pending) {
        outcomes.add(outcome.get());
      }
      return faults.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      throw new IOException(e.getCause());
    }
  }

  private Outcome ask(SpinecutClient analyst, Arrival arrival) {
    try {
      QueryResult result = arrival.specimen().ask(analyst, arrival.query()).result();
      double millis = (now() - arrival.time()) * 1e3;
      trace.add(arrival.time(), arrival.specimen(), arrival.query(), millis, result);
      QueryResult.Stats stats = result.stats();
      return new Outcome(
          arrival,
          millis,
          stats.retriedTasks(),
          stats.hedgedTasks(),
          testbed.work(arrival.specimen(), result),
          "");
    } catch (ApiException e) {
      return Outcome.refused(arrival, e.code());
    }
  }

  private List<Injected> injectFaults() throws IOException, InterruptedException {
    Random random = new Random(testbed.seed());
    List<Injected> injected = new ArrayList<>();
    for (Fault fault : options.faults) {
      LocalCluster cluster = testbed.processes();
      double planned = options.faultTime(injected.size());
      sleepUntil(planned - 0.5);
      NodeProcess victim = fault.victim(cluster, random);
      sleepUntil(planned);
      double from = now();
      fault.inject(victim);
      if (from - planned > LATE_SECONDS) {
        terminal.println(
            fault + " came late, after the queries meant to meet it: raise --seconds.");
      }
      try {
        sleepUntil(from + options.faultSeconds);
        injected.add(new Injected(fault, victim.id(), from, now()));
      } finally {
        fault.undo(testbed, victim);
      }
      cluster.awaitReady();
    }
    return injected;
  }

  private double now() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private void sleepUntil(double time) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(Math.round((time - now()) * 1e9)));
  }
}
