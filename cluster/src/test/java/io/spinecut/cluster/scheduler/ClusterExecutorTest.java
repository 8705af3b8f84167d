package io.spinecut.cluster.scheduler;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.MethodDescriptor;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.FreePorts;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.proto.Heartbeat;
import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import io.spinecut.cluster.security.TestIdentity;
import io.spinecut.query.model.Superstep;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterExecutorTest {
  private static final int TASKS = 120;
  private static final int OUTPUT_BYTES = 100_000;
  private static final int ROOM_FOR_OUTPUTS = 10;
  private static final Superstep SUPERSTEP =
      new Superstep(
          1,
          new byte[0],
          IntStream.range(0, TASKS).mapToObj(at -> new Superstep.Task(at, new byte[0])).toList());

  @Test
  void aSlowReceiverGetsEachResultOnceAndFewWaitForIt() {
    withExecutor(executor -> {
      List<Integer> received = new ArrayList<>();
      executor.stream(
          SUPERSTEP,
          (task, output) -> {
            assertThat(output).hasSize(OUTPUT_BYTES).startsWith((byte) task);
            received.add(task);
            while (received.size() == 1 && filled(executor) <= ROOM_FOR_OUTPUTS) {
              Thread.onSpinWait();
            }
            assertThat(filled(executor) - received.size())
                .isLessThanOrEqualTo(ROOM_FOR_OUTPUTS + 1);
          });
      assertThat(received)
          .containsExactlyInAnyOrderElementsOf(IntStream.range(0, TASKS).boxed().toList());
      assertThat(filled(executor)).isEqualTo(TASKS);
    });
  }

  @Test
  void aReceiversErrorEndsTheSuperstep() {
    withExecutor(executor -> {
      SpinecutException refusal = SpinecutException.invalid("TOO_MANY_GROUPS", "too many");
      assertThatThrownBy(() ->
              executor.stream(
                  SUPERSTEP,
                  (_, _) -> {
                    throw refusal;
                  }))
          .isSameAs(refusal);
      assertThat(executor.run(SUPERSTEP)).hasSize(TASKS);
    });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bundledTasksEachGetTheirOwnResultOnceThoughCopiesAreBad(boolean hedges) {
    int chunks = 40_001;
    var document = SimulatedCluster.Document.onTwoWorkers(chunks);
    List<Superstep.Task> tasks =
        IntStream.range(0, chunks)
            .mapToObj(
                at -> new Superstep.Task(at, Integer.toString(at).repeat(at % 3).getBytes(UTF_8)))
            .toList();
    TaskService.Engine echo = (_, task, _, _) -> task.getInput().toByteArray();
    TaskService.Engine damaged =
        (upload, task, shared, cancelled) -> {
          if (task.getChunk() % 100 == 42) {
            throw SpinecutException.unavailable("NO_COPY", "the worker has no copy");
          }
          return echo.run(upload, task, shared, cancelled);
        };
    try (TaskService first = new TaskService(damaged, 2);
        TaskService second = new TaskService(echo, 2);
        RpcServer bad = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(first));
        RpcServer good = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(second));
        Channels channels = new Channels(TestIdentity.NODE);
        Dispatcher dispatcher =
            new Dispatcher(
                id -> channels.get((id.equals("0") ? bad : good).address()),
                hedges ? HedgePolicy.DEFAULT : HedgePolicyTest.NONE)) {
      ClusterExecutor executor = dispatcher.executor("q", document);
      int[] results = new int[chunks];
      executor.stream(
          new Superstep(1, new byte[0], tasks),
          (task, output) -> {
            assertThat(output).isEqualTo(tasks.get(task).input());
            results[task]++;
          });
      assertThat(results).containsOnly(1);
      assertThat(filled(executor)).isLessThan(chunks / 5);
      // With hedges, a slow handshake may move every task before any can fail.
      var stats = executor.timeline().getFirst();
      int moved = hedges ? stats.getHedgedTasks() + stats.getRelievedTasks() : 0;
      assertThat(stats.getRetriedTasks() + moved).isPositive();
    }
  }

  @Test
  void largeRequestsAndOutputsArriveWholeThoughNoMessageIsLarge() {
    Random random = new Random(1);
    byte[] shared = new byte[3 * Parcels.PART_BYTES + 1];
    random.nextBytes(shared);
    List<Superstep.Task> tasks = new ArrayList<>();
    for (int size : List.of(0, 10, Parcels.INLINE_BYTES + 1, 2 * Parcels.PART_BYTES, 5 << 20, 7)) {
      tasks.add(new Superstep.Task(tasks.size(), new byte[size]));
      random.nextBytes(tasks.getLast().input());
    }
    TaskService.Engine echo =
        (_, task, received, _) ->
            Arrays.equals(received, shared) ? task.getInput().toByteArray() : new byte[1];
    ClientInterceptor smallMessages =
        new ClientInterceptor() {
          @Override
          public <Q, R> ClientCall<Q, R> interceptCall(
              MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            int most = Parcels.PART_BYTES + 100;
            return next.newCall(
                method, options.withMaxInboundMessageSize(most).withMaxOutboundMessageSize(most));
          }
        };
    try (TaskService worker = new TaskService(echo, 2);
        RpcServer server = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(worker));
        Channels channels = new Channels(TestIdentity.NODE);
        Dispatcher dispatcher =
            new Dispatcher(
                _ -> ClientInterceptors.intercept(channels.get(server.address()), smallMessages),
                HedgePolicy.DEFAULT)) {
      List<byte[]> outputs =
          dispatcher.executor("q", new OnOneWorker("upload")).run(new Superstep(1, shared, tasks));
      for (Superstep.Task task : tasks) {
        assertThat(Arrays.equals(outputs.get(task.chunk()), task.input())).isTrue();
      }
    }
  }

  @Test
  void aStreamThatFailsAsItStartsLosesItsCallAtOnce() {
    Channels channels = new Channels(TestIdentity.NODE);
    Channel refusing = channels.get("127.0.0.1:" + FreePorts.next());
    channels.close();
    try (Dispatcher dispatcher = new Dispatcher(_ -> refusing, HedgePolicy.DEFAULT)) {
      assertThatThrownBy(() -> dispatcher.executor("q", new OnOneWorker("upload")).run(SUPERSTEP))
          .hasMessageContaining("no copy")
          .hasMessageNotContaining("silent");
    }
  }

  private static int filled(ClusterExecutor executor) {
    return executor.timeline().stream().mapToInt(SuperstepStats::getDoneTasks).sum();
  }

  @Test
  void chunksThatLeaveAllTheirHoldersInASuperstepAreFollowed() {
    List<List<Locations.Holder>> copies =
        new CopyOnWriteArrayList<>(
            Collections.nCopies(TASKS, List.of(new Locations.Holder("old", 1))));
    long[] costs = new long[TASKS];
    Arrays.fill(costs, 1);
    TaskService.Engine drained =
        (_, task, _, _) -> {
          if (task.getChunk() < TASKS / 2) {
            return new byte[1];
          }
          copies.replaceAll(_ -> List.of(new Locations.Holder("new", 1)));
          throw SpinecutException.unavailable("NO_COPY", "the worker has no copy");
        };
    try (TaskService first = new TaskService(drained, 1);
        TaskService second = new TaskService((_, _, _, _) -> new byte[1], 1);
        RpcServer old = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(first));
        RpcServer fresh = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(second));
        Channels channels = new Channels(TestIdentity.NODE);
        Dispatcher dispatcher =
            new Dispatcher(
                id -> channels.get((id.equals("old") ? old : fresh).address()),
                HedgePolicyTest.NONE)) {
      ClusterExecutor executor =
          dispatcher.executor("q", new SimulatedCluster.Document(copies, costs));
      int[] results = new int[TASKS];

      executor.stream(SUPERSTEP, (task, _) -> results[task]++);

      assertThat(results).containsOnly(1);
      assertThat(executor.timeline()).hasSize(2);
      assertThat(executor.timeline().getLast().getTasks()).isLessThan(TASKS);
    }
  }

  @Test
  void connectionsThatBreakOnEveryCopyCostOnlyTheUnfinishedTasks() {
    Set<Integer> broken = ConcurrentHashMap.newKeySet();
    withBreakingConnection(
        task -> task % 10 == 9 && broken.add(task),
        executor -> {
          int[] results = new int[TASKS];
          executor.stream(SUPERSTEP, (task, _) -> results[task]++);
          assertThat(results).containsOnly(1);
          assertThat(broken).hasSize(TASKS / 10);
          assertThat(filled(executor)).isEqualTo(TASKS);
        });
  }

  @Test
  void aTaskWhoseConnectionAlwaysBreaksEndsItsSuperstep() {
    withBreakingConnection(
        task -> task == 0,
        executor ->
            assertThatThrownBy(() -> executor.run(SUPERSTEP)).hasMessageContaining("no copy"));
  }

  @Test
  void aTaskThatEndedTwoWorkersStaysGuardedWhenItsSuperstepIsResumed() {
    assertThat(guardsOfAttempts(/* firstTwoDie= */ true)).containsExactly(false, false, true, true);
  }

  @Test
  void oneThatOnlyLostThreeConnectionsIsNotGuardedThen() {
    assertThat(guardsOfAttempts(/* firstTwoDie= */ false))
        .containsExactly(false, false, true, false);
  }

  /** A task's connections to its three workers break in turn. Those that live answer afterwards. */
  private static List<Boolean> guardsOfAttempts(boolean firstTwoDie) {
    List<Locations.Holder> holders =
        IntStream.range(0, 3).mapToObj(at -> new Locations.Holder("w" + at, 1)).toList();
    List<Boolean> guards = new CopyOnWriteArrayList<>();
    List<String> called = new CopyOnWriteArrayList<>();
    int port = FreePorts.next();
    String address = "127.0.0.1:" + port;
    try (Channels channels = new Channels(TestIdentity.NODE);
        Dispatcher dispatcher =
            new Dispatcher(
                worker -> {
                  called.add(worker);
                  return channels.get(address);
                },
                HedgePolicyTest.NONE);
        ScheduledExecutorService pings = Executors.newSingleThreadScheduledExecutor()) {
      for (Locations.Holder holder : holders) {
        dispatcher.pinged(holder.worker(), Heartbeat.getDefaultInstance());
        dispatcher.pinged(holder.worker(), null);
      }
      TaskService.Engine engine =
          (_, task, _, cancelled) -> {
            guards.add(task.getSuspect());
            int attempt = guards.size();
            if (attempt <= holders.size()) {
              // The call's first batch clears its worker, and shows that it was taken up.
              while (dispatcher.isSuspect(called.getLast())) {
                LockSupport.parkNanos(1_000_000);
              }
              if (attempt == holders.size()) {
                List<String> living = firstTwoDie ? List.of(called.getLast()) : List.copyOf(called);
                Runnable ping =
                    () ->
                        living.forEach(it -> dispatcher.pinged(it, Heartbeat.getDefaultInstance()));
                var _ = pings.scheduleWithFixedDelay(ping, 0, 5, TimeUnit.MILLISECONDS);
              }
              channels.abandon(address);
              while (!cancelled.getAsBoolean()) {
                LockSupport.parkNanos(1_000_000);
              }
            }
            return new byte[1];
          };
      try (TaskService worker = new TaskService(engine, 1);
          RpcServer _ = RpcServer.start("127.0.0.1", port, TestIdentity.NODE, List.of(worker))) {
        var superstep = new Superstep(1, new byte[0], SUPERSTEP.tasks().subList(0, 1));
        assertThat(dispatcher.executor("q", new OnEach(holders)).run(superstep)).hasSize(1);
      }
    }
    return guards;
  }

  private record OnEach(List<Holder> all) implements Locations {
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
      return all;
    }
  }

  /** The only worker answers every ping, and its connection breaks before some tasks. */
  private static void withBreakingConnection(IntPredicate breaks, Consumer<ClusterExecutor> test) {
    try (Channels channels = new Channels(TestIdentity.NODE);
        ScheduledExecutorService pings = Executors.newSingleThreadScheduledExecutor()) {
      int port = FreePorts.next();
      String address = "127.0.0.1:" + port;
      TaskService.Engine engine =
          (_, task, _, cancelled) -> {
            if (!cancelled.getAsBoolean() && breaks.test(task.getChunk())) {
              channels.abandon(address);
              while (!cancelled.getAsBoolean()) {
                LockSupport.parkNanos(1_000_000);
              }
            }
            return new byte[1];
          };
      try (TaskService worker = new TaskService(engine, 1);
          RpcServer _ = RpcServer.start("127.0.0.1", port, TestIdentity.NODE, List.of(worker));
          Dispatcher dispatcher =
              new Dispatcher(_ -> channels.get(address), HedgePolicyTest.NONE)) {
        Locations locations = new OnOneWorker("upload");
        String id = locations.holders(0).getFirst().worker();
        Runnable ping = () -> dispatcher.pinged(id, Heartbeat.getDefaultInstance());
        ping.run();
        var _ = pings.scheduleWithFixedDelay(ping, 0, 5, TimeUnit.MILLISECONDS);
        test.accept(dispatcher.executor("q", locations));
      }
    }
  }

  private static void withExecutor(Consumer<ClusterExecutor> test) {
    TaskService.Engine engine =
        (_, task, _, _) -> {
          byte[] output = new byte[OUTPUT_BYTES];
          output[0] = (byte) task.getChunk();
          return output;
        };
    long[] costs = new long[TASKS];
    Arrays.fill(costs, 1);
    var document =
        new SimulatedCluster.Document(
            Collections.nCopies(TASKS, List.of(new Locations.Holder("w1", 1))), costs);
    try (TaskService worker = new TaskService(engine, 1);
        RpcServer server = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(worker));
        Channels channels = new Channels(TestIdentity.NODE);
        Dispatcher dispatcher =
            new Dispatcher(_ -> channels.get(server.address()), HedgePolicy.DEFAULT)) {
      Job job = new Job("q", document, System.nanoTime());
      test.accept(new ClusterExecutor(dispatcher, job, ROOM_FOR_OUTPUTS * OUTPUT_BYTES));
    }
  }
}
