package io.spinecut.formats.input;

import io.spinecut.formats.Format;
import io.spinecut.tree.error.SpinecutException;

/** How the sources of one version are read. */
public record Reading(InputFormat format, boolean skipBadLines) {
  public Reading {
    if (skipBadLines && format != InputFormat.JSONL && format != InputFormat.CSV) {
      throw SpinecutException.invalid(
          "WRONG_FORMAT", "--skip-bad-lines is for jsonl and csv, but the format is " + format);
    }
  }

  public Format stored() {
    return format.stored();
  }

  /** The heap that reading usually takes, where that is more than a few buffers. */
  public long heapBytes() {
    return format == InputFormat.PARQUET ? ParquetRows.USUAL_HEAP_BYTES : 0;
  }

  /** Whether even a single source has to go through {@link ConvertedText}. */
  public boolean converts() {
    return skipBadLines || format.isTable();
  }
}
