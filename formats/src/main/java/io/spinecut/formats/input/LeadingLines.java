package io.spinecut.formats.input;

import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * A table's text without its last few lines. Empty lines at the very end don't count among those.
 * They have only white space, and no separator, since that makes a row of empty cells.
 */
final class LeadingLines extends Reader {
  private final Reader source;
  private final int dropped;
  private final LongConsumer heap;
  private char[] chars = new char[64 << 10];
  private int next;

  /** Where the last lines of what has been read start. */
  private int safe;

  private int limit;

  /** Until it is known, this is a tab if the text's start has one, and otherwise a comma. */
  private @Nullable String separator;

  private boolean hasGiven;
  private long givenLines;

  LeadingLines(Reader source, int dropped, @Nullable String separator, LongConsumer heap) {
    this.separator = separator;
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
    for (int end = next + count; next < end; next++) {
      givenLines += endsLine(next) ? 1 : 0;
    }
    hasGiven = true;
    return count;
  }

  /** Returns false if it may have given text that is among the last lines under this one. */
  boolean useSeparator(String found) {
    int assumedEnd = endOfFilledLines();
    separator = found;
    safe = startOfLastLines();
    return !hasGiven || endOfFilledLines() >= assumedEnd || next < safe;
  }

  /** The lines that were left out, once the text has been read to its end. */
  String lastLines() {
    return new String(chars, safe, limit - safe);
  }

  /** The number of the last line that counts, once the text has been read to its end. */
  long lastLine() {
    return givenLines + dropped;
  }

  private boolean endsLine(int at) {
    return chars[at] == '\n' || (chars[at] == '\r' && chars[at + 1] != '\n');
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
    if (separator == null) {
      separator = new String(chars, 0, limit).stripTrailing().contains("\t") ? "\t" : ",";
    }
    next = 0;
    safe = startOfLastLines();
    return count > 0;
  }

  private int endOfFilledLines() {
    int end = limit;
    while (end > 0
        && Character.isWhitespace(chars[end - 1])
        && (separator == null || chars[end - 1] != separator.charAt(0))) {
      end--;
    }
    return end;
  }

  private int startOfLastLines() {
    int at = endOfFilledLines() - 1;
    for (int ends = 0; at >= 0; at--) {
      if (endsLine(at) && ++ends == dropped) {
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
