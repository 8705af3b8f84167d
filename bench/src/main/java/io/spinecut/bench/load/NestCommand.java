package io.spinecut.bench.load;

import io.spinecut.bench.engine.RunsOption;
import io.spinecut.bench.nest.FlatRows;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.launch.NodeProcess;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.client.NestRequest;
import io.spinecut.client.Round;
import io.spinecut.client.Source;
import io.spinecut.client.SpinecutClient;
import io.spinecut.client.Upload;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spinecut bench nest}. */
@Command(
    description = "Time the nesting of shuffled rows into trees of several shapes, and check them.",
    footer = {
      "  spinecut bench nest --rows 300000000 --workers 16 --worker-heap 256MiB",
      "  spinecut bench nest --shapes chain --fault kill-worker"
    })
public final class NestCommand extends BaseCommand {
  private static final long MOST_ROWS = 2_000_000_000;

  /** How the rows hang together. */
  private enum Shape {
    CHAIN(1),
    BUSHY(4),
    STAR(MOST_ROWS);

    private final long arity;

    Shape(long arity) {
      this.arity = arity;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Option(
      names = "--rows",
      paramLabel = "N",
      description = "Each takes 50 bytes. Default: 5000000.")
  private long rows = 5_000_000;

  @Option(names = "--text", paramLabel = "BYTES", description = "More in each row. Default: 0.")
  private int textBytes;

  @Option(names = "--xml", description = "Write the rows as XML, and not as JSON Lines.")
  private boolean isXml;

  @Option(
      names = "--shapes",
      paramLabel = "NAME",
      split = ",",
      description = "Of ${COMPLETION-CANDIDATES}. Default: all.")
  private List<Shape> shapes = List.of(Shape.values());

  @Option(
      names = "--fault",
      paramLabel = "FAULT",
      description = "Nest each once more, with one of ${COMPLETION-CANDIDATES} while it is ranked.")
  private @Nullable Fault fault;

  @Mixin private RunsOption runs = new RunsOption(2);

  @Mixin private TestbedOptions cluster = new TestbedOptions();

  public NestCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    if (rows < 2 || rows > MOST_ROWS || textBytes < 0 || textBytes > 10_000) {
      throw new UsageException("--rows is 2 to " + MOST_ROWS + ", and --text is 0 to 10000");
    }
    try (Testbed testbed = new Testbed(terminal, cluster)) {
      for (Shape shape : shapes) {
        measure(testbed, shape);
      }
      terminal.println(testbed.ingestOnly() ? "the rows are stored" : "every tree was right");
    }
  }

  private void measure(Testbed testbed, Shape shape) throws IOException, InterruptedException {
    var flat = new FlatRows(rows, shape.arity, textBytes, isXml, testbed.seed());
    String format = isXml ? "xml" : "jsonl";
    String name =
        "bench-rows-%s-%s-%d-%d-%d".formatted(shape, format, rows, textBytes, testbed.seed());
    SpinecutClient client = testbed.client();
    boolean stores = client.documents().stream().noneMatch(it -> it.document().equals(name));
    if (stores) {
      terminal.err().println("Storing " + name + "...");
      client.ingest(Upload.of(name, format, Source.of(flat.open())));
    }
    if (testbed.ingestOnly()) {
      return;
    }
    Map<String, String> checks = flat.checks();
    for (int run = 0; run < runs.count(); run++) {
      terminal.println("%-6s%s".formatted(shape, nest(testbed, name, checks, _ -> {})));
    }
    if (fault != null) {
      terminal.println(
          "%-6s%s, with %s".formatted(shape, nestWith(fault, testbed, name, checks), fault));
    }
    if (stores && !cluster.keep) {
      client.remove(name);
    }
  }

  private String nestWith(Fault injected, Testbed testbed, String name, Map<String, String> checks)
      throws IOException, InterruptedException {
    NodeProcess victim = injected.victim(testbed.processes(), new SplittableRandom(testbed.seed()));
    CompletableFuture<Boolean> ranking = new CompletableFuture<>();
    Consumer<Round> watcher =
        round -> {
          if (round.stage().equals("ranking")) {
            ranking.complete(true);
          }
        };
    var nested =
        CompletableFuture.supplyAsync(
            () -> nest(testbed, name, checks, watcher), Thread::startVirtualThread);
    var _ = CompletableFuture.anyOf(ranking, nested).join();
    if (!ranking.isDone()) {
      throw new UsageException("the rows were ranked too soon for a fault; give more");
    }
    injected.inject(victim);
    try {
      return nested.join();
    } finally {
      injected.undo(testbed, victim);
    }
  }

  /** Gives the wait, and about how many seconds each stage took. */
  private String nest(
      Testbed testbed, String name, Map<String, String> checks, Consumer<Round> watcher) {
    SpinecutClient client = testbed.client();
    String tree = name + "-nested";
    NestRequest request =
        isXml
            ? NestRequest.of(name, tree, "/rows/row", "@id", "@up")
            : NestRequest.of(name, tree, "/json/_", "id", "up");
    Map<String, Integer> stages = new LinkedHashMap<>();
    long start = System.nanoTime();
    client.nest(request, watcher.andThen(round -> stages.merge(round.stage(), 1, Integer::sum)));
    double seconds = (System.nanoTime() - start) / 1e9;
    checks.forEach((query, expected) -> {
      String answer = client.query(tree, query).scalar();
      if (!expected.equals(answer)) {
        throw new SpinecutException(
            SpinecutException.Kind.INTERNAL,
            Specimen.WRONG_ANSWER,
            "%s gave %s, not %s".formatted(query, answer, expected));
      }
    });
    client.remove(tree);
    return String.format(
        Locale.ROOT,
        "%8.1f s %,10.0f rows/s a core  %s",
        seconds,
        rows / seconds / testbed.cores(),
        stages);
  }
}
