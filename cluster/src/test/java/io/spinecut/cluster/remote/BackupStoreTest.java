package io.spinecut.cluster.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.ByteSource;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Faults of a store that the real server of ObjectStoreBackupTest can't be made to have. */
final class BackupStoreTest {
  private static final String URL = "s3://vault/b/files/a";
  private static final ByteSource CHUNK = ByteSource.wrap(new byte[2 << 20]);

  private final HttpServer server;
  private final Path settings;
  private final BackupStore store;

  BackupStoreTest(@TempDir Path dir) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    settings =
        Files.write(
            dir.resolve(RemoteSettings.FILE),
            List.of(
                "backups = s3://vault/b",
                "s3.endpoint = http://127.0.0.1:" + server.getAddress().getPort(),
                "s3.accessKey = madeup",
                "s3.secretKey = madeup"));
    store = new BackupStore(settings, Duration.ofMinutes(1));
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  private void serve(HttpHandler handler) {
    server.createContext("/", handler);
  }

  private static void answer(HttpExchange exchange, int status, String code) throws IOException {
    try (exchange) {
      exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
      byte[] body = ("<Error><Code>" + code + "</Code></Error>").getBytes(UTF_8);
      exchange.sendResponseHeaders(status, status == 200 ? -1 : body.length);
      if (status != 200) {
        exchange.getResponseBody().write(body);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "409,OperationAborted",
    "400,BadDigest",
    "400,ExpiredToken",
    "403,RequestTimeTooSkewed"
  })
  void aReplyThatAsksForAnotherTryGetsOne(int status, String code) {
    var turns = new AtomicInteger();
    List<String> headers = new CopyOnWriteArrayList<>();
    serve(it -> {
      headers.addAll(it.getRequestHeaders().keySet());
      answer(it, turns.incrementAndGet() <= 3 ? status : 200, code);
    });
    store.write(URL, CHUNK);
    assertThat(turns).hasValue(4);
    assertThat(headers).doesNotContain("Expect");
  }

  @Test
  void aRefusalIsFinalButAMissingObjectIsDeleted() {
    serve(it -> answer(it, it.getRequestMethod().equals("PUT") ? 403 : 404, "No"));
    store.delete(URL);
    assertThatThrownBy(() -> store.write(URL, CHUNK))
        .isInstanceOfSatisfying(
            SpinecutException.class, it -> assertThat(it.code()).isEqualTo("SOURCE_REFUSED"));
  }

  @Test
  void aServerThatStopsReadingIsLeft() {
    serve(_ -> {});
    var impatient = new BackupStore(settings, Duration.ofMillis(200));
    assertThatThrownBy(() -> impatient.write(URL, ByteSource.wrap(new byte[64 << 20])))
        .isInstanceOfSatisfying(SpinecutException.class, it -> assertThat(it.retryable()).isTrue());
  }
}
