package io.spinecut.cluster.scheduler;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.rpc.Replies;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.proto.CallName;
import io.spinecut.cluster.scheduler.proto.Deferral;
import io.spinecut.cluster.scheduler.proto.Deferred;
import io.spinecut.cluster.scheduler.proto.Part;
import io.spinecut.cluster.scheduler.proto.Supplied;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.cluster.scheduler.proto.TaskResults;
import io.spinecut.cluster.scheduler.proto.TasksGrpc;
import io.spinecut.query.TaskRunner;
import io.spinecut.tree.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/** A worker's end of a call: runs its tasks on a fixed pool and streams the results in batches. */
public final class TaskService extends TasksGrpc.TasksImplBase
    implements RpcServer.NonBlocking, AutoCloseable {
  /** Runs one task on this worker's copy of a chunk. */
  public interface Engine {
    byte[] run(String upload, TaskRequest.Task task, byte[] shared, BooleanSupplier cancelled);
  }

  /**
   * How often an unfinished call sends a batch, at most, which also shows that the worker is alive.
   */
  public static final long BATCH_NANOS = 20_000_000;

  /** The same for a call that only waits in line. */
  static final long VOUCHING_BATCH_NANOS = 3 * BATCH_NANOS;

  /** The same while another call shows its coordinator that the worker is alive. */
  static final long WAITING_BATCH_NANOS = 1_000_000_000;

  /** Time for a watched call's first batch to leave the process. */
  private static final Duration WATCHING_DELAY = Duration.ofMillis(2);

  private final Engine engine;
  private final Merger merger;
  private final Runnable dropCaches;
  private final TaskPool pool;
  private final Allowance largeRequests = new Allowance(16);
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition hasCalls = lock.newCondition();
  private final Set<ServedCall> calls = new LinkedHashSet<>();
  private boolean closed;

  /** For a worker with no background work. */
  public TaskService(Engine engine, int threads) {
    this(engine, new TaskRunner()::merge, () -> {}, threads, new RightOfWay());
  }

  /** {@code dropCaches} makes room for a large request. */
  public TaskService(
      Engine engine, Merger merger, Runnable dropCaches, int threads, RightOfWay rightOfWay) {
    this.engine = engine;
    this.merger = merger;
    this.dropCaches = dropCaches;
    this.pool = new TaskPool(threads, rightOfWay);
    Thread.ofPlatform().daemon().name("task-batches").start(this::sendBatches);
  }

  @Override
  public void run(TaskRequest request, StreamObserver<TaskResults> observer) {
    if (request.getTasksCount() == 0 && !request.hasRest()) {
      observer.onCompleted();
      return;
    }
    long sinceNanos = System.nanoTime() - request.getAgeNanos();
    var call =
        new ServedCall(
            request, (ServerCallStreamObserver<TaskResults>) observer, engine, merger, pool);
    changeCalls(() -> calls.add(call));
    var _ = call.over.thenRun(() -> changeCalls(() -> calls.remove(call)));
    if (request.hasRest() || request.getWatched()) {
      Thread preparing = Thread.ofVirtual().name("request").start(() -> prepare(call, sinceNanos));
      var _ = call.over.thenRun(preparing::interrupt);
    } else if (Heap.admits(2L * request.getShared().size())) {
      call.enqueue(request.getShared().toByteArray(), request.getTasksList(), sinceNanos);
    } else {
      call.refuse(Heap.full());
    }
  }

  /** Does what may have to wait. A large request keeps its allowance until the call is over. */
  private void prepare(ServedCall call, long sinceNanos) {
    TaskRequest request = call.request;
    try {
      if (!request.hasRest()) {
        call.send(List.of());
        Thread.sleep(WATCHING_DELAY);
        call.enqueue(request.getShared().toByteArray(), request.getTasksList(), sinceNanos);
        return;
      }
      Allowance.Held held = largeRequests.take(LargeRequest.bytes(request.getRest()));
      var _ = call.over.thenRun(held::close);
      LargeRequest rest = LargeRequest.reserve(request.getRest(), dropCaches);
      call.arriving = rest;
      call.askForRest();
      call.enqueue(rest.shared, rest.awaitTasks(), sinceNanos);
    } catch (InterruptedException callIsOver) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException e) {
      call.refuse(RpcErrors.fromStatus(e));
    }
  }

  @Override
  public void defer(Deferral deferral, StreamObserver<Deferred> observer) {
    Set<Integer> slots = Set.copyOf(deferral.getSlotsList());
    for (ServedCall call : unfinished()) {
      if (call.request.getSender() == deferral.getSender()
          && call.request.getQueryId().equals(deferral.getQueryId())) {
        call.defer(slots);
      }
    }
    observer.onNext(Deferred.getDefaultInstance());
    observer.onCompleted();
  }

  @Override
  public void supply(Part part, StreamObserver<Supplied> observer) {
    Replies.unary(
        observer,
        () -> {
          Objects.requireNonNull(named(part.getCall()).arriving).add(part);
          return Supplied.getDefaultInstance();
        });
  }

  @Override
  public void fetch(Part wanted, StreamObserver<Part> observer) {
    Replies.unary(
        observer, () -> named(wanted.getCall()).fetch(wanted.getSlot(), (int) wanted.getOffset()));
  }

  private ServedCall named(CallName name) {
    return unfinished().stream()
        .filter(call -> call.request.getSender() == name.getSender())
        .filter(call -> call.request.getNumber() == name.getNumber())
        .findFirst()
        .orElseThrow(TaskService::unknownCall);
  }

  static SpinecutException unknownCall() {
    return SpinecutException.unavailable("CALL_ENDED", "the call ended early");
  }

  private void changeCalls(Runnable change) {
    lock.lock();
    try {
      change.run();
      hasCalls.signal();
    } finally {
      lock.unlock();
    }
  }

  private List<ServedCall> unfinished() {
    lock.lock();
    try {
      return List.copyOf(calls);
    } finally {
      lock.unlock();
    }
  }

  /** False once the service is closed. */
  private boolean awaitCalls() {
    lock.lock();
    try {
      while (calls.isEmpty() && !closed) {
        hasCalls.awaitUninterruptibly();
      }
      return !closed;
    } finally {
      lock.unlock();
    }
  }

  private void sendBatches() {
    long wait = BATCH_NANOS;
    while (awaitCalls()) {
      // No batch of a new call is due yet, and most calls end before one is.
      LockSupport.parkNanos(wait);
      // Running tasks may have become long enough to let the extra thread in.
      pool.with(_ -> {});
      wait = BATCH_NANOS;
      Map<Long, Long> paceBySender = new HashMap<>();
      for (ServedCall call : unfinished()) {
        wait = Math.min(wait, call.sendIfDue(paceBySender));
      }
      wait = Math.max(wait, BATCH_NANOS / 4);
    }
  }

  @Override
  public void close() {
    changeCalls(() -> closed = true);
    unfinished().forEach(ServedCall::end);
    pool.close();
  }
}
