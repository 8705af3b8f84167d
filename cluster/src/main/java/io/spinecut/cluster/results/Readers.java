package io.spinecut.cluster.results;

import io.spinecut.results.store.StoredTable;
import java.util.HashMap;
import java.util.Map;

/**
 * Shares a coordinator's heap among those who read stored results. A page waits for its turn. A
 * download lasts as long as its client likes, so one that finds no room is refused, and one user's
 * downloads leave a quarter of the room to others.
 */
final class Readers {
  /** The connection's buffers. */
  private static final long DOWNLOAD_BYTES = 128 << 10;

  /** A download's memory, which it gives back by closing this, once. */
  final class Download implements AutoCloseable {
    final int blocksAhead;
    private final String user;
    private final long bytes;

    private Download(String user, int blocksAhead, long bytes) {
      this.user = user;
      this.blocksAhead = blocksAhead;
      this.bytes = bytes;
    }

    @Override
    public void close() {
      leave(this);
    }
  }

  private final Room pages;
  private final long budget;
  private final Map<String, Long> takenByUser = new HashMap<>();
  private long taken;

  Readers(long heapBytes) {
    pages = new Room(heapBytes / 8);
    budget = heapBytes / 4;
  }

  /** {@code blockBytes} is what a block takes while it is read. */
  Room.Place page(long blockBytes) {
    return pages.enter((StoredTable.BLOCKS_AHEAD + 1) * blockBytes);
  }

  /** Only the first few read far ahead, which leaves room for many more. One is always let in. */
  synchronized Download download(String user, long blockBytes) {
    long spareBlocks = (budget / 4 - taken) / Math.max(1, blockBytes);
    int ahead = Math.clamp(spareBlocks - 1, 1, StoredTable.BLOCKS_AHEAD);
    long bytes = DOWNLOAD_BYTES + (ahead + 1) * blockBytes;
    long own = takenByUser.getOrDefault(user, 0L);
    if (taken > 0 && (taken + bytes > budget || own + bytes > budget - budget / 4)) {
      throw Room.full();
    }
    taken += bytes;
    takenByUser.put(user, own + bytes);
    return new Download(user, ahead, bytes);
  }

  private synchronized void leave(Download download) {
    taken -= download.bytes;
    takenByUser.computeIfPresent(
        download.user, (_, own) -> own == download.bytes ? null : own - download.bytes);
  }
}
