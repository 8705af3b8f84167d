package io.spinecut.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The backups in one folder or under one {@code s3://} prefix. A call that is broken off copies
 * only what is left when it is made again. One that ends with an exception of the caller's own is
 * called off. A folder that can't be read or written throws {@link UncheckedIOException}.
 */
public final class BackupTarget {
  /** The stage is {@code listing}, {@code copying}, {@code reading} or a short last one. */
  public record Progress(String stage, long doneBytes, long totalBytes) {}

  /** The request that calls off each call that is running. */
  private final Set<Request> callOffs = ConcurrentHashMap.newKeySet();

  private final Transport transport;
  private final String target;
  private final Consumer<Progress> progress;

  BackupTarget(Transport transport, String target, Consumer<Progress> progress) {
    if (target.isEmpty() || (target.matches("(?s)\\w+:/.*") && !target.startsWith("s3://"))) {
      throw new ApiException(
          0, "BAD_TARGET", "a target is a folder or s3://BUCKET/PATH", false, null);
    }
    this.transport = transport;
    this.target = target;
    this.progress = progress;
  }

  /** The same target, whose calls report their progress. */
  public BackupTarget withProgress(Consumer<Progress> listener) {
    return new BackupTarget(transport, target, listener);
  }

  /**
   * Backs up every version. Then only the newest {@code keep} backups are left, unless it is null.
   */
  public BackupSummary take(@Nullable Integer keep) {
    return run(new Request("POST", "backups"), "keep", keep);
  }

  /** The IDs of the whole backups, oldest first. */
  public List<String> list() {
    return run(new Request("POST", "backups", "list"), "backup", null).backups();
  }

  /** Reads a backup through. Here and below, null stands for the newest. */
  public BackupSummary verify(@Nullable String backup) {
    return run(new Request("POST", "backups", "verify"), "backup", backup);
  }

  /** Restores every version into an empty cluster. */
  public BackupSummary restore(@Nullable String backup) {
    return run(new Request("POST", "backups", "restore"), "backup", backup);
  }

  /** Stores a document's latest version in the backup as a new version. */
  public BackupSummary restoreDocument(String document, @Nullable String backup) {
    return run(new Request("POST", "documents", document, "restore"), "backup", backup);
  }

  /**
   * Calls off what other threads are running through this object. They get {@code CALLED_OFF}.
   *
   * @return false if some of it was done already
   */
  public boolean callOff() {
    return List.copyOf(callOffs).stream().map(this::callOff).reduce(true, Boolean::logicalAnd);
  }

  private boolean callOff(Request request) {
    return transport
        .withPatience(CallingOff.PATIENCE)
        .call(request)
        .text("state")
        .equals("cancelled");
  }

  private BackupSummary run(Request request, String option, @Nullable Object value) {
    Map<String, Object> body = new HashMap<>();
    body.put("target", isFolder() ? "client" : target);
    if (value != null) {
      body.put(option, value);
    }
    request.header("Idempotency-Key", Ids.next()).parameter("wait", SpinecutClient.WAIT_MILLIS);
    Map<String, Object> cancelling = new HashMap<>(body);
    cancelling.put("cancel", true);
    Request callOff = request.copy().json(cancelling);
    callOffs.add(callOff);
    try {
      return CallingOff.ifAbandoned(() -> repeat(request, body), () -> callOff(callOff));
    } finally {
      callOffs.remove(callOff);
    }
  }

  private BackupSummary repeat(Request request, Map<String, Object> body) {
    Map<String, Long> errorNanos = new HashMap<>();
    long furthest = 0;
    while (true) {
      JsonObject reply = transport.call(request.json(body), errorNanos);
      if (!reply.has("progress")) {
        return new BackupSummary(reply);
      }
      JsonObject now = reply.object("progress");
      if (now.number("doneBytes") > furthest) {
        // An error starts the work again, so only work that is new renews the patience.
        furthest = now.number("doneBytes");
        errorNanos.clear();
      }
      progress.accept(
          new Progress(now.text("stage"), now.number("doneBytes"), now.number("totalBytes")));
      body.put("answers", isFolder() ? take(reply.objects("steps")) : Map.of());
    }
  }

  private boolean isFolder() {
    return !target.startsWith("s3://");
  }

  private Map<String, Object> take(List<JsonObject> steps) {
    var folder = new BackupFolder(Path.of(target));
    Map<String, Object> answers = new HashMap<>();
    try {
      for (JsonObject step : steps) {
        answers.put(
            step.text("id"),
            folder.take(step).<Object>map(Base64.getEncoder()::encodeToString).orElse(false));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          new IOException("the folder " + target + " can't be used: " + e, e));
    }
    return answers;
  }
}
