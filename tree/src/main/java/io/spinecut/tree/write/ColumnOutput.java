package io.spinecut.tree.write;

import io.spinecut.tree.bits.ByteWriter;

/** Takes what one column stores: all of its sections in order, and at any time its header. */
interface ColumnOutput {
  /** Where the sections are appended. It holds earlier ones too. */
  ByteWriter body();

  /** Ends a section, which may be empty. */
  void endSection();

  /** Appends a checksum to the body's bytes from this one on, so that they can be read alone. */
  void endPart(int start);

  /** Where the header, of fixed size, is appended. */
  ByteWriter header();
}
