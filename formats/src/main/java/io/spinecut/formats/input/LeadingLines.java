package io.spinecut.formats.input;

import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.apache.commons.io.IOUtils;

/** A text without its last few lines. Blank lines at the very end don't count among those. */
final class LeadingLines extends Reader {
  private final Reader source;
  private final int dropped;
  private final LongConsumer heap;
  private char[] chars = new char[64 << 10];
  private int next;

  /** Where the last lines of what has been read start. */
  private int safe;

  private int limit;

  LeadingLines(Reader source, int dropped, LongConsumer heap) {
    this.source = source;
    this.dropped = dropped;
    this.heap = heap;
  }

  @Override
  public int read(char[] into, int at, int length) throws IOException {
    while (next == safe) {
      if (!fill()) {
        return -1;
      }
    }
    int count = Math.min(length, safe - next);
    System.arraycopy(chars, next, into, at, count);
    next += count;
    return count;
  }

  private boolean fill() throws IOException {
    limit -= safe;
    System.arraycopy(chars, safe, chars, 0, limit);
    if (2 * limit > chars.length) {
      if (limit > KeptLines.RECORD_CHARS) {
        throw SpinecutException.invalid(
            "TOO_LONG", "--skip-last holds back lines of at most 16 million characters in all");
      }
      heap.accept(2L * KeptLines.HEAP_PER_CHAR * chars.length);
      chars = Arrays.copyOf(chars, 2 * chars.length);
    }
    int count = IOUtils.read(source, chars, limit, chars.length - limit);
    limit += count;
    next = 0;
    safe = startOfLastLines();
    return count > 0;
  }

  private int startOfLastLines() {
    int at = limit - 1;
    while (at >= 0 && Character.isWhitespace(chars[at])) {
      at--;
    }
    for (int ends = 0; at >= 0; at--) {
      boolean endsLine = chars[at] == '\n' || (chars[at] == '\r' && chars[at + 1] != '\n');
      if (endsLine && ++ends == dropped) {
        break;
      }
    }
    return at + 1;
  }

  @Override
  public void close() {
    // Its source belongs to the caller.
  }
}
