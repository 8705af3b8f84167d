package io.spinecut.cli.command;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Gives a command, or a group of commands, {@code --help} with its footer as the examples. */
@Command(footerHeading = "%nExamples:%n", sortOptions = false, sortSynopsis = false)
public abstract class Documented {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      order = 1000,
      description = "Show this help.")
  boolean help;
}
