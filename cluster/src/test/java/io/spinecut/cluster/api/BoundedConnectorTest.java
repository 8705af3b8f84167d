package io.spinecut.cluster.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.Callback;
import org.junit.jupiter.api.Test;

class BoundedConnectorTest {
  @Test
  void aConnectionPastTheBoundWaitsUntilIdleOnesHaveMadeRoom() throws Exception {
    Server server = new Server();
    var connector = new BoundedConnector(server, null, new HttpConnectionFactory(), 2);
    connector.setHost(InetAddress.getLoopbackAddress().getHostAddress());
    connector.setIdleTimeout(600_000);
    server.addConnector(connector);
    server.start();
    int port = connector.getLocalPort();
    try (Socket first = ask(port)) {
      assertThat(first.getInputStream().read()).isEqualTo('H');
      try (Socket second = ask(port)) {
        assertThat(second.getInputStream().read()).isEqualTo('H');
        try (Socket third = ask(port)) {
          third.setSoTimeout(200);
          assertThatThrownBy(() -> third.getInputStream().read())
              .isInstanceOf(SocketTimeoutException.class);
          third.setSoTimeout(60_000);
          assertThat(third.getInputStream().read()).isEqualTo('H');
        }
      }
    } finally {
      server.stop();
    }
  }

  @Test
  void roomIsNotMadeAtTheCostOfADownload() throws Exception {
    var download = new Download();
    try (Socket paused = download.start(3, 600_000);
        Socket idle = new Socket(paused.getInetAddress(), paused.getPort())) {
      while (download.server.getConnectors()[0].getConnectedEndPoints().size() < 2) {
        Thread.sleep(10);
      }
      try (var _ = new Socket(paused.getInetAddress(), paused.getPort())) {
        idle.setSoTimeout(60_000);
        assertThat(idle.getInputStream().read()).isEqualTo(-1);
      }
      // Its write has waited for longer than the other connection lasted.
      paused.getInputStream().skipNBytes(Download.BYTES);
      assertThat(download.sent.get()).isTrue();
    } finally {
      download.server.stop();
    }
  }

  /** It reads in each timeout far less than the third of a buffer that would wake the writer. */
  @Test
  void aSlowReaderIsKeptAndOneThatStopsIsNot() throws Exception {
    var download = new Download();
    try (Socket slow = download.start(2, 3_000)) {
      InputStream body = slow.getInputStream();
      for (int read = 0; read < 70; read++) {
        body.skipNBytes(12 << 10);
        Thread.sleep(Duration.ofMillis(100));
      }
      assertThat(download.sent).isNotDone();
      assertThatThrownBy(download.sent::get).hasRootCauseInstanceOf(TimeoutException.class);
    } finally {
      download.server.stop();
    }
  }

  /** A server with a reply that is longer than the sockets' buffers. */
  private static final class Download extends Handler.Abstract {
    static final int BYTES = 32 << 20;

    final Server server = new Server();
    final CompletableFuture<Boolean> sent = new CompletableFuture<>();
    private final CountDownLatch asked = new CountDownLatch(1);

    Socket start(int mostConnections, long idleMillis) throws Exception {
      var connector =
          new BoundedConnector(server, null, new HttpConnectionFactory(), mostConnections);
      connector.setHost(InetAddress.getLoopbackAddress().getHostAddress());
      connector.setIdleTimeout(idleMillis);
      server.addConnector(connector);
      server.setHandler(this);
      server.start();
      Socket socket = ask(connector.getLocalPort());
      asked.await();
      return socket;
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) {
      var _ = BoundedConnector.protect(request);
      response.write(
          true,
          ByteBuffer.allocateDirect(BYTES),
          Callback.from(() -> sent.complete(true), sent::completeExceptionally));
      asked.countDown();
      return true;
    }
  }

  private static Socket ask(int port) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write("GET / HTTP/1.1\r\nHost: x\r\n\r\n".getBytes(US_ASCII));
    return socket;
  }
}
