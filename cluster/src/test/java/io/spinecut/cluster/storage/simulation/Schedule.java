package io.spinecut.cluster.storage.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Coordinator;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Node;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * One seeded history: uploads and healing under a storm of faults, a calm in which everything must
 * settle, and last a power cut of the whole cluster with two machines lost for good. Any node may
 * crash, pause or lose power at any time; two machines may also lose data.
 */
final class Schedule {
  /** Every fault. The test requires that each has fired. */
  enum Fault {
    KILL_WORKER,
    KILL_COORDINATOR,
    POWER_LOSS,
    POWER_CUT_EVERYWHERE,
    PAUSE,
    PARTITION,
    CALL_DEAD,
    WIPE,
    ROLL_BACK,
    FLIP_BIT,
    FULL_DISK,
    FAILING_DISK,
    DRAIN,
    ADD_WORKER,
    REMOVE_VERSION
  }

  private static final String DOCUMENT = "document";
  private static final int FAULTS = 12;
  private static final int MAX_HEALING_PASSES = 100;

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final Invariants invariants;
  private final List<Client> clients = new ArrayList<>();
  private final Map<Worker, SimulatedDisk.Snapshot> snapshots = new HashMap<>();
  private final Set<Long> removed = new HashSet<>();
  private final List<Worker> draining = new ArrayList<>();
  private final Map<Long, Sample> oldVersions = new LinkedHashMap<>();
  private final int racks;
  private @Nullable Appends appends;
  private boolean compacts;

  Schedule(long seed, List<Sample> samples) {
    cluster = new SimulatedCluster(seed);
    random = cluster.scheduler.random;
    invariants = new Invariants(cluster);
    cluster.check = invariants::durable;
    racks = random.nextInt(4);
    int machines = 3 + random.nextInt(3);
    for (int worker = machines + random.nextInt(2); worker > 0; worker--) {
      addWorker(worker % machines);
    }
    for (int key = 0; key < 2; key++) {
      cluster.addCoordinator().startHealing();
      clients.add(
          new Client(
              cluster,
              samples.get(random.nextInt(samples.size())),
              DOCUMENT,
              "key" + key,
              Optional.empty()));
    }
  }

  /** Makes a power loss leave parts of what the first workers hadn't synced. */
  Schedule tearingWrites() {
    cluster.workers.forEach(worker -> worker.disk.afterTear = () -> cluster.count("torn file"));
    return this;
  }

  /** Makes it a cluster that an earlier release has left two versions on. */
  Schedule upgraded() {
    return upgraded(OldVersion.ALL);
  }

  Schedule upgraded(List<OldVersion> choices) {
    for (int i = 0; i < 2; i++) {
      OldVersion old = pick(choices);
      oldVersions.put(old.plant(cluster).getNumber(), old.sample());
    }
    invariants.durable();
    cluster.coordinators.forEach(this::startConverting);
    return this;
  }

  /** Adds clients that append to another document, whose versions are removed meanwhile. */
  Schedule appending() {
    Appends racing = new Appends(cluster);
    appends = racing;
    cluster.check =
        () -> {
          invariants.durable();
          racing.noteLatest();
        };
    return this;
  }

  /** The same, with a retention, so that two coordinators compact it for space too. */
  Schedule compacting() {
    appending();
    compacts = true;
    cluster.catalog.setRetention(Appends.DOCUMENT, 100);
    cluster.coordinators.forEach(this::startConverting);
    return this;
  }

  Schedule losingAReplyToConvert() {
    cluster.losesReplyToConvert = true;
    return this;
  }

  private void startConverting(Coordinator coordinator) {
    if (compacts || !oldVersions.isEmpty()) {
      coordinator.startConverting(upTo(500));
    }
  }

  private void addWorker(int machine) {
    cluster.addWorker("m" + machine, racks == 0 ? "" : "r" + machine % racks);
  }

