package io.spinecut.cluster.scheduler;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.proto.Heartbeat;
import io.spinecut.cluster.scheduler.proto.PracticeGrpc;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.cluster.security.TestIdentity;
import io.spinecut.query.model.Superstep;
import io.spinecut.tree.error.SpinecutException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PracticeTest {
  private final Set<String> practised = new LinkedHashSet<>();

  private final Practice practice =
      new Practice((_, task, shared, _) -> {
        String plan = new String(shared, UTF_8);
        practised.add(plan + task.getInput().toStringUtf8());
        if (plan.equals("gone")) {
          throw SpinecutException.unavailable("NO_COPY", "the worker has no copy");
        }
        return new byte[0];
      });

  @Test
  @Timeout(60)
  void aWarmingWorkerPractisesOnItsOwnChunksWhatEndedWellElsewhere() throws InterruptedException {
    TaskService.Engine engine =
        (_, _, shared, _) -> {
          if (new String(shared, UTF_8).equals("bad")) {
            throw new SpinecutException(SpinecutException.Kind.INVALID, "BAD", "a bad query");
          }
          return new byte[1];
        };
    var warm = new Locations.Holder("warm", 1);
    var document =
        new SimulatedCluster.Document(
            List.of(List.of(warm), List.of(new Locations.Holder("new", 1), warm)),
            new long[] {1, 1});
    try (TaskService tasks = new TaskService(engine, 1);
        RpcServer old = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(tasks));
        RpcServer fresh = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(practice));
        Channels channels = new Channels(TestIdentity.NODE);
        Dispatcher dispatcher =
            new Dispatcher(
                id -> channels.get((id.equals("new") ? fresh : old).address()),
                HedgePolicyTest.NONE)) {
      dispatcher.pinged("new", Heartbeat.newBuilder().setWarming(true).build());
      assertThatThrownBy(() -> dispatcher.executor("q1", document).run(superstep("bad")))
          .hasMessage("a bad query");
      while (practised.isEmpty()) {
        assertThat(dispatcher.executor("q2", document).run(superstep("good"))).hasSize(2);
        Thread.sleep(10);
        practice.runRound(() -> true);
      }
    }
    assertThat(practised).containsExactly("good1");
  }

  @Test
  void itKeepsTheNewestTasksPassesOverThoseThatFailAndTakesNoneAfterItsEnd() {
    List<String> plans = IntStream.range(1, Practice.MOST_TASKS).mapToObj(i -> "p" + i).toList();
    try (RpcServer server = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(practice));
        Channels channels = new Channels(TestIdentity.NODE)) {
      var stub = PracticeGrpc.newBlockingStub(channels.get(server.address()));
      offer(stub, "oldest");
      offer(stub, "gone");
      plans.forEach(plan -> offer(stub, plan));
      practice.runRound(() -> true);
      assertThat(practised).startsWith("gone").containsAll(plans).hasSize(Practice.MOST_TASKS);

      practised.clear();
      practice.end();
      offer(stub, "late");
      practice.runRound(() -> true);
      assertThat(practised).isEmpty();
    }
  }

  private static void offer(PracticeGrpc.PracticeBlockingStub stub, String plan) {
    var _ =
        stub.offer(
            TaskRequest.newBuilder()
                .setShared(ByteString.copyFromUtf8(plan))
                .addTasks(TaskRequest.Task.getDefaultInstance())
                .build());
  }

  private static Superstep superstep(String plan) {
    return new Superstep(
        1,
        plan.getBytes(UTF_8),
        List.of(
            new Superstep.Task(0, "0".getBytes(UTF_8)),
            new Superstep.Task(1, "1".getBytes(UTF_8))));
  }
}
