package io.spinecut.cli.command;

import io.spinecut.cli.output.Terminal;
import io.spinecut.client.Request;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    description = "Keep only a document's newest versions, now and after each ingest.",
    footer = "  spinecut keep forum 3")
final class KeepCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "NAME", description = "The document.")
  String document;

  @Parameters(index = "1", paramLabel = "N", description = "How many. 0, the default, keeps all.")
  int versions;

  KeepCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    Request request = new Request("PUT", "documents", document, "retention");
    client().change(request.json(Map.of("keepVersions", versions)));
  }
}
