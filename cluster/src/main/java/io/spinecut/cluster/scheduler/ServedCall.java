package io.spinecut.cluster.scheduler;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.scheduler.proto.Part;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.cluster.scheduler.proto.TaskResults;
import io.spinecut.cluster.scheduler.proto.TaskResults.Result;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.error.SpinecutException.Kind;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One call on a worker: its tasks, and their results on the way back. Only the pool's threads merge
 * results, and they hold no lock meanwhile.
 */
final class ServedCall {
  /** Results wait for more to merge with until they come to this. */
  private static final int MERGED_BYTES = 1 << 20;

  /** The call starts no more tasks while its parcels come to this. */
  private static final int UNFETCHED_BYTES = 2 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(ServedCall.class);

  final TaskRequest request;

  /** Completes when nothing more will be sent. */
  final CompletableFuture<Boolean> over = new CompletableFuture<>();

  final TimingLog.CallTimes times;

  volatile @Nullable LargeRequest arriving;

  private final Session session;
  private final TaskService.Engine engine;
  private final Merger merger;
  private final TaskPool pool;
  private final AtomicInteger runningTasks = new AtomicInteger();

  /** The tasks that other workers have too. */
  private final Set<Integer> deferredSlots = ConcurrentHashMap.newKeySet();

  // Written and read under the pool's lock, or by the threads that it has given a task.
  private byte[] shared = {};
  private List<TaskRequest.Task> tasks = List.of();
  private TaskService.@Nullable Call begun;
  private TaskQueue.@Nullable Entry<ServedCall> entry;

  private final Map<Integer, ByteString> parcels = new HashMap<>();
  private List<Result> ended = new ArrayList<>();
  private long endedBytes;
  private long parcelBytes;
  private boolean mergeIsDue;
  private int unended = -1;
  private int unsent = -1;
  private boolean held;
  private long sentNanos = System.nanoTime();

  ServedCall(
      TaskRequest request,
      Session session,
      TaskService.Engine engine,
      Merger merger,
      TaskPool pool) {
    this.request = request;
    this.times = new TimingLog.CallTimes(request.getQueryId());
    this.session = session;
    this.engine = engine;
    this.merger = merger;
    this.pool = pool;
  }

  /** Puts the tasks in line. {@code sinceNanos} is when their query began. */
  synchronized void enqueue(byte[] sharedBytes, List<TaskRequest.Task> all, long sinceNanos) {
    times.begin(sharedBytes);
    held = !session.isReady();
    unended = all.size();
    unsent = all.size();
    TaskService.Call call = engine.begin(request.getUpload(), all, sharedBytes, this::poll);
    pool.with(queue -> {
      if (!over.isDone()) {
        shared = sharedBytes;
        tasks = all;
        begun = call;
        entry = queue.add(this, request.getUser(), all.size(), sinceNanos, System.nanoTime());
        entry.held = held;
        entry.earlierNanos = request.getEarlierNanos();
      }
    });
  }

  /** Returns whether the call is over. */
  private boolean poll() {
    if (!over.isDone()) {
      TaskPool.yieldIfAsked();
    }
    return over.isDone();
  }

  void end() {
    if (over.complete(true)) {
      times.release();
      session.remove(this);
      pool.with(queue -> {
        if (entry != null) {
          queue.remove(entry);
        }
      });
    }
  }

  /** Behind a full link, a run of cancelled calls would otherwise look like silence. */
  synchronized void cancel() {
    write(TaskResults.newBuilder().setLast(true));
  }

  synchronized void refuse(SpinecutException error) {
    write(TaskResults.newBuilder().setLast(true).setRefusal(Failures.encode(error)));
  }

  void refuseIfRunning(TaskResults refusal) {
    if (runningTasks.get() > 0) {
      synchronized (this) {
        write(refusal.toBuilder());
      }
    }
  }

  void hurry() {
    pool.with(_ -> {
      if (entry != null) {
        entry.hurried = true;
      }
    });
  }

