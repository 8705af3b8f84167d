package io.spinecut.cluster.node;

import static io.spinecut.cluster.node.TestCluster.await;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Writes that would do more than their senders meant, or are no longer allowed to. */
class ClusterWritesTest {
  @SuppressWarnings("NullAway.Init")
  private static TestCluster cluster;

  private final ApiUser admin = cluster.admin("c1");

  @BeforeAll
  static void start(@TempDir Path dir) {
    cluster = new TestCluster(dir);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          delete nodes /json/_[not(stauts = 'active')] ~ 'stauts'; did you mean status?
          for $r in /json/_ return replace value of node $r/qty with $r/qyt + 1 ~ 'qyt'
          delete nodes /json/_[not(*[name() = 'due dat'] = 1)] ~ 'due dat'
          delete nodes /json/_[not(qty = doc('kept')/json/_/qty)] ~ doc('kept') is named 'qty'
          let $k := doc('kept')/json/_ return delete nodes /json/_[not(qty = $k/qty)] ~ doc('kept')
          delete nodes /json/_[not(doc('wide')/json/k1999 = doc('wide')/json/k2000)] ~ 'k2000'
          delete nodes /json/_[not(*[name() = 'due dat' and . = 1])] ~ 'due dat'
          delete nodes /json/_/*[not(name() = ('qty', 'stauts'))] ~ 'stauts'
          delete nodes /json/_/*[name() != 'qty' and name() != 'stauts'] ~ 'stauts'
          let $k := 'stauts' for $c in /json/_/* where name($c) ne $k return delete node $c ~ 'stauts'
          declare function local:ok($r) { $r/n = doc('kept')/json/_/n }; delete nodes /json/_[not(local:ok(.))] ~ the document is named 'n'
          declare function local:k() { doc('kept')/json/_ }; delete nodes /json/_[not(qty = local:k()/qty)] ~ doc('kept') is named 'qty'
          delete nodes /json/_/(* except stauts) ~ 'stauts'
          delete nodes (/json/_[stauts = 'active' or qty = 7])[1] ~ 'stauts'
          delete nodes /json/_[(stauts = 'active') = false()] ~ 'stauts'
          """)
  void anUpdateWithAMisspeltNameChangesNothing(String update, String cause) {
    long version = storeOrders();
    for (boolean isDryRun : List.of(true, false)) {
      ApiUser.Reply reply =
          admin.post("/v1/documents/orders/update", Map.of("query", update, "dryRun", isDryRun));
      assertThat(reply.refusal(400)).isEqualTo("UNKNOWN_NAME");
      assertThat(reply.body()).contains(cause);
    }
    assertThat(admin.get("/v1/documents/orders").json().path("version").asLong())
        .isEqualTo(version);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          delete nodes /json/_[stauts = 'active'] ~ 0
          delete nodes /json/_[not(*[name() = 'due date'] = 1)] ~ 1
          delete nodes /json/_[not(qty = doc('kept')/json/_/n)] ~ 1
          delete nodes /json/_[qty = (doc('kept') | /)/json/_/n] ~ 1
          delete nodes /json/_[qty > doc('wide')/json/k1999] ~ 2
          delete nodes (/json/_/qty, /json/_/ssn) ~ 2
          (delete nodes /json/_/qty, delete nodes /json/_[ssn = 1]) ~ 2
          delete nodes /json/_/*[name() = ('qty', 'ssn')] ~ 2
          delete nodes /json/_/*[not(name() = ('qty', 'due date'))] ~ 2
          delete nodes /json/_/(* | @*)[name() != 'qty'] ~ 4
          declare function local:ok($r) { $r/qty = doc('kept')/json/_/n }; delete nodes /json/_[not(local:ok(.))] ~ 1
          """)
  void oneWithoutTargetsOrWithNamesThatOccurIsCarriedOut(String update, int deleted) {
    storeOrders();
    JsonNode made = admin.post("/v1/documents/orders/update", Map.of("query", update)).expect(201);
    assertThat(made.path("deleted").asInt()).isEqualTo(deleted);
  }

  @Test
  void norDoesAQueryWithOneReplaceItsOwnSource() {
    storeOrders();
    var rewrite = Map.of("document", "orders", "query", "/json/_[stauts = 'active']");
    assertThat(admin.post("/v1/documents/orders/from-query", rewrite).refusal(400))
        .isEqualTo("UNKNOWN_NAME");
    admin.post("/v1/documents/none-of-them/from-query", rewrite).expect(201);
  }

  @Test
  @ExpectedToFail("a name passes if it occurs at any level of the document")
  void aNameAtAnotherLevelIsMisspeltToo() {
    admin.send("PUT", "/v1/documents/levels?format=json", "[{\"o\":{\"k\":1}}]").expect(201);
    var update = Map.of("query", "delete nodes /json/_[not(k = 1)]");
    assertThat(admin.post("/v1/documents/levels/update", update).status()).isEqualTo(400);
  }

  @Test
  void norDoesANest() {
    String path = "/v1/documents/posts";
    admin.send("PUT", path + "?format=csv", "id,parent,status\n1,,open\n2,1,open\n").expect(201);
    String rows = "/json/_[id = 1 or stauts = 'open']";
    var nest = Map.of("document", "posts", "rows", rows, "id", "id", "parent", "parent");
    assertThat(admin.post(path + "/from-rows", nest).refusal(400)).isEqualTo("UNKNOWN_NAME");
  }

  @ParameterizedTest
  @CsvSource({"'[{\"id\":1}]', []", "[], '[{\"id\":1}]'"})
  void aDocumentWithoutRowsMayLackAnyName(String rows, String changes) {
    admin.send("PUT", "/v1/documents/rows?format=json", rows).expect(201);
    admin.send("PUT", "/v1/documents/changes?format=json", changes).expect(201);
    String upsert = "(/json/_[not(id = doc('changes')/json/_/id)], doc('changes')/json/_)";
    admin
        .post("/v1/documents/rows/from-query", Map.of("document", "rows", "query", upsert))
        .expect(201);
  }

  @Test
  void aDryRunIsRepeatedOnAnyCoordinatorAndLeavesItsKeyFree() {
    storeOrders();
    String path = "/v1/documents/orders/update";
    String dry = "{\"query\":\"delete nodes /json/_[qty = 5]\",\"dryRun\":true}";
    String upload =
        admin
            .send("POST", path + "/begin", dry, "Idempotency-Key", "dry")
            .expect(200)
            .path("upload")
            .asText();
    String[] named = {"Idempotency-Key", "dry", "Spinecut-Upload", upload};
    for (String coordinator : List.of("c1", "q1")) {
      for (String[] headers : List.of(named, Arrays.copyOf(named, 2))) {
        ApiUser user = cluster.admin(coordinator);
        await(() -> user.send("POST", path + "?wait=0", dry, headers).status() != 202);
        JsonNode counts = user.send("POST", path + "?wait=60000", dry, headers).expect(200);
        assertThat(counts.path("deleted").asInt()).isOne();
      }
    }
    admin
        .send("POST", path + "/begin", dry.replace("true", "false"), "Idempotency-Key", "dry")
        .expect(200);
  }

  /** The document wide has more names than a census lists. */
  private long storeOrders() {
    String members =
        IntStream.range(0, 2_000).mapToObj("\"k%d\":1"::formatted).collect(Collectors.joining(","));
    admin.send("PUT", "/v1/documents/wide?format=json", "{" + members + "}").expect(201);
    admin.send("PUT", "/v1/documents/kept?format=csv", "n\n5\n").expect(201);
    return admin
        .send(
            "PUT",
            "/v1/documents/orders?format=csv",
            "status,qty,due date\nactive,5,1\nclosed,7,2\n")
        .expect(201)
        .path("version")
        .asLong();
  }

  @Test
  void aMisspeltOptionStoresNothing() {
    String path = "/v1/documents/options";
    assertThat(admin.send("PUT", path + "?format=csv&skiplast=1", "a,b\n1,2\n").body())
        .contains("unknown parameter 'skiplast'");
    assertThat(admin.get(path).refusal(404)).isEqualTo("NO_SUCH_DOCUMENT");
  }

  @ParameterizedTest
  @CsvSource({"replaced, PUT, ''", "appended, POST, /append"})
  void aBodyThatEndsAfterItsTokenIsRevokedIsLeftForAnotherToken(
      String name, String method, String suffix) throws IOException {
    String source = "<r><late/></r>";
    String path = "/v1/documents/" + name + suffix;
    admin.ingest(name, "<r/>");
    JsonNode token =
        admin.post("/v1/admin/tokens", Map.of("user", "ada", "role", "write")).expect(201);
    ApiUser other = cluster.newUser("c1", "ada", "write");
    String upload =
        other
            .send("POST", "/v1/uploads" + suffix + "?document=" + name, "", "Idempotency-Key", "k")
            .expect(200)
            .path("upload")
            .asText();
    try (var socket = new Socket(admin.url().getHost(), admin.url().getPort())) {
      String head =
          "%s %s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nIdempotency-Key: k\r\nContent-Length: %d\r\n\r\n"
              .formatted(
                  method,
                  path,
                  admin.url().getAuthority(),
                  token.path("token").asText(),
                  source.length());
      socket.getOutputStream().write((head + source.substring(0, 13)).getBytes(US_ASCII));
      await(() -> other.get("/v1/uploads/" + upload).expect(200).path("attempts").asInt() == 2);
      admin.delete("/v1/admin/tokens/" + token.path("id").asText()).expect(200);
      socket.getOutputStream().write(source.substring(13).getBytes(US_ASCII));
      assertThat(new String(socket.getInputStream().readNBytes(12), US_ASCII)).endsWith("401");
    }
    assertThat(admin.get("/v1/documents/" + name).expect(200).path("versions")).hasSize(1);
    other.send(method, path, source, "Idempotency-Key", "k").expect(201);
  }
}
