package io.spinecut.cli.command;

import io.spinecut.cli.launch.ClusterFile;
import io.spinecut.cli.launch.NodeGroup;
import io.spinecut.cli.output.Terminal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "Stop the nodes that 'up' or 'workers' started, and keep their data.",
    footer = {"  spinecut down", "  spinecut down --dir /data/trial"})
final class DownCommand extends BaseCommand {
  @Option(names = "--dir", paramLabel = "DIR", description = "Their folder. Default: ~/.spinecut.")
  @Nullable Path dir;

  DownCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    Path folder = ClusterFile.dir(dir, terminal);
    if (!NodeGroup.exists(folder)) {
      terminal.err().println("There is no cluster in " + folder + ".");
      return;
    }
    NodeGroup group = new NodeGroup(folder);
    try (var _ = group.lock()) {
      int stopped = group.stop();
      Files.writeString(ClusterFile.stoppedMark(folder), "");
      terminal.err().println("Stopped " + stopped + " nodes. The data stays in " + folder + ".");
    }
  }
}
