package io.spinecut.tree.disk;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The pages of a mapped file, in the kernel's cache. A page fault would read as much around it as
 * the machine's readahead setting says, and would hold up every collection of the heap meanwhile.
 * So a reader first asks whether its pages are there, and if not has exactly those read.
 *
 * <p>Asking the kernel takes a system call, so each yes is remembered as a bit. The bits are
 * dropped at any sign that pages are being evicted. One that is wrong all the same costs a page
 * fault.
 *
 * <p>The mapping isn't advised as random: Linux then no longer counts its pages as recently used.
 * See journal/planning-reads.md.
 */
public final class MappedPages implements Pages {
  private static final int PAGE_BITS = 12;
  private static final long WORD_BYTES = (long) Long.SIZE << PAGE_BITS;

  /** Linux cuts a longer request down to the readahead or the device's limit, without a word. */
  static final int REQUEST_BYTES = 128 << 10;

  private static final long TRUSTED_NANOS = 30_000_000_000L;

  /** The kernel evicts a page that was just used only after many others have come in. */
  private static final long TRUSTED_BYTES = 64 << 20;

  /** What this process has had read from disks. */
  private static final AtomicLong REQUESTED = new AtomicLong();

  private final MemorySegment bytes;

  /** Threads share these without a lock. A lost write costs a system call or a page fault. */
  private final long[] present;

  private long requestedBefore = REQUESTED.get();
  private long trustedSince = System.nanoTime();

  private MappedPages(MemorySegment bytes) {
    this.bytes = bytes;
    present = new long[Math.toIntExact((bytes.byteSize() >>> PAGE_BITS >>> 6) + 1)];
  }

  /** The segment starts a mapping, which must outlast any call. */
  public static Pages of(MemorySegment bytes) {
    return Linux.IS_HERE && bytes.isMapped() && bytes.byteSize() > 0
        ? new MappedPages(bytes)
        : UNMANAGED;
  }

  @Override
  public boolean has(long offset, long length) {
    int first = (int) (offset >>> PAGE_BITS);
    int last = (int) (offset + length - 1 >>> PAGE_BITS);
    for (int word = first >>> 6; word <= last >> 6; word++) {
      if ((~present[word] & bits(word, first, last)) != 0 && !askForAllOf(word)) {
        return ask(offset, length, first, last);
      }
    }
    return true;
  }

  /** Asking for 64 pages costs little more than for one, and the next tile's bytes lie there. */
  private boolean askForAllOf(int word) {
    long start = word * WORD_BYTES;
    if (!bytes.asSlice(start, Math.min(WORD_BYTES, bytes.byteSize() - start)).isLoaded()) {
      return false;
    }
    present[word] = -1L;
    return true;
  }

  private boolean ask(long offset, long length, int first, int last) {
    if (!bytes.asSlice(offset, length).isLoaded()) {
      return false;
    }
    for (int word = first >>> 6; word <= last >>> 6; word++) {
      present[word] |= bits(word, first, last);
    }
    return true;
  }

  /** Those of a word that stand for the pages from the first to the last. */
  private static long bits(int word, int first, int last) {
    return (word == first >>> 6 ? -1L << first : -1L) & (word == last >>> 6 ? -1L >>> ~last : -1L);
  }

  @Override
  public long request(long offset, long length) {
    long before = Linux.bytesReadByThisThread();
    for (long done = 0; done < length; done += REQUEST_BYTES) {
      long step = Math.min(REQUEST_BYTES, length - done);
      Linux.advise(bytes.address() + offset + done, step, Linux.MADV_WILLNEED);
    }
    long read = Linux.bytesReadByThisThread() - before;
    REQUESTED.addAndGet(read);
    return read;
  }

  @Override
  public void await(long offset, long length) {
    Linux.advise(bytes.address() + offset, length, Linux.MADV_POPULATE_READ);
  }

  /** This alone may outlast the mapping. The advice loses no data, whatever lies there by then. */
  @Override
  public void drop(long offset, long length) {
    if (bytes.scope().isAlive()) {
      Linux.advise(bytes.address() + offset, length, Linux.MADV_PAGEOUT);
    }
  }

  /** Every task reads the file's last page, so that is a fair sample. */
  @Override
  public void refresh() {
    long now = System.nanoTime();
    if (REQUESTED.get() - requestedBefore > TRUSTED_BYTES
        || now - trustedSince > TRUSTED_NANOS
        || !bytes.asSlice(bytes.byteSize() - 1).isLoaded()) {
      requestedBefore = REQUESTED.get();
      trustedSince = now;
      Arrays.fill(present, 0);
    }
  }
}
