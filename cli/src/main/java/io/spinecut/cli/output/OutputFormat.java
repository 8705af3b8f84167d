package io.spinecut.cli.output;

/** How the rows of a table are printed. */
public enum OutputFormat {
  TABLE,
  CSV,
  JSONL,
  ARROW,
  PARQUET;

  /** Whether its columns have types, which are those of the whole table. */
  public boolean isTyped() {
    return this == ARROW || this == PARQUET;
  }
}
