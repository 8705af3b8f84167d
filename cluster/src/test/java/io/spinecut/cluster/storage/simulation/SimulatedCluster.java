package io.spinecut.cluster.storage.simulation;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.Conversions;
import io.spinecut.cluster.ingest.IngestService;
import io.spinecut.cluster.ingest.IngestWorker;
import io.spinecut.cluster.ingest.Targets;
import io.spinecut.cluster.ingest.Uploads;
import io.spinecut.cluster.ingest.proto.ConvertRequest;
import io.spinecut.cluster.ingest.proto.ExtractRequest;
import io.spinecut.cluster.ingest.proto.ProbeRequest;
import io.spinecut.cluster.ingest.proto.Product;
import io.spinecut.cluster.ingest.proto.RewriteRequest;
import io.spinecut.cluster.ingest.proto.SealRequest;
import io.spinecut.cluster.ingest.proto.TokenizeRequest;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.Healer;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.OpenFiles;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.StorageService;
import io.spinecut.cluster.storage.StorageSettings;
import io.spinecut.cluster.storage.StorageWorker;
import io.spinecut.cluster.storage.WorkerStore;
import io.spinecut.cluster.storage.proto.Inventory;
import io.spinecut.formats.source.Bytes;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.MemoryPool;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Workers, coordinators and a catalog, joined by a network that delays, loses and partitions. */
public final class SimulatedCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMillis(100);

  static final StorageSettings SETTINGS =
      new StorageSettings(
          TIMEOUT,
          Duration.ofMillis(100),
          Duration.ofMillis(200),
          0,
          1 << 20,
          Duration.ofHours(1),
          0,
          0,
          Duration.ofSeconds(60),
          Duration.ofMillis(10),
          6 << 10,
          true,
          1 << 20);

  private static final long LATENCY_NANOS = 2_000_000;
  private static final TileLimits TILES = new TileLimits(256, 256);

  final Scheduler scheduler;
  final RestorableState state = new RestorableState();
  public final Catalog catalog;
  public final List<Worker> workers = new ArrayList<>();
  public final List<Coordinator> coordinators = new ArrayList<>();

  /** How often each kind of fault, and each notable event, has happened. */
  final Map<String, Integer> counts = new TreeMap<>();

  /** The share of calls that are lost, lose their reply, or arrive long after their timeout. */
  double unreliability;

  /** Whether the next switch to a converted version takes effect, but loses its reply. */
  boolean losesReplyToConvert;

  /** What the query of an append selects. */
  Targets.Element target = Appends.INNER;

  /** Called when a commit or a deletion has just taken effect. */
  Runnable check = () -> {};

  /** Is given the name of each call of a coordinator's that the catalog has just carried out. */
  Consumer<String> afterCatalogCall = _ -> {};

  /** How much longer a compaction takes over each chunk. */
  Duration compactionDelay = Duration.ZERO;

  public SimulatedCluster(long seed) {
    scheduler = new Scheduler(seed);
    catalog = InProcessCatalog.create(() -> scheduler.nanos() / 1_000_000, seed, state::apply);
  }

  void count(String event) {
    counts.merge(event, 1, Integer::sum);
  }

  public void sleep(Duration time) {
    scheduler.driver().sleep(time);
  }

  public Worker addWorker(String machine, String rack) {
    workers.add(new Worker("w" + workers.size(), machine, rack));
    workers.getLast().start();
    return workers.getLast();
  }

  public Coordinator addCoordinator() {
    coordinators.add(new Coordinator("c" + coordinators.size()));
    coordinators.getLast().start();
    return coordinators.getLast();
  }

  @Override
  public void close() {
    scheduler.finish();
  }

  /** A machine's program, which can be killed and started again. */
  public abstract class Node {
    final String id;
    Scheduler.Program process = scheduler.newProgram();
    long isolatedUntilNanos;

    /** It can be called, but its own calls to workers are lost. */
    boolean cannotCall;

    /** The same for these workers alone. */
    final List<Worker> outOfReach = new ArrayList<>();

    Node(String id) {
      this.id = id;
      process.kill();
    }

    boolean isIsolated() {
      return scheduler.nanos() < isolatedUntilNanos;
    }

    public void kill() {
      process.kill();
    }

    /** Runs the work in this node, and waits for it. */
    public <T> T run(Supplier<T> work) {
      return process.fork(work).join();
    }

    public abstract void start();

    <S> S remote(Class<S> type, String address) {
      Worker worker = workers.stream().filter(w -> w.id.equals(address)).findAny().orElseThrow();
      return proxy(type, (method, arguments) -> call(worker, method, arguments));
    }

    private Optional<Object> call(Worker worker, Method method, Object[] arguments) {
      scheduler.dawdle(LATENCY_NANOS);
      Object service =
          method.getDeclaringClass() == StorageService.class ? worker.files : worker.ingest;
      if (!worker.process.isAlive() || service == null) {
        throw SpinecutException.unavailable("NODE_UNREACHABLE", "refused");
      }
      int fate = scheduler.random.nextDouble() < unreliability ? scheduler.random.nextInt(3) : -1;
      if (fate == 0
          || cannotCall
          || outOfReach.contains(worker)
          || isIsolated()
          || worker.isIsolated()) {
        count("lost request");
        process.sleep(TIMEOUT);
        throw SpinecutException.unavailable("NODE_UNREACHABLE", "lost");
      }
      if (method.getName().equals("convert")) {
        count("chunk converted");
      } else if (arguments.length > 0
          && arguments[0] instanceof RewriteRequest rewrite
          && rewrite.getChecked()) {
        count("chunk compacted");
        if (compactionDelay.isPositive()) {
          process.sleep(compactionDelay);
        }
      }
      Object[] sent = copy(arguments);
      Scheduler.Job<Optional<Object>> job =
          worker.process.fork(() -> {
            if (fate == 1) {
              count("late request");
              scheduler.dawdle(30 * TIMEOUT.toNanos());
            }
            return invoke(service, method, sent).map(worker::withWarming);
          });
      Optional<Object> reply = job.join(TIMEOUT.multipliedBy(5));
      scheduler.dawdle(LATENCY_NANOS);
      if (fate == 2) {
        count("lost reply");
        throw SpinecutException.unavailable("NODE_UNREACHABLE", "reset");
      }
      return reply;
    }
  }

  /** A worker with its disk. */
  public final class Worker extends Node {
    public final SimulatedDisk disk = new SimulatedDisk();
    public final String machine;
    public final String rack;
    boolean warming;
    private @Nullable WorkerStore store;
    private @Nullable StorageWorker files;
    private @Nullable IngestService ingest;

    Worker(String id, String machine, String rack) {
      super(id);
      this.machine = machine;
      this.rack = rack;
      disk.beforeStep = () -> scheduler.dawdle(LATENCY_NANOS / 2);
      disk.afterDelete = () -> check.run();
    }

    private Object withWarming(Object reply) {
      return reply instanceof Inventory inventory
          ? inventory.toBuilder().setWarming(warming).build()
          : reply;
    }

    public WorkerStore store() {
      return Objects.requireNonNull(store);
    }

    @Override
    public void start() {
      if (process.isAlive() || disk.full || disk.failing) {
        return;
      }
      process = scheduler.newProgram();
      store = WorkerStore.open(disk, scheduler.random, 0);
      files = new StorageWorker(store, address -> remote(StorageService.class, address), process);
      ingest =
          new DirectIngest(
              new IngestWorker(
                  store,
                  files,
                  address -> remote(IngestService.class, address),
                  Supplier::get,
                  TILES));
      catalog.register(
          Member.newBuilder()
              .setId(id)
              .setAddress(id)
              .setMachine(machine)
              .setRack(rack)
              .setDiskId(store.diskId())
              .setCores(1)
              .setChunkFormat(Backlog.CHUNK_FORMAT)
              .build());
    }

    public void setState(Member.State state) {
      catalog.setMemberState(id, store().diskId(), state);
    }

    public void scrub() {
      StorageWorker scrubber = Objects.requireNonNull(files);
      run(() -> {
        scrubber.scrub(0);
        return true;
      });
    }
  }

  /** A coordinator. Every one of them heals, as if each believed that it had the lease. */
  public final class Coordinator extends Node {
    private @Nullable Uploads uploads;
    private @Nullable Healer healer;
    private @Nullable Peers peers;
    private @Nullable Conversions conversions;

    Coordinator(String id) {
      super(id);
    }

    public Uploads uploads() {
      return Objects.requireNonNull(uploads);
    }

    Conversions conversions() {
      return Objects.requireNonNull(conversions);
    }

    OpenFiles openFiles() {
      return peers().census().latest();
    }

    Peers peers() {
      return Objects.requireNonNull(peers);
    }

    public Healer healer() {
      return Objects.requireNonNull(healer);
    }

    @Override
    public void start() {
      if (process.isAlive()) {
        return;
      }
      process = scheduler.newProgram();
      Catalog remote = proxy(Catalog.class, this::callCatalog);
      var view = new CatalogView(remote);
      var peers =
          new Peers(
              remote, view, address -> remote(StorageService.class, address), process, SETTINGS);
      var manifests = new Manifests(view, peers.network(), process);
      uploads =
          new Uploads(
              peers,
              address -> remote(IngestService.class, address),
              manifests,
              new Targets() {
                @Override
                public Element select(String user, Version version, String query) {
                  return target;
                }

                @Override
                public List<String> memberStrings(
                    String user, Version version, String query, String key, int most) {
                  return List.of();
                }

                @Override
                public Map<String, Set<JsonType>> memberTypes(
                    String user, Version version, String query) {
                  return Map.of();
                }

                @Override
                public String inherited(String user, Version version, String query, String name) {
                  return "";
                }
              },
              new Random(scheduler.random.nextLong()),
              new MemoryPool(160 << 20));
      this.peers = peers;
      healer = new Healer(id, peers, manifests);
      conversions = uploads.conversions(id);
      view.refresh();
      repeat(Duration.ofMillis(40), view::refresh);
    }

    void startHealing() {
      repeat(SETTINGS.healInterval(), healer()::pass);
    }

    /** Also without the lease, so that two convert the same version at once. */
    void startConverting(Duration interval) {
      repeat(interval, conversions()::pass);
    }

    private void repeat(Duration interval, Runnable work) {
      Scheduler.Program owner = process;
      owner.fork(() -> {
        while (true) {
          owner.sleep(interval);
          try {
            work.run();
          } catch (SpinecutException e) {
            if (!e.retryable()) {
              throw e;
            }
          }
        }
      });
    }

    /** The view holds a lock while it asks for changes, so that call lets no other thread run. */
    private Optional<Object> callCatalog(Method method, Object[] arguments) {
      if (method.getName().equals("changes")) {
        return invoke(catalog, method, arguments);
      }
      scheduler.dawdle(2 * LATENCY_NANOS);
      boolean fails = isIsolated() || scheduler.random.nextDouble() < unreliability;
      if (!fails || !isIsolated() && scheduler.random.nextBoolean()) {
        Optional<Object> result = invoke(catalog, method, arguments);
        if (losesReplyToConvert && method.getName().equals("convert")) {
          losesReplyToConvert = false;
          fails = true;
        }
        count(method.getName() + (fails ? " with a lost reply" : ""));
        afterCatalogCall.accept(method.getName());
        if (method.getName().matches("commit|convert")) {
          check.run();
        }
        scheduler.dawdle(2 * LATENCY_NANOS);
        if (!fails) {
          return result;
        }
      }
      throw SpinecutException.unavailable("CATALOG_UNAVAILABLE", "no reply");
    }
  }

  private record DirectIngest(IngestWorker worker) implements IngestService {
    @Override
    public Product tokenize(TokenizeRequest request, List<ByteBuffer> payload) {
      ByteBuffer buffer = ByteBuffer.allocate(request.getPayloadBytes() + Bytes.PADDING);
      payload.forEach(page -> buffer.put(page.duplicate()));
      return worker.tokenize(request, buffer.array(), () -> {});
    }

    @Override
    public ByteBuffer extract(ExtractRequest request) {
      var out = new ByteArrayOutputStream();
      worker.extract(request, out);
      return ByteBuffer.wrap(out.toByteArray());
    }

    @Override
    public Product seal(SealRequest request) {
      return worker.seal(request);
    }

    @Override
    public Product convert(ConvertRequest request) {
      return worker.convert(request);
    }

    @Override
    public Product probe(ProbeRequest request) {
      return worker.probe(request);
    }

    @Override
    public Product rewrite(RewriteRequest request) {
      return worker.rewrite(request);
    }
  }

  /** The caller may reuse its lists once a call has timed out. */
  private static Object[] copy(Object[] arguments) {
    Object[] copy = arguments.clone();
    for (int i = 0; i < copy.length; i++) {
      copy[i] = copy[i] instanceof List<?> list ? List.copyOf(list) : copy[i];
    }
    return copy;
  }

  /** A service that first tells the name of each method that is called. */
  static <S> S intercepting(Class<S> type, S service, Consumer<String> before) {
    return proxy(
        type,
        (method, arguments) -> {
          before.accept(method.getName());
          return invoke(service, method, arguments);
        });
  }

  private static <S> S proxy(
      Class<S> type, BiFunction<Method, Object[], Optional<Object>> handler) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) ->
                handler.apply(method, arguments == null ? new Object[0] : arguments).orElse(null)));
  }

  private static Optional<Object> invoke(Object service, Method method, Object[] arguments) {
    try {
      return Optional.ofNullable(method.invoke(service, arguments));
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException failure
          ? failure
          : new IllegalStateException(e);
    } catch (IllegalAccessException e) {
      throw new LinkageError(method.toString(), e);
    }
  }
}
