package io.spinecut.cluster.storage.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.ingest.Uploads;
import io.spinecut.cluster.storage.Health;
import io.spinecut.cluster.storage.StrayCopies;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Coordinator;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Worker;
import io.spinecut.formats.Format;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** One document on a simulated cluster, with what its users and its operator can do. */
final class GrowingDocument implements AutoCloseable {
  static final String NAME = OldVersion.DOCUMENT;
  static final String RECORDS = "<a n='1'><b>x</b></a>".repeat(100);

  /** Longer than any hold on files that nobody reads. */
  private static final Duration HOLDS = Duration.ofMinutes(10);

  final SimulatedCluster cluster;
  final Catalog catalog;
  final Invariants invariants;
  final Coordinator coordinator;

  /** By version number, which no restore gives twice. */
  private final Map<Long, String> texts = new HashMap<>();

  private Format format = Format.XML;
  private int uploads;

  GrowingDocument(long seed, int workers) {
    cluster = new SimulatedCluster(seed);
    catalog = cluster.catalog;
    invariants = new Invariants(cluster);
    IntStream.range(0, workers).forEach(_ -> addWorker());
    coordinator = cluster.addCoordinator();
  }

  Worker addWorker() {
    return cluster.addWorker("m" + cluster.workers.size(), "");
  }

  List<Worker> running() {
    return cluster.workers.stream().filter(it -> it.process.isAlive()).toList();
  }

  Version ingest(String inner, String outer) {
    String text = "<r><s>" + inner + "</s>" + outer + "</r>";
    return send(text, Optional.empty(), text);
  }

  /** A JSON object, as the release before the last change of chunks stored it. */
  Version plantOld() {
    OldVersion old = OldVersion.DIRECT.getFirst();
    Version version = old.plant(cluster);
    format = Format.JSON;
    texts.put(version.getNumber(), old.sample().outcome().strip());
    return version;
  }

  /** To the root. JSON gets the content as a string. */
  Version append(String content) {
    String text = text(latest());
    if (format == Format.JSON) {
      String member = "\"m" + uploads + "\":\"" + content + "\"}";
      return send(
          "{" + member, Optional.of(""), text.substring(0, text.length() - 1) + "," + member);
    }
    return send("<w>" + content + "</w>", Optional.of(""), text.replace("</r>", content + "</r>"));
  }

  Version appendInside(String content) {
    return send(
        "<w>" + content + "</w>",
        Optional.of("/r/s"),
        text(latest()).replace("</s>", content + "</s>"));
  }

  /** Returns the first version, over a third of which two appends then replace. */
  Version growWasteful() {
    Version first = ingest(RECORDS.repeat(2), RECORDS.repeat(5));
    appendInside(RECORDS);
    append(RECORDS.repeat(8));
    return first;
  }

  private Version send(String source, Optional<String> under, String outcome) {
    byte[] bytes = source.getBytes(UTF_8);
    String key = "r" + catalog.changes(0, 0).getEpoch() + "-" + uploads++;
    var request =
        new Uploads.Request("ada", NAME, key, OptionalLong.empty(), format, bytes.length, under);
    Version made =
        coordinator.run(() -> {
          try {
            return coordinator.uploads().put(request, null, new ByteArrayInputStream(bytes));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    texts.put(made.getNumber(), outcome);
    return made;
  }

  Version latest() {
    return catalog.resolve(NAME, Conventions.LATEST, Duration.ZERO);
  }

  private String text(Version version) {
    return Objects.requireNonNull(texts.get(version.getNumber()));
  }

  void assertExact(Version version) {
    invariants.exact(version, Sample.of(format, text(version).getBytes(UTF_8)));
  }

  /** The workers that have any of the version's own files of a kind. */
  List<Worker> holders(Version version, String kind) {
    return holders(version.getUploadId(), kind);
  }

  List<Worker> holders(String upload, String kind) {
    return cluster.workers.stream()
        .filter(it ->
            Stage.paths(it, "/" + upload + "-").stream()
                .anyMatch(path -> path.contains("/" + kind)))
        .toList();
  }

  /** Returns what restores the catalog, after which running workers register again. */
  Runnable backUp() {
    Runnable restore = cluster.state.backUp();
    return () -> {
      cluster.sleep(Duration.ofSeconds(1));
      restore.run();
      for (Worker worker : running()) {
        worker.kill();
        worker.start();
      }
      coordinator.peers().view().refresh();
    };
  }

  boolean convert() {
    return coordinator.run(coordinator.conversions()::pass);
  }

  void heal() {
    for (int pass = 0; coordinator.run(coordinator.healer()::pass); pass++) {
      assertThat(pass).as("the healer never rests").isLessThan(100);
    }
  }

  /** Converts, compacts, repairs and deletes all that a restarted coordinator would. */
  void settle() {
    for (int round = 0; round < 3; round++) {
      coordinator.kill();
      cluster.sleep(HOLDS);
      catalog.members();
      coordinator.start();
      heal();
      cluster.sleep(SimulatedCluster.SETTINGS.repairDelay());
      heal();
      convert();
      while (convert()) {}
    }
  }

  /** Drains a worker, and if the cluster then calls it drained, forgets it and wipes its disk. */
  boolean retire(Worker worker) {
    worker.setState(Member.State.DRAINING);
    heal();
    if (!isDrained(worker)) {
      catalog.undoDrain(worker.id, worker.store().diskId());
      heal();
      return false;
    }
    destroy(worker);
    catalog.removeMember(worker.id);
    return true;
  }

  boolean isDrained(Worker worker) {
    CatalogView view = coordinator.peers().view();
    view.refresh();
    Member member = view.member(worker.id).orElseThrow();
    return !health().disksInUse().contains(member.getDiskId())
        && !coordinator.run(() -> new StrayCopies(coordinator.peers()).areNeeded(member));
  }

  void destroy(Worker worker) {
    worker.kill();
    worker.disk.restore(new SimulatedDisk.Snapshot(Map.of()));
  }

  Health health() {
    CatalogView view = coordinator.peers().view();
    view.refresh();
    return Health.of(
        view, member -> running().stream().anyMatch(it -> it.id.equals(member.getId())));
  }

  /** The versions that {@code status} names. */
  List<Long> unavailable() {
    return new CatalogView(catalog)
        .versionsOf(health().unavailableUploads(), _ -> true)
        .map(Version::getNumber)
        .toList();
  }

  @Override
  public void close() {
    cluster.close();
  }
}
