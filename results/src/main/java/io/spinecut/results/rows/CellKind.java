package io.spinecut.results.rows;

/** What a cell holds. Any but a node is the UTF-8 that it prints as. The ordinals are stored. */
public enum CellKind {
  EMPTY,
  BOOLEAN,
  /** In plain notation with no trailing zeros, or NaN. */
  NUMBER,
  STRING,
  DATE,
  DATE_TIME,
  /** Its bytes are cells in turn: see {@link NodeCell}. */
  NODE;

  static final CellKind[] ALL = values();
}
