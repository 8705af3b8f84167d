package io.spinecut.cluster.node;

import io.spinecut.cluster.api.ApiServer;
import io.spinecut.cluster.api.Routes;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.OwnVoter;
import io.spinecut.cluster.catalog.RemoteCatalog;
import io.spinecut.cluster.catalog.VoterAddresses;
import io.spinecut.cluster.catalog.Witness;
import io.spinecut.cluster.catalog.consensus.Voter;
import io.spinecut.cluster.catalog.consensus.VoterConfig;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.ingest.AppendEndpoint;
import io.spinecut.cluster.queries.RecentAnswers;
import io.spinecut.cluster.queries.SharedForms;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.TaskService;
import io.spinecut.cluster.security.ClusterSecrets;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.cluster.storage.Chore;
import io.spinecut.cluster.storage.WorkerStore;
import io.spinecut.formats.input.SnappyCodec;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.file.NativeCodecs;
import io.spinecut.tree.memory.Spill;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node of any role. */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private static final String LOCK = "lock";

  private final Parts parts = new Parts();

  /** Completes with the reason if the node can no longer work. */
  private final CompletableFuture<String> failure = new CompletableFuture<>();

  private final Witness witness;
  private final VoterAddresses voters;
  private @Nullable ApiServer api;
  private Worker.@Nullable Started worker;

  private Node(NodeConfig config) {
    Path file = config.dir().resolve("witness");
    witness =
        startsEmpty(config)
            ? Witness.ofNewcomer(config.id(), file)
            : new Witness(config.id(), file);
    voters = new VoterAddresses(config.catalogAddresses(), witness);
  }

  private static boolean startsEmpty(NodeConfig config) {
    return switch (config.role()) {
      case CATALOG -> Files.notExists(voterConfig(config).dir().resolve("seat"));
      case WORKER -> Files.notExists(config.dir().resolve("data"));
      case COORDINATOR -> false;
    };
  }

  /**
   * Prepares the folder of one of a new cluster's first catalog nodes. It is done once, on purpose,
   * because an empty folder may also be a lost disk. Does nothing for other roles.
   */
  public static void bootstrap(NodeConfig config) {
    if (config.role() == NodeConfig.Role.CATALOG) {
      Voter.bootstrap(voterConfig(config));
    }
  }

  /** Whether its folder lacks what a start leaves there. A node that runs has then lost that. */
  public static boolean lacksFolder(NodeConfig config) {
    // A voter that has kept its log can't start without its seat, so it must be left to run.
    boolean lacksData =
        switch (config.role()) {
          case CATALOG ->
              startsEmpty(config) && Files.notExists(voterConfig(config).dir().resolve("raft"));
          case WORKER ->
              Files.notExists(config.dir().resolve("data").resolve(WorkerStore.HOLDINGS));
          case COORDINATOR -> false;
        };
    return lacksData || Files.notExists(config.dir().resolve(LOCK));
  }

  /** The settings of a catalog node's voter. */
  public static VoterConfig voterConfig(NodeConfig config) {
    return new VoterConfig(
        config.dir().resolve("catalog"),
        config.id(),
        config.machine(),
        config.catalog().stream()
            .collect(Collectors.toMap(NodeConfig.Voter::id, NodeConfig.Voter::address)));
  }

  /** Returns once the node listens. It finds the catalog in the background. */
  public static Node start(NodeConfig config) {
    return start(config, UnaryOperator.identity());
  }

  /** {@code faults} lets a test come between a worker's task pool and its engine. */
  static Node start(NodeConfig config, UnaryOperator<TaskService.Engine> faults) {
    return start(config, faults, new Routes());
  }

  private static Node start(
      NodeConfig config, UnaryOperator<TaskService.Engine> faults, Routes routes) {
    NodeTunings.check();
    Node node = new Node(config);
    try {
      node.assemble(config, faults, routes);
    } catch (RuntimeException e) {
      node.close();
      throw e;
    }
    return node;
  }

  /** Runs a node until the process is told to stop. It throws if the node can't go on. */
  public static void run(NodeConfig config) {
    run(config, new Routes());
  }

  /** It serves {@code routes} too, which lets a test add a request. */
  static void run(NodeConfig config, Routes routes) {
    Jvm.spareCompiler();
    Spill.useFolder(config.dir());
    if (config.role() == NodeConfig.Role.WORKER) {
      Jvm.endIfAThreadRunsOutOfHeap();
    } else {
      Jvm.restartIfAThreadRunsOutOfHeap(config.role() == NodeConfig.Role.CATALOG);
      Jvm.lowerOptimizerPriority();
    }
    Node node = start(config, UnaryOperator.identity(), routes);
    if (node.worker != null) {
      node.parts.add(IdleMemory.start(node.worker.runner()::forget, node.worker.tasks()::calls));
      LastWord.prepare(node.worker.tasks()::blameRunningTasks);
    }
    Runtime.getRuntime().addShutdownHook(new Thread(node::close, "shutdown"));
    throw SpinecutException.unavailable("NODE_STOPPED", node.failure.join());
  }

  /** Where it serves the HTTP API, if it does. */
  public Optional<URI> apiUrl() {
    return api().map(ApiServer::url);
  }

  /** Why it can no longer work, if it cannot. */
  Optional<String> failure() {
    return failure.isDone() ? Optional.of(failure.join()) : Optional.empty();
  }

  VoterAddresses voters() {
    return voters;
  }

  Optional<ApiServer> api() {
    return Optional.ofNullable(api);
  }

  private void assemble(
      NodeConfig config, UnaryOperator<TaskService.Engine> faults, Routes routes) {
    NodeIdentity identity = NodeIdentity.load(config.secrets());
    occupy(config.dir());
    Channels channels = parts.add(new Channels(identity));
    parts.add(new Chore("witness", Witness.SAVE_INTERVAL, Witness.SAVE_INTERVAL, witness::save));
    OwnVoter own = null;
    var appends = new AppendEndpoint();
    var apis = new ApiAddresses();
    SharedForms forms = parts.add(new SharedForms());
    if (config.role() == NodeConfig.Role.CATALOG) {
      Voter voter = parts.add(Voter.start(voterConfig(config), channels, failure::complete));
      parts.add(
          RpcServer.start(
              config.host(),
              config.port(),
              identity,
              List.of(
                  voter.service(),
                  voter.relay(),
                  witness,
                  new RecentAnswers(),
                  appends,
                  apis,
                  forms)));
      own = new OwnVoter(voterConfig(config).address(), voter.service());
    }
    Catalog catalog = parts.add(RemoteCatalog.connect(channels, voters, witness, own));
    CatalogLink link = new CatalogLink(catalog, voters, witness);
    if (own != null) {
      addFirstToken(config.secrets().resolve(ClusterSecrets.ADMIN_TOKEN_HASH), catalog);
    }
    testify(catalog);
    checkRumours(catalog);
    if (config.role() == NodeConfig.Role.WORKER) {
      worker = Worker.start(config, identity, link, failure::complete, faults, parts);
    }
    if (config.servesApi()) {
      BooleanSupplier leads = own == null ? () -> false : own::leads;
      api =
          Coordinator.start(
              config,
              identity,
              link,
              leads,
              appends,
              routes,
              apis,
              forms,
              failure::complete,
              parts);
      apis.announce(config.apiUrl(api.url().getPort()));
    }
    LOG.atInfo()
        .addKeyValue("node", config.id())
        .addKeyValue("role", config.role())
        .addKeyValue("api", api == null ? "none" : api.url())
        .log("started");
  }

  /**
   * Any call carries the witness's word. A catalog that has just recovered waits for it, and this
   * node may take long to warm up and listen.
   */
  private void testify(Catalog catalog) {
    once("testimony", () -> catalog.uploadStates(List.of()));
  }

  /** Asks this node's own catalog whenever a caller says that it has been restored. */
  private void checkRumours(Catalog catalog) {
    Runnable check =
        () -> {
          try {
            witness.awaitRumour();
            catalog.uploadStates(List.of());
            witness.save();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        };
    parts.add(new Chore("epoch", Duration.ZERO, Duration.ofMillis(200), check));
  }

  /** Tries the work in the background until it succeeds. */
  private void once(String name, Runnable work) {
    AtomicBoolean done = new AtomicBoolean();
    Runnable attempt =
        () -> {
          if (!done.get()) {
            work.run();
            done.set(true);
          }
        };
    parts.add(new Chore(name, Duration.ZERO, Duration.ofSeconds(1), attempt));
  }

  private void occupy(Path dir) {
    try {
      Files.createDirectories(dir);
      FileChannel file =
          parts.add(
              FileChannel.open(
                  dir.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
      if (file.tryLock() == null) {
        throw new OverlappingFileLockException();
      }
      NativeCodecs.load(dir.resolve("native"));
      SnappyCodec.load(dir.resolve("native"));
    } catch (OverlappingFileLockException e) {
      throw NodeConfig.bad("another node is running in " + dir);
    } catch (IOException e) {
      throw NodeConfig.bad("cannot use the folder " + dir + ": " + e);
    }
  }

  /**
   * Only a catalog that has never had a token takes this one, which may have been revoked since.
   */
  private void addFirstToken(Path hashFile, Catalog catalog) {
    if (!Files.exists(hashFile)) {
      return;
    }
    String hash;
    try {
      hash = Files.readString(hashFile).strip();
    } catch (IOException e) {
      throw NodeConfig.bad("cannot read " + hashFile + ": " + e);
    }
    once(
        "first-token",
        () -> {
          if (catalog.tokens().isEmpty()) {
            catalog.addToken("admin", Token.Role.ADMIN, hash);
          }
        });
  }

  @Override
  public void close() {
    parts.close();
  }
}
