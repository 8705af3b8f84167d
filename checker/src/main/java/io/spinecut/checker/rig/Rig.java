package io.spinecut.checker.rig;

import com.fasterxml.jackson.databind.JsonNode;
import io.spinecut.checker.history.History;
import io.spinecut.checker.load.Api;
import io.spinecut.checker.system.Shell;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Five machines on this host, each with a voter and a worker, set up as docs/guide/deployment.md
 * says.
 */
public final class Rig implements AutoCloseable {
  private static final int MACHINES = 5;

  /**
   * Small chunks, healing fast enough to overlap the faults, and exchanges that begin, spill and
   * ask for keys at the sizes of the workload's larger documents. Nothing else is changed.
   */
  private static final List<String> NODE_FLAGS =
      List.of(
          "--add-modules=jdk.incubator.vector",
          "-Xmx320m",
          "-XX:ActiveProcessorCount=2",
          "-XX:TieredStopAtLevel=1",
          "-XX:+ExitOnOutOfMemoryError",
          "-Dspinecut.storage.healIntervalMillis=1000",
          "-Dspinecut.storage.repairDelayMillis=3000",
          "-Dspinecut.storage.scrubIntervalMillis=5000",
          "-Dspinecut.results.scratchLeaseMillis=30000",
          "-Dspinecut.nest.taskRows=2000",
          "-Dspinecut.exchange.inlineGroups=300",
          "-Dspinecut.exchange.partitionBytes=20000",
          "-Dspinecut.exchange.broadcastBytes=10000",
          "-Dspinecut.exchange.memoryBytes=10000");

  private final Path dir;
  private final int sliceBytes;
  private final boolean isolated = Isolation.isActive();
  private final List<Machine> machines = new ArrayList<>();
  private final List<Node> successors = new CopyOnWriteArrayList<>();
  private final List<String> voters = new ArrayList<>();
  private final Set<Integer> ports = new HashSet<>();
  private final Thread stopAtExit = new Thread(this::killAll, "stop-nodes");
  private final Api api;
  private int moves;
  private volatile String classPath;
  private volatile List<String> laterFlags = List.of();

  /** Makes a new cluster in the folder and starts it. {@link #trouble} tells when it is ready. */
  public Rig(Path folder, int sliceBytes, History history)
      throws IOException, InterruptedException {
    this(folder, sliceBytes, "", history);
  }

  /** {@code voterSettings} are further lines for each voter's configuration. */
  public Rig(Path folder, int sliceBytes, String voterSettings, History history)
      throws IOException, InterruptedException {
    this(folder, sliceBytes, voterSettings, Shell.CLASS_PATH, history);
  }

  /** {@code classPath} is that of the build that runs until {@link #upgrade}. */
  public Rig(Path folder, int sliceBytes, String voterSettings, String classPath, History history)
      throws IOException, InterruptedException {
    this.classPath = classPath;
    this.dir = Files.createDirectories(folder).toAbsolutePath();
    this.sliceBytes = sliceBytes;
    if (isolated) {
      Isolation.buildNetwork(MACHINES);
    }
    List<String> hosts = new ArrayList<>();
    for (int i = 1; i <= MACHINES; i++) {
      hosts.add(isolated ? Isolation.address(i) : "127.0.0.1");
      voters.add("c" + i + "@" + hosts.getLast() + ":" + port(7401));
    }
    Path secrets = dir.resolve("secrets");
    Shell.run(
        spinecut("init", secrets.toString(), "--host", String.join(",", Set.copyOf(hosts)))
            .toArray());
    for (int i = 1; i <= MACHINES; i++) {
      machines.add(define(i, hosts.get(i - 1), voterSettings));
    }
    api = new Api(machines.stream().map(Machine::url).toList(), secrets, history);
    Runtime.getRuntime().addShutdownHook(stopAtExit);
    for (Machine machine : machines) {
      machine.start();
    }
  }

  private Machine define(int number, String host, String voterSettings)
      throws IOException, InterruptedException {
    Path disk = Files.createDirectory(dir.resolve("m" + number));
    Path clock = Files.writeString(dir.resolve("m" + number + ".clock"), "+0\n");
    if (isolated) {
      Isolation.makeDisk(disk);
    }
    int apiPort = port(7400);
    String common =
        "machine=m%d\nsecrets=secrets\ncatalog=%s\nwarmup=off\n"
            .formatted(number, String.join(",", voters));
    Node voter =
        node(
            "c" + number,
            number,
            clock,
            common + "role=catalog\napi.port=" + apiPort + "\n" + voterSettings);
    Node worker =
        node(
            "w" + number,
            number,
            clock,
            common + "role=worker\nhost=" + host + "\nport=" + port(7410));
    Shell.run(
        spinecut("node", "--config", config("c" + number).toString(), "--bootstrap").toArray());
    String url = (isolated ? "https://" : "http://") + host + ":" + apiPort;
    return new Machine(number, url, disk, clock, voter, worker);
  }

