package io.spinecut.cli.command;

import io.spinecut.cli.output.Terminal;
import io.spinecut.cluster.security.ClusterSecrets;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Make a new cluster's certificates, and print its first admin token.",
    footer = "  spinecut init secrets --host c1.example.org --host c2.example.org")
final class InitCommand extends BaseCommand {
  @Parameters(paramLabel = "DIR", description = "The folder to write them to.")
  Path dir;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      split = ",",
      description = "A name or address by which clients reach a coordinator. Repeatable.")
  List<String> hosts = new ArrayList<>();

  @Option(names = "--renew", description = "Issue new certificates from the authority in DIR.")
  boolean renew;

  InitCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    if (renew) {
      ClusterSecrets.renew(dir, hosts);
    } else {
      terminal.println(ClusterSecrets.create(dir, hosts));
    }
    terminal
        .err()
        .printf(
            "Wrote %s. Keep %s and %s off the nodes; give %s to clients.%n",
            dir,
            ClusterSecrets.AUTHORITY_KEY,
            ClusterSecrets.ADMIN_TOKEN,
            ClusterSecrets.AUTHORITY);
  }
}
