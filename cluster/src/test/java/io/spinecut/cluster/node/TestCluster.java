package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.spinecut.cluster.exchange.Reducers;
import io.spinecut.cluster.rpc.FreePorts;
import io.spinecut.cluster.scheduler.TaskService;
import io.spinecut.cluster.security.ClusterSecrets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Real nodes in this process: a catalog node c1, a coordinator q1, and workers w1 to w4. */
final class TestCluster implements AutoCloseable {
  /** Runs on a worker before each task. It may block, or throw. */
  interface Fault {
    Fault NONE = (_, _) -> {};

    void beforeTask(String worker, BooleanSupplier cancelled);
  }

  static final List<String> WORKERS = List.of("w1", "w2", "w3", "w4");

  private static final List<String> COORDINATORS = List.of("c1", "q1");
  private static final String SLICE_BYTES = "spinecut.storage.maxSliceBytes";

  final Path dir;
  final String adminToken;
  volatile Fault fault = Fault.NONE;

  /** Is given the shared bytes before each task of an exchange's round. */
  volatile Consumer<byte[]> beforePartition = _ -> {};

  private final Map<String, Node> nodes = new LinkedHashMap<>();
  private final String catalog;

  TestCluster(Path dir) {
    this(dir, List.of("c1"));
  }

  TestCluster(Path dir, List<String> voters) {
    this.dir = dir;
    catalog =
        voters.stream()
            .map(id -> id + "@127.0.0.1:" + FreePorts.next())
            .collect(Collectors.joining(","));
    adminToken = ClusterSecrets.create(dir.resolve("secrets"), List.of());
    voters.forEach(id -> Node.bootstrap(config(id, Map.of())));
    voters.forEach(this::startWithSmallSlices);
    start("q1", Map.of());
    WORKERS.forEach(worker -> start(worker, Map.of()));
    awaitWorkers();
    awaitChanges();
  }

  /** The small documents that this coordinator stores then have many chunks. */
  void startWithSmallSlices(String id) {
    System.setProperty(SLICE_BYTES, "32768");
    try {
      start(id, Map.of());
    } finally {
      System.clearProperty(SLICE_BYTES);
    }
  }

  NodeConfig config(String id, Map<String, String> settings) {
    Map<String, String> values = new HashMap<>();
    values.put("id", id);
    values.put(
        "role", id.startsWith("c") ? "catalog" : id.startsWith("q") ? "coordinator" : "worker");
    values.put("dir", dir.resolve(id).toString());
    values.put("secrets", dir.resolve("secrets").toString());
    values.put("catalog", catalog);
    values.put("machine", "machine-" + id);
    values.put("api.port", "0");
    values.put("worker.threads", "2");
    values.put("warmup", "off");
    values.putAll(settings);
    return NodeConfig.of(values);
  }

  Node start(String id, Map<String, String> settings) {
    Node node = Node.start(config(id, settings), engine -> withFault(id, engine));
    synchronized (nodes) {
      nodes.put(id, node);
    }
    return node;
  }

  private TaskService.Engine withFault(String worker, TaskService.Engine engine) {
    return (upload, task, shared, cancelled) -> {
      fault.beforeTask(worker, cancelled);
      if (upload.equals(Reducers.NO_UPLOAD)) {
        beforePartition.accept(shared);
      }
      return engine.run(upload, task, shared, cancelled);
    };
  }

  Node node(String id) {
    synchronized (nodes) {
      return Objects.requireNonNull(nodes.get(id));
    }
  }

  void stop(String id) {
    node(id).close();
  }

  /** The first admin, on one coordinator. */
  ApiUser admin(String coordinator) {
    return new ApiUser(node(coordinator).apiUrl().orElseThrow(), adminToken);
  }

  ApiUser newUser(String coordinator, String name, String role) {
    ApiUser admin = admin(coordinator);
    JsonNode created =
        admin.post("/v1/admin/tokens", Map.of("user", name, "role", role)).expect(201);
    return admin.withToken(created.path("token").asText());
  }

  void awaitWorkers() {
    for (String coordinator : COORDINATORS) {
      await(() -> WORKERS.stream().allMatch(id -> state(coordinator, id).equals("up")));
    }
  }

  /** The catalog's format is raised in the background, and most changes need the newest. */
  private void awaitChanges() {
    for (String coordinator : COORDINATORS) {
      await(() -> {
        JsonNode status = admin(coordinator).get("/v1/status").json();
        return status.path("acceptsIngest").asBoolean()
            && status.at("/catalog/upgraded").asBoolean();
      });
    }
  }

  /** A node's state in the coordinator's status; empty if it is not listed. */
  String state(String coordinator, String id) {
    return state(admin(coordinator), id);
  }

  static String state(ApiUser asker, String id) {
    for (JsonNode node : asker.get("/v1/status").json().path("nodes")) {
      if (node.path("id").asText().equals(id)) {
        return node.path("state").asText();
      }
    }
    return "";
  }

  /** The files in every worker's holdings. */
  List<Path> heldFiles() {
    return WORKERS.stream()
        .flatMap(worker -> children(dir.resolve(worker + "/data/holdings")))
        .flatMap(TestCluster::children)
        .toList();
  }

  private static Stream<Path> children(Path folder) {
    return Stream.ofNullable(folder.toFile().list()).flatMap(Stream::of).map(folder::resolve);
  }

  static void await(BooleanSupplier condition) {
    long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadline).as("the condition never came true").isNegative();
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
  }

  @Override
  public void close() {
    fault = Fault.NONE;
    List.copyOf(nodes.values()).reversed().forEach(Node::close);
  }
}
