package io.spinecut.cluster.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.cluster.security.AuditLog;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApiServerTest {
  @Test
  void noClientIsServedUntilAFirstRequestHasGoneThroughAlone(@TempDir Path folder)
      throws Exception {
    CompletableFuture<Boolean> entered = new CompletableFuture<>();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    BooleanSupplier ready = () -> entered.complete(true) && released.join();
    var listener = new ApiServer.Listener("127.0.0.1", freePort(), null);
    try (AuditLog audit = new AuditLog(folder, InstantSource.system())) {
      var guard = new ApiServer.Guard(_ -> Optional.empty(), audit);
      var starting =
          CompletableFuture.supplyAsync(() -> new ApiServer(listener, guard, new Routes(), ready));
      entered.get(60, TimeUnit.SECONDS);

      try (Socket client = new Socket(listener.host(), listener.port())) {
        client.getOutputStream().write("GET /health HTTP/1.0\r\n\r\n".getBytes(US_ASCII));
        client.setSoTimeout(500);
        assertThatThrownBy(() -> client.getInputStream().read())
            .isInstanceOf(SocketTimeoutException.class);

        released.complete(true);
        try (ApiServer _ = starting.get(60, TimeUnit.SECONDS)) {
          client.setSoTimeout(60_000);
          assertThat(new String(client.getInputStream().readAllBytes(), US_ASCII))
              .contains(" 200 OK");
        }
      }
    }
  }

  private static int freePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0)) {
      return socket.getLocalPort();
    }
  }
}
