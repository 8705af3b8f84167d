package io.spinecut.cli.command;

import io.spinecut.cli.output.Meter;
import io.spinecut.cli.output.Terminal;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Erase from every node all but a document's latest version, or after rm all of it.",
    footer = "  spinecut purge forum")
final class PurgeCommand extends ClientCommand {
  @Parameters(paramLabel = "NAME", description = "The document.")
  String document;

  PurgeCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    List<String> pending;
    try (Meter meter = Meter.ofTasks(terminal)) {
      pending = client().purge(document, stage -> meter.update(0, 1, stage));
    }
    terminal.println(
        pending.isEmpty()
            ? document + " is purged on every node"
            : "%s is purged, but not yet on the nodes that are down: %s. Purge again once they are up"
                .formatted(document, String.join(", ", pending)));
  }
}
