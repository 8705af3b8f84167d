package io.spinecut.formats.table;

import io.spinecut.results.rows.Batch;
import io.spinecut.results.rows.Buffer;

/** Rows as they are stored, for a command line that lays them out itself. */
public final class CellsFormat implements TableFormat {
  /** Its number rises when rows are laid out in another way. */
  public static final String NAME = "cells-1";

  @Override
  public String mediaType() {
    return "application/octet-stream";
  }

  @Override
  public Buffer rows(Batch batch) {
    Buffer out = new Buffer(batch.end() - batch.start());
    out.put(batch.bytes(), batch.start(), batch.end());
    return out;
  }
}
