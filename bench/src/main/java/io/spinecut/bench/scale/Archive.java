package io.spinecut.bench.scale;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.Dealer;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Groups;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.tree.spine.Manifest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SplittableRandom;

/** The real catalog, holding versions that were dealt to workers as an ingest would deal them. */
final class Archive {
  /** A committed version, with a manifest of its own. */
  record Entry(Version version, Manifest manifest, Miniature miniature) {}

  private final Catalog catalog = InProcessCatalog.create();
  private final CatalogView view = new CatalogView(catalog);
  private final Map<String, Entry> entries = new LinkedHashMap<>();
  private final SplittableRandom disks;

  Archive(int workers) {
    disks = new SplittableRandom(workers);
    for (int worker = 1; worker <= workers; worker++) {
      register(worker);
    }
    view.refresh();
  }

  Member register(int worker) {
    return catalog.register(
        Member.newBuilder()
            .setId("w" + worker)
            .setAddress("m" + worker + ":7410")
            .setMachine("m" + worker)
            .setDiskId(disks.nextLong(1, Long.MAX_VALUE))
            .setCores(SimulatedWorker.CORES)
            .build());
  }

  void add(Miniature miniature) {
    byte[] bytes = miniature.manifest().toBytes();
    Manifest manifest = Manifest.fromBytes(bytes);
    Upload upload =
        catalog.beginUpload(
            "bench",
            "d" + entries.size(),
            "",
            OptionalLong.empty(),
            ByteString.EMPTY,
            Duration.ofHours(1));
    FileName file = FileName.of(FileName.Kind.MANIFEST, 0, bytes);
    Version version =
        catalog.commit(
            upload.getId(),
            upload.getAttempt(),
            deal(upload.getId(), manifest, file),
            VersionInfo.of(file, manifest).toBytes());
    entries.put(upload.getId(), new Entry(version, manifest, miniature));
    view.refresh();
  }

  private Placement deal(String upload, Manifest manifest, FileName manifestFile) {
    Dealer dealer = new Dealer(upload, view.members());
    Placement.Builder placement = Placement.newBuilder().setUploadId(upload);
    List<List<FileName>> files = new ArrayList<>();
    for (int chunk = 0; chunk < manifest.chunkCount(); chunk++) {
      int turn = dealer.turn(chunk);
      if (turn == files.size()) {
        files.add(new ArrayList<>());
      }
      files.get(turn).add(Manifests.chunkFile(manifest, chunk));
      placement.addChunkGroups(turn);
    }
    for (int turn = 0; turn < files.size(); turn++) {
      placement.addGroups(Groups.of(dealer.group(turn), files.get(turn), 0));
    }
    // Beside a miniature's chunks the manifest would outweigh whole workers, so it counts no bytes.
    files.getFirst().add(manifestFile);
    placement.getGroupsBuilder(0).setDigest(FileName.digest(files.getFirst()));
    return placement.build();
  }

  Catalog catalog() {
    return catalog;
  }

  CatalogView view() {
    return view;
  }

  List<Entry> entries() {
    return List.copyOf(entries.values());
  }

  Miniature miniature(String upload) {
    return Objects.requireNonNull(entries.get(upload)).miniature();
  }
}
