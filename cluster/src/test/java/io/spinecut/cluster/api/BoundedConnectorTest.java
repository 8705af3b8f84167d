package io.spinecut.cluster.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Server;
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

  private static Socket ask(int port) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write("GET / HTTP/1.1\r\nHost: x\r\n\r\n".getBytes(US_ASCII));
    return socket;
  }
}
