package io.spinecut.cli.command;

import io.spinecut.cli.output.Meter;
import io.spinecut.cli.output.Terminal;
import io.spinecut.client.ApiException;
import io.spinecut.client.ClientSettings;
import io.spinecut.client.Progress;
import io.spinecut.client.SpinecutClient;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;

/** A command that waits for a query, which Ctrl-C cancels. */
abstract class QueryingCommand extends ClientCommand {
  QueryingCommand(Terminal terminal) {
    super(terminal);
  }

  /** Shows the progress of some work, and calls it off if the process is told to end meanwhile. */
  final <T> T await(Function<Consumer<Progress>, T> work, Runnable callOff) {
    AtomicBoolean waiting = new AtomicBoolean(true);
    Meter meter = Meter.ofTasks(terminal);
    Runnable onExit =
        () -> {
          if (waiting.get()) {
            meter.close();
            callOff.run();
          }
        };
    Thread hook = new Thread(onExit, "cancel");
    Runtime.getRuntime().addShutdownHook(hook);
    try (meter) {
      return work.apply(progress -> show(meter, progress));
    } finally {
      waiting.set(false);
    }
  }

  private static void show(Meter meter, Progress progress) {
    String stage = progress.queued() ? "queued" : "superstep " + progress.superstep();
    meter.update(progress.doneTasks(), Math.max(1, progress.tasks()), stage);
  }

  final void cancel(ClientSettings settings, String queryId) {
    try {
      String state =
          new SpinecutClient(settings.withPatience(Duration.ofSeconds(2))).cancel(queryId);
      terminal.err().println("spinecut: query " + queryId + " is " + state);
    } catch (ApiException e) {
      terminal.err().println("spinecut: could not cancel " + queryId + ": " + e.getMessage());
    }
  }
}
