package io.spinecut.client;

import java.time.Duration;

/**
 * Keeps retention from deleting the versions that a table's pages come from, until it is closed.
 */
public final class Hold implements AutoCloseable {
  static final Duration RENEWAL = Duration.ofSeconds(10);

  private final Thread renewer;

  Hold(Transport transport, String id, Duration interval) {
    renewer =
        Thread.ofPlatform()
            .name("spinecut-hold")
            .daemon()
            .start(() -> renew(transport, id, interval));
  }

  private static void renew(Transport transport, String id, Duration interval) {
    while (true) {
      try {
        Thread.sleep(interval);
        transport.call(new Request("GET", "queries", id).parameter("hold", true));
      } catch (ApiException e) {
        // The next page learns what is wrong.
      } catch (InterruptedException closed) {
        return;
      }
    }
  }

  @Override
  public void close() {
    renewer.interrupt();
  }
}
