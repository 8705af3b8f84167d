package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A conditional header is honoured or refused, and never passed over. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ClusterConditionsTest {
  private TestCluster cluster;
  private ApiUser admin;

  @BeforeAll
  void start(@TempDir Path dir) {
    cluster = new TestCluster(dir);
    admin = cluster.admin("q1");
    admin.ingest("d", "<r>1</r>");
    admin.ingest("d", "<r>2</r>");
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void anIdThatWasRefusedIsRefusedWithoutItsHeaderToo() {
    assertThat(put("d", "Idempotency-Key", "k", "If-Match", "1").refusal(409))
        .isEqualTo("VERSION_MISMATCH");
    assertThat(put("d", "Idempotency-Key", "k").refusal(409)).isEqualTo("VERSION_MISMATCH");
  }

  @Test
  void ifNoneMatchStoresOnlyANewDocument() {
    String[] headers = {"Idempotency-Key", "first", "If-None-Match", "*"};
    assertThat(put("new", headers).expect(201)).isEqualTo(put("new", headers).expect(201));
    assertThat(put("new", "If-None-Match", "*").refusal(409)).isEqualTo("VERSION_MISMATCH");
  }

  @Test
  void aLaterRequestOfAnUploadMayOnlyRepeatItsCondition() {
    var begun = admin.send("POST", "/v1/uploads?document=u", "", "If-Match", "0").expect(200);
    String upload = "/v1/uploads/" + begun.path("upload").asText();
    admin.send("PUT", upload, "<r/>", "If-None-Match", "*").expect(200);
    admin.commit(upload, "<r/>", "If-Match", "7").expect(400);
    admin.commit(upload, "<r/>", "If-Match", "0").expect(201);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          all  | DELETE | ''         | ''                 | rm all             | ''
          one  | DELETE | ?version=1 | ''                 | rm one --version 1 | [2]
          some | PUT    | /retention | {"keepVersions":1} | keep some 1        | [2]
          """)
  void aRemovalNeedsATicketOrTheLatestVersion(
      String name, String method, String rest, String body, String command, String left) {
    String path = "/v1/documents/" + name;
    admin.ingest(name, "<r/>");
    admin.ingest(name, "<r/>");
    ApiUser.Reply bare = admin.send(method, path + rest, body);
    assertThat(bare.refusal(428)).isEqualTo("PRECONDITION_REQUIRED");
    assertThat(bare.body()).contains("spinecut " + command);
    assertThat(admin.get(path).json().path("versions")).hasToString("[1,2]");

    admin.send(method, path + rest, body, "If-Match", "2").expect(200);
    assertThat(admin.get(path).json().path("versions")).hasToString(left);
  }

  @Test
  void aRetentionThatMayBeLateDeletesNothingThatAnotherOnItsVersionKept() {
    String path = "/v1/documents/kept";
    for (int version = 1; version <= 4; version++) {
      admin.ingest("kept", "<r/>");
    }
    IntFunction<ApiUser.Reply> keep =
        count ->
            admin.send(
                "PUT",
                path + "/retention",
                "{\"keepVersions\":%d}".formatted(count),
                "If-Match",
                "4");
    keep.apply(0).expect(200);
    assertThat(keep.apply(1).refusal(428)).isEqualTo("PRECONDITION_REQUIRED");
    assertThat(admin.get(path).json().path("versions")).hasToString("[1,2,3,4]");

    admin.keep("kept", 3).expect(200);
    keep.apply(3).expect(200);
    keep.apply(2).expect(428);
    keep.apply(5).expect(200);
    assertThat(admin.get(path).json().path("versions")).hasToString("[2,3,4]");
  }

  @Test
  void twoConditionsAreRefused() {
    put("d", "If-Match", "2", "If-Match", "1").expect(400);
    put("d", "If-Match", "2", "If-None-Match", "*").expect(400);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PUT    | documents/d           | <r/>               | If-None-Match       | "2"  | 400
          PUT    | documents/d           | <r/>               | If-Unmodified-Since | 0    | 400
          PUT    | documents/d           | <r/>               | If-Match            | *    | 400
          DELETE | documents/d           | ''                 | if-match            | 1    | 409
          DELETE | documents/d?version=1 | ''                 | If-Match            | 1    | 409
          DELETE | documents/d           | ''                 | If-Match            | *    | 400
          DELETE | documents/d           | ''                 | If-None-Match       | *    | 400
          PUT    | documents/d/retention | {"keepVersions":1} | If-Match            | 1    | 409
          GET    | documents/d/content   | ''                 | If-Match            | 1    | 400
          GET    | documents/d           | ''                 | If-None-Match       | *    | 400
          GET    | documents/d           | ''                 | If-None-Match       | "ab" | 200
          GET    | documents/d           | ''                 | If-Modified-Since   | 0    | 200
          GET    | documents/d/content   | ''                 | If-Range            | "ab" | 200
          """)
  void anyOtherIsRefusedUnlessAWholeReplyHonoursIt(
      String method, String path, String body, String header, String value, int status) {
    assertThat(admin.send(method, "/v1/" + path, body, header, value).status()).isEqualTo(status);
    assertThat(admin.get("/v1/documents/d").expect(200).path("versions")).hasToString("[1,2]");
  }

  private ApiUser.Reply put(String document, String... headers) {
    return admin.send("PUT", "/v1/documents/" + document, "<r>3</r>", headers);
  }
}
