package io.spinecut.query.compile;

/** One key of a table's order. */
record SortKey(Atom value, boolean descending, boolean emptyGreatest) {
  static SortKey ascending(Atom value) {
    return new SortKey(value, false, false);
  }
}