  /** Returns what happened, and how often. */
  Map<String, Integer> run() {
    try (cluster) {
      cluster.unreliability = random.nextInt(4) * 0.01;
      List<Scheduler.Job<Boolean>> uploads =
          clients.stream()
              .map(client -> client.start(upTo(clients.indexOf(client) * 600 + 1)))
              .toList();
      List<Scheduler.Job<Boolean>> additions =
          appends == null
              ? List.of()
              : appends.clients.stream().map(it -> it.start(upTo(1_000))).toList();
      for (int fault = 0; fault < FAULTS + 6 * additions.size(); fault++) {
        cluster.sleep(upTo(150));
        if (appends != null && random.nextInt(8) == 0) {
          appends.removeAny();
        }
        inject(pick(List.of(Fault.values())));
        cluster.sleep(upTo(50));
        recover(0.6);
      }
      cluster.unreliability = 0;
      recover(1);
      uploads.forEach(upload -> upload.join(Duration.ofSeconds(30)));
      additions.forEach(append -> append.join(Duration.ofSeconds(30)));
      settle();
      once();
      loseTwoMachines();
      if (appends != null) {
        appends.check(invariants);
      }
    }
    return cluster.counts;
  }

  String trace() {
    return cluster.scheduler.trace();
  }

  private void inject(Fault fault) {
    Worker worker = pick(cluster.workers);
    Node node = random.nextBoolean() ? worker : pick(cluster.coordinators);
    Worker victim = pick(cluster.workers.stream().filter(w -> w.machine.matches("m[01]")).toList());
    snapshots.putIfAbsent(victim, victim.disk.durable());
    switch (fault) {
      case KILL_WORKER -> worker.kill();
      case KILL_COORDINATOR -> pick(cluster.coordinators).kill();
      case POWER_LOSS -> losePower(worker);
      case POWER_CUT_EVERYWHERE -> cutPower();
      case PAUSE -> node.process.pause(upTo(1_500));
      case PARTITION -> node.isolatedUntilNanos = cluster.scheduler.nanos() + upTo(600).toNanos();
      case CALL_DEAD -> worker.setState(Member.State.DEAD);
      case WIPE -> restore(victim, new SimulatedDisk.Snapshot(Map.of()));
      case ROLL_BACK -> restore(victim, Objects.requireNonNull(snapshots.get(victim)));
      case FLIP_BIT -> {
        List<String> paths = victim.disk.paths();
        String path = paths.isEmpty() ? "" : pick(paths);
        List<String> names = victim.disk.names(path);
        if (path.isEmpty() || names.stream().anyMatch(name -> name.contains("partial"))) {
          return;
        }
        names.forEach(name -> invariants.excuse(victim, name));
        victim.disk.flipBit(path, random);
      }
      case FULL_DISK -> worker.disk.full = true;
      case FAILING_DISK -> worker.disk.failing = true;
      case DRAIN -> {
        if (machines(inService().stream().filter(other -> other != worker).toList()) < 3) {
          return;
        }
        draining.add(worker);
        worker.setState(Member.State.DRAINING);
      }
      case ADD_WORKER -> addWorker(random.nextInt(7));
      case REMOVE_VERSION -> {
        if (oldVersions.size() > 1 && oldVersions.remove(1L) != null) {
          cluster.catalog.removeVersion(OldVersion.DOCUMENT, 1);
        }
        Version version = clients.getFirst().acknowledged;
        if (version == null || !removed.add(version.getNumber())) {
          return;
        }
        cluster.catalog.removeVersion(DOCUMENT, version.getNumber());
      }
    }
    cluster.count(fault.name());
  }

  private void losePower(Worker worker) {
    worker.kill();
    worker.disk.losePower(random);
  }

  private void cutPower() {
    cluster.workers.forEach(this::losePower);
    cluster.coordinators.forEach(Node::kill);
  }

  private void restore(Worker victim, SimulatedDisk.Snapshot snapshot) {
    invariants.excuse(victim);
    victim.kill();
    victim.disk.restore(snapshot);
  }

