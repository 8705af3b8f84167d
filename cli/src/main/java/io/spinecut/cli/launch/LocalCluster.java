package io.spinecut.cli.launch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.cli.option.UsageException;
import io.spinecut.client.ApiException;
import io.spinecut.client.ClientSettings;
import io.spinecut.client.ClusterStatus;
import io.spinecut.client.SpinecutClient;
import io.spinecut.cluster.catalog.CatalogAdmin;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.io.DurableFiles;
import io.spinecut.cluster.node.Node;
import io.spinecut.cluster.node.NodeConfig;
import io.spinecut.cluster.node.NodeConfig.Role;
import io.spinecut.cluster.node.NodeConfig.Voter;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.security.ClusterSecrets;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A whole cluster on this host: five catalog nodes and some workers, each a process of its own on
 * loopback, and each labelled as a machine of its own.
 */
public final class LocalCluster {
  private static final int VOTERS = 5;
  private static final String HOST = "127.0.0.1";
  private static final String BOOTSTRAPPED = "config/bootstrapped";

  private static final Duration STALLED_AFTER = Duration.ofMinutes(3);

  private static final long MANY_NODES = 1_000_000;

  private final NodeGroup group;
  private final ClusterPlan plan;

  /** Starts nothing yet. */
  public LocalCluster(Path dir, ClusterPlan plan) throws IOException {
    this.group = new NodeGroup(dir);
    this.plan = plan;
  }

  /** The nodes, to kill, pause or stop. */
  public NodeGroup group() {
    return group;
  }

  public ClientSettings clientSettings() throws IOException {
    return ClusterFile.read(group.dir());
  }

  public SpinecutClient client() throws IOException {
    return new SpinecutClient(clientSettings());
  }

  /**
   * Makes the cluster if it is new, starts the nodes that are down, and returns once all are ready.
   *
   * @return the nodes that it started
   */
  public List<NodeProcess> up() throws IOException, InterruptedException {
    try (var _ = group.lock()) {
      boolean isNew = isNew();
      define();
      group.killThoseWithoutFolders();
      group.avoidMixingBuilds();
      requireOwnPorts();
      if (Files.exists(ClusterFile.in(group.dir())) && ClusterFile.isCopied(group.dir())) {
        moveApi();
      }
      Files.deleteIfExists(ClusterFile.stoppedMark(group.dir()));
      List<NodeProcess> started = start(group.nodes());
      if (!isNew) {
        LostVoters.reseat(group);
      }
      if (!isNew && isTokenRefused(clientSettings(), group.nodes())) {
        renewToken();
      }
      awaitReady();
      if (plan.warmup() && !isNew) {
        awaitWarmth();
      }
      return started;
    }
  }

  /** A copy of this folder has the same ports and secrets, and would pass for this cluster. */
  private void requireOwnPorts() throws IOException, InterruptedException {
    for (NodeProcess node : group.nodes()) {
      NodeConfig config = node.config();
      for (int port : List.of(config.port(), config.servesApi() ? config.apiPort() : 0)) {
        if (port != 0 && !node.isRunning() && !Ports.comesFree(port)) {
          throw SpinecutException.invalid(
              "PORT_IN_USE",
              "port %d of %s is in use. A copy of a cluster's folder can't run beside the original"
                  .formatted(port, node.id()));
        }
      }
    }
  }

  /**
   * Gives a copied folder URLs of its own. With the original's, whichever of the two ran would
   * carry out the other's commands.
   */
  private void moveApi() throws IOException {
    Ports ports = new Ports();
    for (NodeProcess node : group.nodes()) {
      ports.avoid(node.config().port());
      ports.avoid(node.config().apiPort());
    }
    List<NodeProcess> coordinators = coordinators();
    for (NodeProcess node : coordinators) {
      Integer wanted = node == coordinators.getFirst() ? plan.port() : null;
      Map<String, String> settings = new HashMap<>(node.config().values());
      settings.put(
          "api.port",
          "" + (wanted != null && wanted != 0 && ports.claim(wanted) ? wanted : ports.next()));
      group.define(node.id(), settings);
    }
  }

