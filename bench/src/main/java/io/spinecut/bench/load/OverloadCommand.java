package io.spinecut.bench.load;

import io.spinecut.bench.engine.Waits;
import io.spinecut.bench.load.Crowd.Ending;
import io.spinecut.bench.load.Crowd.Question;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.reference.workload.QueryClass;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spinecut bench overload}. */
@Command(
    description = "Find the most that a cluster answers, and then have a crowd ask for far more.",
    footer = "  spinecut bench overload --size 2GB --times 10")
public final class OverloadCommand extends BaseCommand {
  private static final List<QueryClass> MIX =
      QueryClass.STANDARD.stream().filter(each -> !each.needsRealisticShape()).toList();

  private static final long SMALL_BYTES = 100_000;
  private static final int QUIET_PER_SECOND = 2;
  private static final int WARMING_CLIENTS = 3;
  private static final List<Integer> CLIENTS = List.of(8, 24, 64);
  private static final Duration AFTERWARDS = Duration.ofSeconds(15);

  @Option(
      names = "--size",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description = "Of the crowd's document. Default: 100 MB a core, and 1 GB at most.")
  private @Nullable Long size;

  @Option(names = "--users", paramLabel = "N", description = "In the crowd. Default: 250.")
  private int users = 250;

  @Option(names = "--times", paramLabel = "N", description = "The peak load. Default: 10.")
  private double times = 10;

  @Option(names = "--seconds", paramLabel = "N", description = "Of overload. Default: 30.")
  private int seconds = 30;

  @Option(
      names = "--cheap",
      paramLabel = "PERCENT",
      description = "Of the crowd's queries are as cheap as the quiet user's. Default: 0.")
  private int cheap;

  @Option(
      names = "--warm",
      paramLabel = "SECONDS",
      description = "Of light load first, which leaves the compilers a core. Default: 60.")
  private int warm = 60;

  @Mixin TestbedOptions cluster;

  public OverloadCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    // By default only five idle connections to a host are kept.
    System.setProperty("http.maxConnections", "1000");
    try (Testbed testbed = new Testbed(terminal, cluster)) {
      List<Specimen> stored =
          testbed.store(
              Stream.of(size == null ? testbed.defaultBytes() : size, SMALL_BYTES)
                  .map(bytes ->
                      SyntheticDocument.ofSize(
                          Shape.CATERPILLAR, Notation.XML, bytes, 0, testbed.seed()))
                  .toList());
      List<String> tokens =
          IntStream.range(0, users).mapToObj(user -> testbed.newReader("crowd-" + user)).toList();
      List<String> quiet = List.of(testbed.newReader("bench-quiet"));
      List<Question> costly =
          MIX.stream().map(each -> Question.of(stored.getFirst(), each)).toList();
      Question small = Question.of(stored.getLast(), QueryClass.Q2);
      Supplier<Question> mixed =
          () -> ThreadLocalRandom.current().nextInt(100) < cheap ? small : Crowd.any(costly);
      measure(
          () -> new Crowd(testbed.settings(), tokens, mixed),
          () -> new Crowd(testbed.settings(), quiet, () -> small));
    }
  }

  private void measure(Supplier<Crowd> crowds, Supplier<Crowd> quietUsers) throws IOException {
    Duration length = Duration.ofSeconds(seconds);
    Duration third = Duration.ofSeconds(Math.ceilDiv(seconds, 3));
    try (Crowd warming = crowds.get()) {
      warming.askInTurns(WARMING_CLIENTS, Duration.ofSeconds(warm));
    }
    double peak = peak(crowds, third);
    double idle = idleMillis(quietUsers.get(), third);
    Crowd crowd = crowds.get();
    Crowd quiet = quietUsers.get();
    long start = System.nanoTime();
    long end = start + length.toNanos();
    try (crowd;
        quiet) {
      crowd.askAt(times * peak, length);
      quiet.askAt(QUIET_PER_SECOND, length.plus(AFTERWARDS));
    }
    Waits beside = quiet.waits(start, end);
    Waits refusals =
        new Waits(
            crowd.sent().stream()
                .filter(each -> each.ending() == Ending.REFUSED)
                .mapToDouble(Crowd.Sent::millis));
    double answered = crowd.perSecond(Ending.ANSWERED, start, end);
    print("sent: %.1f/s", times * peak);
    // Code is still being compiled, so the peak may have risen.
    peak = Math.max(peak, peak(crowds, third));
    print(
        "refused: %.1f/s, in %s ms at the median and %s ms at p99; neither: %d",
        crowd.perSecond(Ending.REFUSED, start, end),
        Waits.format(refusals.median()),
        Waits.format(refusals.percentile(99)),
        crowd.sent().stream().filter(each -> each.ending() == Ending.FAILED).count());
    print(
        "quiet user: %s ms idle; beside the crowd %s ms at the median (%.1f times), %s ms at p90",
        Waits.format(idle),
        Waits.format(beside.median()),
        beside.median() / idle,
        Waits.format(beside.percentile(90)));
    print("normal again after: %.1f s", recoverySeconds(crowd, quiet, idle, end));
    print("under overload: %.1f answers/s, %.0f%% of the peak", answered, 100 * answered / peak);
  }

  private double peak(Supplier<Crowd> crowds, Duration each) throws IOException {
    double peak = 0;
    for (int clients : CLIENTS) {
      peak = Math.max(peak, answersASecond(crowds.get(), clients, each));
    }
    return peak;
  }

  private double answersASecond(Crowd crowd, int clients, Duration length) throws IOException {
    long start = System.nanoTime();
    try (crowd) {
      crowd.askInTurns(clients, length);
    }
    double rate = crowd.perSecond(Ending.ANSWERED, start, start + length.toNanos());
    print("%d clients in turns: %.1f answers/s", clients, rate);
    return rate;
  }

  private static double idleMillis(Crowd quiet, Duration length) {
    long start = System.nanoTime();
    try (quiet) {
      quiet.askAt(QUIET_PER_SECOND, length);
    }
    return quiet.waits(start, System.nanoTime()).median();
  }

  /** Until the crowd has its last reply, and the quiet user an answer in twice his idle wait. */
  private static double recoverySeconds(Crowd crowd, Crowd quiet, double idleMillis, long end) {
    long drained = crowd.sent().stream().mapToLong(each -> each.end() - end).max().orElse(0);
    return quiet.sent().stream()
        .filter(each -> each.ending() == Ending.ANSWERED && each.millis() <= 2 * idleMillis)
        .filter(each -> each.start() - end >= drained)
        .mapToDouble(each -> (each.start() - end) / 1e9)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  @SuppressWarnings("AnnotateFormatMethod") // Its annotation is not on the class path.
  private void print(String format, Object... values) throws IOException {
    terminal.println(String.format(Locale.ROOT, format, values));
  }
}
