package io.spinecut.tree.splice;

import io.spinecut.tree.Extent;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.spine.Manifest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Finds where the node at a position of a version is stored. */
public final class NodeIndex {
  /** A node, by how many of its piece open before it. */
  public record Place(int chunk, int slot, long node) {}

  /** For each stretch that has nodes, the position and the place of the first. */
  private final long[] positions;

  private final List<Place> places;

  private NodeIndex(long[] positions, List<Place> places) {
    this.positions = positions;
    this.places = places;
  }

  public static NodeIndex of(Manifest manifest) {
    var tour = new Tour(manifest, 0);
    LongStream.Builder positions = LongStream.builder();
    List<Place> places = new ArrayList<>();
    long position = 0;
    for (Stretch stretch : tour.stretches) {
      Extent extent = tour.extent(stretch);
      long nodes = stretch.from() == 0 ? extent.before() : extent.after();
      if (nodes > 0) {
        positions.add(position);
        places.add(
            new Place(stretch.chunk(), stretch.slot(), stretch.from() == 0 ? 0 : extent.before()));
      }
      position += nodes;
    }
    return new NodeIndex(positions.build().toArray(), places);
  }

  public Place place(long position) {
    int found = Arrays.binarySearch(positions, position);
    int at = found < 0 ? -found - 2 : found;
    Place first = places.get(at);
    return new Place(first.chunk, first.slot, first.node + position - positions[at]);
  }

  public byte[] toBytes() {
    var out = new ByteWriter();
    out.writeVarint(positions.length);
    for (int at = 0; at < positions.length; at++) {
      out.writeVarint(positions[at]);
      out.writeVarint(places.get(at).chunk);
      out.writeVarint(places.get(at).slot);
      out.writeVarint(places.get(at).node);
    }
    return out.toArray();
  }

  public static NodeIndex fromBytes(byte[] bytes) {
    var in = new ByteReader(bytes, 0);
    long[] positions = new long[in.readCount()];
    List<Place> places = new ArrayList<>();
    for (int at = 0; at < positions.length; at++) {
      positions[at] = in.readVarint();
      places.add(new Place(in.readCount(), in.readCount(), in.readVarint()));
    }
    return new NodeIndex(positions, places);
  }
}
