package io.spinecut.cluster.storage.simulation;

import static io.spinecut.cluster.storage.simulation.GrowingDocument.NAME;
import static io.spinecut.cluster.storage.simulation.GrowingDocument.RECORDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Worker;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * One seeded history of a document: appends, compactions, conversions, removals, backups, and
 * restores of any backup, while workers stop, return and are replaced.
 */
final class SharingSchedule {
  /** The test requires that each has been taken. */
  enum Step {
    APPEND,
    CONVERT,
    INTERRUPT_CONVERSION,
    HEAL,
    SETTLE,
    REMOVE_VERSION,
    KEEP,
    BACK_UP,
    RESTORE,
    STOP_WORKER,
    START_WORKERS,
    REPLACE_WORKER
  }

  private static final int STEPS = 50;

  private final GrowingDocument document;
  private final SplittableRandom random;
  private final boolean isOld;
  private final List<Runnable> backups = new ArrayList<>();
  private final List<Worker> stopped = new ArrayList<>();
  private final List<Worker> retired = new ArrayList<>();

  /** The versions that a user or a retention has removed, in whichever history. */
  private final Set<Long> removed = new HashSet<>();

  private boolean isRestored;

  SharingSchedule(long seed) {
    document = new GrowingDocument(seed, 4 + (int) (seed % 2));
    random = document.cluster.scheduler.random;
    isOld = seed % 3 == 0;
  }

  /** Returns what happened, and how often. */
  Map<String, Integer> run() {
    try (document) {
      var _ = isOld ? document.plantOld() : document.ingest(RECORDS.repeat(2), RECORDS.repeat(5));
      for (int count = 0; count < STEPS; count++) {
        Step step = random.nextInt(4) == 0 ? Step.APPEND : pick(List.of(Step.values()));
        List<Long> before = new ArrayList<>(listed());
        if (take(step)) {
          document.cluster.count(step.name());
        }
        if (step != Step.RESTORE) {
          before.removeAll(listed());
          removed.addAll(before);
        }
      }
      settleAndRead();
      take(Step.START_WORKERS);
      if (!isRestored && random.nextBoolean()) {
        removeAll();
      } else {
        for (Runnable backup : backups) {
          restore(backup);
          settleAndRead();
        }
      }
    }
    return document.cluster.counts;
  }

  private boolean take(Step step) {
    switch (step) {
      case APPEND -> {
        return append();
      }
      case CONVERT -> {
        return document.coordinator.run(this::convert);
      }
      case INTERRUPT_CONVERSION -> {
        document.coordinator.process.fork(this::convert);
        document.cluster.sleep(Duration.ofMillis(random.nextInt(150)));
        document.coordinator.kill();
        document.coordinator.start();
      }
      case HEAL -> document.heal();
      case SETTLE -> settleAndRead();
      case REMOVE_VERSION -> {
        if (listed().size() == 1) {
          return false;
        }
        document.catalog.removeVersion(NAME, pick(listed()));
      }
      case KEEP -> document.catalog.setRetention(NAME, random.nextInt(4));
      case BACK_UP -> backups.add(document.backUp());
      case RESTORE -> {
        if (backups.isEmpty()) {
          return false;
        }
        restore(pick(backups));
      }
      case STOP_WORKER -> {
        if (stopped.size() == 2) {
          return false;
        }
        stopped.add(pick(document.running()));
        stopped.getLast().kill();
      }
      case START_WORKERS -> {
        stopped.forEach(Worker::start);
        stopped.clear();
      }
      case REPLACE_WORKER -> {
        Worker worker = pick(document.running());
        document.addWorker();
        return document.retire(worker) && retired.add(worker);
      }
    }
    return true;
  }

  /** It takes two passes to see a pause in the appends. */
  private boolean convert() {
    boolean first = document.coordinator.conversions().pass();
    return document.coordinator.conversions().pass() || first;
  }

  /** DURABLE: at its acknowledgement, each file of an append is on three running machines. */
  private boolean append() {
    String content = pick(List.of("", "<x/>", RECORDS, RECORDS.repeat(4)));
    try {
      Version made =
          isOld || random.nextBoolean() ? document.append(content) : document.appendInside(content);
      assertThat(document.invariants.fewestCopies(made)).as("DURABLE").isGreaterThanOrEqualTo(3);
      return true;
    } catch (SpinecutException e) {
      if (!e.retryable() || (!isRestored && document.running().size() >= Conventions.COPIES)) {
        throw e;
      }
      document.cluster.count("append refused with " + e.code());
      return false;
    }
  }

  private void restore(Runnable backup) {
    backup.run();
    retired.forEach(worker -> document.catalog.removeMember(worker.id));
    isRestored = true;
  }

  /**
   * KEPT: a listed version is whole unless some history removed it. TOLD: one that has lost a file
   * is named in the status.
   */
  private void settleAndRead() {
    document.settle();
    List<Long> unavailable = document.unavailable();
    assertThat(unavailable.isEmpty())
        .as("TOLD: what to remove")
        .isEqualTo(document.health().unavailable() == 0);
    for (Version version : document.catalog.versions(NAME)) {
      if (unavailable.contains(version.getNumber())) {
        assertThat(removed).as("KEPT").contains(version.getNumber());
        document.cluster.count("named as unavailable");
      } else {
        assertThat(document.invariants.fewestCopies(version)).as("TOLD").isPositive();
        document.assertExact(version);
      }
    }
  }

  /** FREED: without a restore, no file outlasts its document. */
  private void removeAll() {
    document.catalog.removeDocument(NAME);
    document.settle();
    assertThat(document.running())
        .flatMap(it -> Stage.paths(it, "holdings/"))
        .as("FREED")
        .isEmpty();
    document.cluster.count("freed");
  }

  private List<Long> listed() {
    return document.catalog.versions(NAME).stream().map(Version::getNumber).toList();
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
