package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.state.Lineage;
import io.spinecut.cluster.ingest.proto.Product;
import io.spinecut.cluster.ingest.proto.RewriteRequest;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.tree.memory.Views;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.splice.Repacking;
import io.spinecut.tree.splice.Rewrite;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The compaction of a version that an append made. Each new chunk is a group, on the disks that
 * have most of what goes into it.
 */
final class RepackedChunks implements NewChunks {
  /** A segment is left once a version uses less of it than this. */
  private static final double LEAST_USED = 0.75;

  /** About how much source a plan takes from segments that it leaves, and as much around gaps. */
  record Bound(long bytes, int chunks) {
    /**
     * The switch is one command, with room for some 30,000 groups. A plan can have four times this
     * many, and leaves the rest to the next.
     */
    static final Bound WIDEST = new Bound(Long.MAX_VALUE, 7_000);
  }

  private final StoredChunks old;
  private final Map<String, Repacking.Successor> successors;
  private final Repacking repacking;
  private final List<Rewrite> rewrites;
  private final boolean leavesMostlyWaste;
  private final Set<Integer> made = ConcurrentHashMap.newKeySet();

  RepackedChunks(
      StoredChunks old,
      Map<String, Repacking.Successor> successors,
      Aim aim,
      Bound bound,
      boolean hasOmittedGaps) {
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
    long most = Math.min(bound.bytes, (long) bound.chunks * chunkBytes);
    boolean closesGaps = aim != Aim.FORMAT && (hasOmittedGaps || !isRepacked());
    boolean freesSpace = aim == Aim.SPEED_AND_SPACE;
    Set<String> leaving = new LinkedHashSet<>(freesSpace ? partlyDead(List.of()) : List.of());
    leaving.addAll(aim == Aim.FORMAT ? List.of() : appendedInOlderFormats());
    repacking =
        !leaving.isEmpty() || (freesSpace && closesGaps)
            ? leave(leaving, freesSpace, chunkBytes, most)
            : new Repacking(manifest, closesGaps ? chunkBytes : 0, _ -> false, most);
    rewrites = repacking.rewrites();
    leavesMostlyWaste =
        aim == Aim.SPEED_AND_SPACE
            && uses(rewrites).stream().mapToLong(it -> it.allBytes - it.namedBytes).sum()
                > IntStream.range(0, manifest.chunkCount()).mapToLong(manifest::chunkBytes).sum();
  }

  /** The gaps that one compaction leaves, another would too, and a version can have only a few. */
  private boolean isRepacked() {
    Manifest manifest = old.manifest();
    return Lineage.of(old.version().getUploadId()) == Lineage.COMPACTED
        && IntStream.range(0, manifest.chunkCount())
            .anyMatch(chunk -> manifest.segmentOf(chunk).equals(Manifest.OWN_SEGMENT));
  }

  /**
   * Closing gaps replaces chunks too, which may leave further segments partly dead. A bounded plan
   * begins with the emptiest, since a segment frees nothing until all of it has been left.
   */
  private Repacking leave(Set<String> leaving, boolean freesSpace, int chunkBytes, long mostBytes) {
    Manifest manifest = old.manifest();
    Map<String, List<Integer>> chunks = chunksBySegment();
    Repacking plan;
    do {
      List<Integer> inOrder =
          leaving.stream().flatMap(it -> chunks.getOrDefault(it, List.of()).stream()).toList();
      plan = new Repacking(manifest, chunkBytes, inOrder, mostBytes);
    } while (freesSpace && leaving.addAll(partlyDead(plan.rewrites())));
    return plan;
  }

  private List<String> appendedInOlderFormats() {
    return chunksBySegment().keySet().stream()
        .filter(segment -> {
          Placement placement = old.services().peers().view().placement(old.version(), segment);
          return placement.getAppended() && Backlog.hasOlderFormat(placement);
        })
        .toList();
  }

  /** What is worth having of a version. Each includes those before it. */
  enum Aim {
    /** It names converted chunks in place of old ones, and writes none. */
    FORMAT,
    SPEED,
    /** It leaves segments that are partly dead. That is of no use while all versions are kept. */
    SPEED_AND_SPACE
  }

  /** The emptiest first. */
  private List<String> partlyDead(List<Rewrite> planned) {
    return uses(planned).stream()
        .filter(it -> it.share() < LEAST_USED)
        .sorted(Comparator.comparingDouble(Use::share))
        .map(Use::segment)
        .toList();
  }

  /** How much of a segment the version names. */
  private record Use(String segment, long namedBytes, long allBytes) {
    double share() {
      return (double) namedBytes / allBytes;
    }
  }

  /** Of each segment of which some chunks would be named, and some not. */
  private List<Use> uses(List<Rewrite> planned) {
    Manifest manifest = old.manifest();
    Set<Integer> replaced =
        planned.stream().flatMap(it -> it.inputs().stream()).collect(Collectors.toSet());
    List<Use> uses = new ArrayList<>();
    chunksBySegment()
        .forEach((segment, chunks) -> {
          List<Integer> named = chunks.stream().filter(it -> !replaced.contains(it)).toList();
          List<Group> groups =
              old.services().peers().view().placement(old.version(), segment).getGroupsList();
          if (!named.isEmpty()
              && named.size() < groups.stream().mapToLong(Group::getChunks).sum()) {
            uses.add(
                new Use(
                    segment,
                    named.stream().mapToLong(manifest::chunkBytes).sum(),
                    groups.stream().mapToLong(Group::getBytes).sum()));
          }
        });
    return uses;
  }

  private Map<String, List<Integer>> chunksBySegment() {
    return IntStream.range(0, old.manifest().chunkCount())
        .boxed()
        .collect(
            Collectors.groupingBy(old.manifest()::segmentOf, TreeMap::new, Collectors.toList()));
  }

  boolean omitsGaps() {
    return repacking.omitsGaps();
  }

  /** Whether replaced chunks will still take more space than the version itself. */
  boolean leavesMostlyWaste() {
    return leavesMostlyWaste;
  }

  /** How many chunks workers have made so far. */
  int made() {
    return made.size();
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
  public long throttledBytes(int chunk) {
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
    Product product = old.services().network().ingest(worker.getAddress()).rewrite(request.build());
    made.add(chunk);
    return product;
  }

  @Override
  public Manifest manifest(List<byte[]> reports) {
    return repacking.finish(
        old.version().getUploadId(), successors, Views.map(reports, Rewrite.Result::fromBytes));
  }
}
