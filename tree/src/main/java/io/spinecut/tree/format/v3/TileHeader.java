package io.spinecut.tree.format.v3;

import io.spinecut.tree.bits.Bytes;
import java.util.Objects;

/**
 * All that opening a tile reads. It starts the tile's <i>synopsis</i>, which lies in the chunk's
 * index and goes on with an entry for each {@linkplain ColumnSections column}.
 *
 * <p>The header is the {@link Count}s, the {@link TagSet}s and a <i>reference</i> to each {@link
 * Section}: its start in the tile, its length and its CRC32C. Then come six tables:
 *
 * <ul>
 *   <li>for each page of rare labels, a reference and its first code;
 *   <li>for each {@linkplain RowSets set of rows}, a reference with its size in place of a length;
 *   <li>for each column, the CRC32C of its entry;
 *   <li>for each lane, 16 bits each for its first label, its set, its first column plus one, and
 *       whether it is in document order;
 *   <li>for each of the fields' labels, 11 bits for the set of the rows with such a field, and 5
 *       for which of its lane's columns has their values;
 *   <li>the {@link LabelPage} of the frequent labels.
 * </ul>
 *
 * <p>It may end with a {@link TileAppendix}.
 */
public final class TileHeader {
  /** The 32-bit fields. */
  public enum Count {
    ROWS,
    HOLE,
    /** The rows without a parent. If that is all of them, no parentheses are stored. */
    ROOTS,
    UNFOLDED_ROWS,
    UNFOLDED_HOLE,
    EXPANDED_ROWS,
    EXPANDED_HOLE,
    LABELS,
    /** The labels in the header: first those of rows, then of fields, then of attributes. */
    FREQUENT_LABELS,
    FIRST_FIELD_LABEL,
    END_OF_FIELD_LABELS,
    /** See {@link RowCodes}. */
    DIRECT_CODES,
    PAGES,
    SETS,
    /** The set of the rows with folded children, or -1. */
    HOLDERS,
    LANES,
    /** The first columns, which hold the own values of rows. */
    VALUE_COLUMNS,
    /** Those and the attributes' columns. The lanes' come next. */
    ROW_COLUMNS,
    COLUMNS,
    /** How many attributes share the last of their columns, in which the nth is on row n. */
    POOLED,
    /** How many whitespace nodes are folded. The last column then has their distinct values. */
    BLANKS
  }

  /** The 64-bit fields, each a set of the tags of some labels. */
  public enum TagSet {
    OF_ROWS,
    OF_PARENTS,
    /** Of the rows that have no direct code. */
    ESCAPED,
    RARE
  }

  /** The sections that any tile may have. */
  public enum Section {
    PARENTHESES,
    ROOTS,
    CODES,
    ESCAPES,
    ATTRIBUTE_ORDER,
    RUNS,
    NAMESPACES
  }

  public static final int REFERENCE_BYTES = 12;

  private static final int TAG_SETS = 4 * Count.values().length;
  private static final int SECTIONS = TAG_SETS + 8 * TagSet.values().length;
  public static final int FIXED_BYTES = SECTIONS + REFERENCE_BYTES * Section.values().length;

  private static final int PAGE_BYTES = REFERENCE_BYTES + 4;
  private static final int LANE_BYTES = 8;
  private static final int SET_BITS = 11;
  public static final int MAX_LANE_COLUMNS = 1 << (Short.SIZE - SET_BITS);

  private final byte[] bytes;

  /** A view of the start of an array. */
  public TileHeader(byte[] bytes) {
    this.bytes = bytes;
  }

  public byte[] bytes() {
    return bytes;
  }

  public int get(Count count) {
    return Bytes.getInt(bytes, 4 * count.ordinal());
  }

  public void set(Count count, int value) {
    Bytes.setInt(bytes, 4 * count.ordinal(), value);
  }

  public long get(TagSet set) {
    return Bytes.getLong(bytes, TAG_SETS + 8 * set.ordinal());
  }

  public void add(TagSet set, int tag) {
    Bytes.setLong(bytes, TAG_SETS + 8 * set.ordinal(), get(set) | 1L << tag);
  }

  public boolean isPool(int column) {
    return get(Count.POOLED) > 0 && column == get(Count.ROW_COLUMNS) - 1;
  }

  public static int reference(Section section) {
    return SECTIONS + REFERENCE_BYTES * section.ordinal();
  }

  static int pageReference(int page) {
    return FIXED_BYTES + PAGE_BYTES * page;
  }

  /** The first code of a page of rare labels, or the end of the last page. */
  int firstCode(int page) {
    return page == get(Count.PAGES)
        ? get(Count.LABELS)
        : Bytes.getInt(bytes, pageReference(page) + REFERENCE_BYTES);
  }

  int setReference(int set) {
    return pageReference(get(Count.PAGES)) + REFERENCE_BYTES * set;
  }

  boolean hasRootsAsFirstSet() {
    return get(Count.SETS) > 0
        && size(setReference(0)) == get(Count.ROOTS)
        && start(setReference(0)) == start(reference(Section.ROOTS))
        && size(reference(Section.ROOTS)) > 0;
  }

  int start(int reference) {
    return Bytes.getInt(bytes, reference);
  }

  int size(int reference) {
    return Bytes.getInt(bytes, reference + 4);
  }

  int checksum(int reference) {
    return Bytes.getInt(bytes, reference + 8);
  }

  int columnChecksum(int column) {
    return Bytes.getInt(bytes, setReference(get(Count.SETS)) + 4 * column);
  }

  /** A lane's first label, or the end of the last lane's labels. */
  int firstLabel(int lane) {
    return lane == get(Count.LANES) ? get(Count.END_OF_FIELD_LABELS) : laneField(lane, 0);
  }

  int laneSet(int lane) {
    return laneField(lane, 1);
  }

  /** The column for one of a lane's labels, or -1 if all of the lane's fields are empty. */
  int fieldColumn(int lane, int code) {
    return laneField(lane, 2)
        - 1
        + ((Bytes.getInt(bytes, fieldSetStart(code)) & 0xFFFF) >>> SET_BITS);
  }

  /** What the header has for a field's label, whose values are in the nth column of its lane. */
  public static int fieldEntry(int set, int nth) {
    return Objects.checkIndex(set, 1 << SET_BITS)
        | Objects.checkIndex(nth, MAX_LANE_COLUMNS) << SET_BITS;
  }

  boolean isInDocumentOrder(int lane) {
    return laneField(lane, 3) != 0;
  }

  int fieldSet(int code) {
    return Bytes.getInt(bytes, fieldSetStart(code)) & ((1 << SET_BITS) - 1);
  }

  int frequentLabelsStart() {
    return fieldSetStart(get(Count.END_OF_FIELD_LABELS));
  }

  private int fieldSetStart(int code) {
    return laneStart(get(Count.LANES)) + 2 * (code - get(Count.FIRST_FIELD_LABEL));
  }

  private int laneField(int lane, int field) {
    return (int) (Bytes.getLong(bytes, laneStart(lane)) >>> (16 * field)) & 0xFFFF;
  }

  private int laneStart(int lane) {
    return setReference(get(Count.SETS)) + 4 * get(Count.COLUMNS) + LANE_BYTES * lane;
  }
}
