package io.spinecut.tree.format.v3;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;

/**
 * The start of a stored tile, as 32-bit fields: the header's length, these components, and for each
 * section its end within the tile and its CRC32C. The sections follow without gaps. The chunk's
 * index holds the header's CRC32C.
 *
 * @param rowLabels how many labels rows have; the attributes' labels are numbered after them
 * @param valueColumns how many columns hold own values; the attributes' columns come after them
 * @param pooled how many attributes share the last column, which is indexed by them and not by row
 * @param hasNamespaces whether one more section follows the columns; the header's length tells
 */
public record TileHeader(
    int rows,
    int hole,
    int rowLabels,
    int labels,
    int valueColumns,
    int columns,
    int pooled,
    boolean hasNamespaces) {
  static final int PARENTHESES = 0;
  static final int LABELS = 1;
  static final int CODES = 2;
  static final int ATTRIBUTE_ORDER = 3;
  static final int FIXED_BYTES = 32;

  private static final int FIXED_SECTIONS = 4;
  private static final int COLUMNS_FIELD = 24;

  static int numbersSection(int column) {
    return FIXED_SECTIONS + ColumnHeader.SECTIONS * column;
  }

  /** Where a section's end and checksum stand in the header. */
  public static int entry(int section) {
    return FIXED_BYTES + 8 * section;
  }

  int namespacesSection() {
    return numbersSection(columns);
  }

  public int bytes() {
    return entry(namespacesSection() + (hasNamespaces ? 1 : 0));
  }

  public boolean isPool(int column) {
    return pooled > 0 && column == columns - 1;
  }

  /** Writes the header with its sections left blank. */
  public void write(ByteWriter out) {
    for (int field :
        new int[] {bytes(), rows, hole, rowLabels, labels, valueColumns, columns, pooled}) {
      out.writeInt(field);
    }
    while (out.size() < bytes()) {
      out.writeLong(0);
    }
  }

  static TileHeader read(byte[] header) {
    ByteReader in = new ByteReader(header, 4);
    int columns = Bytes.getInt(header, COLUMNS_FIELD);
    return new TileHeader(
        in.readInt(),
        in.readInt(),
        in.readInt(),
        in.readInt(),
        in.readInt(),
        in.readInt(),
        in.readInt(),
        Bytes.getInt(header, 0) > entry(numbersSection(columns)));
  }
}
