package io.spinecut.cluster.purge;

import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.ingest.Blanks;
import io.spinecut.cluster.storage.Copies;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Groups;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.spine.Manifest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mends what a purge of release 0.6.0 could do to the version that it kept. If a user removed that
 * meanwhile, its description was blanked, though later versions name its chunks. Repair and backups
 * find a segment's files only through the manifest that the description names.
 */
public final class BlankedSegments {
  private static final Logger LOG = LoggerFactory.getLogger(BlankedSegments.class);

  public static final Duration TICK = Duration.ofSeconds(10);

  private final Peers peers;
  private long epoch;

  /** The segments that are known to have a description in this epoch. */
  private final Set<String> sound = new HashSet<>();

  public BlankedSegments(Peers peers) {
    this.peers = peers;
  }

  /** Call it from one thread. A kept version shares nothing, so few segments need a look. */
  public void tick() {
    if (!peers.view().isUpgraded()) {
      return;
    }
    if (epoch != peers.view().position().epoch()) {
      epoch = peers.view().position().epoch();
      sound.clear();
    }
    List<Placement> suspects =
        peers.view().placements().stream()
            .filter(it -> it.getOutlivedVersion() && !it.getAppended())
            .toList();
    sound.retainAll(suspects.stream().map(Placement::getUploadId).collect(Collectors.toSet()));
    for (Placement segment : suspects) {
      if (!sound.contains(segment.getUploadId()) && isSoundOrMended(segment)) {
        sound.add(segment.getUploadId());
      }
    }
  }

  private boolean isSoundOrMended(Placement segment) {
    Upload record = peers.catalog().upload(segment.getUploadId()).orElseThrow();
    if (!Blanks.isBlank(record.getVersion())) {
      return true;
    }
    for (Member holder : Groups.holders(peers.view(), segment.getGroups(0))) {
      try {
        if (mend(record, segment, holder)) {
          return true;
        }
      } catch (SpinecutException e) {
        LOG.warn(
            "Upload {} can't be mended from {}: {}",
            record.getId(),
            holder.getId(),
            e.getMessage());
      }
    }
    return false;
  }

  /** The folder may have a rival's manifest too. Only the right one gives the group's digest. */
  private boolean mend(Upload record, Placement segment, Member holder) {
    for (FileName file :
        peers.storage(holder).list(Groups.holding(segment, 0, holder.getDiskId()))) {
      if (file.kind() != FileName.Kind.MANIFEST) {
        continue;
      }
      byte[] content =
          new Copies(peers.network()).read(file, Groups.sources(peers.view(), segment, 0));
      Manifest manifest = Manifest.fromBytes(content);
      if (digestOfFirstGroup(segment, file, manifest) == segment.getGroups(0).getDigest()) {
        Command.OnPurge.Builder step = PurgeJob.on(record.getDocument());
        step.getMendBuilder()
            .setUploadId(record.getId())
            .setBlank(Blanks.ALL.getInfo())
            .setInfo(VersionInfo.of(file, manifest).toBytes());
        var _ = peers.catalog().purge(step.build());
        LOG.info(
            "Upload {} of '{}' has its description again", record.getId(), record.getDocument());
        return true;
      }
    }
    return false;
  }

  private static long digestOfFirstGroup(Placement segment, FileName file, Manifest manifest) {
    List<FileName> files = new ArrayList<>(List.of(file));
    for (int chunk = 0; chunk < manifest.chunkCount(); chunk++) {
      int number = manifest.numberOf(chunk);
      if (manifest.segmentOf(chunk).equals(Manifest.OWN_SEGMENT)
          && number < segment.getChunkGroupsCount()
          && segment.getChunkGroups(number) == 0) {
        files.add(Manifests.chunkFile(manifest, chunk));
      }
    }
    return FileName.digest(files);
  }
}
