package io.spinecut.tree.format.v3;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.format.v3.GatheredColumn.Moved;
import io.spinecut.tree.format.v3.GatheredColumn.Part;
import io.spinecut.tree.format.v3.TileHeader.Count;
import io.spinecut.tree.format.v3.TileHeader.Section;
import org.jspecify.annotations.Nullable;

/**
 * The roots of a stored tile, and its sets and values with a place for each root and no other row.
 * A set that is the roots, as a field of every record is, isn't read at all.
 */
final class Roots {
  final int count;

  private final TileSections sections;
  private final Scratch.Pool kept;
  private final int storedRows;
  private final long[] @Nullable [] sets;
  private long @Nullable [] mask;
  private int @Nullable [] rows;

  Roots(TileSections sections) {
    this.sections = sections;
    kept = sections.scratch.kept;
    count = sections.header.get(Count.ROOTS);
    storedRows = sections.header.get(Count.ROWS);
    sets = new long[sections.header.get(Count.SETS)][];
  }

  /** Writes their mask among all rows. */
  static void read(TileSections sections, long[] into) {
    TileHeader header = sections.header;
    if (header.hasRootsAsFirstSet()) {
      Bits.copy(sections.set(0), into, header.get(Count.ROWS));
    } else {
      RowSets.read(
          sections.read(Section.ROOTS), 0, header.get(Count.ROOTS), header.get(Count.ROWS), into);
    }
  }

  /** Each root's stored row. */
  int[] rows() {
    if (rows == null) {
      rows = kept.ints(count);
      var _ = Bits.list(mask(), storedRows, rows);
    }
    return rows;
  }

  /** Whether a set has nothing but roots. */
  boolean cover(int set) {
    int members = sections.members(set);
    return isAll(set) || (members <= count && Bits.count(of(set), count) == members);
  }

  /** The roots in a set, as a mask that must not be changed. */
  long[] of(int set) {
    long[] narrow = sets[set];
    if (narrow == null) {
      narrow = kept.mask(count);
      if (isAll(set)) {
        Bits.fill(narrow, count);
      } else {
        sections.readSet(set, mask(), count, narrow);
      }
      sets[set] = narrow;
    }
    return narrow;
  }

  void extract(long[] ofAllRows, long[] into) {
    Bits.extract(ofAllRows, mask(), storedRows, into);
  }

  /** Those of some values that the roots have. */
  Part keep(Part part) {
    RankedMask ranked = new RankedMask(mask(), storedRows, kept);
    int[] places = kept.ints(part.count());
    int[] sources = kept.ints(part.count());
    int found = 0;
    for (int i = 0; i < part.count(); i++) {
      int row = part.rows()[i];
      places[found] = ranked.before(row);
      sources[found] = part.sources()[i];
      found += Bits.get(ranked.mask, row) ? 1 : 0;
    }
    return new Moved(part.column(), found, moved -> moved.place(places, sources));
  }

  private boolean isAll(int set) {
    return set == 0 && sections.header.hasRootsAsFirstSet();
  }

  private long[] mask() {
    if (mask == null && sections.header.hasRootsAsFirstSet()) {
      mask = sections.set(0);
    } else if (mask == null) {
      mask = kept.mask(storedRows);
      read(sections, mask);
    }
    return mask;
  }
}
