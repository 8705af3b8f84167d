package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogAdmin;
import io.spinecut.cluster.catalog.RemoteCatalog;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.purge.Purger;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.FreePorts;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.cluster.storage.proto.VersionSummary;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Purges that stall, lose their client, or meet other writers. */
class ClusterPurgeFaultsTest {
  private static final String SECRET = "zoe@erased.example";
  private static final String RESERVE = "spinecut.storage.reserveBytes";
  private static final FileSearch SEARCH = new FileSearch(List.of(SECRET));
  private static final String KEPT =
      IntStream.range(0, 6_000)
          .mapToObj(id -> "{\"id\":%d,\"note\":\"%s\"}\n".formatted(id, "n".repeat(id % 90)))
          .collect(Collectors.joining());

  @TempDir Path dir;
  @TempDir Path backups;

  private TestCluster cluster;
  private Channels channels;
  private Catalog catalog;
  private CatalogAdmin voters;
  private ApiUser user;

  @BeforeEach
  void start() {
    cluster = new TestCluster(dir);
    channels = new Channels(NodeIdentity.load(dir.resolve("secrets")));
    var addresses = cluster.config("c1", Map.of()).catalogAddresses();
    catalog = RemoteCatalog.connect(channels, addresses);
    voters = new CatalogAdmin(channels, addresses);
    user = cluster.admin("c1");
    TestCluster.await(() -> status().at("/catalog/upgraded").asBoolean());
    String erased = "{\"id\":-1,\"who\":\"%s\"}\n".formatted(SECRET);
    user.send("PUT", "/v1/documents/doc?format=jsonl", erased + KEPT).expect(201);
    update("delete nodes /json/_[id = -1]");
  }

  @AfterEach
  void stop() {
    channels.close();
    cluster.close();
  }

  @Test
  void oneThatNobodyWaitsForEndsAndKeepsTheVersionsThatCameAfterItsStart() {
    var _ = Purger.begin(catalog, "doc");
    TestCluster.await(() -> status().at("/purges/0/document").asText().equals("doc"));
    append("{\"id\":-2}\n");
    append("{\"id\":-3}\n");
    update("delete nodes /json/_[id < 0]");

    TestCluster.await(() -> !status().has("purges") && SEARCH.in(dir).isEmpty());

    assertThat(user.get("/v1/documents/doc").json().path("versions").toString())
        .isEqualTo("[2,3,4,5]");
    assertThat(content(2)).isEqualTo(KEPT);
    assertThat(content(3)).isEqualTo(KEPT + "{\"id\":-2}\n");
    assertThat(content(4)).isEqualTo(KEPT + "{\"id\":-2}\n{\"id\":-3}\n");
    assertThat(content(5)).isEqualTo(KEPT);
    for (Version version : catalog.versions("doc")) {
      assertThat(catalog.sharedBy(version.getUploadId()))
          .map(id -> catalog.upload(id).orElseThrow().getVersion().getNumber())
          .allMatch(number -> number <= version.getNumber());
    }
  }

  @Test
  void aCoordinatorThatTakesItOverWritesOneMoreCopyAtMost() {
    var _ = Purger.begin(catalog, "doc");
    IntStream.range(0, 4).forEach(id -> append("{\"id\":%d}\n".formatted(id)));
    // As if another had rewritten the kept version, and then died.
    catalog.removeVersion("doc", 2);
    awaitPurge();

    assertThat(catalog.versions("doc"))
        .filteredOn(it -> catalog.sharedBy(it.getUploadId()).isEmpty())
        .hasSizeLessThanOrEqualTo(1);
  }

