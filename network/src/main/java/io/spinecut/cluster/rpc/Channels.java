package io.spinecut.cluster.rpc;

import io.grpc.ChannelCredentials;
import io.grpc.ClientInterceptor;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettySslContextChannelCredentials;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.spinecut.cluster.security.NodeIdentity;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;

/**
 * One connection to each node, shared by every caller in the process. A call to a node that is down
 * fails at once, but one to a paused node hangs: give each call a deadline. Callbacks run on
 * virtual threads.
 */
public final class Channels implements AutoCloseable {
  private static final long RECONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** In Netty's 30 s the kernel's tries grow 16 s apart, and a healed link would wait for one. */
  private static final int CONNECT_MILLIS = 5_000;

  /** gRPC takes 30 days or more to mean never. */
  private static final Duration FOR_EVER = Duration.ofDays(31);

  private static final String ASIDE = "#aside";

  private final ChannelCredentials credentials;
  private final Duration idleTimeout;
  private final List<ClientInterceptor> interceptors;
  private final ConcurrentHashMap<String, Entry> entries = new ConcurrentHashMap<>();
  private final ExecutorService callbacks =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("rpc-reply").factory());

  private static final class Entry {
    final ManagedChannel channel;
    final Trunk trunk;
    final AddressWatch watch;
    volatile long reconnectedNanos = System.nanoTime();

    Entry(ManagedChannel channel, Trunk trunk, AddressWatch watch) {
      this.watch = watch;
      this.trunk = trunk;
      this.channel = channel;
    }
  }

  /** Connections that stay open, so that no call waits for a handshake. */
  public Channels(NodeIdentity identity, ClientInterceptor... interceptors) {
    this(identity, FOR_EVER, interceptors);
  }

  /**
   * Connections for bulk data, apart from the others so that no task queues behind it. They close
   * when idle: over time a worker exchanges files with every other.
   */
  public static Channels forTransfers(NodeIdentity identity, ClientInterceptor... interceptors) {
    return new Channels(identity, Duration.ofSeconds(15), interceptors);
  }

  /** Connections among workers for the groups of queries, which stay open between those. */
  public static Channels forExchanges(NodeIdentity identity) {
    return new Channels(identity, Duration.ofMinutes(5));
  }

  private Channels(NodeIdentity identity, Duration idleTimeout, ClientInterceptor... interceptors) {
    this.idleTimeout = idleTimeout;
    this.interceptors = List.of(interceptors);
    try {
      credentials =
          NettySslContextChannelCredentials.create(
              GrpcSslContexts.forClient()
                  .keyManager(identity.keyManager())
                  .trustManager(identity.trustManager())
                  .build());
    } catch (SSLException e) {
      throw new IllegalStateException("cannot set up TLS", e);
    }
  }

  /** {@code host:port}, with an IPv6 host in brackets. */
  public static String address(String host, int port) {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }

  /** Names a second connection to that address, for small calls that mustn't queue behind data. */
  public static String aside(String address) {
    return address + ASIDE;
  }

  /** gRPC takes only a URI's host, which has no underscore, though the system may resolve one. */
  public static boolean canCall(String host) {
    try {
      return new URI("//" + address(host, 1)).getHost() != null && !host.contains("%");
    } catch (URISyntaxException e) {
      return false;
    }
  }

  /** The channel to {@code host:port}. Ask for it at each call, and don't close it. */
  public ManagedChannel get(String address) {
    Entry entry = entries.computeIfAbsent(address, this::open);
    // gRPC's own backoff grows to two minutes, and would shun a restarted node for that long.
    if (entry.channel.getState(true) == ConnectivityState.TRANSIENT_FAILURE) {
      long now = System.nanoTime();
      if (now - entry.reconnectedNanos > RECONNECT_NANOS) {
        entry.reconnectedNanos = now;
        entry.channel.resetConnectBackoff();
      }
    }
    return entry.channel;
  }

  /** Closes the channel to an address that no node has any more. */
  public void forget(String address) {
    Entry entry = entries.remove(address);
    if (entry != null) {
      entry.watch.close();
      entry.trunk.close();
      entry.channel.shutdown();
    }
  }

  /** Fails every call to an address at once. Later calls connect afresh. */
  public void abandon(String address) {
    Entry entry = entries.remove(address);
    if (entry != null) {
      entry.watch.close();
      entry.channel.shutdownNow();
    }
  }

  private Entry open(String name) {
    String address = name.replace(ASIDE, "");
    Trunk trunk = new Trunk();
    String host = address.substring(0, address.lastIndexOf(':'));
    AddressWatch watch = new AddressWatch(host, () -> forget(name));
    return new Entry(
        NettyChannelBuilder.forTarget(
                "dns:///" + address.replace("[", "%5B").replace("]", "%5D"), credentials)
            .withOption(ChannelOption.WRITE_BUFFER_WATER_MARK, RpcServer.WRITE_AHEAD)
            .withOption(ChannelOption.RECVBUF_ALLOCATOR, RpcServer.READS)
            .flowControlWindow(RpcServer.WINDOW_BYTES)
            .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            .executor(callbacks)
            .intercept(interceptors)
            .intercept(trunk)
            .addTransportFilter(watch)
            .proxyDetector(_ -> null)
            .disableServiceConfigLookUp()
            .disableRetry()
            .idleTimeout(idleTimeout.toMillis(), TimeUnit.MILLISECONDS)
            .keepAliveTime(RpcServer.SILENCE_SECONDS, TimeUnit.SECONDS)
            .keepAliveTimeout(RpcServer.SILENCE_SECONDS, TimeUnit.SECONDS)
            // Nothing else ends the wait for a server's first frame, after the handshake.
            .keepAliveWithoutCalls(true)
            .maxInboundMessageSize(RpcServer.MAX_MESSAGE_BYTES)
            .maxInboundMetadataSize(RpcServer.MAX_METADATA_BYTES)
            .build(),
        trunk,
        watch);
  }

  @Override
  public void close() {
    for (Entry entry : entries.values()) {
      entry.watch.close();
      entry.channel.shutdownNow();
    }
  }
}
