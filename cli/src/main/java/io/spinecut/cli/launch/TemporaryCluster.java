package io.spinecut.cli.launch;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;

/** A local cluster that is killed and deleted when it is closed, or when this process ends. */
public final class TemporaryCluster implements AutoCloseable {
  private final LocalCluster cluster;
  private final Thread hook = new Thread(this::destroy, "cluster-cleanup");

  private TemporaryCluster(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Starts one in a new folder under {@code parent}, and returns once it is ready. */
  public static TemporaryCluster start(Path parent, ClusterPlan plan)
      throws IOException, InterruptedException {
    Path dir = Files.createTempDirectory(Files.createDirectories(parent), "spinecut-");
    var temporary = new TemporaryCluster(new LocalCluster(dir, plan));
    Runtime.getRuntime().addShutdownHook(temporary.hook);
    try {
      temporary.cluster.up();
      return temporary;
    } catch (IOException | InterruptedException | RuntimeException e) {
      temporary.close();
      throw e;
    }
  }

  /** The system's folder for temporary files. */
  public static Path defaultParent() {
    return Path.of(System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir")));
  }

  public LocalCluster cluster() {
    return cluster;
  }

  @Override
  public void close() {
    destroy();
  }

  public static void deleteTree(Path dir) throws IOException {
    try (var files = Files.walk(dir)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }

  private synchronized void destroy() {
    Path dir = cluster.group().dir();
    if (!Files.exists(dir)) {
      return;
    }
    try {
      cluster.group().kill();
      deleteTree(dir);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
