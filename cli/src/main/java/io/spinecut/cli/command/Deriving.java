package io.spinecut.cli.command;

import io.spinecut.cli.output.Counts;
import io.spinecut.cli.output.Meter;
import io.spinecut.cli.output.Terminal;
import io.spinecut.client.ApiException;
import io.spinecut.client.ClientSettings;
import io.spinecut.client.DocumentVersion;
import io.spinecut.client.Ids;
import io.spinecut.client.Round;
import io.spinecut.client.SpinecutClient;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Waits while the cluster makes one document from another, and calls that off on Ctrl-C. */
record Deriving(Terminal terminal, ClientSettings settings, boolean json) {
  static final String IF_VERSION_HELP = "Store it only if N is still the latest version of NEW.";

  private static final Duration ABORT_PATIENCE = Duration.ofSeconds(2);

  /** Sends the request under an ID. */
  interface Work {
    DocumentVersion run(SpinecutClient client, String id, Consumer<Round> progress);
  }

  void run(@Nullable String id, Work work) throws IOException {
    DocumentVersion saved = id != null ? await(id, work) : Ids.underNew(key -> await(key, work));
    saved.json().texts("hints").forEach(terminal::hint);
    terminal.println(json ? saved.json().toString() : summary(saved));
  }

  private DocumentVersion await(String id, Work work) {
    AtomicReference<@Nullable String> upload = new AtomicReference<>();
    Meter meter = Meter.ofTasks(terminal);
    Runnable onExit =
        () -> {
          if (upload.get() instanceof String running) {
            meter.close();
            abort(running);
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(onExit, "abort"));
    try (meter) {
      return work.run(
          new SpinecutClient(settings),
          id,
          round -> {
            upload.set(round.upload());
            meter.update(
                round.doneTasks(),
                Math.max(1, round.tasks()),
                round.stage() + ", round " + round.number());
          });
    } finally {
      upload.set(null);
    }
  }

  private void abort(String upload) {
    try {
      new SpinecutClient(settings.withPatience(ABORT_PATIENCE)).abort(upload);
      terminal.err().println("spinecut: called off; nothing is stored");
    } catch (ApiException e) {
      terminal.err().println("spinecut: could not call it off: " + e.getMessage());
    }
  }

  private static String summary(DocumentVersion saved) {
    String summary = IngestCommand.summary(saved) + ", from " + Counts.of(saved.rows(), "row");
    return saved.orphans() == 0
        ? summary
        : summary + "; " + saved.orphans() + " whose parent isn't there went under the root";
  }
}
