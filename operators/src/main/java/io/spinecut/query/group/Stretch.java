package io.spinecut.query.group;

/** One tile's groups, of which one key, the <i>level</i>, is a whole number in a short range. */
public sealed interface Stretch permits PlainStretch, CompoundStretch {
  long start();

  /** The levels are below it. */
  long end();

  GroupTotals totals(int aggregate);

  /** A finished table of the groups from one level up to another, which is good only as rows. */
  LevelView between(long from, long to);

  /** Adds those groups to another table. */
  void addTo(GroupTable table, long from, long to);
}
