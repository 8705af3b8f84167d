package io.spinecut.cluster.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.ClusterExecutor;
import io.spinecut.cluster.scheduler.Dispatcher;
import io.spinecut.cluster.scheduler.HedgePolicy;
import io.spinecut.cluster.scheduler.OnOneWorker;
import io.spinecut.cluster.scheduler.TaskService;
import io.spinecut.cluster.security.TestIdentity;
import io.spinecut.query.model.Superstep;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResultGuardTest {
  private static final int RESULT_BYTES = 100_000;

  @Test
  void stopsTheQueryThatFillsTheHeapAndNoOther() {
    AtomicLong room = new AtomicLong(50L * RESULT_BYTES);
    ResultGuard guard = new ResultGuard(bytes -> room.addAndGet(-bytes) >= 0);
    try (TaskService worker = new TaskService((_, _, _, _) -> new byte[RESULT_BYTES], 1);
        RpcServer server = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(worker));
        Channels channels = new Channels(TestIdentity.NODE);
        Dispatcher dispatcher =
            new Dispatcher(
                _ -> channels.get(server.address()), HedgePolicy.DEFAULT, guard::arrived)) {
      ClusterExecutor small = dispatcher.executor("small", new OnOneWorker("upload"));
      ClusterExecutor large = dispatcher.executor("large", new OnOneWorker("upload"));

      List<byte[]> results =
          guard.watch(
              small,
              () -> {
                small.run(superstep(1));
                assertRefused(guard, large);
                room.set(Long.MAX_VALUE);
                return small.run(superstep(2));
              });

      assertThat(results).hasSize(2);
    }
  }

  @Test
  void blamesAQueryThatFillsTheHeapWithoutTheWorkers() {
    ResultGuard guard = new ResultGuard(_ -> true);
    try (Dispatcher dispatcher =
        new Dispatcher(
            _ -> {
              throw new AssertionError("no task is sent");
            },
            HedgePolicy.DEFAULT,
            guard::arrived)) {
      ClusterExecutor executor = dispatcher.executor("local", new OnOneWorker("upload"));
      Supplier<Boolean> greedy =
          () -> {
            Heap.expect(Runtime.getRuntime().maxMemory());
            return true;
          };
      Supplier<Boolean> bystander =
          () -> {
            throw Heap.full();
          };

      assertThatThrownBy(() -> guard.watch(executor, greedy))
          .isInstanceOfSatisfying(
              SpinecutException.class, error -> assertThat(Heap.isTooLarge(error)).isTrue());
      assertThatThrownBy(() -> guard.watch(executor, bystander))
          .isInstanceOfSatisfying(
              SpinecutException.class, error -> assertThat(Heap.isFull(error)).isTrue());
    }
  }

  private static void assertRefused(ResultGuard guard, ClusterExecutor large) {
    assertThatThrownBy(() -> guard.watch(large, () -> large.run(superstep(200))))
        .isInstanceOfSatisfying(
            SpinecutException.class,
            error -> assertThat(error.code()).isEqualTo("QUERY_OUT_OF_MEMORY"));
  }

  private static Superstep superstep(int tasks) {
    return new Superstep(
        1,
        new byte[0],
        IntStream.range(0, tasks).mapToObj(at -> new Superstep.Task(at, new byte[0])).toList());
  }
}