  /** Cold workers would take seconds over a large document. A warm-up has its own time limit. */
  private void awaitWarmth() throws IOException, InterruptedException {
    SpinecutClient client = client();
    if (client.documents().stream().anyMatch(each -> each.nodes() > MANY_NODES)) {
      while (client.status().isWarming()) {
        Thread.sleep(200);
      }
    }
  }

  /** Waits until the catalog says. A restore revokes every token, and an admin may revoke any. */
  boolean isTokenRefused(ClientSettings settings, List<NodeProcess> watched)
      throws IOException, InterruptedException {
    try {
      awaitReady(new SpinecutClient(settings.withPatience(Duration.ZERO)), watched, true);
      return false;
    } catch (ApiException refused) {
      return true;
    }
  }

  private void renewToken() throws IOException {
    NodeConfig config = group.nodes(Role.CATALOG).getFirst().config();
    try (Channels channels = new Channels(NodeIdentity.load(config.secrets()))) {
      String token = new CatalogAdmin(channels, config.catalogAddresses()).newAdminToken();
      DurableFiles.replace(
          secrets().resolve(ClusterSecrets.ADMIN_TOKEN),
          out -> out.write((token + "\n").getBytes(UTF_8)));
    }
    writeClusterFile();
  }

  /** Starts one node again on its data, if it is down, and doesn't wait for it. */
  public void restart(String id) throws IOException, InterruptedException {
    start(List.of(group.node(id)));
  }

  private synchronized List<NodeProcess> start(List<NodeProcess> nodes)
      throws IOException, InterruptedException {
    try {
      return group.start(nodes, plan.sizing(), plan.detached());
    } finally {
      writeClusterFile();
    }
  }

  void writeClusterFile() throws IOException {
    String token = Files.readString(secrets().resolve(ClusterSecrets.ADMIN_TOKEN)).strip();
    List<String> urls = coordinators().stream().map(LocalCluster::url).toList();
    ClusterFile.write(group.dir(), urls, token, group.nodes());
  }

  /** The nodes that serve the API, in the order of their URLs in {@link #clientSettings}. */
  public List<NodeProcess> coordinators() throws IOException {
    return group.nodes().stream().filter(node -> node.config().servesApi()).toList();
  }

  private static String url(NodeProcess node) {
    return "http://" + HOST + ":" + node.config().apiPort();
  }

  private Path secrets() {
    return group.dir().resolve("secrets");
  }

  private boolean isNew() {
    return !Files.exists(group.dir().resolve(BOOTSTRAPPED));
  }

  void define() throws IOException {
    Ports ports = new Ports();
    boolean isNew = isNew();
    if (isNew && !group.nodes(Role.WORKER).isEmpty()) {
      throw new UsageException(group.dir() + " holds workers of another cluster");
    }
    int firstPort = isNew ? firstPort(ports) : 0;
    if (isNew) {
      defineCatalog(ports, firstPort);
      Files.createFile(group.dir().resolve(BOOTSTRAPPED));
    }
    List<Voter> voters = group.nodes(Role.CATALOG).getFirst().config().catalog();
    for (int i = 1; i <= plan.coordinators(); i++) {
      if (!group.has("q" + i)) {
        int port = isNew && i == 1 ? firstPort : ports.next();
        define("q" + i, Role.COORDINATOR, voters, Map.of("api.port", Integer.toString(port)));
      }
    }
    boolean hasWorkers = !group.nodes(Role.WORKER).isEmpty();
    int workers =
        Objects.requireNonNullElse(plan.workers(), hasWorkers ? 0 : ClusterPlan.DEFAULT_WORKERS);
    for (int i = 1; i <= workers; i++) {
      if (!group.has("w" + i)) {
        define("w" + i, Role.WORKER, voters, Map.of());
      }
    }
  }

  private int firstPort(Ports ports) throws IOException {
    int wanted = Objects.requireNonNullElse(plan.port(), ClusterPlan.DEFAULT_PORT);
    if (wanted != 0 && ports.claim(wanted)) {
      return wanted;
    }
    if (wanted != 0 && plan.port() != null) {
      throw new UsageException("port " + wanted + " is in use, or not open to this user");
    }
    return ports.next();
  }

