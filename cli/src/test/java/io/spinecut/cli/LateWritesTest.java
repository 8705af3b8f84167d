package io.spinecut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.spinecut.client.ApiException;
import io.spinecut.client.Request;
import io.spinecut.client.Source;
import io.spinecut.client.SpinecutClient;
import io.spinecut.client.Upload;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Copies of a write reach the first coordinator after the second has given a final answer. */
final class LateWritesTest {
  private static final String APPEND = "POST /v1/documents/d/append?format=jsonl";
  private static final String PUT = "PUT /v1/documents/d?format=jsonl";
  private static final String KEY = "Idempotency-Key: k\r\n";

  private final StorageRig rig;
  private final SpinecutClient client;

  LateWritesTest(@TempDir Path dir) {
    rig = new StorageRig(dir, 3);
    client = rig.clientOf(1);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void aRefusedAppendStaysRefusedButItsIdCanRunAgain() throws IOException {
    storeXml();
    rig.stall(0);
    Request append =
        rows(new Request("POST", "documents", "d", "append"), "1\n").header("Idempotency-Key", "k");
    assertThat(catchThrowableOfType(ApiException.class, () -> client.call(append)).code())
        .isEqualTo("WRONG_FORMAT");
    store("1\n");
    assertThat(send(APPEND, KEY, "1\n")).contains("400", "WRONG_FORMAT");
    assertThat(content()).isEqualTo("1\n");

    client.call(append.header("Spinecut-Upload", begin("uploads", "append")));
    assertThat(content()).isEqualTo("1\n1\n");
  }

  @Test
  void soItDoesIfAProxyHeldItsCopyBack() throws IOException {
    storeXml();
    Request append =
        rows(new Request("POST", "documents", "d", "append"), "1\n").header("Idempotency-Key", "k");
    assertThat(catchThrowableOfType(ApiException.class, () -> client.call(append)).code())
        .isEqualTo("WRONG_FORMAT");
    store("1\n");
    assertThat(send(APPEND, KEY, "1\n")).contains("WRONG_FORMAT");
    assertThat(content()).isEqualTo("1\n");
  }

  @Test
  void aPutDoesNotBringBackWhatARemovalHasEnded() throws IOException {
    store("0\n");
    rig.stall(0);
    var _ = begin("uploads");
    rig.catalog.removeDocument("d");
    assertThat(send(PUT, KEY, "1\n")).contains("UPLOAD_CLOSED");
    assertThat(rig.catalog.documents()).isEmpty();
  }

  @Test
  void norDoesAnAppend() throws IOException {
    store("0\n");
    rig.stall(0);
    var _ = begin("uploads", "append");
    rig.catalog.removeDocument("d");
    assertThat(send(APPEND, KEY, "1\n")).contains("UPLOAD_CLOSED");
    assertThat(rig.catalog.documents()).isEmpty();
  }

  @Test
  void aCopyDoesNotJoinTheNextRunOfItsId() throws IOException {
    rig.stall(0);
    client.abort(begin("uploads"));
    String next = begin("uploads");
    assertThat(send(PUT, KEY, "1\n")).contains("UPLOAD_CLOSED");
    assertThat(send(PUT, KEY + naming(next), "2\n")).contains("201 Created");
    assertThat(content()).isEqualTo("2\n");
  }

  /** No coordinator can see that a proxy has held it back. */
  @Test
  void aCopyThatNamesItsUploadEndsWithIt() throws IOException {
    store("0\n");
    String upload = begin("uploads", "append");
    client.abort(upload);
    assertThat(send(APPEND, KEY + naming(upload), "1\n")).contains("UPLOAD_CLOSED");
    assertThat(send(APPEND, naming(begin("uploads", "append")), "1\n")).contains("BAD_REQUEST");
    assertThat(content()).isEqualTo("0\n");
  }

  @Test
  void aRefusalEndsTheAttemptsThatCameBeforeIt() throws IOException {
    store("0\n");
    String upload = begin("uploads", "append");
    storeXml();
    assertThat(send(APPEND, KEY + naming(upload), "1\n")).contains("WRONG_FORMAT");
    store("0\n");
    assertThat(send(APPEND, KEY + naming(upload), "1\n")).contains("WRONG_FORMAT");
    assertThat(content()).isEqualTo("0\n");
  }

  @Test
  void aHeldUpWriteIsStoredOnlyIfItsClientStillWaits() throws IOException {
    store("0\n");
    rig.stall(0);
    assertThat(sendAndLeave(APPEND, "", "1\n")).contains("REQUEST_OVERTAKEN");
    assertThat(send(APPEND, "", "2\n")).contains("201 Created");
    assertThat(send(APPEND, KEY, "3\n")).contains("201 Created");
    assertThat(content()).isEqualTo("0\n2\n3\n");
  }

  @Test
  void aHeldUpWriteWhoseClientHasLeftDoesNotEndItsKey() throws IOException {
    store("0\n");
    rig.stall(0);
    assertThat(sendAndLeave(APPEND, KEY, "1\n")).contains("REQUEST_OVERTAKEN");
    assertThat(send(APPEND, KEY, "1\n")).contains("201 Created");
    assertThat(content()).isEqualTo("0\n1\n");
  }

  @Test
  void aHeldUpCommitWhoseClientHasLeftReplacesNothing() throws IOException {
    String upload = begin("uploads");
    client.call(rows(new Request("PUT", "uploads", upload), "1\n"));
    rig.stall(0);
    store("0\n");
    assertThat(sendAndLeave(commit(upload, "1\n"), "", "")).contains("REQUEST_OVERTAKEN");
    assertThat(content()).isEqualTo("0\n");
  }

  @Test
  void anAppendThatIsToldToUseAnotherIdIsNotCommittedLater(@TempDir Path dir) throws IOException {
    store("0\n");
    String upload = begin("uploads", "append");
    client.call(rows(new Request("PUT", "uploads", upload), "1\n"));
    Source grown = Source.of(Files.writeString(dir.resolve("log"), "1\n2\n"));
    Upload again = Upload.of("d", "jsonl", grown).withId("k").appending();
    assertThat(catchThrowableOfType(ApiException.class, () -> client.ingest(again)))
        .hasMessageContaining("use another ID");
    assertThat(send(commit(upload, "1\n"), "", "")).contains("UPLOAD_CLOSED");
  }

  @Test
  void aFormsFieldIsNoSource() throws IOException {
    store("0\n");
    String part = "--b\r\nContent-Disposition: form-data; name=%s\r\n\r\n%s\r\n";
    String form =
        part.formatted("\"source\"; filename=\"a\"", "1\n")
            + part.formatted("\"append\"", "true")
            + "--b--\r\n";
    assertThat(send(PUT, "Content-Type: multipart/form-data; boundary=b\r\n", form))
        .contains("BAD_REQUEST", "field 'append'");
    assertThat(content()).isEqualTo("0\n");
  }

  @Test
  void aRefusalReachesAClientThatHasMuchLeftToSend(@TempDir Path dir) throws IOException {
    Path good =
        Files.writeString(dir.resolve("good"), ("\"" + "x".repeat(997) + "\"\n").repeat(1_000));
    List<Path> files = new ArrayList<>(Collections.nCopies(200, good));
    client.ingest(Upload.of("d", "jsonl", Source.of(List.of(good))).withId("k"));
    Upload longer = Upload.of("d", "jsonl", Source.of(files)).withId("k");
    assertThat(catchThrowableOfType(ApiException.class, () -> client.ingest(longer)).code())
        .isEqualTo("SOURCE_CHANGED");

    files.set(1, Files.writeString(dir.resolve("bad"), "x\n"));
    Upload malformed = Upload.of("d", "jsonl", Source.of(files));
    assertThat(catchThrowableOfType(ApiException.class, () -> client.ingest(malformed)))
        .hasMessageContaining("bad: Line 1,");
  }

  private static String commit(String upload, String source) {
    var checksum = new CRC32C();
    checksum.update(source.getBytes(UTF_8));
    return "POST /v1/uploads/" + upload + "/commit?sourceCrc32c=" + checksum.getValue();
  }

  private static String naming(String upload) {
    return "Spinecut-Upload: " + upload + "\r\n";
  }

  private String begin(String... path) {
    Request begin = new Request("POST", path).parameter("document", "d");
    return client.call(rows(begin, "").header("Idempotency-Key", "k")).text("upload");
  }

  private static Request rows(Request request, String text) {
    return request.parameter("format", "jsonl").bytes(text.getBytes(UTF_8));
  }

  private void store(String text) {
    client.call(rows(new Request("PUT", "documents", "d"), text));
  }

  private void storeXml() {
    client.call(new Request("PUT", "documents", "d").bytes("<r/>".getBytes(UTF_8)));
  }

  private String content() throws IOException {
    try (InputStream text = client.export("d", null)) {
      return new String(text.readAllBytes(), UTF_8);
    }
  }

  private String send(String line, String headers, String body) throws IOException {
    try (Socket socket = rig.open(line, headers, body)) {
      return reply(socket);
    }
  }

  private String sendAndLeave(String line, String headers, String body) throws IOException {
    rig.admitted = new CompletableFuture<>();
    try (Socket socket = rig.open(line, headers, body)) {
      socket.shutdownOutput();
      rig.admitted.complete(true);
      return reply(socket);
    }
  }

  private static String reply(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }
}
