package io.spinecut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.client.ClientSettings;
import io.spinecut.client.SpinecutClient;
import io.spinecut.cluster.api.ApiServer;
import io.spinecut.cluster.api.Arrivals;
import io.spinecut.cluster.api.Guard;
import io.spinecut.cluster.api.Routes;
import io.spinecut.cluster.api.Tickets;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.Targets;
import io.spinecut.cluster.node.CoordinatorStorage;
import io.spinecut.cluster.node.WorkerStorage;
import io.spinecut.cluster.remote.RemoteSettings;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.RightOfWay;
import io.spinecut.cluster.security.AuditLog;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.ClusterSecrets;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.cluster.security.Role;
import io.spinecut.cluster.security.Tokens;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.Chore;
import io.spinecut.cluster.storage.StorageSettings;
import io.spinecut.tree.JsonType;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Real storage over real sockets and files, in this JVM. Each token is a user of that name. */
final class StorageRig implements AutoCloseable {
  static final String TOKEN = "ada";
  static final String ADMIN = "root";

  private static final StorageSettings SETTINGS =
      new StorageSettings(
          Duration.ofSeconds(10),
          Duration.ofMillis(500),
          Duration.ofMinutes(1),
          0,
          0,
          Duration.ofHours(1),
          0,
          0,
          Duration.ofHours(1),
          Duration.ofMillis(50),
          512 << 10,
          true,
          0);

  final Catalog catalog = InProcessCatalog.create();
  final List<RpcServer> workers = new ArrayList<>();
  final List<ApiServer> coordinators = new ArrayList<>();

  /** Requests wait for this. */
  volatile CompletableFuture<Boolean> admitted = CompletableFuture.completedFuture(true);

  private final List<Runnable> closers = new ArrayList<>();
  private final Set<Integer> stalled = ConcurrentHashMap.newKeySet();
  private final List<String> urls = new ArrayList<>();

  StorageRig(Path dir, int workerCount) {
    ClusterSecrets.create(dir.resolve("secrets"), List.of());
    NodeIdentity identity = NodeIdentity.load(dir.resolve("secrets"));
    Channels channels = new Channels(identity);
    closers.add(channels::close);
    for (int i = 0; i < workerCount; i++) {
      String id = "w" + i;
      WorkerStorage storage =
          WorkerStorage.start(
              dir.resolve(id),
              dir.resolve("secrets").resolve(RemoteSettings.FILE),
              channels,
              SETTINGS,
              new RightOfWay(),
              () -> false);
      RpcServer server = RpcServer.start("127.0.0.1", 0, identity, storage.services());
      closers.addAll(List.of(storage::close, server::close));
      workers.add(server);
      catalog.register(
          Member.newBuilder()
              .setId(id)
              .setMachine(id)
              .setAddress(server.address())
              .setCores(1)
              .setChunkFormat(Backlog.CHUNK_FORMAT)
              .setDiskId(storage.store().diskId())
              .build());
    }
    catalog.addToken(TOKEN, Token.Role.WRITE, Tokens.hash(TOKEN));
    catalog.addToken(ADMIN, Token.Role.ADMIN, Tokens.hash(ADMIN));
    for (int i = 0; i < 2; i++) {
      CatalogView view = new CatalogView(catalog);
      view.refresh();
      CoordinatorStorage storage =
          CoordinatorStorage.start("c" + i, catalog, view, channels, new NoQueries(), SETTINGS);
      Routes routes = new Routes();
      storage.addRoutes(routes, new Tickets(catalog, view, arrivals(i, view)));
      AuditLog audit = new AuditLog(dir.resolve("audit" + i), InstantSource.system());
      // A token that ends in a star is for those documents.
      var guard =
          new Guard(
              token -> {
                admitted.join();
                Role role = token.equals(ADMIN) ? Role.ADMIN : Role.WRITE;
                return Optional.of(new Caller(token, role, token.endsWith("*") ? token : ""));
              },
              audit);
      ApiServer server =
          new ApiServer(new ApiServer.Listener("127.0.0.1", 0, null), guard, routes, () -> true);
      closers.addAll(List.of(audit::close, storage::close, server::close));
      coordinators.add(server);
      urls.add(server.url().toString());
    }
  }

  private Arrivals arrivals(int coordinator, CatalogView view) {
    long pause = Duration.ofMinutes(1).toNanos();
    var arrivals =
        new Arrivals(
            view::position, () -> System.nanoTime() + (stalled.contains(coordinator) ? pause : 0));
    Runnable tick =
        () -> {
          if (!stalled.contains(coordinator)) {
            view.refresh();
            arrivals.tick();
          }
        };
    closers.add(new Chore("arrivals", Arrivals.TICK, Arrivals.TICK, tick)::close);
    return arrivals;
  }

  /** To this coordinator, every later request seems to have waited in a pause that begins now. */
  void stall(int coordinator) {
    stalled.add(coordinator);
  }

  SpinecutClient client(String token) {
    return new SpinecutClient(ClientSettings.of(urls, token));
  }

  /** A client that knows only one of the coordinators. */
  SpinecutClient clientOf(int coordinator) {
    return new SpinecutClient(ClientSettings.of(List.of(urls.get(coordinator)), TOKEN));
  }

  /** Sends a request to the first coordinator, as it is written. */
  Socket open(String line, String headers, String body) throws IOException {
    var socket =
        new Socket(InetAddress.getLoopbackAddress(), coordinators.getFirst().url().getPort());
    String request =
        "%s HTTP/1.1\r\nHost: c\r\nConnection: close\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n%s\r\n%s"
            .formatted(line, TOKEN, body.length(), headers, body);
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  Shell shell() {
    return shell(TOKEN);
  }

  Shell shell(String token) {
    return new Shell(Map.of("SPINECUT_URL", String.join(",", urls), "SPINECUT_TOKEN", token), "");
  }

  @Override
  public void close() {
    closers.reversed().forEach(Runnable::run);
  }

  private static final class NoQueries implements Targets {
    @Override
    public Element select(String user, Version version, String query) {
      throw new UnsupportedOperationException("this rig runs no queries");
    }

    @Override
    public List<String> memberStrings(
        String user, Version version, String query, String key, int most) {
      throw new UnsupportedOperationException("this rig runs no queries");
    }

    @Override
    public Map<String, Set<JsonType>> memberTypes(String user, Version version, String query) {
      throw new UnsupportedOperationException("this rig runs no queries");
    }

    @Override
    public String inherited(String user, Version version, String query, String name) {
      throw new UnsupportedOperationException("this rig runs no queries");
    }
  }
}
