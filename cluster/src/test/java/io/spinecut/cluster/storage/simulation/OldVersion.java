package io.spinecut.cluster.storage.simulation;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.Dealer;
import io.spinecut.cluster.ingest.proto.SourceDescription;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Groups;
import io.spinecut.cluster.storage.Holdings;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.formats.Format;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.file.BlobFile;
import io.spinecut.tree.file.StoredFormat;
import io.spinecut.tree.spine.ChunkReport;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.write.ChunkConverter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** The files of a version that an earlier release stored, which can be put on a cluster. */
record OldVersion(Sample sample, Map<FileName, byte[]> files) {
  static final String DOCUMENT = "old";
  static final List<OldVersion> ALL =
      Stream.of("1/xml", "1/json", "2/xml").map(OldVersion::read).toList();

  /** Those in version 3 or 4 of chunks, which can be appended to. */
  static final List<OldVersion> DIRECT =
      Stream.of("3-parts/json", "3-parts/xml", "3/xml", "3-appendix/json", "4/xml", "4/json")
          .map(OldVersion::read)
          .toList();

  private static final int GROUPS = 3;

  private static OldVersion read(String name) {
    Path folder = Path.of("../query/src/test/resources/stored", name);
    try {
      Map<FileName, byte[]> files = new LinkedHashMap<>();
      byte[] manifest = Files.readAllBytes(folder.resolve("manifest"));
      files.put(FileName.of(FileName.Kind.MANIFEST, 0, manifest), manifest);
      for (int chunk = 0; chunk < Manifest.fromBytes(manifest).chunkCount(); chunk++) {
        byte[] bytes = Files.readAllBytes(folder.resolve(chunk + ".chunk"));
        files.put(FileName.of(FileName.Kind.CHUNK, chunk, bytes), bytes);
      }
      Format format = Format.parse(folder.getFileName().toString());
      return new OldVersion(Sample.of(format, Files.readAllBytes(folder.resolve("source"))), files);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The files that a conversion makes of it. */
  OldVersion converted() {
    var made = new LinkedHashMap<FileName, byte[]>();
    List<FileName> names = List.copyOf(files.keySet());
    List<ChunkReport> reports = new ArrayList<>();
    for (FileName name : names.subList(1, names.size())) {
      var out = new ByteArrayOutputStream();
      reports.add(
          ChunkConverter.convert(MemorySegment.ofArray(bytes(name)), out, TileLimits.DEFAULT));
      made.put(FileName.of(name.kind(), name.number(), out.toByteArray()), out.toByteArray());
    }
    byte[] manifest = Manifest.fromBytes(bytes(names.getFirst())).converted(reports).toBytes();
    made.putFirst(FileName.of(FileName.Kind.MANIFEST, 0, manifest), manifest);
    return new OldVersion(sample, made);
  }

  /** Writes and commits it as that release did. */
  Version plant(SimulatedCluster cluster) {
    return plant(cluster, "");
  }

  Version plant(SimulatedCluster cluster, String key) {
    var source = SourceDescription.newBuilder().setFormat(sample.format().toString()).build();
    Catalog catalog = cluster.catalog;
    Upload upload =
        catalog.beginUpload(
            "ada",
            DOCUMENT,
            key,
            OptionalLong.empty(),
            ByteString.copyFrom(Envelope.wrap(source)),
            Duration.ofHours(1));
    Placement placement = write(cluster, upload.getId());
    FileName manifest = files.keySet().iterator().next();
    VersionInfo info = VersionInfo.of(manifest, Manifest.fromBytes(bytes(manifest)));
    return catalog.commit(upload.getId(), upload.getAttempt(), placement, info.toBytes());
  }

  /** Puts its files on the workers, and tells the catalog nothing. */
  Placement write(SimulatedCluster cluster, String upload) {
    Dealer dealer = new Dealer(upload, cluster.catalog.members());
    Placement.Builder placement =
        Placement.newBuilder().setChunkFormat(DIRECT.contains(this) ? chunkFormat() : 0);
    for (int chunk = 0; chunk < files.size() - 1; chunk++) {
      placement.addChunkGroups(chunk % GROUPS);
    }
    for (int group = 0; group < GROUPS; group++) {
      int index = group;
      List<FileName> names =
          files.keySet().stream().filter(file -> file.number() % GROUPS == index).toList();
      for (Member holder : dealer.group(group)) {
        var worker =
            cluster.workers.stream()
                .filter(w -> w.id.equals(holder.getId()))
                .findAny()
                .orElseThrow();
        var target = Holdings.target(holder.getDiskId(), Holdings.of(upload, group, 0));
        names.forEach(name -> worker.store().write(target, name, out -> out.write(bytes(name))));
      }
      placement.addGroups(Groups.of(dealer.group(group), names, 0));
    }
    return placement.build();
  }

  private int chunkFormat() {
    byte[] chunk = List.copyOf(files.values()).getLast();
    return new BlobFile(MemorySegment.ofArray(chunk), StoredFormat.CHUNK).claimedVersion();
  }

  private byte[] bytes(FileName name) {
    return files.getOrDefault(name, new byte[0]);
  }
}
