package io.spinecut.tree.splice;

import io.spinecut.tree.Extent;
import io.spinecut.tree.Lineage;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.spine.SpinePlan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** Gathers a new version's stretches into rewrites, and then their pieces into a skeleton. */
final class Assembly {
  /** A piece of the new version, and the nodes above its hole. */
  record Placed(Manifest.PieceEntry entry, Lineage spine) {}

  /** A piece that starts and ends at these places in the list of stretches. */
  private record Spanning(int start, int end, int chunk, int slot, Extent extent, Lineage spine) {}

  /** The passages of a new chunk, and the place of each one's first stretch. */
  private record Gathered(List<List<Stretch>> passages, List<Integer> places) {}

  private final List<Spanning> kept = new ArrayList<>();
  private final Map<Integer, Gathered> gathered = new LinkedHashMap<>();

  Assembly(
      List<Stretch> stretches, Function<Stretch, Tour> tours, ToIntFunction<Stretch> destinations) {
    Deque<Integer> starts = new ArrayDeque<>();
    int previous = Compaction.KEPT;
    for (int place = 0; place < stretches.size(); place++) {
      Stretch stretch = stretches.get(place);
      int destination = destinations.applyAsInt(stretch);
      Tour tour = tours.apply(stretch);
      if (destination != Compaction.KEPT) {
        gather(stretch, place, destination, destination == previous);
      } else if (stretch.from() == 0 && tour.extent(stretch).levels() > 0) {
        starts.push(place);
      } else {
        int start = stretch.from() == 0 ? place : starts.pop();
        kept.add(
            new Spanning(
                start,
                place,
                stretch.chunk(),
                stretch.slot(),
                tour.extent(stretch),
                tour.spine(stretch)));
      }
      previous = destination;
    }
  }

  private void gather(Stretch stretch, int place, int destination, boolean goesOn) {
    Gathered chunk =
        gathered.computeIfAbsent(
            destination, _ -> new Gathered(new ArrayList<>(), new ArrayList<>()));
    if (!goesOn) {
      chunk.passages.add(new ArrayList<>());
      chunk.places.add(place);
    }
    chunk.passages.getLast().add(stretch);
  }

  List<Rewrite> rewrites() {
    return gathered.values().stream().map(chunk -> new Rewrite(chunk.passages)).toList();
  }

  /** They come first in the new version, in this order, and then the rewritten ones. */
  int[] keptChunks() {
    return kept.stream().mapToInt(Spanning::chunk).sorted().distinct().toArray();
  }

  /** In preorder. */
  List<Placed> pieces(List<Rewrite.Result> results) {
    int[] keptChunks = keptChunks();
    List<Spanning> all = new ArrayList<>();
    for (Spanning piece : kept) {
      int chunk = Arrays.binarySearch(keptChunks, piece.chunk);
      all.add(new Spanning(piece.start, piece.end, chunk, piece.slot, piece.extent, piece.spine));
    }
    int chunk = 0;
    for (Gathered rewritten : gathered.values()) {
      addPieces(results.get(chunk), keptChunks.length + chunk, rewritten.places, all);
      chunk++;
    }
    // The pieces that start in one passage are in preorder already, and the sort is stable.
    all.sort(Comparator.comparingInt(Spanning::start));
    List<Placed> pieces = new ArrayList<>();
    for (Spanning piece : all) {
      int parent = pieces.size() - 1;
      while (parent >= 0 && all.get(parent).end <= piece.start) {
        parent = pieces.get(parent).entry.parent();
      }
      pieces.add(
          new Placed(
              new Manifest.PieceEntry(parent, piece.chunk, piece.slot, piece.extent), piece.spine));
    }
    return pieces;
  }

  private static void addPieces(
      Rewrite.Result result, int chunk, List<Integer> places, List<Spanning> all) {
    List<SpinePlan.PlacedPiece> pieces = SpinePlan.of(result.drafts()).pieces();
    for (int slot = 0; slot < pieces.size(); slot++) {
      SpinePlan.PlacedPiece piece = pieces.get(slot);
      all.add(
          new Spanning(
              places.get(piece.start()),
              places.get(piece.end()),
              chunk,
              slot,
              result.chunk().extents().get(slot),
              result.chunk().outlines().get(slot).spine()));
    }
  }
}
