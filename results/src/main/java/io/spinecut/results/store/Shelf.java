package io.spinecut.results.store;

import java.util.List;

/**
 * Where the files of one table are kept: a folder, or a cluster's workers. Any process that opens
 * the {@linkplain #address address} has the same shelf. Calls block and are safe from any thread.
 * Whoever made the shelf deletes all of its files at once.
 */
public interface Shelf {
  /** Opens a shelf in another process. */
  interface Opener {
    Shelf open(byte[] address);
  }

  byte[] address();

  /** The address without the part that all shelves of a cluster share, which may follow it. */
  default byte[] ownAddress() {
    return address();
  }

  /**
   * Stores a new file as safely as this shelf can, and returns its name.
   *
   * @param lasting false if it is needed only until the table is complete
   */
  String put(byte[] content, boolean lasting);

  /** Names a place that has the run's first file, if the shelf has several. */
  default long homeOf(Run run) {
    return 0;
  }

  /** Bytes of a file, checked against their checksums. */
  byte[] read(Extent extent);

  /** Carries out merges wherever that is best, and returns the run that each gave. */
  List<Run> merge(List<Merge> merges);
}
