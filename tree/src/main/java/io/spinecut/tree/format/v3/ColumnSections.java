package io.spinecut.tree.format.v3;

import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Scratch;

/**
 * What a tile stores for one column: a {@link ColumnHeader}, the set of rows that have a value, and
 * {@link ColumnHeader#SECTIONS} sections. Each is copied out and checked when it is asked for.
 */
final class ColumnSections {
  final Scratch scratch;
  private final TileSections tile;
  private final int number;
  private final int rows;
  private final byte[] first;
  private final long[] present;

  ColumnSections(TileSections tile, int number, int rows) {
    this.tile = tile;
    this.number = number;
    this.rows = rows;
    scratch = tile.scratch;
    first = tile.read(TileHeader.numbersSection(number), scratch.kept);
    present = scratch.kept.mask(rows);
    RowSets.read(first, ColumnHeader.BYTES, values(), rows, present);
  }

  int rows() {
    return rows;
  }

  /** How many rows have a value: at least one. */
  int values() {
    return Bytes.getInt(first, 0);
  }

  /** An array that starts with the column's header. */
  byte[] header() {
    return first;
  }

  /** The mask of the rows that have a value. Other columns share it, so it must not be changed. */
  long[] present() {
    return present;
  }

  int length(int section) {
    return tile.length(TileHeader.numbersSection(number) + section) - skipped(section);
  }

  /** An array from the pool that starts with the section. */
  byte[] read(int section, Scratch.Pool pool) {
    if (section > 0) {
      return tile.read(TileHeader.numbersSection(number) + section, pool);
    }
    byte[] bytes = pool.bytes(length(0));
    System.arraycopy(first, skipped(0), bytes, 0, length(0));
    return bytes;
  }

  /**
   * An array from the pool that starts with a part of a section, which was written with a checksum
   * of its own. That takes {@link ColumnHeader#PART_CHECKSUM_BYTES} after the given length.
   */
  byte[] readPart(int section, int offset, int length, Scratch.Pool pool) {
    return tile.readPart(
        TileHeader.numbersSection(number) + section, skipped(section) + offset, length, pool);
  }

  private int skipped(int section) {
    return section == 0 ? ColumnHeader.BYTES + RowSets.bytes(values(), rows) : 0;
  }
}
