package io.spinecut.cli.command;

import java.util.concurrent.locks.LockSupport;

/** Has the last word if Ctrl-C or SIGTERM ends the program before this is closed. */
final class OnSignal implements AutoCloseable {
  private final Thread hook;
  private volatile boolean caught;

  OnSignal(Runnable action) {
    hook =
        new Thread(
            () -> {
              caught = true;
              action.run();
            },
            "signal");
    unlessExiting(() -> Runtime.getRuntime().addShutdownHook(hook));
  }

  /** If this returns, the action will see what the caller has done so far. */
  void haltIfCaught() {
    if (caught) {
      awaitExit();
    }
  }

  @Override
  public void close() {
    unlessExiting(() -> Runtime.getRuntime().removeShutdownHook(hook));
  }

  private static void unlessExiting(Runnable change) {
    try {
      change.run();
    } catch (IllegalStateException exiting) {
      awaitExit();
    }
  }

  private static void awaitExit() {
    while (true) {
      LockSupport.park();
    }
  }
}
