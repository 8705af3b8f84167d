package io.spinecut.tree.format.v3;

import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * The section that lists a tile's {@linkplain TilePaths paths}, in 32-bit numbers. It starts with
 * how many paths and how many sets there are. Then come the {@link Field}s of each path, a
 * reference to each {@linkplain RowSets set} as in the header, and the paths' details.
 *
 * <p>A path's details are how many tags its nodes have, each tag with the set of its rows, how many
 * columns hold its values, and the {@link Share}s of each of those.
 */
public final class PathTable {
  /** What every path has. */
  public enum Field {
    NAME_HASH,
    /** The code of a label with its name. */
    LABEL,
    PARENT,
    ROWS,
    /** The set of the parent's rows that have such a child. At the top, all its own rows. */
    HOLDERS,
    /** The set of its rows that are the first under their parent, or -1 unless it repeats. */
    FIRSTS,
    /** The set of its rows that have children. */
    PARENTS,
    /** Where its details start among those of all paths. */
    DETAILS
  }

  /** What a column holds of a path's values. */
  public enum Share {
    COLUMN,
    /** The set of the path's rows whose values are there. */
    ROWS,
    /** The set of the stored rows that have those values, or -1 if the column has no others. */
    SOURCES
  }

  private static final int FIELDS = Field.values().length;
  private static final int SHARES = Share.values().length;
  private static final int COUNTS = 2;
  private static final int REFERENCE = TileHeader.REFERENCE_BYTES / Integer.BYTES;

  final int paths;
  private final TileSections sections;
  private final byte[] bytes;
  private final long[] @Nullable [] sets;

  PathTable(TileSections sections, int reference) {
    this.sections = sections;
    bytes = sections.read(reference, sections.scratch.kept);
    paths = at(0);
    sets = new long[at(1)][];
  }

  int get(int path, Field field) {
    return at(COUNTS + FIELDS * path + field.ordinal());
  }

  int tags(int path) {
    return at(details(path));
  }

  int tag(int path, int nth) {
    return at(details(path) + 1 + 2 * nth);
  }

  int setOfTag(int path, int nth) {
    return at(details(path) + 2 + 2 * nth);
  }

  int columns(int path) {
    return at(details(path) + 1 + 2 * tags(path));
  }

  int get(int path, int nth, Share share) {
    return at(details(path) + 2 + 2 * tags(path) + SHARES * nth + share.ordinal());
  }

  int members(int set) {
    return at(reference(set) + 1);
  }

  /** The mask of a set among so many rows, which must not be changed. */
  long[] set(int set, int rows) {
    long[] mask = sets[set];
    if (mask == null) {
      mask = sections.scratch.kept.mask(rows);
      Scratch.Pool temporary = sections.scratch.temporary;
      int mark = temporary.mark();
      int length = RowSets.bytes(members(set), rows);
      byte[] stored =
          length == 0
              ? bytes
              : sections.read(at(reference(set)), length, at(reference(set) + 2), temporary);
      RowSets.read(stored, 0, members(set), rows, mask);
      temporary.release(mark);
      sets[set] = mask;
    }
    return mask;
  }

  private int reference(int set) {
    return COUNTS + FIELDS * paths + REFERENCE * set;
  }

  private int details(int path) {
    return reference(sets.length) + get(path, Field.DETAILS);
  }

  private int at(int index) {
    return Bytes.getInt(bytes, Integer.BYTES * index);
  }
}
