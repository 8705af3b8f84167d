package io.spinecut.tree.write;

import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.text.PartWriter;

/** Takes what one column stores: all of its sections in order, and at any time its header. */
interface ColumnOutput extends PartWriter {
  /** Ends a section, which may be empty. */
  void endSection();

  /** Where the header, of fixed size, is appended. */
  ByteWriter header();
}
