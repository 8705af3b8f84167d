package io.spinecut.cluster.node;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.Dispatcher;
import io.spinecut.cluster.scheduler.HedgePolicy;
import io.spinecut.cluster.scheduler.Locations;
import io.spinecut.cluster.scheduler.TaskService;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Page;
import io.spinecut.query.Query;
import io.spinecut.query.TaskRunner;
import io.spinecut.tree.SpinecutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs queries of each common kind on a small document, through the real scheduler and a loopback
 * connection, so that classes are loaded and hot loops compiled before an analyst waits for them.
 */
final class Warmup {
  static final List<String> QUERIES =
      List.of(
          "count(//a/b[@w > %d])",
          "count(//a[@w > %d]//b)",
          "max(//*[not(*)]/sum(ancestor-or-self::*/@w)) + %d",
          "count(//a[.//c[@w > %d]])",
          "count(//*[sum(descendant::*/@w) > sum(ancestor::*/@w) + %d])",
          "count(//b[n > %d][@k = 'x'])",
          "max(//*[n][not(t) or n > %d]/sum(ancestor-or-self::*/n))",
          "count(//*[n][sum(descendant::*/n) > sum(ancestor::*/n) + %d])",
          "sum(//*[t = 'some text 8' or n > %d]/n)",
          independentSet("@w", "*"),
          independentSet("n", "a/b"),
          "for $n in //*[n > %d] group by $k := $n/k return [$k, count($n)]",
          "count(//t[contains(., '%d')])",
          "for $n in //a[@w > %d] group by $k := $n/@k return [$k, count($n)]",
          "//c[@w = %d]");

  private static final Duration LONGEST = Duration.ofSeconds(20);
  private static final int LEDGER_CALLS = 1_000;
  private static final Logger LOG = LoggerFactory.getLogger(Warmup.class);

  /** How large a document to query, and how often. */
  enum Course {
    /** Enough nodes for the kernels to be compiled. */
    WORKER(40_000, 256 << 10, 40),
    /** Many small chunks: a coordinator plans, schedules and solves, and runs no kernel. */
    COORDINATOR(120, 256, 20);

    private final int elements;
    private final int chunkBytes;
    private final int rounds;

    Course(int elements, int chunkBytes, int rounds) {
      this.elements = elements;
      this.chunkBytes = chunkBytes;
      this.rounds = rounds;
    }
  }

  private Warmup() {}

  /**
   * Returns after one round, which loads the classes. The other rounds, which are for the JIT, go
   * on in the background until they are done or the result is closed. A failure costs only speed,
   * so it is logged and the node starts all the same.
   */
  static AutoCloseable start(NodeIdentity identity, Course course) {
    CompletableFuture<Boolean> loaded = new CompletableFuture<>();
    AtomicBoolean closed = new AtomicBoolean();
    long start = System.nanoTime();
    IntPredicate goOn =
        rounds -> {
          loaded.complete(true);
          return rounds < course.rounds
              && !closed.get()
              && System.nanoTime() - start < LONGEST.toNanos();
        };
    Runnable warm =
        () -> {
          try {
            int rounds = exercise(identity, course, goOn);
            LOG.atInfo()
                .addKeyValue("rounds", rounds)
                .addKeyValue("millis", (System.nanoTime() - start) / 1_000_000)
                .log("warmed up");
          } catch (RuntimeException e) {
            LOG.warn("the warm-up failed", e);
          } finally {
            loaded.complete(true);
          }
        };
    Thread.ofPlatform().daemon().name("warm-up").start(warm);
    loaded.join();
    return () -> closed.set(true);
  }

  /**
   * Looks up an ID that nobody can have, again and again. Each lookup goes through the log as a pin
   * does, so the voters compile that path too. It changes nothing.
   */
  static AutoCloseable startOnLedger(Catalog catalog) {
    Runnable warm =
        () -> {
          try {
            for (int i = 0; i < LEDGER_CALLS && !Thread.currentThread().isInterrupted(); i++) {
              var _ = catalog.query("warm-up", "no such ID");
            }
          } catch (SpinecutException e) {
            LOG.info("the catalog was not warmed up: {}", e.getMessage());
          }
        };
    return Thread.ofVirtual().name("ledger-warm-up").start(warm)::interrupt;
  }

  /** Runs rounds of every query until {@code goOn} refuses their number, and returns it. */
  static int exercise(NodeIdentity identity, Course course, IntPredicate goOn) {
    IngestOptions options =
        IngestOptions.of(Format.XML).withChunkBytes(course.chunkBytes).withThreads(1);
    TaskRunner runner = new TaskRunner();
    try (LocalDocument document = LocalIngest.inMemory(sample(course.elements), options);
        TaskService tasks =
            new TaskService(
                (_, task, shared, cancelled) ->
                    runner.run(
                        shared,
                        document.chunks().get(task.getChunk()),
                        task.getInput().toByteArray(),
                        cancelled),
                1);
        RpcServer server = RpcServer.start("127.0.0.1", 0, identity, List.of(tasks));
        Channels channels = new Channels(identity);
        Dispatcher dispatcher =
            new Dispatcher(_ -> channels.get(server.address()), HedgePolicy.DEFAULT)) {
      int round = 0;
      do {
        for (String template : QUERIES) {
          var _ =
              Query.parse(template.formatted(900 - 23 * round))
                  .run(document.manifest(), Page.FIRST, dispatcher.executor("warm-up", new Here()));
        }
      } while (goOn.test(++round));
      return round;
    }
  }

  /** A fold over attributes, and over child fields as JSON has them, takes different code. */
  private static String independentSet(String weight, String children) {
    return ("declare function local:take($n) { $n/"
            + weight
            + " + sum($n/"
            + children
            + "/local:skip(.)) };")
        + ("declare function local:skip($n) { sum($n/"
            + children
            + "/max((local:take(.), local:skip(.)))) };")
        + "sum(/r/*/local:skip(.)) + %d";
  }

  /** Bushy at first and then deep, because the kernels treat spines apart. */
  private static String sample(int elements) {
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder xml = new StringBuilder("<r>");
    Deque<Character> open = new ArrayDeque<>();
    for (int i = 0; i < elements; i++) {
      char name = "aabbcd".charAt(random.nextInt(6));
      xml.append('<').append(name).append(" w='").append(random.nextInt(-1_000, 1_001));
      xml.append("' k='").append("xyz".charAt(random.nextInt(3))).append("'>");
      if (i % 8 == 0) {
        xml.append("<n>").append(i % 1_000).append("</n><t>some text ").append(i).append("</t>");
        xml.append("<k>").append("xyz".charAt(random.nextInt(3))).append("</k>");
      }
      open.push(name);
      while (!open.isEmpty() && random.nextInt(100) < (i < elements / 2 ? 55 : 25)) {
        xml.append("</").append(open.pop()).append('>');
      }
    }
    open.forEach(name -> xml.append("</").append(name).append('>'));
    return xml.append("</r>").toString();
  }

  private static final class Here implements Locations {
    @Override
    public String upload() {
      return "warm-up";
    }

    @Override
    public int checksum(int chunk) {
      return 0;
    }

    @Override
    public long cost(int chunk) {
      return 1;
    }

    @Override
    public List<Holder> holders(int chunk) {
      return List.of(new Holder("here", 1));
    }
  }
}
