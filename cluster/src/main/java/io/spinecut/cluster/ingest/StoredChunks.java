package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.proto.ChunkCopies;
import io.spinecut.cluster.storage.Groups;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.tree.spine.Manifest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Tells workers where the chunks of a committed version are. */
record StoredChunks(Services services, Version version, Manifest manifest) {
  ChunkCopies copies(int chunk, Member reader) {
    return copies(services, file(chunk), folders(chunk), reader);
  }

  String file(int chunk) {
    return Manifests.chunkFile(manifest, chunk).toString();
  }

  /** The same for any file. */
  static ChunkCopies copies(
      Services services, String file, Map<Long, Holding> folders, Member reader) {
    var copies = ChunkCopies.newBuilder().setFile(file);
    Optional.ofNullable(folders.get(reader.getDiskId())).ifPresent(copies::setOwn);
    return copies.addAllSources(services.roster().sources(folders)).build();
  }

  /** The chunk's folder on each disk that has it. */
  Map<Long, Holding> folders(int chunk) {
    Placement placement = services.peers().view().placement(version, manifest.segmentOf(chunk));
    int group = placement.getChunkGroups(manifest.numberOf(chunk));
    Map<Long, Holding> folders = new LinkedHashMap<>();
    placement
        .getGroups(group)
        .getDisksList()
        .forEach(disk -> folders.put(disk, Groups.holding(placement, group, disk)));
    return folders;
  }
}
