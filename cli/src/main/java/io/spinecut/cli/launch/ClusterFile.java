package io.spinecut.cli.launch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.cli.output.Terminal;
import io.spinecut.client.ClientSettings;
import io.spinecut.client.JsonObject;
import io.spinecut.cluster.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** {@code cluster.json}, which tells clients and scripts about a local cluster. */
public final class ClusterFile {
  private ClusterFile() {}

  /** The folder of the cluster that a command means: the one that it was given, or the default. */
  public static Path dir(@Nullable Path given, Terminal terminal) {
    if (given != null) {
      return given;
    }
    String home = terminal.variable("HOME").orElse(System.getProperty("user.home"));
    return Path.of(terminal.variable("SPINECUT_DIR").orElse(home + "/.spinecut"));
  }

  public static Path in(Path dir) {
    return dir.resolve("cluster.json");
  }

  /** Exists after {@code down}, so that a client needn't wait for nodes that won't come. */
  public static Path stoppedMark(Path dir) {
    return dir.resolve("run/stopped");
  }

  /** Whether the file came with a copy of another folder, and so leads to that one's cluster. */
  public static boolean isCopied(Path dir) throws IOException {
    if (!NodeGroup.exists(dir)) {
      return false;
    }
    Path logs = dir.resolve("logs");
    for (JsonObject node : JsonObject.parse(Files.readAllBytes(in(dir))).objects("nodes")) {
      Path written = Path.of(node.text("log")).resolveSibling("");
      if (Files.exists(written) && !(Files.exists(logs) && Files.isSameFile(written, logs))) {
        return true;
      }
    }
    return false;
  }

  public static ClientSettings read(Path dir) throws IOException {
    JsonObject cluster = JsonObject.parse(Files.readAllBytes(in(dir)));
    return ClientSettings.of(cluster.texts("urls"), cluster.text("token"));
  }

  static void write(Path dir, List<String> urls, String token, List<NodeProcess> nodes)
      throws IOException {
    List<Map<String, Object>> entries = new ArrayList<>();
    for (NodeProcess node : nodes) {
      Map<String, Object> entry = new LinkedHashMap<>();
      entry.put("id", node.id());
      entry.put("role", node.role().toString());
      entry.put("machine", node.config().machine());
      entry.put("pid", node.pid());
      entry.put("dir", node.config().dir().normalize().toString());
      entry.put("log", node.log().toString());
      entries.add(entry);
    }
    Map<String, Object> cluster = new LinkedHashMap<>();
    cluster.put("urls", urls);
    cluster.put("token", token);
    cluster.put("nodes", entries);
    byte[] text = (new JsonObject(cluster).toIndentedString() + "\n").getBytes(UTF_8);
    DurableFiles.replace(in(dir), out -> out.write(text));
  }
}