  void defer(Set<Integer> slots) {
    deferredSlots.addAll(slots);
    pool.with(_ -> {
      for (int task = 0; entry != null && task < tasks.size(); task++) {
        if (slots.contains(tasks.get(task).getSlot())) {
          entry.defer(task);
        }
      }
    });
    synchronized (this) {
      if (request.getMergeable()
          && runningTasks.get() > 0
          && ended.stream().noneMatch(this::isDeferred)) {
        mergeIsDue = true;
      } else if (!ended.isEmpty()) {
        send(takeEnded());
      }
    }
  }

  private boolean isDeferred(Result result) {
    return deferredSlots.contains(result.getSlot());
  }

  /** A deferred task may lose to its helper, and would spoil all that it was merged with. */
  private List<Result> merge(List<Result> results) {
    Map<Boolean, List<Result>> byDeferral =
        results.stream().collect(Collectors.partitioningBy(this::isDeferred));
    List<Result> all =
        new ArrayList<>(merger.mergeBatch(shared, byDeferral.getOrDefault(false, List.of())));
    all.addAll(byDeferral.getOrDefault(true, List.of()));
    return all;
  }

  /** Runs a turn on a thread of the pool, and returns how many of its tasks it got to. */
  int run(TaskQueue.Turn<ServedCall> turn, TimingLog.ThreadClock clock) {
    runningTasks.incrementAndGet();
    times.hold();
    clock.start();
    List<Result> results = new ArrayList<>(turn.count());
    long nanos = 0;
    var _ = poll();
    long before = pool.ownNanos(turn);
    do {
      results.add(execute(turn.task() + results.size()));
      nanos += results.getLast().getNanos();
    } while (results.size() < turn.count() && nanos < 2 * TaskQueue.TURN_NANOS);
    double own = (double) (pool.ownNanos(turn) - before) / Math.max(1, nanos);
    if (own < 1) {
      results.replaceAll(it -> it.toBuilder().setNanos((long) (own * it.getNanos())).build());
    }
    List<Result> due = add(results, turn.entry().isUrgent());
    if (!due.isEmpty() && request.getMergeable() && !over.isDone()) {
      due = merge(due);
    }
    clock.change(times, TimingLog.Activity.RUNNING);
    times.release();
    if (!due.isEmpty()) {
      send(due);
    }
    runningTasks.decrementAndGet();
    return results.size();
  }

  private Result execute(int index) {
    TaskRequest.Task task = tasks.get(index);
    Result.Builder result = Result.newBuilder().setSlot(task.getSlot());
    long start = System.nanoTime();
    try {
      byte[] output = requireNonNull(begun).run(index);
      result.setOutput(UnsafeByteOperations.unsafeWrap(output));
    } catch (OutOfMemoryError e) {
      result.setFailure(Failures.encode(Heap.full()));
    } catch (RuntimeException | Error e) {
      SpinecutException error = RpcErrors.fromStatus(e);
      if (error.kind() == Kind.INTERNAL || error.kind() == Kind.CORRUPT) {
        LOG.atWarn()
            .addKeyValue("query", request.getQueryId())
            .addKeyValue("upload", request.getUpload())
            .addKeyValue("chunk", task.getChunk())
            .setCause(e)
            .log("a task failed");
      }
      result.setFailure(Failures.encode(error));
    }
    return result.setNanos(System.nanoTime() - start).build();
  }

  /** Returns the results to send now, if any. */
  private synchronized List<Result> add(List<Result> results, boolean urgent) {
    boolean failed = false;
    for (Result result : results) {
      ended.add(result);
      endedBytes += result.getOutput().size();
      failed |= result.hasFailure();
    }
    unended -= results.size();
    boolean enough = endedBytes >= (request.getMergeable() ? MERGED_BYTES : Parcels.INLINE_BYTES);
    return unended == 0 || urgent || enough || mergeIsDue || failed ? takeEnded() : List.of();
  }

