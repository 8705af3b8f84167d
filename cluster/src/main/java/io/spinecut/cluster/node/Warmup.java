package io.spinecut.cluster.node;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.queries.Evaluator;
import io.spinecut.cluster.queries.ResultGuard;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.Dispatcher;
import io.spinecut.cluster.scheduler.HedgePolicy;
import io.spinecut.cluster.scheduler.OnOneWorker;
import io.spinecut.cluster.scheduler.Practice;
import io.spinecut.cluster.scheduler.TaskService;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.formats.Splitter;
import io.spinecut.formats.source.SourceSlice;
import io.spinecut.query.Query;
import io.spinecut.query.TaskRunner;
import io.spinecut.query.model.Page;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import io.spinecut.tree.spine.Manifest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs queries of each common kind on a small document, through the real scheduler and a loopback
 * connection, so that classes are loaded and hot loops compiled before an analyst waits for them.
 */
final class Warmup implements AutoCloseable {
  /** On starved cores, a slow answer is better than none. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(6);

  private static final int LEDGER_CALLS = 400;
  private static final int SLICE_BYTES = 16 << 10;

  /**
   * A worker's is over once the compilers have had less than this share of the time of a few
   * rounds.
   */
  private static final double QUIET_SHARE = 0.35;

  private static final int QUIET_ROUNDS = 3;
  private static final int FIRST_SAMPLES = 2;

  /** With more, the JVM starts compilers as it needs them, which would inherit a low priority. */
  private static final int FEW_CORES = 3;

  private static final int TRIES = 3;

  /** A coordinator's ends with a trickle of queries: see {@link #trickle}. */
  private static final int TRICKLED_A_ROUND = 100;

  private static final int TRICKLED_A_LEDGER_CALL = 4;
  private static final Duration TRICKLE_GAP = Duration.ofMillis(5);
  private static final Logger LOG = LoggerFactory.getLogger(Warmup.class);

  /** How large the documents are, and the most rounds. */
  enum Course {
    /** Enough nodes for the kernels to be compiled. */
    WORKER(40_000, 1 << 20, 60, 4, 4, Duration.ofSeconds(150)),
    /** Many small chunks: a coordinator plans, schedules and solves, and runs no kernel. */
    COORDINATOR(120, 512, 20, 1, 1, Duration.ofSeconds(60));

    private final int elements;
    private final int chunkBytes;
    private final int rounds;

    /** How often each task runs. Planning would otherwise take longer than the kernels. */
    private final int repeats;

    /** On a worker the many groups take over half as long as the rest of a round. */
    private final int roundsPerGrouping;

    private final Duration longest;

    Course(
        int elements,
        int chunkBytes,
        int rounds,
        int repeats,
        int roundsPerGrouping,
        Duration longest) {
      this.longest = longest;
      this.roundsPerGrouping = roundsPerGrouping;
      this.repeats = repeats;
      this.elements = elements;
      this.chunkBytes = chunkBytes;
      this.rounds = rounds;
    }
  }

  private final Course course;
  private final Path scratch;
  private final Runnable giveWay;
  private final Runnable askLedger;
  private final CompletableFuture<Boolean> loaded = new CompletableFuture<>();
  private volatile boolean running;
  private volatile boolean closed;
  private volatile IdleGate idleGate = new IdleGate(Duration.ZERO, () -> 0);
  private long deadlineNanos;

  /** {@code giveWay} holds it back while real queries need the cores. */
  Warmup(Course course, Path nodeFolder, Runnable giveWay) {
    this(course, nodeFolder, giveWay, () -> {});
  }

  /** A coordinator's, which also takes the catalog's voters through their part of a query. */
  Warmup(Path nodeFolder, Catalog catalog) {
    this(Course.COORDINATOR, nodeFolder, () -> {}, () -> lookUpNothing(catalog, 1));
  }

  private Warmup(Course course, Path nodeFolder, Runnable giveWay, Runnable askLedger) {
    this.askLedger = askLedger;
    this.scratch = nodeFolder.resolve("warm-up");
    this.course = course;
    this.giveWay = giveWay;
  }

  /**
   * Returns once the first samples have loaded most classes. The rest, which is for the JIT, goes
   * on in the background. A failure costs only speed, so it is logged and the node starts all the
   * same.
   */
  void start(NodeIdentity identity) {
    start(identity, () -> {}, () -> {});
  }

  /** A worker's, which runs real queries' tasks after each round of samples. */
  void start(NodeIdentity identity, Practice practice) {
    Runnable atEnd =
        () -> {
          practice.end();
          // Compiling a new form's code would take half of the core from its first queries.
          if (Runtime.getRuntime().availableProcessors() <= FEW_CORES) {
            Jvm.lowerOptimizerPriority();
          }
        };
    start(identity, () -> practice.runRound(this::awaitTurn), atEnd);
  }

