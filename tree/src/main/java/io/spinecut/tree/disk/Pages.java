package io.spinecut.tree.disk;

import io.spinecut.tree.bits.Bytes;

/**
 * The pages behind a file's bytes, some of which may be only on disk. Any thread may call these.
 * They affect time alone: the bytes can be read without them, and a failure shows in that read.
 */
public interface Pages {
  /** For bytes that are in memory, or that a reader takes from end to end. */
  Pages UNMANAGED =
      new Pages() {
        @Override
        public boolean has(long offset, long length) {
          return true;
        }

        @Override
        public long request(long offset, long length) {
          return 0;
        }

        @Override
        public void await(long offset, long length) {}
      };

  /** Whether reading these bytes is unlikely to wait for the disk. It is cheap if so. */
  boolean has(long offset, long length);

  /**
   * Has the disk start on these bytes and no others. Returns how much that is, without the pages
   * that are there or on their way.
   */
  long request(long offset, long length);

  /** Waits for bytes that have been requested. */
  void await(long offset, long length);

  /** Lets go of bytes that won't be wanted again soon. */
  default void drop(long offset, long length) {}

  /** Forgets what {@link #has} has learned, if it may no longer hold. Call it before each task. */
  default void refresh() {}

  /** The CRC32C of a copy of the bytes at an offset. */
  default int checksum(long offset, byte[] copy, int length) {
    return Bytes.checksum(copy, 0, length);
  }
}
