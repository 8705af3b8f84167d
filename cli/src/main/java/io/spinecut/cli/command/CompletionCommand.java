package io.spinecut.cli.command;

import io.spinecut.cli.output.Terminal;
import java.io.IOException;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;

@Command(
    description = "Print a completion script for bash and zsh.",
    footer = "  source <(spinecut completion)")
final class CompletionCommand extends BaseCommand {
  CompletionCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    CommandLine root = new CommandLine(CommandSpec.create().name("spinecut"));
    Commands.addTo(root, terminal, "");
    terminal.println(AutoComplete.bash("spinecut", root));
  }
}
