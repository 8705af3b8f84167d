package io.spinecut.client;

/** The kinds of file that a table's rows can be downloaded as. */
public enum RowFormat {
  CSV,
  JSONL,
  /** Apache Arrow's streaming format. */
  ARROW,
  /** It has no ranges, so it comes in one reply, which is held in memory. */
  PARQUET
}
