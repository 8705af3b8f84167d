package io.spinecut.cluster.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.spinecut.cluster.backup.proto.BackupIndex;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.RemoteCatalog;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.UsedKey;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.security.NodeIdentity;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The loss of a whole cluster, through the HTTP API as the manual describes it. */
class ClusterBackupTest {
  private static final String GROUPS = "count(distinct-values(//a/@k))";

  private static final String BACK_UP = "/v1/backups";
  private static final String RESTORE = "/v1/documents/doc/restore";

  private final Map<String, ByteString> folder = new HashMap<>();

  /** The paths that the folder's listings lag behind. */
  private Predicate<String> isUnlisted = _ -> false;

  @Test
  void queriesAndProjectionsAreRightAfterARestore(@TempDir Path dir) {
    Instant before;
    try (var lost = new TestCluster(dir.resolve("lost"))) {
      ApiUser admin = upgraded(lost);
      admin.ingest("doc", "<r>" + "<a k='x'>1</a><a k='y'>2</a>".repeat(5_000) + "</r>");
      admin.send("POST", "/v1/documents/doc/append", "<r><a k='z'>7</a></r>").expect(201);
      admin.post("/v1/documents/doc/projections", Map.of("rows", "//a", "key", "@k"));
      before = Instant.now();
      assertThat(run(admin, "/v1/backups").path("versions").asInt()).isEqualTo(2);
      assertThat(run(admin, "/v1/backups/verify").path("backups")).hasSize(1);
      assertThat(admin.post("/v1/backups", Map.of("target", "client")).refusal(400))
          .isEqualTo("BAD_REQUEST");
      String path = "{\"target\":\"%s\"}".formatted(dir.resolve("on-a-node"));
      assertThat(admin.send("POST", "/v1/backups", path, "Idempotency-Key", "k").refusal(400))
          .isEqualTo("BAD_TARGET");
    }
    try (var fresh = new TestCluster(dir.resolve("fresh"))) {
      ApiUser admin = upgraded(fresh);
      run(admin, "/v1/backups/restore");
      assertThat(admin.query("new", "doc", "sum(//a)").answer()).isEqualTo("15007");
      assertThat(admin.query("old", "doc", "sum(doc('doc', 1)//a)").answer()).isEqualTo("15000");
      String then = "{\"document\":\"doc\",\"query\":\"1\",\"asOf\":\"%s\"}".formatted(before);
      assertThat(admin.send("PUT", "/v1/queries/then", then).body()).contains("was restored");
      TestCluster.await(() ->
          admin
              .get("/v1/documents/doc/projections")
              .json()
              .findValuesAsText("state")
              .contains("ready"));
      assertThat(admin.query("groups", "doc", GROUPS).answer()).isEqualTo("3");
      assertThat(run(admin, "/v1/documents/doc/restore").at("/restored/version").asLong())
          .isGreaterThan(2);
      assertThat(admin.query("again", "doc", GROUPS).answer()).isEqualTo("3");

      admin.remove("/v1/documents/doc").expect(200);
      awaitEndOfHolds(fresh);
      TestCluster.await(() -> fresh.heldFiles().stream().noneMatch(ClusterBackupTest::isChunk));
    }
  }

  @Test
  void aRepeatedRestoreMakesNoSecondVersionFromANewerBackup(@TempDir Path dir) {
    try (var cluster = new TestCluster(dir)) {
      ApiUser admin = upgraded(cluster);
      admin.ingest("doc", "<r><a/></r>");
      run(admin, "/v1/backups");
      JsonNode first = run(admin, "/v1/documents/doc/restore", "once");
      JsonNode made = first.path("restored");
      admin.send("POST", "/v1/documents/doc/append", "<r><a/></r>").expect(201);
      run(admin, "/v1/backups");
      admin.send("POST", "/v1/documents/doc/append", "<r><a/></r>").expect(201);

      JsonNode again = run(cluster.admin("q1"), "/v1/documents/doc/restore", "once");
      assertThat(again.at("/restored/version")).isEqualTo(made.path("version"));
      assertThat(again.path("backup")).isEqualTo(first.path("backup"));
      assertThat(admin.query("all", "doc", "count(//a)").answer()).isEqualTo("3");

      Map<String, Object> named = Map.of("backup", first.path("backup").asText());
      assertThat(new Call(admin, RESTORE, "once", named).end().refusal(409))
          .isEqualTo("SOURCE_CHANGED");
    }
  }

