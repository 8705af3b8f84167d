package io.spinecut.formats.input;

import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.apache.commons.io.IOUtils;

/** A text that can be read again from any line of the current record. A lone CR ends a line too. */
final class KeptLines extends Reader {
  /** Thrown when a record outgrows {@link #RECORD_CHARS}. */
  static final class TooLong extends IOException {
    private static final long serialVersionUID = 1;
  }

  static final int RECORD_CHARS = 16 << 20;

  private static final int READ_CHARS = 32 << 10;

  /** This buffer, the parser's, and the record as JSON. */
  static final int HEAP_PER_CHAR = 8;

  private final Reader source;
  private final LongConsumer heap;
  private char[] chars = new char[2 * READ_CHARS];
  private int start;
  private long startLine = 1;
  private long keptLine = 1;
  private int next;
  private int limit;

  KeptLines(Reader source, LongConsumer heap) throws IOException {
    this.source = source;
    this.heap = heap;
    dropMark();
  }

  /** Leaves out a byte-order mark at the start of the line that was last sought. */
  void dropMark() throws IOException {
    if ((start < limit || fill()) && chars[start] == '\ufeff') {
      start++;
    }
    next = start;
  }

  /** Lines before this one won't be read again. */
  void keepFrom(long line) {
    keptLine = line;
  }

  /** Goes on from the start of a line that is kept, or that is yet to come. */
  void seek(long line) throws IOException {
    keptLine = line;
    while (dropLines() && fillWhileDropping()) {}
    next = start = startLine < line ? limit : start;
  }

  private boolean fillWhileDropping() throws IOException {
    next = start;
    return fill();
  }

  /** Returns whether it lacks text. What follows a CR must be known before that is passed. */
  private boolean dropLines() {
    int at = start;
    for (; startLine < keptLine && at < limit; at++) {
      char unit = chars[at];
      if (unit == '\r' && at + 1 == limit) {
        break;
      }
      if (unit == '\n' || (unit == '\r' && chars[at + 1] != '\n')) {
        startLine++;
      }
    }
    start = at;
    return startLine < keptLine;
  }

  @Override
  public int read(char[] into, int at, int length) throws IOException {
    if (next == limit) {
      var _ = dropLines();
      if (!fill()) {
        return -1;
      }
    }
    int count = Math.min(length, limit - next);
    System.arraycopy(chars, next, into, at, count);
    next += count;
    return count;
  }

  private boolean fill() throws IOException {
    int held = limit - start;
    if (held > RECORD_CHARS) {
      throw new TooLong();
    }
    if (limit + READ_CHARS > chars.length) {
      if (2 * held > chars.length) {
        int wanted = Math.min(2 * chars.length, RECORD_CHARS + 2 * READ_CHARS);
        heap.accept((long) HEAP_PER_CHAR * wanted);
        chars = Arrays.copyOf(chars, wanted);
      }
      System.arraycopy(chars, start, chars, 0, held);
      next -= start;
      start = 0;
      limit = held;
    }
    // The decoder would give as much as has arrived, and where a limit falls mustn't depend on
    // that.
    int count = IOUtils.read(source, chars, limit, READ_CHARS);
    limit += count;
    return count > 0;
  }

  @Override
  public void close() {
    // Its source belongs to the caller.
  }
}
