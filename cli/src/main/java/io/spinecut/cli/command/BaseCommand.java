package io.spinecut.cli.command;

import io.spinecut.cli.Terminal;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A command succeeds by returning; the kind of exception it throws decides any other status. */
@Command(footerHeading = "%nExamples:%n", sortOptions = false, sortSynopsis = false)
public abstract class BaseCommand implements Callable<Integer> {
  protected final Terminal terminal;

  @Option(names = {"-h", "--help"}, usageHelp = true, order = 1000, description = "Show this help.")
  boolean help;

  protected BaseCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  protected abstract void run() throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    run();
    return 0;
  }
}
