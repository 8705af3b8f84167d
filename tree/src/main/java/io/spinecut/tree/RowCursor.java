package io.spinecut.tree;

import java.util.Arrays;

/**
 * A quick way into a {@link TokenSink} for ordinary tokens: those with a name that the sink has
 * seen, which make it cut, spill or reload nothing. A tokenizer asks before each token, and gives
 * any other to the sink, after {@link #finish}.
 *
 * <p>Arrays that are passed in must go on for eight bytes past any name or value.
 */
public final class RowCursor {
  /** What a search for an unknown name returns. */
  public static final int UNKNOWN = -1;

  public static final int ATTRIBUTE = Tags.ATTRIBUTE;

  private static final int RECENT_BITS = 10;

  private final Tiler tiler;
  private final Rows rows;
  private final int longestValue;

  /** Keys of short names, each in the one place that its hash allows, and their labels. */
  private final long[] recentKeys = new long[1 << RECENT_BITS];

  private final int[] recentLabels = new int[1 << RECENT_BITS];
  private LabelTable table;
  private int firstWeight;

  RowCursor(Tiler tiler, int longestValue) {
    this.tiler = tiler;
    this.longestValue = longestValue;
    rows = tiler.rows;
    table = tiler.labels();
  }

  /** The tag of elements of a type. */
  public static int tag(JsonType type) {
    return Tags.of(NodeKind.ELEMENT, type);
  }

  /** The name that fills the first bytes of a word, up to seven. */
  public static long shortName(long word, int length) {
    long stop = 1L << (8 * length);
    return stop | (word & (stop - 1));
  }

  /** How many bytes at the start of a word spell an integer that {@link #integer} takes, or 0. */
  public static int integerLength(long word) {
    return Cells.integerLength(word);
  }

  RowCursor begin() {
    if (!table.equals(tiler.labels())) {
      table = tiler.labels();
      Arrays.fill(recentKeys, 0);
    }
    firstWeight = rows.weight;
    return this;
  }

  /** Hands back to the sink. */
  public void finish() {
    if (rows.weight != firstWeight) {
      tiler.catchUp();
    }
  }

  /** Whether one more row or attribute, or one more of each, can be added, or one node closed. */
  public boolean hasRoom() {
    return rows.weight <= tiler.safeOpenWeight;
  }

  /** Whether a value of this length can be added. */
  public boolean takes(int length) {
    return length <= longestValue;
  }

  /**
   * The label of a {@link #shortName}. One with a backslash or a control character is never found,
   * since a source can't have spelled it that way.
   */
  public int label(int tag, long shortName) {
    long key = ByteTable.shortKey(tag, shortName);
    int slot = (int) (key * ByteTable.MULTIPLIER >>> -RECENT_BITS);
    return recentKeys[slot] == key ? recentLabels[slot] : remember(slot, key);
  }

  public int label(int tag, byte[] name, int start, int end) {
    return table.find(tag, name, start, end);
  }

  /** Adds a row without children, to which attributes or an own value may be added. */
  public void row(int label, int nameBytes) {
    rows.add(label, tiler.depth, nameBytes);
  }

  /** Makes the last row the innermost open node. */
  public void open() {
    tiler.enter(rows.count - 1);
  }

  /** Adds a text node, which isn't empty. */
  public void text(byte[] bytes, int start, int end) {
    row(LabelTable.TEXT, 0);
    cell(LabelTable.TEXT, 0, bytes, start, end);
  }

  /** Adds an attribute to the last row or, with that row's label and no name, its own value. */
  public void cell(int label, int nameBytes, byte[] value, int start, int end) {
    rows.addCell(label, nameBytes, rows.value(value, start, end));
  }

  /** As {@link #cell}, for a word that has this {@link #integerLength}. */
  public void integer(int label, int nameBytes, long word, int length) {
    rows.addCell(label, nameBytes, Cells.ofInteger(word, length));
  }

  /** Whether the last row has a cell with this label. */
  public boolean hasCell(int label) {
    for (int cell = rows.firstCell(rows.count - 1); cell < rows.cellCount; cell++) {
      if (rows.cellLabels[cell] == label) {
        return true;
      }
    }
    return false;
  }

  /** Whether the innermost node, which this slice must have opened, can be closed here. */
  public boolean canClose() {
    return tiler.top > tiler.safeLevel;
  }

  public int innermost() {
    return tiler.innermost();
  }

  public int innermostTag() {
    return table.tag(innermost());
  }

  /** Closes an element that has no text child. */
  public void close() {
    tiler.leave();
  }

  /** Closes any element. */
  public void closeMixed() {
    int row = tiler.openRows[tiler.top];
    if (rows.labels[rows.count - 1] == LabelTable.TEXT && rows.count - row == 2) {
      rows.foldLastRow();
    }
    tiler.leave();
  }

  /** As {@link TokenSink#closeOuter}; false, doing nothing, if that has to do it. */
  public boolean closeOuter(int label, int nameBytes, long offset, long line) {
    return label != UNKNOWN && tiler.closeOuterQuietly(label, nameBytes, offset, line);
  }

  private int remember(int slot, long key) {
    int label = table.findShort(key);
    if (label == UNKNOWN) {
      return UNKNOWN;
    }
    for (int at = table.start(label); at < table.end(label); at++) {
      if (table.bytes()[at] == '\\' || (table.bytes()[at] & 0xFF) < ' ') {
        return UNKNOWN;
      }
    }
    recentKeys[slot] = key;
    recentLabels[slot] = label;
    return label;
  }
}