  @Test
  void noCopyOfARestoreCommitsOnceItIsCalledOffOrRefused(@TempDir Path dir) {
    try (var cluster = new TestCluster(dir)) {
      ApiUser admin = upgraded(cluster);
      ApiUser other = cluster.admin("q1");
      admin.ingest("doc", "<r><a/></r>");
      assertThat(new Call(admin, RESTORE, "early", Map.of()).end().refusal(404))
          .isEqualTo("NO_SUCH_BACKUP");
      run(admin, BACK_UP);
      var running = new Call(admin, RESTORE, "stopped", Map.of());
      running.until(step -> step.path("path").asText().contains("chunk"));
      JsonNode reply =
          new Call(other, RESTORE, "stopped", Map.of("cancel", true)).end().expect(200);
      assertThat(reply.path("state").asText()).isEqualTo("cancelled");
      admin.send("POST", "/v1/documents/doc/append", "<r><a/></r>").expect(201);

      assertThat(running.end().refusal(409)).isEqualTo("CALLED_OFF");
      assertThat(new Call(other, RESTORE, "early", Map.of()).end().refusal(404))
          .isEqualTo("NO_SUCH_BACKUP");
      assertThat(admin.query("all", "doc", "count(//a)").answer()).isEqualTo("2");
    }
  }

  @Test
  void oneKeyMakesOneBackupAndNoListingDecidesWhatIsDeleted(@TempDir Path dir) {
    try (var cluster = new TestCluster(dir)) {
      ApiUser admin = upgraded(cluster);
      admin.ingest("doc", "<r><a/></r>");
      String yesterday = run(admin, BACK_UP).path("backup").asText();
      admin.remove("/v1/documents/doc").expect(200);
      admin.ingest("new", "<r><a/></r>");
      var paused = new Call(admin, BACK_UP, "tonight", Map.of("keep", 2));
      paused.until(step -> step.path("temporary").asText().contains("chunk"));
      JsonNode tonight =
          new Call(cluster.admin("q1"), BACK_UP, "tonight", Map.of("keep", 2)).end().expect(200);
      assertThat(paused.end().expect(200).path("backup")).isEqualTo(tonight.path("backup"));
      assertThat(whole()).containsExactly(yesterday, tonight.path("backup").asText());

      isUnlisted = path -> !path.startsWith("files/") && !path.endsWith(yesterday);
      JsonNode last = new Call(admin, BACK_UP, "last", Map.of("keep", 1)).end().expect(200);
      isUnlisted = _ -> false;
      assertThat(whole()).containsExactly(last.path("backup").asText());
      assertThat(run(admin, "/v1/backups/verify").path("documents").asInt()).isOne();
      assertThat(folder).hasSize(3);
    }
  }

  /** The first is held up after it has found the files of "doc" there, which the second drops. */
  @Test
  void aDropSparesABackupThatIsRunning(@TempDir Path dir) {
    try (var cluster = new TestCluster(dir)) {
      ApiUser admin = upgraded(cluster);
      admin.ingest("doc", "<r><a/></r>");
      run(admin, BACK_UP);
      admin.ingest("new", "<r><a/></r>");
      var slow = new Call(admin, BACK_UP, "slow", Map.of());
      slow.until(step -> step.path("temporary").asText().contains("chunk"));
      admin.remove("/v1/documents/doc").expect(200);
      new Call(admin, BACK_UP, "quick", Map.of("keep", 1)).end().expect(200);
      assertThat(slow.end().expect(200).path("documents").asInt()).isEqualTo(2);
      assertThat(whole()).hasSize(2);
      for (String id : whole()) {
        new Call(admin, "/v1/backups/verify", id, Map.of("backup", id)).end().expect(200);
      }
    }
  }

  @Test
  void statusShowsAnUnfinishedRestoreWhoseDocumentsTakeNoWrite(@TempDir Path dir) {
    try (var lost = new TestCluster(dir.resolve("lost"))) {
      ApiUser admin = upgraded(lost);
      admin.ingest("doc", "<r><a/></r>");
      run(admin, BACK_UP);
    }
    try (var fresh = new TestCluster(dir.resolve("fresh"))) {
      ApiUser admin = upgraded(fresh);
      new Call(admin, BACK_UP + "/restore", "broken", Map.of())
          .until(ClusterBackupTest::readsAChunk);
      TestCluster.await(() -> admin.get("/v1/status").body().contains("a restore is unfinished"));
      assertThat(admin.send("PUT", "/v1/documents/doc", "<r/>").refusal(503))
          .isEqualTo("RESTORE_UNFINISHED");
      run(fresh.admin("q1"), BACK_UP + "/restore");
      TestCluster.await(() -> !admin.get("/v1/status").body().contains("a restore is unfinished"));
      assertThat(admin.query("all", "doc", "count(//a)").answer()).isEqualTo("1");
    }
  }

