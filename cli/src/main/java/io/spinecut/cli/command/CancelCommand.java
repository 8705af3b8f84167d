package io.spinecut.cli.command;

import io.spinecut.cli.output.Terminal;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Cancel a query, and print its state.",
    footer = {"  spinecut cancel nightly-count", "  spinecut cancel nightly-count --user ada"})
final class CancelCommand extends ClientCommand {
  @Parameters(paramLabel = "ID", description = "The query's ID.")
  String id;

  @Option(names = "--user", paramLabel = "USER", description = "For admins: whose query it is.")
  @Nullable String user;

  CancelCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    terminal.println(user == null ? client().cancel(id) : client().admin().cancel(user, id));
  }
}
