package io.spinecut.cli.output;

/** How the rows of a table are printed. */
public enum OutputFormat {
  TABLE,
  CSV,
  JSONL,
  ARROW
}