  private Node node(String id, int machine, Path clock, String settings) throws IOException {
    String folder = "m" + machine + "/" + id;
    Files.writeString(config(id), "id=%s\ndir=%s\n%s\n".formatted(id, folder, settings));
    List<String> words = new ArrayList<>(isolated ? Isolation.inside(machine) : List.of());
    if (isolated) {
      words.add("env");
      Isolation.shiftedClock(clock).forEach((name, value) -> words.add(name + "=" + value));
    }
    return new Node(id, dir.resolve(folder), () -> command(id, words));
  }

  private ProcessBuilder command(String id, List<String> prefix) {
    List<String> words = new ArrayList<>(prefix);
    words.addAll(spinecut("node", "--config", config(id).toString()));
    ProcessBuilder command =
        new ProcessBuilder(words)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(dir.resolve(id + ".log").toFile()));
    command.environment().put("MALLOC_ARENA_MAX", "2");
    return command;
  }

  /** Kills every node, and starts this build on their folders. */
  public void upgrade(long convertBytesPerSecond) throws IOException {
    killAll();
    classPath = Shell.CLASS_PATH;
    laterFlags = List.of("-Dspinecut.storage.convertBytesPerSecond=" + convertBytesPerSecond);
    for (Machine machine : machines) {
      machine.start();
    }
  }

  private Path config(String id) {
    return dir.resolve(id + ".properties");
  }

  private List<String> spinecut(String... arguments) {
    List<String> flags = new ArrayList<>(NODE_FLAGS);
    flags.add("-Dspinecut.storage.maxSliceBytes=" + sliceBytes);
    flags.addAll(Shell.ARROW_FLAGS);
    flags.addAll(laterFlags);
    List<String> words = Shell.spinecut(flags, classPath);
    words.addAll(List.of(arguments));
    return words;
  }

  /** On a shared loopback, a free port below those that outgoing connections take. */
  private int port(int usual) {
    if (isolated) {
      return usual;
    }
    Random random = new Random();
    while (true) {
      int port = random.nextInt(10_000, 16_384);
      try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        if (ports.add(port)) {
          return port;
        }
      } catch (IOException inUse) {
        ports.add(port);
      }
    }
  }

  /** Gives the voter a new port in every node's settings, and returns its new address. */
  public String moveVoter(Machine machine) throws IOException {
    String old = voters.get(machine.number() - 1);
    String moved = old.substring(0, old.indexOf(':') + 1) + port(7_500 + moves++);
    voters.set(machine.number() - 1, moved);
    for (Machine each : machines) {
      for (Node node : each.nodes()) {
        Path config = config(node.toString());
        Path next =
            Files.writeString(
                dir.resolve("next.properties"), Files.readString(config).replace(old, moved));
        Files.move(next, config, StandardCopyOption.ATOMIC_MOVE);
      }
    }
    return moved.substring(moved.indexOf('@') + 1);
  }

  /** A second node with the voter's name and present settings, an empty folder, and no API. */
  public Node successor(Machine machine) throws IOException {
    String name = machine.voter() + "-next";
    String settings = Files.readString(config(machine.voter().toString()));
    Node successor =
        node(
            name,
            machine.number(),
            machine.clock(),
            settings.replaceFirst("(?m)^dir=.*$", "api=off"));
    successors.add(successor);
    return successor;
  }

  /** Runs {@code spinecut catalog} with a voter's settings, and returns what it prints. */
  public String catalog(Machine machine, String... arguments)
      throws IOException, InterruptedException {
    List<String> words = spinecut("catalog");
    words.addAll(List.of(arguments));
    words.addAll(List.of("--config", config(machine.voter().toString()).toString()));
    return Shell.run(words.toArray());
  }

  public List<Machine> machines() {
    return List.copyOf(machines);
  }

  public Api api() {
    return api;
  }

  /** A folder that no fault touches. */
  public Path dir() {
    return dir;
  }

  /** The machine whose voter leads, if a coordinator knows one. */
  public Optional<Machine> leader() throws InterruptedException {
    String leader = api.status(machines.getFirst().url()).body().at("/catalog/leader").asText();
    return machines.stream()
        .filter(machine -> machine.voter().toString().equals(leader))
        .findFirst();
  }

  /** What keeps these machines from being well, by each one's own status. */
  public Optional<String> trouble(List<Machine> expected) throws InterruptedException {
    for (Machine machine : expected) {
      JsonNode status = api.status(machine.url()).body();
      long workersUp =
          status
              .path("nodes")
              .valueStream()
              .filter(node ->
                  node.path("role").asText().equals("worker")
                      && node.path("state").asText().equals("up"))
              .count();
      if (status.at("/catalog/leader").asText().isEmpty()
          || status.at("/catalog/votersUp").asInt() < expected.size()
          || workersUp < expected.size()) {
        return Optional.of(machine + " reports " + status);
      }
    }
    return Optional.empty();
  }

  private void killAll() {
    try {
      for (Machine machine : machines) {
        if (isolated) {
          Isolation.thaw(machine.disk());
        }
        machine.kill();
      }
      for (Node successor : successors) {
        successor.kill();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Ends the processes, and keeps their folders and logs. */
  @Override
  public void close() {
    api.close();
    killAll();
    Runtime.getRuntime().removeShutdownHook(stopAtExit);
  }
}
