package io.spinecut.cluster.results;

import io.spinecut.results.store.StoredTable;

/**
 * Shares a coordinator's heap among those who read stored results. A page waits for its turn, and a
 * download that finds no room is refused.
 */
final class Readers {
  /** The connection's buffers. */
  private static final long DOWNLOAD_BYTES = 128 << 10;

  /** A page's rows as objects, and as JSON. */
  private static final long PAGE_BYTES = 8 << 20;

  /** A download's memory, which it gives back by closing this. */
  static final class Download implements AutoCloseable {
    final int blocksAhead;
    private final Room.Place place;

    private Download(int blocksAhead, Room.Place place) {
      this.blocksAhead = blocksAhead;
      this.place = place;
    }

    @Override
    public void close() {
      place.close();
    }
  }

  private final Room pages;
  private final long budget;
  private final Shares downloads;

  Readers(long heapBytes) {
    pages = new Room(heapBytes / 8);
    budget = heapBytes / 4;
    downloads = new Shares(budget);
  }

  /** {@code blockBytes} is what a block takes while it is read. */
  Room.Place page(long blockBytes) {
    return pages.enter(PAGE_BYTES + (StoredTable.BLOCKS_AHEAD + 1) * blockBytes);
  }

  /** Only the first few read far ahead, which leaves room for many more. */
  synchronized Download download(String user, long blockBytes) {
    long spareBlocks = (budget / 4 - downloads.taken()) / Math.max(1, blockBytes);
    int ahead = Math.clamp(spareBlocks - 1, 1, StoredTable.BLOCKS_AHEAD);
    return new Download(ahead, downloads.enter(user, DOWNLOAD_BYTES + (ahead + 1) * blockBytes));
  }
}
