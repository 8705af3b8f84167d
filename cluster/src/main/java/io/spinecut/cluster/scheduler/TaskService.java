package io.spinecut.cluster.scheduler;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.proto.Deferral;
import io.spinecut.cluster.scheduler.proto.Deferred;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.cluster.scheduler.proto.TaskResults;
import io.spinecut.cluster.scheduler.proto.TasksGrpc;
import io.spinecut.query.TaskRunner;
import io.spinecut.tree.SpinecutException;
import io.spinecut.tree.SpinecutException.Kind;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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

  private static final int BATCH_BYTES = 1 << 20;

  /** A call starts no more tasks while this much of its results waits for the coordinator. */
  private static final int UNSENT_BYTES = 2 * BATCH_BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(TaskService.class);

  private final Engine engine;
  private final Merger merger;
  private final RightOfWay rightOfWay;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition hasWork = lock.newCondition();
  private final Condition hasCalls = lock.newCondition();
  private final TaskQueue<Served> queue;
  private final Set<Served> calls = new LinkedHashSet<>();
  private boolean closed;

  /** For a worker with no background work. */
  public TaskService(Engine engine, int threads) {
    this(engine, new TaskRunner()::merge, threads, new RightOfWay());
  }

  public TaskService(Engine engine, Merger merger, int threads, RightOfWay rightOfWay) {
    this.merger = merger;
    this.rightOfWay = rightOfWay;
    this.engine = engine;
    this.queue = new TaskQueue<>(threads);
    for (int i = 0; i <= threads; i++) {
      Thread.ofPlatform().daemon().name("task-" + i).start(this::work);
    }
    Thread.ofPlatform().daemon().name("task-batches").start(this::sendBatches);
  }

  @Override
  public void run(TaskRequest request, StreamObserver<TaskResults> observer) {
    if (request.getTasksCount() == 0) {
      observer.onCompleted();
      return;
    }
    Served call = new Served(request, (ServerCallStreamObserver<TaskResults>) observer);
    call.observer.setOnCancelHandler(() -> forget(call));
    call.observer.setOnReadyThreshold(UNSENT_BYTES);
    call.observer.setOnReadyHandler(call::followFlowControl);
    lock.lock();
    try {
      call.entry =
          queue.add(call, request.getTasksCount(), System.nanoTime() - request.getAgeNanos());
      calls.add(call);
      hasWork.signal();
      hasCalls.signal();
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void defer(Deferral deferral, StreamObserver<Deferred> observer) {
    Set<Integer> slots = Set.copyOf(deferral.getSlotsList());
    List<Served> named;
    lock.lock();
    try {
      named = calls.stream().filter(call -> call.isNamedBy(deferral)).toList();
      named.forEach(call -> call.defer(slots));
    } finally {
      lock.unlock();
    }
    named.forEach(Served::sendResults);
    observer.onNext(Deferred.getDefaultInstance());
    observer.onCompleted();
  }

  private void forget(Served call) {
    call.over = true;
    lock.lock();
    try {
      calls.remove(call);
      if (call.entry != null) {
        queue.remove(call.entry);
      }
    } finally {
      lock.unlock();
    }
  }

  private void work() {
    for (var turn = take(null); turn != null; turn = take(turn)) {
      Served call = turn.entry().call;
      call.runningTasks.incrementAndGet();
      TaskResults.Result result = execute(call, call.request.getTasks(turn.task()));
      call.runningTasks.decrementAndGet();
      if (call.add(result, turn.entry().isUrgent())) {
        forget(call);
      }
    }
  }

  /** Ends the previous turn and waits for the next; null once the service is closed. */
  private TaskQueue.@Nullable Turn<Served> take(TaskQueue.@Nullable Turn<Served> previous) {
    lock.lock();
    try {
      if (previous != null) {
        queue.ended(previous, System.nanoTime());
      }
      while (!closed) {
        TaskQueue.Turn<Served> turn = queue.next(System.nanoTime());
        rightOfWay.setBusy(queue.isFull());
        if (turn != null) {
          if (queue.hasWaiting()) {
            hasWork.signal();
          }
          return turn;
        }
        hasWork.awaitUninterruptibly();
      }
      return null;
    } finally {
      lock.unlock();
    }
  }

  private TaskResults.Result execute(Served call, TaskRequest.Task task) {
    TaskResults.Result.Builder result = TaskResults.Result.newBuilder().setSlot(task.getSlot());
    long start = System.nanoTime();
    try {
      byte[] output = engine.run(call.request.getUpload(), task, call.shared, () -> call.over);
      result.setOutput(UnsafeByteOperations.unsafeWrap(output));
    } catch (OutOfMemoryError e) {
      result.setFailure(
          Failures.encode(
              new SpinecutException(Kind.OVERLOADED, "WORKER_OUT_OF_MEMORY", e.toString())));
    } catch (RuntimeException | Error e) {
      SpinecutException error = RpcErrors.fromStatus(e);
      if (error.kind() == Kind.INTERNAL || error.kind() == Kind.CORRUPT) {
        LOG.atWarn()
            .addKeyValue("query", call.request.getQueryId())
            .addKeyValue("upload", call.request.getUpload())
            .addKeyValue("chunk", task.getChunk())
            .setCause(e)
            .log("a task failed");
      }
      result.setFailure(Failures.encode(error));
    }
    return result.setNanos(System.nanoTime() - start).build();
  }

  private void sendBatches() {
    while (true) {
      List<Served> unfinished;
      lock.lock();
      try {
        while (calls.isEmpty() && !closed) {
          hasCalls.awaitUninterruptibly();
        }
        if (closed) {
          return;
        }
        unfinished = List.copyOf(calls);
        if (queue.hasWaiting()) {
          // Running tasks may have become long enough to let the extra thread in.
          hasWork.signal();
        }
      } finally {
        lock.unlock();
      }
      long wait = BATCH_NANOS;
      Map<Long, Long> paceBySender = new HashMap<>();
      for (Served call : unfinished) {
        wait = Math.min(wait, call.sendIfDue(paceBySender));
      }
      LockSupport.parkNanos(Math.max(wait, BATCH_NANOS / 4));
    }
  }

  @Override
  public void close() {
    lock.lock();
    try {
      closed = true;
      rightOfWay.setBusy(false);
      calls.forEach(call -> call.over = true);
      hasWork.signalAll();
      hasCalls.signalAll();
    } finally {
      lock.unlock();
    }
  }

  private final class Served {
    final TaskRequest request;
    final byte[] shared;
    final ServerCallStreamObserver<TaskResults> observer;
    TaskQueue.@Nullable Entry<Served> entry;
    final AtomicInteger runningTasks = new AtomicInteger();
    volatile boolean over;

    private final TaskResults.Builder batch = TaskResults.newBuilder();
    private long batchBytes;
    private long sentNanos = System.nanoTime();
    private int ended;

    Served(TaskRequest request, ServerCallStreamObserver<TaskResults> observer) {
      this.request = request;
      this.shared = request.getShared().toByteArray();
      this.observer = observer;
    }

    boolean isNamedBy(Deferral deferral) {
      return request.getSender() == deferral.getSender()
          && request.getQueryId().equals(deferral.getQueryId());
    }

    /** The caller holds the service's lock. */
    void defer(Set<Integer> slots) {
      for (int task = 0; entry != null && task < request.getTasksCount(); task++) {
        if (slots.contains(request.getTasks(task).getSlot())) {
          entry.defer(task);
        }
      }
    }

    synchronized void sendResults() {
      if (!over && batch.getResultsCount() > 0) {
        send(false);
      }
    }

    /** Returns whether the call is over. */
    synchronized boolean add(TaskResults.Result result, boolean urgent) {
      if (!over) {
        batch.addResults(result);
        batchBytes += result.getOutput().size();
        boolean last = ++ended == request.getTasksCount();
        if (last || urgent || result.hasFailure() || batchBytes >= BATCH_BYTES) {
          send(last);
        }
      }
      return over;
    }

    /**
     * Returns the time until the next batch is due.
     *
     * @param paceBySender how often each coordinator hears from the calls before this one
     */
    synchronized long sendIfDue(Map<Long, Long> paceBySender) {
      if (over || !observer.isReady()) {
        return BATCH_NANOS;
      }
      long interval = Math.max(BATCH_NANOS, request.getBatchNanos());
      long sender = request.getSender();
      boolean inLine = batch.getResultsCount() == 0 && runningTasks.get() == 0;
      if (sender == 0 || paceBySender.getOrDefault(sender, Long.MAX_VALUE) > interval) {
        paceBySender.put(sender, interval);
        interval = inLine ? Math.max(interval, VOUCHING_BATCH_NANOS) : interval;
      } else if (inLine) {
        // They all fall due at the same moment, and so share a write.
        interval = WAITING_BATCH_NANOS - Math.floorMod(sentNanos, WAITING_BATCH_NANOS);
      }
      if (System.nanoTime() - sentNanos >= interval) {
        send(false);
      }
      return sentNanos + interval - System.nanoTime();
    }

    void followFlowControl() {
      lock.lock();
      try {
        if (entry != null) {
          entry.held = !observer.isReady();
          hasWork.signal();
        }
      } finally {
        lock.unlock();
      }
    }

    private void describeLoad() {
      lock.lock();
      try {
        if (entry != null) {
          batch.setBusy(queue.isBusyBeside(entry));
          batch.setStalledNanos(queue.stalledNanos(entry, System.nanoTime()));
        }
      } finally {
        lock.unlock();
      }
    }

    private void send(boolean last) {
      try {
        if (request.getMergeable()) {
          merger.mergeBatch(shared, batch);
        }
        describeLoad();
        observer.onNext(batch.build());
        if (last) {
          over = true;
          observer.onCompleted();
        } else if (!observer.isReady()) {
          followFlowControl();
        }
      } catch (RuntimeException | OutOfMemoryError e) {
        // The call falls silent, and the coordinator turns to other copies.
        over = true;
        LOG.atWarn().addKeyValue("query", request.getQueryId()).setCause(e).log("a reply failed");
      }
      batch.clear();
      batchBytes = 0;
      sentNanos = System.nanoTime();
    }
  }
}