  private void start(NodeIdentity identity, Runnable afterRound, Runnable atEnd) {
    long start = System.nanoTime();
    List<Clocks> history = new ArrayList<>();
    IntPredicate goOn =
        rounds -> {
          loaded.complete(true);
          afterRound.run();
          history.subList(rounds - 1, history.size()).clear();
          history.add(Clocks.now());
          return rounds < course.rounds
              && !isOver()
              && !(course == Course.WORKER
                  && rounds > QUIET_ROUNDS
                  && history.getLast().isQuietSince(history.get(rounds - 1 - QUIET_ROUNDS)));
        };
    Runnable warm =
        () -> {
          try {
            int rounds = exercisePersistently(identity, goOn);
            LOG.atInfo()
                .addKeyValue("rounds", rounds)
                .addKeyValue("millis", (System.nanoTime() - start) / 1_000_000)
                .log("warmed up");
          } catch (RuntimeException e) {
            LOG.warn("the warm-up failed", e);
          } finally {
            running = false;
            atEnd.run();
            loaded.complete(true);
          }
        };
    running = true;
    Thread.ofPlatform().daemon().name("warm-up").start(warm);
    loaded.completeOnTimeout(true, LONGEST_WAIT.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  /** From now on it goes on only in these. Its time runs out all the same. */
  void keepTo(IdleGate idleGate) {
    this.idleGate = idleGate;
  }

  /** Returns false if real queries have left it no time. */
  private boolean awaitTurn() {
    giveWay.run();
    return idleGate.await(this::isOver);
  }

  private boolean isOver() {
    return closed || System.nanoTime() - deadlineNanos > 0;
  }

  boolean isRunning() {
    return running;
  }

  @Override
  public void close() {
    closed = true;
  }

  private record Clocks(long millis, long compilerMillis) {
    static Clocks now() {
      CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
      return new Clocks(
          System.nanoTime() / 1_000_000,
          compilers == null ? 0 : compilers.getTotalCompilationTime());
    }

    boolean isQuietSince(Clocks earlier) {
      return compilerMillis - earlier.compilerMillis < QUIET_SHARE * (millis - earlier.millis);
    }
  }

  /**
   * Looks up an ID that nobody can have, again and again. Each lookup goes through the log as a pin
   * does, so the voters compile that path too. It changes nothing.
   */
  static AutoCloseable startOnLedger(Catalog catalog) {
    return Thread.ofVirtual()
            .name("ledger-warm-up")
            .start(() -> lookUpNothing(catalog, LEDGER_CALLS))
        ::interrupt;
  }

  private static void lookUpNothing(Catalog catalog, int times) {
    try {
      for (int i = 0; i < times && !Thread.currentThread().isInterrupted(); i++) {
        var _ = catalog.query("warm-up", "no such ID");
      }
    } catch (SpinecutException e) {
      LOG.info("the catalog was not warmed up: {}", e.getMessage());
    }
  }

  /** Its one worker is this process, which the scheduler gives up on if it stands still. */
  int exercisePersistently(NodeIdentity identity, IntPredicate goOn) {
    for (int tries = 1; ; tries++) {
      try {
        return exercise(identity, goOn);
      } catch (SpinecutException e) {
        if (!e.retryable() || tries == TRIES || closed) {
          throw e;
        }
        LOG.info("the warm-up starts again: {}", e.getMessage());
      }
    }
  }

  /** Runs rounds of every query until {@code goOn} refuses their number, and returns it. */
  int exercise(NodeIdentity identity, IntPredicate goOn) {
    deadlineNanos = System.nanoTime() + course.longest.toNanos();
    List<Supplier<WarmupSample>> makers =
        WarmupSample.ofSize(course.elements).stream()
            .limit(course == Course.WORKER ? Long.MAX_VALUE : FIRST_SAMPLES)
            .toList();
    List<WarmupSample> samples = new ArrayList<>();
    List<LocalDocument> documents = new CopyOnWriteArrayList<>();
    AtomicInteger repeats = new AtomicInteger(1);
    TaskRunner runner = new TaskRunner();
    TaskService.Engine kernels =
        (upload, task, shared, cancelled) -> {
          Chunk chunk = documents.get(Integer.parseInt(upload)).chunks().get(task.getChunk());
          byte[] output = {};
          for (int left = repeats.get(); left > 0; left--) {
            output = runner.run(shared, chunk, task.getInput().toByteArray(), cancelled);
          }
          return output;
        };
    List<Manifest> manifests = new CopyOnWriteArrayList<>();
    GroupRehearsal groups = null;
    try (TaskService tasks =
            new TaskService(course == Course.WORKER ? kernels : playedBack(kernels), 1);
        RpcServer server = RpcServer.start("127.0.0.1", 0, identity, List.of(tasks));
        Channels channels = new Channels(identity);
        Dispatcher dispatcher =
            new Dispatcher(_ -> channels.get(server.address()), HedgePolicy.DEFAULT);
        ApiRehearsal api =
            course == Course.WORKER
                ? null
                : new ApiRehearsal(makers.size(), evaluator(dispatcher, manifests), scratch)) {
      int round = 0;
      do {
        if (round > 0) {
          if (!awaitTurn()) {
            return round;
          }
          repeats.set(course.repeats);
          // Plans are kept by form and version, and making them must be rehearsed too.
          runner.forget();
          manifests.replaceAll(manifest -> Manifest.fromBytes(manifest.toBytes()));
          rehearseUpload(round % makers.size(), samples, course);
        }
        if (round > 0 && (round - 1) % course.roundsPerGrouping == 0) {
          groups =
              groups != null
                  ? groups
                  : new GroupRehearsal(identity, scratch, course == Course.COORDINATOR);
          groups.run(this::awaitTurn);
        }
        for (int sample = 0; sample < makers.size(); sample++) {
          if (sample == FIRST_SAMPLES) {
            loaded.complete(true);
          }
          if (round == 0) {
            samples.add(makers.get(sample).get());
            documents.add(store(samples.getLast()));
            manifests.add(documents.getLast().manifest());
          }
          for (String template : samples.get(sample).queries()) {
            // A coordinator's first round loads its classes, which no query may put off.
            if ((api == null || round > 0) && !awaitTurn()) {
              return round;
            }
            if (api == null) {
              var executor =
                  dispatcher.executor("warm-up", new OnOneWorker(Integer.toString(sample)));
              var _ =
                  Query.parse(template.formatted(990 - 47 * round % 1_000))
                      .run(manifests.get(sample), Page.FIRST, executor);
            } else {
              api.ask(sample, template.formatted(990));
              if (round > 0) {
                api.ask(sample, template.formatted(50));
              }
            }
          }
        }
      } while (goOn.test(++round));
      if (api != null) {
        trickle(api, samples.getFirst().queries(), round * TRICKLED_A_ROUND);
      }
      return round;
    } finally {
      documents.forEach(LocalDocument::close);
      if (groups != null) {
        groups.close();
      }
    }
  }

  /**
   * During the rounds the optimizing compiler is far behind, and drops from its queue most of what
   * runs only once a query. This keeps that code in use, for little CPU, while it catches up.
   */
  private void trickle(ApiRehearsal api, List<String> templates, int queries) {
    deadlineNanos = System.nanoTime() + course.longest.toNanos() / 2;
    for (int asked = 0; asked < queries && awaitTurn() && !isOver(); asked++) {
      api.ask(0, templates.get(asked % 2).formatted(990));
      if (asked % TRICKLED_A_LEDGER_CALL == 0) {
        askLedger.run();
      }
      LockSupport.parkNanos(TRICKLE_GAP.toNanos());
    }
  }

  /** Runs each task once, so that a coordinator's compiler spends no time on kernels. */
  private static TaskService.Engine playedBack(TaskService.Engine engine) {
    record Asked(String upload, int chunk, ByteString input, ByteBuffer shared) {}
    Map<Asked, byte[]> outputs = new ConcurrentHashMap<>();
    return (upload, task, shared, cancelled) ->
        outputs.computeIfAbsent(
            new Asked(upload, task.getChunk(), task.getInput(), ByteBuffer.wrap(shared)),
            _ -> engine.run(upload, task, shared, cancelled));
  }

  private static Evaluator evaluator(Dispatcher dispatcher, List<Manifest> manifests) {
    ResultGuard guard = new ResultGuard(Heap::admits);
    return (id, versions) ->
        new Evaluator.Opened(
            manifests.get(Integer.parseInt(versions.own().getDocument())),
            dispatcher.executor(id, new OnOneWorker(versions.own().getDocument())),
            guard,
            null,
            null);
  }

  /** An upload through cold code takes several times the CPU, and takes it from queries. */
  private static void rehearseUpload(int index, List<WarmupSample> samples, Course course) {
    if (course == Course.WORKER) {
      ingest(samples.get(index), course).close();
      return;
    }
    WarmupSample sample = WarmupSample.ofSize(Course.WORKER.elements / 4).get(index).get();
    IngestOptions options = IngestOptions.of(sample.format());
    var source = new ByteArrayInputStream(sample.source().getBytes(StandardCharsets.UTF_8));
    try {
      Splitter splitter = Splitter.open(source, sample.format(), options.dtd(), SLICE_BYTES);
      SourceSlice slice;
      do {
        slice = splitter.next();
      } while (slice != null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Code that was compiled to read chunks on the heap is thrown away at the first mapped one. */
  private LocalDocument store(WarmupSample sample) {
    if (course != Course.WORKER) {
      return ingest(sample, course);
    }
    var source = new ByteArrayInputStream(sample.source().getBytes(StandardCharsets.UTF_8));
    try {
      return LocalIngest.onDisk(source, options(sample, course), scratch);
    } catch (IOException | UncheckedIOException diskIsFull) {
      return ingest(sample, course);
    } finally {
      // The files have no names.
      var _ = scratch.toFile().delete();
    }
  }

  private static LocalDocument ingest(WarmupSample sample, Course course) {
    return LocalIngest.inMemory(sample.source(), options(sample, course));
  }

  private static IngestOptions options(WarmupSample sample, Course course) {
    return IngestOptions.of(sample.format()).withChunkBytes(course.chunkBytes).withThreads(1);
  }
}