  @Test
  void neitherAMissingFileNorADocumentThatIsGivenUpUndoesARestore(@TempDir Path dir) {
    try (var lost = new TestCluster(dir.resolve("lost"))) {
      ApiUser admin = upgraded(lost);
      admin.ingest("doc", "<r><a/></r>");
      admin.ingest("other", "<r><a/><a/></r>");
      run(admin, BACK_UP);
    }
    try (var fresh = new TestCluster(dir.resolve("fresh"))) {
      ApiUser admin = upgraded(fresh);
      var failing = new Call(admin, BACK_UP + "/restore", "failing", Map.of());
      failing.until(ClusterBackupTest::readsAChunk);
      Map<String, ByteString> mounted = Map.copyOf(folder);
      folder.keySet().removeIf(it -> it.startsWith("files/"));
      assertThat(failing.end().json().at("/error/code").asText()).isEqualTo("BAD_BACKUP");
      assertThat(admin.send("PUT", "/v1/documents/doc", "<r/>").refusal(503))
          .isEqualTo("RESTORE_UNFINISHED");
      folder.putAll(mounted);

      var running = new Call(admin, BACK_UP + "/restore", "running", Map.of());
      running.until(ClusterBackupTest::readsAChunk);
      admin.remove("/v1/documents/doc");
      admin.ingest("doc", "<r/>");
      running.end().expect(200);
      assertThat(admin.query("new", "doc", "count(//a)").answer()).isEqualTo("0");
      assertThat(admin.query("old", "other", "count(//a)").answer()).isEqualTo("2");
    }
  }

  @Test
  void aBackupThatHasBegunToDropIsNotSaidToBeCalledOff(@TempDir Path dir) {
    try (var cluster = new TestCluster(dir)) {
      ApiUser admin = upgraded(cluster);
      admin.ingest("doc", "<r><a/></r>");
      String old = run(admin, BACK_UP).path("backup").asText();
      var dropping = new Call(admin, BACK_UP, "key", Map.of("keep", 1));
      dropping.until(it -> it.path("path").asText().equals("pending/" + old));
      JsonNode reply =
          new Call(admin, BACK_UP, "key", Map.of("keep", 1, "cancel", true)).end().expect(200);
      assertThat(reply.path("state").asText()).isEqualTo("done");
      String made = dropping.end().expect(200).path("backup").asText();
      assertThat(whole()).contains(made);
    }
  }

  @Test
  void aVersionThatIsRemovedBesideItsBackupIsRestoredWithItsId(@TempDir Path dir)
      throws IOException {
    try (var lost = new TestCluster(dir.resolve("lost"))) {
      ApiUser admin = upgraded(lost);
      admin.send("PUT", "/v1/documents/doc", "<r/>", "Idempotency-Key", "id").expect(201);
      run(admin, BACK_UP);
    }
    noteRemovalIn("backups/" + whole().getFirst());
    try (var fresh = new TestCluster(dir.resolve("fresh"))) {
      ApiUser admin = upgraded(fresh);
      run(admin, BACK_UP + "/restore");
      ApiUser.Reply again = admin.send("PUT", "/v1/documents/doc", "<r/>", "Idempotency-Key", "id");
      assertThat(again.json().path("version").asInt()).as(again.body()).isOne();
    }
  }

  @Test
  @ExpectedToFail("backups-07: a write of an index that comes late lists a dropped backup")
  void aBackupThatWasHeldUpIsNotListedOnceItsFilesAreDropped(@TempDir Path dir) {
    try (var cluster = new TestCluster(dir)) {
      ApiUser admin = upgraded(cluster);
      admin.ingest("doc", "<r><a/></r>");
      JsonNode late =
          new Call(admin, BACK_UP, "late", Map.of())
              .until(it ->
                  it.path("action").asText().equals("write")
                      && it.path("path").asText().startsWith("backups/"));
      new Call(admin, BACK_UP, "late", Map.of("cancel", true)).end().expect(200);
      admin.remove("/v1/documents/doc").expect(200);
      admin.ingest("new", "<r><a/></r>");
      new Call(admin, BACK_UP, "next", Map.of("keep", 1)).end().expect(200);
      answer(late);
      for (JsonNode id : run(admin, BACK_UP + "/list").path("backups")) {
        new Call(admin, BACK_UP + "/verify", id.asText(), Map.of("backup", id)).end().expect(200);
      }
    }
  }

  /** Makes an index as if its one version was removed between its moment and the list of IDs. */
  private void noteRemovalIn(String path) throws IOException {
    InputStream in = Objects.requireNonNull(folder.get(path)).newInput();
    ByteString.Output out = ByteString.newOutput();
    out.write(in.readNBytes("spinecut backup 1\n".length()));
    BackupIndex.Builder index = BackupIndex.parseFrom(new GZIPInputStream(in)).toBuilder();
    UsedKey.Builder key = UsedKey.parseFrom(index.getDocuments(0).getKeys(0)).toBuilder();
    index.getDocumentsBuilder(0).setKeys(0, key.setWithdrawn(true).build().toByteString());
    try (var packed = new GZIPOutputStream(out)) {
      index.build().writeTo(packed);
    }
    folder.put(path, out.toByteString());
  }

