package io.spinecut.cluster.scheduler;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.rpc.Replies;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.proto.CallName;
import io.spinecut.cluster.scheduler.proto.Order;
import io.spinecut.cluster.scheduler.proto.Part;
import io.spinecut.cluster.scheduler.proto.Supplied;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.cluster.scheduler.proto.TaskResults;
import io.spinecut.cluster.scheduler.proto.TasksGrpc;
import io.spinecut.query.TaskRunner;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import io.spinecut.tree.memory.MemoryUse;
import io.spinecut.tree.memory.Room;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** A worker's end of a call: runs its tasks on a fixed pool and streams the results in batches. */
public final class TaskService extends TasksGrpc.TasksImplBase
    implements RpcServer.NonBlocking, AutoCloseable {
  /**
   * Runs one task on this worker's copy of a chunk. A task should ask {@code cancelled} at least
   * once a millisecond, since that is also where it pauses for more urgent ones.
   */
  public interface Engine {
    byte[] run(String upload, TaskRequest.Task task, byte[] shared, BooleanSupplier cancelled);

    /** Takes note of all the tasks of a call, before any runs. It must not block. */
    default Call begin(
        String upload, List<TaskRequest.Task> tasks, byte[] shared, BooleanSupplier cancelled) {
      return task -> run(upload, tasks.get(task), shared, cancelled);
    }
  }

  /** Runs the tasks of one call, each given by its place in the list. */
  public interface Call {
    byte[] run(int task);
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

  /** Made beforehand, since a crashing JVM has no time to load classes. */
  private static final TaskResults CRASHED =
      TaskResults.newBuilder()
          .setLast(true)
          .setRefusal(
              Failures.encode(
                  SpinecutException.unavailable(
                      Failures.WORKER_CRASHED, "its process has crashed")))
          .build();

  private final Engine engine;
  private final Merger merger;
  private final Runnable dropCaches;
  private final TaskPool pool;
  private final TaskPool backgroundPool;
  private final Room largeRequests = MemoryUse.LARGE_REQUESTS.room();
  private final Set<Session> sessions = ConcurrentHashMap.newKeySet();
  private final AtomicLong calls = new AtomicLong();
  private final Thread batches;
  private volatile boolean batchesAreIdle;
  private volatile boolean closed;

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
    this.pool = new TaskPool(threads, rightOfWay, false);
    this.backgroundPool = new TaskPool(threads, rightOfWay, true);
    this.batches = Thread.ofPlatform().daemon().name("task-batches").unstarted(this::sendBatches);
    batches.start();
  }

  @Override
  public StreamObserver<Order> serve(StreamObserver<TaskResults> replies) {
    var session = new Session((ServerCallStreamObserver<TaskResults>) replies, this::accept);
    sessions.add(session);
    var _ = session.over.thenRun(() -> sessions.remove(session));
    return session;
  }

  /** How many it has been sent. */
  public long calls() {
    return calls.get();
  }

  private void accept(Session session, TaskRequest request) {
    calls.incrementAndGet();
    long sinceNanos = System.nanoTime() - request.getAgeNanos();
    var call =
        new ServedCall(
            request, session, engine, merger, request.getBackground() ? backgroundPool : pool);
    session.add(call);
    if (batchesAreIdle) {
      LockSupport.unpark(batches);
    }
    if (request.hasRest() || request.getWatched()) {
      Thread preparing = Thread.ofVirtual().name("request").start(() -> prepare(call, sinceNanos));
      var _ = call.over.thenRun(preparing::interrupt);
    } else if (Heap.admits(2L * request.getShared().size())) {
      call.enqueue(request.getShared().toByteArray(), request.getTasksList(), sinceNanos);
    } else {
      call.refuse(Heap.full());
    }
  }

  /** Does what may have to wait. A large request keeps its place until the call is over. */
  private void prepare(ServedCall call, long sinceNanos) {
    TaskRequest request = call.request;
    try {
      if (!request.hasRest()) {
        call.send(List.of());
        Thread.sleep(WATCHING_DELAY);
        call.enqueue(request.getShared().toByteArray(), request.getTasksList(), sinceNanos);
        return;
      }
      Room.Place held = largeRequests.enter(LargeRequest.bytes(request.getRest()));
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

  /** This process is ending, and a running task may be why. Other copies are to guard those. */
  public void blameRunningTasks() {
    for (Session session : sessions) {
      for (ServedCall call : session.calls()) {
        call.refuseIfRunning(CRASHED);
      }
    }
  }

  private ServedCall named(CallName name) {
    return sessions.stream()
        .flatMap(session -> session.call(name.getNumber()).stream())
        .filter(call -> call.request.getSender() == name.getSender())
        .findFirst()
        .orElseThrow(TaskService::unknownCall);
  }

  static SpinecutException unknownCall() {
    return SpinecutException.unavailable("CALL_ENDED", "the call ended early");
  }

  private void sendBatches() {
    while (!closed) {
      pool.tick();
      backgroundPool.tick();
      long wait = BATCH_NANOS;
      for (Session session : sessions) {
        wait = Math.min(wait, session.sendDueBatches());
      }
      batchesAreIdle = true;
      if (sessions.stream().allMatch(session -> session.calls().isEmpty())) {
        LockSupport.park();
      }
      batchesAreIdle = false;
      LockSupport.parkNanos(Math.max(wait, BATCH_NANOS / 4));
    }
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(batches);
    sessions.forEach(Session::end);
    pool.close();
    backgroundPool.close();
  }
}
