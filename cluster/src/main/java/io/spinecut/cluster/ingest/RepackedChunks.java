package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.ingest.proto.Product;
import io.spinecut.cluster.ingest.proto.RewriteRequest;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.splice.Repacking;
import io.spinecut.tree.splice.Rewrite;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The compaction of a version that an append made. Each new chunk is a group, on the disks that
 * have most of what goes into it.
 */
final class RepackedChunks implements NewChunks {
  /** A segment is left once a version uses less of it than this. */
  private static final double LEAST_USED = 0.75;

  /**
   * The switch is one command, with room for some 30,000 groups. A plan can have four times this
   * many, and leaves the rest to the next.
   */
  private static final int MOST_CHUNKS = 7_000;

  private final StoredChunks old;
  private final Map<String, Repacking.Successor> successors;
  private final Repacking repacking;
  private final List<Rewrite> rewrites;

  RepackedChunks(
      StoredChunks old, Map<String, Repacking.Successor> successors, Aim aim, long mostBytes) {
    this.old = old;
    this.successors = successors;
    Manifest manifest = old.manifest();
    Services services = old.services();
    int chunkBytes =
        SliceSizes.of(
                manifest.sourceBytes(),
                services.roster().workers(),
                services.peers().settings().maxSliceBytes())
            .merged();
    long most = Math.min(mostBytes, (long) MOST_CHUNKS * chunkBytes);
    boolean closesGaps = aim != Aim.FORMAT && !isRepacked();
    repacking =
        aim == Aim.SPEED_AND_SPACE && (closesGaps || !partlyDead(List.of()).isEmpty())
            ? freeingSpace(chunkBytes, most)
            : new Repacking(manifest, closesGaps ? chunkBytes : 0, _ -> false);
    rewrites = repacking.rewrites();
  }

  /** The gaps that one compaction leaves, another would too, and a version can have only a few. */
  private boolean isRepacked() {
    Manifest manifest = old.manifest();
    return old.version().getUploadId().endsWith(Conventions.CONVERTED)
        && IntStream.range(0, manifest.chunkCount())
            .anyMatch(chunk -> manifest.segmentOf(chunk).equals(Manifest.OWN_SEGMENT));
  }

  /** Closing gaps replaces chunks too, which may leave further segments partly dead. */
  private Repacking freeingSpace(int chunkBytes, long mostBytes) {
    Manifest manifest = old.manifest();
    Set<String> leaving = partlyDead(List.of());
    Repacking plan;
    do {
      plan =
          new Repacking(
              manifest,
              chunkBytes,
              chunk -> leaving.contains(manifest.segmentOf(chunk)),
              mostBytes);
    } while (leaving.addAll(partlyDead(plan.rewrites())));
    return plan;
  }

  /** What is worth having of a version. Each includes those before it. */
  enum Aim {
    /** It names converted chunks in place of old ones, and writes none. */
    FORMAT,
    SPEED,
    /** It leaves segments that are partly dead. That is of no use while all versions are kept. */
    SPEED_AND_SPACE
  }

  private Set<String> partlyDead(List<Rewrite> planned) {
    Manifest manifest = old.manifest();
    Set<Integer> replaced =
        planned.stream().flatMap(it -> it.inputs().stream()).collect(Collectors.toSet());
    Map<String, Long> used = new HashMap<>();
    Map<String, Long> counts = new HashMap<>();
    for (int chunk = 0; chunk < manifest.chunkCount(); chunk++) {
      if (!replaced.contains(chunk)) {
        used.merge(manifest.segmentOf(chunk), manifest.chunkBytes(chunk), Long::sum);
        counts.merge(manifest.segmentOf(chunk), 1L, Long::sum);
      }
    }
    Set<String> dead = new HashSet<>();
    used.forEach((segment, bytes) -> {
      List<Group> groups =
          old.services().peers().view().placement(old.version(), segment).getGroupsList();
      if (counts.getOrDefault(segment, 0L) < groups.stream().mapToLong(Group::getChunks).sum()
          && bytes < LEAST_USED * groups.stream().mapToLong(Group::getBytes).sum()) {
        dead.add(segment);
      }
    });
    return dead;
  }

  boolean changesAnything() {
    return !rewrites.isEmpty() || !successors.isEmpty();
  }

  @Override
  public List<Group> homes() {
    return rewrites.isEmpty()
        ? List.of(home(Map.of(0, 0L)))
        : rewrites.stream().map(repacking::shares).map(this::home).toList();
  }

  private Group home(Map<Integer, Long> shares) {
    int largest = Collections.max(shares.entrySet(), Map.Entry.comparingByValue()).getKey();
    return Group.newBuilder()
        .addAllDisks(old.folders(largest).keySet())
        .setBytes(sum(shares))
        .build();
  }

  private static long sum(Map<Integer, Long> shares) {
    return shares.values().stream().mapToLong(Long::longValue).sum();
  }

  @Override
  public int count() {
    return rewrites.size();
  }

  /** The plan depends on the workers, and on the document's other versions. */
  @Override
  public boolean isRepeatable() {
    return false;
  }

  @Override
  public long inputBytes(int chunk) {
    return sum(repacking.shares(rewrites.get(chunk)));
  }

  @Override
  public Product make(int chunk, Member worker, Target target) {
    Rewrite rewrite = rewrites.get(chunk);
    var request =
        RewriteRequest.newBuilder()
            .setTarget(target)
            .setPlan(ByteString.copyFrom(rewrite.toBytes()))
            .addAllInputs(rewrite.inputs().stream().map(it -> old.copies(it, worker)).toList())
            .setNumber(chunk)
            .setChecked(true);
    return old.services().network().ingest(worker.getAddress()).rewrite(request.build());
  }

  @Override
  public Manifest manifest(List<ByteString> reports) {
    return repacking.finish(
        old.version().getUploadId(),
        successors,
        reports.stream().map(it -> Rewrite.Result.fromBytes(it.toByteArray())).toList());
  }
}
