package io.spinecut.cluster.derive;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.ingest.Assembly;
import io.spinecut.cluster.queries.QueryService;
import io.spinecut.cluster.results.StoredResults;
import io.spinecut.cluster.rounds.Crew;
import io.spinecut.cluster.rounds.proto.Findings;
import io.spinecut.cluster.rounds.proto.Frame;
import io.spinecut.cluster.rounds.proto.Report;
import io.spinecut.cluster.rounds.proto.RoundsGrpc;
import io.spinecut.cluster.rounds.proto.Task;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.scheduler.RightOfWay;
import io.spinecut.formats.Format;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Runs one derivation's tasks on the cluster's workers, and knows how far it has come. */
final class WorkerCrew implements Crew {
  /** A task queues behind others and gives way to queries. Heartbeats notice a silent worker. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private final Assembly assembly;
  private final StoredResults results;
  private final Function<String, Channel> channels;
  private final String user;
  private final Cache<ByteString, Long> addressIds =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();
  private final AtomicReference<Derivations.Progress> progress =
      new AtomicReference<>(new Derivations.Progress("reading", 1, 0, 0));
  private String endedStages = "";
  private long stageBeganNanos = System.nanoTime();

  WorkerCrew(
      Assembly assembly, StoredResults results, Function<String, Channel> channels, String user) {
    this.assembly = assembly;
    this.results = results;
    this.channels = channels;
    this.user = user;
  }

  Derivations.Progress progress() {
    return Objects.requireNonNull(progress.get());
  }

  /** How long each stage has taken. */
  synchronized String timeline() {
    long millis = (System.nanoTime() - stageBeganNanos) / 1_000_000;
    return "%s%s %d ms".formatted(endedStages, progress().stage(), millis);
  }

  @Override
  public void begin(String stage) {
    begin(stage, 0);
  }

  synchronized void begin(String stage, int tasks) {
    endedStages = timeline() + ", ";
    stageBeganNanos = System.nanoTime();
    progress.updateAndGet(last -> new Derivations.Progress(stage, last.round() + 1, tasks, 0));
  }

  @Override
  public int cores() {
    return assembly.cores();
  }

  @Override
  public int sliceBytes(long textBytes) {
    return assembly.sliceBytes(textBytes);
  }

  @Override
  public int mostSliceBytes() {
    return assembly.mostSliceBytes();
  }

  @Override
  public StoredResults.Temporary newShelf() {
    return isBuilding()
        ? results.temporaryOfBuild(user, assembly.reads())
        : results.temporary(user, assembly.reads());
  }

  private boolean isBuilding() {
    return QueryService.isProjecting(user);
  }

  @Override
  public List<Report> run(String stage, int count, IntFunction<Task.Builder> tasks) {
    begin(stage, count);
    return assembly.compute(count, (at, worker) -> perform(tasks.apply(at), worker));
  }

  @Override
  public List<Report> runNear(String stage, List<Long> disks, IntFunction<Task.Builder> tasks) {
    begin(stage, disks.size());
    return assembly.computeNear(disks, (at, worker) -> perform(tasks.apply(at), worker));
  }

  @Override
  public List<Findings> draft(Frame frame, int count, IntFunction<Task.Builder> tasks) {
    begin("writing", count);
    var findings = new AtomicReferenceArray<Findings>(count);
    assembly.draft(
        Format.parse(frame.getFormat()),
        count,
        (at, worker, target) -> {
          Task.Builder task = tasks.apply(at);
          task.getDraftingBuilder()
              .setTarget(target)
              .setFrame(at == 0 ? frame : frame.toBuilder().clearHead().build())
              .setSlice(at)
              .setSlices(count);
          Report report = perform(task, worker);
          findings.set(at, report.getFindings());
          return report.getDraft();
        });
    return IntStream.range(0, count).mapToObj(findings::get).toList();
  }

  Report perform(Task.Builder task, Member worker) {
    ByteString shared = results.sharedAddress();
    task.setSharedAddressId(addressIds.get(shared, _ -> ThreadLocalRandom.current().nextLong()));
    task.setUrgent(user.equals(RightOfWay.BUILDING_USER));
    Report report = call(task.build(), worker);
    if (report.getLacksAddress()) {
      report = call(task.setSharedAddress(shared).build(), worker);
    }
    progress.updateAndGet(Derivations.Progress::withOneMore);
    return report;
  }

  private Report call(Task task, Member worker) {
    try {
      return RoundsGrpc.newBlockingStub(channels.apply(worker.getAddress()))
          .withDeadlineAfter(PATIENCE)
          .perform(task);
    } catch (StatusRuntimeException e) {
      throw e.getStatus().getCode() == Status.Code.UNIMPLEMENTED
          ? SpinecutException.unavailable(
              "ENGINE_MISMATCH", worker.getId() + " runs an earlier release")
          : finalIfLost(RpcErrors.fromStatus(e));
    }
  }

  /** No other worker could read a build's only copy either, so none is tried and blamed. */
  private SpinecutException finalIfLost(SpinecutException failure) {
    return isBuilding() && StoredResults.isLoss(failure) ? Projecting.asFinal(failure) : failure;
  }
}
