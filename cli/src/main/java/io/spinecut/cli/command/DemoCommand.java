package io.spinecut.cli.command;

import io.spinecut.cli.launch.ClusterPlan;
import io.spinecut.cli.launch.TemporaryCluster;
import io.spinecut.cli.option.ByteSize;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.client.SpinecutClient;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.Form;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "Start a cluster, query a deep and a balanced document, check the answers, stop.",
    footer = {"  spinecut demo", "  spinecut demo --size 2GB --workers 8"})
final class DemoCommand extends BaseCommand {
  private static final int RUNS = 7;

  @Option(
      names = "--size",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description = "Of each document. Default: 200MB.")
  long bytes = 200_000_000;

  @Option(names = "--workers", paramLabel = "N", description = "Default: 4.")
  int workers = ClusterPlan.DEFAULT_WORKERS;

  DemoCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    ClusterPlan plan = ClusterPlan.ofWorkers(workers);
    terminal.err().println("Starting 5 catalog nodes and " + workers + " workers...");
    try (var temporary = TemporaryCluster.start(TemporaryCluster.defaultParent(), plan)) {
      SpinecutClient client = temporary.cluster().client();
      Specimen deep = ingest(client, Shape.CATERPILLAR);
      Specimen balanced = ingest(client, Shape.BALANCED);
      var table = new TextTable("", "deep answer", "ms", "balanced answer", "ms", "query");
      for (Form kind : deep.workload().mix().keySet()) {
        CheckedQuery shown = deep.workload().query(kind, 0);
        double[] deepMillis = new double[RUNS];
        double[] balancedMillis = new double[RUNS];
        // They take turns, so that neither alone meets the cluster while it is still compiling.
        for (int variant = 0; variant < RUNS; variant++) {
          deepMillis[variant] = millis(client, deep, kind, variant);
          balancedMillis[variant] = millis(client, balanced, kind, variant);
        }
        table.row(
            kind,
            shown.expected(),
            median(deepMillis),
            balanced.workload().query(kind, 0).expected(),
            median(balancedMillis),
            abridged(shown.text()));
      }
      terminal.println("");
      table.print(terminal);
      terminal.println(
          "\nEvery answer equals a sequential evaluator's. A time is the median of "
              + RUNS
              + " variants of the query.");
    }
  }

  private Specimen ingest(SpinecutClient client, Shape shape) throws IOException {
    long seed = ThreadLocalRandom.current().nextInt(1_000_000);
    var document = SyntheticDocument.ofSize(shape, Notation.XML, bytes, 0, seed);
    Specimen specimen = new Specimen(shape.toString(), document);
    Specimen.Ingest ingest = specimen.ingest(client);
    terminal.println(
        String.format(
            Locale.ROOT,
            "%s (seed %d): %s, %,d nodes, %,d levels deep, saved in %.1f s",
            shape,
            seed,
            ByteSize.format(ingest.bytes()),
            ingest.version().nodes(),
            ingest.version().depth(),
            ingest.seconds()));
    return specimen;
  }

  private static double millis(SpinecutClient client, Specimen specimen, Form kind, int variant) {
    return specimen.ask(client, specimen.workload().query(kind, variant)).millis();
  }

  private static long median(double[] millis) {
    Arrays.sort(millis);
    return Math.round(millis[RUNS / 2]);
  }

  private static String abridged(String query) {
    String line = query.replaceAll("\\s+", " ");
    return line.length() <= 60 ? line : line.substring(0, 57) + "...";
  }
}
