package io.spinecut.tree.splice;

import io.spinecut.tree.Crown;
import io.spinecut.tree.Rim;
import io.spinecut.tree.census.Census;
import io.spinecut.tree.census.DepthProfile;
import io.spinecut.tree.range.ChunkRanges;
import io.spinecut.tree.range.RangeIndex;
import io.spinecut.tree.range.Ranges;
import io.spinecut.tree.spine.ChunkReport;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.spine.Outline;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Gathers what a manifest says of a version that is made of stored and rewritten chunks. */
final class ManifestParts {
  final Census census = new Census();
  final DepthProfile depths = new DepthProfile();
  private final List<Manifest.StoredChunk> chunks = new ArrayList<>();
  private final List<Supplier<Ranges>> ranges = new ArrayList<>();
  private Rim rim;

  ManifestParts(Rim rim) {
    this.rim = rim;
  }

  void add(Manifest.StoredChunk chunk, Ranges itsRanges) {
    chunks.add(chunk);
    ranges.add(() -> itsRanges);
  }

  /** Their nodes must have been counted. Their files are numbered on from the first. */
  void addRewritten(List<Rewrite.Result> results, int firstNumber) {
    for (int i = 0; i < results.size(); i++) {
      int at = i;
      ChunkReport chunk = results.get(at).chunk();
      chunks.add(Manifest.StoredChunk.own(firstNumber + at, chunk));
      ranges.add(() -> results.get(at).chunk().ranges());
      allowFor(chunk::addTo, chunk.outlines().stream().map(Outline::rim).reduce(Rim.NONE, Rim::or));
    }
  }

  /** The same nodes may be stored in another way, with child rows where they had none. */
  void allowFor(BiConsumer<Census, DepthProfile> counter, Rim theirRim) {
    Census rewritten = new Census();
    counter.accept(rewritten, new DepthProfile());
    census.merge(rewritten.uncounted());
    rim = rim.or(theirRim);
  }

  /** Lists those that aren't listed yet, in which no piece lies. */
  void addUnused(Stream<Manifest.StoredChunk> stored) {
    Set<Manifest.StoredChunk> used = Set.copyOf(chunks);
    stored
        .filter(it -> !used.contains(it))
        .forEachOrdered(it -> add(it, new ChunkRanges(List.of())));
  }

  Manifest finish(String format, long sourceBytes, List<Assembly.Placed> pieces) {
    return new Manifest(
        format,
        sourceBytes,
        chunks,
        pieces.stream().map(Assembly.Placed::entry).toList(),
        census,
        depths,
        rim,
        skeleton -> Crown.of(skeleton, piece -> pieces.get(piece).spine()),
        RangeIndex.of(chunks.size(), chunk -> ranges.get(chunk).get()));
  }
}
