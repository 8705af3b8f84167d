package io.spinecut.query.engine;

import io.spinecut.query.operator.sink.Listing;
import io.spinecut.query.operator.sink.Shortlist;
import io.spinecut.query.operator.sink.Stretches;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps each piece from listing a whole page of its settled groups. It lists only as many as are
 * likely to be shown, and says at which row it stopped. If that row is on the page and not its
 * last, the piece is asked again, for a whole page.
 */
final class Quotas {
  /** A piece in this chunk listed no row for this sink after the one in {@code last}. */
  private record Stop(int chunk, int sink, Shortlist last) {
    Shortlist.Entry row() {
      return last.entries().getFirst();
    }
  }

  private final Graph graph;
  private final List<Stop> stops = new ArrayList<>();

  Quotas(Graph graph) {
    this.graph = graph;
  }

  /**
   * About the most rows that a piece has in a listing if all pieces are alike, given a frame of
   * some of its groups. Ties go to the lower key, so that is an even share among itself and the
   * pieces with lower keys. In the order of the keys, those may fill the list by themselves.
   */
  static int likelyRows(Listing listing, Stretches piece, Frame some) {
    double lowerPieces = (double) piece.start() / (piece.end() - piece.start());
    if (!listing.keepsBest() && lowerPieces * listing.count(some) > 2.0 * listing.keep()) {
      return 1;
    }
    double share = listing.keep() / (lowerPieces + 1);
    return (int) Math.ceil(share + 2 * Math.sqrt(share));
  }

  /** Takes what a piece has listed within its quota. */
  void add(int chunk, int sink, Shortlist listed) {
    if (listed.isFull()) {
      stops.add(new Stop(chunk, sink, listed.onlyLast()));
    }
  }

  /** Up to so many chunks that may have more rows for a sink's list, the likeliest ones. */
  Set<Integer> inDoubt(int sink, Shortlist list, int most) {
    return stops.stream()
        .filter(stop -> stop.sink == sink && list.admits(stop.row()))
        .sorted(Comparator.comparing(Stop::row, list.order()))
        .map(Stop::chunk)
        .distinct()
        .limit(most)
        .collect(Collectors.toSet());
  }

  /** These chunks have now listed all their rows for a sink. */
  void lift(int sink, Set<Integer> chunks) {
    stops.removeIf(stop -> stop.sink == sink && chunks.contains(stop.chunk));
  }

  void addAll(Quotas other) {
    stops.addAll(other.stops);
  }

  void write(DataOutput out) throws IOException {
    Wire.writeLong(out, stops.size());
    for (Stop stop : stops) {
      Wire.writeLong(out, stop.chunk + 1L);
      Wire.writeLong(out, stop.sink);
      graph.sink(stop.sink).write(stop.last, out);
    }
  }

  /** Adds what was written. */
  void absorb(DataInput in) throws IOException {
    for (int left = Wire.readInt(in); left > 0; left--) {
      int chunk = Wire.readInt(in) - 1;
      int sink = Wire.readInt(in);
      stops.add(new Stop(chunk, sink, (Shortlist) graph.sink(sink).read(in)));
    }
  }
}
