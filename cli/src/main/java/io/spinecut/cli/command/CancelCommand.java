package io.spinecut.cli.command;

import io.spinecut.cli.output.Terminal;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    description = "Cancel one of your queries, and print its state.",
    footer = "  spinecut cancel nightly-count")
final class CancelCommand extends ClientCommand {
  @Parameters(paramLabel = "ID", description = "The query's ID.")
  String id;

  CancelCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    terminal.println(client().cancel(id));
  }
}
