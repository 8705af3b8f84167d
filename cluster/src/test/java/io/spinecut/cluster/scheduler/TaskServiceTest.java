package io.spinecut.cluster.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.cluster.scheduler.proto.TaskResults;
import io.spinecut.cluster.scheduler.proto.TasksGrpc;
import io.spinecut.cluster.security.TestIdentity;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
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
  void aCallThatIsNotReadStopsItsTasksAndHoldsUpNoOther() {
    AtomicInteger unreadTasks = new AtomicInteger();
    TaskService.Engine engine =
        (upload, _, _, _) -> {
          unreadTasks.addAndGet(upload.equals("unread") ? 1 : 0);
          return new byte[1 << 20];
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
