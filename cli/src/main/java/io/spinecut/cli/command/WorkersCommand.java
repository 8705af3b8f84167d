package io.spinecut.cli.command;

import io.spinecut.cli.launch.NodeGroup;
import io.spinecut.cli.launch.NodeProcess;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cluster.node.NodeConfig;
import io.spinecut.cluster.node.NodeConfig.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = {
      "Start many workers on this host, or restart those that are down.",
      "They take their settings from one worker's file. They are named ID-1, ID-2 and so on, "
          + "live under its 'dir', and listen from its 'port' up. 'down --dir' stops them."
    },
    footer = "  spinecut workers --config worker.properties --count 32")
final class WorkersCommand extends BaseCommand {
  /** Long enough for a node to end if its port is taken or a certificate is missing. */
  private static final int SETTLE_MILLIS = 2_000;

  @Option(names = "--config", required = true, paramLabel = "FILE", description = "Their settings.")
  Path file;

  @Option(names = "--count", required = true, paramLabel = "N", description = "How many.")
  int count;

  @Mixin SizingOptions sizing;

  WorkersCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    NodeConfig template = NodeConfig.load(file);
    if (template.role() != Role.WORKER || count < 1) {
      throw new UsageException("the file needs 'role = worker', and --count is at least 1");
    }
    if (!NodeGroup.exists(template.dir()) && Files.exists(template.dir().resolve("data"))) {
      throw new UsageException(
          template.dir() + " is the folder of a single worker; give these workers another 'dir'");
    }
    NodeGroup group = new NodeGroup(template.dir());
    try (var _ = group.lock()) {
      List<NodeProcess> workers = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        Map<String, String> settings = new HashMap<>(template.values());
        settings.put("secrets", template.secrets().toString());
        settings.put("port", Integer.toString(template.port() == 0 ? 0 : template.port() + i));
        workers.add(group.define(template.id() + "-" + (i + 1), settings));
      }
      int started = group.start(workers, sizing.sizing(), true).size();
      Thread.sleep(started == 0 ? 0 : SETTLE_MILLIS);
      NodeGroup.requireRunning(workers);
      terminal
          .err()
          .printf("Started %d of %d workers. 'spinecut status' shows them join.%n", started, count);
    }
  }
}
