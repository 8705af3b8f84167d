package io.spinecut.tree.file;

import io.spinecut.tree.bits.ByteWriter;

/** Takes the blobs of a file that is being made. */
public interface Blobs {
  Blob append(ByteWriter bytes);

  /** Takes a blob of another file. Damage to it throws before the file has its end. */
  Blob copy(BlobFile source, Blob blob);

  /**
   * Called about once a millisecond of the work between blobs. It may wait for more urgent work.
   */
  default void giveWay() {}
}
