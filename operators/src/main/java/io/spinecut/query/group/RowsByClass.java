package io.spinecut.query.group;

/** A table's rows, with those that share their first keys together. */
final class RowsByClass {
  private final GroupTable classes;
  private final int[] rows;
  private final int[] starts;

  /** The width is how many keys give a row's class. */
  RowsByClass(GroupTable table, int width) {
    classes = new GroupTable(width, new int[0]);
    int[] classOf = classes.add(table.size(), table.allKeys());
    starts = new int[classes.size() + 1];
    for (int row = 0; row < table.size(); row++) {
      starts[classOf[row] + 1]++;
    }
    for (int at = 1; at < starts.length; at++) {
      starts[at] += starts[at - 1];
    }
    rows = new int[table.size()];
    int[] next = starts.clone();
    for (int row = 0; row < rows.length; row++) {
      rows[next[classOf[row]]++] = row;
    }
  }

  /** The caller may sort each class. */
  int[] rows() {
    return rows;
  }

  /** Where each class starts among the rows, and then their number. */
  int[] starts() {
    return starts;
  }

  /** The class of each row of another table, or {@link GroupTable#ABSENT}. */
  int[] of(GroupTable other) {
    return classes.find(other.size(), other.allKeys());
  }
}
