package io.spinecut.results.rows;

import java.util.Arrays;

/**
 * Takes the text of a row's first sort key out of its cells, and puts it back. A cell counts as a
 * copy if it has that text in its middle, as it does between quotes or tags. It is for one thread.
 */
public final class KeyCopies {
  /** Added to the kind of a cell that has lost its middle. */
  private static final int SHORTENED = 64;

  /** With no more than these, what a row takes is still a guide to what it will take. */
  private static final int MOST_A_ROW = 2;

  private static final int SHORTEST_TEXT = 4;

  private final Buffer text = new Buffer(64);
  private final Buffer changed = new Buffer(256);
  private final Cells cell = new Cells();

  /** The cells without the copies. They are valid until the next call. */
  public Buffer remove(Buffer key, Buffer cells) {
    SortKeys.readString(key.bytes(), 0, text);
    if (text.size() < SHORTEST_TEXT) {
      return cells;
    }
    changed.clear();
    byte[] bytes = cells.bytes();
    int copied = 0;
    cell.open(cells);
    for (int left = MOST_A_ROW; left > 0 && cell.hasNext(); ) {
      int head = cell.end();
      int rest = cell.next().end() - cell.start() - text.size();
      int from = cell.start() + rest / 2;
      int to = from + text.size();
      if (rest >= 0 && Arrays.equals(bytes, from, to, text.bytes(), 0, text.size())) {
        changed.put(bytes, copied, head);
        var _ = changed.begin(SHORTENED + cell.kind().ordinal(), rest, 0);
        changed.put(bytes, cell.start(), from);
        copied = to;
        left--;
      }
    }
    changed.put(bytes, copied, cells.size());
    return changed;
  }

  /**
   * A reader just before the row's first cell, with the copies. It is valid until the next call.
   */
  public Cells restore(Rows row) {
    byte[] bytes = row.bytes();
    int copied = row.keyEnd();
    changed.clear();
    for (row.cells(cell); cell.hasNext(); ) {
      int head = cell.at++;
      int rest = cell.length();
      if (bytes[head] >= SHORTENED) {
        if (copied == row.keyEnd()) {
          SortKeys.readString(bytes, row.keyStart(), text);
        }
        changed.put(bytes, copied, head);
        var _ = changed.begin(bytes[head] - SHORTENED, rest + text.size(), 0);
        copied = cell.at + rest / 2;
        changed.put(bytes, cell.at, copied);
        changed.put(text.bytes(), 0, text.size());
      }
      cell.at += rest;
    }
    if (copied == row.keyEnd()) {
      return row.cells(cell);
    }
    changed.put(bytes, copied, row.end());
    return cell.open(changed);
  }
}
