package io.spinecut.cli.command;

import io.spinecut.cli.Terminal;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(description = "Remove a document with all its versions.", footer = "  spinecut rm forum")
final class RemoveCommand extends ClientCommand {
  @Parameters(paramLabel = "NAME", description = "The document.")
  String document;

  RemoveCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    client().remove(document);
  }
}
