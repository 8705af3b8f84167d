package io.spinecut.tree.write;

import io.spinecut.tree.bits.PlaneWriter;
import java.util.Arrays;

/**
 * The closes that end some consecutive levels of a close run. Each level's forest lies in a {@link
 * Rows}, from {@code starts[level]} to {@code starts[level + 1]}. Offsets and lines count from the
 * first level's.
 */
final class Closes {
  private static final int CLOSE_WEIGHT = 8;

  int count;
  int[] starts = new int[PlaneWriter.SPARE + 2];
  int[] labels = new int[starts.length];
  int[] offsets = new int[starts.length];
  int[] lines = new int[starts.length];
  long firstOffset;
  long firstLine;
  int weight;

  static int weightOf(int nameBytes) {
    return CLOSE_WEIGHT + Rows.nameWeight(nameBytes);
  }

  void clear() {
    count = 0;
    weight = 0;
  }

  /** The weight of so many of the closes. */
  int weight(int levels) {
    return levels == count ? weight : CLOSE_WEIGHT * levels;
  }

  /** Whether a close at this place can follow the others. */
  boolean reaches(long offset, long line) {
    return ((offset - firstOffset) | (line - firstLine)) >>> 31 == 0;
  }

  /** Ends a level whose forest ends at a row. */
  void add(int endRow, int label, int nameBytes, long offset, long line) {
    if (count == 0) {
      firstOffset = offset;
      firstLine = line;
    }
    reserve(count + 1);
    addAtPlace(endRow, label, nameBytes, 0);
    set(count - 1, offset, line);
  }

  /**
   * Adds a level that isn't the first, within the {@link #room}, and leaves it to {@link #locate}.
   */
  void addAtPlace(int endRow, int label, int nameBytes, int place) {
    int level = count;
    starts[level + 1] = endRow;
    labels[level] = label;
    offsets[level] = place;
    weight += weightOf(nameBytes);
    count = level + 1;
  }

  /** Turns the places of the levels from one on into offsets and lines. */
  void locate(int first, RowCursor.Places places) {
    int place = offsets[first];
    int lastPlace = offsets[count - 1];
    places.moveTo(place);
    set(first, places.offset(), places.line());
    if (places.isLinearUntil(lastPlace)) {
      Rows.shift(offsets, first + 1, offsets, first + 1, count - first - 1, offsets[first] - place);
      Arrays.fill(lines, first + 1, count, lines[first]);
      return;
    }
    for (int level = first + 1; level < count; level++) {
      places.moveTo(offsets[level]);
      set(level, places.offset(), places.line());
    }
  }

  private void set(int level, long offset, long line) {
    offsets[level] = (int) (offset - firstOffset);
    lines[level] = (int) (line - firstLine);
  }

  /** How many levels fit without a call to {@link #reserve}. */
  int room() {
    return starts.length - PlaneWriter.SPARE - 1;
  }

  void reserve(int levels) {
    if (levels > room()) {
      int capacity = 2 * levels + PlaneWriter.SPARE;
      starts = Arrays.copyOf(starts, capacity);
      labels = Arrays.copyOf(labels, capacity);
      offsets = Arrays.copyOf(offsets, capacity);
      lines = Arrays.copyOf(lines, capacity);
    }
  }
}
