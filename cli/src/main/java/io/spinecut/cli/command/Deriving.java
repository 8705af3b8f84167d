package io.spinecut.cli.command;

import io.spinecut.cli.output.Counts;
import io.spinecut.cli.output.Meter;
import io.spinecut.cli.output.Terminal;
import io.spinecut.client.ApiException;
import io.spinecut.client.ClientSettings;
import io.spinecut.client.DocumentVersion;
import io.spinecut.client.Ids;
import io.spinecut.client.JsonObject;
import io.spinecut.client.Round;
import io.spinecut.client.SpinecutClient;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Waits while the cluster makes one document from another, and calls that off on Ctrl-C. */
record Deriving(Terminal terminal, ClientSettings settings, boolean json) {
  static final String IF_VERSION_HELP = "Store it only if N is still the latest version of NEW.";

  private static final Duration ABORT_PATIENCE = Duration.ofSeconds(10);

  /** Sends the request under an ID. */
  interface Work<T> {
    T run(SpinecutClient client, String id, Consumer<Round> progress);
  }

  void run(@Nullable String id, Work<DocumentVersion> work) throws IOException {
    run(
        id,
        (client, key, progress) -> work.run(client, key, progress).json(),
        reply -> summary(new DocumentVersion(reply)));
  }

  void run(@Nullable String id, Work<JsonObject> work, Function<JsonObject, String> summary)
      throws IOException {
    JsonObject reply =
        id != null ? await(id, work) : Ids.underNew(key -> awaitTellingId(key, work));
    reply.texts("hints").forEach(terminal::hint);
    terminal.println(json ? reply.toString() : summary.apply(reply));
  }

  /** The work may go on, and an update such as n + 1 would be applied twice under another ID. */
  private JsonObject awaitTellingId(String id, Work<JsonObject> work) {
    try {
      return await(id, work);
    } catch (ApiException e) {
      if (e.retryable()) {
        terminal
            .err()
            .println("spinecut: it may yet be stored, so run this again only with --id " + id);
      }
      throw e;
    }
  }

  private JsonObject await(String id, Work<JsonObject> work) {
    AtomicReference<@Nullable String> upload = new AtomicReference<>();
    Meter meter = Meter.ofTasks(terminal);
    Runnable callOff =
        () -> {
          meter.close();
          if (upload.get() instanceof String begun) {
            terminal.err().println("spinecut: " + abort(begun, id));
          }
        };
    try (meter;
        var signal = new OnSignal(callOff)) {
      return work.run(
          new SpinecutClient(settings),
          id,
          round -> {
            upload.set(round.upload());
            // The first round comes before any work is asked for.
            signal.haltIfCaught();
            meter.update(
                round.doneTasks(),
                Math.max(1, round.tasks()),
                round.stage() + ", round " + round.number());
          });
    }
  }

  private String abort(String upload, String id) {
    try {
      new SpinecutClient(settings.withPatience(ABORT_PATIENCE)).abort(upload);
      return "called off; nothing is stored";
    } catch (ApiException e) {
      return "could not call it off: " + e.getMessage() + ". Its ID is " + id;
    }
  }

  private static String summary(DocumentVersion saved) {
    String summary = IngestCommand.summary(saved) + ", from " + Counts.of(saved.rows(), "row");
    return saved.orphans() == 0
        ? summary
        : summary + "; " + saved.orphans() + " whose parent isn't there went under the root";
  }
}
