package io.spinecut.cluster.node;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.EnumSource.Mode.EXCLUDE;

import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.Dispatcher;
import io.spinecut.cluster.scheduler.HedgePolicy;
import io.spinecut.cluster.scheduler.Locations;
import io.spinecut.cluster.scheduler.TaskService;
import io.spinecut.cluster.security.ClusterSecrets;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.query.model.Superstep;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A task really ends its worker's JVM, and the next copy is told whether to guard it. */
class LastWordTest {
  private static final Duration LONG = Duration.ofMinutes(1);

  /** A JVM that has just started is slow enough to be hedged before it has run anything. */
  private static final HedgePolicy PATIENT =
      new HedgePolicy(LONG, LONG, LONG, LONG, 1, LONG, 0, 0, false);

  enum Ending {
    SEGMENTATION_FAULT,
    ANOTHER_THREAD_OUT_OF_HEAP,
    KILL,
    SEGMENTATION_FAULT_BEFORE_A_COLLECTION
  }

  @ParameterizedTest
  @EnumSource(mode = EXCLUDE, names = "SEGMENTATION_FAULT_BEFORE_A_COLLECTION")
  void theSecondCopyGuardsATaskUnlessItsWorkerWasKilled(Ending ending, @TempDir Path dir)
      throws IOException, InterruptedException {
    assertThat(isGuardedAfter(ending, dir)).isEqualTo(ending != Ending.KILL);
  }

  @Test
  @ExpectedToFail(
      value = "known/2: a crash in Java code that meets a safepoint has no last word",
      withExceptions = AssertionError.class)
  void soItDoesIfTheCrashMeetsACollection(@TempDir Path dir)
      throws IOException, InterruptedException {
    assertThat(isGuardedAfter(Ending.SEGMENTATION_FAULT_BEFORE_A_COLLECTION, dir)).isTrue();
  }

  private static boolean isGuardedAfter(Ending ending, Path dir)
      throws IOException, InterruptedException {
    var _ = ClusterSecrets.create(dir, List.of());
    NodeIdentity identity = NodeIdentity.load(dir);
    Process doomed =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx256m",
                "-XX:-CreateCoredumpOnCrash",
                "-XX:OnError=sleep 5",
                "-cp",
                System.getProperty("java.class.path"),
                Doomed.class.getName(),
                ending.name())
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("log").toFile())
            .start();
    TaskService.Engine tells = (_, task, _, _) -> new byte[] {(byte) (task.getSuspect() ? 1 : 0)};
    try (TaskService service = new TaskService(tells, 1);
        RpcServer second = RpcServer.start("127.0.0.1", 0, identity, List.of(service));
        Channels channels = new Channels(identity);
        Dispatcher dispatcher = new Dispatcher(channels::get, PATIENT)) {
      TestCluster.await(() -> Files.exists(dir.resolve("address")));
      var copies = new OnTwo(Files.readString(dir.resolve("address")), second.address());
      var tasks = List.of(new Superstep.Task(0, new byte[0]));

      List<byte[]> outputs =
          dispatcher.executor("q", copies).run(new Superstep(1, new byte[0], tasks));

      assertThat(doomed.waitFor(LONG)).isTrue();
      assertThat(outputs.getFirst()).isIn(new byte[] {0}, new byte[] {1});
      return outputs.getFirst()[0] == 1;
    } finally {
      doomed.destroyForcibly().waitFor();
    }
  }

  /** Workers are named by their addresses. */
  private record OnTwo(String first, String second) implements Locations {
    @Override
    public String upload() {
      return "upload";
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
      return List.of(new Holder(first, 1), new Holder(second, 1));
    }
  }

  /** The worker that its first task ends. */
  static final class Doomed {
    private Doomed() {}

    public static void main(String[] arguments) throws IOException {
      Jvm.endIfAThreadRunsOutOfHeap();
      TaskService service = new TaskService((_, _, _, _) -> end(Ending.valueOf(arguments[0])), 1);
      LastWord.prepare(service::blameRunningTasks);
      RpcServer server =
          RpcServer.start("127.0.0.1", 0, NodeIdentity.load(Path.of(".")), List.of(service));
      Files.move(Files.writeString(Path.of("draft"), server.address()), Path.of("address"));
      var _ = System.in.read();
    }

    /** A crash in Java code would stall any safepoint, and be heard only if there is none. */
    @SuppressWarnings("restricted")
    private static void crashInNativeCode() {
      Linker linker = Linker.nativeLinker();
      MemorySegment strlen = linker.defaultLookup().findOrThrow("strlen");
      try {
        linker.downcallHandle(strlen, FunctionDescriptor.of(JAVA_LONG, JAVA_LONG)).invoke(0L);
      } catch (Throwable e) {
        throw new IllegalStateException(e);
      }
    }

    /** The collection waits for the crashed thread, and every other thread for the collection. */
    private static void crashInJavaCodeAmidCollections() {
      var collecting = new CompletableFuture<Boolean>();
      Thread.ofPlatform()
          .start(() -> {
            while (true) {
              System.gc();
              collecting.complete(true);
            }
          });
      var _ = collecting.join();
      writeToAddressZero();
    }

    @SuppressWarnings("restricted")
    private static void writeToAddressZero() {
      MemorySegment.NULL.reinterpret(Long.BYTES).set(JAVA_LONG, 0, 1);
    }

    private static byte[] end(Ending ending) {
      switch (ending) {
        case SEGMENTATION_FAULT -> crashInNativeCode();
        case ANOTHER_THREAD_OUT_OF_HEAP ->
            Thread.ofPlatform().start(() -> System.out.println(new long[1 << 30].length));
        case SEGMENTATION_FAULT_BEFORE_A_COLLECTION -> crashInJavaCodeAmidCollections();
        case KILL -> Runtime.getRuntime().halt(137);
      }
      while (true) {
        LockSupport.park();
      }
    }
  }
}