  private void defineCatalog(Ports ports, int firstPort) throws IOException {
    if (!Files.exists(secrets().resolve(ClusterSecrets.AUTHORITY))) {
      ClusterSecrets.create(secrets(), List.of());
    }
    List<Voter> voters = new ArrayList<>();
    for (int i = 1; i <= VOTERS; i++) {
      voters.add(Voter.parse("c" + i + "@" + HOST + ":" + ports.next()));
    }
    for (Voter voter : voters) {
      int port = voter.equals(voters.getFirst()) ? firstPort : ports.next();
      Map<String, String> api =
          plan.coordinators() > 0 ? Map.of("api", "off") : Map.of("api.port", "" + port);
      Node.bootstrap(define(voter.id(), Role.CATALOG, voters, api).config());
    }
  }

  private NodeProcess define(String id, Role role, List<Voter> voters, Map<String, String> more)
      throws IOException {
    Map<String, String> settings = new HashMap<>(more);
    settings.put("role", role.toString());
    settings.put("machine", "machine-" + id);
    settings.put("secrets", "../secrets");
    settings.put("catalog", voters.stream().map(Voter::toString).collect(Collectors.joining(",")));
    // So many workers would spend minutes of the host's time on compiling the same code.
    boolean crowded = role == Role.WORKER && Objects.requireNonNullElse(plan.workers(), 0) > 100;
    settings.put("warmup", plan.warmup() && !crowded ? "on" : "off");
    return group.define(id, settings);
  }

  /** Returns once every coordinator answers, sees every node up, and can take an ingest. */
  public void awaitReady() throws IOException, InterruptedException {
    awaitReady(group.nodes());
  }

  /** Gives up if one of the watched processes ends. */
  void awaitReady(List<NodeProcess> watched) throws IOException, InterruptedException {
    String token = clientSettings().token();
    for (NodeProcess coordinator : coordinators()) {
      var settings = ClientSettings.of(List.of(url(coordinator)), token);
      awaitReady(new SpinecutClient(settings.withPatience(Duration.ZERO)), watched, false);
    }
  }

  /** A new catalog takes a moment to add its first token, so only an old one's refusal is final. */
  private void awaitReady(SpinecutClient client, List<NodeProcess> watched, boolean refusalIsFinal)
      throws IOException, InterruptedException {
    List<NodeProcess> nodes = group.nodes();
    int fewestMissing = Integer.MAX_VALUE;
    long progressNanos = System.nanoTime();
    while (true) {
      NodeGroup.requireRunning(watched);
      String trouble;
      try {
        Set<String> missing = missing(client.status(), nodes);
        if (missing.isEmpty()) {
          // Status needs no leader, and takes any token that the coordinator last knew. A list
          // comes through the catalog's log, as an ingest's first step does.
          var _ = client.documents();
          return;
        }
        if (missing.size() < fewestMissing) {
          fewestMissing = missing.size();
          progressNanos = System.nanoTime();
        }
        trouble = "still waiting for " + String.join(", ", missing);
      } catch (ApiException e) {
        if (refusalIsFinal && e.code().equals("TOKEN_INVALID")) {
          throw e;
        }
        trouble = e.getMessage();
      }
      if (System.nanoTime() - progressNanos > STALLED_AFTER.toNanos()) {
        throw SpinecutException.unavailable(
            "NOT_READY", trouble + "; the logs are in " + group.dir().resolve("logs"));
      }
      Thread.sleep(200);
    }
  }

  static Set<String> missing(ClusterStatus status, List<NodeProcess> nodes) {
    Set<String> missing = new TreeSet<>();
    for (NodeProcess node : nodes) {
      if (node.role() != NodeConfig.Role.COORDINATOR) {
        missing.add(node.id());
      }
    }
    for (ClusterStatus.Member member : status.nodes()) {
      if (!member.state().equals("down")) {
        missing.remove(member.id());
      }
    }
    if (status.leader().isEmpty()) {
      missing.add("a catalog leader");
    }
    if (!status.isUpgraded()) {
      missing.add("the catalog's newest format");
    }
    // A worker that answers again takes no copies until the catalog no longer has it as dead.
    long willing =
        status.nodes().stream()
            .filter(it -> it.role().equals("worker") && it.state().equals("up"))
            .map(ClusterStatus.Member::machine)
            .distinct()
            .count();
    if (willing >= Conventions.COPIES && !status.acceptsIngest()) {
      missing.add("workers that take copies");
    }
    return missing;
  }
}
