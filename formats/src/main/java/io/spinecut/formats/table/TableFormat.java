package io.spinecut.formats.table;

import io.spinecut.results.rows.Batch;
import io.spinecut.results.rows.Buffer;

/**
 * Writes the rows of one table. The heading, the bytes of any batches in turn, and the ending make
 * a file, so batches can be formatted side by side and in different processes.
 */
public interface TableFormat {
  String mediaType();

  default byte[] heading() {
    return new byte[0];
  }

  /** It is safe from any thread. */
  Buffer rows(Batch batch);

  default byte[] ending() {
    return new byte[0];
  }
}
