package io.spinecut.tree.write;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Tags;
import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.PlaneWriter;
import java.util.Arrays;

/**
 * The {@link Tiler}'s buffer with its open nodes, and a quick way into it for ordinary tokens:
 * those with a name that the sink has seen, which make it cut, spill or reload nothing. A tokenizer
 * asks before each token, and gives any other to the sink, after {@link TokenSink#resume}. All that
 * a token touches is a field of this one object, so the loop needs one register for it.
 *
 * <p>Arrays that are passed in must go on for eight bytes past any name or value.
 */
public final class RowCursor extends Rows {
  /** What a search for an unknown name returns. */
  public static final int UNKNOWN = -1;

  public static final int ATTRIBUTE = Tags.ATTRIBUTE;

  /** The label of text nodes. */
  public static final int TEXT = LabelTable.TEXT;

  /** The most bytes, junk included, that may be written into the {@link #room} for one value. */
  public static final int ROOM_BYTES = 33 << 10;

  private static final int RECENT_BITS = 11;
  private static final int RECENT_LONG_BITS = 9;

  /** Turns a place in a slice into an offset and a line of the source. */
  public interface Places {
    void moveTo(int place);

    long offset();

    long line();

    /** Whether from here to a later place the line stays, and each place is a byte of source. */
    boolean isLinearUntil(int place);
  }

  /** Slot 0 is the last row of the close run, or -1. The rest are the open nodes in the buffer. */
  int[] openRows = new int[PlaneWriter.SPARE];

  int top;

  /** The depth of the next row, which the close run takes below 0. */
  int depth;

  final Closes closes = new Closes();

  /** It is cleared when the labels get other numbers. */
  public final Successors successors = new Successors();

  // The bounds that the tiler sets: on opens, on closes, and on the close run's levels and weight.
  int mostWeight;
  int lowestLevel;
  int mostCloses;
  int mostRunWeight;

  /** Keys of short names, each in the one place that its hash allows and followed by its label. */
  private final long[] recent = new long[2 << RECENT_BITS];

  /** The same for names of up to 16 bytes: two words of the name, its tag and length, its label. */
  private final long[] recentLong = new long[4 << RECENT_LONG_BITS];

  private LabelTable table = new LabelTable();

  RowCursor() {}

  /** The tag of elements of a type. */
  public static int tag(JsonType type) {
    return Tags.of(NodeKind.ELEMENT, type);
  }

  /** The name or value that fills the first bytes of a word, up to seven. */
  public static long shortName(long word, int length) {
    long stop = 1L << (8 * length);
    return stop | (word & (stop - 1));
  }

  /** How many bytes at the start of a word spell an integer that {@link #integer} takes, or 0. */
  public static int integerLength(long word) {
    return Cells.integerLength(word);
  }

  void use(LabelTable labelTable) {
    if (!table.equals(labelTable)) {
      table = labelTable;
      Arrays.fill(recent, 0);
      Arrays.fill(recentLong, 0);
      successors.clear();
    }
  }

  /** Whether one more row or attribute, or one more of each, can be added, or one node closed. */
  public boolean hasRoom() {
    return weight <= mostWeight;
  }

  /**
   * The label of a {@link #shortName}. One with a backslash or a control character is never found,
   * since a source can't have spelled it that way.
   */
  public int label(int tag, long shortName) {
    long key = ByteTable.shortKey(tag, shortName);
    int slot = 2 * (int) (key * ByteTable.MULTIPLIER >>> -RECENT_BITS);
    return recent[slot] == key ? (int) recent[slot + 1] : remember(slot, key, shortName);
  }

