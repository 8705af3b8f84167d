package io.spinecut.cli.command;

import io.spinecut.cli.output.Terminal;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine;

/** The list of commands. */
public final class Commands {
  /** In the order of the help page. */
  static final List<String> NAMES =
      List.of(
          "demo",
          "up",
          "down",
          "ingest",
          "query",
          "nest",
          "update",
          "eval",
          "explain",
          "describe",
          "cancel",
          "export",
          "ls",
          "rm",
          "keep",
          "purge",
          "projections",
          "backup",
          "restore",
          "status",
          "generate",
          "bench",
          "check",
          "init",
          "node",
          "workers",
          "token",
          "drain",
          "forget",
          "catalog",
          "completion");

  private Commands() {}

  /** Inspecting a command takes picocli a while, so only the one that is wanted is added. */
  public static void addTo(CommandLine root, Terminal terminal, String wanted) {
    for (String name : NAMES.contains(wanted) ? List.of(wanted) : NAMES) {
      root.addSubcommand(name, create(name, terminal));
    }
  }

  /** {@code query NAME QUERY} with no option needs no parser, which would take half of its time. */
  public static Optional<BaseCommand> plainQuery(Terminal terminal, String... arguments) {
    if (arguments.length != 3
        || !arguments[0].equals("query")
        || arguments[1].startsWith("-")
        || arguments[2].startsWith("-")) {
      return Optional.empty();
    }
    QueryCommand command = new QueryCommand(terminal);
    command.document = arguments[1];
    command.query = arguments[2];
    return Optional.of(command);
  }

  private static Object create(String name, Terminal terminal) {
    return switch (name) {
      case "demo" -> new DemoCommand(terminal);
      case "up" -> new UpCommand(terminal);
      case "down" -> new DownCommand(terminal);
      case "ingest" -> new IngestCommand(terminal);
      case "query" -> new QueryCommand(terminal);

      case "update" -> new UpdateCommand(terminal);
      case "purge" -> new PurgeCommand(terminal);
      case "nest" -> new NestCommand(terminal);
      case "eval" -> new EvalCommand(terminal);
      case "explain" -> new ExplainCommand(terminal);
      case "describe" -> new DescribeCommand(terminal);
      case "cancel" -> new CancelCommand(terminal);
      case "export" -> new ExportCommand(terminal);
      case "ls" -> new ListCommand(terminal);
      case "rm" -> new RemoveCommand(terminal);
      case "keep" -> new KeepCommand(terminal);
      case "projections" -> new ProjectionsCommand(terminal);
      case "backup" -> new BackupCommand(terminal);
      case "restore" -> new RestoreCommand(terminal);
      case "forget" -> new ForgetCommand(terminal);
      case "status" -> new StatusCommand(terminal);
      case "generate" -> new GenerateCommand(terminal);
      case "bench" -> new BenchEntry();
      case "check" -> new CheckEntry();
      case "init" -> new InitCommand(terminal);
      case "node" -> new NodeCommand(terminal);
      case "workers" -> new WorkersCommand(terminal);
      case "token" -> TokenCommands.create(terminal);
      case "catalog" -> CatalogCommands.create(terminal);
      case "drain" -> new DrainCommand(terminal);
      case "completion" -> new CompletionCommand(terminal);
      default -> throw new IllegalArgumentException(name);
    };
  }

  /** A line in the help. The launch script sends this command to the bench module. */
  @CommandLine.Command(description = "Measure a cluster, checking every answer.")
  private static final class BenchEntry {}

  /** Likewise, for the checker module. */
  @CommandLine.Command(description = "Check the promises against real processes under faults.")
  private static final class CheckEntry {}
}
