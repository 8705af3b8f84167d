package io.spinecut.tree.write;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.PlaneWriter;
import java.util.Arrays;

/**
 * Takes the fields and the whitespace out of a tile's rows. The fields' labels get codes of their
 * own, and two more follow if whitespace is folded: for the first cell with each value, and for the
 * other cells, which aren't stored.
 */
final class Folder {
  final RunEncoder runs = new RunEncoder();

  int lanes;
  int fieldLabels;

  /** How many whitespace nodes are folded. */
  int blanks;

  /** For each row that the tile had, the row that it has become or is folded into. */
  int[] storedRows = {};

  private final CodedRows tile;
  private final Foldables foldables;
  private boolean isFolded;
  private int distinctBlanks;

  /** For each code of a row, which of the fields' labels it is, or -1. */
  private int[] fieldOf = {};

  private int[] memberOfBlank = {};
  private int[] rowAt = {};

  // By field label.
  private int[] laneOf = {};

  /** Fields in the low half, and those with a value in the high half. */
  private long[] fieldCounts = {};

  // By lane.
  private int[] firstFields = {};
  private int[] lastOwners = {};
  private boolean[] outOfOrder = {};

  /** Word by word, the masks of the rows with each field label, with each lane, and with any. */
  private long[] masks = {};

  private int stride;
  private long[] mask = {};

  Folder(CodedRows tile) {
    this.tile = tile;
    foldables = new Foldables(tile);
  }

  void fold() {
    int[] fields = foldables.find();
    isFolded = fields.length > 0 || foldables.hasBlanks();
    blanks = 0;
    distinctBlanks = 0;
    assignLanes(fields);
    if (!isFolded) {
      return;
    }
    takeOut();
    for (int field = 0; field < fieldLabels; field++) {
      int values = (int) (fieldCounts[field] >>> 32);
      int code = tile.copyLabel(fields[field]);
      tile.remove(fields[field], (int) fieldCounts[field], values);
      tile.cellCounts[code] = values;
    }
    if (blanks > 0) {
      tile.remove(foldables.textCode, blanks, blanks);
      int kept = tile.copyLabel(foldables.textCode);
      int dropped = tile.copyLabel(foldables.textCode);
      tile.cellCounts[kept] = distinctBlanks;
      tile.cellCounts[dropped] = blanks - distinctBlanks;
    }
  }

  boolean isFolded() {
    return isFolded;
  }

  /** The first of a lane's field labels, or the end of the last lane's. */
  int firstField(int lane) {
    return firstFields[lane];
  }

  int laneOf(int field) {
    return laneOf[field];
  }

  boolean isInDocumentOrder(int lane) {
    return !outOfOrder[lane];
  }

  /** The rows that have a field label. Like the next two masks, it lasts until the next call. */
  long[] rowsWith(int field) {
    return mask(field);
  }

  long[] rowsInLane(int lane) {
    return mask(fieldLabels + lane);
  }

  long[] holders() {
    return mask(stride - 1);
  }

  private long[] mask(int index) {
    if (mask.length < Bits.words(tile.rows)) {
      mask = new long[2 * Bits.words(tile.rows)];
    }
    for (int word = 0; word < Bits.words(tile.rows); word++) {
      mask[word] = masks[word * stride + index];
    }
    return mask;
  }

  private void assignLanes(int[] fields) {
    fieldLabels = fields.length;
    if (fieldOf.length < tile.rowLabels) {
      fieldOf = new int[2 * tile.rowLabels];
    }
    Arrays.fill(fieldOf, 0, tile.rowLabels, -1);
    laneOf = new int[fieldLabels];
    fieldCounts = new long[fieldLabels];
    firstFields = new int[fieldLabels + 1];
    lanes = 0;
    for (int field = 0; field < fieldLabels; field++) {
      if (field == 0 || tile.nameOf[fields[field]] != tile.nameOf[fields[field - 1]]) {
        firstFields[lanes++] = field;
      }
      fieldOf[fields[field]] = field;
      laneOf[field] = lanes - 1;
    }
    firstFields[lanes] = fieldLabels;
    lastOwners = new int[lanes];
    outOfOrder = new boolean[lanes];
    stride = fieldLabels + lanes + 1;
  }

  private void reserve() {
    if (storedRows.length < tile.rows) {
      storedRows = new int[tile.rows + tile.rows / 4 + PlaneWriter.SPARE];
    }
    if (rowAt.length < tile.depths + 2) {
      rowAt = new int[2 * tile.depths + 2];
    }
    if (memberOfBlank.length < foldables.distinctBlanks()) {
      memberOfBlank = new int[2 * foldables.distinctBlanks()];
    }
    Arrays.fill(memberOfBlank, -1);
  }

  private void takeOut() {
    reserve();
    runs.clear();
    tile.forgetShape();
    int[] depths = tile.source.depths;
    int[] codes = tile.rowCodes;
    int[] cellOf = foldables.cellOf;
    int first = tile.firstRow;
    int top = depths[first];
    int stored = 0;
    for (int row = 0, rows = tile.rows; row < rows; row++) {
      int depth = depths[first + row] - top;
      int member = cellOf[row] == Foldables.STAYS ? -1 : fold(row, rowAt[depth]);
      if (member >= 0) {
        runs.add(2 * stored - depth, member);
        storedRows[row] = rowAt[depth];
      } else {
        if ((stored & 63) == 0) {
          addMaskWord(stored >>> 6);
        }
        codes[stored] = codes[row];
        tile.opens[2 * stored - depth] = 1;
        rowAt[depth + 1] = stored;
        storedRows[row] = stored++;
      }
    }
    tile.rows = stored;
    tile.hole = tile.hole < 0 ? -1 : storedRows[tile.hole];
  }

  private void addMaskWord(int word) {
    if (masks.length < (word + 1) * stride) {
      masks = Arrays.copyOf(masks, 2 * (word + 1) * stride);
    }
    Arrays.fill(masks, word * stride, (word + 1) * stride, 0);
  }

  /** Returns a row's member of a run, or -1 if it has no lane or its owner has such a field. */
  private int fold(int row, int owner) {
    int code = tile.rowCodes[row];
    int cell = foldables.cellOf[row];
    int words = (owner >>> 6) * stride;
    long bit = 1L << owner;
    if (code == foldables.textCode) {
      masks[words + stride - 1] |= bit;
      return foldBlank(foldables.blankOf[row], cell);
    }
    int field = fieldOf[code];
    if (field < 0 || (masks[words + fieldLabels + laneOf[field]] & bit) != 0) {
      return -1;
    }
    int lane = laneOf[field];
    masks[words + field] |= bit;
    masks[words + fieldLabels + lane] |= bit;
    masks[words + stride - 1] |= bit;
    outOfOrder[lane] |= owner < lastOwners[lane];
    lastOwners[lane] = owner;
    if (cell < 0) {
      fieldCounts[field]++;
      return 2 * field;
    }
    fieldCounts[field] += 1L << 32 | 1;
    tile.cellCodes[cell] = tile.attributesEnd + field;
    return 2 * field + 1;
  }

  private int foldBlank(int blank, int cell) {
    boolean isNew = memberOfBlank[blank] < 0;
    if (isNew) {
      memberOfBlank[blank] = 2 * fieldLabels + distinctBlanks++;
    }
    tile.cellCodes[cell] = tile.attributesEnd + fieldLabels + (isNew ? 0 : 1);
    blanks++;
    return memberOfBlank[blank];
  }
}
