package io.spinecut.bench.load;

import io.spinecut.bench.analysts.Document;
import io.spinecut.bench.analysts.Question;
import io.spinecut.bench.analysts.Sets;
import io.spinecut.bench.analysts.Trial;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.output.Terminal;
import io.spinecut.client.Request;
import io.spinecut.client.Source;
import io.spinecut.client.SpinecutClient;
import io.spinecut.client.Upload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Stores the documents of one set, and times and checks each of their questions in turn. */
@Command(
    description = "Time analysts' questions on documents modelled on public dumps.",
    footer = {
      "",
      "Examples:",
      "  spinecut bench analysts --set 1 --spinecut ../release/spinecut",
      "  spinecut bench analysts --size 200MB --only crossref/look-up,hacker-news --queries"
    })
public final class AnalystsCommand extends BaseCommand {
  @Spec private CommandSpec command;

  @Option(names = "--set", paramLabel = "N", description = "1 to " + Sets.COUNT + ". Default: 1.")
  private int set = 1;

  @Option(
      names = "--size",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description = "Of each document. Default: 1GB.")
  private long size = 1_000_000_000;

  @Option(names = "--runs", paramLabel = "N", description = "After the first. Default: 7.")
  private int runs = 7;

  @Option(
      names = "--only",
      paramLabel = "NAME",
      split = ",",
      description = "Each is DOCUMENT or DOCUMENT/QUESTION. Default: all.")
  private List<String> only = new ArrayList<>();

  @Option(
      names = "--phases",
      paramLabel = "PHASE",
      split = ",",
      converter = Phase.Converter.class,
      description = Phase.DESCRIPTION)
  private List<Phase> phases = List.of(Phase.FIRST_HOUR);

  @Option(names = "--queries", description = "Print each query below its figures.")
  private boolean showQueries;

  @Mixin TestbedOptions cluster;

  public AnalystsCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    if (set < 1 || set > Sets.COUNT || size < 1 || runs < 1) {
      throw new ParameterException(
          command.commandLine(),
          "--set is 1 to " + Sets.COUNT + ", and --size and --runs are positive");
    }
    try (Testbed testbed = new Testbed(terminal, cluster)) {
      measure(testbed.client());
    }
  }

  private void measure(SpinecutClient client) throws IOException, InterruptedException {
    terminal.println("set " + set + ", " + ByteSize.format(size) + " a document");
    List<Trial> trials = new ArrayList<>();
    for (Document<?> document : Sets.documents(set, cluster.seed, size)) {
      if (isChosen(document.kind())) {
        trials.addAll(store(client, document));
      }
    }
    if (cluster.ingestOnly) {
      return;
    }
    while (client.call(new Request("GET", "status")).objects("nodes").stream()
        .anyMatch(node -> node.flag("warming"))) {
      Thread.sleep(200);
    }
    List<String> documents = trials.stream().map(Trial::document).distinct().toList();
    Settling.awaitGuesses(client, documents);
    for (Phase phase : EnumSet.copyOf(phases)) {
      if (phase == Phase.SETTLED) {
        Settling.run(client, documents, () -> askEach(client, trials), terminal);
        trials.forEach(Trial::forgetTimings);
      }
      for (int round = 0; round <= runs; round++) {
        askEach(client, trials);
      }
      terminal.println("\n" + phase);
      report(trials);
      if (phase == Phase.SETTLED
          && !trials.isEmpty()
          && Settling.isPossible(client, documents.getFirst())) {
        KeyedReport.print(client, trials, runs, terminal);
      }
    }
  }

  /** The questions take turns, as analysts' do, so that none runs on code compiled for it alone. */
  private static void askEach(SpinecutClient client, List<Trial> trials) throws IOException {
    for (Trial trial : trials) {
      trial.ask(client);
    }
  }

  private List<Trial> store(SpinecutClient client, Document<?> document) {
    String stored = "analysts-" + document.kind() + "-" + cluster.seed;
    var version =
        client.ingest(
            Upload.of(stored, document.notation().toString(), Source.of(document.open())));
    terminal
        .err()
        .println(stored + ": " + version.nodes() + " nodes, " + version.depth() + " deep");
    List<Trial> trials = new ArrayList<>();
    for (Question question : document.questions(0)) {
      String name = document.kind() + "/" + question.name();
      if (isChosen(name)) {
        trials.add(new Trial(name, stored, version.json().count("sourceBytes"), question));
      }
    }
    return trials;
  }

  /** A document is chosen along with any of its questions, and they with it. */
  private boolean isChosen(String name) {
    return only.isEmpty()
        || only.stream()
            .anyMatch(o -> (name + "/").startsWith(o + "/") || o.startsWith(name + "/"));
  }

  private void report(List<Trial> trials) throws IOException {
    terminal.println(Trial.HEADING);
    for (Trial trial : trials) {
      terminal.println(trial.row() + (showQueries ? "\n" + trial.query().indent(4) : ""));
    }
    terminal.println(
        summary(trials)
            + ". Without joins: "
            + summary(trials.stream().filter(trial -> !trial.isJoin()).toList()));
  }

  private static String summary(List<Trial> trials) {
    double[] costs =
        trials.stream()
            .filter(Trial::isAnswered)
            .mapToDouble(Trial::taskMillisPerGigabyte)
            .toArray();
    return String.format(
        Locale.ROOT,
        "%d right, %d refused, %d read a projection; task ms a GB: mean %.1f, geometric mean %.1f",
        costs.length,
        trials.size() - costs.length,
        trials.stream().filter(Trial::isProjected).count(),
        Arrays.stream(costs).average().orElse(Double.NaN),
        Math.exp(Arrays.stream(costs).map(Math::log).average().orElse(Double.NaN)));
  }
}
