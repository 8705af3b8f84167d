package io.spinecut.cli.command;

import io.spinecut.cli.launch.ClusterFile;
import io.spinecut.cli.launch.ClusterPlan;
import io.spinecut.cli.launch.LocalCluster;
import io.spinecut.cli.output.Terminal;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "Start a cluster on this host, or restart those of its nodes that are down.",
    footer = {"  spinecut up", "  spinecut up --dir /data/trial --workers 16 --port 8400"})
final class UpCommand extends BaseCommand {
  @Option(names = "--dir", paramLabel = "DIR", description = "Its folder. Default: ~/.spinecut.")
  @Nullable Path dir;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Have at least N workers. Default: 4 in a new cluster.")
  @Nullable Integer workers;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "A new cluster's first API port; 0 is any. Default: 7400 if it is free.")
  @Nullable Integer port;

  @Option(
      names = "--coordinators",
      paramLabel = "N",
      description = "Serve the API from N nodes of their own, not from the catalog nodes.")
  int coordinators;

  @Option(names = "--no-warmup", description = "Start sooner, and answer the first queries slower.")
  boolean noWarmup;

  @Mixin SizingOptions sizing;

  UpCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    var plan = new ClusterPlan(workers, coordinators, port, sizing.sizing(), true, !noWarmup);
    var cluster = new LocalCluster(ClusterFile.dir(dir, terminal), plan);
    int started = cluster.up().size();
    terminal
        .err()
        .printf(
            """
            Started %d of %d nodes. %s has the token.
            Each node counts as a machine of its own, so all copies of the data are on this host.
            """,
            started, cluster.group().nodes().size(), ClusterFile.in(cluster.group().dir()));
    terminal.println(
        cluster.clientSettings().urls().stream()
            .map(URI::toString)
            .collect(Collectors.joining(",")));
  }
}
