package io.spinecut.tree.splice;

import io.spinecut.tree.Rim;
import io.spinecut.tree.census.Census;
import io.spinecut.tree.census.DepthProfile;
import io.spinecut.tree.spine.Manifest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans the same version in better files, with no append waiting for it. The pieces of some chunks
 * are dealt to new ones in document order, where neighbours become one piece. Other chunks stay, or
 * give way to their converted copies.
 */
public final class Repacking {
  /** What the small tiles around a gap cost a query, in the units of a chunk's cost. */
  private static final long GAP_COST = 8_192;

  /** A document is left alone if it has fewer gaps, or if they add less than a part in so many. */
  private static final int FEW_GAPS = 4;

  private static final int PARTS_OF_DOCUMENT = 20;

  /** A chunk is left alone if its gaps add less than a part in so many. */
  private static final int PARTS_OF_CHUNK = 50;

  private static final int MOST_STRETCHES_IN_GAP = 64;
  private static final int MOST_INPUTS = 64;

  /** A segment whose chunks have the same numbers and pieces as another's, and its manifest. */
  public record Successor(String segment, Manifest manifest) {}

  /** A few whole pieces of other chunks, between two stretches of the host. */
  private record Gap(int host, List<Stretch> filling) {
    List<Integer> chunks() {
      return Stream.concat(Stream.of(host), filling.stream().map(Stretch::chunk)).toList();
    }
  }

  private final Manifest base;
  private final Tour tour;
  private final double fullCost;
  private final long[] stepsOfChunk;
  private final Assembly assembly;
  private final boolean omitsGaps;

  /**
   * Chooses the chunks that appends have left gaps in, and those that fill the gaps.
   *
   * @param chunkBytes how much source an ingest of the whole would put in a chunk. With 0 no gap is
   *     closed
   * @param leaving more chunks to write again
   */
  public Repacking(Manifest base, long chunkBytes, IntPredicate leaving) {
    this(base, chunkBytes, leaving, Long.MAX_VALUE);
  }

  /** The same for about {@code mostBytes} of source that is leaving, and as much around gaps. */
  public Repacking(Manifest base, long chunkBytes, IntPredicate leaving, long mostBytes) {
    this(
        base,
        chunkBytes,
        IntStream.range(0, base.chunkCount()).filter(leaving).boxed().toList(),
        mostBytes);
  }

  /** The same, with the chunks that are leaving in the order in which they are to be taken. */
  public Repacking(Manifest base, long chunkBytes, List<Integer> leaving, long mostBytes) {
    this.base = base;
    tour = new Tour(base, 0);
    long cost = IntStream.range(0, base.chunkCount()).mapToLong(base::chunkCost).sum();
    fullCost = (double) chunkBytes * cost / Math.max(1, base.sourceBytes());
    stepsOfChunk = new long[base.chunkCount()];
    tour.stretches.forEach(stretch -> stepsOfChunk[stretch.chunk()] += steps(stretch));
    BitSet chosen = new BitSet();
    double mostCost = (double) mostBytes * cost / Math.max(1, base.sourceBytes());
    choose(leaving.stream().map(List::of).toList(), mostCost, chosen);
    List<Gap> gaps = costlyGaps();
    boolean closesGaps =
        !chosen.isEmpty()
            || (gaps.size() >= FEW_GAPS && gaps.size() * GAP_COST >= cost / PARTS_OF_DOCUMENT);
    if (closesGaps) {
      choose(gaps.stream().map(Gap::chunks).toList(), mostCost, chosen);
    }
    omitsGaps =
        closesGaps && !gaps.stream().flatMap(it -> it.chunks().stream()).allMatch(chosen::get);
    Map<Long, Integer> destinations = deal(chosen);
    assembly =
        new Assembly(
            tour.stretches,
            _ -> tour,
            it -> destinations.getOrDefault(it.piece(), Compaction.KEPT));
  }

  private void choose(List<List<Integer>> sets, double mostCost, BitSet chosen) {
    long cost = 0;
    for (int i = 0; i < sets.size() && cost <= mostCost; i++) {
      for (int chunk : sets.get(i)) {
        cost += chosen.get(chunk) ? 0 : base.chunkCost(chunk);
        chosen.set(chunk);
      }
    }
  }

  private List<Gap> costlyGaps() {
    List<Gap> gaps =
        IntStream.range(0, tour.stretches.size())
            .mapToObj(this::gapAfter)
            .flatMap(Optional::stream)
            .toList();
    int[] counts = new int[base.chunkCount()];
    gaps.forEach(gap -> counts[gap.host]++);
    return gaps.stream()
        .filter(gap -> counts[gap.host] * GAP_COST >= base.chunkCost(gap.host) / PARTS_OF_CHUNK)
        .toList();
  }

