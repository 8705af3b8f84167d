package io.spinecut.cluster.api;

import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the open connections, and serves those that it has before it takes another.
 *
 * <p>A handshake costs as much as dozens of refusals, on the threads that read all sockets. If they
 * fell behind, clients would find their connections busy and open yet more.
 */
final class PacedConnector extends ServerConnector {
  static final int MOST_CONNECTIONS = 2 * Intake.MOST_REQUESTS;

  /** At the bound, connections that are idle for this long make room. */
  private static final long CROWDED_IDLE_MILLIS = 5_000;

  PacedConnector(
      Server server, SslContextFactory.@Nullable Server tls, ConnectionFactory http, int most) {
    super(server, 1, -1, AbstractConnectionFactory.getFactories(tls, http));
    var limit = new NetworkConnectionLimit(most, this);
    limit.setEndPointIdleTimeout(CROWDED_IDLE_MILLIS);
    server.addBean(limit);
  }

  @Override
  public void accept(int acceptor) throws IOException {
    super.accept(acceptor);
    Collection<ManagedSelector> selectors = getSelectorManager().getBeans(ManagedSelector.class);
    CountDownLatch caughtUp = new CountDownLatch(selectors.size());
    selectors.forEach(selector -> selector.submit(_ -> caughtUp.countDown()));
    try {
      var _ = caughtUp.await(1, TimeUnit.SECONDS);
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
    }
  }
}
