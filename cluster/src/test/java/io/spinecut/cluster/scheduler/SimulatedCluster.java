package io.spinecut.cluster.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.model.Superstep;
import io.spinecut.tree.error.SpinecutException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The real {@link Scheduler} and {@link TaskQueue} on a simulated clock, network and workers,
 * driven by one seed. The invariants about single calls are checked here, as the calls are made.
 */
final class SimulatedCluster implements Network {
  static final long MILLIS = 1_000_000;

  private record Event(long time, long order, Runnable action) {}

  private record Attempt(SuperstepRun run, int slot, String worker) {}

  final Random random;
  final Scheduler scheduler;
  final Map<String, Worker> workers = new LinkedHashMap<>();
  final List<SimulatedQuery> queries = new ArrayList<>();
  long now;

  /** The chance that a batch arrives twice. */
  double duplicates;

  double lostDeferrals;

  /** Added to each message's time. */
  long delayNanos;

  /** What each message takes of the coordinator, which handles one at a time. */
  long messageNanos;

  /** What a call's first task takes more than the others, to prepare the plan. */
  long preparingNanos;

  /** Whether supersteps are mergeable, and their outputs of a kilobyte. No worker merges them. */
  boolean groups;

  long messages;

  /** Results that reached the scheduler after another copy's, or twice. */
  int surplusResults;

  long firstAttempts;