  private Optional<Gap> gapAfter(int place) {
    List<Stretch> all = tour.stretches;
    int host = all.get(place).chunk();
    int end = Math.min(all.size(), place + MOST_STRETCHES_IN_GAP);
    double cost = 0;
    for (int next = place + 1, open = 0; next < end && open >= 0 && cost < fullCost / 2; next++) {
      Stretch stretch = all.get(next);
      if (stretch.chunk() == host) {
        return open == 0 && next > place + 1
            ? Optional.of(new Gap(host, all.subList(place + 1, next)))
            : Optional.empty();
      }
      cost += cost(stretch);
      open += stretch.from() > 0 ? -1 : Long.signum(tour.extent(stretch).levels());
    }
    return Optional.empty();
  }

  /** The new chunk of each piece. One is full once the next piece would mostly not fit. */
  private Map<Long, Integer> deal(BitSet chosen) {
    List<Stretch> moved = tour.stretches.stream().filter(it -> chosen.get(it.chunk())).toList();
    Map<Long, Double> costs = new HashMap<>();
    moved.forEach(stretch -> costs.merge(stretch.piece(), cost(stretch), Double::sum));
    Map<Long, Integer> destinations = new HashMap<>();
    Set<Integer> inputs = new HashSet<>();
    int destination = 0;
    double filled = 0;
    for (Stretch stretch : moved) {
      if (destinations.containsKey(stretch.piece())) {
        continue;
      }
      double cost = costs.getOrDefault(stretch.piece(), 0.0);
      if (inputs.size() == MOST_INPUTS || (filled > fullCost / 4 && filled + cost / 2 > fullCost)) {
        destination++;
        filled = 0;
        inputs.clear();
      }
      filled += cost;
      inputs.add(stretch.chunk());
      destinations.put(stretch.piece(), destination);
    }
    return destinations;
  }

  /** A guess: a manifest has only the cost of each chunk. */
  private double cost(Stretch stretch) {
    return (double) base.chunkCost(stretch.chunk())
        * steps(stretch)
        / stepsOfChunk[stretch.chunk()];
  }

  private static long steps(Stretch stretch) {
    return stretch.to() - stretch.from() + 1;
  }

  /** The new chunks, whose files are numbered from 0. There are none if nothing is worth it. */
  public List<Rewrite> rewrites() {
    return assembly.rewrites();
  }

  /** Whether its bound has left out gaps that were worth closing. */
  public boolean omitsGaps() {
    return omitsGaps;
  }

  /** About how many stored bytes of each of its inputs a new chunk takes. */
  public SortedMap<Integer, Long> shares(Rewrite rewrite) {
    SortedMap<Integer, Long> shares = new TreeMap<>();
    for (List<Stretch> passage : rewrite.passages()) {
      for (Stretch stretch : passage) {
        double part = (double) steps(stretch) / stepsOfChunk[stretch.chunk()];
        shares.merge(stretch.chunk(), (long) (part * base.chunkBytes(stretch.chunk())), Long::sum);
      }
    }
    return shares;
  }

  /**
   * The new manifest.
   *
   * @param baseSegment the ID of the segment that holds the old one
   * @param successors by the IDs of the segments that they take the place of
   */
  public Manifest finish(
      String baseSegment, Map<String, Successor> successors, List<Rewrite.Result> results) {
    var parts =
        new ManifestParts(
            successors.values().stream().map(it -> it.manifest.rim()).reduce(base.rim(), Rim::or));
    base.addTo(parts.census, parts.depths);
    for (Successor successor : successors.values()) {
      var whole = new Census();
      successor.manifest.addTo(whole, new DepthProfile());
      parts.census.allowForStorageOf(whole);
    }
    for (int chunk : assembly.keptChunks()) {
      Successor other = successors.get(base.segmentOf(chunk));
      Successor from = other == null ? new Successor(baseSegment, base) : other;
      int index = other == null ? chunk : base.numberOf(chunk);
      parts.add(
          from.manifest.chunk(index).seenFromOutside(from.segment),
          from.manifest.ranges().ofChunk(index));
    }
    parts.addRewritten(results, 0);
    Manifest manifest = parts.finish(base.format(), base.sourceBytes(), assembly.pieces(results));
    if (manifest.nodes() != base.nodes()) {
      throw Manifest.conversionDiffers();
    }
    return manifest;
  }
}
