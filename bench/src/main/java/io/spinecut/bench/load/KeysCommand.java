package io.spinecut.bench.load;

import io.spinecut.bench.engine.RunsOption;
import io.spinecut.bench.keys.Forum;
import io.spinecut.bench.keys.Question;
import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.launch.NodeProcess;
import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.client.JsonObject;
import io.spinecut.client.QueryRequest;
import io.spinecut.client.QueryResult;
import io.spinecut.client.Source;
import io.spinecut.client.SpinecutClient;
import io.spinecut.client.Upload;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spinecut bench keys}. */
@Command(
    description = "Time distinct counts, groups, medians and a join on a forum with many keys.",
    footer = {
      "  spinecut bench keys --posts 100000000 --text 100 --workers 16 --worker-heap 256MiB",
      "  spinecut bench keys --questions daily-users --fault pause-worker"
    })
public final class KeysCommand extends BaseCommand {
  @Option(
      names = "--posts",
      paramLabel = "N",
      description = "Nearly each has an ID of its own, and takes 100 bytes. Default: 5000000.")
  private int posts = 5_000_000;

  @Option(names = "--text", paramLabel = "BYTES", description = "More in each post. Default: 0.")
  private int textBytes;

  @Option(
      names = "--questions",
      paramLabel = "NAME",
      split = ",",
      description = "Of ${COMPLETION-CANDIDATES}. Default: all.")
  private List<Question> questions = List.of(Question.values());

  @Option(
      names = "--fault",
      paramLabel = "FAULT",
      description =
          "Ask each once more, with kill-worker or pause-worker as its second round starts.")
  private @Nullable Fault fault;

  @Mixin private RunsOption runs = new RunsOption(2);

  @Mixin private TestbedOptions cluster = new TestbedOptions();

  private int asked;

  public KeysCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    if (posts < 1_000 || posts > 1_000_000_000 || textBytes < 0 || textBytes > 10_000) {
      throw new UsageException("--posts is 1000 to 1000000000, and --text is 0 to 10000");
    }
    try (Testbed testbed = new Testbed(terminal, cluster)) {
      Forum forum = new Forum(posts, textBytes, testbed.seed());
      SpinecutClient client = testbed.client();
      boolean stores =
          client.documents().stream().noneMatch(it -> it.document().equals(forum.name()));
      if (stores) {
        terminal.err().println("Storing " + forum.name() + "...");
        client.ingest(Upload.of(forum.name(), "xml", Source.of(forum.open())));
      }
      long bytes = client.describe(forum.name(), null).json().count("sourceBytes");
      terminal.println("%d posts in %s.".formatted(posts, ByteSize.format(bytes)));
      if (!testbed.ingestOnly()) {
        for (Question question : questions) {
          measure(testbed, forum, question);
        }
        terminal.println("every answer was right");
      }
      if (stores && !cluster.keep && !testbed.ingestOnly()) {
        client.remove(forum.name());
      }
    }
  }

  private void measure(Testbed testbed, Forum forum, Question question)
      throws IOException, InterruptedException {
    String expected = question.answer(forum);
    List<JsonObject> timeline = List.of();
    for (int run = 0; run < runs.count(); run++) {
      Reply reply = ask(testbed, forum, question, expected, "");
      terminal.println(reply.line);
      timeline = reply.timeline;
    }
    if (fault != null && timeline.size() > 1) {
      NodeProcess victim = fault.victim(testbed.processes(), new SplittableRandom(forum.seed()));
      Duration delay = Duration.ofMillis(Math.round(millis(timeline.get(1), "startMillis") * 1.1));
      var answered =
          CompletableFuture.supplyAsync(
              () -> ask(testbed, forum, question, expected, " with " + fault),
              Thread::startVirtualThread);
      Thread.sleep(delay);
      fault.inject(victim);
      try {
        terminal.println(answered.join().line);
      } finally {
        fault.undo(testbed, victim);
      }
    }
  }

  /** The line has the wait, and each superstep's number and time. One comes twice after a loss. */
  private record Reply(String line, List<JsonObject> timeline) {}

  private Reply ask(Testbed testbed, Forum forum, Question question, String expected, String note) {
    String text = question.text + " (: " + ++asked + " :)";
    // This measures the exchange. An earlier release has no projections, nor a way to forbid them.
    QueryRequest request =
        QueryRequest.of(forum.name(), text)
            .withLimit(1_000)
            .withReuse(false)
            .withProjections(!Settling.isPossible(testbed.client(), forum.name()));
    long start = System.nanoTime();
    QueryResult result = testbed.client().query(request);
    long waited = (System.nanoTime() - start) / 1_000_000;
    String answer = Specimen.text(result.answer());
    if (!answer.equals(expected)) {
      throw new SpinecutException(
          SpinecutException.Kind.INTERNAL,
          Specimen.WRONG_ANSWER,
          "%s gave %s, not %s".formatted(text, answer, expected));
    }
    List<JsonObject> timeline = result.json().object("stats").objects("timeline");
    String line =
        String.format(
            Locale.ROOT,
            "%-42s %7d ms %7.0f task ms %5d retried  %s",
            question + note,
            waited,
            timeline.stream().mapToDouble(it -> millis(it, "taskMillis")).sum(),
            result.stats().retriedTasks(),
            timeline.stream()
                .map(it -> it.number("superstep") + ":" + Math.round(millis(it, "millis")))
                .collect(Collectors.joining(" ")));
    return new Reply(line, timeline);
  }

  private static double millis(JsonObject superstep, String name) {
    return Double.parseDouble(superstep.get(name).toString());
  }
}
