package io.spinecut.reference.workload;

/** A family of queries that differ only in names and thresholds. */
public enum QueryClass {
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
  /** A count of the items by one author. This class and the rest need a realistic shape. */
  STRING_EQUALITY,
  /** A count of the items whose text holds a word. */
  CONTAINS,
  /** A filter on a field that is a child element, and follows the nested items. */
  CHILD_FIELD,
  /** An exact sum of decimals. */
  DECIMAL_SUM,
  /** The ten authors of the most items. */
  GROUP
}