  /** The one document that starts in no worker's memory. */
  @Nullable Document onDisk;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::time).thenComparingLong(Event::order));
  private final Map<Call, Served> served = new HashMap<>();
  private final Set<Attempt> attempts = new HashSet<>();
  private final Set<Attempt> delivered = new HashSet<>();
  private long order;
  private long coordinatorPausedUntil;
  private long coordinatorFreeNanos;
  private boolean ticking;

  SimulatedCluster(long seed, int workerCount, int threads, HedgePolicy policy) {
    random = new Random(seed);
    scheduler = new Scheduler(() -> now, this, policy);
    for (int i = 0; i < workerCount; i++) {
      workers.put("w" + i, new Worker("w" + i, threads));
    }
  }

  Worker worker(int index) {
    return worker("w" + index);
  }

  Worker worker(String id) {
    return java.util.Objects.requireNonNull(workers.get(id));
  }

  void at(long time, Runnable action) {
    events.add(new Event(Math.max(time, now), order++, action));
  }

  void runToEnd() {
    for (Event event = events.poll(); event != null; event = events.poll()) {
      now = event.time();
      assertThat(now).as("EveryQueryEnds").isLessThan(3_600_000 * MILLIS);
      event.action().run();
    }
  }

  void pauseCoordinator(long nanos) {
    coordinatorPausedUntil = Math.max(coordinatorPausedUntil, now + nanos);
  }

  /** Pings every worker four times a second, as a coordinator does. */
  void heartbeatsUntil(long end) {
    for (long time = 0; time < end; time += 250 * MILLIS) {
      at(
          time,
          () ->
              workers.forEach((id, worker) -> {
                if (worker.dead || worker.pausedUntil <= now && worker.cutUntil <= now) {
                  scheduler.setReachable(id, !worker.dead);
                }
              }));
    }
  }

  /** A document whose chunks each have three copies, drawn at random. */
  Document document(int chunks, long taskNanos) {
    List<List<Locations.Holder>> holders = new ArrayList<>();
    List<Worker> all = new ArrayList<>(workers.values());
    long[] costs = new long[chunks];
    for (int chunk = 0; chunk < chunks; chunk++) {
      Collections.shuffle(all, random);
      holders.add(all.stream().limit(3).map(w -> new Locations.Holder(w.id, w.threads)).toList());
      costs[chunk] = (long) (taskNanos * (0.5 + random.nextDouble()));
    }
    return new Document(holders, costs);
  }

  /** The same, dealt as an upload is: each worker has 24 groups of chunks, and prefers 8. */
  Document dealtDocument(int chunks, long taskNanos) {
    List<List<Locations.Holder>> dealt = new ArrayList<>();
    List<Worker> all = new ArrayList<>(workers.values());
    for (int round = 0; round < 8; round++) {
      Collections.shuffle(all, random);
      for (int seat = 0; seat < all.size(); seat++) {
        dealt.add(
            IntStream.range(seat, seat + 3)
                .mapToObj(at -> all.get(at % all.size()))
                .map(worker -> new Locations.Holder(worker.id, worker.threads))
                .toList());
      }
    }
    return new Document(
        IntStream.range(0, chunks).mapToObj(chunk -> dealt.get(chunk % dealt.size())).toList(),
        document(chunks, taskNanos).costs());
  }

  /** A chunk's cost is its time in nanoseconds on a worker of ordinary speed. */
  record Document(List<List<Holder>> copies, long[] costs) implements Locations {
    /** Equal chunks, which workers 0 and 1 both hold and prefer in turn. */
    static Document onTwoWorkers(int chunks) {
      List<List<Locations.Holder>> groups =
          List.of(
              List.of(new Locations.Holder("0", 2), new Locations.Holder("1", 2)),
              List.of(new Locations.Holder("1", 2), new Locations.Holder("0", 2)));
      long[] costs = new long[chunks];
      Arrays.fill(costs, 1);
      return new Document(
          IntStream.range(0, chunks).mapToObj(chunk -> groups.get(chunk % 2)).toList(), costs);
    }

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
      return costs[chunk];
    }

    @Override
    public long costWorthACall() {
      return 2 * MILLIS;
    }

    @Override
    public List<Holder> holders(int chunk) {
      return copies.get(chunk);
    }
  }

  SimulatedQuery submit(long time, Document document, int supersteps) {
    SimulatedQuery query = new SimulatedQuery("q" + queries.size(), document, supersteps, time);
    queries.add(query);
    at(time, () -> onCoordinator(query::startSuperstep));
    return query;
  }

  /** What a task returns, wherever it runs. */
  static byte[] output(String query, int superstep, int chunk) {
    return ByteBuffer.allocate(12).putInt(query.hashCode()).putInt(superstep).putInt(chunk).array();
  }

  /** A query of a fixed number of supersteps over every chunk. */
  final class SimulatedQuery {
    final String id;
    final Document document;
    final int supersteps;
    final long submitted;
    final List<SuperstepRun> runs = new ArrayList<>();
    long ended = -1;
    Consumer<SuperstepRun> onSuperstep = _ -> {};
    final Job job;

    SimulatedQuery(String id, Document document, int supersteps, long submitted) {
      this.id = id;
      this.document = document;
      this.supersteps = supersteps;
      this.submitted = submitted;
      this.job = new Job(id, document, submitted);
    }

    double waitMillis() {
      return (ended - submitted) / 1e6;
    }

    boolean failed() {
      return runs.getLast().result().isCompletedExceptionally();
    }

    private void startSuperstep() {
      List<Superstep.Task> tasks =
          IntStream.range(0, document.costs().length)
              .mapToObj(chunk -> new Superstep.Task(chunk, new byte[0]))
              .toList();
      SuperstepRun run =
          scheduler.start(
              scheduler.assign(
                  job, new Superstep(2 * runs.size() + 1, new byte[0], tasks, groups)));
      runs.add(run);
      onSuperstep.accept(run);
      var _ =
          run.result()
              .whenComplete((_, failure) -> {
                if (failure != null || runs.size() == supersteps) {
                  ended = now;
                } else {
                  at(now + MILLIS / 10, () -> onCoordinator(this::startSuperstep));
                }
              });
      if (!ticking) {
        ticking = true;
        tick();
      }
    }
  }

  private void tick() {
    at(
        now + Scheduler.TICK_NANOS,
        () ->
            onCoordinator(() -> {
              scheduler.tick();
              ticking = !scheduler.isIdle();
              if (ticking) {
                tick();
              }
            }));
  }

  private void onCoordinator(Runnable action) {
    if (now < coordinatorPausedUntil) {
      at(coordinatorPausedUntil, () -> onCoordinator(action));
    } else {
      action.run();
    }
  }

  /** When the coordinator has handled one more message. */
  private long handled() {
    messages++;
    coordinatorFreeNanos = Math.max(coordinatorFreeNanos, now) + messageNanos;
    return coordinatorFreeNanos;
  }

  private long latency() {
    return delayNanos + MILLIS / 10 + random.nextLong(MILLIS / 5);
  }

  @Override
  public void send(Call call) {
    assertThat(call.run.result()).as("NothingIsSentAfterTheEnd").isNotDone();
    for (int slot : call.tasks()) {
      if (!attempts.add(new Attempt(call.run, slot, call.worker()))) {
        throw new AssertionError("OneAttemptOnEachCopy");
      }
      int chunk = call.superstep().tasks().get(slot).chunk();
      if (call.job().locations().holders(chunk).stream()
          .noneMatch(holder -> holder.worker().equals(call.worker()))) {
        throw new AssertionError("TasksGoOnlyToCopies");
      }
    }
    firstAttempts += call.first ? call.tasks().length : 0;
    Served serving = new Served(call, worker(call.worker()));
    served.put(call, serving);
    serving.toWorker(() -> serving.worker.accept(serving));
  }

  @Override
  public void defer(Call call, List<Integer> slots) {
    Served serving = java.util.Objects.requireNonNull(served.get(call));
    if (random.nextDouble() >= lostDeferrals) {
      serving.toWorker(() -> serving.defer(slots));
    }
  }

  @Override
  public void hurry(Call call) {
    Served serving = java.util.Objects.requireNonNull(served.get(call));
    if (random.nextDouble() >= lostDeferrals) {
      serving.toWorker(serving::hurry);
    }
  }

  @Override
  public void cancel(Call call) {
    Served serving = java.util.Objects.requireNonNull(served.get(call));
    assertThat(serving.cancelled).as("CancelledOnce").isFalse();
    serving.cancelled = true;
    serving.toWorker(serving::finish);
  }

  /** Whether each call has been cancelled, has broken, or has had all of its results read. */
  boolean everyCallIsAccountedFor() {
    return served.values().stream()
        .allMatch(each -> each.cancelled || each.broken || each.read >= each.tasks.length);
  }

  private final class Served {
    final Call call;
    final Worker worker;
    final int[] tasks;
    final List<Outcome> batch = new ArrayList<>();
    TaskQueue.@Nullable Entry<Served> entry;
    boolean cancelled;
    boolean broken;
    boolean over;
    int started;
    int ended;
    long sent = now;
    int read;

    /** When the latest message in each direction arrives: a connection keeps them in order. */
    private long outbound;

    private long inbound;

    Served(Call call, Worker worker) {
      this.call = call;
      this.worker = worker;
      this.tasks = call.tasks();
    }

    void toWorker(Runnable action) {
      outbound = Math.max(outbound, Math.max(handled(), worker.cutUntil) + latency());
      at(outbound, () -> worker.whenAwake(action));
    }

    void toCoordinator(Runnable action) {
      inbound = Math.max(inbound, Math.max(now, worker.cutUntil) + latency());
      Runnable read = () -> onCoordinator(action);
      at(inbound, messageNanos == 0 ? read : () -> at(handled(), read));
    }

    void sendBatch() {
      List<Outcome> outcomes = List.copyOf(batch);
      batch.clear();
      var queued = java.util.Objects.requireNonNull(entry);
      sent = now;
      Batch message =
          new Batch(
              outcomes,
              worker.queue.isBusyBeside(queued),
              worker.queue.stalledNanos(queued, now),
              queued.isCold(now));
      for (int times = random.nextDouble() < duplicates ? 2 : 1; times > 0; times--) {
        toCoordinator(() -> {
          read += outcomes.size();
          for (Outcome outcome : outcomes) {
            boolean isOutput = outcome instanceof Outcome.Output;
            if (isOutput && !delivered.add(new Attempt(call.run, outcome.slot(), ""))) {
              surplusResults++;
            }
          }
          scheduler.received(call, message);
        });
      }
    }

    void defer(List<Integer> slots) {
      if (entry != null && !over) {
        IntStream.range(0, tasks.length)
            .filter(task -> slots.contains(tasks[task]))
            .forEach(entry::defer);
        if (!batch.isEmpty()) {
          sendBatch();
        }
      }
    }

    void hurry() {
      if (entry != null && !over) {
        entry.hurried = true;
        worker.startTasks();
      }
    }

    boolean hasSomethingToSay() {
      Served oldest = worker.calls.getFirst();
      boolean vouches = equals(oldest) || oldest.call.batchNanos() > call.batchNanos();
      return (vouches && now - sent >= TaskService.VOUCHING_BATCH_NANOS)
          || started > ended
          || !batch.isEmpty()
          || now - sent >= TaskService.WAITING_BATCH_NANOS;
    }

    void keepSending() {
      at(
          now + call.batchNanos(),
          () ->
              worker.whenAwake(() -> {
                if (!over) {
                  if (hasSomethingToSay()) {
                    sendBatch();
                  }
                  worker.startTasks();
                  keepSending();
                }
              }));
    }

    void finish() {
      over = true;
      if (entry != null) {
        worker.queue.remove(entry);
        worker.turns.forEach(Worker.Running::followQueue);
      }
      worker.calls.remove(this);
    }

    void breakOff() {
      finish();
      toCoordinator(() -> {
        broken = true;
        scheduler.ended(call, SpinecutException.unavailable("NODE_UNREACHABLE", "reset"));
      });
    }
  }

  /** A worker and its faults. */
  final class Worker {
    final String id;
    final int threads;
    final Set<Integer> corruptChunks = new HashSet<>();
    double slowness = 1;
    boolean dead;
    long pausedUntil;

    /** Until then it runs, but what it sends and is sent is held up. */
    long cutUntil;

    long busyNanos;

    /** The time to read a chunk of a document that is {@link #onDisk}. */
    long readNanos = 10 * MILLIS;

    /** When each chunk that has been asked for is in memory. */
    final Map<Integer, Long> cached = new HashMap<>();

    private long diskFreeNanos;
    private final List<Served> calls = new ArrayList<>();
    private final List<Running> turns = new ArrayList<>();
    private final TaskQueue<Served> queue;

    Worker(String id, int threads) {
      this.id = id;
      this.threads = threads;
      this.queue = new TaskQueue<>(threads);
    }

    void kill() {
      dead = true;
      List.copyOf(calls).forEach(Served::breakOff);
    }

    private void whenAwake(Runnable action) {
      if (now < pausedUntil) {
        at(pausedUntil, () -> whenAwake(action));
      } else {
        action.run();
      }
    }

    private void accept(Served serving) {
      if (dead) {
        serving.breakOff();
      } else if (!serving.over) {
        Job job = serving.call.job();
        serving.entry = queue.add(serving, job.user, serving.tasks.length, job.startNanos(), now);
        serving.entry.earlierNanos = job.servedNanos.get();
        calls.add(serving);
        serving.keepSending();
        startTasks();
      }
    }

    /** The disk reads one chunk at a time, and up to eight ahead of the task. */
    private long read(Served serving, int task) {
      for (int next = task; next < Math.min(serving.tasks.length, task + 8); next++) {
        cached.computeIfAbsent(
            serving.tasks[next],
            _ -> {
              long nanos = (long) (readNanos * random.nextExponential());
              diskFreeNanos = Math.max(now, diskFreeNanos) + nanos;
              return diskFreeNanos;
            });
      }
      return Math.max(0, cached.getOrDefault(serving.tasks[task], now) - now);
    }

    private void startTasks() {
      for (var turn = queue.next(now); turn != null; turn = queue.next(now)) {
        turns.add(new Running(turn));
      }
      turns.forEach(Running::followQueue);
    }

    /** A turn, which pauses as soon as it is preempted. */
    private final class Running {
      private final TaskQueue.Turn<Served> turn;
      private final Served serving;
      private int done;
      private long taskNanos;
      private long endNanos;
      private long pausedNanos = -1;
      private int pauses;

      Running(TaskQueue.Turn<Served> turn) {
        this.turn = turn;
        serving = turn.entry().call;
        serving.started += turn.count();
        long wait = serving.call.job().locations().equals(onDisk) ? read(serving, turn.task()) : 0;
        if (wait > 0) {
          queue.setReading(turn, true, now);
          at(now + wait, () -> queue.setReading(turn, false, now));
        }
        startTask(wait);
      }

      private void startTask(long wait) {
        long cost = serving.call.job().locations().cost(serving.tasks[turn.task() + done]);
        long work = (long) (cost * slowness * (0.9 + 0.2 * random.nextDouble()));
        work += turn.task() + done == 0 ? preparingNanos : 0;
        busyNanos += work;
        taskNanos = work + wait;
        endAt(now + taskNanos);
      }

      private void endAt(long time) {
        endNanos = time;
        int pausesBefore = pauses;
        at(
            time,
            () ->
                whenAwake(() -> {
                  if (pauses == pausesBefore) {
                    end();
                  }
                }));
      }

      private void end() {
        int slot = serving.tasks[turn.task() + done];
        long nanos = taskNanos;
        boolean last = ++done == turn.count();
        if (last) {
          turns.remove(this);
        } else {
          startTask(0);
        }
        endTask(turn, slot, nanos, last);
      }

      void followQueue() {
        if (turn.isPreempted() && pausedNanos < 0) {
          queue.setPaused(turn, true, now);
          pausedNanos = now;
          pauses++;
        } else if (!turn.isPreempted() && pausedNanos >= 0) {
          queue.setPaused(turn, false, now);
          endAt(endNanos + now - pausedNanos);
          pausedNanos = -1;
        }
      }
    }

    private void endTask(TaskQueue.Turn<Served> turn, int slot, long nanos, boolean last) {
      if (last) {
        queue.ended(turn, turn.count(), now);
      }
      Served serving = turn.entry().call;
      if (!serving.over) {
        Call call = serving.call;
        boolean corrupt = corruptChunks.contains(slot);
        byte[] output = output(call.job().queryId(), call.superstep().number(), slot);
        serving.batch.add(
            corrupt
                ? new Outcome.Failed(
                    slot,
                    new SpinecutException(
                        SpinecutException.Kind.CORRUPT, "CORRUPT", "bad checksum"))
                : new Outcome.Output(slot, groups ? Arrays.copyOf(output, 1024) : output, nanos));
        if (++serving.ended == serving.tasks.length) {
          serving.finish();
        }
        if (serving.over || corrupt || turn.entry().isUrgent()) {
          serving.sendBatch();
        }
      }
      startTasks();
    }
  }
}
