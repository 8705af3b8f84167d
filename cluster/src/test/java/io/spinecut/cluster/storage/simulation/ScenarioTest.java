package io.spinecut.cluster.storage.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.UploadStatus;
import io.spinecut.cluster.ingest.Uploads;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Holdings;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Coordinator;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Worker;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Histories that are too particular for random schedules to hit, and policy that they don't judge.
 */
final class ScenarioTest {
  private static final Sample SAMPLE = Sample.of(Shape.CATERPILLAR, Notation.XML, 240 << 10);
  private static final Uploads.Request REQUEST =
      new Uploads.Request("ada", "d", "key", OptionalLong.empty(), SAMPLE.format(), 0);

  private final Stage stage = new Stage();
  private final SimulatedCluster cluster = stage.cluster;
  private final Invariants invariants = stage.invariants;
  private final List<Worker> workers = cluster.workers;
  private final Coordinator coordinator = stage.coordinator;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void manyWorkersOnTwoMachinesAreRefused() {
    List.of("m0", "m0", "m1", "m1").forEach(machine -> cluster.addWorker(machine, ""));
    assertRefused("TOO_FEW_MACHINES", this::ingest);
    assertThat(cluster.catalog.documents()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0,1", "0,2", "0,3", "0,4", "1,2", "1,3", "1,4", "2,3", "2,4", "3,4"})
  void anyTwoMachinesMayBeLostAtTheAcknowledgement(int first, int second) {
    stage.addWorkers(5);
    Version version = ingest();
    workers.get(first).kill();
    workers.get(second).kill();
    invariants.exact(version, SAMPLE);
    assertThat(stage.health().underReplicated()).isPositive();
    stage.heal();
    cluster.sleep(SimulatedCluster.SETTINGS.repairDelay());
    stage.heal();
    invariants.healed(workers.stream().filter(worker -> worker.process.isAlive()).toList());
    assertThat(stage.health().underReplicated()).isZero();
  }

  @Test
  void aDiskThatLosesChunksAfterSealingIsFilledAgainBeforeTheCommit() {
    stage.addWorkers(3);
    Worker victim = workers.getFirst();
    SimulatedDisk.Snapshot empty = victim.disk.durable();
    AtomicBoolean fired = new AtomicBoolean();
    Runnable step = workers.get(1).disk.beforeStep;
    workers.get(1).disk.beforeStep =
        () -> {
          if (files(workers.get(1), "manifest") > 0 && !fired.getAndSet(true)) {
            victim.kill();
            victim.disk.restore(empty);
            victim.start();
          }
          step.run();
        };
    ingest();
    assertThat(fired).isTrue();
    invariants.durable();
  }

  @Test
  void aRestartWithinTheDelayMovesNothing() {
    stage.addWorkers(5);
    ingest();
    stage.heal();
    workers.getFirst().kill();
    stage.heal();
    workers.getFirst().start();
    cluster.sleep(Duration.ofSeconds(1));
    stage.heal();
    assertThat(cluster.counts).doesNotContainKey("changePlacement");
  }

  @Test
  void newWorkersTakeTheirShareAndADrainedOneGivesUpAll() {
    stage.addWorkers(3);
    Version version = ingest();
    cluster.check = invariants::durable;
    stage.addWorkers(3);
    stage.heal();
    long mean = workers.stream().mapToLong(worker -> files(worker, "chunk")).sum() / workers.size();
    assertThat(workers)
        .allSatisfy(w -> assertThat(files(w, "chunk")).isBetween(mean * 2 / 3, mean * 4 / 3));
    workers.getFirst().setState(Member.State.DRAINING);
    stage.heal();
    invariants.healed(workers.subList(1, 6));
    assertThat(stage.health().disksInUse()).doesNotContain(workers.getFirst().store().diskId());
    invariants.exact(version, SAMPLE);
  }

  @Test
  void workersThatAreWarmingUpGetOnlyOneCopyOfAGroup() {
    stage.addWorkers(3);
    ingest();
    long chunks = files(workers.getFirst(), "chunk");
    stage.addWorkers(6);
    List<Worker> newcomers = List.copyOf(workers.subList(3, 9));
    newcomers.forEach(worker -> worker.warming = true);
    stage.heal();
    assertThat(newcomers.stream().flatMap(worker -> Stage.paths(worker, "chunk").stream()))
        .map(path -> path.substring(path.lastIndexOf("chunk")))
        .doesNotHaveDuplicates();
    assertThat(newcomers).allSatisfy(worker -> assertThat(files(worker, "chunk")).isPositive());

    newcomers.forEach(worker -> worker.warming = false);
    stage.heal();
    assertThat(newcomers.stream().mapToLong(worker -> files(worker, "chunk")).sum())
        .isGreaterThan(chunks);
    invariants.healed(workers);
  }

  @Test
  void aWorkerCopiesSeveralSmallGroupsAtOnce() {
    stage.addWorkers(3);
    ingest();
    workers.getFirst().setState(Member.State.DRAINING);
    stage.addWorkers(1);
    Worker heir = workers.getLast();
    AtomicLong mostAtOnce = new AtomicLong();
    Runnable step = heir.disk.beforeStep;
    heir.disk.beforeStep =
        () -> {
          mostAtOnce.accumulateAndGet(files(heir, "partial-"), Math::max);
          step.run();
        };
    stage.heal();
    invariants.healed(workers.subList(1, 4));
    assertThat(mostAtOnce).hasValueBetween(2, 8);
  }

  @Test
  void aFullDiskLosesNothingAndGetsNothing() {
    stage.addWorkers(4);
    workers.getFirst().disk.full = true;
    ingest();
    stage.heal();
    invariants.healed(workers.subList(1, 4));
  }

  @Test
  void groupsWithOneCopyAreRepairedBeforeThoseWithTwo() {
    stage.addWorkers(4);
    ingest();
    stage.heal();
    for (Worker wiped : workers.subList(0, 2)) {
      wiped.kill();
      wiped.disk.restore(new SimulatedDisk.Snapshot(Map.of()));
    }
    Worker replacement = workers.getFirst();
    replacement.start();
    workers.get(2).disk.full = true;
    workers.get(3).disk.full = true;
    cluster.catalog.removeMember("w1");
    var pass = coordinator.process.fork(coordinator.healer()::pass);
    int singlesWhenTheFirstDoubleCame = -1;
    while (!pass.isDone() && singlesWhenTheFirstDoubleCame < 0) {
      cluster.sleep(Duration.ofMillis(1));
      List<String> arrived = chunkNames(replacement);
      if (arrived.stream()
          .anyMatch(name ->
              chunkNames(workers.get(2)).contains(name)
                  && chunkNames(workers.get(3)).contains(name))) {
        singlesWhenTheFirstDoubleCame =
            (int)
                workers.stream()
                    .flatMap(w -> chunkNames(w).stream())
                    .distinct()
                    .filter(name ->
                        workers.stream().filter(w -> chunkNames(w).contains(name)).count() == 1)
                    .count();
      }
    }
    assertThat(singlesWhenTheFirstDoubleCame).isZero();
  }

  @Test
  void aRemovedVersionIsKeptWhileSomethingHoldsIt() {
    stage.addWorkers(3);
    ingest();
    Version held = cluster.catalog.resolve("d", 1, Duration.ofMinutes(1));
    cluster.catalog.removeDocument("d");
    stage.heal();
    invariants.exact(held, SAMPLE);
    cluster.sleep(Duration.ofMinutes(2));
    cluster.catalog.members();
    stage.heal();
    assertThat(workers).allMatch(worker -> files(worker, "holdings") == 0);
  }

  /** After a restore from a backup, the disks may be ahead of the catalog. */
  @Test
  void whatTheCatalogHasNotHeardOfIsKept() {
    stage.addWorkers(3);
    Version version = ingest();
    Worker worker = workers.getFirst();
    for (Holding newer :
        List.of(Holdings.of("abc", 0, 0), Holdings.of(version.getUploadId(), 0, 9))) {
      var target = Holdings.target(worker.store().diskId(), newer);
      worker.store().write(target, FileName.Kind.CHUNK, 999, out -> out.write(1));
    }
    stage.heal();
    assertThat(files(worker, "chunk-999")).isEqualTo(2);
  }

  @Test
  void savedWorkOutlivesTheCoordinatorAndTwoWorkers() {
    stage.addWorkers(5);
    UploadStatus before = sendHalf();
    coordinator.kill();
    workers.forEach(Worker::kill);
    workers.forEach(worker -> worker.disk.losePower(cluster.scheduler.random));
    workers.subList(2, 5).forEach(Worker::start);
    coordinator.start();
    assertThat(call(() -> coordinator.uploads().begin(REQUEST, 0)).saved())
        .isEqualTo(before.saved());
    send(before.upload(), (int) before.saved().getFirst().end(), SAMPLE.source().length);
    invariants.exact(
        call(() -> coordinator.uploads().commit("ada", before.upload(), SAMPLE.checksum())),
        SAMPLE);
  }

  /**
   * The removal comes after the request's first read of the catalog, then its second, and so on.
   */
  @ParameterizedTest
  @ValueSource(strings = {"status", "range", "commit"})
  void aRemovalDuringARequestIsGivenAsTheReason(String request) {
    stage.addWorkers(3);
    for (int reads = 1; reads <= 2; reads++) {
      UploadStatus half = sendHalf();
      String id = half.upload();
      int end = (int) half.saved().getFirst().end();
      if (request.equals("commit")) {
        send(id, end, SAMPLE.source().length);
      }
      int moment = catalogReads() + reads;
      var running =
          coordinator.process.fork(() ->
              switch (request) {
                case "status" -> coordinator.uploads().status("ada", id);
                case "range" -> send(id, end, SAMPLE.source().length);
                default -> coordinator.uploads().commit("ada", id, SAMPLE.checksum());
              });
      while (catalogReads() < moment) {
        cluster.sleep(Duration.ofNanos(1_000));
      }
      cluster.catalog.removeDocument("d");
      if (request.equals("status") && reads == 2) {
        assertThat(half).isEqualTo(call(running::join));
      } else {
        assertRefused("UPLOAD_CLOSED", () -> call(running::join));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"status", "range"})
  void aRivalsCommitDuringARequestIsGivenAsItsResult(String request) {
    stage.addWorkers(3);
    UploadStatus half = sendHalf();
    String id = half.upload();
    int end = (int) half.saved().getFirst().end();
    int moment = catalogReads() + 1;
    var running =
        coordinator.process.fork(() ->
            request.equals("status")
                ? coordinator.uploads().status("ada", id)
                : send(id, end, SAMPLE.source().length));
    while (catalogReads() < moment) {
      cluster.sleep(Duration.ofNanos(1_000));
    }
    Group group =
        Group.newBuilder()
            .addAllDisks(workers.stream().map(w -> w.store().diskId()).toList())
            .build();
    Placement placement = Placement.newBuilder().setUploadId(id).addGroups(group).build();
    cluster.catalog.commit(id, 1, placement, ByteString.EMPTY);
    assertThat(call(running::join).version()).isPresent();
  }

  private int catalogReads() {
    return cluster.counts.getOrDefault("upload", 0)
        + cluster.counts.getOrDefault("showUpload", 0)
        + cluster.counts.getOrDefault("progress", 0);
  }

  @Test
  void anUploadCannotCommitAfterItsLeaseOrARemovalAndItsDraftsGo() {
    stage.addWorkers(3);
    for (Runnable ending :
        List.<Runnable>of(
            () -> cluster.sleep(Duration.ofMinutes(2)),
            () -> cluster.catalog.removeDocument("d"))) {
      String id = sendHalf().upload();
      assertRefused(
          "UPLOAD_INCOMPLETE",
          () -> call(() -> coordinator.uploads().commit("ada", id, SAMPLE.checksum())));
      send(id, 0, SAMPLE.source().length);
      stage.heal();
      assertThat(files(workers.getFirst(), "draft-")).isPositive();
      ending.run();
      assertRefused(
          "UPLOAD_CLOSED",
          () -> call(() -> coordinator.uploads().commit("ada", id, SAMPLE.checksum())));
      stage.heal();
      invariants.healed(workers);
    }
  }

  @Test
  void aWholeBodyNeverMixesWithWhatAnotherSavedUnderItsKey() {
    stage.addWorkers(3);
    sendHalf();
    Sample other = Sample.of(Shape.BALANCED, Notation.XML, 100 << 10);
    var body = new ByteArrayInputStream(other.source());
    invariants.exact(call(() -> coordinator.uploads().put(REQUEST, null, body)), other);
  }

  @Test
  void aWholeBodyThatBreaksOffLateDoesNotVoidTheRangesSentMeanwhile() {
    stage.addWorkers(3);
    Uploads uploads = coordinator.uploads();
    List<String> ids = new ArrayList<>();
    InputStream start = new ByteArrayInputStream(SAMPLE.source(), 0, SAMPLE.source().length - 1);
    InputStream late =
        new FilterInputStream(start) {
          @Override
          public int read(byte[] into, int offset, int length) throws IOException {
            if (ids.isEmpty()) {
              ids.add(uploads.begin(REQUEST, 0).upload());
              var whole = new ByteArrayInputStream(SAMPLE.source());
              uploads.send("ada", ids.getFirst(), 0, OptionalLong.empty(), null, whole);
            }
            int count = in.read(into, offset, length);
            if (count < 0) {
              throw new IOException("broken");
            }
            return count;
          }
        };
    call(() -> assertThatThrownBy(() -> uploads.put(REQUEST, null, late)).hasMessage("broken"));
    invariants.exact(call(() -> uploads.commit("ada", ids.getFirst(), SAMPLE.checksum())), SAMPLE);
  }

  @Test
  void aMalformedBodyDoesNotCloseTheUploadForALaterAttempt() {
    stage.addWorkers(3);
    List<String> ids = new ArrayList<>();
    InputStream late =
        new FilterInputStream(new ByteArrayInputStream(Sample.xml("<a></b>").source())) {
          @Override
          public int read(byte[] into, int offset, int length) throws IOException {
            ids.add(coordinator.uploads().begin(REQUEST, 0).upload());
            return in.read(into, offset, length);
          }
        };
    assertThatThrownBy(() -> call(() -> coordinator.uploads().put(REQUEST, null, late)))
        .hasMessage(Sample.xml("<a></b>").outcome());
    assertThat(send(ids.getFirst(), 0, SAMPLE.source().length).complete()).isTrue();
  }

  @Test
  void aRefusalOfRangesIsGivenAgainUntilTheKeyStartsAfresh() {
    stage.addWorkers(3);
    Uploads uploads = coordinator.uploads();
    Sample malformed = Sample.xml("<r><s>" + "<a/>".repeat(20_000) + "</t></r>");
    String id = call(() -> uploads.begin(REQUEST, 0)).upload();
    Io<UploadStatus> range =
        () ->
            uploads.send(
                "ada",
                id,
                0,
                OptionalLong.empty(),
                null,
                new ByteArrayInputStream(malformed.source()));
    assertThat(call(range).complete()).isTrue();
    Io<Version> commit = () -> uploads.commit("ada", id, malformed.checksum());
    for (Io<?> request : List.<Io<?>>of(commit, commit, () -> uploads.status("ada", id), range)) {
      assertThatThrownBy(() -> call(request)).hasMessage(malformed.outcome());
      stage.heal();
    }
    assertThat(workers).allMatch(worker -> files(worker, "holdings") == 0);
    invariants.exact(ingest(), SAMPLE);
  }

  /** A request that its client gave up on may arrive after the ranges that retry it. */
  @Test
  void aWholeBodysErrorIsGivenAsSuchToTheRangesUnderItsKey() {
    stage.addWorkers(3);
    String id = sendHalf().upload();
    var body = new ByteArrayInputStream(Sample.xml("<a></b>").source());
    assertRefused(
        "MISMATCHED_TAG", () -> call(() -> coordinator.uploads().put(REQUEST, null, body)));
    Io<UploadStatus> status = () -> coordinator.uploads().status("ada", id);
    assertRefused("MISMATCHED_TAG", () -> call(status));
    assertThatThrownBy(() -> call(status))
        .hasMessage("in a whole body sent under this ID: " + Sample.xml("<a></b>").outcome());
    invariants.exact(ingest(), SAMPLE);
  }

  private UploadStatus sendHalf() {
    return send(
        call(() -> coordinator.uploads().begin(REQUEST, 0)).upload(),
        0,
        SAMPLE.source().length / 2);
  }

  private UploadStatus send(String id, int start, int end) {
    var body = new ByteArrayInputStream(SAMPLE.source(), start, end - start);
    OptionalLong stop = end == SAMPLE.source().length ? OptionalLong.empty() : OptionalLong.of(end);
    return call(() -> coordinator.uploads().send("ada", id, start, stop, null, body));
  }

  private Version ingest() {
    return call(
        () -> coordinator.uploads().put(REQUEST, null, new ByteArrayInputStream(SAMPLE.source())));
  }

  private <T> T call(Io<T> call) {
    return coordinator.run(() -> {
      try {
        return call.get();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  private static long files(Worker worker, String part) {
    return worker.disk.paths().stream().filter(path -> path.contains(part)).count();
  }

  private static List<String> chunkNames(Worker worker) {
    return worker.disk.paths().stream()
        .filter(path -> path.contains("/chunk"))
        .map(path -> path.substring(path.lastIndexOf('/')))
        .toList();
  }

  private static void assertRefused(String code, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(SpinecutException.class, e -> assertThat(e.code()).isEqualTo(code));
  }

  private interface Io<T> {
    T get() throws IOException;
  }
}
