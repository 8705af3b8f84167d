package io.spinecut.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.client.ApiException;
import io.spinecut.client.Authority;
import io.spinecut.client.ClientSettings;
import io.spinecut.client.SpinecutClient;
import io.spinecut.cluster.security.ClusterSecrets;
import io.spinecut.cluster.security.KeyFiles;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client tells a record that was damaged on its way from a certificate that it distrusts. */
final class DamagedHandshakeTest {
  private static final byte START_OF_ENCRYPTION = 20;

  @ParameterizedTest
  @CsvSource({"1, UNREACHABLE", "0, UNTRUSTED_CERTIFICATE"})
  void onlyTheCertificateIsFinal(byte flip, String code, @TempDir Path dir)
      throws IOException, GeneralSecurityException {
    var _ = ClusterSecrets.create(dir, List.of());
    KeyManager key =
        KeyFiles.keyManager(
            dir.resolve(ClusterSecrets.API_CERTIFICATE), dir.resolve(ClusterSecrets.API_KEY));
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(new KeyManager[] {key}, null, null);
    try (var server = new Server(tls, flip)) {
      Thread.startVirtualThread(server::serve);
      var settings = ClientSettings.of(List.of("https://127.0.0.1:" + server.getLocalPort()), "t");
      if (flip != 0) {
        settings = settings.withTls(Authority.trusting(dir.resolve("ca.pem")));
      }
      var client = new SpinecutClient(settings.withPatience(Duration.ZERO));

      assertThatThrownBy(client::status)
          .isInstanceOfSatisfying(ApiException.class, e -> assertThat(e.code()).isEqualTo(code));
    }
  }

  private static final class Server extends ServerSocket {
    private final SSLContext tls;
    private final byte flip;

    Server(SSLContext tls, byte flip) throws IOException {
      super(0, 0, InetAddress.getLoopbackAddress());
      this.tls = tls;
      this.flip = flip;
    }

    void serve() {
      while (!isClosed()) {
        try (var plain = new Link()) {
          implAccept(plain);
          var socket = (SSLSocket) tls.getSocketFactory().createSocket(plain, null, true);
          socket.setEnabledProtocols(new String[] {"TLSv1.2"});
          // The JDK reports damage under other ciphers with another exception.
          socket.setEnabledCipherSuites(new String[] {"TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA256"});
          socket.startHandshake();
        } catch (IOException e) {
          // The client has hung up, or the test is over.
        }
      }
    }

    private final class Link extends Socket {
      private boolean isEncrypted;

      @Override
      public OutputStream getOutputStream() throws IOException {
        return new FilterOutputStream(super.getOutputStream()) {
          @Override
          public void write(byte[] record, int at, int length) throws IOException {
            if (isEncrypted) {
              record[at + length - 1] ^= flip;
            }
            isEncrypted |= record[at] == START_OF_ENCRYPTION;
            out.write(record, at, length);
          }
        };
      }
    }
  }
}
