package io.spinecut.tree.format.v3;

import io.spinecut.tree.TileSums;
import io.spinecut.tree.TileSums.Range;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The optional end of a {@link TileHeader}, which holds nothing that can't be worked out from the
 * tile's sections. It has 32 bits each for the sets of the two {@link Link}s, or -1, and for how
 * many columns have {@link TileSums}. Then each of those has 32 bits for its number, and 64 for
 * each sum of its first limb.
 *
 * <p>A tile with a {@link PathTable} then has a reference to all of its sets, one to the table, and
 * for each column 32 bits of a hash of the one path whose values it holds, or 0. The {@linkplain
 * ColumnSections#SALTED salt} comes last.
 */
public final class TileAppendix {
  /** The sets of rows that give a tile's shape without its parentheses. */
  public enum Link {
    HAS_CHILD,
    HAS_NEXT_SIBLING
  }

  private static final int COUNT = 4 * Link.values().length;
  private static final int SUMS_BYTES = 52;
  private static final int PATHS_BYTES = 2 * TileHeader.REFERENCE_BYTES;

  private final byte[] bytes;
  private final int start;
  private final int end;
  private final boolean isPresent;

  /** A view of what lies between the header's last table and its end. */
  TileAppendix(byte[] bytes, int start, int end) {
    this.bytes = bytes;
    this.start = start;
    this.end = end;
    isPresent = start < end;
  }

  /** Writes an appendix, given what {@link #writeSums} has written. */
  public static void write(int hasChild, int hasNextSibling, ByteWriter sums, ByteWriter out) {
    out.writeInt(hasChild);
    out.writeInt(hasNextSibling);
    out.writeInt(sums.size() / SUMS_BYTES);
    out.write(sums.array(), 0, sums.size());
  }

  public static void writeSums(int column, TileSums sums, ByteWriter out) {
    out.writeInt(column);
    for (Range range : List.of(sums.above(), sums.below())) {
      out.writeLong(range.least());
      out.writeLong(range.greatest());
    }
    out.writeLong(sums.aboveHole());
    out.writeLong(sums.total());
  }

  /** -1 if the set isn't stored. */
  int set(Link link) {
    return isPresent ? Bytes.getInt(bytes, start + 4 * link.ordinal()) : -1;
  }

  /** Where the header has the reference to the {@link PathTable}, or -1. */
  int paths() {
    int at = isPresent ? start + COUNT + 4 + SUMS_BYTES * Bytes.getInt(bytes, start + COUNT) : end;
    return end - at >= PATHS_BYTES ? at + TileHeader.REFERENCE_BYTES : -1;
  }

  /** For a tile with paths: where it has the one to their sets. */
  int setsOfPaths() {
    return paths() - TileHeader.REFERENCE_BYTES;
  }

  int pathHash(int column) {
    return paths() < 0
        ? 0
        : Bytes.getInt(bytes, paths() + TileHeader.REFERENCE_BYTES + Integer.BYTES * column);
  }

  @Nullable TileSums sums(int column) {
    int count = isPresent ? Bytes.getInt(bytes, start + COUNT) : 0;
    for (int at = start + COUNT + 4; count > 0; count--, at += SUMS_BYTES) {
      if (Bytes.getInt(bytes, at) == column) {
        return new TileSums(
            range(at + 4),
            range(at + 20),
            Bytes.getLong(bytes, at + 36),
            Bytes.getLong(bytes, at + 44));
      }
    }
    return null;
  }

  private Range range(int at) {
    return new Range(Bytes.getLong(bytes, at), Bytes.getLong(bytes, at + 8));
  }
}
