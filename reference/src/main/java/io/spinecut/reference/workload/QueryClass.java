package io.spinecut.reference.workload;

import java.util.EnumSet;
import java.util.List;

/** A family of queries that differ only in names and thresholds. */
public enum QueryClass implements Form {
  /** A path filter: {@code count(//a/b[@w > 500])}. */
  Q1,
  /** A count under matching ancestors: {@code count(//a[@w > 900]//b)}. */
  Q2,
  /** The heaviest path from the root to a leaf. */
  Q3,
  /** A count over matching descendants: {@code count(//a[.//c[@w > 990]])}. */
  Q4,
  /** The sum below each node against the sum above it. */
  Q5,
  /** The heaviest independent set, by two recursive functions. */
  Q6,
  /** A count of the items by one author. */
  STRING_EQUALITY,
  /** A count of the items whose text holds a word. */
  CONTAINS,
  /** A filter on a field that is a child element, and follows the nested items. */
  CHILD_FIELD,
  /** An exact sum of decimals. */
  DECIMAL_SUM,
  /** The ten authors of the most items. */
  GROUP,
  /** Items that follow a sibling with some name. */
  SIBLING,
  /** Items on the {@code following} axis of heavy ones. */
  FOLLOWING,
  /** Second and last children. */
  POSITION,
  /** A filter on the nearest ancestor with some name. */
  NEAREST_ANCESTOR,
  /** A union, a difference and an intersection. */
  SET_OPERATIONS,
  /** A comparison with an average over the whole document. */
  DOCUMENT_AGGREGATE,
  /** A threshold on the sum of a field of each item's children. */
  CHILD_AGGREGATE,
  /** A comparison of ISO dates, which are spelled from the weights and then parsed. */
  DATES,
  /** The first matching nodes. */
  MATCHING_NODES,
  /** The first ten by a computed value. */
  TOP_K,
  /** Counts and sums by a number. */
  NUMERIC_GROUP,
  /** A filter on the second nearest preceding item with some name, which takes a walk. */
  SECOND_PRECEDING,
  /** Items that weigh as much as one of their ancestors, which takes a set of values for each. */
  ANCESTOR_VALUES,
  // With Q6, the folds of the documentation.
  HEIGHT,
  HEAVIEST_PATH,
  VERTEX_COVER,
  DIAMETER,
  CIRCUIT,
  ORDERED_FOLD,
  /** A pattern that has no word to look for. */
  REGEX,
  /** A word anywhere in the text below each item. */
  MIXED_CONTAINS,
  MIXED_REGEX,
  MIXED_LOWER_CASE;

  /** The plain mix, and what a benchmark of shapes runs unless it is told otherwise. */
  public static final List<QueryClass> STANDARD = List.copyOf(EnumSet.range(Q1, GROUP));

  @Override
  public boolean searchesText() {
    return this == CONTAINS || compareTo(REGEX) >= 0;
  }

  /** Whether only a realistic shape has the fields that it asks about. */
  public boolean needsRealisticShape() {
    return compareTo(Q6) > 0 && (STANDARD.contains(this) || compareTo(REGEX) >= 0);
  }
}
