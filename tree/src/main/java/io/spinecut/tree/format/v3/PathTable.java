package io.spinecut.tree.format.v3;

import io.spinecut.tree.NodeKind;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * The part of a synopsis that lists a tile's {@linkplain TilePaths paths}. It starts with 32 bits
 * each for how many paths and how many sets there are. Then come the {@link Field}s of each path, a
 * reference to each {@linkplain RowSets set} as in the header, and the paths' details.
 *
 * <p>A path's details, in 16 bits each, are how many tags its nodes have, each tag with the set of
 * its rows, how many columns hold its values, and the {@link Share}s of each of those.
 */
public final class PathTable {
  /** What every path has, as signed numbers. */
  public enum Field {
    NAME_HASH(Integer.BYTES),
    /** The code of a label with its name. */
    LABEL(Integer.BYTES),
    ROWS(Integer.BYTES),
    PARENT(Short.BYTES),
    /** The set of the parent's rows that have such a child. At the top, all its own rows. */
    HOLDERS(Short.BYTES),
    /** The set of its rows that are the first under their parent, or -1 unless it repeats. */
    FIRSTS(Short.BYTES),
    /** The set of its rows that have children. */
    PARENTS(Short.BYTES),
    /** Where its details start among those of all paths. */
    DETAILS(Short.BYTES),
    KIND(Byte.BYTES),
    IS_CLOSED(Byte.BYTES);

    private final int bytes;

    Field(int bytes) {
      this.bytes = bytes;
    }

    public void write(int value, ByteWriter out) {
      if (narrowed(value) != value) {
        throw new IllegalArgumentException(this + " can't be " + value);
      }
      out.writeInt(value);
      out.resize(out.size() - Integer.BYTES + bytes);
    }

    private int narrowed(int value) {
      return value << -Byte.SIZE * bytes >> -Byte.SIZE * bytes;
    }
  }

  /** What a column holds of a path's values. */
  public enum Share {
    COLUMN,
    /** The set of the path's rows whose values are there. */
    ROWS,
    /** The set of the stored rows that have those values, or -1 if the column has no others. */
    SOURCES
  }

  /** Where each field starts, and the last ends. */
  private static final int[] OFFSETS = new int[Field.values().length + 1];

  static {
    for (Field field : Field.values()) {
      OFFSETS[field.ordinal() + 1] = OFFSETS[field.ordinal()] + field.bytes;
    }
  }

  private static final int PATH_BYTES = OFFSETS[OFFSETS.length - 1];
  private static final int FIRST_PATH = 2 * Integer.BYTES;
  private static final NodeKind[] KINDS = NodeKind.values();
  private static final int SHARES = Share.values().length;

  final int paths;
  private final TileSections sections;
  private final byte[] bytes;
  private final long[] @Nullable [] sets;

  PathTable(TileSections sections) {
    this.sections = sections;
    bytes = sections.readPaths();
    paths = Bytes.getInt(bytes, 0);
    sets = new long[Bytes.getInt(bytes, Integer.BYTES)][];
  }

  int get(int path, Field field) {
    return field.narrowed(
        Bytes.getInt(bytes, FIRST_PATH + PATH_BYTES * path + OFFSETS[field.ordinal()]));
  }

  /** The first path from the given one on whose name has a hash, or -1. */
  int nextWithHash(int nameHash, int from) {
    for (int path = from; path < paths; path++) {
      if (Bytes.getInt(bytes, FIRST_PATH + PATH_BYTES * path) == nameHash) {
        return path;
      }
    }
    return -1;
  }

  NodeKind kind(int path) {
    return KINDS[get(path, Field.KIND)];
  }

  int tags(int path) {
    return detail(path, 0);
  }

  int tag(int path, int nth) {
    return detail(path, 1 + 2 * nth);
  }

  int setOfTag(int path, int nth) {
    return detail(path, 2 + 2 * nth);
  }

  int columns(int path) {
    return detail(path, 1 + 2 * tags(path));
  }

  int get(int path, int nth, Share share) {
    return detail(path, 2 + 2 * tags(path) + SHARES * nth + share.ordinal());
  }

  int members(int set) {
    return Bytes.getInt(bytes, reference(set) + Integer.BYTES);
  }

  /** The mask of a set among so many rows, which must not be changed. */
  long[] set(int set, int rows) {
    long[] mask = sets[set];
    if (mask == null) {
      mask = sections.scratch.kept.mask(rows);
      Scratch.Pool temporary = sections.scratch.temporary;
      int mark = temporary.mark();
      int start = Bytes.getInt(bytes, reference(set));
      int checksum = Bytes.getInt(bytes, reference(set) + 2 * Integer.BYTES);
      int length = RowSets.bytes(members(set), rows);
      byte[] stored = length == 0 ? bytes : sections.read(start, length, checksum, temporary);
      RowSets.read(stored, 0, members(set), rows, mask);
      temporary.release(mark);
      sets[set] = mask;
    }
    return mask;
  }

  private int reference(int set) {
    return FIRST_PATH + PATH_BYTES * paths + TileHeader.REFERENCE_BYTES * set;
  }

  private int detail(int path, int nth) {
    return (short)
        Bytes.getInt(
            bytes, reference(sets.length) + Short.BYTES * (get(path, Field.DETAILS) + nth));
  }
}
