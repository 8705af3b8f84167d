package io.spinecut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsServer;
import io.spinecut.client.ApiException;
import io.spinecut.client.Request;
import io.spinecut.client.SpinecutClient;
import io.spinecut.cluster.catalog.proto.Upload.State;
import io.spinecut.cluster.ingest.proto.SourceDescription;
import io.spinecut.cluster.remote.RemoteSettings;
import io.spinecut.cluster.storage.Envelope;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fetch is sent again under its ID, while its source changes or goes. */
final class RepeatedFetchTest {
  private static final byte[] ROWS = "1\n2\n".getBytes(UTF_8);
  private static final byte[] SECOND_DAY = "3\n4\n".getBytes(UTF_8);

  private final StorageRig rig;
  private final SpinecutClient client;
  private final HttpsServer server;
  private final String url;
  private volatile CompletableFuture<Boolean> mayServe = CompletableFuture.completedFuture(true);
  private boolean appends;
  private volatile byte[] padding = {};
  private volatile int status = 200;
  private volatile String tag = "first";

  RepeatedFetchTest(@TempDir Path dir) throws IOException, GeneralSecurityException {
    rig = new StorageRig(dir, 3);
    client = rig.client(StorageRig.TOKEN);
    server = LoopbackHttps.start(dir.resolve("secrets"), this::serve);
    url = "https://127.0.0.1:" + server.getAddress().getPort() + "/";
    Files.writeString(
        dir.resolve("secrets").resolve(RemoteSettings.FILE),
        "allow = " + url + "\nauthority = ca.pem");
  }

  @AfterEach
  void stop() {
    rig.close();
    server.stop(0);
  }

  private void serve(HttpExchange exchange) throws IOException {
    mayServe.join();
    try (exchange) {
      exchange.getResponseHeaders().add("ETag", '"' + tag + '"');
      exchange.sendResponseHeaders(status, ROWS.length + padding.length);
      boolean isSecond = "day=2".equals(exchange.getRequestURI().getQuery());
      exchange.getResponseBody().write(isSecond ? SECOND_DAY : ROWS);
      exchange.getResponseBody().write(padding);
    }
  }

  @Test
  void aRetryGetsItsVersionWhateverHasBecomeOfTheFile() {
    Request retry = fetch("").header("Spinecut-Upload", begin());
    client.call(retry);
    tag = "second";
    for (int reply : List.of(200, 403, 404)) {
      status = reply;
      assertThat(client.call(retry).number("version")).isOne();
    }
  }

  @Test
  void aRerunIsToldThatItsIdHasMadeAVersion() {
    client.call(fetch(""));
    tag = "second";
    assertThat(refusal(fetch("")))
        .contains("SOURCE_CHANGED", "made version 1")
        .doesNotContain("another ID");
    status = 403;
    assertThat(refusal(fetch(""))).contains("SOURCE_REFUSED", "made version 1");
    status = 404;
    assertThat(client.call(fetch("")).number("version")).isOne();
  }

  @Test
  void aRefusalIsFinalForEveryCopy() {
    Request changed = fetch("").header("Spinecut-Upload", begin());
    tag = "second";
    assertThat(refusal(changed)).contains("SOURCE_CHANGED");
    tag = "first";
    assertThat(refusal(changed)).contains("SOURCE_CHANGED");

    Request missing = fetch("").header("Spinecut-Upload", begin());
    status = 404;
    assertThat(refusal(missing)).contains("NO_SUCH_SOURCE");
    status = 200;
    assertThat(refusal(missing)).contains("NO_SUCH_SOURCE");
    assertThat(refusal(fetch(""))).contains("NO_SUCH_SOURCE");
    assertThat(client.call(fetch("").header("Spinecut-Upload", begin())).number("version")).isOne();
  }

  @Test
  void afterAServersRefusalOnlyANewBeginningResumes() {
    String upload = begin();
    Request copy = fetch("").header("Spinecut-Upload", upload);
    status = 403;
    assertThat(refusal(copy)).contains("SOURCE_REFUSED");
    status = 200;
    assertThat(refusal(copy)).contains("SOURCE_REFUSED");
    assertThat(refusal(fetch(""))).contains("SOURCE_REFUSED", "Spinecut-Upload");
    assertThat(begin()).isEqualTo(upload);
    assertThat(client.call(copy).number("version")).isOne();
  }

  @Test
  void butNotOneWhoseClientHasLeft() throws IOException {
    Request copy = fetch("").header("Spinecut-Upload", begin());
    status = 403;
    assertThat(refusal(copy)).contains("SOURCE_REFUSED");
    status = 200;
    mayServe = new CompletableFuture<>();
    String order = "{\"sources\":[\"" + url + "a.jsonl\"]}";
    try (Socket socket =
        rig.open("POST /v1/documents/d/fetch/begin", "Idempotency-Key: k\r\n", order)) {
      socket.shutdownOutput();
      mayServe.complete(true);
      assertThat(socket.getInputStream()).asString(UTF_8).contains("REQUEST_OVERTAKEN");
    }
    assertThat(refusal(copy)).contains("SOURCE_REFUSED");
  }

  @Test
  void aQueryTellsFilesApartButASignatureDoesNot() {
    client.call(fetch("?day=1&X-Amz-Date=1&X-Amz-Signature=a"));
    assertThat(client.call(fetch("?day=1&X-Amz-Date=2&X-Amz-Signature=b")).number("version"))
        .isOne();
    assertThat(refusal(fetch("?day=2&X-Amz-Date=1&X-Amz-Signature=a"))).contains("SOURCE_CHANGED");
    assertThat(refusal(fetch("?day=1&expires=2027"))).contains("SOURCE_CHANGED");
  }

