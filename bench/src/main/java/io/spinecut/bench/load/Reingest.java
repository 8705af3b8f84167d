package io.spinecut.bench.load;

import io.spinecut.cli.trial.Specimen;
import io.spinecut.client.ApiException;
import io.spinecut.client.SpinecutClient;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Keeps one ingest running, as fast as the cluster takes it. The first makes a new version of a
 * document that is being queried. The rest go to a spare name and are removed, to bound the disk.
 */
final class Reingest {
  private final SpinecutClient client;
  private final Specimen queried;
  private final Thread thread = Thread.ofPlatform().name("re-ingest").daemon().unstarted(this::run);
  private final AtomicBoolean stopping = new AtomicBoolean();
  private long bytes;
  private double seconds;
  private int saved;
  private int refused;

  Reingest(SpinecutClient client, Specimen queried) {
    this.client = client;
    this.queried = queried;
  }

  void start() {
    thread.start();
  }

  private void run() {
    Specimen spare = new Specimen(queried.name() + "-again", queried.document());
    while (!stopping.get()) {
      try {
        Specimen.Ingest ingest = (saved == 0 ? queried : spare).ingest(client);
        bytes += ingest.bytes();
        seconds += ingest.seconds();
        if (saved++ > 0) {
          removeIfPossible(spare);
        }
      } catch (ApiException e) {
        refused++;
        if (!e.retryable()) {
          return;
        }
      }
    }
  }

  private void removeIfPossible(Specimen spare) {
    try {
      client.remove(spare.name());
    } catch (ApiException metAFault) {
      // The next round removes this version along with its own.
    }
  }

  /** Lets the ingest under way finish, and says how they all went. */
  String finish() throws InterruptedException {
    stopping.set(true);
    thread.join();
    return String.format(
        Locale.ROOT,
        "re-ingest: %d saved at %.0f MB/s, %d refused",
        saved,
        saved == 0 ? 0 : bytes / 1e6 / seconds,
        refused);
  }
}
