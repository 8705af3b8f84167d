package io.spinecut.cli.launch;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.spinecut.cluster.io.DurableFiles;
import io.spinecut.cluster.node.Node;
import io.spinecut.cluster.node.NodeConfig;
import io.spinecut.cluster.node.NodeConfig.Role;
import io.spinecut.tree.error.SpinecutException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * The nodes that live under one folder of this host. Each has {@code config/ID.properties}, {@code
 * data/ID/}, {@code logs/ID.log} and {@code run/ID.pid}. Only {@code data/ID} stands for its disk.
 */
public final class NodeGroup {
  private static final String SUFFIX = ".properties";
  private static final Duration GRACE = Duration.ofSeconds(15);

  private final Path dir;

  /** Makes the folder if need be, for its owner alone. */
  public NodeGroup(Path dir) throws IOException {
    Files.createDirectories(dir);
    this.dir = dir.toRealPath();
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
    for (String part : List.of("config", "data", "logs", "run")) {
      Files.createDirectories(dir.resolve(part), ownerOnly);
    }
  }

  public static boolean exists(Path dir) {
    return Files.isDirectory(dir.resolve("config")) && Files.isDirectory(dir.resolve("run"));
  }

  public Path dir() {
    return dir;
  }

  /** Keeps other processes from starting or stopping these nodes until it is closed. */
  public Closeable lock() throws IOException {
    FileChannel channel = FileChannel.open(dir.resolve("run/lock"), CREATE, WRITE);
    channel.lock();
    return channel;
  }

  /** Writes a node's configuration: these settings, its ID and its folder. */
  public NodeProcess define(String id, Map<String, String> settings) throws IOException {
    Map<String, String> values = new HashMap<>(settings);
    values.put("id", id);
    values.put("dir", "../data/" + id);
    Path draft = dir.resolve("config/draft");
    NodeConfig.of(values).save(draft);
    DurableFiles.sync(draft);
    Files.move(draft, configFile(id), StandardCopyOption.ATOMIC_MOVE);
    return node(id);
  }

  public boolean has(String id) {
    return Files.exists(configFile(id));
  }

  public NodeProcess node(String id) {
    return new NodeProcess(
        configFile(id), dir.resolve("run/" + id + ".pid"), dir.resolve("logs/" + id + ".log"));
  }

  private Path configFile(String id) {
    return dir.resolve("config/" + id + SUFFIX);
  }

  /** By role, then by number. */
  public List<NodeProcess> nodes() throws IOException {
    try (var files = Files.list(dir.resolve("config"))) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(SUFFIX))
          .map(name -> node(name.substring(0, name.length() - SUFFIX.length())))
          .sorted(
              Comparator.comparing(NodeProcess::role)
                  .thenComparingInt(node -> node.id().length())
                  .thenComparing(NodeProcess::id))
          .toList();
    }
  }

  public List<NodeProcess> nodes(Role role) throws IOException {
    return nodes().stream().filter(node -> node.role() == role).toList();
  }

  /** Starts those of the nodes that are down, and returns them without waiting. */
  public List<NodeProcess> start(List<NodeProcess> nodes, JvmSizing sizing, boolean detached)
      throws IOException, InterruptedException {
    int workers = nodes(Role.WORKER).size();
    List<String> archive = ClassArchive.flags(nodes.size());
    List<NodeProcess> started = new ArrayList<>();
    try (Session session = detached ? new Session() : null) {
      for (NodeProcess node : nodes) {
        if (!node.isRunning()) {
          List<String> flags = new ArrayList<>(archive);
          flags.addAll(sizing.flags(node.role(), workers));
          node.start(flags, session);
          started.add(node);
        }
      }
    }
    return started;
  }

  /** Throws, with the end of its log, if one of the nodes has ended. */
  public static void requireRunning(List<NodeProcess> nodes) throws IOException {
    for (NodeProcess node : nodes) {
      if (!node.isRunning()) {
        throw SpinecutException.invalid(
            "NODE_FAILED", node.id() + " ended. " + node.log() + " says:\n" + node.logTail());
      }
    }
  }

  /** Stops every node, all at once, and returns how many were running. */
  public int stop() throws IOException, InterruptedException {
    return stop(nodes(), GRACE);
  }

  /**
   * Stops the nodes that run another build, if any node is down. Once that is started on this
   * build, they could share neither a query nor an ingest with it.
   */
  void avoidMixingBuilds() throws IOException, InterruptedException {
    List<NodeProcess> others = new ArrayList<>();
    boolean anyDown = false;
    for (NodeProcess node : nodes()) {
      anyDown |= !node.isRunning();
      if (node.runsAnotherBuild()) {
        others.add(node);
      }
    }
    if (anyDown) {
      stop(others, GRACE);
    }
  }

  /** A node whose folder is lost may run on, of no use. Only a start fills a new one. */
  void killThoseWithoutFolders() throws IOException, InterruptedException {
    stop(nodes().stream().filter(node -> Node.lacksFolder(node.config())).toList(), Duration.ZERO);
  }

  /** Kills every node, all at once. */
  public void kill() throws IOException, InterruptedException {
    stop(nodes(), Duration.ZERO);
  }

  private static int stop(List<NodeProcess> nodes, Duration grace)
      throws IOException, InterruptedException {
    List<Callable<NodeProcess>> stops = new ArrayList<>();
    for (NodeProcess node : nodes) {
      if (node.isRunning()) {
        stops.add(() -> {
          if (grace.isZero()) {
            node.kill();
          } else {
            node.stop(grace);
          }
          return node;
        });
      }
    }
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<NodeProcess> stop : threads.invokeAll(stops)) {
        stop.get();
      }
    } catch (ExecutionException e) {
      throw new IOException("could not stop every node: " + e.getCause(), e);
    }
    return stops.size();
  }
}
