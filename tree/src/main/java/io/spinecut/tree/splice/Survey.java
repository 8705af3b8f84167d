package io.spinecut.tree.splice;

import io.spinecut.tree.Chunk;
import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.format.v3.DocumentWalk;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads from a chunk the ranges of some names' numbers, which a census can't narrow by itself. */
public record Survey(Set<Name> names) {
  /** Nodes of one kind and name, of any type. */
  public record Name(NodeKind kind, String name) {
    static Name of(Label label) {
      return new Name(label.kind(), label.name());
    }

    void write(ByteWriter out) {
      out.writeVarint(kind.ordinal());
      out.writeString(name);
    }

    static Name read(ByteReader in) {
      return new Name(NodeKind.values()[in.readCount()], in.readString());
    }
  }

  /** The least and the greatest of some numbers. */
  public record Range(BigDecimal minimum, BigDecimal maximum) {
    Range or(Range other) {
      return new Range(minimum.min(other.minimum), maximum.max(other.maximum));
    }

    boolean covers(Range other) {
      return minimum.compareTo(other.minimum) <= 0 && maximum.compareTo(other.maximum) >= 0;
    }
  }

  /** What one or more chunks have. */
  public record Findings(Map<Name, Range> ranges) {
    static Findings none() {
      return new Findings(new HashMap<>());
    }

    void add(Findings other) {
      other.ranges.forEach((name, range) -> ranges.merge(name, range, Range::or));
    }

    public byte[] toBytes() {
      var out = new ByteWriter();
      writeNames(Set.of(), out);
      out.writeVarint(ranges.size());
      ranges.forEach((name, range) -> {
        name.write(out);
        out.writeString(range.minimum.toString());
        out.writeString(range.maximum.toString());
      });
      return out.toArray();
    }

    public static Findings fromBytes(byte[] bytes) {
      var in = new ByteReader(bytes, 0);
      var _ = readNames(in);
      Findings found = none();
      for (int left = in.readCount(); left > 0; left--) {
        found.ranges.put(
            Name.read(in),
            new Range(new BigDecimal(in.readString()), new BigDecimal(in.readString())));
      }
      return found;
    }
  }

  /** {@code pause} is called often, and may wait. */
  public Findings run(Chunk chunk, Runnable pause) {
    Findings found = Findings.none();
    for (int slot = 0; slot < chunk.pieceCount(); slot++) {
      DocumentWalk.walk(chunk.piece(slot), new Values(found.ranges, pause));
    }
    return found;
  }

  public byte[] toBytes() {
    var out = new ByteWriter();
    writeNames(names, out);
    out.writeBoolean(true);
    return out.toArray();
  }

  public static Survey fromBytes(byte[] bytes) {
    var in = new ByteReader(bytes, 0);
    var survey = new Survey(readNames(in));
    if (!in.readBoolean()) {
      // Release 0.5.0 also asked for types, and read those from the first list of the findings.
      throw SpinecutException.unavailable(
          "ENGINE_MISMATCH", "this worker runs a later release than the coordinator");
    }
    return survey;
  }

  private static void writeNames(Set<Name> names, ByteWriter out) {
    out.writeVarint(names.size());
    names.forEach(name -> name.write(out));
  }

  private static Set<Name> readNames(ByteReader in) {
    return Stream.generate(() -> Name.read(in)).limit(in.readCount()).collect(Collectors.toSet());
  }

  /** An element's only text is its value too. */
  private final class Values implements DocumentVisitor {
    private static final int OPENS_PER_PAUSE = 4096;

    private final Map<Name, Range> ranges;
    private final Runnable pause;
    private long opens;

    /** The node that was opened last, until anything closes. */
    private @Nullable Label open;

    /** The element whose first child is the latest text, while nothing else has come. */
    private @Nullable Label owner;

    private @Nullable String value;

    Values(Map<Name, Range> ranges, Runnable pause) {
      this.ranges = ranges;
      this.pause = pause;
    }

    @Override
    public void open(Label label) {
      if (++opens % OPENS_PER_PAUSE == 0) {
        pause.run();
      }
      owner = label.kind() == NodeKind.TEXT ? open : null;
      open = label;
      value = null;
    }

    @Override
    public void attribute(String name, Slice content) {
      var key = new Name(NodeKind.ATTRIBUTE, name);
      if (names.contains(key)) {
        include(key, content.toString());
      }
    }

    @Override
    public void content(Slice part) {
      value = isWanted(open) || isWanted(owner) ? part.toString() : null;
    }

    @Override
    public void fragment(NodeKind kind, Slice part) {}

    @Override
    public void hole() {
      open = null;
      value = null;
    }

    @Override
    public void close(Label label) {
      if (value != null && isWanted(label) && (open != null || owner != null)) {
        include(Name.of(label), value);
      }
      value = label.kind() == NodeKind.TEXT ? value : null;
      open = null;
    }

    private boolean isWanted(@Nullable Label label) {
      return label != null && names.contains(Name.of(label));
    }

    private void include(Name name, String text) {
      if (Numeral.parse(text) instanceof BigDecimal number) {
        ranges.merge(name, new Range(number, number), Range::or);
      }
    }
  }
}
