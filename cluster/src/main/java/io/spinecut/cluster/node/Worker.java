package io.spinecut.cluster.node;

import io.grpc.BindableService;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.exchange.ExchangeService;
import io.spinecut.cluster.exchange.Reducers;
import io.spinecut.cluster.remote.RemoteSettings;
import io.spinecut.cluster.results.ResultWorker;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.Practice;
import io.spinecut.cluster.scheduler.RightOfWay;
import io.spinecut.cluster.scheduler.TaskService;
import io.spinecut.cluster.scheduler.proto.Heartbeat;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.cluster.storage.OpenChunk;
import io.spinecut.cluster.storage.StorageSettings;
import io.spinecut.cluster.storage.WorkerStore;
import io.spinecut.query.ReadAhead;
import io.spinecut.query.TaskRunner;
import io.spinecut.query.exchange.ExchangeSettings;
import io.spinecut.query.exchange.LostInput;
import io.spinecut.query.exchange.RunStore;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Puts a worker together: its files, its task pool and its port. */
final class Worker {
  /** What the node's process has to reach. */
  record Started(TaskRunner runner, TaskService tasks) {}

  private static final Duration SHORTEST_IDLE = Duration.ofMillis(200);

  private Worker() {}

  static Started start(
      NodeConfig config,
      NodeIdentity identity,
      CatalogLink link,
      Consumer<String> onStop,
      UnaryOperator<TaskService.Engine> faults,
      Parts parts) {
    Channels transfers = parts.add(Channels.forTransfers(identity));
    RightOfWay rightOfWay = new RightOfWay();
    Warmup warmup = parts.add(new Warmup(Warmup.Course.WORKER, config.dir(), rightOfWay::giveWay));
    WorkerStorage storage =
        parts.add(
            WorkerStorage.start(
                config.dir().resolve("data"),
                config.secrets().resolve(RemoteSettings.FILE),
                transfers,
                StorageSettings.fromSystemProperties(),
                rightOfWay,
                warmup::isRunning));
    WorkerStore store = storage.store();
    RunStore runs =
        new RunStore(
            config.dir().resolve("spill"), ExchangeSettings.memoryBytes(), store::freeBytes);
    var exchange =
        parts.add(new ExchangeService(config.id(), runs, identity, config.workerThreads()));
    TaskRunner practising = new TaskRunner();
    Practice practice =
        new Practice(
            new ReadingAhead(
                engine(store, practising, parts.add(new TaskProcess())),
                store,
                new ReadAhead(practising)));
    if (config.warmup()) {
      warmup.start(identity, practice);
    }
    ResultWorker results = parts.add(new ResultWorker(store, transfers, config.workerThreads()));
    TaskRunner runner = new TaskRunner(results.shelves(), exchange.site());
    TaskService tasks =
        parts.add(
            new TaskService(
                new ReadingAhead(
                    faults.apply(engine(store, runner, parts.add(new TaskProcess()))),
                    store,
                    new ReadAhead(runner)),
                runner::merge,
                runner::forget,
                config.workerThreads(),
                rightOfWay));
    warmup.keepTo(new IdleGate(SHORTEST_IDLE, tasks::calls));
    Presence presence =
        new Presence(
            config,
            Member.Role.WORKER,
            store.diskId(),
            link,
            () ->
                Heartbeat.newBuilder()
                    .setFreeBytes(store.freeBytes())
                    .setWarming(warmup.isRunning())
                    .setHeldGroupBytes(runs.usage().heapBytes() + runs.usage().diskBytes())
                    .setSpilledBytes(runs.usage().spilledBytes())
                    .setCorruptCopies(store.corruptCopies())
                    .setCalls(tasks.calls())
                    .build());
    List<BindableService> services = new ArrayList<>(storage.services());
    services.add(results);
    services.add(storage.rounds(results.shelves()));
    services.add(practice);
    services.add(presence);
    services.add(link.witness());
    services.add(exchange);
    services.add(tasks);
    RpcServer server =
        parts.add(RpcServer.start(config.host(), config.port(), identity, services, link.fence()));
    parts.add(presence.announce(server.address(), new Twins(transfers, link.fence(), onStop)));
    return new Started(runner, tasks);
  }

  private static TaskService.Engine engine(
      WorkerStore store, TaskRunner runner, TaskProcess apart) {
    return (upload, task, shared, cancelled) -> {
      if (upload.equals(Reducers.NO_UPLOAD)) {
        return reduce(runner, task, shared, cancelled);
      }
      try (OpenChunk copy = open(store, upload, task)) {
        Heap.expect(task.getInput().size());
        byte[] input = task.getInput().toByteArray();
        return WorkerStore.readMapping(() ->
            task.getSuspect()
                ? apart.run(shared, copy.bytes(), input)
                : runner.run(shared, task.getChunk(), copy.chunk(), input, cancelled));
      } catch (SpinecutException e) {
        if (e.kind() == SpinecutException.Kind.CORRUPT) {
          // The check reads the whole file, and the task must not wait for it.
          Thread.ofVirtual()
              .name("recheck")
              .start(() -> TaskFile.of(upload, task).reportCorrupt(store));
        }
        throw e;
      }
    };
  }

  /** A process apart could fetch nothing, so a task that may have ended workers isn't run. */
  private static byte[] reduce(
      TaskRunner runner, TaskRequest.Task task, byte[] shared, BooleanSupplier cancelled) {
    if (task.getSuspect()) {
      throw LostInput.error("merging these groups may have ended a worker");
    }
    Heap.expect(task.getInput().size());
    return runner.reduce(shared, task.getChunk(), task.getInput().toByteArray(), cancelled);
  }

  /** What is wrong with this worker's copy must never be recorded as the query's own error. */
  private static OpenChunk open(WorkerStore store, String upload, TaskRequest.Task task) {
    try {
      return TaskFile.of(upload, task).open(store);
    } catch (SpinecutException e) {
      throw e.retryable()
          ? e
          : new SpinecutException(
              SpinecutException.Kind.UNAVAILABLE, e.code(), String.valueOf(e.getMessage()), e);
    }
  }
}
