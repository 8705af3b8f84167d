package io.spinecut.cli.command;

import io.spinecut.cli.output.Terminal;
import java.io.IOException;
import java.util.concurrent.Callable;

/** A command succeeds by returning; the kind of exception it throws decides any other status. */
public abstract class BaseCommand extends Documented implements Callable<Integer> {
  protected final Terminal terminal;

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
