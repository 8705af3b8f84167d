package io.spinecut.tree.range;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Ranges that are kept as a list of names, such as those that sealing finds for a chunk. */
public final class ChunkRanges implements Ranges {
  private final Map<Name, Bounds> byName = new LinkedHashMap<>();

  /** They hold nothing yet, and will tell only these names apart. */
  public ChunkRanges(Iterable<Name> listed) {
    Name.OTHERS.forEach(name -> byName.put(name, Bounds.nothing()));
    listed.forEach(name -> byName.put(name, Bounds.nothing()));
  }

  /** Those of a chunk that may hold anything. */
  public static ChunkRanges unknown() {
    ChunkRanges ranges = new ChunkRanges(Name.OTHERS);
    Name.OTHERS.forEach(name -> ranges.add(name, Bounds.anything()));
    return ranges;
  }

  /** Widens the bounds of a name, or those of all that aren't listed. */
  public void add(Name name, Bounds bounds) {
    of(name).add(bounds);
  }

  /** Widens them to cover others too. */
  void add(Ranges other) {
    byName.forEach((name, bounds) -> bounds.add(other.of(name)));
    for (Name name : other.names()) {
      if (!byName.containsKey(name)) {
        add(name, other.of(name));
      }
    }
  }

  @Override
  public Set<Name> names() {
    return byName.keySet();
  }

  @Override
  public Bounds of(Name name) {
    return byName.get(name) instanceof Bounds own ? own : of(name.wider());
  }

  /** Each word is written as it differs from that of no nodes, so an empty range takes little. */
  public void write(ByteWriter out) {
    long[] blank = Bounds.nothing().words;
    out.writeVarint(byName.size());
    byName.forEach((name, bounds) -> {
      name.write(out);
      for (int word = 0; word < blank.length; word++) {
        out.writeVarint(bounds.words[word] ^ blank[word]);
      }
    });
  }

  public static ChunkRanges read(ByteReader in) {
    ChunkRanges ranges = new ChunkRanges(Name.OTHERS);
    for (int left = in.readCount(); left > 0; left--) {
      Bounds bounds = Bounds.nothing();
      ranges.byName.put(Name.read(in), bounds);
      for (int word = 0; word < bounds.words.length; word++) {
        bounds.words[word] ^= in.readVarint();
      }
    }
    return ranges;
  }
}