  @Test
  void anUpdateOfTheKeptVersionStartsOverOnItsNewFiles() {
    var begun = new CompletableFuture<Void>();
    var purged = new CompletableFuture<Void>();
    cluster.fault =
        (_, _) -> {
          begun.complete(null);
          purged.join();
        };
    var _ = Purger.begin(catalog, "doc");
    var update = CompletableFuture.runAsync(() -> update("delete nodes /json/_[id >= 0]"));
    try {
      CompletableFuture.anyOf(begun, update).join();
      awaitPurge();
    } finally {
      purged.complete(null);
    }

    update.join();
    assertThat(content(3)).isBlank();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void itEndsBesideAppendsThatNeverPauseAndWritesEachChunkOnce(int keep) {
    if (keep > 0) {
      user.keep("doc", keep).expect(200);
    }
    var _ = Purger.begin(catalog, "doc");
    var expected = new StringBuilder(KEPT);
    Runnable appendOne =
        () -> {
          String row = "{\"id\":%d}\n".formatted(expected.length());
          append(row);
          expected.append(row);
        };
    appendOne.run();
    CompletableFuture<Void> purge = CompletableFuture.runAsync(this::awaitPurge);
    while (!purge.isDone()) {
      appendOne.run();
    }
    purge.join();

    assertThat(SEARCH.in(dir)).isEmpty();
    assertThat(user.get("/v1/documents/doc/content").body()).isEqualTo(expected.toString());
    if (keep == 0) {
      String anew = catalog.resolve("doc", 2, Duration.ZERO).getUploadId();
      assertThat(catalog.sharedBy(catalog.resolve("doc", 3, Duration.ZERO).getUploadId()))
          .contains(anew);
      assertThat(content(3))
          .isEqualTo(expected.substring(0, expected.indexOf("\n", KEPT.length()) + 1));
      // The next purge rewrites a version that this one has rewritten.
      for (Version later : catalog.versions("doc").reversed()) {
        if (later.getNumber() > 3) {
          catalog.removeVersion("doc", later.getNumber());
        }
      }
      String third = content(3);
      var _ = Purger.begin(catalog, "doc");
      awaitPurge();
      assertThat(content(3)).isEqualTo(third);
      assertThat(catalog.placement(anew)).isEmpty();
    }
  }

  @Test
  @ExpectedToFail("An update that outlasts its turn starts over, and gives up after three tries")
  void soDoesAnUpdateThatOutlastsItsTurn() {
    // Every task waits for an append, which waits for the turn to end.
    cluster.fault = (_, _) -> append("{\"id\":-2}\n");

    var deletion = Map.of("query", "delete nodes /json/_[string-length(note) = 7]");
    assertThat(user.post("/v1/documents/doc/update?wait=60000", deletion).status()).isEqualTo(201);
  }

  @Test
  void itGoesRoundAFullWorker() {
    String full =
        SEARCH.in(dir).stream()
            .filter(it -> it.contains("/chunk-"))
            .findAny()
            .orElseThrow()
            .split("/", 2)[0];
    cluster.start("w9", Map.of());
    cluster.stop(full);
    System.setProperty(RESERVE, Long.toString(1L << 60));
    try {
      cluster.start(full, Map.of());
    } finally {
      System.clearProperty(RESERVE);
    }
    TestCluster.await(
        () -> cluster.state("c1", full).equals("full") && cluster.state("c1", "w9").equals("up"));

    var _ = Purger.begin(catalog, "doc");
    awaitPurge();

    assertThat(SEARCH.in(dir)).isEmpty();
    assertThat(content(2)).isEqualTo(KEPT);
  }

  @Test
  void aNodeWithoutASeatIsNotWaitedFor() {
    String seatless = "c9@127.0.0.1:" + FreePorts.next();
    String seated = "c1@" + cluster.config("c1", Map.of()).catalogAddresses().getFirst();
    cluster.start("c9", Map.of("catalog", seatless));
    cluster.start("q9", Map.of("catalog", seated + "," + seatless));
    user = cluster.admin("q9");
    TestCluster.await(() -> status().at("/catalog/upgraded").asBoolean());

    var _ = Purger.begin(catalog, "doc");
    awaitPurge();

    assertThat(SEARCH.in(dir)).isEmpty();
  }

  @Test
  void aSegmentThatAnEarlierReleaseBlankedIsDescribedAgain() {
    Version first = catalog.resolve("doc", 1, Duration.ZERO);
    catalog.removeVersion("doc", 1);
    Supplier<Upload> record = () -> catalog.upload(first.getUploadId()).orElseThrow();
    TestCluster.await(() -> record.get().getState() == Upload.State.SHARED);
    cluster.stop("q1");
    String none = FileName.of(FileName.Kind.MANIFEST, 0, new byte[1]).toString();
    var blank = VersionSummary.newBuilder().setFormat("xml").setManifestFile(none).build();
    var blanking = Command.OnPurge.newBuilder().setDocument("doc");
    blanking
        .getMendBuilder()
        .setUploadId(first.getUploadId())
        .setBlank(first.getInfo())
        .setInfo(ByteString.copyFrom(Envelope.wrap(blank)));
    catalog.purge(blanking.build());

    cluster.start("q1", Map.of());

    FileName manifest = VersionInfo.of(first).manifestFile();
    TestCluster.await(
        () -> VersionInfo.of(record.get().getVersion()).manifestFile().equals(manifest));
    assertThat(record.get().getVersion().getInfo()).isNotEqualTo(first.getInfo());
  }

  @Test
  void aValueLeavesTheVotersTablesThoughTheStoreHasNoNeedToCompactThem() throws IOException {
    user.query("asked", "doc", "count(//who[. = 'only-in-a-query'])").expect(200);
    var search = new FileSearch(List.of("only-in-a-query"));
    // Each backup adds a table. The store merges four by itself, and a purge adds fewer.
    for (int backup = 0; backup < 4; backup++) {
      voters.backup(backups.resolve("backup-" + backup));
    }
    File store = dir.resolve("c1/catalog/scratch/store").toFile();
    TestCluster.await(() -> store.list((_, name) -> name.endsWith(".sst")).length == 1);
    assertThat(search.in(dir.resolve("c1"))).anyMatch(it -> it.endsWith(".sst"));

    var _ = Purger.begin(catalog, "doc");
    awaitPurge();

    assertThat(search.in(dir.resolve("c1"))).isEmpty();
  }

  private void awaitPurge() {
    ApiUser.Reply reply;
    do {
      reply = user.send("POST", "/v1/documents/doc/purge/wait?wait=60000", "");
    } while (reply.status() == 202);
    assertThat(reply.expect(200).required("pending")).isEmpty();
  }

  private JsonNode status() {
    return user.get("/v1/status").json();
  }

  private void append(String rows) {
    user.send("POST", "/v1/documents/doc/append?format=jsonl", rows).expect(201);
  }

  private void update(String text) {
    user.post("/v1/documents/doc/update?wait=60000", Map.of("query", text)).expect(201);
  }

  private String content(long version) {
    return user.get("/v1/documents/doc/content?version=" + version).body();
  }
}
