package io.spinecut.cluster.rpc;

import io.grpc.BindableService;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallExecutorSupplier;
import io.grpc.ServerInterceptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.RecvByteBufAllocator;
import io.grpc.netty.shaded.io.netty.channel.WriteBufferWaterMark;
import io.grpc.netty.shaded.io.netty.util.ResourceLeakDetector;
import io.grpc.netty.shaded.io.netty.util.internal.ThreadExecutorMap;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.HeapShare;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A node's port for other nodes. Only a caller with the cluster's certificate gets past the
 * handshake. Handlers run on virtual threads, so they may block.
 */
public final class RpcServer implements AutoCloseable {
  /**
   * Marks a service whose handlers only hand work over. They run on the network's own thread, so
   * they never wait for a virtual thread's carrier that file work is holding.
   */
  public interface NonBlocking {}

  /**
   * The largest message that a node takes. It is copied a few times before anything can refuse it.
   */
  public static final int MAX_MESSAGE_BYTES =
      (int) Math.min(256 << 20, HeapShare.LARGEST_MESSAGE.bytes());

  static final int MAX_METADATA_BYTES = 32 << 10;

  /** By default a connection moves 64 KiB with each system call, and wakes its peer as often. */
  static final WriteBufferWaterMark WRITE_AHEAD = new WriteBufferWaterMark(256 << 10, 512 << 10);

  static final RecvByteBufAllocator READS =
      new AdaptiveRecvByteBufAllocator(64, 2 << 10, 256 << 10);

  /**
   * What a call may be sent before it reads. Left to adapt this, gRPC measures each connection with
   * a ping for every burst that it receives.
   */
  static final int WINDOW_BYTES = Math.clamp(HeapShare.STREAM_WINDOW.bytes(), 1 << 20, 4 << 20);

  /**
   * Either end pings a connection that has been silent this long, and drops it after as long again.
   * It is the least that gRPC lets a caller set.
   */
  static final int SILENCE_SECONDS = 10;

  static {
    // It records a stack trace for one buffer in 128.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
  }

  private final String host;
  private final Server server;
  private final ExecutorService handlers;

  private RpcServer(String host, Server server, ExecutorService handlers) {
    this.host = host;
    this.server = server;
    this.handlers = handlers;
  }

  /** Listens on {@code host} alone. Port 0 takes any free port. */
  public static RpcServer start(
      String host,
      int port,
      NodeIdentity identity,
      List<? extends BindableService> services,
      ServerInterceptor... interceptors) {
    ExecutorService handlers =
        Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("rpc").factory());
    List<ServerServiceDefinition> quick =
        services.stream()
            .filter(NonBlocking.class::isInstance)
            .map(BindableService::bindService)
            .toList();
    ServerServiceDefinition trunks = new TrunkService(quick).bindService();
    Set<String> nonBlocking =
        Stream.concat(quick.stream(), Stream.of(trunks))
            .map(service -> service.getServiceDescriptor().getName())
            .collect(Collectors.toSet());
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(
                new InetSocketAddress(host, port),
                TlsServerCredentials.newBuilder()
                    .keyManager(identity.keyManager())
                    .trustManager(identity.trustManager())
                    .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
                    .build())
            .withChildOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WRITE_AHEAD)
            .withChildOption(ChannelOption.RECVBUF_ALLOCATOR, READS)
            .flowControlWindow(WINDOW_BYTES)
            .directExecutor()
            .callExecutor(
                new ServerCallExecutorSupplier() {
                  @Override
                  public <Q, R> Executor getExecutor(ServerCall<Q, R> call, Metadata headers) {
                    String service = call.getMethodDescriptor().getServiceName();
                    return nonBlocking.contains(service) ? Runnable::run : handlers;
                  }
                })
            .maxInboundMessageSize(MAX_MESSAGE_BYTES)
            .maxInboundMetadataSize(MAX_METADATA_BYTES)
            .keepAliveTime(SILENCE_SECONDS, TimeUnit.SECONDS)
            .keepAliveTimeout(SILENCE_SECONDS, TimeUnit.SECONDS)
            .permitKeepAliveTime(1, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true);
    services.forEach(builder::addService);
    builder.addService(trunks);
    List.of(interceptors).forEach(builder::intercept);
    try {
      return new RpcServer(host, builder.build().start(), handlers);
    } catch (IOException e) {
      handlers.shutdown();
      throw new SpinecutException(
          SpinecutException.Kind.INVALID,
          "CANNOT_LISTEN",
          "cannot listen on "
              + host
              + ":"
              + port
              + ": "
              + (e.getCause() == null ? e : e.getCause()),
          e);
    }
  }

  /**
   * The thread that runs this handler of a {@link NonBlocking} service. A reply that is sent from
   * there takes one write, where another thread's takes one for each of its frames.
   */
  public static Executor networkThread() {
    return Objects.<Executor>requireNonNullElse(ThreadExecutorMap.currentExecutor(), Runnable::run);
  }

  public int port() {
    return server.getPort();
  }

  /** What {@link Channels#get} takes to reach this server. */
  public String address() {
    return Channels.address(host, port());
  }

  /** Closes every connection at once, as a crash would: callers go to another node. */
  @Override
  public void close() {
    server.shutdownNow();
    try {
      server.awaitTermination(5, TimeUnit.SECONDS);
      handlers.shutdownNow();
      // An interrupted handler may still be making a file.
      var _ = handlers.awaitTermination(2, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      handlers.shutdownNow();
      Thread.currentThread().interrupt();
    }
  }
}
