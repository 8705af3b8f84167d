package io.spinecut.bench.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.model.Answer;
import io.spinecut.tree.TileLimits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spinecut bench text}. */
@Command(
    description =
        "Time the same searches on plain prose, on markup and on another script, on one core. Each"
            + " answer is compared with that of a copy which has no index.",
    footer = "  spinecut bench text --kinds plain,some_children --uses word,phrase")
public final class TextCommand extends BaseCommand {
  /** In a query, %s stands for the words. */
  private enum Use {
    ABSENT("contains(text, '%s')", "zeppelin"),
    WORD("contains(text, '%s')", "evidence"),
    SHORT_WORD("contains(text, '%s')", "the"),
    LOWER_CASE("contains(lower-case(text), '%s')", "evidence"),
    ANY_CASE("matches(text, '%s', 'i')", "evidence|university"),
    PHRASE("contains(text, '%s')", "public evidence"),
    TOKEN("tokenize(text, '[ ,]+') = '%s'", "evidence"),
    PREFIX("starts-with(text, '%s')", "thanks"),
    EQUAL("text = '%s'", "thanks"),
    NO_WORD("matches(text, '%s')", "[0-9]{5}");

    private final String test;
    private final String words;

    Use(String test, String words) {
      this.test = test;
      this.words = words;
    }

    String on(ProseKind kind) {
      return "count(/posts/post[" + test.formatted(kind.spell(words)) + "])";
    }
  }

  private record Subject(ProseKind kind, LocalDocument document, Map<Use, String> answers) {}

  @Option(names = "--megabytes", paramLabel = "N", description = "Of each kind. Default: 64.")
  private int megabytes = 64;

  @Option(
      names = "--kinds",
      paramLabel = "KIND",
      split = ",",
      description = "Of ${COMPLETION-CANDIDATES}.")
  private List<ProseKind> kinds = List.of(ProseKind.values());

  @Option(
      names = "--uses",
      paramLabel = "USE",
      split = ",",
      description = "Of ${COMPLETION-CANDIDATES}.")
  private List<Use> uses = List.of(Use.values());

  @Option(
      names = "--millis",
      paramLabel = "N",
      description = "Of CPU a query, in each run. Default: 100.")
  private int millis = 100;

  @Mixin private RunsOption runs = new RunsOption(5);
  @Mixin private SeedOption seed = new SeedOption();

  public TextCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    if (megabytes < 1 || megabytes > 500) {
      throw new UsageException("--megabytes is 1 to 500");
    }
    List<Subject> subjects = new ArrayList<>();
    try {
      for (ProseKind kind : kinds) {
        subjects.add(ingest(kind));
      }
      double[][] least = new double[uses.size()][kinds.size()];
      Arrays.stream(least).forEach(row -> Arrays.fill(row, Double.POSITIVE_INFINITY));
      // The queries take turns, so that the code is compiled for all, as on a worker.
      for (int run = 0; run < runs.count(); run++) {
        for (int use = 0; use < uses.size(); use++) {
          for (int kind = 0; kind < kinds.size(); kind++) {
            least[use][kind] = Math.min(least[use][kind], time(uses.get(use), subjects.get(kind)));
          }
        }
      }
      terminal.println("Least task ms a GB.");
      terminal.println(" ".repeat(12) + kinds.stream().map("%14s"::formatted).collect(joining()));
      print(
          "stored %",
          subjects.stream()
              .map(it -> it.document.manifest())
              .mapToDouble(it -> 100.0 * it.storedBytes() / it.sourceBytes()));
      for (int use = 0; use < uses.size(); use++) {
        print(uses.get(use).name().toLowerCase(Locale.ROOT), Arrays.stream(least[use]));
      }
    } finally {
      subjects.forEach(it -> it.document.close());
    }
  }

  private Subject ingest(ProseKind kind) throws IOException {
    byte[] source = generate(kind);
    IngestOptions options = IngestOptions.of(Format.XML);
    Map<Use, String> answers = new EnumMap<>(Use.class);
    try (LocalDocument plain =
        LocalIngest.inMemory(source, options.withTiles(TileLimits.DEFAULT.withoutAlphabets()))) {
      OneCore core = new OneCore(plain);
      uses.forEach(use -> core.run(use.on(kind), answer -> answers.put(use, text(answer))));
    }
    return new Subject(
        kind, LocalIngest.onDisk(new ByteArrayInputStream(source), options), answers);
  }

  private byte[] generate(ProseKind kind) {
    var random = new SplittableRandom(seed.value());
    StringBuilder text = new StringBuilder("<posts>");
    for (int id = 0; text.length() < megabytes * 1_000_000; id++) {
      text.append("<post id='").append(id).append("'><score>").append(random.nextInt(100));
      kind.draw(random, text.append("</score><text>"));
      text.append("</text></post>\n");
    }
    return text.append("</posts>").toString().getBytes(UTF_8);
  }

  private double time(Use use, Subject subject) {
    OneCore core = new OneCore(subject.document);
    String query = use.on(subject.kind);
    double least = Double.POSITIVE_INFINITY;
    for (double spent = 0; spent <= millis; ) {
      OneCore.Run run =
          core.run(
              query,
              answer -> {
                if (!text(answer).equals(subject.answers.get(use))) {
                  throw new IllegalStateException(
                      query + " gave " + text(answer) + " with an index");
                }
              });
      least = Math.min(least, run.taskMillis());
      spent += run.millis();
    }
    return least * 1e9 / subject.document.manifest().sourceBytes();
  }

  private static String text(Answer answer) {
    return ((Answer.Scalar) answer).value().text();
  }

  private void print(String name, DoubleStream figures) throws IOException {
    terminal.println(
        "%-12s".formatted(name)
            + figures.mapToObj(it -> String.format(Locale.ROOT, "%14.1f", it)).collect(joining()));
  }
}
