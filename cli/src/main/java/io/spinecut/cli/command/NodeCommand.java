package io.spinecut.cli.command;

import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cluster.node.Node;
import io.spinecut.cluster.node.NodeConfig;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "Run one node in the foreground.",
    footer = {
      "  spinecut node --config /etc/spinecut/c1.properties --bootstrap",
      "  spinecut node --config /etc/spinecut/c1.properties"
    })
final class NodeCommand extends BaseCommand {
  @Option(names = "--config", required = true, paramLabel = "FILE", description = "Its settings.")
  Path file;

  @Option(
      names = "--bootstrap",
      description = "Only prepare the folder of one of a new cluster's five catalog nodes.")
  boolean bootstrap;

  NodeCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() {
    NodeConfig config = NodeConfig.load(file);
    if (!bootstrap) {
      Node.run(config);
    } else if (config.role() == NodeConfig.Role.CATALOG) {
      Node.bootstrap(config);
    } else {
      throw new UsageException("only a catalog node is bootstrapped");
    }
  }
}