  private void recover(double chance) {
    for (Worker worker : cluster.workers) {
      if (random.nextDouble() < chance) {
        worker.disk.full = false;
        worker.disk.failing = false;
        worker.start();
        worker.setState(Member.State.ACTIVE);
      }
    }
    for (Coordinator coordinator : cluster.coordinators) {
      if (!coordinator.process.isAlive() && random.nextDouble() < chance) {
        coordinator.start();
        coordinator.startHealing();
        startConverting(coordinator);
      }
    }
  }

  /** Lets late requests land and leases end, and then heals until a pass finds nothing to do. */
  private void settle() {
    cluster.sleep(Duration.ofMillis(300));
    cluster.coordinators.forEach(Node::kill);
    cluster.sleep(SimulatedCluster.SETTINGS.uploadLease().multipliedBy(2));
    cluster.catalog.members();
    cluster.workers.forEach(Worker::scrub);
    Coordinator coordinator = cluster.coordinators.getFirst();
    coordinator.start();
    if (compacts) {
      coordinator.run(coordinator.conversions()::pass);
      coordinator.run(coordinator.conversions()::pass);
      cluster.sleep(SimulatedCluster.SETTINGS.uploadLease());
      cluster.catalog.members();
    }
    if (!oldVersions.isEmpty()) {
      coordinator.run(coordinator.conversions()::pass);
      cluster.sleep(SimulatedCluster.SETTINGS.uploadLease());
      assertThat(cluster.catalog.versions(OldVersion.DOCUMENT))
          .allMatch(version -> version.getUploadId().endsWith(Conventions.CONVERTED), "CONVERTED")
          .map(Version::getNumber)
          .containsExactlyElementsOf(oldVersions.keySet());
    }
    for (int pass = 0; coordinator.run(coordinator.healer()::pass); pass++) {
      assertThat(pass).as("HEALED: the healer never rests").isLessThan(MAX_HEALING_PASSES);
    }
    invariants.healed(inService());
  }

  /** ONCE: a key makes one version, or none and the source's first error. */
  private void once() {
    Set<Long> expected = new HashSet<>();
    for (Client client : clients) {
      if (client.sample.malformed()) {
        assertThat(client.refusal).as("ONCE: a refusal").hasMessage(client.sample.outcome());
      } else {
        assertThat(client.refusal).as("ONCE: no refusal").isNull();
        expected.add(Objects.requireNonNull(client.acknowledged).getNumber());
      }
    }
    expected.removeAll(removed);
    List<Version> versions =
        cluster.catalog.documents().stream().anyMatch(each -> each.getName().equals(DOCUMENT))
            ? cluster.catalog.versions(DOCUMENT)
            : List.of();
    assertThat(versions)
        .map(Version::getNumber)
        .as("ONCE")
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private void loseTwoMachines() {
    cutPower();
    List<String> lost = List.of(pick(cluster.workers).machine, pick(cluster.workers).machine);
    cluster.workers.stream()
        .filter(worker -> !lost.contains(worker.machine))
        .forEach(Worker::start);
    cluster.coordinators.getFirst().start();
    oldVersions.forEach((number, sample) ->
        invariants.exact(
            cluster.catalog.resolve(OldVersion.DOCUMENT, number, Duration.ZERO), sample));
    for (Client client : clients) {
      Version version = client.acknowledged;
      if (version != null && !removed.contains(version.getNumber())) {
        invariants.exact(version, client.sample);
        cluster.count("read back");
      }
    }
  }

  private List<Worker> inService() {
    return cluster.workers.stream().filter(worker -> !draining.contains(worker)).toList();
  }

  private static long machines(List<Worker> workers) {
    return workers.stream().map(worker -> worker.machine).distinct().count();
  }

  private Duration upTo(int millis) {
    return Duration.ofNanos(random.nextLong(millis * 1_000_000L));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