  @Test
  void evenAShortFetchEndsWithItsClient() throws IOException {
    mayServe = new CompletableFuture<>();
    String order = "{\"sources\":[\"" + url + "a.jsonl\"]}";
    try (Socket socket = rig.open("POST /v1/documents/d/fetch", "", order)) {
      socket.shutdownOutput();
      mayServe.complete(true);
      assertThat(socket.getInputStream()).asString(UTF_8).contains("CANCELLED");
    }
    assertThat(rig.catalog.documents()).isEmpty();
  }

  @Test
  void aServersRefusalStopsAnAppendThatHasFetchedEverything() throws InterruptedException {
    client.call(new Request("PUT", "documents", "d").parameter("format", "jsonl").bytes(ROWS));
    appends = true;
    String upload = begin();
    String turn = "append-" + "d".hashCode();
    assertThat(rig.catalog.acquireLease(turn, "test", Duration.ofHours(1))).isTrue();
    var waiting =
        CompletableFuture.supplyAsync(
            () -> refusal(fetch("").header("Spinecut-Upload", upload)), Thread::startVirtualThread);
    while (!waiting.isDone() && !rig.catalog.progress(upload).containsKey("sealing")) {
      Thread.sleep(20);
    }
    status = 403;
    assertThat(refusal(fetch("").header("Spinecut-Upload", upload))).contains("SOURCE_REFUSED");
    var _ = rig.catalog.acquireLease(turn, "test", Duration.ZERO);
    assertThat(waiting.join()).contains("SOURCE_REFUSED");
  }

  @Test
  void anIdThatTheLastReleaseBeganStillTakesItsUrl() {
    var _ = beginAsTheLastRelease();
    Request begin = order(new Request("POST", "documents", "d", "fetch", "begin"), "?day=1");
    Request fetch = fetch("?day=1").header("Spinecut-Upload", client.call(begin).text("upload"));
    assertThat(client.call(fetch).number("version")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onceItHasAVersionTheBytesDecide(boolean isAppend) {
    if (isAppend) {
      client.call(new Request("PUT", "documents", "d").parameter("format", "jsonl").bytes(ROWS));
    }
    appends = isAppend;
    Request first = fetch("?day=1").header("Spinecut-Upload", beginAsTheLastRelease());
    long version = client.call(first).number("version");

    assertThat(client.call(fetch("?day=1")).number("version")).isEqualTo(version);
    assertThat(refusal(fetch("?day=2"))).contains("SOURCE_CHANGED", "made version " + version);
    assertThat(rig.catalog.versions("d")).hasSize((int) version);
  }

  @Test
  void soTheyDoForAUrlWithoutAQuery() {
    client.call(fetch("?day=2").header("Spinecut-Upload", beginAsTheLastRelease()));
    assertThat(refusal(fetch(""))).contains("SOURCE_CHANGED");
  }

  @Test
  void andForALargeFileWhoseComparisonAClientWatches() {
    padding = (" ".repeat(1_023) + "\n").repeat(65 << 10).getBytes(UTF_8);
    client.call(fetch("?day=2").header("Spinecut-Upload", beginAsTheLastRelease()));

    String watched = begin();
    assertThat(client.call(new Request("GET", "uploads", watched)).number("totalBytes"))
        .isEqualTo(ROWS.length + padding.length);
    assertThat(refusal(fetch("").header("Spinecut-Upload", watched)))
        .contains("SOURCE_CHANGED", "made version 1");
  }

  @Test
  void aComparisonCanBeRepeatedAndLeavesNoUploadOpen() {
    client.call(fetch("").header("Spinecut-Upload", beginAsTheLastRelease()));
    String watched = begin();
    for (int copy = 0; copy < 2; copy++) {
      assertThat(client.call(fetch("").header("Spinecut-Upload", watched)).number("version"))
          .isOne();
    }
    assertThat(rig.catalog.upload(watched).orElseThrow().getState()).isEqualTo(State.ABORTED);
    rig.catalog.removeDocument("d");
    assertThat(refusal(fetch("").header("Spinecut-Upload", watched))).contains("has been removed");
  }

  /** That left the query out of its digest of the listing, and had none of the order. */
  private String beginAsTheLastRelease() {
    String queryless = begin();
    byte[] source = rig.catalog.upload(queryless).orElseThrow().getSource().toByteArray();
    client.abort(queryless);
    var old = Envelope.unwrap(source, SourceDescription.parser()).toBuilder().clearOrder().build();
    return rig.catalog
        .beginUpload(
            StorageRig.TOKEN,
            "d",
            "k",
            OptionalLong.empty(),
            ByteString.copyFrom(Envelope.wrap(old)),
            Duration.ofHours(1))
        .getId();
  }

  private String begin() {
    return client
        .call(order(new Request("POST", "documents", "d", "fetch", "begin"), ""))
        .text("upload");
  }

  private Request fetch(String query) {
    return order(new Request("POST", "documents", "d", "fetch"), query);
  }

  private Request order(Request request, String query) {
    return request
        .header("Idempotency-Key", "k")
        .json(Map.of("sources", List.of(url + "a.jsonl" + query), "append", appends));
  }

  private String refusal(Request request) {
    ApiException refusal = catchThrowableOfType(ApiException.class, () -> client.call(request));
    assertThat(refusal).isNotNull();
    return refusal.code() + ": " + refusal.getMessage();
  }
}
