package io.spinecut.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.security.TestIdentity;
import io.spinecut.cluster.storage.proto.Done;
import io.spinecut.cluster.storage.proto.FillRequest;
import io.spinecut.cluster.storage.proto.StorageGrpc;
import io.spinecut.cluster.storage.proto.WriteRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;

/** What becomes of a connection that is crowded, or whose other end vanishes without a word. */
class ConnectionsTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int PATIENCE_SECONDS = 40;

  private final Semaphore started = new Semaphore(0);
  private final Semaphore cancelled = new Semaphore(0);

  /** It answers a write, and never a fill. */
  private RpcServer server(int port) {
    var service =
        new StorageGrpc.StorageImplBase() {
          @Override
          public void write(WriteRequest request, StreamObserver<Done> reply) {
            Replies.unary(reply, Done::getDefaultInstance);
          }

          @Override
          public void fill(FillRequest request, StreamObserver<Done> reply) {
            Context.current().addListener(_ -> cancelled.release(), Runnable::run);
            started.release();
          }
        };
    return RpcServer.start("127.0.0.1", port, TestIdentity.NODE, List.of(service));
  }

  private static Future<Done> fill(Channel channel) {
    return StorageGrpc.newFutureStub(channel).fill(FillRequest.getDefaultInstance());
  }

  private static Future<Done> write(Channel channel) {
    return StorageGrpc.newFutureStub(channel)
        .withWaitForReady()
        .write(WriteRequest.getDefaultInstance());
  }

  /** Netty has limits of its own on open streams and on resets, which gRPC must have lifted. */
  @Test
  void thousandsOfCallsCanBeOpenAndCancelledBesideAnother() throws Exception {
    int count = 5_000;
    try (RpcServer server = server(0);
        Channels channels = new Channels(TestIdentity.NODE)) {
      Channel channel = channels.get(server.address());
      Future<Done> bystander = fill(channel);
      List<Future<Done>> calls = Stream.generate(() -> fill(channel)).limit(count).toList();
      assertThat(started.tryAcquire(count + 1, PATIENCE_SECONDS, TimeUnit.SECONDS)).isTrue();
      calls.forEach(call -> call.cancel(true));
      assertThat(cancelled.tryAcquire(count, PATIENCE_SECONDS, TimeUnit.SECONDS)).isTrue();
      assertThat(write(channel)).succeedsWithin(Duration.ofSeconds(PATIENCE_SECONDS));
      assertThat(bystander).isNotDone();
    }
  }

  /** Until then a worker keeps the memory of each slice that it was being sent. */
  @Test
  void theCallsOfACallerThatVanishesEnd() throws Exception {
    AtomicBoolean cut = new AtomicBoolean();
    try (RpcServer server = server(0);
        var relay = new ServerSocket(0, 1, LOOPBACK);
        Channels channels = Channels.forTransfers(TestIdentity.NODE)) {
      var _ = fill(channels.get("127.0.0.1:" + relay.getLocalPort()));
      try (Socket near = relay.accept();
          Socket far = new Socket(LOOPBACK, server.port())) {
        forward(near, far, cut);
        forward(far, near, cut);
        assertThat(started.tryAcquire(PATIENCE_SECONDS, TimeUnit.SECONDS)).isTrue();
        cut.set(true);
        assertThat(cancelled.tryAcquire(PATIENCE_SECONDS, TimeUnit.SECONDS)).isTrue();
      }
    }
  }

  private static void forward(Socket from, Socket to, AtomicBoolean cut) {
    Thread.startVirtualThread(() -> {
      byte[] bytes = new byte[1 << 16];
      try {
        for (int count; (count = from.getInputStream().read(bytes)) > 0 && !cut.get(); ) {
          to.getOutputStream().write(bytes, 0, count);
        }
      } catch (IOException closed) {
        // The test is over.
      }
    });
  }

  /** No timeout of gRPC's or Netty's covers the wait for a server's first frame. */
  @Test
  void aNodeThatVanishesJustAfterTheHandshakeIsReachedWhenItIsBack() throws Exception {
    int port = FreePorts.next();
    try (Channels channels = new Channels(TestIdentity.NODE)) {
      Channel channel = channels.get("127.0.0.1:" + port);
      try (var _ = shakeHandsOnce(port);
          var _ = server(port)) {
        assertThat(write(channel)).succeedsWithin(Duration.ofSeconds(PATIENCE_SECONDS));
      }
    }
  }

  private static Socket shakeHandsOnce(int port) throws IOException, GeneralSecurityException {
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(new KeyManager[] {TestIdentity.NODE.keyManager()}, null, null);
    try (var listener = tls.getServerSocketFactory().createServerSocket(port, 1, LOOPBACK)) {
      SSLSocket socket = (SSLSocket) listener.accept();
      socket.setHandshakeApplicationProtocolSelector((_, _) -> "h2");
      socket.startHandshake();
      return socket;
    }
  }
}
