package io.spinecut.cli.command;

import io.spinecut.cli.output.Terminal;
import io.spinecut.client.ClientSettings;
import io.spinecut.client.SpinecutClient;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that talks to a cluster through its HTTP API. */
abstract class ClientCommand extends BaseCommand {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      order = 999,
      description = "Use the local cluster in this folder, not SPINECUT_URL or ~/.spinecut.")
  @Nullable Path dir;

  ClientCommand(Terminal terminal) {
    super(terminal);
  }

  final ClientSettings settings() throws IOException {
    return ClusterAccess.settings(terminal, dir);
  }

  final SpinecutClient client() throws IOException {
    return new SpinecutClient(settings());
  }
}
