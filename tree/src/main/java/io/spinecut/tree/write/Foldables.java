package io.spinecut.tree.write;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.file.Tags;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/** Finds the rows of a tile that can be folded, and chooses the names that get a lane. */
final class Foldables {
  /** What {@link #cellOf} holds for a row that can't be folded. */
  static final int STAYS = Integer.MAX_VALUE;

  private static final int MAX_LANES = 128;
  private static final int MAX_BLANKS = 4096;
  private static final int LONGEST_BLANK = 1024;

  /**
   * A name gets no lane if more than one in so many of its elements would stay rows, since a query
   * would then have to read both. That leaves out lists and the markup within prose.
   */
  private static final int FIELDS_PER_ROW = 4;

  /** Flags for what the rows with a label can be. */
  private static final byte CAN_FOLD = 1;

  private static final byte CAN_HOLD = 2;

  private final CodedRows tile;
  private final ByteTable blanks = new ByteTable();
  private final byte[] inline = new byte[Bytes.SLACK];

  /** The code of text nodes, or -1. */
  int textCode;

  /** For each row, the cell with its value, -1 if it has none, or {@link #STAYS}. */
  int[] cellOf = {};

  /** For each row of whitespace, a number that equal ones share. */
  int[] blankOf = {};

  /** How many rows of each code can be folded. Some of the fields may turn out to be repeats. */
  int[] counts = {};

  private int[] holderAt = {};
  private byte[] abilities = {};

  // By name.
  private int[] lastHolders = {};
  private int[] misfits = {};

  Foldables(CodedRows tile) {
    this.tile = tile;
  }

  int distinctBlanks() {
    return blanks.size();
  }

  /** Returns the codes of the fields that get a lane, those of one name side by side. */
  int[] find() {
    reserve();
    if (!classifyLabels()) {
      return new int[0];
    }
    readCells();
    readRows();
    return chooseFields();
  }

  boolean hasBlanks() {
    return textCode >= 0 && counts[textCode] > 0;
  }

  private void reserve() {
    if (counts.length < tile.labels) {
      counts = new int[2 * tile.labels];
      abilities = new byte[counts.length];
      lastHolders = new int[counts.length];
      misfits = new int[counts.length];
    }
    Arrays.fill(counts, 0, tile.labels, 0);
    Arrays.fill(lastHolders, 0, tile.names, -1);
    Arrays.fill(misfits, 0, tile.names, 0);
  }

  /** Returns false if the counts alone show that nothing can be folded. */
  private boolean classifyLabels() {
    textCode = -1;
    int elements = 0;
    boolean hasLeaves = false;
    for (int code = 0; code < tile.rowLabels; code++) {
      JsonType type = Tags.type(tile.tag(code));
      boolean isText = Tags.kind(tile.tag(code)) == NodeKind.TEXT;
      boolean holds = tile.isElement(code) && type != JsonType.ARRAY;
      boolean isScalar = holds && type != JsonType.OBJECT;
      abilities[code] = (byte) ((isText || isScalar ? CAN_FOLD : 0) | (holds ? CAN_HOLD : 0));
      textCode = isText ? code : textCode;
      elements += tile.isElement(code) ? tile.rowCount(code) : 0;
      hasLeaves |= isScalar && tile.rowCount(code) > tile.parentCount(code);
    }
    for (int code = tile.rowLabels; code < tile.attributesEnd; code++) {
      hasLeaves &= tile.cellCounts[code] < elements;
    }
    return tile.roots < tile.rows && (hasLeaves || textCode >= 0);
  }

  private void readCells() {
    if (cellOf.length < tile.rows) {
      cellOf = new int[tile.rowCodes.length];
    }
    if (holderAt.length < tile.depths + 2) {
      holderAt = new int[2 * tile.depths + 2];
    }
    int[] own = cellOf;
    int[] codes = tile.cellCodes;
    int[] owners = tile.source.cellRows;
    int firstCell = tile.firstCell;
    int firstRow = tile.firstRow;
    int lastRowLabel = tile.rowLabels - 1;
    Arrays.fill(own, 0, tile.rows, -1);
    for (int cell = 0, cells = tile.cells; cell < cells; cell++) {
      int row = owners[firstCell + cell] - firstRow;
      own[row] = Math.max(own[row], cell | (lastRowLabel - codes[cell]) >> 31 & STAYS);
    }
    if (tile.hole >= 0) {
      own[tile.hole] = STAYS;
    }
    if (textCode >= 0) {
      readTexts();
    }
  }