  private List<Result> takeEnded() {
    List<Result> taken = ended;
    ended = new ArrayList<>();
    endedBytes = 0;
    mergeIsDue = false;
    return taken;
  }

  /**
   * Returns the time until the next batch is due.
   *
   * @param vouches whether no older call shows its coordinator as often that the worker is alive
   */
  synchronized long sendIfDue(boolean vouches) {
    long interval = paceNanos();
    boolean inLine = ended.isEmpty() && runningTasks.get() == 0;
    if (vouches) {
      interval = inLine ? Math.max(interval, TaskService.VOUCHING_BATCH_NANOS) : interval;
    } else if (inLine) {
      // They all fall due at the same moment, and so share a write.
      long waiting = TaskService.WAITING_BATCH_NANOS;
      interval = waiting - Math.floorMod(sentNanos, waiting);
    }
    if (System.nanoTime() - sentNanos >= interval) {
      // The next task to end takes these along. If none does in time, they go as they are.
      mergeIsDue = request.getMergeable() && ended.size() > 1 && !mergeIsDue;
      send(mergeIsDue ? List.of() : takeEnded());
    }
    return sentNanos + interval - System.nanoTime();
  }

  long paceNanos() {
    return Math.max(TaskService.BATCH_NANOS, request.getBatchNanos());
  }

  /** Sends at least one batch. */
  synchronized void send(List<Result> results) {
    TaskResults.Builder batch = TaskResults.newBuilder();
    int bytes = 0;
    for (Result result : results) {
      int size = result.getOutput().size();
      if (size > Parcels.INLINE_BYTES) {
        parcels.put(result.getSlot(), result.getOutput());
        parcelBytes += size;
        batch.addResults(result.toBuilder().clearOutput().setParcelBytes(size));
        continue;
      }
      if (bytes + size > Parcels.INLINE_BYTES) {
        write(batch);
        batch = TaskResults.newBuilder();
        bytes = 0;
      }
      batch.addResults(result);
      bytes += size;
    }
    unsent -= results.size();
    write(batch.setLast(isAllSent()));
    followFlowControl();
  }

  /** Tells the coordinator that there is room for the rest of the request. */
  synchronized void askForRest() {
    write(TaskResults.newBuilder().setWantsRest(true));
  }

  /** A part of a parcel, which is forgotten with its last. */
  synchronized Part fetch(int slot, int from) {
    ByteString parcel = parcels.get(slot);
    if (parcel == null) {
      throw TaskService.unknownCall();
    }
    int to = (int) Math.min(parcel.size(), (long) from + Parcels.PART_BYTES);
    if (to == parcel.size()) {
      parcels.remove(slot);
      parcelBytes -= to;
      if (isAllSent()) {
        send(List.of());
      }
      followFlowControl();
    }
    return Part.newBuilder().setBytes(parcel.substring(from, to)).build();
  }

  private boolean isAllSent() {
    return unsent == 0 && parcels.isEmpty();
  }

  synchronized void followFlowControl() {
    if (held != (!session.isReady() || parcelBytes >= UNFETCHED_BYTES)) {
      held = !held;
      pool.with(_ -> {
        if (entry != null) {
          entry.held = held;
        }
      });
    }
  }

  private void write(TaskResults.Builder batch) {
    if (over.isDone()) {
      return;
    }
    pool.with(queue -> {
      if (entry != null) {
        batch.setBusy(queue.isBusyBeside(entry));
        batch.setCold(entry.isCold(System.nanoTime()));
        batch.setStalledNanos(queue.stalledNanos(entry, System.nanoTime()));
      }
    });
    try {
      if (request.getTakesPacked()) {
        PackedResults.pack(batch);
      }
      session.send(batch.setNumber(request.getNumber()).build());
      if (batch.getLast()) {
        end();
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      // The coordinator would wait for this call for as long as others use the link.
      end();
      session.breakOff();
      LOG.atWarn().addKeyValue("query", request.getQueryId()).setCause(e).log("a reply failed");
    }
    sentNanos = System.nanoTime();
  }
}
