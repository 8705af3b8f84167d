package io.spinecut.cluster.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Channel;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.proto.Deferral;
import io.spinecut.cluster.scheduler.proto.Order;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.cluster.scheduler.proto.TaskResults;
import io.spinecut.cluster.scheduler.proto.TasksGrpc;
import io.spinecut.cluster.security.TestIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TaskServiceTest {
  private static final int TASKS = 100;

  /** A coordinator's stream with one call on it, which is read only when asked. */
  private record Caller(BlockingClientCall<Order, TaskResults> stream) {
    static Caller of(Channel worker, String upload) throws StatusException, InterruptedException {
      return of(worker, upload, false);
    }

    static Caller of(Channel worker, String upload, boolean background)
        throws StatusException, InterruptedException {
      return of(worker, TaskRequest.newBuilder().setUpload(upload).setBackground(background));
    }

    static Caller of(Channel worker, TaskRequest.Builder request)
        throws StatusException, InterruptedException {
      for (int slot = 0; slot < TASKS; slot++) {
        request.addTasksBuilder().setSlot(slot);
      }
      Caller caller = new Caller(TasksGrpc.newBlockingV2Stub(worker).serve());
      caller.stream.write(Order.newBuilder().setRequest(request).build());
      return caller;
    }

    /** Returns once the worker has the deferral. No task may end meanwhile. */
    void defer(Integer... slots) throws StatusException, InterruptedException {
      var deferral = Deferral.newBuilder();
      deferral.getTasksBuilder().addAllSlots(List.of(slots));
      stream.write(Order.newBuilder().setDeferral(deferral).build());
      // Orders are taken in turn, so an answer to the next shows that it has come.
      var large = TaskRequest.Rest.newBuilder().setSharedBytes(1);
      var request = TaskRequest.newBuilder().setNumber(1).setRest(large);
      stream.write(Order.newBuilder().setRequest(request).build());
      while (!next().getWantsRest()) {
        Thread.onSpinWait();
      }
      stream.write(Order.newBuilder().setCancelled(1).build());
      // The cancelled call's last batch could otherwise be taken for that of the first.
      while (!next().getLast()) {
        Thread.onSpinWait();
      }
    }

    TaskResults next() throws StatusException, InterruptedException {
      return stream.read();
    }

    int results() throws StatusException, InterruptedException {
      TaskResults batch = next();
      return batch.getResultsCount() + (batch.getLast() ? 0 : results());
    }
  }

  @Test
  void deferredTasksStartLast() throws Exception {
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
      Caller batches = Caller.of(channels.get(server.address()), "upload");
      assertThat(batches.next().getResultsCount()).isZero();
      batches.defer(10, 60);
      allowed.release(TASKS - 2);
      List<Integer> slots = new ArrayList<>();
      while (slots.size() < TASKS - 2) {
        batches.next().getResultsList().forEach(result -> slots.add(result.getSlot()));
      }
      assertThat(slots).doesNotContain(10, 60);
      deferred.release(2);
      assertThat(batches.results()).isEqualTo(2);
    }
  }

  @Test
  void aTaskThatIsDeferredWhileItRunsIsMergedWithNoOther() throws Exception {
    CompletableFuture<Boolean> running = new CompletableFuture<>();
    CompletableFuture<Boolean> deferred = new CompletableFuture<>();
    TaskService.Engine engine =
        (_, _, _, _) -> {
          running.complete(true);
          var _ = deferred.join();
          return new byte[Merger.SMALLEST_OUTPUT_BYTES];
        };
    Merger merger = (_, outputs) -> outputs.getFirst();
    try (TaskService service = new TaskService(engine, merger, () -> {}, 1, new RightOfWay());
        RpcServer server = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(service));
        Channels channels = new Channels(TestIdentity.NODE)) {
      Caller caller =
          Caller.of(channels.get(server.address()), TaskRequest.newBuilder().setMergeable(true));
      var _ = running.join();
      caller.defer(0);
      deferred.complete(true);
      List<TaskResults.Result> results = new ArrayList<>();
      while (results.size() < TASKS) {
        results.addAll(caller.next().getResultsList());
      }
      assertThat(results.stream().filter(result -> result.getSlot() == 0))
          .singleElement()
          .matches(result -> !result.getOutput().isEmpty() && result.getMergedSlotsCount() == 0);
    }
  }

  /** The first task of "long" computes until the query has seen it pause, and holds a lock. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLongTaskPausesForAQueryAndGoesOnIfThatNeedsItsLock(boolean background) throws Exception {
    CompletableFuture<Thread> computing = new CompletableFuture<>();
    AtomicBoolean hasPaused = new AtomicBoolean();
    ReentrantLock needed = new ReentrantLock();
    TaskService.Engine engine =
        (upload, _, _, cancelled) -> {
          while (upload.equals("query") && !hasPaused.get() && !cancelled.getAsBoolean()) {
            hasPaused.set(LockSupport.getBlocker(computing.join()) instanceof Condition);
          }
          needed.lock();
          try {
            computing.complete(Thread.currentThread());
            while (!cancelled.getAsBoolean() && !needed.hasQueuedThreads() && !hasPaused.get()) {
              Thread.onSpinWait();
            }
          } finally {
            needed.unlock();
          }
          return new byte[0];
        };
    try (TaskService service = new TaskService(engine, 1);
        RpcServer server = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(service));
        Channels channels = new Channels(TestIdentity.NODE)) {
      Caller slow = Caller.of(channels.get(server.address()), "long", background);
      var _ = computing.join();

      assertThat(Caller.of(channels.get(server.address()), "query").results()).isEqualTo(TASKS);
      assertThat(slow.results()).isEqualTo(TASKS);
      assertThat(hasPaused).isTrue();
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
  void aCoordinatorThatIsNotReadingStopsItsTasksAndHoldsUpNoOther() throws Exception {
    AtomicInteger unreadTasks = new AtomicInteger();
    TaskService.Engine engine =
        (upload, _, _, _) -> {
          unreadTasks.addAndGet(upload.equals("unread") ? 1 : 0);
          return new byte[Parcels.INLINE_BYTES];
        };
    try (TaskService service = new TaskService(engine, 1);
        RpcServer server = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(service));
        Channels channels = new Channels(TestIdentity.NODE)) {
      Caller unread = Caller.of(channels.get(server.address()), "unread");
      int first = unread.next().getResultsCount();
      assertThat(Caller.of(channels.get(server.address()), "read").results()).isEqualTo(TASKS);
      assertThat(unreadTasks.get()).isLessThan(TASKS / 2);
      assertThat(first + unread.results()).isEqualTo(TASKS);
    }
  }
}
