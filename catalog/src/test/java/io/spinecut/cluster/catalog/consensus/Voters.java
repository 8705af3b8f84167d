package io.spinecut.cluster.catalog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.MethodDescriptor;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogAdmin;
import io.spinecut.cluster.catalog.RemoteCatalog;
import io.spinecut.cluster.catalog.Witness;
import io.spinecut.cluster.catalog.proto.CatalogVoterGrpc;
import io.spinecut.cluster.catalog.proto.RaftCall;
import io.spinecut.cluster.catalog.proto.VoterStatus;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.FreePorts;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.security.TestIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** Five real voters in this process, on loopback, with faults on demand. A sixth is a spare. */
final class Voters implements AutoCloseable {
  static final int[] ALL = {0, 1, 2, 3, 4};
  static final Duration GRACE = Duration.ofSeconds(2);

  /** Decides which of Raft's calls get through. */
  interface Sieve {
    boolean passes(int from, int to, RaftCall call) throws IOException;
  }

  private record Running(Voter voter, RpcServer server) {}

  private final Path root;
  private final int snapshotEntries;
  private final Channels channels = new Channels(TestIdentity.NODE);
  private final List<Integer> ports = Stream.generate(FreePorts::next).limit(6).toList();
  private final Map<Integer, Running> running = new ConcurrentHashMap<>();
  private final Set<List<Integer>> cutLinks = ConcurrentHashMap.newKeySet();
  private final Set<List<Integer>> faultyLinks = ConcurrentHashMap.newKeySet();
  private final Set<Integer> full = ConcurrentHashMap.newKeySet();
  private final RpcServer nobody = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of());
  private final List<String> stops = new CopyOnWriteArrayList<>();
  private volatile Duration lag = Duration.ZERO;
  private volatile Sieve sieve = (_, _, _) -> true;
  private boolean gated = true;

  Voters(Path root, int snapshotEntries) {
    this.root = root;
    this.snapshotEntries = snapshotEntries;
  }

  static Voters found(Path root) {
    return new Voters(root, 20_000).found();
  }

  Voters found() {
    for (int voter : ALL) {
      Voter.bootstrap(config(voter));
    }
    start(ALL);
    awaitAdmitted(ALL);
    return this;
  }

  static void await(String what, BooleanSupplier condition) {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - start))
          .as(what)
          .isLessThan(Duration.ofSeconds(90));
      LockSupport.parkNanos(20_000_000);
    }
  }

  /** The planted bug: from now on, each voter counts from the moment that it starts. */
  void dropGate() {
    gated = false;
  }

  VoterConfig config(int voter) {
    Map<String, String> addresses = new TreeMap<>();
    IntStream.concat(IntStream.of(ALL), IntStream.of(voter))
        .forEach(each -> addresses.put("c" + each, address(each)));
    return new VoterConfig(dir(voter), "c" + voter, "m" + voter, addresses, GRACE, snapshotEntries);
  }

  String address(int voter) {
    return "127.0.0.1:" + ports.get(voter);
  }

  Path dir(int voter) {
    return root.resolve("c" + voter);
  }

  void start(int... voters) {
    for (int number : voters) {
      VoterFolder folder =
          new VoterFolder(config(number), () -> full.contains(number) ? 0 : Long.MAX_VALUE);
      Voter voter =
          Voter.start(config(number), folder, address -> link(number, address), stops::add);
      if (!gated) {
        voter.replica().gate().admit(voter.replica().gate().boot());
      }
      RpcServer server =
          RpcServer.start(
              "127.0.0.1",
              ports.get(number),
              TestIdentity.NODE,
              List.of(voter.service(), voter.relay()));
      running.put(number, new Running(voter, server));
    }
  }

  /** Cuts their connections all at once, then closes them. */
  void stop(int... voters) {
    List<Running> stopped = IntStream.of(voters).mapToObj(running::remove).toList();
    stopped.forEach(each -> each.server.close());
    try (var closing = Executors.newVirtualThreadPerTaskExecutor()) {
      stopped.forEach(each -> closing.execute(each.voter::close));
    }
  }

  /** Calls from one voter to another fail from now on. Clients still reach both. */
  void cut(int from, int to) {
    cutLinks.add(List.of(from, to));
  }

  /** The next call from one voter to another throws what no caller expects. */
  void throwOnce(int from, int to) {
    faultyLinks.add(List.of(from, to));
  }

  /** Each of Raft's calls is held up for this long from now on, as on starved machines. */
  void lag(Duration delay) {
    lag = delay;
  }

  /** Mends every cut link, and from now on loses only what the sieve holds back. */
  void sift(Sieve calls) {
    sieve = calls;
    cutLinks.clear();
  }

  /** The voters whose disks report no free space. It makes no write fail. */
  Set<Integer> full() {
    return full;
  }

  void isolate(int voter) {
    for (int other = 0; other < ports.size(); other++) {
      cut(voter, other);
      cut(other, voter);
    }
  }

  void heal() {
    sift((_, _, _) -> true);
  }

  /** Copies an idle voter's log and snapshots, for {@link #rollBack}. */
  void saveDisk(int voter) throws IOException {
    copy(dir(voter).resolve("raft"), root.resolve("saved" + voter));
  }

  void rollBack(int voter) throws IOException {
    copy(root.resolve("saved" + voter), dir(voter).resolve("raft"));
  }

  /** Copies all of a stopped voter's folder, its ID too, for {@link #putBack}. */
  void takeImage(int voter, String image) throws IOException {
    copy(dir(voter), root.resolve(image));
  }

  void putBack(int voter, String image) throws IOException {
    copy(root.resolve(image), dir(voter));
  }

  String id(int voter) {
    return status(voter).getPeer().getId();
  }

  void wipe(int... voters) throws IOException {
    for (int voter : voters) {
      FileUtils.deleteFully(dir(voter));
    }
  }

  Set<Integer> running() {
    return running.keySet();
  }

  Voter voter(int voter) {
    return Objects.requireNonNull(running.get(voter)).voter;
  }

  VoterStatus status(int voter) {
    return voter(voter).status();
  }

  /** Why voters stopped by themselves. */
  List<String> stops() {
    return stops;
  }

  /** The leader with the highest term, once there is one. */
  int leader() {
    int[] leader = {-1};
    await(
        "a leader",
        () -> {
          long term = -1;
          for (int voter : running.keySet()) {
            VoterStatus status = status(voter);
            if (status.getState() == VoterStatus.State.LEADER && status.getTerm() > term) {
              term = status.getTerm();
              leader[0] = voter;
            }
          }
          return term >= 0;
        });
    return leader[0];
  }

  boolean isAdmitted(int voter) {
    VoterStatus.State state = status(voter).getState();
    return state == VoterStatus.State.FOLLOWER || state == VoterStatus.State.LEADER;
  }

  void awaitAdmitted(int... voters) {
    await("admission", () -> IntStream.of(voters).allMatch(this::isAdmitted));
  }

  /** Waits until the leader has raised the catalog to this release's format. */
  void awaitFormat() {
    await("the format", () -> voter(leader()).replica().applier().lastMark().getLineage() != 0);
  }

  /** Waits until these voters have applied all that the leader has now. */
  void awaitCaughtUp(int... voters) {
    long applied = status(leader()).getAppliedIndex();
    await(
        "catching up",
        () -> IntStream.of(voters).allMatch(voter -> status(voter).getAppliedIndex() >= applied));
  }

  Catalog catalog() {
    return catalog(Duration.ofSeconds(60));
  }

  Catalog catalog(Duration patience) {
    return RemoteCatalog.connect(channels::get, addresses(), patience);
  }

  Catalog catalog(Witness witness) {
    return RemoteCatalog.connect(channels, addresses(), witness);
  }

  /** A client that never calls one of the voters. */
  Catalog catalogWithout(int voter) {
    return RemoteCatalog.connect(
        address -> channels.get(address.equals(address(voter)) ? nobody.address() : address),
        addresses(),
        Duration.ofSeconds(60));
  }

  Channel channel(int voter) {
    return channels.get(address(voter));
  }

  CatalogAdmin admin() {
    return new CatalogAdmin(channels, addresses());
  }

  void stopAll() {
    stop(running.keySet().stream().mapToInt(Integer::intValue).toArray());
  }

  @Override
  public void close() {
    stopAll();
    nobody.close();
    channels.close();
  }

  List<String> addresses() {
    return IntStream.of(ALL).mapToObj(this::address).toList();
  }

  private Channel link(int from, String address) {
    int to = ports.indexOf(Integer.parseInt(address.substring(address.indexOf(':') + 1)));
    Channel channel =
        channels.get(cutLinks.contains(List.of(from, to)) ? nobody.address() : address);
    return ClientInterceptors.intercept(
        channel,
        new ClientInterceptor() {
          @Override
          public <Q, R> ClientCall<Q, R> interceptCall(
              MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            if (method.equals(CatalogVoterGrpc.getRaftMethod())) {
              if (faultyLinks.remove(List.of(from, to))) {
                throw new IllegalStateException("a planted fault");
              }
              LockSupport.parkNanos(lag.toNanos());
            }
            return new SiftedCall<>(next.newCall(method, options), from, to);
          }
        });
  }

  private final class SiftedCall<Q, R> extends SimpleForwardingClientCall<Q, R> {
    private final int from;
    private final int to;
    private boolean dropped;

    SiftedCall(ClientCall<Q, R> call, int from, int to) {
      super(call);
      this.from = from;
      this.to = to;
    }

    @Override
    public void sendMessage(Q message) {
      try {
        dropped = message instanceof RaftCall call && !sieve.passes(from, to, call);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      if (!dropped) {
        super.sendMessage(message);
      }
    }

    @Override
    public void halfClose() {
      if (dropped) {
        cancel("a planted loss", null);
      } else {
        super.halfClose();
      }
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    FileUtils.deleteFully(to);
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }
}