  private static boolean readsAChunk(JsonNode step) {
    return step.path("path").asText().contains("chunk") && step.path("offset").asInt() == 0;
  }

  private List<String> whole() {
    return folder.keySet().stream()
        .filter(it -> it.startsWith("backups/"))
        .map(it -> it.substring("backups/".length()))
        .sorted()
        .toList();
  }

  /** A projection's build holds its source for a minute, however fast the host is. */
  private static void awaitEndOfHolds(TestCluster cluster) {
    List<String> uploads =
        cluster.heldFiles().stream()
            .filter(ClusterBackupTest::isChunk)
            .map(it -> it.getName(it.getNameCount() - 2).toString().split("-", 2)[0])
            .distinct()
            .toList();
    NodeConfig c1 = cluster.config("c1", Map.of());
    try (Channels channels = new Channels(NodeIdentity.load(c1.secrets()));
        Catalog catalog = RemoteCatalog.connect(channels, c1.catalogAddresses())) {
      TestCluster.await(() -> !catalog.uploadStates(uploads).contains(Upload.State.REMOVED));
    }
  }

  private static boolean isChunk(Path file) {
    return file.getFileName().toString().startsWith("chunk");
  }

  private static ApiUser upgraded(TestCluster cluster) {
    ApiUser admin = cluster.admin("c1");
    TestCluster.await(() -> admin.get("/v1/status").json().at("/catalog/upgraded").asBoolean());
    return admin;
  }

  private JsonNode run(ApiUser user, String route) {
    return run(user, route, UUID.randomUUID().toString());
  }

  private JsonNode run(ApiUser user, String route, String key) {
    return new Call(user, route, key, Map.of()).end().expect(200);
  }

  /** A request that is repeated, with the answers to its steps. */
  private final class Call {
    private final ApiUser user;
    private final String route;
    private final String key;
    private final Map<String, Object> body;

    Call(ApiUser user, String route, String key, Map<String, Object> options) {
      this.user = user;
      this.route = route;
      this.key = key;
      body = new HashMap<>(options);
      body.put("target", "client");
    }

    ApiUser.Reply end() {
      return send(_ -> false);
    }

    /** Goes on until it is asked for such a step, which it leaves for later. */
    JsonNode until(Predicate<JsonNode> step) {
      return send(step)
          .expect(202)
          .path("steps")
          .valueStream()
          .filter(step)
          .findFirst()
          .orElseThrow();
    }

    private ApiUser.Reply send(Predicate<JsonNode> stopsAt) {
      while (true) {
        String json = ApiUser.MAPPER.valueToTree(body).toString();
        ApiUser.Reply reply = user.send("POST", route, json, "Idempotency-Key", key);
        if (reply.json().at("/error/retryable").asBoolean()) {
          continue;
        }
        if (reply.status() != 202 || reply.json().path("steps").valueStream().anyMatch(stopsAt)) {
          return reply;
        }
        Map<String, Object> answers = new HashMap<>();
        for (JsonNode step : reply.json().path("steps")) {
          answers.put(step.path("id").asText(), answer(step));
        }
        body.put("answers", answers);
      }
    }
  }

  private Object answer(JsonNode step) {
    boolean isMissing =
        step.path("action").asText().equals("read")
            && !folder.containsKey(step.path("path").asText());
    return isMissing ? false : Base64.getEncoder().encodeToString(take(step));
  }

  /** Each file here is of one block. A listing is not in pages, as release 0.6.0 had it. */
  private byte[] take(JsonNode step) {
    String path = step.path("path").asText();
    switch (step.path("action").asText()) {
      case "list" -> {
        return folder.entrySet().stream()
            .filter(it -> it.getKey().startsWith(path) && !isUnlisted.test(it.getKey()))
            .map(it -> it.getKey().replaceFirst(".*/", "") + " " + it.getValue().size() + "\n")
            .collect(joining())
            .getBytes(US_ASCII);
      }
      case "read" -> {
        ByteString rest =
            Objects.requireNonNull(folder.get(path)).substring(step.path("offset").asInt());
        return rest.substring(0, Math.min(rest.size(), step.path("length").asInt())).toByteArray();
      }
      case "write" ->
          folder.put(
              path, ByteString.copyFrom(Base64.getDecoder().decode(step.path("data").asText())));
      default -> folder.remove(path);
    }
    return new byte[0];
  }
}
