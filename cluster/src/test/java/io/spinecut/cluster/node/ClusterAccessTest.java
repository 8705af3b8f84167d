package io.spinecut.cluster.node;

import static io.spinecut.cluster.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import io.spinecut.cluster.api.Routes;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.RemoteCatalog;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.security.ClusterSecrets;
import io.spinecut.cluster.security.KeyFiles;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.cluster.security.Role;
import io.spinecut.cluster.security.TestIdentity;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Groups;
import io.spinecut.cluster.storage.RemoteStorage;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who may do what, and what operators see, on real nodes. */
class ClusterAccessTest {
  @SuppressWarnings("NullAway.Init")
  private static TestCluster cluster;

  private final ApiUser admin = cluster.admin("c1");
  private final List<Routes.Route> routes = cluster.node("c1").api().orElseThrow().routes().all();

  @BeforeAll
  static void start(@TempDir Path dir) {
    cluster = new TestCluster(dir);
    cluster.admin("c1").ingest("doc", "<r><a/><a/><b/></r>");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static ApiUser.Reply call(ApiUser user, Routes.Route route) {
    return user.send(route.method().name(), route.path().replaceAll("\\{\\w+}", "doc"), "");
  }

  @Test
  void theOpenApiDescriptionListsExactlyTheServersRoutesAndRoles() {
    List<String> served = new ArrayList<>(List.of("GET /health none", "GET /ready none"));
    routes.forEach(
        route -> served.add(route.method().name() + " " + route.path() + " " + route.role()));
    assertThat(OpenApi.operations()).containsExactlyInAnyOrderElementsOf(served);
    assertThat(admin.get("/v1/openapi.json").expect(200).has("paths")).isTrue();
  }

  @Test
  void everyRouteRefusesAMissingUnknownOrRevokedToken() {
    JsonNode created =
        admin.post("/v1/admin/tokens", Map.of("user", "left", "role", "admin")).expect(201);
    ApiUser revoked = admin.withToken(created.path("token").asText());
    ApiUser elsewhere = cluster.admin("q1").withToken(revoked.token());
    elsewhere.get("/v1/whoami").expect(200);
    admin.delete("/v1/admin/tokens/" + created.path("id").asText()).expect(200);
    for (Routes.Route route : routes) {
      assertThat(call(admin.withToken(""), route).refusal(401)).isEqualTo("TOKEN_MISSING");
      assertThat(call(admin.withToken("sct_guess"), route).refusal(401)).isEqualTo("TOKEN_INVALID");
      assertThat(call(revoked, route).refusal(401)).isEqualTo("TOKEN_INVALID");
    }
    await(() -> elsewhere.get("/v1/whoami").status() == 401);
    assertThat(admin.withToken("").get("/health").body()).isEqualTo("{\"status\":\"ok\"}");
    assertThat(admin.withToken("").get("/ready").body()).isEqualTo("{\"status\":\"ok\"}");
    assertThat(admin.withToken("").get("/v1/other").refusal(404)).isEqualTo("NO_SUCH_ROUTE");
  }

  @Test
  void everyRouteRefusesATooWeakToken() {
    int refused = 0;
    for (Role role : List.of(Role.READ, Role.WRITE)) {
      ApiUser user = cluster.newUser("c1", "weak", role.toString());
      for (Routes.Route route : routes) {
        if (!role.includes(route.role())) {
          assertThat(call(user, route).refusal(403)).isEqualTo("ROLE_TOO_WEAK");
          refused++;
        }
      }
    }
    assertThat(refused).isGreaterThan(20);
    assertThat(routes)
        .filteredOn(route -> route.path().startsWith("/v1/admin"))
        .allMatch(route -> route.role() == Role.ADMIN);
    assertThat(routes)
        .filteredOn(route -> route.role() == Role.READ && !route.method().name().equals("GET"))
        .allMatch(route -> route.path().matches("/v1/(queries/.*|explain|export)"));
  }

  private ApiUser holder(Map<String, Object> grant) {
    return admin.withToken(
        admin.post("/v1/admin/tokens", grant).expect(201).path("token").asText());
  }

  @Test
  void aTokenForSomeDocumentsLearnsNothingOfTheOthers() {
    ApiUser wide = cluster.newUser("c1", "cy", "write");
    ApiUser narrow = holder(Map.of("user", "cy", "role", "write", "documents", "cy-*"));
    assertThat(wide.query("doc", "doc", "count(//a)").answer()).isEqualTo("2");
    for (Routes.Route route : routes) {
      if (route.path().contains("{")) {
        String path = route.path().replaceAll("\\{\\w+}", "absent");
        ApiUser.Reply absent = narrow.send(route.method().name(), path, "");
        ApiUser.Reply hidden = call(narrow, route);
        assertThat(hidden.status()).as(route.path()).isEqualTo(absent.status());
        assertThat(hidden.body()).isEqualTo(absent.body().replace("absent", "doc"));
      }
    }
    var question = Map.of("document", "doc", "query", "//a");
    assertThat(narrow.query("q", "doc", "count(//a)").refusal(404)).isEqualTo("NO_SUCH_DOCUMENT");
    assertThat(narrow.post("/v1/explain", question).refusal(404)).isEqualTo("NO_SUCH_DOCUMENT");
    assertThat(narrow.post("/v1/export", question).refusal(404)).isEqualTo("NO_SUCH_DOCUMENT");
    assertThat(narrow.send("PUT", "/v1/documents/doc", "<r/>").refusal(403))
        .isEqualTo("NAME_NOT_ALLOWED");
    assertThat(narrow.get("/v1/queries").expect(200).path("queries")).isEmpty();

    narrow.ingest("cy-1", "<r><a/></r>");
    assertThat(narrow.query("own", "cy-1", "count(//a)").answer()).isEqualTo("1");
    String all = "string-join(collection('*') ! document-uri(.), ' ')";
    assertThat(wide.query("all", "cy-1", all).answer()).contains("doc");
    assertThat(narrow.query("all", "cy-1", all).answer()).isEqualTo("cy-1");
    for (String text : List.of("doc('doc')/*", "doc('doc', 99)/*", "collection('d*')/*")) {
      var named = Map.of("document", "cy-1", "query", text);
      assertThat(narrow.query("named", "cy-1", text).refusal(404)).isEqualTo("NO_SUCH_DOCUMENT");
      assertThat(narrow.post("/v1/explain", named).refusal(404)).isEqualTo("NO_SUCH_DOCUMENT");
      assertThat(narrow.post("/v1/export", named).refusal(400)).isEqualTo("UNSUPPORTED");
    }
    assertThat(narrow.get("/v1/documents").expect(200).findValuesAsText("document"))
        .containsExactly("cy-1");
    assertThat(narrow.get("/v1/whoami").expect(200).path("user").asText()).isEqualTo("cy");
    narrow.remove("/v1/documents/cy-1").expect(200);
    admin
        .post("/v1/admin/tokens", Map.of("user", "cy", "role", "admin", "documents", "a"))
        .expect(400);
    admin
        .post("/v1/admin/tokens", Map.of("user", "cy", "role", "read", "documents", ""))
        .expect(400);
  }

  @Test
  void everyRouteRefusesAnExpiredToken() {
    ApiUser brief = holder(Map.of("user", "di", "role", "admin", "expiresInSeconds", 1));
    ApiUser lasting = holder(Map.of("user", "di", "role", "read", "expiresInSeconds", 86_400));
    await(() -> brief.get("/v1/whoami").status() == 401);
    for (Routes.Route route : routes) {
      assertThat(call(brief, route).refusal(401)).isEqualTo("TOKEN_EXPIRED");
    }
    lasting.get("/v1/whoami").expect(200);
  }

  @Test
  void noTokenOutlastsTheOneThatMadeIt() {
    JsonNode maker =
        admin
            .post(
                "/v1/admin/tokens",
                Map.of("user", "ed", "role", "admin", "expiresInSeconds", 3_600))
            .expect(201);
    ApiUser temporary = admin.withToken(maker.path("token").asText());
    for (Map<String, Object> grant :
        List.<Map<String, Object>>of(
            Map.of("user", "ed", "role", "admin"),
            Map.of("user", "ed", "role", "read", "expiresInSeconds", 86_400))) {
      JsonNode made = temporary.post("/v1/admin/tokens", grant).expect(201);
      admin.delete("/v1/admin/tokens/" + made.path("id").asText()).expect(200);
      assertThat(made.path("expires").asText()).isEqualTo(maker.path("expires").asText());
    }
    admin.delete("/v1/admin/tokens/" + maker.path("id").asText()).expect(200);
  }

  @Test
  void aTokenForSomeDocumentsCountsOnlyTheirVersions() {
    ApiUser narrow = holder(Map.of("user", "fay", "role", "read", "documents", "fay-*"));
    assertThat(narrow.get("/v1/status").expect(200).path("versions").asInt()).isZero();
    admin.ingest("fay-1", "<r/>");
    await(() -> narrow.get("/v1/status").expect(200).path("versions").asInt() == 1);
    assertThat(narrow.get("/v1/status").expect(200).path("chunks").path("total").asInt()).isOne();
    assertThat(narrow.get("/metrics").body())
        .contains("spinecut_data_at_risk", "spinecut_workers_up")
        .doesNotContain("spinecut_chunks", "spinecut_quer", "jvm_");
    assertThat(admin.get("/metrics").body()).contains("spinecut_chunks", "spinecut_quer");
    admin.remove("/v1/documents/fay-1").expect(200);
  }

  @Test
  void usersCannotReadCancelOrCollideWithOneAnothersIds() {
    ApiUser ada = cluster.newUser("c1", "ada", "read");
    ApiUser bob = cluster.newUser("c1", "bob", "read");
    assertThat(ada.query("mine", "doc", "count(//a)").answer()).isEqualTo("2");
    assertThat(bob.get("/v1/queries/mine").refusal(404)).isEqualTo("NO_SUCH_QUERY");
    assertThat(bob.delete("/v1/queries/mine").refusal(404)).isEqualTo("NO_SUCH_QUERY");
    assertThat(bob.get("/v1/queries").expect(200).path("queries")).isEmpty();
    assertThat(bob.query("mine", "doc", "count(//b)").answer()).isEqualTo("1");
    assertThat(ada.get("/v1/queries/mine").answer()).isEqualTo("2");
    assertThat(ada.get("/v1/queries").expect(200).findValuesAsText("query"))
        .containsExactly("count(//a)");
  }

  @Test
  void aNodeWithoutTheCertificateCannotJoinOrFetchAChunk() {
    NodeIdentity member = NodeIdentity.load(cluster.dir.resolve("secrets"));
    NodeIdentity stranger = new NodeIdentity(TestIdentity.NODE.keyManager(), member.trustManager());
    List<String> voters = cluster.config("w1", Map.of()).catalogAddresses();
    Duration patience = Duration.ofSeconds(30);
    try (Channels inside = new Channels(member);
        Channels outside = new Channels(stranger);
        Catalog catalog = RemoteCatalog.connect(inside, voters);
        Catalog refused = RemoteCatalog.connect(outside::get, voters, Duration.ofMillis(500))) {
      Member joiner = Member.newBuilder().setId("stranger").setMachine("m").setDiskId(1).build();
      assertThatThrownBy(() -> refused.register(joiner)).isInstanceOf(SpinecutException.class);
      assertThat(catalog.members()).noneMatch(each -> each.getId().equals("stranger"));

      Version version = catalog.resolve("doc", Conventions.LATEST, Duration.ZERO);
      var placement = catalog.placement(version.getUploadId()).orElseThrow();
      long disk = placement.getGroups(0).getDisks(0);
      String address =
          catalog.members().stream()
              .filter(each -> each.getDiskId() == disk)
              .findAny()
              .orElseThrow()
              .getAddress();
      Holding holding = Groups.holding(placement, 0, disk);
      RemoteStorage allowed = new RemoteStorage(inside.get(address), patience);
      FileName chunk =
          allowed.list(holding).stream()
              .filter(file -> file.kind() == FileName.Kind.CHUNK)
              .findAny()
              .orElseThrow();
      assertThat(allowed.read(holding, chunk, 0)).isNotEmpty();
      RemoteStorage denied = new RemoteStorage(outside.get(address), patience);
      assertThat(RpcErrors.fromStatus(catchThrowable(() -> denied.read(holding, chunk, 0))).code())
          .isEqualTo("NODE_UNREACHABLE");
    }
  }

  @Test
  void theApiServesTlsThatClientsVerifyByTheClustersAuthority() throws GeneralSecurityException {
    URI url = cluster.start("qtls", Map.of("api.tls", "on")).apiUrl().orElseThrow();
    SSLContext trusting = SSLContext.getInstance("TLS");
    Path authority = cluster.dir.resolve("secrets").resolve(ClusterSecrets.AUTHORITY);
    trusting.init(null, new TrustManager[] {KeyFiles.trustManager(authority)}, null);
    ApiUser secure =
        new ApiUser(ApiUser.builder().sslContext(trusting).build(), url, admin.token());
    assertThat(secure.query("tls", "doc", "count(//a)").answer()).isEqualTo("2");
    assertThatThrownBy(() -> new ApiUser(url, "").get("/health"))
        .isInstanceOf(UncheckedIOException.class);
    ApiUser plain = new ApiUser(URI.create(url.toString().replace("https", "http")), "");
    assertThatThrownBy(() -> plain.get("/health")).isInstanceOf(UncheckedIOException.class);
    assertThat(secure.get("/v1/status").json().has("warnings")).isFalse();
    cluster.stop("qtls");
  }

  @Test
  void theAuditLogSaysWhoDidWhatAndNoFileHoldsAToken() throws IOException {
    ApiUser eve = cluster.newUser("c1", "eve", "write");
    eve.ingest("audited", "<r/>");
    String text = "count(//r[@x = '\n{\"user\":\"bob\"}'])";
    eve.query("seen", "audited", text).expect(200);
    eve.get("/v1/documents/audited/content");
    eve.get("/v1/admin/tokens").expect(403);
    admin.ingest("words", "<r w='confidential'/>");
    eve.query("failed", "words", "sum(//@w)").expect(400);
    eve.get("/v1/queries/failed").expect(400);
    eve.get("/v1/queries/failed/rows").expect(400);
    eve.send("PATCH", "/v1/documents/audited", "").expect(404);
    eve.remove("/v1/documents/audited").expect(200);

    List<JsonNode> events = new ArrayList<>();
    try (Stream<Path> files = Files.list(cluster.dir.resolve("c1/audit"))) {
      for (Path file : files.sorted().toList()) {
        for (String line : Files.readAllLines(file)) {
          events.add(ApiUser.MAPPER.readTree(line));
        }
      }
    }
    events.removeIf(event -> !event.path("user").asText().equals("eve"));
    assertThat(events)
        .extracting(event -> event.path("request").asText() + " " + event.path("status"))
        .containsExactlyInAnyOrder(
            "PUT /v1/documents/audited 102",
            "PUT /v1/documents/audited 201",
            "PUT /v1/queries/seen 200",
            "GET /v1/documents/audited/content 200",
            "GET /v1/admin/tokens 403",
            "PUT /v1/queries/failed 400",
            "GET /v1/queries/failed 400",
            "GET /v1/queries/failed/rows 400",
            "PATCH /v1/documents/audited 404",
            "DELETE /v1/documents/audited 102",
            "DELETE /v1/documents/audited 200");
    assertThat(events.get(2).path("query").asText()).isEqualTo(text);
    try (Stream<Path> files = Files.walk(cluster.dir.resolve("c1"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String content = new String(Files.readAllBytes(file), StandardCharsets.ISO_8859_1);
        assertThat(content.contains(eve.token())).as(file.toString()).isFalse();
      }
    }
  }

  @Test
  void eachLimitOfARequestHoldsAtItsValue() {
    String query = "{\"document\": \"doc\", \"query\": \"1\"%s}";
    IntFunction<String> padded = n -> query.formatted(" ".repeat(n - query.length() + 2));
    String withParameters = "{\"document\": \"doc\", \"query\": \"1\", \"parameters\": {}%s}";
    IntFunction<String> withMore =
        n -> withParameters.formatted(" ".repeat(n - withParameters.length() + 2));
    assertLimit(128, "BAD_NAME", n -> admin.query("i".repeat(n), "doc", "1"));
    assertLimit(256 << 10, "REQUEST_TOO_LARGE", n -> ask("body", padded.apply(n)));
    assertLimit(8 << 20, "REQUEST_TOO_LARGE", n -> ask("more", withMore.apply(n)));
    assertLimit(10_000, "BAD_REQUEST", n -> ask("rows", query.formatted(", \"limit\": " + n)));
    assertLimit(
        86_400_000, "BAD_REQUEST", n -> ask("day", query.formatted(", \"timeoutMillis\": " + n)));
    assertLimit(60_000, "BAD_REQUEST", n -> ask("minute?wait=" + n, query.formatted("")));
  }

  @Test
  void aNodeShowsTwoHundredCharacters() {
    String most = "😀".repeat(200);
    admin.ingest("long", "<r><a k='%1$s'>%1$s</a><a k='%1$sx'/><a>%1$sx</a></r>".formatted(most));
    JsonNode rows = admin.query("cut", "long", "//a").expect(200).at("/answer/rows");
    assertThat(rows.at("/0/0/cut").asBoolean()).isFalse();
    assertThat(rows.at("/0/0/text").asText()).isEqualTo(most);
    assertThat(rows.at("/1/0/attributes/k").asText()).isEqualTo(most + "…");
    assertThat(rows.at("/2/0/text").asText()).isEqualTo(most + "…");
    assertThat(rows.at("/2/0/cut").asBoolean()).isTrue();
  }

  @Test
  void theHistoryHasFiftyQueries() {
    ApiUser user = cluster.newUser("c1", "busy", "read");
    for (int asked = 1; asked <= 51; asked++) {
      user.query("q" + asked, "doc", "1").expect(200);
      if (asked >= 50) {
        JsonNode history = user.get("/v1/queries").expect(200).path("queries");
        assertThat(history).hasSize(50);
        assertThat(history.at("/49/id").asText()).isEqualTo("q" + (asked - 49));
      }
    }
  }

  private ApiUser.Reply ask(String id, String body) {
    return admin.send("PUT", "/v1/queries/" + id, body);
  }

  private static void assertLimit(int most, String code, IntFunction<ApiUser.Reply> request) {
    assertThat(request.apply(most + 1).refusal(400)).isEqualTo(code);
    assertThat(request.apply(most).status()).as("at %d", most).isIn(200, 202);
  }

  @Test
  void badRequestsGetClearRefusals() {
    String path = "/v1/queries/bad";
    for (String body :
        List.of(
            "",
            "[]",
            "{",
            "{\"document\": \"doc\"}",
            "{\"document\": \"doc\", \"query\": 1}",
            "{\"document\": \"doc\", \"query\": \"1\", \"verison\": 1}",
            "{\"document\": \"doc\", \"query\": \"1\", \"version\": 1.5}",
            "{\"document\": \"doc\", \"query\": \"1\", \"limit\": 10001}",
            "{\"document\": \"doc\", \"query\": \"'\\ud800'\"}",
            "[".repeat(100_000))) {
      assertThat(admin.send("PUT", path, body).refusal(400)).isEqualTo("BAD_REQUEST");
    }
    assertThat(admin.query("big", "doc", " ".repeat(300_000)).refusal(400))
        .isEqualTo("REQUEST_TOO_LARGE");
    assertThat(admin.query("bad", "../doc", "1").refusal(400)).isEqualTo("BAD_NAME");
    assertThat(admin.query("a%20b", "doc", "1").refusal(400)).isEqualTo("BAD_NAME");
    assertThat(admin.get("/v1/documents/a%00b").refusal(400)).isEqualTo("BAD_REQUEST");
    admin.get("/v1/documents/..%2F..%2Flock").refusal(400);
    assertThat(admin.get("/v1/documents/.hidden").refusal(400)).isEqualTo("BAD_NAME");
    assertThat(admin.get(path + "?wait=-1").refusal(400)).isEqualTo("BAD_REQUEST");
    assertThat(admin.post("/v1/admin/tokens", Map.of("user", "x", "role", "root")).refusal(400))
        .isEqualTo("BAD_ROLE");
  }

  @Test
  void theLastAdminTokenCannotBeRevoked() {
    for (JsonNode token : admin.get("/v1/admin/tokens").expect(200).path("tokens")) {
      if (token.path("role").asText().equals("admin")) {
        assertThat(admin.delete("/v1/admin/tokens/" + token.path("id").asText()).refusal(409))
            .isEqualTo("LAST_ADMIN_TOKEN");
      }
    }
    assertThat(admin.get("/v1/whoami").expect(200).path("role").asText()).isEqualTo("admin");
  }

  @Test
  void statusSaysWhenChunksAreShortOfCopies() {
    cluster.stop("w1");
    cluster.stop("w2");
    await(
        () -> cluster.state("c1", "w1").equals("down") && cluster.state("c1", "w2").equals("down"));
    JsonNode status = admin.get("/v1/status").expect(200);
    assertThat(status.path("summary").asText())
        .startsWith("data is at risk: fewer than three copies");
    assertThat(status.path("acceptsIngest").asBoolean()).isFalse();
    assertThat(admin.query("degraded", "doc", "count(//a)").answer()).isEqualTo("2");
    assertThat(admin.get("/metrics").body()).contains("spinecut_workers_down 2.0");
    cluster.start("w1", Map.of());
    cluster.start("w2", Map.of());
    cluster.awaitWorkers();
    assertThat(admin.get("/v1/status").expect(200).at("/chunks/underReplicated").asInt()).isZero();
  }

  @Test
  void aWorkerIsForgottenOnlyOnceItIsDrained() {
    cluster.start("w5", Map.of());
    await(() -> cluster.state("c1", "w5").equals("up"));
    assertThat(admin.delete("/v1/admin/nodes/w5").refusal(409)).isEqualTo("WORKER_IN_USE");
    admin.put("/v1/admin/workers/w5/drain", Map.of()).expect(200);
    await(() -> cluster.state("c1", "w5").equals("drained"));
    cluster.stop("w5");
    admin.delete("/v1/admin/nodes/w5").expect(200);
    assertThat(cluster.state("c1", "w5")).isEmpty();
    assertThat(admin.get("/v1/admin/backup").status()).isEqualTo(200);
  }

  @Test
  void aDrainedWorkerThatIsStoppedIsTakenForDead() {
    cluster.start("w6", Map.of());
    await(() -> cluster.state("c1", "w6").equals("up"));
    admin.put("/v1/admin/workers/w6/drain", Map.of()).expect(200);
    await(() -> cluster.state("c1", "w6").equals("drained"));
    cluster.stop("w6");
    NodeConfig c1 = cluster.config("c1", Map.of());
    try (Channels channels = new Channels(NodeIdentity.load(c1.secrets()));
        Catalog catalog = RemoteCatalog.connect(channels, c1.catalogAddresses())) {
      var view = new CatalogView(catalog);
      await(() -> view.refresh() && MemberStates.isDead(view.member("w6").orElseThrow()));
    }
    assertThat(cluster.state("c1", "w6")).isEqualTo("drained");
    admin.delete("/v1/admin/nodes/w6").expect(200);
  }

  @Test
  void aChangeUnderATicketIsMadeOnceAndNotAfterALaterOne() {
    ApiUser elsewhere = cluster.admin("q1");
    admin.ingest("ticketed", "<r/>");
    String givenUp = "/v1/documents/ticketed?ticket=" + ticket();
    admin.ingest("ticketed", "<r/>");
    assertThat(elsewhere.delete(givenUp).refusal(409)).isEqualTo("REQUEST_OVERTAKEN");

    String repeated = "/v1/documents/ticketed?ticket=" + ticket();
    JsonNode first = admin.delete(repeated).expect(200);
    admin.ingest("ticketed", "<r/>");
    assertThat(elsewhere.delete(repeated).expect(200)).isEqualTo(first);
    assertThat(admin.delete("/v1/documents/ticketed?ticket=7").refusal(400))
        .isEqualTo("BAD_REQUEST");
    assertThat(admin.get("/v1/documents/ticketed").expect(200).path("versions")).hasToString("[3]");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 80_000})
  void aChangeWithoutATicketIsNotMadeOnceItsClientHasLeft(int unreadBytes) throws IOException {
    // The end of the connection follows the request at once, but a busy machine may delay it.
    String reply = "";
    for (int tries = 0; tries < 20 && !reply.contains("REQUEST_OVERTAKEN"); tries++) {
      admin.ingest("left", "<r/>");
      String latest = "If-Match: " + admin.get("/v1/documents/left").json().path("version");
      try (Socket socket =
          admin.begin("DELETE", "/v1/documents/left", " ".repeat(unreadBytes), latest)) {
        socket.shutdownOutput();
        reply = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      }
    }

    assertThat(reply).contains("REQUEST_OVERTAKEN");
    admin.get("/v1/documents/left").expect(200);
  }

  @Test
  void aRemovalThatAProxyHeldBackSparesALaterVersion() throws IOException {
    admin.ingest("held", "<r/>");
    try (Socket proxy = new Socket(admin.url().getHost(), admin.url().getPort())) {
      String givenUp =
          "DELETE /v1/documents/held HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n\r\n"
              .formatted(admin.url().getAuthority(), admin.token());
      admin.ingest("held", "<r/>");
      proxy.getOutputStream().write(givenUp.getBytes(StandardCharsets.US_ASCII));
      assertThat(proxy.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 428");
    }

    admin.get("/v1/documents/held").expect(200);
  }

  @Test
  void aRepeatedCommitOvertakesATicketAndIsRefusedAfterARemoval() {
    String upload =
        "/v1/uploads/"
            + admin
                .send("POST", "/v1/uploads?document=twice&format=xml", "")
                .json()
                .path("upload")
                .asText();
    admin.send("PUT", upload + "?offset=0", "<r/>").expect(200);
    admin.commit(upload, "<r/>").expect(201);
    String givenUp = "/v1/documents/twice?ticket=" + ticket();
    admin.commit(upload, "<r/>").expect(201);
    assertThat(admin.delete(givenUp).refusal(409)).isEqualTo("REQUEST_OVERTAKEN");

    admin.remove("/v1/documents/twice").expect(200);
    assertThat(admin.commit(upload, "<r/>").refusal(409)).isEqualTo("UPLOAD_CLOSED");
  }

  private String ticket() {
    return admin.get("/v1/ticket").expect(200).path("ticket").asText();
  }

  @Test
  void everyMetricInTheManualExists() throws IOException {
    admin.query("metered", "doc", "count(//a)").expect(200);
    String scraped = admin.get("/metrics").body();
    List<String> named =
        Pattern.compile("spinecut_[a-z_]+")
            .matcher(Files.readString(Path.of("../docs/reference/monitoring.md")))
            .results()
            .map(match -> match.group())
            .toList();
    assertThat(named).isNotEmpty().allMatch(scraped::contains);
  }

  @Test
  void twoNodesCannotShareAFolder() {
    assertThatThrownBy(() ->
            Node.start(cluster.config("w9", Map.of("dir", cluster.dir.resolve("q1").toString()))))
        .hasMessageContaining("another node is running");
  }
}
