package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

class NodeConfigTest {
  private static NodeConfig config(Map<String, String> changes) {
    Map<String, String> values = new HashMap<>();
    values.putAll(Map.of("role", "coordinator", "id", "n", "dir", "data", "secrets", "secrets"));
    values.put("catalog", "c1@127.0.0.1:7401, c2@[::1]:7402");
    values.putAll(changes);
    return NodeConfig.of(values);
  }

  @Test
  void defaultsAreLoopbackAndOneMachineForTheHost() {
    NodeConfig config = config(Map.of());
    assertThat(config.host()).isEqualTo("127.0.0.1");
    assertThat(config.apiHost()).isEqualTo("127.0.0.1");
    assertThat(config.apiTls()).isFalse();
    assertThat(config.machine()).isNotEmpty().isEqualTo(config(Map.of("id", "other")).machine());
    assertThat(config.catalogAddresses()).containsExactly("127.0.0.1:7401", "[::1]:7402");
  }

  @Test
  void offLoopbackTheApiHasTlsOrTheNodeDoesNotStart() {
    assertThat(config(Map.of("api.host", "0.0.0.0")).apiTls()).isTrue();
    assertThatThrownBy(() -> config(Map.of("api.host", "0.0.0.0", "api.tls", "off")))
        .hasMessageContaining("without TLS");
  }

  @Test
  @EnabledIfSystemProperty(named = "sun.jnu.encoding", matches = "UTF-8")
  void aFolderThatRocksDbCannotOpenIsRefusedWithTheReason() {
    assertThatThrownBy(() -> config(Map.of("role", "catalog", "id", "c1", "dir", "a📁/c1")))
        .hasMessageContaining("emoji");
    assertThat(config(Map.of("role", "worker", "dir", "a📁")).dir()).endsWithRaw(Path.of("a📁"));
  }

  @Test
  void aNodeWithoutCertificatesDoesNotStart(@TempDir Path dir) {
    NodeConfig config = config(Map.of("dir", dir.toString(), "secrets", dir.toString()));
    assertThatThrownBy(() -> Node.start(config)).hasMessageContaining("spinecut init");
  }

  @Test
  void aWorkersFolderIsLostThoughItsLockIsLeft(@TempDir Path dir) throws IOException {
    NodeConfig config = config(Map.of("dir", dir.toString(), "role", "worker"));
    Files.createFile(dir.resolve("lock"));
    assertThat(Node.lacksFolder(config)).isTrue();
    Files.createDirectory(dir.resolve("data"));
    assertThat(Node.lacksFolder(config)).isTrue();
    Files.createDirectory(dir.resolve("data/holdings"));
    assertThat(Node.lacksFolder(config)).isFalse();
  }

  @Test
  void aVotersIsNotWhileItHasItsLog(@TempDir Path dir) throws IOException {
    NodeConfig config = config(Map.of("dir", dir.toString(), "role", "catalog", "id", "c1"));
    Files.createFile(dir.resolve("lock"));
    assertThat(Node.lacksFolder(config)).isTrue();
    Files.createDirectories(dir.resolve("catalog/raft"));
    assertThat(Node.lacksFolder(config)).isFalse();
  }

  @Test
  void mistakesAreNamedAtOnce() {
    Map.of(
            "prot", "1", "role", "boss", "id", "../x", "catalog", "c1", "port", "70000", "warmup",
            "yes", "dir", "")
        .forEach((key, value) ->
            assertThatThrownBy(() -> config(Map.of(key, value))).hasMessageContaining(key));
    assertThatThrownBy(() -> config(Map.of("role", "catalog"))).hasMessageContaining("must list");
    Map.of("catalog", "c1@127.0.0.1:99999", "machine", "", "api", "maybe")
        .forEach((key, value) ->
            assertThatThrownBy(() -> config(Map.of(key, value))).hasMessageContaining(key));
  }

  @Test
  void aFileMayBeSavedOnWindows(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("node.properties");
    String text = "role=worker\r\nid=w\r\ndir=é\r\nsecrets=s\r\ncatalog=c1@127.0.0.1:7401\r\n";
    assertThat(NodeConfig.load(Files.writeString(file, "\uFEFF" + text.replace('é', 'd'))).id())
        .isEqualTo("w");
    Files.writeString(file, text, StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> NodeConfig.load(file)).hasMessageContaining("is not UTF-8");
  }

  /** A worker with such a name would register, and then break every round of heartbeats. */
  @Test
  void aHostThatOtherNodesCouldNotCallIsRefused() {
    for (String host : List.of("worker_1", "rack.1b", "fe80::1%lo")) {
      assertThatThrownBy(() -> config(Map.of("host", host)))
          .hasMessageContaining("can't call '" + host + "'; 'host'");
    }
    assertThatThrownBy(() -> config(Map.of("catalog", "c1@voter_1:7401")))
        .hasMessageContaining("can't call 'voter_1'; 'catalog'");
    assertThat(config(Map.of("catalog", "c1@3f4e:1,c2@a-b.example.:2")).catalog()).hasSize(2);
  }

  @Test
  void pathsInAFileAreRelativeToIt(@TempDir Path dir) throws IOException {
    config(Map.of()).save(dir.resolve("node.properties"));
    assertThat(NodeConfig.load(dir.resolve("node.properties")).dir())
        .isEqualTo(dir.resolve("data"));
  }
}
