package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No deletion acts on what a user was shown as stored after the deletion was asked for. */
class LateDeletionsTest {
  private static final String OVERTAKEN = "REQUEST_OVERTAKEN";

  @SuppressWarnings("NullAway.Init")
  private static TestCluster cluster;

  private final ApiUser user = cluster.admin("c1");

  @BeforeAll
  static void start(@TempDir Path dir) {
    cluster = new TestCluster(dir);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aVersionThatAStatusOrARangesReplyShowedIsSpared() {
    String upload = begin("shown");
    user.send("PUT", upload + "?offset=0", "<r/>").expect(200);
    user.commit(upload, "<r/>").expect(201);

    String givenUp = user.ticketed("/v1/documents/shown");
    user.get(upload).expect(200);
    assertThat(user.delete(givenUp).refusal(409)).isEqualTo(OVERTAKEN);
    givenUp = user.ticketed("/v1/documents/shown") + "&version=1";
    user.send("PUT", upload + "?offset=0", "<r/>").expect(200);
    assertThat(user.delete(givenUp).refusal(409)).isEqualTo(OVERTAKEN);

    String meant = user.ticketed("/v1/documents/shown");
    cluster.newUser("c1", "other", "write").get(upload).expect(404);
    user.delete(meant).expect(200);
    assertThat(user.get(upload).refusal(409)).isEqualTo("UPLOAD_CLOSED");
  }

  @Test
  void anUploadThatWentOnIsNotAborted() {
    String upload = begin("resumed");
    String givenUp = user.ticketed(upload);
    user.send("PUT", upload + "?offset=0", "<r/>").expect(200);
    assertThat(user.delete(givenUp).refusal(409)).isEqualTo(OVERTAKEN);
    givenUp = user.ticketed(upload);
    user.get(upload).expect(200);
    assertThat(user.delete(givenUp).refusal(409)).isEqualTo(OVERTAKEN);

    user.delete(user.ticketed(upload)).expect(200);
    assertThat(user.get(upload).refusal(409)).isEqualTo("UPLOAD_CLOSED");
  }

  @Test
  void aResultThatWasUsedAgainIsKept() {
    user.ingest("rows", "<r><a k='1'/><a k='2'/></r>");
    user.query("table", "rows", "//a/string(@k)").expect(200);
    String rows = user.get("/v1/queries/table/rows").body();
    user.remove("/v1/documents/rows").expect(200);

    String givenUp = user.ticketed("/v1/queries/table/result");
    user.get("/v1/queries/table/result").expect(200);
    assertThat(cluster.admin("q1").delete(givenUp).refusal(409)).isEqualTo(OVERTAKEN);
    assertThat(user.get("/v1/queries/table/rows").body()).isEqualTo(rows);

    user.delete(user.ticketed("/v1/queries/table/result")).expect(200);
    user.get("/v1/queries/table/rows").expect(404);
  }

  @Test
  void aRepeatedDeletionOfAResultGetsItsFirstReplyAndSparesWhatWasStoredSince() {
    user.ingest("again", "<r><a k='1'/><a k='2'/></r>");
    user.query("twice", "again", "//a/string(@k)").expect(200);
    String rows = user.get("/v1/queries/twice/rows").body();
    String deletion = user.ticketed("/v1/queries/twice/result");
    user.delete(deletion).expect(200);
    assertThat(user.get("/v1/queries/twice/rows").body()).isEqualTo(rows);
    user.remove("/v1/documents/again").expect(200);

    cluster.admin("q1").delete(deletion).expect(200);
    assertThat(user.get("/v1/queries/twice/rows").body()).isEqualTo(rows);
  }

  @Test
  void aRerunOfWorkThatWasCalledOffDoesNotGetItsError() {
    user.ingest("source", "<r><a/></r>");
    String path = "/v1/documents/copy/from-query";
    String body = "{\"document\":\"source\",\"query\":\"//a\"}";
    Supplier<String[]> begin =
        () -> {
          var begun = user.send("POST", path + "/begin", body, "Idempotency-Key", "k").expect(200);
          return new String[] {
            "Spinecut-Upload", begun.path("upload").asText(), "Idempotency-Key", "k"
          };
        };
    String[] first = begin.get();
    CompletableFuture<Boolean> aborted = new CompletableFuture<>();
    cluster.fault = (_, _) -> aborted.join();
    try {
      user.send("POST", path + "?wait=0", body, first).expect(202);
      user.delete("/v1/uploads/" + first[1]).expect(200);
    } finally {
      cluster.fault = TestCluster.Fault.NONE;
      aborted.complete(true);
    }
    user.send("POST", path + "?wait=60000", body, begin.get()).expect(201);
    for (ApiUser anywhere : List.of(user, user, cluster.admin("q1"))) {
      assertThat(anywhere.send("POST", path + "?wait=60000", body, first).refusal(409))
          .isEqualTo("UPLOAD_CLOSED");
    }
  }

  @Test
  void workThatOutlastsItsRequestEndsWithItsToken() {
    user.ingest("kept", "<r><a/></r>");
    Map<String, String> grant = Map.of("user", "eve", "role", "write");
    JsonNode token = user.post("/v1/admin/tokens", grant).expect(201);
    String path = "/v1/documents/kept/from-query?wait=";
    String body = "{\"document\":\"kept\",\"query\":\"//a\"}";
    String upload;
    CompletableFuture<Boolean> revoked = new CompletableFuture<>();
    cluster.fault = (_, _) -> revoked.join();
    try {
      upload =
          user.withToken(token.path("token").asText())
              .send("POST", path + 0, body, "Idempotency-Key", "k")
              .expect(202)
              .path("upload")
              .asText();
      user.delete(user.ticketed("/v1/admin/tokens/" + token.path("id").asText())).expect(200);
    } finally {
      cluster.fault = TestCluster.Fault.NONE;
      revoked.complete(true);
    }
    ApiUser eve =
        user.withToken(user.post("/v1/admin/tokens", grant).expect(201).path("token").asText());
    assertThat(awaitEnd(eve, upload).refusal(409)).isEqualTo("UPLOAD_CLOSED");
    assertThat(user.get("/v1/documents/kept").expect(200).path("version").asInt()).isOne();
    assertThat(eve.send("POST", path + 60_000, body, "Idempotency-Key", "k").refusal(409))
        .isEqualTo("UPLOAD_CLOSED");
    var again =
        eve.send("POST", "/v1/documents/kept/from-query/begin", body, "Idempotency-Key", "k");
    String[] named = {
      "Idempotency-Key", "k", "Spinecut-Upload", again.expect(200).path("upload").asText()
    };
    eve.send("POST", path + 60_000, body, named).expect(201);
  }

  @Test
  void aConditionalRewriteIsNotMadeFromALaterVersionThatIsThenRemoved() {
    user.ingest("own", "<r><a/></r>");
    String path = "/v1/documents/own/from-query";
    String body = "{\"document\":\"own\",\"query\":\"/r/*\"}";
    String upload =
        user.send("POST", path + "/begin", body, "Idempotency-Key", "k", "If-Match", "1")
            .expect(200)
            .path("upload")
            .asText();
    user.ingest("own", "<r><removed/></r>");
    var removal =
        Suppliers.memoize(() -> user.delete(user.ticketed("/v1/documents/own") + "&version=2"));
    cluster.fault = (_, _) -> removal.get().expect(200);
    try {
      var reply =
          user.send(
              "POST",
              path + "?wait=60000",
              body,
              "Idempotency-Key",
              "k",
              "Spinecut-Upload",
              upload);
      assertThat(reply.refusal(409)).isEqualTo("VERSION_MISMATCH");
    } finally {
      cluster.fault = TestCluster.Fault.NONE;
    }
  }

  @Test
  void aCopyThatNamesNoUploadEndsWithItToo() {
    String[] key = {"Idempotency-Key", "k"};
    var begun = user.send("POST", "/v1/uploads?document=unnamed", "", key).expect(200);
    user.delete(user.ticketed("/v1/uploads/" + begun.path("upload").asText())).expect(200);
    user.send("PUT", "/v1/documents/unnamed", "<r/>", key).expect(409);
  }

  @Test
  void aRefusedKeyKeepsItsErrorUntilARequestNamesANewUpload() {
    String path = "/v1/documents/mended";
    String[] key = {"Idempotency-Key", "k"};
    String code = user.send("PUT", path, "<r></s>", key).refusal(400);
    for (String body : List.of("<r></s>", "<r/>")) {
      ApiUser.Reply copy = cluster.admin("q1").send("PUT", path, body, key);
      assertThat(copy.refusal(400)).isEqualTo(code);
      assertThat(copy.body()).contains("Spinecut-Upload");
    }
    String upload =
        user.send("POST", "/v1/uploads?document=mended", "", key).json().path("upload").asText();
    assertThat(user.send("PUT", path, "<late/>", key).refusal(409)).isEqualTo("UPLOAD_CLOSED");
    user.send("PUT", path, "<r/>", "Idempotency-Key", "k", "Spinecut-Upload", upload).expect(201);
  }

  private static ApiUser.Reply awaitEnd(ApiUser owner, String upload) {
    while (true) {
      ApiUser.Reply status = owner.get("/v1/uploads/" + upload);
      if (!status.json().path("state").asText().equals("open")) {
        return status;
      }
    }
  }

  private String begin(String document) {
    var begun = user.send("POST", "/v1/uploads?format=xml&document=" + document, "").expect(200);
    return "/v1/uploads/" + begun.path("upload").asText();
  }
}
