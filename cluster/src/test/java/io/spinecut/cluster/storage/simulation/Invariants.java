package io.spinecut.cluster.storage.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Worker;
import io.spinecut.formats.Format;
import io.spinecut.tree.spine.Manifest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What must hold. It looks at the simulated disks directly, not at what the workers say of them.
 */
public final class Invariants {
  private final SimulatedCluster cluster;
  private final CatalogView view;
  private final Map<String, List<String>> filesByUpload = new HashMap<>();
  private final IdentityHashMap<byte[], Boolean> checked = new IdentityHashMap<>();

  /** The machines whose durable copy of a file the test itself has destroyed. */
  private final Map<String, Set<String>> destroyed = new HashMap<>();

  public Invariants(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.view = new CatalogView(cluster.catalog);
  }

  /** Call it before a fault destroys a worker's disk. */
  void excuse(Worker worker) {
    durableFiles(worker).values().forEach(found -> excuse(worker, found.path));
  }

  /** Call it when a fault damages one file. */
  void excuse(Worker worker, String path) {
    if (path.startsWith("holdings/")) {
      destroyed.computeIfAbsent(key(path), _ -> new HashSet<>()).add(worker.machine);
    }
  }

  /**
   * DURABLE: from its commit until its removal, each file of a version has synced, intact copies on
   * three machines, less those that a fault has destroyed. It is checked at every commit and after
   * every deletion of a file.
   */
  public void durable() {
    Map<String, Set<String>> machines = new HashMap<>();
    destroyed.forEach((key, excused) -> machines.put(key, new HashSet<>(excused)));
    Map<String, Found> anywhere = new HashMap<>();
    for (Worker worker : cluster.workers) {
      Map<String, Found> files = durableFiles(worker);
      files
          .keySet()
          .forEach(key -> machines.computeIfAbsent(key, _ -> new HashSet<>()).add(worker.machine));
      anywhere.putAll(files);
    }
    view.refresh();
    for (Placement placement : view.placements()) {
      for (String file :
          filesByUpload.computeIfAbsent(placement.getUploadId(), id -> files(id, anywhere))) {
        boolean isNeeded =
            !placement.getOutlivedVersion() || file.startsWith(placement.getUploadId());
        if (isNeeded && machines.getOrDefault(file, Set.of()).size() < Conventions.COPIES) {
          throw new AssertionError("DURABLE: " + file + " is only on " + machines.get(file));
        }
      }
    }
  }

  /** On how many running machines the scarcest of a version's files is, shared ones included. */
  long fewestCopies(Version version) {
    Map<String, Set<String>> machines = new HashMap<>();
    Map<String, Found> anywhere = new HashMap<>();
    for (Worker worker : cluster.workers) {
      if (worker.process.isAlive()) {
        Map<String, Found> files = durableFiles(worker);
        files
            .keySet()
            .forEach(
                key -> machines.computeIfAbsent(key, _ -> new HashSet<>()).add(worker.machine));
        anywhere.putAll(files);
      }
    }
    return files(version.getUploadId(), anywhere).stream()
        .mapToLong(file -> machines.getOrDefault(file, Set.of()).size())
        .min()
        .orElseThrow();
  }

  private List<String> files(String upload, Map<String, Found> anywhere) {
    Version version = cluster.catalog.upload(upload).orElseThrow().getVersion();
    String manifestKey = upload + "/" + VersionInfo.of(version).manifestFile();
    List<String> files = new ArrayList<>(List.of(manifestKey));
    Found found = anywhere.get(manifestKey);
    if (found != null) {
      Manifest manifest = Manifest.fromBytes(found.bytes);
      for (int chunk = 0; chunk < manifest.chunkCount(); chunk++) {
        String segment = manifest.chunk(chunk).seenFromOutside(upload).segment();
        files.add(segment + "/" + Manifests.chunkFile(manifest, chunk));
      }
    }
    return files;
  }

  private record Found(String path, byte[] bytes) {}

  private Map<String, Found> durableFiles(Worker worker) {
    Map<String, Found> files = new HashMap<>();
    worker
        .disk
        .durable()
        .files()
        .forEach((path, bytes) -> {
          String name = path.substring(path.lastIndexOf('/') + 1);
          boolean permanent =
              (name.startsWith("chunk") || name.startsWith("manifest")) && !name.contains(".");
          if (permanent
              && checked.computeIfAbsent(bytes, _ -> isIntact(FileName.parse(name), bytes))) {
            files.put(key(path), new Found(path, bytes));
          }
        });
    return files;
  }

  private static boolean isIntact(FileName name, byte[] bytes) {
    return FileName.of(name.kind(), name.number(), bytes).equals(name);
  }

  private static String key(String path) {
    return path.substring(path.indexOf('/') + 1, path.indexOf('-'))
        + path.substring(path.lastIndexOf('/'));
  }

  /**
   * HEALED: once faults stop, the disks hold exactly three intact copies of the files of each
   * segment that a live version names, on three machines and on as many racks as there are, and
   * nothing else.
   */
  public void healed(List<Worker> inService) {
    destroyed.clear();
    durable();
    Map<String, List<Worker>> holders = new HashMap<>();
    for (Worker worker : cluster.workers) {
      for (String path : worker.disk.paths()) {
        if (worker.process.isAlive() && path.startsWith("holdings/")) {
          holders.computeIfAbsent(key(path), _ -> new ArrayList<>()).add(worker);
        }
      }
    }
    List<String> live = new ArrayList<>();
    view.placements().stream()
        .filter(each -> !each.getOutlivedVersion())
        .flatMap(each -> filesByUpload.getOrDefault(each.getUploadId(), List.of()).stream())
        .map(file -> file.substring(0, file.indexOf('/')))
        .distinct()
        .forEach(segment ->
            filesByUpload.getOrDefault(segment, List.of()).stream()
                .filter(file -> file.startsWith(segment + "/"))
                .forEach(live::add));
    assertThat(holders.keySet().stream().filter(file -> !live.contains(file)))
        .as("HEALED: garbage")
        .isEmpty();
    long racks = Math.min(Conventions.COPIES, racks(inService));
    holders.forEach((file, workers) -> {
      assertThat(workers).as("HEALED: the holders of " + file).hasSize(3).isSubsetOf(inService);
      assertThat(racks(workers)).as("HEALED: the racks of " + file).isEqualTo(racks);
    });
  }

  private static long racks(List<Worker> workers) {
    return workers.stream().map(worker -> worker.rack).distinct().count();
  }

  /** EXACT: a version reads back as its source, ingested by one process in one slice, does. */
  public void exact(Version version, Sample sample) {
    exact(version, List.of(sample));
  }

  /** The same for any one of some sources in one format. */
  void exact(Version version, List<Sample> samples) {
    var coordinator = cluster.coordinators.getFirst();
    String text =
        coordinator.run(() -> {
          var out = new ByteArrayOutputStream();
          try {
            Format format = samples.getFirst().format();
            coordinator.uploads().exports().export(version, format, out);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return out.toString(UTF_8);
        });
    assertThat(samples.stream().map(Sample::outcome).anyMatch(text::equals))
        .as("EXACT: version " + version.getNumber())
        .isTrue();
  }
}
