package io.spinecut.tree.splice;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What an update does to the nodes of one chunk. All edits are added before any is looked up. */
public final class Edits {
  /** A node's new value. In XML only its text counts. */
  record Value(JsonType type, Slice text) {}

  private static final JsonType[] TYPES = JsonType.values();

  private final Map<Integer, OfPiece> pieces = new HashMap<>();
  private final ByteWriter values = new ByteWriter();

  /** The nodes of a piece are numbered in document order. */
  final class OfPiece {
    private final BitSet deleted = new BitSet();
    private final BitSet replaced = new BitSet();
    private final BitSet replacedTwice = new BitSet();

    /** For each replaced node, its number above the offset of its value. */
    private long[] entries = new long[8];

    private int count;
    private boolean isSorted;

    boolean isDeleted(long node) {
      return deleted.get(Math.toIntExact(node));
    }

    boolean isReplacedTwice(long node) {
      return replacedTwice.get(Math.toIntExact(node));
    }

    @Nullable Value valueOf(long node) {
      if (!replaced.get(Math.toIntExact(node))) {
        return null;
      }
      if (!isSorted) {
        Arrays.sort(entries, 0, count);
        isSorted = true;
      }
      int found = Arrays.binarySearch(entries, 0, count, node << Integer.SIZE);
      var in = new ByteReader(values.array(), (int) entries[found < 0 ? -found - 1 : found]);
      JsonType type = TYPES[in.readCount()];
      int length = in.readCount();
      return new Value(type, new Slice().set(in.array(), in.position(), in.position() + length));
    }
  }

  public void delete(int slot, int node) {
    of(slot).deleted.set(node);
  }

  public void replace(int slot, int node, JsonType type, Slice text) {
    OfPiece piece = of(slot);
    if (piece.replaced.get(node)) {
      piece.replacedTwice.set(node);
      return;
    }
    piece.replaced.set(node);
    if (piece.count == piece.entries.length) {
      piece.entries = Arrays.copyOf(piece.entries, 2 * piece.count);
    }
    piece.entries[piece.count++] = (long) node << Integer.SIZE | values.size();
    values.writeVarint(type.ordinal());
    values.writeSized(text.bytes(), text.start(), text.end());
  }

  OfPiece of(int slot) {
    return pieces.computeIfAbsent(slot, _ -> new OfPiece());
  }

  long deleted() {
    return pieces.values().stream().mapToLong(it -> it.deleted.cardinality()).sum();
  }

  long replaced() {
    return pieces.values().stream().mapToLong(it -> it.count).sum();
  }
}
