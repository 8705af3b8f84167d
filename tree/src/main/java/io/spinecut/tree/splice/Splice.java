package io.spinecut.tree.splice;

import io.spinecut.tree.CsvColumns;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.RootAttributes;
import io.spinecut.tree.census.Census;
import io.spinecut.tree.census.DepthProfile;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.spine.Manifest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans an append: the children of a source's root become the last ones of an element of the base.
 *
 * <p>Both are stored documents, and so lists of {@link Stretch}es. The new version is the base's
 * list with a part of the source's put in. A node's open and close are in one piece, and no piece
 * knows its place, so at any depth only the chunks in which a stretch was cut have to be written
 * again.
 */
public final class Splice {
  /** Stands for the root element where a position is taken. */
  public static final long ROOT = 0;

  /** Runs a probe wherever the chunk is. */
  public interface Prober {
    Optional<Site> run(int chunk, Probe probe);
  }

  private record Found(Stretch piece, Site site) {}

  private final Manifest base;
  private final Manifest source;
  private final Prober prober;
  private final Surveyor surveyor;
  private final CsvColumns columns;
  private final Tour ofBase;
  private final Tour ofSource;
  private final Seam seam;
  private final Rewrite wrapper;
  private final List<Stretch> spliced = new ArrayList<>();

  /** For a stretch of the source's first text, the one of the base's text that it goes on with. */
  private final Map<Stretch, Stretch> joinedTo = new HashMap<>();

  private final Assembly assembly;

  /**
   * Throws if the source doesn't fit.
   *
   * @param source sealed with its root at the target's depth
   * @param position the target's in the base, or {@link #ROOT}
   * @param chunkBytes how much source an ingest of the whole would put in a chunk
   * @param surveyor numbers chunks as the prober does: the base's, the source's, then the new ones
   */
  public Splice(
      Manifest base,
      Manifest source,
      long position,
      long chunkBytes,
      Prober prober,
      Surveyor surveyor) {
    this.base = base;
    this.source = source;
    this.prober = prober;
    this.surveyor = surveyor;
    ofBase = new Tour(base, 0);
    ofSource = new Tour(source, base.chunkCount());
    Found target = position == ROOT ? root(ofBase) : element(ofBase.place(position));
    Found root = root(ofSource);
    Seam.requireFit(target.site, root.site, () -> root(ofBase).site);
    columns =
        new AppendedColumns(base, source)
            .merged(position == ROOT || target.site.label().name().equals("json"));
    List<Stretch> all = ofSource.stretches;
    int start = ofSource.cut(root.piece, root.site.start());
    int end = ofSource.cut(root.piece, root.site.close());
    List<Stretch> closing = List.copyOf(all.subList(end, all.size()));
    wrapper = new Rewrite(List.of(List.copyOf(all.subList(0, start)), closing));

    int at = start == end ? 0 : ofBase.cut(target.piece, target.site.close());
    Site lastText = null;
    Site firstText = null;
    if (start < end && target.site.label().type() == JsonType.NONE) {
      lastText = text(ofBase.stretches.get(at - 1), ofBase.stretches.get(at - 1).to() - 1);
      firstText = text(all.get(start), all.get(start).from());
    }
    if (lastText != null && firstText != null) {
      joinTexts(at - 1, start, firstText);
    }
    seam = new Seam(target.site, root.site, lastText, firstText);
    spliced.addAll(ofBase.stretches);
    spliced.addAll(at, all.subList(start, all.size() - closing.size()));
    assembly = assemble(chunkBytes);
  }

  /** The root is in the first piece that has an element. */
  private Found root(Tour tour) {
    for (int number = 0; ; number++) {
      Stretch piece = tour.upToHole(number);
      Optional<Site> site = prober.run(piece.chunk(), new Probe(piece.slot(), false, 0));
      if (site.isPresent()) {
        return new Found(piece, site.get());
      }
    }
  }

  private Found element(Tour.Place place) {
    Stretch piece = place.piece();
    return new Found(
        piece,
        prober.run(piece.chunk(), new Probe(piece.slot(), false, place.node())).orElseThrow());
  }

  private @Nullable Site text(Stretch piece, long step) {
    return prober.run(piece.chunk(), new Probe(piece.slot(), true, step)).orElse(null);
  }

  /** Two texts that meet become one node, by leaving out a close and an open. */
  private void joinTexts(int inBase, int inSource, Site firstText) {
    Stretch last = ofBase.stretches.get(inBase);
    ofBase.stretches.set(inBase, last.between(last.from(), last.to() - 1));
    List<Stretch> all = ofSource.stretches;
    int end = ofSource.cut(all.get(inSource), firstText.close() + 1);
    Stretch first = all.get(inSource);
    all.set(inSource, first.between(first.from() + 1, first.to()));
    for (Stretch stretch : all.subList(inSource, end)) {
      if (stretch.piece() == first.piece()) {
        joinedTo.put(stretch, last);
      }
    }
  }

