package io.spinecut.cluster.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.cluster.security.ClusterSecrets;
import io.spinecut.cluster.security.KeyFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;

/** An HTTPS server on loopback that sends whatever text it is given, and then hangs up. */
final class RawServer implements AutoCloseable {
  /** {@code turn} counts from 1, since the last {@link #replyWith}. */
  record Request(int turn, List<String> lines) {
    String target() {
      return lines.getFirst().split(" ", -1)[1];
    }

    String header(String name) {
      return lines.stream()
          .filter(line -> line.regionMatches(true, 0, name + ":", 0, name.length() + 1))
          .map(line -> line.substring(name.length() + 1).strip())
          .findFirst()
          .orElse("");
    }

    int start() {
      return Integer.parseInt("0" + header("Range").replaceAll("\\D", ""));
    }
  }

  private final ServerSocket listener;
  private final AtomicInteger turns = new AtomicInteger();
  private volatile Function<Request, String> replies = _ -> "";

  /** Its authority goes to {@code ca.pem} in the folder. */
  RawServer(Path secrets) throws IOException, GeneralSecurityException {
    var _ = ClusterSecrets.create(secrets, List.of());
    KeyManager key =
        KeyFiles.keyManager(
            secrets.resolve(ClusterSecrets.API_CERTIFICATE),
            secrets.resolve(ClusterSecrets.API_KEY));
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(new KeyManager[] {key}, null, null);
    listener =
        tls.getServerSocketFactory().createServerSocket(0, 0, InetAddress.getLoopbackAddress());
    Thread.ofPlatform().daemon().start(this::serve);
  }

  String url() {
    return "https://127.0.0.1:" + listener.getLocalPort();
  }

  void replyWith(Function<Request, String> replies) {
    turns.set(0);
    this.replies = replies;
  }

  private void serve() {
    while (!listener.isClosed()) {
      try (Socket socket = listener.accept()) {
        socket.setTcpNoDelay(true);
        var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        List<String> lines = in.lines().takeWhile(line -> !line.isEmpty()).toList();
        if (!lines.isEmpty()) {
          String reply = replies.apply(new Request(turns.incrementAndGet(), lines));
          socket.getOutputStream().write(reply.getBytes(UTF_8));
        }
      } catch (IOException | UncheckedIOException e) {
        // The client has left, or the test is over.
      }
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