  /** The label of a name of eight bytes or more. */
  public int label(int tag, byte[] name, int start, int end) {
    if (end - start > 16) {
      return table.find(tag, name, start, end);
    }
    long first = Bytes.getLong(name, start);
    long last = Bytes.getLong(name, end - 8);
    long rest = (long) (end - start) << 8 | tag;
    int slot = 4 * (int) ((first + 3 * last + rest) * ByteTable.MULTIPLIER >>> -RECENT_LONG_BITS);
    long[] seen = recentLong;
    if (seen[slot] != first || seen[slot + 1] != last || seen[slot + 2] != rest) {
      int label = table.find(tag, name, start, end);
      if (label == UNKNOWN) {
        return UNKNOWN;
      }
      seen[slot] = first;
      seen[slot + 1] = last;
      seen[slot + 2] = rest;
      seen[slot + 3] = label;
    }
    return (int) seen[slot + 3];
  }

  /** Adds a row without children, to which attributes or an own value may be added. */
  public void row(int label, int nameBytes) {
    add(label, depth, nameBytes);
  }

  /** Makes the last row the innermost open node. */
  public void open() {
    openRows[++top] = count - 1;
    depth++;
  }

  /** Adds an attribute to the last row or, with that row's label and no name, its own value. */
  public void cell(int label, int nameBytes, byte[] value, int start, int end) {
    addCell(label, nameBytes, value(value, start, end));
  }

  /** As {@link #cell}, for the first bytes of a word, up to seven. */
  public void shortCell(int label, int nameBytes, long word, int length) {
    addCell(label, nameBytes, Cells.inline(shortName(word, length), length));
  }

  /** As {@link #cell}, for a word that has this {@link #integerLength}. */
  public void integer(int label, int nameBytes, long word, int length) {
    addCell(label, nameBytes, Cells.ofInteger(word, length));
  }

  /** Where a value may be written from {@link #roomStart} on, to save copying it again. */
  public byte[] room() {
    return text.array();
  }

  public int roomStart() {
    return text.size();
  }

  /** As {@link #cell}, for a value that has been written into the room. */
  public void written(int label, int nameBytes, int length) {
    addCell(label, nameBytes, valueInPlace(length));
  }

  /** Whether the last row has a cell with this label. */
  public boolean hasCell(int label) {
    for (int cell = cellCount - 1; cell >= 0 && cellRows[cell] == count - 1; cell--) {
      if (cellLabels[cell] == label) {
        return true;
      }
    }
    return false;
  }

  /** Whether the innermost node is one that this slice opened, and can be closed here. */
  public boolean canClose() {
    return top > lowestLevel;
  }

  /** Whether it also has no children yet. */
  public boolean canCloseLeaf() {
    return canClose() && openRows[top] == count - 1;
  }

  /** How many of the open nodes are in the buffer. It is 0 only if this slice has none open. */
  public int level() {
    return top;
  }

  public int innermost() {
    return labels[openRows[top]];
  }

  public int innermostTag() {
    return table.tag(innermost());
  }

  /** The length of the innermost node's name if some bytes start with that, and otherwise -1. */
  public int matchInnermost(byte[] bytes, int start) {
    return table.lengthIfAt(innermost(), bytes, start);
  }

  /** Closes an element that has no text child. */
  public void close() {
    top--;
    depth--;
  }

  /** Closes any element. */
  public void closeMixed() {
    if (labels[count - 1] == LabelTable.TEXT && count - openRows[top] == 2) {
      foldLastRow();
    }
    close();
  }

  /** As {@link TokenSink#closeOuter}; false, doing nothing, if that has to do it. */
  public boolean closeOuter(int label, int nameBytes, int place) {
    Closes run = closes;
    if (top > 0
        || label == UNKNOWN
        || run.count >= mostCloses
        || weight + run.weight + Closes.weightOf(nameBytes) >= mostRunWeight) {
      return false;
    }
    run.addAtPlace(count, label, nameBytes, place);
    depth--;
    return true;
  }

  private int remember(int slot, long key, long shortName) {
    int label = table.findShort(key);
    if (label == UNKNOWN) {
      return UNKNOWN;
    }
    for (long rest = shortName; rest != 1; rest >>>= Byte.SIZE) {
      if ((rest & 0xFF) == '\\' || (rest & 0xFF) < ' ') {
        return UNKNOWN;
      }
    }
    recent[slot] = key;
    recent[slot + 1] = label;
    return label;
  }
}
