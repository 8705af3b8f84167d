package io.spinecut.cluster.rpc;

import io.grpc.Attributes;
import io.grpc.ClientTransportFilter;
import io.grpc.Grpc;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Notices a connection to an IP address that its host name no longer has. A stale lookup may lead
 * to another node, which passes the handshake, and gRPC looks a name up again only when a
 * connection ends.
 */
final class AddressWatch extends ClientTransportFilter {
  private static final Duration SHORTEST_INTERVAL = Duration.ofSeconds(2);

  /** A connection that was made to the right node stays right, so old ones are seldom checked. */
  private static final int CHECKS_PER_AGE = 4;

  /** Lookups block, and reads of a slow disk may hold every carrier of virtual threads. */
  private static final ScheduledExecutorService LOOKUPS =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("name-lookups").factory());

  private record Connection(InetAddress peer, long openedNanos) {}

  private final String host;
  private final Runnable onMoved;
  private volatile @Nullable Connection latest;

  AddressWatch(String host, Runnable onMoved) {
    this.host = host;
    this.onMoved = onMoved;
  }

  @Override
  public Attributes transportReady(Attributes transport) {
    if (transport.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR) instanceof InetSocketAddress peer
        && !host.equals(peer.getAddress().getHostAddress())) {
      var connection = new Connection(peer.getAddress(), System.nanoTime());
      latest = connection;
      schedule(connection);
    }
    return transport;
  }

  /** Ends the checks. */
  void close() {
    latest = null;
  }

  private void schedule(Connection connection) {
    long age = System.nanoTime() - connection.openedNanos;
    long delay = Math.max(SHORTEST_INTERVAL.toNanos(), age / CHECKS_PER_AGE);
    var _ = LOOKUPS.schedule(() -> check(connection), delay, TimeUnit.NANOSECONDS);
  }

  private void check(Connection connection) {
    if (!connection.equals(latest)) {
      return;
    }
    if (hasLeft(connection.peer)) {
      onMoved.run();
    } else {
      schedule(connection);
    }
  }

  private boolean hasLeft(InetAddress peer) {
    try {
      return !List.of(InetAddress.getAllByName(host)).contains(peer);
    } catch (UnknownHostException e) {
      // A failure of the name service must not end connections that work.
      return false;
    }
  }
}