  private void readTexts() {
    if (blankOf.length < tile.rows) {
      blankOf = new int[tile.rowCodes.length];
    }
    blanks.clear(0);
    Rows source = tile.source;
    for (int cell = 0, at = source.textBefore(tile.firstCell); cell < tile.cells; cell++) {
      long value = source.cellValues[tile.firstCell + cell];
      int length = Cells.textBytes(value);
      if (tile.cellCodes[cell] == textCode) {
        int row = source.cellRows[tile.firstCell + cell] - tile.firstRow;
        blankOf[row] = length > 0 ? blank(source.text.array(), at, length) : inlineBlank(value);
        cellOf[row] = blankOf[row] < 0 ? STAYS : cell;
      }
      at += length;
    }
  }

  private int inlineBlank(long value) {
    if (Cells.isInteger(value)) {
      return -1;
    }
    Bytes.setLong(inline, 0, Cells.key(value));
    return blank(inline, 0, Bytes.keyLength(Cells.key(value)));
  }

  /** The number of a text that is all whitespace, or -1. */
  private int blank(byte[] bytes, int start, int length) {
    if (!isSpace(bytes[start]) || length > LONGEST_BLANK) {
      return -1;
    }
    int known = blanks.find(0, bytes, start, start + length);
    if (known >= 0 || blanks.size() == MAX_BLANKS) {
      return known;
    }
    for (int at = start; at < start + length; at++) {
      if (!isSpace(bytes[at])) {
        return -1;
      }
    }
    return blanks.intern(0, bytes, start, start + length);
  }

  private static boolean isSpace(byte character) {
    return character == ' ' || character == '\n' || character == '\t' || character == '\r';
  }

  private void readRows() {
    int[] depths = tile.source.depths;
    int[] codes = tile.rowCodes;
    int first = tile.firstRow;
    int top = depths[first];
    int rows = tile.rows;
    holderAt[0] = -1;
    boolean afterProse = false;
    for (int row = 0; row < rows; row++) {
      int code = codes[row];
      int depth = depths[first + row] - top;
      int holder = holderAt[depth];
      boolean isLeaf = row + 1 == rows || depths[first + row + 1] - top <= depth;
      boolean folds =
          isLeaf && holder >= 0 && cellOf[row] != STAYS && (abilities[code] & CAN_FOLD) != 0;
      int name = tile.nameOf[code];
      if (folds) {
        counts[code]++;
        misfits[name] += afterProse || lastHolders[name] == holder ? 1 : 0;
        lastHolders[name] = holder;
        afterProse = false;
      } else {
        // A row at the top says nothing of its name: its parent is elsewhere.
        misfits[name] += depth > 0 && tile.isElement(code) && row != tile.hole ? 1 : 0;
        holderAt[depth + 1] = (abilities[code] & CAN_HOLD) != 0 ? row : -1;
        cellOf[row] = STAYS;
        afterProse = code == textCode;
      }
    }
  }

  private int[] chooseFields() {
    int[] fields = new int[tile.names];
    for (int code = 0; code < tile.rowLabels; code++) {
      fields[tile.nameOf[code]] += isField(code) ? counts[code] : 0;
    }
    boolean[] chosen = new boolean[tile.names];
    IntStream.range(0, tile.names)
        .filter(name -> fields[name] > (long) FIELDS_PER_ROW * misfits[name])
        .mapToLong(name -> (long) -fields[name] << 32 | name)
        .sorted()
        .limit(MAX_LANES)
        .forEach(ranked -> chosen[(int) ranked] = true);
    return IntStream.range(0, tile.rowLabels)
        .filter(code -> isField(code) && chosen[tile.nameOf[code]])
        .boxed()
        .sorted(Comparator.comparingInt(code -> tile.nameOf[code]))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  private boolean isField(int code) {
    return counts[code] > 0
        && code != textCode
        && tile.table.length(tile.ids[code]) <= LabelEncoder.LONGEST_FREQUENT_NAME;
  }
}
