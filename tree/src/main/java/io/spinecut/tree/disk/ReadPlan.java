package io.spinecut.tree.disk;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Collects ranges of one file that will be wanted, and has the disk read them together. */
public final class ReadPlan {
  /**
   * Ranges with less between them become one request. On a disk of 250 MiB/s and 3,000 IOPS a
   * request is worth 85 KB, but the two limits apply side by side, and the gap takes memory too.
   */
  private static final int MERGED_GAP_BYTES = 16 << 10;

  /** What a request counts as at least, and how much may be under way. Others queue behind it. */
  private static final int LEAST_REQUEST_BYTES = 64 << 10;

  private static final int BYTES_UNDER_WAY = 256 << 10;

  private record Range(long start, long end) {
    long length() {
      return end - start;
    }

    long weight() {
      return Math.max(length(), LEAST_REQUEST_BYTES);
    }
  }

  private final Pages pages;
  private final BooleanSupplier cancelled;
  private final List<Range> wanted = new ArrayList<>();
  private final List<Range> requested = new ArrayList<>();
  private long bytes;

  public ReadPlan(Pages pages, BooleanSupplier cancelled) {
    this.pages = pages;
    this.cancelled = cancelled;
  }

  public void add(long offset, long length) {
    if (length > 0 && !pages.has(offset, length)) {
      wanted.add(new Range(offset, offset + length));
    }
  }

  /** Reads what has been added since the last call, in the file's order, and waits for it. */
  public void read() {
    Deque<Range> underWay = new ArrayDeque<>();
    long weight = 0;
    for (Range range : requests()) {
      while (weight + range.weight() > BYTES_UNDER_WAY) {
        weight -= await(underWay.removeFirst());
      }
      if (cancelled.getAsBoolean()) {
        return;
      }
      DiskUse.request(pages, range.start, range.length());
      underWay.addLast(range);
      requested.add(range);
      weight += range.weight();
      bytes += range.length();
    }
    underWay.forEach(this::await);
  }

  /** How much it has asked for. */
  public long bytes() {
    return bytes;
  }

  /** Lets go of all that it has asked for. */
  public void drop() {
    requested.forEach(range -> pages.drop(range.start, range.length()));
  }

  private long await(Range range) {
    pages.await(range.start, range.length());
    return range.weight();
  }

  private List<Range> requests() {
    wanted.sort(Comparator.comparingLong(Range::start));
    List<Range> requests = new ArrayList<>();
    for (int next = 0; next < wanted.size(); ) {
      long start = wanted.get(next).start;
      long end = start;
      for (; next < wanted.size() && wanted.get(next).start - end <= MERGED_GAP_BYTES; next++) {
        end = Math.max(end, wanted.get(next).end);
      }
      for (; start < end; start += MappedPages.REQUEST_BYTES) {
        requests.add(new Range(start, Math.min(end, start + MappedPages.REQUEST_BYTES)));
      }
    }
    wanted.clear();
    return requests;
  }
}
