package io.spinecut.bench.catalog;

import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.launch.ClusterPlan;
import io.spinecut.cli.launch.TemporaryCluster;
import io.spinecut.cli.output.Terminal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description =
        "Time pins and records on five voter processes, then kill and pause their leader.",
    footer = "  spinecut bench catalog --faults 5 --pause 70")
public final class CatalogCommand extends BaseCommand {
  @Option(names = "--queries", description = "Timed, after as many untimed. Default: 3000.")
  int queries = 3_000;

  @Option(names = "--faults", description = "Kills, and as many pauses. Default: 5.")
  int faults = 5;

  @Option(names = "--pause", paramLabel = "SECONDS", description = "The last pause. Default: 2.")
  int pauseSeconds = 2;

  @Option(names = "--scratch", paramLabel = "DIR", description = "Where the cluster's files go.")
  Path scratch = TemporaryCluster.defaultParent();

  public CatalogCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    ClusterPlan plan = ClusterPlan.ofWorkers(3).withCoordinators(1).withoutWarmup();
    try (TemporaryCluster temporary = TemporaryCluster.start(scratch, plan);
        CatalogTrial trial = new CatalogTrial(temporary.cluster())) {
      trial.timeCalls(queries);
      trial.killLeaders(faults);
      trial.pauseLeaders(faults, Duration.ofSeconds(pauseSeconds));
      trial.killAll();
      int checked = trial.checkAnswers();
      trial.table().print(terminal);
      terminal.println("All " + checked + " answers were kept, and no woken leader was stale.");
    }
  }
}
