package io.spinecut.cluster.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.proto.Deferral;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.cluster.scheduler.proto.TaskResults;
import io.spinecut.cluster.scheduler.proto.TasksGrpc;
import io.spinecut.cluster.security.TestIdentity;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskServiceTest {
  private static final int TASKS = 100;

  private static TaskRequest request(String upload) {
    TaskRequest.Builder request = TaskRequest.newBuilder().setUpload(upload);
    for (int slot = 0; slot < TASKS; slot++) {
      request.addTasksBuilder().setSlot(slot);
    }
    return request.build();
  }

  private static int results(Iterator<TaskResults> batches) {
    int results = 0;
    while (batches.hasNext()) {
      results += batches.next().getResultsCount();
    }
    return results;
  }

  @Test
  void deferredTasksStartLast() {
    Semaphore allowed = new Semaphore(0);
    Semaphore deferred = new Semaphore(0);
    TaskService.Engine engine =
        (_, task, _, _) -> {
          (task.getSlot() % 50 == 10 ? deferred : allowed).acquireUninterruptibly();
          return new byte[0];
        };
    try (TaskService service = new TaskService(engine, 1);
        RpcServer server = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(service));
        Channels channels = new Channels(TestIdentity.NODE)) {
      var stub = TasksGrpc.newBlockingStub(channels.get(server.address()));
      Iterator<TaskResults> batches = stub.run(request("upload"));
      assertThat(batches.next().getResultsCount()).isZero();
      var _ = stub.defer(Deferral.newBuilder().addSlots(10).addSlots(60).build());
      allowed.release(TASKS - 2);
      List<Integer> slots = new ArrayList<>();
      while (slots.size() < TASKS - 2) {
        batches.next().getResultsList().forEach(result -> slots.add(result.getSlot()));
      }
      assertThat(slots).doesNotContain(10, 60);
      deferred.release(2);
      assertThat(results(batches)).isEqualTo(2);
    }
  }

  @Test
  void tasksThatATurnGivesBackRunOnce() {
    TaskQueue<String> queue = new TaskQueue<>(1);
    var _ = queue.add("call", "user", TASKS, 0, 0);
    List<Integer> run = new ArrayList<>();
    int longest = 0;
    for (var turn = queue.next(0); turn != null; turn = queue.next(0)) {
      longest = Math.max(longest, turn.count());
      run.add(turn.task());
      queue.ended(turn, 1, 0);
    }
    assertThat(longest).isGreaterThan(10);
    assertThat(run).isEqualTo(IntStream.range(0, TASKS).boxed().toList());
  }

  @Test
  void aCallThatIsNotReadStopsItsTasksAndHoldsUpNoOther() {
    AtomicInteger unreadTasks = new AtomicInteger();
    TaskService.Engine engine =
        (upload, _, _, _) -> {
          unreadTasks.addAndGet(upload.equals("unread") ? 1 : 0);
          return new byte[Parcels.INLINE_BYTES];
        };
    try (TaskService service = new TaskService(engine, 1);
        RpcServer server = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(service));
        Channels channels = new Channels(TestIdentity.NODE)) {
      var stub = TasksGrpc.newBlockingStub(channels.get(server.address()));
      Iterator<TaskResults> unread = stub.run(request("unread"));
      int first = unread.next().getResultsCount();
      assertThat(results(stub.run(request("read")))).isEqualTo(TASKS);
      assertThat(unreadTasks.get()).isLessThan(TASKS / 2);
      assertThat(first + results(unread)).isEqualTo(TASKS);
    }
  }
}
