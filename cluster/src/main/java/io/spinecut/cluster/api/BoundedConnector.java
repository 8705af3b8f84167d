package io.spinecut.cluster.api;

import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;

/** Bounds the open connections. */
final class BoundedConnector extends ServerConnector {
  static final int MOST_CONNECTIONS = 2 * Intake.MOST_REQUESTS;

  /** At the bound, connections that are idle for this long make room. */
  private static final long CROWDED_IDLE_MILLIS = 5_000;

  BoundedConnector(
      Server server, SslContextFactory.@Nullable Server tls, ConnectionFactory http, int most) {
    super(server, -1, -1, AbstractConnectionFactory.getFactories(tls, http));
    var limit = new NetworkConnectionLimit(most, this);
    limit.setEndPointIdleTimeout(CROWDED_IDLE_MILLIS);
    server.addBean(limit);
  }
}
