package io.spinecut.cluster.node;

import io.spinecut.cluster.security.ClusterSecrets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The cluster whose folders {@link StoredFolderWriter} saves and {@link StoredFolderTest} opens.
 */
final class StoredFolder {
  static final List<String> WORKERS = List.of("w1", "w2", "w3");
  static final String TOKEN = "the-stored-folders-token";
  static final String REVOKED_TOKEN = "a-token-that-was-revoked";
  static final String TOTAL = "sum(//item/@n)";
  static final String GROUPS =
      "max(for $item in //item group by $n := string($item/@n) return sum($item/@n))";
  static final String JSON = "{\"a\":[1,2.50,null],\"b\":{\"c\":\"é\"}}";

  /** The catalog stores its nodes' addresses, so they are the same each time. */
  private static final int CATALOG_PORT = 19_870;

  private final Path dir;

  StoredFolder(Path dir) {
    this.dir = dir;
    ClusterSecrets.create(dir.resolve("secrets"), List.of());
  }

  static String xml(int items) {
    return xml(1, items);
  }

  static String xml(int first, int last) {
    return IntStream.rangeClosed(first, last)
        .mapToObj(n -> "<item n=\"" + n + "\">text</item>")
        .collect(Collectors.joining("", "<list>", "</list>"));
  }

  /** Appends one item under an ID of its own. */
  static ApiUser.Reply feed(ApiUser user, int n) {
    return user.send("POST", "/v1/documents/tally/append", xml(n, n), "Idempotency-Key", "n" + n);
  }

  NodeConfig config(String id, String role) {
    int port = role.equals("coordinator") ? 0 : CATALOG_PORT + 1 + WORKERS.indexOf(id);
    return NodeConfig.of(
        Map.of(
            "id",
            id,
            "role",
            role,
            "dir",
            dir.resolve(id).toString(),
            "secrets",
            dir.resolve("secrets").toString(),
            "catalog",
            "c1@127.0.0.1:" + CATALOG_PORT,
            "port",
            Integer.toString(port),
            "machine",
            "machine-" + id,
            "api.port",
            "0",
            "worker.threads",
            "1",
            "warmup",
            "off"));
  }
}
