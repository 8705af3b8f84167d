package io.spinecut.tree.format.v3;

import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.text.StringFilter;
import io.spinecut.tree.text.StringList;
import io.spinecut.tree.text.TextBounds;

/**
 * The end of a column's header: the {@link TextBounds} of its strings, and then this as one int.
 * The text section holds any filter of the strings, any codes as one part of planes, and the {@link
 * StringList}.
 *
 * @param isComplete whether every slot has its string in the list. If not, a slot that its number
 *     spells has the empty one there
 */
public record TextHeader(
    StringList.Form form, int directoryBytes, boolean hasFilter, boolean isComplete) {
  public static final int BYTES = TextBounds.BYTES + Integer.BYTES;

  static final int BOUNDS_AT = ColumnHeader.BYTES - BYTES;

  private static final StringList.Form[] FORMS = StringList.Form.values();

  /** Follows the bounds. */
  @SuppressWarnings("EnumOrdinal") // The order of the forms is part of the format.
  public void write(ByteWriter out) {
    // Version 4 had two bits for the form, so its third is the int's highest.
    int code = (form.ordinal() & 3) << 2 | form.ordinal() >>> 2 << 31;
    out.writeInt(directoryBytes << 4 | code | (hasFilter ? 2 : 0) | (isComplete ? 1 : 0));
  }

  /** Stands for the bounds too, in a column without text. */
  public static void writeNone(ByteWriter out) {
    for (int written = 0; written < BYTES; written += Integer.BYTES) {
      out.writeInt(0);
    }
  }

  /** How many bytes the filter takes, and so where any codes start in the section. */
  int filterBytes(ColumnHeader column) {
    return hasFilter ? StringFilter.bytes(column.texts()) : 0;
  }

  int listStart(ColumnHeader column) {
    return filterBytes(column)
        + (column.dictionary() ? column.codeBytes() + ColumnHeader.PART_CHECKSUM_BYTES : 0);
  }

  static TextHeader read(byte[] header) {
    int fields = Bytes.getInt(header, BOUNDS_AT + TextBounds.BYTES);
    return new TextHeader(
        FORMS[fields >>> 2 & 3 | fields >>> 31 << 2],
        fields << 1 >>> 5,
        (fields & 2) != 0,
        (fields & 1) != 0);
  }
}
