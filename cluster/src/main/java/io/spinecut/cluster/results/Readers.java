package io.spinecut.cluster.results;

import io.spinecut.results.store.StoredTable;
import io.spinecut.tree.memory.MemoryPool;
import io.spinecut.tree.memory.MemoryUse;
import io.spinecut.tree.memory.Room;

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

  private final WaitingLine pages;
  private final Room downloading;
  private final Shares downloads;

  Readers(MemoryPool pool) {
    pages = new WaitingLine(pool.room(MemoryUse.PAGES));
    downloading = pool.room(MemoryUse.DOWNLOADS);
    downloads = new Shares(downloading);
  }

  /** {@code blockBytes} is what a block takes while it is read. */
  Room.Place page(long blockBytes) {
    return pages.enter(PAGE_BYTES + (StoredTable.BLOCKS_AHEAD + 1) * blockBytes);
  }

  /** Only the first few read far ahead, which leaves room for many more. */
  synchronized Download download(String user, long blockBytes, long otherBytes) {
    long spareBlocks = (downloading.size() / 4 - downloading.taken()) / Math.max(1, blockBytes);
    int ahead = Math.clamp(spareBlocks - 1, 1, StoredTable.BLOCKS_AHEAD);
    return new Download(
        ahead, downloads.enter(user, DOWNLOAD_BYTES + otherBytes + (ahead + 1) * blockBytes));
  }
}
