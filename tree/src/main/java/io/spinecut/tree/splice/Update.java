package io.spinecut.tree.splice;

import io.spinecut.tree.Extent;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Rim;
import io.spinecut.tree.Skeleton;
import io.spinecut.tree.census.Census;
import io.spinecut.tree.census.DepthProfile;
import io.spinecut.tree.memory.Views;
import io.spinecut.tree.spine.Manifest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Plans a version in which some nodes are deleted and some have other values. It shares every chunk
 * that has none of them, and none of the texts that they part.
 *
 * <p>The census loses what the old chunks held and gains what the new ones hold. If a name has lost
 * a type or an end of its range, or the document its deepest node, further chunks are read until
 * that turns up again.
 */
public final class Update {
  /**
   * Runs tasks that make no chunk, wherever their inputs are, and gives their reports. The list is
   * read again until the manifest is made, so it may keep them out of the heap.
   */
  public interface Inspector {
    List<byte[]> run(List<UpdateTask> tasks);
  }

  private static final int MOST_SURVEYED_AT_ONCE = 256;

  private final Manifest base;
  private final Inspector inspector;
  private final EditRules rules;
  private final Tour tour;
  private final Counts whole = new Counts(new Census(), new DepthProfile());
  private final Census listing;
  private final long[] depths;
  private final Map<Integer, List<Integer>> piecesOfChunk;

  /** Packed, since each has a tally for every listed name. */
  private final Map<Integer, Supplier<byte[]>> reports = new HashMap<>();

  private final EditedTour edited;
  private final Assembly assembly;
  private final List<UpdateTask> revisions = new ArrayList<>();
  private long deleted;
  private long replaced;

  /**
   * Throws if an edit is refused.
   *
   * @param chunks those that have {@link Edits}
   */
  public Update(Manifest base, boolean isXml, Set<Integer> chunks, Inspector inspector) {
    this.base = base;
    this.inspector = inspector;
    rules = new EditRules(isXml, base.csvColumns());
    tour = new Tour(base, 0);
    base.addTo(whole.names(), whole.depths());
    listing = whole.names().withoutNodes();
    Skeleton skeleton = base.skeleton();
    depths = new long[skeleton.size()];
    for (int piece = 0; piece < depths.length; piece++) {
      int parent = skeleton.parent(piece);
      depths[piece] = parent < 0 ? 0 : depths[parent] + skeleton.extent(parent).levels();
    }
    piecesOfChunk =
        IntStream.range(0, depths.length).boxed().collect(Collectors.groupingBy(base::chunkOf));
    // A chunk may be listed though no piece lies in it.
    edited =
        inspectUntilSettled(
            chunks.stream().filter(piecesOfChunk::containsKey).collect(Collectors.toSet()));
    Map<Stretch, EditedTour.Part> parts = new LinkedHashMap<>();
    edited.parts().forEach(part -> parts.put(part.stretch, part));
    assembly =
        new Assembly(
            List.copyOf(parts.keySet()),
            _ -> tour,
            it ->
                edited.changed.contains(it.chunk())
                    ? Objects.requireNonNull(parts.get(it)).destination
                    : Compaction.KEPT);
    for (Rewrite rewrite : assembly.rewrites()) {
      List<Revision.Joint> joints =
          rewrite.passages().stream()
              .flatMap(List::stream)
              .map(it -> Objects.requireNonNull(parts.get(it)))
              .map(it -> new Revision.Joint(depths[it.piece], it.continuesText, it.leavesTextOpen))
              .toList();
      revisions.add(new Revision(rewrite, joints, listing, rules));
    }
  }

  private EditedTour inspectUntilSettled(Set<Integer> chunks) {
    Map<Integer, List<Ends>> ends = new HashMap<>();
    while (true) {
      var known = new EditedTour(tour, chunks, ends, rules.isXml());
      List<Integer> unread = known.needed.stream().filter(it -> !reports.containsKey(it)).toList();
      if (unread.isEmpty()) {
        return known;
      }
      inspect(unread);
      for (int chunk : unread) {
        Inspection.Report report = report(chunk);
        deleted += report.deleted();
        replaced += report.replaced();
        Iterator<List<Ends>> found = report.ends().iterator();
        piecesOf(chunk).forEach(piece -> ends.put(piece, found.next()));
      }
    }
  }

  private void inspect(List<Integer> chunks) {
    List<UpdateTask> tasks = chunks.stream().map(this::inspection).toList();
    List<byte[]> found = inspector.run(tasks);
    IntStream.range(0, chunks.size())
        .forEach(at -> reports.put(chunks.get(at), () -> found.get(at)));
  }

  private UpdateTask inspection(int chunk) {
    List<Inspection.Subject> pieces =
        piecesOf(chunk).stream()
            .map(piece -> new Inspection.Subject(tour.stretchesOf(piece), depths[piece]))
            .toList();
    return new Inspection(chunk, pieces, listing, rules);
  }

  private List<Integer> piecesOf(int chunk) {
    return Objects.requireNonNull(piecesOfChunk.get(chunk));
  }

