package io.spinecut.bench.load;

import io.spinecut.cli.trial.Specimen;
import io.spinecut.client.ApiException;
import io.spinecut.client.Parts;
import io.spinecut.client.Request;
import io.spinecut.client.SpinecutClient;
import io.spinecut.client.Upload;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps one ingest running, as fast as the cluster takes it by one connection. The first makes a
 * new version of a document that is being queried. The rest go to a spare name and are removed, to
 * bound the disk.
 */
final class Reingest {
  private static final Duration PATIENCE_AT_THE_END = Duration.ofSeconds(30);

  private final SpinecutClient client;
  private final Upload first;
  private final String spareName;
  private final Thread thread = Thread.ofPlatform().name("re-ingest").daemon().unstarted(this::run);
  private final AtomicLong earlierBytes = new AtomicLong();
  private final AtomicLong sentBytes = new AtomicLong();
  private final AtomicInteger saved = new AtomicInteger();
  private final AtomicInteger refused = new AtomicInteger();
  private volatile Upload current;
  private volatile boolean stopping;
  private long startNanos;

  Reingest(SpinecutClient client, Specimen queried) {
    this.client = client;
    this.first = queried.uploadInParts(Parts.WHOLE);
    this.spareName = queried.name() + "-again";
    this.current = first;
  }

  void start() {
    startNanos = System.nanoTime();
    thread.start();
  }

  private void run() {
    while (!stopping) {
      try {
        client.ingest(current, sentBytes::set);
        if (saved.getAndIncrement() > 0) {
          removeSpare();
        }
      } catch (ApiException e) {
        refused.incrementAndGet();
        if (!e.retryable()) {
          return;
        }
      }
      earlierBytes.addAndGet(sentBytes.getAndSet(0));
      current =
          Upload.of(
              saved.get() == 0 ? first.document() : spareName, first.format(), first.source());
    }
  }

  private void removeSpare() {
    try {
      client.remove(spareName);
    } catch (ApiException metAFault) {
      // The next round removes this version along with its own.
    }
  }

  /** Says how the ingests went, and aborts the one under way, which could take minutes more. */
  String finish() throws InterruptedException {
    String summary =
        String.format(
            Locale.ROOT,
            "re-ingest: %.0f MB/s, %d saved, %d refused",
            (earlierBytes.get() + sentBytes.get()) * 1e3 / (System.nanoTime() - startNanos),
            saved.get(),
            refused.get());
    stopping = true;
    abort(current);
    var _ = thread.join(PATIENCE_AT_THE_END);
    return summary;
  }

  private void abort(Upload upload) {
    Request find =
        new Request("POST", "uploads")
            .parameter("document", upload.document())
            .parameter("format", upload.format())
            .header("Idempotency-Key", upload.id())
            .bytes(new byte[0]);
    try {
      client.call(new Request("DELETE", "uploads", client.call(find).text("upload")));
    } catch (ApiException hasCommitted) {
      // Then the thread ends by itself.
    }
  }
}
