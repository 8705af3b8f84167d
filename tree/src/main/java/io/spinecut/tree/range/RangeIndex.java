package io.spinecut.tree.range;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * The ranges of a version's chunks. It has the bounds of each frequent name in the whole version,
 * and in each chunk for those {@linkplain Aspect aspects} that tell chunks apart, such as a time or
 * a rising id. It is immutable.
 */
public final class RangeIndex {
  /** The most that it keeps for single chunks, however many there are. */
  public static final int MAX_BYTES = 6_000_000;

  /** That of a version whose chunks may hold anything. */
  public static final RangeIndex UNKNOWN = new RangeIndex(ChunkRanges.unknown(), List.of());

  /** One aspect of one name, chunk after chunk. */
  @SuppressWarnings("ArrayRecordComponent")
  record Column(Name name, Aspect aspect, long[] words) {}

  private final ChunkRanges whole;
  private final List<Column> columns;
  private final Map<Name, List<Column>> byName = new HashMap<>();

  private RangeIndex(ChunkRanges whole, List<Column> columns) {
    this.whole = whole;
    this.columns = columns;
    columns.forEach(it -> byName.computeIfAbsent(it.name, _ -> new ArrayList<>()).add(it));
  }

  /** It asks for each chunk's ranges a few times, and keeps few at once. */
  public static RangeIndex of(int chunks, IntFunction<Ranges> ranges) {
    return of(chunks, ranges, MAX_BYTES);
  }

  static RangeIndex of(int chunks, IntFunction<Ranges> ranges, int mostBytes) {
    ColumnChoice choice = new ColumnChoice(chunks, ranges);
    List<Column> columns = choice.within(mostBytes);
    for (int chunk = 0; chunk < chunks && !columns.isEmpty(); chunk++) {
      Ranges own = ranges.apply(chunk);
      for (Column column : columns) {
        int words = column.aspect.words;
        System.arraycopy(
            own.of(column.name).words, column.aspect.start, column.words, chunk * words, words);
      }
    }
    return new RangeIndex(choice.whole, columns);
  }

  /** Whether its answer for some name can depend on the chunks. */
  public boolean tellsChunksApart() {
    return !columns.isEmpty();
  }

  /** The same for one name. */
  boolean tellsChunksApart(Name name) {
    return byName.containsKey(name.nearTop()) || byName.containsKey(name.nearTop().wider());
  }

  /** How much it keeps for single chunks. */
  public int bytes() {
    return columns.stream().mapToInt(column -> Long.BYTES * column.words.length).sum();
  }

  /** What one chunk may hold, for the index of a version that keeps it. */
  public Ranges ofChunk(int chunk) {
    return between(chunk, chunk + 1);
  }

  /** What the chunks from one up to another may hold. Asking takes a look at each. */
  Ranges between(int first, int end) {
    return new Ranges() {
      @Override
      public Set<Name> names() {
        return whole.names();
      }

      @Override
      public Bounds of(Name name) {
        if (name.isNearTop() && !names().contains(name)) {
          return of(name.wider());
        }
        Bounds bounds = Bounds.nothing();
        bounds.add(whole.of(name));
        for (Column column : byName.getOrDefault(name, List.of())) {
          Aspect aspect = column.aspect;
          System.arraycopy(
              column.words, first * aspect.words, bounds.words, aspect.start, aspect.words);
          for (int chunk = first + 1; chunk < end; chunk++) {
            aspect.widen(bounds.words, column.words, chunk * aspect.words);
          }
        }
        return bounds;
      }
    };
  }

  /** Each word is written as it differs from that of the chunk before. */
  public void write(ByteWriter out) {
    whole.write(out);
    out.writeVarint(columns.size());
    for (Column column : columns) {
      column.name.write(out);
      out.writeString(column.aspect.name());
      for (int at = 0, step = column.aspect.words; at < column.words.length; at++) {
        out.writeVarint(column.words[at] ^ (at < step ? 0 : column.words[at - step]));
      }
    }
  }

  public static RangeIndex read(ByteReader in, int chunks) {
    ChunkRanges whole = ChunkRanges.read(in);
    List<Column> columns = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      Name name = Name.read(in);
      Aspect aspect = Aspect.valueOf(in.readString());
      long[] words = new long[chunks * aspect.words];
      for (int at = 0; at < words.length; at++) {
        words[at] = in.readVarint() ^ (at < aspect.words ? 0 : words[at - aspect.words]);
      }
      columns.add(new Column(name, aspect, words));
    }
    return new RangeIndex(whole, columns);
  }
}
