package io.spinecut.cluster.node;

import static io.spinecut.cluster.node.StoredFolder.TOTAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.spinecut.cluster.catalog.CatalogAdmin;
import io.spinecut.cluster.catalog.RemoteCatalog;
import io.spinecut.cluster.catalog.consensus.Voter;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.security.NodeIdentity;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts nodes on the folders of earlier releases. Users have such folders, so never write these
 * files again: a release that changes a format adds one, from {@link StoredFolderWriter}.
 */
@ParameterizedClass
@ValueSource(
    strings = {
      "1.zip",
      "2.zip",
      "3.zip",
      "3-appendix.zip",
      "4.zip",
      "4-catalog-6.zip",
      "5.zip",
      "5-release-0.6.zip"
    })
class StoredFolderTest {
  @Parameter String name = "";
  @TempDir Path dir;

  private Parts nodes = new Parts();
  private StoredFolder folder;

  @BeforeEach
  void unpack() throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/stored", name));
        Stream<Path> entries = Files.walk(zip.getPath("/"))) {
      for (Path entry : entries.skip(1).toList()) {
        Files.copy(entry, dir.resolve(entry.toString().substring(1)));
      }
    }
    folder = new StoredFolder(dir);
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void theFoldersOpenWithEverythingInThem() {
    ApiUser ada = start();
    TestCluster.await(() -> ada.get("/v1/documents").status() == 200);
    assertDocuments(ada);
    assertThat(ada.withToken(StoredFolder.REVOKED_TOKEN).get("/v1/whoami").refusal(401))
        .isEqualTo("TOKEN_INVALID");
    assertThat(ada.query("answered", "list", TOTAL).answer()).isEqualTo("55");
    assertThat(ada.query("new", "list", TOTAL).answer()).isEqualTo("4501500");
    if (hasProjection()) {
      // An earlier revision's build is not ready, and is built again unasked.
      TestCluster.await(() ->
          ada.get("/v1/documents/list/projections")
              .json()
              .at("/projections/0/state")
              .asText()
              .equals("ready"));
      ApiUser.Reply groups = ada.query("groups", "list", StoredFolder.GROUPS);
      assertThat(groups.answer()).isEqualTo("3000");
      assertThat(groups.json().at("/stats/projections")).isNotEmpty();
    }
    assertThat(ada.ingest("list", StoredFolder.xml(1)).path("version").asInt()).isEqualTo(3);
    if (hasAppends()) {
      ada.send("POST", "/v1/documents/shared/append", StoredFolder.xml(1)).expect(201);
      assertThat(ada.query("grown", "shared", TOTAL).answer()).isEqualTo("8002001");
    }
  }

  @Test
  void theIdsOfAppendsThatSharedAVersionAreKnown() {
    assumeTrue(hasPurge(), "no earlier folder has such appends");
    ApiUser ada = start();
    TestCluster.await(() -> ada.get("/v1/documents/tally/content").status() == 200);
    for (int n = 51; n <= 71; n++) {
      assertThat(StoredFolder.feed(ada, n).status()).isIn(200, 201);
    }
    assertThat(ada.query("fed", "tally", TOTAL).answer()).isEqualTo("2556");
  }

  @Test
  void aProjectionOfRelease6IsBuiltAgainBeforeItIsRead() {
    assumeTrue(hasPurge(), "no other folder has a released engine's projection");
    List<String> stored = holdings().toList();
    ApiUser ada = start();
    TestCluster.await(() -> ada.get("/v1/documents/list/content").status() == 200);
    TestCluster.await(() -> {
      ApiUser.Reply groups = ada.query(UUID.randomUUID().toString(), "list", StoredFolder.GROUPS);
      assertThat(groups.answer()).isEqualTo("3000");
      return !groups.json().at("/stats/projections").isEmpty();
    });
    NodeConfig c1 = folder.config("c1", "catalog");
    try (Channels channels = new Channels(NodeIdentity.load(c1.secrets()));
        var catalog = RemoteCatalog.connect(channels, c1.catalogAddresses())) {
      String build = catalog.projections("list").getFirst().getBuild().getUploadId();
      assertThat(stored).noneMatch(it -> it.startsWith(build));
    }
  }

  @Test
  void theBackupRestoresAfterTheVersionsWereConvertedAndTheirOldFilesDeleted() throws IOException {
    assumeTrue(
        name.equals("2.zip") || name.equals("4-catalog-6.zip"),
        "it is slow, so it runs once without shared files and once with them");
    ApiUser ada = start();
    TestCluster.await(() -> ada.get("/v1/documents").status() == 200);
    TestCluster.await(
        () -> ada.get("/v1/status").expect(200).at("/conversion/versionsLeft").asInt() == 0);
    assertDocuments(ada);
    assertThat(ada.query("new", "list", TOTAL).answer()).isEqualTo("4501500");
    TestCluster.await(this::hasOnlyConvertedFiles);
    nodes.close();
    nodes = new Parts();
    restore();
  }

  @Test
  void whatAppendsWroteGetsThePresentFormatToo() {
    assumeTrue(name.equals("4.zip"), "only chunks of format 4 were appended to in an older format");
    ApiUser ada = start();
    TestCluster.await(() -> ada.get("/v1/documents").status() == 200);
    ada.remove("/v1/documents/shared?version=2").expect(200);
    TestCluster.await(() -> holdings().allMatch(it -> it.matches("\\w{32}(c\\d)+-.*")));
    assertThat(ada.get("/v1/documents/shared/content").body())
        .isEqualToIgnoringNewLines(StoredFolder.xml(4_000));
  }

  /** The two appends' own files may stay, but not the first version's, which they shared. */
  private boolean hasOnlyConvertedFiles() {
    if (hasAppends()) {
      List<String> uploads = holdings().map(it -> it.split("-", 2)[0]).distinct().toList();
      List<String> converted =
          uploads.stream().filter(it -> it.matches("\\w{32}" + Conventions.CONVERTED)).toList();
      return converted.size() >= 3
          && converted.stream().noneMatch(it -> uploads.contains(it.substring(0, 32)));
    }
    return holdings().allMatch(it -> it.matches("\\w{32}" + Conventions.CONVERTED + "-\\d.*"));
  }

  private Stream<String> holdings() {
    return StoredFolder.WORKERS.stream()
        .flatMap(id -> Stream.of(dir.resolve(id + "/data/holdings").toFile().list()));
  }

  @Test
  void theBackupRestores() throws IOException {
    restore();
  }

  private void restore() throws IOException {
    NodeConfig c1 = folder.config("c1", "catalog");
    Files.move(c1.dir(), dir.resolve("lost"));
    Voter.restore(Node.voterConfig(c1), dir.resolve("backup"));
    ApiUser revoked = start();
    try (Channels channels = new Channels(NodeIdentity.load(c1.secrets()))) {
      ApiUser admin =
          revoked.withToken(new CatalogAdmin(channels, c1.catalogAddresses()).newAdminToken());
      TestCluster.await(() -> admin.get("/v1/documents").status() == 200);
      TestCluster.await(() -> admin.get("/v1/documents/list/content").status() == 200);
      TestCluster.await(() -> admin.get("/v1/documents/object/content").status() == 200);
      assertDocuments(admin);
    }
  }

  private ApiUser start() {
    Node catalog = nodes.add(Node.start(folder.config("c1", "catalog")));
    StoredFolder.WORKERS.forEach(id -> nodes.add(Node.start(folder.config(id, "worker"))));
    return new ApiUser(catalog.apiUrl().orElseThrow(), StoredFolder.TOKEN);
  }

  private void assertDocuments(ApiUser user) {
    TestCluster.await(() ->
        user.get("/v1/status")
                .expect(200)
                .path("nodes")
                .valueStream()
                .filter(node -> node.path("state").asText().equals("up"))
                .count()
            == StoredFolder.WORKERS.size() + 1);
    JsonNode documents = user.get("/v1/documents").expect(200).path("documents");
    List<String> expected = new ArrayList<>(List.of("list 0", "object 2"));
    if (hasAppends()) {
      expected.add("shared 0");
    }
    if (hasPurge()) {
      expected.add("tally 0");
      TestCluster.await(() -> user.get("/v1/documents/tally/content").status() == 200);
      assertThat(user.get("/v1/documents/tally/content").body().strip().split("(?=<)"))
          .containsExactlyInAnyOrder(StoredFolder.xml(70).split("(?=<)"));
      user.get("/v1/documents/tally/content?version=1").expect(404);
      assertThat(user.get("/v1/documents/tally/content?version=2").body())
          .isEqualToIgnoringNewLines(StoredFolder.xml(50));
    }
    assertThat(documents)
        .extracting(each -> each.path("document").asText() + " " + each.path("keepVersions"))
        .containsExactlyElementsOf(expected);
    assertThat(user.get("/v1/documents/list").expect(200).path("versions")).hasToString("[2]");
    assertThat(user.get("/v1/documents/list/content").body())
        .isEqualToIgnoringNewLines(StoredFolder.xml(3_000));
    assertThat(user.get("/v1/documents/object/content").body())
        .isEqualToIgnoringNewLines(StoredFolder.JSON);
    if (hasAppends()) {
      TestCluster.await(() -> user.get("/v1/documents/shared/content").status() == 200);
      assertThat(user.get("/v1/documents/shared").expect(200).path("versions"))
          .hasToString("[2,3]");
      assertThat(user.get("/v1/documents/shared/content?version=2").body())
          .isEqualToIgnoringNewLines(StoredFolder.xml(3_010));
      assertThat(user.get("/v1/documents/shared/content").body())
          .isEqualToIgnoringNewLines(StoredFolder.xml(4_000));
    }
  }

  private boolean hasPurge() {
    return name.equals("5-release-0.6.zip");
  }

  private boolean hasProjection() {
    return name.compareTo("5") > 0;
  }

  private boolean hasAppends() {
    return name.compareTo("4") > 0;
  }
}
