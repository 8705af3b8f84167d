package io.spinecut.bench.designs;

import io.spinecut.cli.command.BaseCommand;
import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** {@code spinecut bench designs}. */
@Command(
    description = "Compare the engine with the designs that it was chosen over, in one process.",
    footer = "  spinecut bench designs pairing")
public final class DesignsCommand extends BaseCommand {
  private DesignsCommand(Terminal terminal) {
    super(terminal);
  }

  /** The command with its subcommands. */
  public static CommandLine of(Terminal terminal) {
    return new CommandLine(new DesignsCommand(terminal))
        .addSubcommand("pairing", new PairingCommand(terminal))
        .addSubcommand("generated-code", new GeneratedCodeCommand(terminal))
        .addSubcommand("row-order", new RowOrderCommand(terminal))
        .addSubcommand("shared-scans", new SharedScansCommand(terminal));
  }

  @Override
  protected void run() {
    throw new UsageException(
        "name a comparison: pairing, generated-code, row-order or shared-scans");
  }
}
