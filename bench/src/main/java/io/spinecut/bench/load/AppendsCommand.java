package io.spinecut.bench.load;

import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.client.DocumentVersion;
import io.spinecut.client.QueryRequest;
import io.spinecut.client.QueryResult;
import io.spinecut.client.Source;
import io.spinecut.client.SpinecutClient;
import io.spinecut.client.Upload;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code spinecut bench appends}. */
@Command(
    description = "Time appends, and then queries beside those on one ingest of the same text.",
    footer = {"  spinecut bench appends --first 1GB --each 1MB --appends 1000"})
public final class AppendsCommand extends BaseCommand {
  private static final int QUERY_RUNS = 41;
  private static final List<String> ON_RECORDS =
      List.of(
          "sum(//score[. > 100])",
          "count(//text[contains(., 'gamoge')])",
          "max(//score/count(ancestor::*))");
  private static final List<String> ON_CHAINS =
      List.of("count(//*[@w > 100])", "count(//a//b)", "max(//*/sum(ancestor::*/@w))");

  /** What is appended, and where. */
  private enum Way {
    LINES(Shape.RECORDS, Notation.JSONL),
    ROOT(Shape.THREADS, Notation.XML),
    TIP(Shape.CHAIN, Notation.XML),
    ANYWHERE(Shape.THREADS, Notation.XML);

    private final Shape shape;
    private final Notation notation;

    Way(Shape shape, Notation notation) {
      this.shape = shape;
      this.notation = notation;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Option(
      names = "--first",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description = "Of the first version. Default: 100MB.")
  private long firstBytes = 100_000_000;

  @Option(
      names = "--each",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description = "Of each append. Default: 1MB.")
  private long eachBytes = 1_000_000;

  @Option(names = "--appends", paramLabel = "N", description = "Default: 100.")
  private int appends = 100;

  @Option(
      names = "--ways",
      paramLabel = "NAME",
      split = ",",
      description = "Of ${COMPLETION-CANDIDATES}. Default: all.")
  private List<Way> ways = List.of(Way.values());

  @Option(
      names = "--pause",
      paramLabel = "SECONDS",
      description = "Then wait so long for compaction, and time the queries again. Default: 30.")
  private int pauseSeconds = 30;

  @Mixin private TestbedOptions cluster = new TestbedOptions();

  public AppendsCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    if (appends < 1) {
      throw new UsageException("--appends is at least 1");
    }
    try (Testbed testbed = new Testbed(terminal, cluster)) {
      SpinecutClient client = testbed.client();
      for (Way way : ways) {
        String grown = "grown-" + way + "-" + testbed.seed();
        DocumentVersion last = grow(client, grown, way, new SplittableRandom(testbed.seed()));
        DocumentVersion whole =
            client.ingest(
                Upload.of(
                    grown + "-whole",
                    way.notation.toString(),
                    sized(client.export(grown, null), last.json().count("sourceBytes"))));
        terminal.println(
            "  %d chunks, and %d in one ingest".formatted(last.chunks(), whole.chunks()));
        List<String> both = List.of(grown, whole.document());
        compareAll(client, way, both);
        if (pauseSeconds > 0) {
          Thread.sleep(Duration.ofSeconds(pauseSeconds));
          terminal.println("  after a pause:");
          compareAll(client, way, both);
        }
        client.remove(whole.document());
        if (!cluster.keep) {
          client.remove(grown);
        }
      }
      terminal.println("every answer was the same on both");
    }
  }

  private DocumentVersion grow(SpinecutClient client, String name, Way way, RandomGenerator random)
      throws IOException {
    String format = way.notation.toString();
    DocumentVersion last =
        client.ingest(
            Upload.of(name, format, sized(text(way, firstBytes, random).open(), firstBytes)));
    double[] millis = new double[appends];
    for (int append = 0; append < appends; append++) {
      byte[] added = text(way, eachBytes, random).toBytes();
      Upload upload = Upload.of(name, format, sized(new ByteArrayInputStream(added), added.length));
      upload = way.notation == Notation.XML ? upload.droppingRootAttributes() : upload;
      long start = System.nanoTime();
      last =
          client.ingest(
              switch (way) {
                case LINES, ROOT -> upload.appending();
                case TIP -> upload.appendingUnder("//*[not(*)]");
                case ANYWHERE ->
                    upload.appendingUnder(
                        "(//post)[" + (1 + random.nextLong(1 + last.nodes() / 20)) + "]");
              });
      millis[append] = (System.nanoTime() - start) / 1e6;
    }
    double first = millis[0];
    Arrays.sort(millis);
    terminal.println(
        String.format(
            Locale.ROOT,
            "%s: the first append %.0f ms, the median %.0f, p99 %.0f, the longest %.0f",
            way,
            first,
            millis[appends / 2],
            millis[appends * 99 / 100],
            millis[appends - 1]));
    return last;
  }

  private void compareAll(SpinecutClient client, Way way, List<String> documents)
      throws IOException {
    for (String query : way == Way.TIP ? ON_CHAINS : ON_RECORDS) {
      compare(client, query, documents);
    }
  }

  /** Asks both documents in turn. */
  private void compare(SpinecutClient client, String query, List<String> documents)
      throws IOException {
    double[][] millis = new double[2][QUERY_RUNS];
    Set<String> answers = new HashSet<>();
    for (int run = 0; run < 2 * QUERY_RUNS; run++) {
      long start = System.nanoTime();
      QueryResult result =
          client.query(QueryRequest.of(documents.get(run % 2), query).withReuse(false));
      millis[run % 2][run / 2] = (System.nanoTime() - start) / 1e6;
      answers.add(Specimen.text(result.answer()));
    }
    if (answers.size() > 1) {
      throw new SpinecutException(
          SpinecutException.Kind.INTERNAL, Specimen.WRONG_ANSWER, query + " gave " + answers);
    }
    Arrays.stream(millis).forEach(Arrays::sort);
    double grown = millis[0][QUERY_RUNS / 2];
    double whole = millis[1][QUERY_RUNS / 2];
    terminal.println(
        String.format(Locale.ROOT, "  %-40s %8.1f ms, %.2f times", query, grown, grown / whole));
  }

  private static SyntheticDocument text(Way way, long bytes, RandomGenerator random) {
    return SyntheticDocument.ofSize(
        way.shape, way.notation, bytes, SyntheticDocument.NATURAL_DEPTH, random.nextInt(1 << 30));
  }

  static Source sized(InputStream text, long bytes) {
    return new Source() {
      @Override
      public InputStream open(long offset) {
        return text;
      }

      @Override
      public boolean repeatable() {
        return false;
      }

      @Override
      public OptionalLong size() {
        return OptionalLong.of(bytes);
      }
    };
  }
}
