package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.Lineage;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.file.StoredFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What is still to be converted.
 *
 * @param placements of the segments whose chunks have an older format, and no converted copy
 * @param olderNodes the workers and coordinators, up or down, that run an earlier release
 */
public record Backlog(List<Placement> placements, List<String> olderNodes) {
  public static final int CHUNK_FORMAT = StoredFormat.CHUNK.version();

  /** Chunks in this format or a later one are read as they are, and can be appended to. */
  public static final int OLDEST_DIRECT_FORMAT = 3;

  /** That of release 0.4.0, the first that could append. */
  private static final int APPENDING_FORMAT = 4;

  public static Backlog of(CatalogView view) {
    return new Backlog(
        current(view).filter(Backlog::isUnconverted).toList(),
        view.members().stream().filter(Backlog::isOlder).map(Member::getId).toList());
  }

  /** One placement for each version: the old files of a converted one may still be held. */
  public static List<Placement> versions(CatalogView view) {
    return current(view).filter(placement -> !placement.getOutlivedVersion()).toList();
  }

  /** The uploads that conversions and compactions have begun to write, and not switched to. */
  static List<String> begun(CatalogView view) {
    return current(view)
        .filter(placement -> placement.getConvertedChunks() > 0)
        .flatMap(placement -> laterUploads(placement).stream().limit(1))
        .toList();
  }

  /** The placements that no conversion has replaced. */
  private static Stream<Placement> current(CatalogView view) {
    List<Placement> all = view.placements();
    Set<String> uploads = all.stream().map(Placement::getUploadId).collect(Collectors.toSet());
    return all.stream()
        .filter(placement -> laterUploads(placement).stream().noneMatch(uploads::contains));
  }

  /** What an append wrote gets the present format from a compaction instead. */
  public static boolean isUnconverted(Placement placement) {
    return hasOlderFormat(placement) && !placement.getAppended();
  }

  public static boolean hasOlderFormat(Placement placement) {
    return placement.getChunkFormat() < CHUNK_FORMAT;
  }

  /**
   * The IDs under which it may have been written anew. A conversion or a compaction writes the
   * first, unless that is a purge's.
   */
  public static List<String> laterUploads(Placement placement) {
    String upload = placement.getUploadId();
    List<String> later = new ArrayList<>();
    if (placement.getAppended()) {
      later.addAll(Conventions.compactions(upload));
      // Release 0.4.0 left a compaction unmarked if it shared nothing, so that may be converted.
      if (hasOlderFormat(placement) && Lineage.of(upload) != Lineage.COMPACTED) {
        later.add(Conventions.converted(upload));
      }
      later.addAll(Conventions.rewrites(upload));
      return later;
    }
    int oldest = Math.max(placement.getChunkFormat() + 1, Conventions.FIRST_CONVERTED_FORMAT);
    for (int format = CHUNK_FORMAT; format >= oldest; format--) {
      later.add(Conventions.converted(upload, format));
    }
    return later;
  }

  /** The format of the chunks under one of a placement's later IDs. */
  public static int formatOf(Placement placement, String laterUpload) {
    if (placement.getAppended() || Lineage.of(laterUpload) == Lineage.CONVERTED) {
      return CHUNK_FORMAT;
    }
    return Lineage.of(laterUpload) == Lineage.COMPACTED ? APPENDING_FORMAT : OLDEST_DIRECT_FORMAT;
  }

  /** Refuses, for now, what a node from before 0.4.0 would get wrong. */
  public static void requireUpgraded(CatalogView view, String things) {
    if (!view.isFormat5()
        || view.members().stream().anyMatch(it -> it.getChunkFormat() < APPENDING_FORMAT)) {
      throw SpinecutException.unavailable(
          "OLDER_NODES",
          things + " begin once every node runs this release; see 'spinecut status'");
    }
  }

  /**
   * Whether work could reach a node of an earlier release. It reaches no dead worker, and an
   * upgraded catalog serves no older coordinator.
   */
  public static boolean hasOlderInService(CatalogView view) {
    return view.members().stream()
        .filter(it ->
            it.getRole() == Member.Role.WORKER ? !MemberStates.isDead(it) : !view.isUpgraded())
        .anyMatch(Backlog::isOlder);
  }

  /** Whether it runs any earlier release. */
  public static boolean isOlder(Member member) {
    return lacksChunkFormat(member) || member.getCatalogFormat() < CatalogState.FORMAT;
  }

  public static boolean lacksChunkFormat(Member member) {
    return member.getChunkFormat() < CHUNK_FORMAT;
  }

  public long chunksLeft() {
    return placements.stream()
        .mapToLong(placement -> placement.getChunkGroupsCount() - placement.getConvertedChunks())
        .sum();
  }
}
