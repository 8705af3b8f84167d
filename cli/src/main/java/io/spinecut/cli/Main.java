package io.spinecut.cli;

import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.command.Commands;
import io.spinecut.cli.command.Execution;
import io.spinecut.cli.output.Terminal;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;

/** The {@code spinecut} command. */
@Command(
    name = "spinecut",
    description = "Exact queries over XML and JSON documents of any size and depth.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.Version.class,
    synopsisSubcommandLabel = "COMMAND",
    footerHeading = "%nExamples:%n",
    footer = {
      "  spinecut demo",
      "  spinecut up",
      "  spinecut ingest forum forum.xml",
      "  spinecut query forum 'max(//post/count(ancestor::post))'",
      "",
      "Exit status: 0 success, 1 the input or query is wrong, 2 usage, 75 try again later."
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(run(Terminal.system(), arguments));
  }

  /** Runs one command and returns its exit status. */
  public static int run(Terminal terminal, String... arguments) {
    Optional<BaseCommand> plain = Commands.plainQuery(terminal, arguments);
    if (plain.isPresent()) {
      return Execution.run(plain.get(), terminal);
    }
    CommandLine root = new CommandLine(new Main());
    Commands.addTo(root, terminal, arguments.length == 0 ? "" : arguments[0]);
    if (arguments.length == 0) {
      root.setUsageHelpWidth(Execution.HELP_WIDTH).usage(terminal.err());
      return Execution.USAGE;
    }
    return Execution.run(root, terminal, arguments);
  }

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {"spinecut " + (version == null ? "(not packaged)" : version)};
    }
  }
}
