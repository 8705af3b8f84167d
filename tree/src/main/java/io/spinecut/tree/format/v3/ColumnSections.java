package io.spinecut.tree.format.v3;

import io.spinecut.tree.TileSums;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Scratch;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a tile stores for one column: a {@link ColumnHeader}, the set of rows that have a value, and
 * {@link ColumnHeader#SECTIONS} sections. Each is copied out and checked when it is asked for.
 *
 * <p>The column's entry in the synopsis is its header and then 32-bit fields: its rows, its set or
 * -1 for all rows, the start of its first section, and each section's end and CRC32C.
 */
public final class ColumnSections {
  private static final int ROWS = ColumnHeader.BYTES;
  private static final int SET = ROWS + 4;
  private static final int START = SET + 4;
  private static final int SECTIONS = START + 4;
  public static final int ENTRY_BYTES = SECTIONS + 8 * ColumnHeader.SECTIONS;

  /**
   * If so many zeros follow the last entry, the tile's header ends with a <i>salt</i>: a digest of
   * its parts' checksums, which each is mixed with. So another file's part can't pass for one.
   */
  public static final int SALTED = 1;

  final Scratch scratch;
  private final TileSections tile;
  private final int number;
  private final byte[] entry;

  private final int rows;

  /** Null unless the values are on other rows than those that they were stored for. */
  private final @Nullable Supplier<long[]> moved;

  private long @Nullable [] all;

  ColumnSections(TileSections tile, int number, byte[] entry) {
    this(tile, number, entry, Bytes.getInt(entry, ROWS), null);
  }

  private ColumnSections(
      TileSections tile, int number, byte[] entry, int rows, @Nullable Supplier<long[]> moved) {
    this.rows = rows;
    this.moved = moved;
    this.number = number;
    this.tile = tile;
    this.entry = entry;
    scratch = tile.scratch;
  }

  /** The checksum that follows a part, before its {@linkplain #SALTED salt}. */
  public static int partChecksum(int ofBytes, int place) {
    return ofBytes ^ place;
  }

  /** Gives the entry that starts somewhere the checksums of its sections of a tile. */
  public static void setChecksums(byte[] entries, int at, byte[] tile) {
    int start = Bytes.getInt(entries, at + START);
    for (int field = at + SECTIONS; field < at + ENTRY_BYTES; field += 8) {
      int end = Bytes.getInt(entries, field);
      Bytes.setInt(entries, field + 4, Bytes.checksum(tile, start, end));
      start = end;
    }
  }

  int rows() {
    return rows;
  }

  /** The rows that it was laid out for. */
  int storedRows() {
    return Bytes.getInt(entry, ROWS);
  }

  /** Whether only roots have values. */
  boolean isOnRoots() {
    int set = set();
    return set >= 0 && !tile.header.isPool(number) && tile.roots().cover(set);
  }

  /** For a column that {@link #isOnRoots}: the same values, where the roots are all the rows. */
  ColumnSections onRoots() {
    return on(tile.roots().count, () -> tile.roots().of(set()));
  }

  /** The same values in the same order, on a mask of so many other rows. */
  ColumnSections on(int otherRows, Supplier<long[]> present) {
    return new ColumnSections(tile, number, entry, otherRows, present);
  }

  boolean isMoved() {
    return moved != null;
  }

  /** For a column that is moved: a temporary mask of the stored rows of some of its values. */
  long[] storedRowsOf(long[] chosen) {
    long[] bySlot = scratch.temporary.mask(rows);
    long[] stored = scratch.temporary.mask(storedRows());
    Bits.extract(chosen, present(), rows, bySlot);
    Bits.deposit(bySlot, tile.set(set()), storedRows(), stored);
    return stored;
  }

  /** How many rows have a value: at least one. */
  int values() {
    int set = set();
    return set < 0 ? rows() : tile.members(set);
  }

  /** An array that starts with the column's header. */
  byte[] header() {
    return entry;
  }

  /** The mask of the rows that have a value. Other columns share it, so it must not be changed. */
  long[] present() {
    int set = set();
    if (set >= 0) {
      return moved == null ? tile.set(set) : moved.get();
    }
    if (all == null) {
      all = scratch.kept.mask(rows());
      Bits.fill(all, rows());
    }
    return all;
  }

  /** Those of the first limb. */
  @Nullable TileSums sums() {
    return moved == null ? tile.appendix().sums(number) : null;
  }

  int length(int section) {
    return start(section + 1) - start(section);
  }

  /** An array from the pool that starts with the section. */
  byte[] read(int section, Scratch.Pool pool) {
    return tile.read(
        start(section), length(section), Bytes.getInt(entry, SECTIONS + 8 * section + 4), pool);
  }

  /**
   * An array from the pool that starts with a part of a section, which was written with a checksum
   * of its own. That takes {@link ColumnHeader#PART_CHECKSUM_BYTES} after the given length.
   */
  byte[] readPart(int section, int offset, int length, Scratch.Pool pool) {
    return tile.readPart(start(section) + offset, length, pool);
  }

  /** The number of the set of rows that have a value, or -1 if all do. */
  int set() {
    return Bytes.getInt(entry, SET);
  }

  /** Where a section starts in the tile, or the last ends. */
  int start(int section) {
    return Bytes.getInt(entry, section == 0 ? START : SECTIONS + 8 * (section - 1));
  }
}