  private Inspection.Report report(int chunk) {
    return Inspection.Report.fromBytes(Objects.requireNonNull(reports.get(chunk)).get());
  }

  /** How many nodes are named for deletion. What lies inside them isn't counted for that. */
  public long deleted() {
    return deleted;
  }

  /** How many are given a value. */
  public long replaced() {
    return replaced;
  }

  /** The tasks that make the new chunks, whose files are numbered from 0. */
  public List<UpdateTask> revisions() {
    return revisions;
  }

  /**
   * The new version's manifest.
   *
   * @param baseSegment the ID of the segment that holds the base's manifest
   * @param revised the report of each revision
   */
  public Manifest finish(String baseSegment, List<byte[]> revised) {
    Counts lost = Counts.under(listing);
    Counts gained = Counts.under(listing);
    edited.changed.forEach(chunk -> lost.add(report(chunk).stored()));
    revised.forEach(bytes -> gained.add(Revision.Report.fromBytes(bytes).written()));
    List<Rewrite.Result> results = Views.map(revised, Revision.Report::resultIn);
    long nodes = base.nodes() - lost.nodes() + gained.nodes();
    boolean hasReadAll = survey(lost, gained);

    var parts = new ManifestParts(base.rim());
    base.addTo(parts.census, parts.depths);
    long cost = 0;
    for (int chunk : assembly.keptChunks()) {
      parts.add(base.chunk(chunk).seenFromOutside(baseSegment), base.ranges().ofChunk(chunk));
      cost += base.chunkCost(chunk);
    }
    parts.addRewritten(results, 0);
    parts.census.replace(lost.names(), gained.names(), hasReadAll);
    parts.depths.replace(lost.depths(), gained.depths());
    for (int at = 0; at < results.size(); at++) {
      cost += Manifest.StoredChunk.own(at, results.get(at).chunk()).cost();
    }
    Manifest manifest = parts.finish(base.format(), sourceBytes(cost), assembly.pieces(results));
    if (manifest.nodes() != nodes) {
      throw new IllegalStateException("an update has lost or gained nodes");
    }
    return manifest;
  }

  /**
   * The manifest if every chunk was written anew. It keeps nothing of the base's, whose ranges and
   * labels may show what earlier versions held.
   */
  public Manifest finishAnew(List<byte[]> revised) {
    var parts = new ManifestParts(Rim.NONE);
    List<Rewrite.Result> results = Views.map(revised, Revision.Report::resultIn);
    for (byte[] bytes : revised) {
      var report = Revision.Report.fromBytes(bytes);
      report.result().chunk().addTo(parts.census, new DepthProfile());
      parts.depths.merge(report.written().depths());
    }
    parts.addRewritten(results, 0);
    Manifest manifest = parts.finish(base.format(), base.sourceBytes(), assembly.pieces(results));
    if (assembly.keptChunks().length > 0 || manifest.nodes() != base.nodes()) {
      throw Manifest.conversionDiffers();
    }
    Set<String> gone =
        base.csvColumns().byName().keySet().stream()
            .filter(name -> !parts.census.mayOccur(LabelTest.named(NodeKind.ELEMENT, name)))
            .collect(Collectors.toSet());
    return manifest.with(base.csvColumns().without(gone));
  }

  /** An estimate, from the work in the new chunks. */
  private long sourceBytes(long cost) {
    long before = IntStream.range(0, base.chunkCount()).mapToLong(base::chunkCost).sum();
    return Math.max(1, Math.round((double) base.sourceBytes() * cost / Math.max(1, before)));
  }

  /**
   * Counts shared chunks as lost and gained again while anything is in doubt, those that may reach
   * deepest first. Returns whether that took all of them.
   */
  private boolean survey(Counts lost, Counts gained) {
    List<Integer> shared =
        IntStream.of(assembly.keptChunks())
            .boxed()
            .sorted(Comparator.comparingLong(this::depthBound).reversed())
            .toList();
    for (int from = 0, to; from < shared.size(); from = to) {
      boolean mayBeDeeper =
          whole.depths().needsMoreThan(lost.depths(), gained.depths())
              && depthBound(shared.get(from)) > gained.depths().deepest();
      if (!mayBeDeeper && !whole.names().needsMoreThan(lost.names(), gained.names())) {
        return false;
      }
      to = Math.min(shared.size(), from + Math.min(3 * from + 1, MOST_SURVEYED_AT_ONCE));
      List<Integer> batch = shared.subList(from, to);
      inspect(batch.stream().filter(it -> !reports.containsKey(it)).toList());
      for (int chunk : batch) {
        Counts stored = report(chunk).stored();
        lost.add(stored);
        gained.add(stored);
      }
    }
    return true;
  }

  /** No node of the chunk lies deeper. */
  private long depthBound(int chunk) {
    long bound = 0;
    for (int piece : piecesOf(chunk)) {
      Extent extent = base.skeleton().extent(piece);
      bound = Math.max(bound, depths[piece] + extent.before() + extent.after());
    }
    return bound;
  }
}
