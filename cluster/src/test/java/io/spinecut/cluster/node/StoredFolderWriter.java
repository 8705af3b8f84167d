package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogAdmin;
import io.spinecut.cluster.catalog.RemoteCatalog;
import io.spinecut.cluster.catalog.consensus.Voter;
import io.spinecut.cluster.catalog.consensus.VoterConfig;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.cluster.security.Tokens;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs a small cluster in a new folder, and saves what it stored as a zip file. */
final class StoredFolderWriter {
  /** So that part of the state is in a snapshot, and part only in the log. */
  private static final int SNAPSHOT_ENTRIES = 100;

  private static final List<String> KEPT =
      List.of("c1/catalog/seat", "c1/catalog/raft", "w1/data", "w2/data", "w3/data", "backup");

  private StoredFolderWriter() {}

  public static void main(String[] arguments) throws IOException {
    Path dir = Path.of(arguments[0]);
    System.setProperty("spinecut.storage.maxSliceBytes", "16384");
    run(dir);
    try (FileSystem zip = FileSystems.newFileSystem(Path.of(arguments[1]), Map.of("create", true));
        Stream<Path> paths = Files.walk(dir)) {
      for (Path path : paths.filter(Files::isRegularFile).map(dir::relativize).toList()) {
        if (KEPT.stream().anyMatch(path::startsWith) && !path.endsWith("in_use.lock")) {
          Path entry = zip.getPath("/", path.toString());
          Files.createDirectories(entry.resolveSibling(""));
          Files.copy(dir.resolve(path), entry);
        }
      }
    }
  }

  private static void run(Path dir) throws IOException {
    StoredFolder folder = new StoredFolder(dir);
    NodeConfig c1 = folder.config("c1", "catalog");
    VoterConfig usual = Node.voterConfig(c1);
    var config =
        new VoterConfig(
            usual.dir(), "c1", usual.machine(), usual.addresses(), usual.grace(), SNAPSHOT_ENTRIES);
    NodeIdentity identity = NodeIdentity.load(c1.secrets());
    Voter.bootstrap(config);
    try (Parts parts = new Parts()) {
      Channels channels = parts.add(new Channels(identity));
      Voter voter = parts.add(Voter.start(config, channels, _ -> {}));
      parts.add(RpcServer.start(c1.host(), c1.port(), identity, List.of(voter.service())));
      Catalog catalog = parts.add(RemoteCatalog.connect(channels, c1.catalogAddresses()));
      catalog.addToken("ada", Token.Role.ADMIN, Tokens.hash(StoredFolder.TOKEN));
      catalog.revokeToken(
          catalog
              .addToken("eve", Token.Role.READ, Tokens.hash(StoredFolder.REVOKED_TOKEN))
              .getId());
      StoredFolder.WORKERS.forEach(id -> parts.add(Node.start(folder.config(id, "worker"))));
      Node coordinator = parts.add(Node.start(folder.config("q1", "coordinator")));
      ApiUser ada = new ApiUser(coordinator.apiUrl().orElseThrow(), StoredFolder.TOKEN);
      TestCluster.await(() -> catalog.members().size() == StoredFolder.WORKERS.size() + 1);

      ada.ingest("list", StoredFolder.xml(10));
      ada.query("answered", "list", StoredFolder.TOTAL).answer();
      ada.ingest("list", StoredFolder.xml(3_000));
      ada.remove("/v1/documents/list?version=1").expect(200);
      while (voter.status().getAppliedIndex() < SNAPSHOT_ENTRIES + 10) {
        catalog.members();
      }
      ada.send("PUT", "/v1/documents/object?format=json", StoredFolder.JSON).expect(201);
      ada.keep("object", 2).expect(200);
      grow(ada);
      erase(ada);
      feed(ada);
      project(ada);
      new CatalogAdmin(channels, c1.catalogAddresses()).backup(dir.resolve("backup"));
      catalog.removeMember("q1");
    }
  }

  private static void project(ApiUser user) {
    String path = "/v1/documents/list/projections";
    user.post(path, Map.of("rows", "//item", "key", "string(@n)")).expect(200);
    TestCluster.await(
        () -> user.get(path).json().at("/projections/0/state").asText().equals("ready"));
  }

  private static void erase(ApiUser user) {
    user.ingest("tally", StoredFolder.xml(100));
    var update = Map.of("query", "delete nodes //item[@n > 50]");
    user.post("/v1/documents/tally/update?wait=60000", update).expect(201);
    String purge = "/v1/documents/tally/purge";
    ApiUser.Reply reply = user.send("POST", user.ticketed(purge + "?wait=0"), "");
    while (reply.status() == 202) {
      reply = user.send("POST", purge + "/wait?wait=60000", "");
    }
    reply.expect(200);
  }

  /** Appends that come at once, so that some share a version. */
  private static void feed(ApiUser user) {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<Long>> versions =
          IntStream.rangeClosed(51, 70)
              .mapToObj(n ->
                  CompletableFuture.supplyAsync(
                      () -> StoredFolder.feed(user, n).expect(201).path("version").asLong(),
                      threads))
              .toList();
      assertThat(versions.stream().map(CompletableFuture::join).distinct())
          .hasSizeLessThan(versions.size());
    }
  }

  /** Two versions that share the chunks of a removed one. */
  private static void grow(ApiUser user) {
    user.ingest("shared", StoredFolder.xml(3_000));
    user.send("POST", "/v1/documents/shared/append", StoredFolder.xml(3_001, 3_010)).expect(201);
    user.send("POST", "/v1/documents/shared/append", StoredFolder.xml(3_011, 4_000)).expect(201);
    user.remove("/v1/documents/shared?version=1").expect(200);
  }
}
