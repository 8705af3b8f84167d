package io.spinecut.bench.load;

import io.spinecut.cli.command.SizingOptions;
import io.spinecut.cli.launch.ClusterPlan;
import io.spinecut.cli.launch.TemporaryCluster;
import io.spinecut.cli.option.UsageException;
import io.spinecut.client.Parts;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which cluster a benchmark runs on. Mix this into a command, and open a {@link Testbed}. */
public final class TestbedOptions {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "Use the cluster that 'up' started in DIR. Default: SPINECUT_URL's, else a new one.")
  @Nullable Path dir;

  @Option(names = "--workers", paramLabel = "N", description = "In a new cluster. Default: 4.")
  int workers = ClusterPlan.DEFAULT_WORKERS;

  @Option(
      names = "--coordinators",
      paramLabel = "N",
      description = "In a new cluster, apart from the catalog nodes. Default: 0.")
  int coordinators;

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      description = "Where a new cluster lives until the end. Default: $TMPDIR.")
  Path scratch = TemporaryCluster.defaultParent();

  @Option(
      names = "--spinecut",
      paramLabel = "COMMAND",
      description = "Start the nodes with this command, of another checkout or release.")
  @Nullable Path otherBuild;

  @Mixin SizingOptions sizing;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description =
          "Of documents and arrivals. Default: fresh. Documents already stored aren't sent again.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(
      names = "--ingest-only",
      description = "Store the documents and stop. Measure later with the same seed and sizes.")
  boolean ingestOnly;

  @Option(
      names = "--document",
      paramLabel = "N",
      split = ",",
      description = "With --ingest-only or --await: only these of the run's documents, from 1.")
  List<Integer> documents = List.of();

  @Option(
      names = "--parts",
      paramLabel = "N",
      description =
          "N machines store each document together, and share the answers to a deep plain one.")
  int parts = 1;

  @Option(
      names = "--part",
      paramLabel = "K",
      description = "With --ingest-only: which of them this is, from 1.")
  int part = 1;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "By which a machine sends a realistic document, or a part. Default: 4.")
  int connections = 4;

  @Option(
      names = "--await",
      description = "Store nothing: work out the answers, then wait for others to store it all.")
  boolean await;

  @Option(
      names = "--answers",
      paramLabel = "DIR",
      description = "Keep the expected answers there, for later runs of this seed.")
  @Nullable Path answers;

  @Option(
      names = "--skip",
      paramLabel = "N",
      description = "Leave out each class's first N texts, which an earlier run has asked.")
  int skip;

  @Option(names = "--keep", description = "Leave the documents that this run stores.")
  boolean keep;

  /** Those of a run's documents that {@code --document} names. */
  <T> List<T> chosen(List<T> all) {
    if (documents.stream().anyMatch(number -> number < 1 || number > all.size())) {
      throw new UsageException("--document is 1 to " + all.size());
    }
    return documents.isEmpty()
        ? all
        : documents.stream().map(number -> all.get(number - 1)).toList();
  }

  void check() {
    if (!documents.isEmpty() && !ingestOnly && !await) {
      throw new UsageException("--document needs --ingest-only or --await");
    }
    if (part < 1
        || part > parts
        || parts > Parts.MAX_UPLOADERS
        || connections < 1
        || connections > Parts.MAX_CONNECTIONS) {
      throw new UsageException(
          "--part is 1 to --parts, which is at most %d, and --connections is 1 to %d"
              .formatted(Parts.MAX_UPLOADERS, Parts.MAX_CONNECTIONS));
    }
    if (parts > 1 && !ingestOnly && !await) {
      throw new UsageException("--parts needs --ingest-only or --await");
    }
  }
}
