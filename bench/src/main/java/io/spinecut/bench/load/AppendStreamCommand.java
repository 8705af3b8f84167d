package io.spinecut.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.client.QueryRequest;
import io.spinecut.client.SpinecutClient;
import io.spinecut.client.Upload;
import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spinecut bench append-stream}. */
@Command(
    description = "Time small appends from many writers to one document, and a query beside them.",
    footer = {"  spinecut bench append-stream --writers 100 --seconds 30"})
public final class AppendStreamCommand extends BaseCommand {
  private static final int FIRST_ROWS = 200_000;
  private static final int ROWS = 10;
  private static final String QUERY = "count(/json/_[v > 500])";
  private static final Duration BETWEEN_QUERIES = Duration.ofMillis(100);
  private static final Duration CALM = Duration.ofSeconds(5);

  @Option(names = "--writers", paramLabel = "N", description = "Default: 100.")
  private int writers = 100;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Of each of two rounds, of which the first warms up. Default: 30.")
  private int seconds = 30;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "The most appends a second, from all writers together. Default: no limit.")
  private double rate = Double.POSITIVE_INFINITY;

  @Mixin private TestbedOptions cluster = new TestbedOptions();

  private final AtomicLong rows = new AtomicLong();

  public AppendStreamCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    if (writers < 1 || seconds < 1 || !(rate > 0)) {
      throw new UsageException("--writers, --seconds and --rate are positive");
    }
    try (Testbed testbed = new Testbed(terminal, cluster)) {
      SpinecutClient client = testbed.client();
      String name = "stream-" + testbed.seed();
      String other = name + "-still";
      client.ingest(nextRows(other, FIRST_ROWS));
      rows.set(0);
      client.ingest(nextRows(name, FIRST_ROWS));
      Runnable query = () -> ask(client, name, QUERY);
      Runnable elsewhere = () -> ask(client, other, QUERY);
      for (String round : List.of("warming up", "warm")) {
        stream(round, client, name, query, elsewhere);
      }
      terminal.println("a query alone: " + summary(repeat(query, BETWEEN_QUERIES, CALM)));
      String ids = ask(client, name, "concat(count(//id), ' ', count(distinct-values(//id)))");
      if (!ids.equals(rows + " " + rows)) {
        throw new SpinecutException(
            SpinecutException.Kind.INTERNAL,
            Specimen.WRONG_ANSWER,
            "of " + rows + " rows, all and distinct ones are " + ids);
      }
      terminal.println("every row is stored once");
      if (!cluster.keep) {
        client.remove(name);
        client.remove(other);
      }
    }
  }

  private void stream(
      String round, SpinecutClient client, String name, Runnable query, Runnable elsewhere)
      throws IOException {
    Duration time = Duration.ofSeconds(seconds);
    Duration period = Duration.ofNanos((long) (1e9 * writers / rate));
    Set<Long> versions = ConcurrentHashMap.newKeySet();
    Runnable append = () -> versions.add(client.ingest(nextRows(name, ROWS).appending()).version());
    long start = System.nanoTime();
    List<CompletableFuture<List<Long>>> running =
        IntStream.range(0, writers)
            .mapToObj(writer ->
                CompletableFuture.supplyAsync(
                    () -> {
                      pause(period.toNanos() * writer / writers);
                      return repeat(append, period, time);
                    },
                    Thread::startVirtualThread))
            .toList();
    var others =
        CompletableFuture.supplyAsync(
            () -> repeat(elsewhere, BETWEEN_QUERIES, time), Thread::startVirtualThread);
    List<Long> queries = repeat(query, BETWEEN_QUERIES, time);
    List<Long> waits = running.stream().flatMap(it -> it.join().stream()).toList();
    terminal.println(
        String.format(
            Locale.ROOT,
            "%s: %.1f appends a second in %d versions, %s; a query on it: %s; on another: %s",
            round,
            waits.size() * 1e9 / (System.nanoTime() - start),
            versions.size(),
            summary(waits),
            summary(queries),
            summary(others.join())));
  }

  /** Returns each run's nanoseconds. Runs begin at least a period apart. */
  private static List<Long> repeat(Runnable work, Duration period, Duration time) {
    List<Long> waits = new ArrayList<>();
    for (long end = System.nanoTime() + time.toNanos(); System.nanoTime() - end < 0; ) {
      long start = System.nanoTime();
      work.run();
      waits.add(System.nanoTime() - start);
      pause(period.toNanos() - waits.getLast());
    }
    return waits;
  }

  private static void pause(long nanos) {
    try {
      Thread.sleep(Duration.ofNanos(nanos));
    } catch (InterruptedException e) {
      throw new IllegalStateException("interrupted", e);
    }
  }

  private static String summary(List<Long> nanos) {
    List<Long> sorted = nanos.stream().sorted().toList();
    return "median %d ms, p99 %d ms"
        .formatted(
            sorted.get(sorted.size() / 2) / 1_000_000,
            sorted.get(sorted.size() * 99 / 100) / 1_000_000);
  }

  private static String ask(SpinecutClient client, String name, String query) {
    return Specimen.text(client.query(QueryRequest.of(name, query).withReuse(false)).answer());
  }

  private Upload nextRows(String name, int count) {
    long first = rows.getAndAdd(count);
    byte[] text =
        LongStream.range(first, first + count)
            .mapToObj(
                id -> "{\"id\":" + id + ",\"v\":" + id * 7_919 % 1_000 + ",\"tag\":\"row\"}\n")
            .collect(Collectors.joining())
            .getBytes(UTF_8);
    return Upload.of(
        name, "jsonl", AppendsCommand.sized(new ByteArrayInputStream(text), text.length));
  }
}
