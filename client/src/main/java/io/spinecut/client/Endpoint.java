package io.spinecut.client;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.HttpsURLConnection;

/** One coordinator, and what all of a client's requests together know about its health. */
final class Endpoint {
  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;
  private static final int PROBE_TIMEOUT_MILLIS = 2_000;

  /** Only frees the thread of a lost connection. Its request has moved on long before. */
  private static final int READ_TIMEOUT_MILLIS = 86_400_000;

  private static final long PROBE_GAP_NANOS = 300_000_000;

  /** An older invitation says little about the coordinator's load. */
  private static final long INVITATION_NANOS = 10_000_000_000L;

  private final String base;
  private final ClientSettings settings;
  private final AtomicBoolean probing = new AtomicBoolean();
  private volatile long heardNanos = System.nanoTime();
  private volatile long probedNanos = System.nanoTime();
  private volatile boolean suspect;
  private final AtomicLong invitedUntilNanos = new AtomicLong(System.nanoTime());

  Endpoint(URI url, ClientSettings settings) {
    String text = url.toString();
    this.base = text.endsWith("/") ? text.substring(0, text.length() - 1) : text;
    this.settings = settings;
  }

  HttpURLConnection open(String target) throws IOException {
    var connection = (HttpURLConnection) URI.create(base + target).toURL().openConnection();
    if (settings.tls().isPresent() && connection instanceof HttpsURLConnection https) {
      https.setSSLSocketFactory(settings.tls().get());
    }
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    connection.setReadTimeout(READ_TIMEOUT_MILLIS);
    return connection;
  }

  void markHeard() {
    heardNanos = System.nanoTime();
    suspect = false;
  }

  /** It has asked for the next query, which it expects to answer sooner than the others would. */
  void markInviting() {
    invitedUntilNanos.set(System.nanoTime() + INVITATION_NANOS);
  }

  /** An invitation is for one query, so a burst of them still spreads. */
  boolean takeInvitation() {
    long now = System.nanoTime();
    return invitedUntilNanos.get() - now > 0
        && invitedUntilNanos.getAndSet(now - INVITATION_NANOS) - now > 0;
  }

  void markSuspect() {
    suspect = true;
  }

  /** Whether it has failed or fallen silent since it last answered. */
  boolean suspect() {
    return suspect;
  }

  long silentNanos() {
    return System.nanoTime() - heardNanos;
  }

  /** Asks in the background whether it is alive, unless that is being asked already. */
  void probe(Executor executor) {
    if (System.nanoTime() - probedNanos > PROBE_GAP_NANOS && probing.compareAndSet(false, true)) {
      executor.execute(this::checkHealth);
    }
  }

  private void checkHealth() {
    HttpURLConnection connection = null;
    try {
      connection = open("/health");
      connection.setConnectTimeout(PROBE_TIMEOUT_MILLIS);
      connection.setReadTimeout(PROBE_TIMEOUT_MILLIS);
      connection.getInputStream().close();
      markHeard();
    } catch (IOException e) {
      markSuspect();
      // The JDK leaves the socket open if its handshake has timed out.
      if (connection != null) {
        connection.disconnect();
      }
    } finally {
      probedNanos = System.nanoTime();
      probing.set(false);
    }
  }

  @Override
  public String toString() {
    return base;
  }
}
