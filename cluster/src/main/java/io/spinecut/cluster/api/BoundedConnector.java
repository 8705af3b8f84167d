package io.spinecut.cluster.api;

import io.spinecut.tree.memory.Room;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;

/** Bounds the open connections, and closes only those that are really idle. */
final class BoundedConnector extends ServerConnector {
  static final int MOST_CONNECTIONS = 2 * Intake.MOST_REQUESTS;

  /** At the bound, connections that have had no request for this long make room. */
  private static final long CROWDED_IDLE_MILLIS = 5_000;

  BoundedConnector(
      Server server, SslContextFactory.@Nullable Server tls, ConnectionFactory http, int most) {
    super(server, -1, -1, AbstractConnectionFactory.getFactories(tls, http));
    var limit = new NetworkConnectionLimit(most, this);
    limit.setEndPointIdleTimeout(CROWDED_IDLE_MILLIS);
    server.addBean(limit);
  }

  /** Until the result is closed, the request's connection isn't closed to make room. */
  static Room.Place protect(Request request) {
    EndPoint end = request.getConnectionMetaData().getConnection().getEndPoint();
    if ((end instanceof EndPoint.Wrapper tls ? tls.unwrap() : end) instanceof ClientSocket socket) {
      socket.countRequests(1);
      return () -> socket.countRequests(-1);
    }
    return () -> {};
  }

  @Override
  protected SocketChannelEndPoint newEndPoint(
      SocketChannel channel, ManagedSelector selector, SelectionKey key) {
    var socket = new ClientSocket(channel, selector, key);
    socket.setIdleTimeout(getIdleTimeout());
    return socket;
  }

  private final class ClientSocket extends SocketChannelEndPoint {
    private int requests;
    private long millisWithoutRequest;
    private volatile boolean hasWritten;

    ClientSocket(SocketChannel channel, ManagedSelector selector, SelectionKey key) {
      super(channel, selector, key, BoundedConnector.this.getScheduler());
    }

    synchronized void countRequests(int change) {
      requests += change;
      setIdleTimeout(millisWithoutRequest);
    }

    @Override
    public synchronized void setIdleTimeout(long millis) {
      millisWithoutRequest = millis;
      long wanted = requests > 0 ? BoundedConnector.this.getIdleTimeout() : millis;
      if (wanted != getIdleTimeout()) {
        super.setIdleTimeout(wanted);
      }
    }

    @Override
    public boolean flush(ByteBuffer... buffers) throws IOException {
      long before = remaining(buffers);
      boolean isComplete = super.flush(buffers);
      if (remaining(buffers) < before) {
        hasWritten = true;
      }
      return isComplete;
    }

    private static long remaining(ByteBuffer[] buffers) {
      long bytes = 0;
      for (ByteBuffer buffer : buffers) {
        bytes += buffer.remaining();
      }
      return bytes;
    }

    /**
     * Linux calls a socket writable only once a third of its buffer is free, which takes a slow
     * reader minutes. So a write that waits is tried once more before its reader counts as gone.
     */
    @Override
    protected void onIdleExpired(TimeoutException timeout) {
      hasWritten = false;
      getWriteFlusher().completeWrite();
      if (!hasWritten) {
        super.onIdleExpired(timeout);
      }
    }
  }
}