  private Assembly assemble(long chunkBytes) {
    SortedSet<Integer> changed = new TreeSet<>(wrapper.inputs());
    for (Stretch stretch : spliced) {
      if (!tourOf(stretch).isWhole(stretch)) {
        changed.add(stretch.chunk());
      }
    }
    double costOfByte =
        (double) (cost(base) + cost(source))
            / Math.max(1, base.sourceBytes() + source.sourceBytes());
    // Merged chunks end up between half of this and all of it.
    long fullCost = (long) (1.5 * chunkBytes * costOfByte);
    var compaction = new Compaction(base, source, changed, fullCost);
    return new Assembly(
        spliced, this::tourOf, it -> compaction.destination(joinedTo.getOrDefault(it, it)));
  }

  private static long cost(Manifest manifest) {
    return IntStream.range(0, manifest.chunkCount()).mapToLong(manifest::chunkCost).sum();
  }

  private Tour tourOf(Stretch stretch) {
    return stretch.chunk() < base.chunkCount() ? ofBase : ofSource;
  }

  /** Throws if the source's children would lose what they inherit from its root. */
  public void requireInherited(UnaryOperator<String> ofTarget) {
    if (seam.root().start() < seam.root().close()) {
      RootAttributes.requireInherited(seam.root().attributes(), ofTarget);
    }
  }

  /** Throws unless the target, or else the base's root, has the attributes of the source's root. */
  public void requireAttributesKept(Rewrite.Result ofWrapper) {
    Map<String, String> ofRoot = seam.root().attributes();
    if (census(ofWrapper).count(NodeKind.ATTRIBUTE) > ofRoot.size()) {
      throw SpinecutException.unavailable(
          "OLDER_NODES",
          "a root's attributes are compared once every node runs this release; see 'spinecut status'");
    }
    if (!ofRoot.isEmpty()) {
      Map<String, String> kept = new HashMap<>(root(ofBase).site.attributes());
      kept.putAll(seam.target().attributes());
      RootAttributes.requireKept(ofRoot, kept);
    }
  }

  private static Census census(Rewrite.Result result) {
    Census census = new Census();
    result.chunk().addTo(census, new DepthProfile());
    return census;
  }

  /** What is left out of the source. It is run only to be counted. */
  public Rewrite wrapper() {
    return wrapper;
  }

  /** The new chunks, whose files are numbered on from the source's. */
  public List<Rewrite> rewrites() {
    return assembly.rewrites();
  }

  /**
   * The new version's manifest.
   *
   * @param baseSegment the ID of the segment that holds the base's manifest
   * @param stored the source's chunks that are to be listed even if none of their pieces is used
   */
  public Manifest finish(
      String baseSegment,
      IntPredicate stored,
      Rewrite.Result ofWrapper,
      List<Rewrite.Result> results) {
    var parts = new ManifestParts(base.rim().or(source.rim()));
    Census added = new Census();
    source.addTo(added, parts.depths);
    Census leftOut = census(ofWrapper);
    seam.recountSource(added);
    added.subtract(leftOut);
    parts.depths.removeTopmost();
    base.addTo(parts.census, parts.depths);
    parts.census.merge(added);
    seam.recount(parts.census);

    for (int chunk : assembly.keptChunks()) {
      int number = chunk - base.chunkCount();
      if (number < 0) {
        parts.add(base.chunk(chunk).seenFromOutside(baseSegment), base.ranges().ofChunk(chunk));
      } else {
        parts.add(source.chunk(number), source.ranges().ofChunk(number));
      }
    }
    parts.addRewritten(results, source.chunkCount());
    narrowRanges(parts.census, leftOut);
    parts.addUnused(IntStream.range(0, source.chunkCount()).filter(stored).mapToObj(source::chunk));
    Manifest manifest =
        parts.finish(
            base.format(), base.sourceBytes() + source.sourceBytes(), assembly.pieces(results));
    long wrapperNodes =
        ofWrapper.chunk().extents().stream().mapToLong(it -> it.before() + it.after()).sum();
    if (manifest.nodes()
        != base.nodes() + source.nodes() - wrapperNodes - (joinedTo.isEmpty() ? 0 : 1)) {
      throw new IllegalStateException("an append has lost or gained nodes");
    }
    return manifest.with(columns);
  }

  private void narrowRanges(Census census, Census ofWrapper) {
    if (!surveyor.isReady()) {
      return;
    }
    int firstNew = base.chunkCount() + source.chunkCount();
    List<Integer> added = new ArrayList<>();
    List<Integer> shared = new ArrayList<>();
    IntStream.range(0, rewrites().size()).forEach(number -> added.add(firstNew + number));
    for (int chunk : assembly.keptChunks()) {
      (chunk < base.chunkCount() ? shared : added).add(chunk);
    }
    new AppendedRanges(base.description(), seam.lostOfBase(), seam.lostOfSource(ofWrapper))
        .narrow(census, added, shared, surveyor);
  }
}
