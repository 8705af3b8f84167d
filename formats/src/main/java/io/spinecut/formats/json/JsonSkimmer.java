package io.spinecut.formats.json;

import io.spinecut.formats.source.Block;
import io.spinecut.formats.source.Boundary;
import io.spinecut.formats.source.Bytes;
import io.spinecut.formats.source.Limits;
import io.spinecut.formats.source.Skimmer;
import io.spinecut.tree.bits.Characters;
import org.jspecify.annotations.Nullable;

/**
 * Skims JSON by masks of quotes and brackets, in the manner of simdjson (Langdale and Lemire 2019).
 * A cut falls after an opening bracket, before a comma or a closing bracket, between the values of
 * JSON Lines, or far enough into a string that it can't be a key.
 */
public final class JsonSkimmer implements Skimmer {
  /** Before the document's value, or between two values of JSON Lines. */
  public static final int AT_TOP = 0;

  public static final int AFTER_OPEN = 1;
  public static final int AFTER_VALUE = 2;
  static final int IN_STRING = 3;

  /** What RFC 7464 puts before each value. */
  private static final byte RECORD_SEPARATOR = 0x1e;

  private final boolean lines;
  private final long mostNodes;
  private int state;
  private long depth;
  private boolean inString;
  private boolean escaped;
  private int lastQuote;

  /** A slice ends early once it has about {@code mostNodes} brackets and commas. */
  public JsonSkimmer(boolean lines, long mostNodes) {
    this.mostNodes = mostNodes;
    this.lines = lines;
  }

  @Override
  public int findCut(byte[] bytes, int start, int target, int limit, int from, long fromDepth) {
    depth = fromDepth;
    inString = from == IN_STRING;
    escaped = false;
    lastQuote = start;
    // The byte before the target decides whether the target is a cut, so blocks stop short of it.
    int blocksEnd = start + Math.max(0, target - 1 - start) / Block.BYTES * Block.BYTES;
    int at = skimBlocks(bytes, start, blocksEnd);
    return stepToCut(bytes, at, at < blocksEnd ? at + 1 : target, limit);
  }

  /** Returns where it stopped, which is early if there are too many nodes. */
  private int skimBlocks(byte[] bytes, int from, int to) {
    long inside = inString ? -1L : 0;
    long escapedFirst = 0;
    long level = depth;
    int quoteAt = lastQuote;
    long nodes = 0;
    int at = from;
    for (; at < to && nodes <= mostNodes; at += Block.BYTES) {
      long quotes = Block.mask(bytes, at, '"') & ~escapedFirst;
      long backslashes = Block.mask(bytes, at, '\\') & ~escapedFirst;
      long opens = Block.maskOfPair(bytes, at, '{');
      long closes = Block.maskOfPair(bytes, at, '}');
      escapedFirst = 0;
      while (backslashes != 0) {
        long escape = backslashes & -backslashes;
        quotes &= ~(escape << 1);
        backslashes &= ~(escape | escape << 1);
        escapedFirst = escape >>> 63;
      }
      long strings = runningParity(quotes) ^ inside;
      inside = strings >> 63;
      level += Long.bitCount(opens & ~strings) - Long.bitCount(closes & ~strings);
      nodes += Long.bitCount((opens | closes | Block.mask(bytes, at, ',')) & ~strings);
      quoteAt = quotes == 0 ? quoteAt : at + 63 - Long.numberOfLeadingZeros(quotes);
    }
    inString = inside != 0;
    escaped = escapedFirst != 0;
    depth = level;
    lastQuote = quoteAt;
    return at;
  }

  private static long runningParity(long bits) {
    long parity = bits ^ bits << 1;
    parity ^= parity << 2;
    parity ^= parity << 4;
    parity ^= parity << 8;
    parity ^= parity << 16;
    return parity ^ parity << 32;
  }

  private int stepToCut(byte[] bytes, int from, int target, int limit) {
    for (int at = from; at < limit; at++) {
      byte next = bytes[at];
      if (escaped) {
        escaped = false;
      } else if (inString) {
        if (at >= target
            && at - lastQuote > Limits.UNCUT_VALUE_BYTES
            && startsCharacter(bytes, at)) {
          return cut(at, IN_STRING);
        }
        escaped = next == '\\';
        inString = next != '"';
      } else if (next == '"') {
        inString = true;
        lastQuote = at;
      } else if (next == '[' || next == '{') {
        depth++;
        if (at + 1 >= target && at + 1 < limit) {
          return cut(at + 1, AFTER_OPEN);
        }
      } else if (followsValue(next)) {
        if (at >= target) {
          return cut(at, AFTER_VALUE);
        }
        depth -= next == ',' ? 0 : 1;
      }
      boolean between = lines && depth == 0 && !inString && (next == '"' || separates(next));
      if (between && at + 1 >= target && at + 1 < limit) {
        return cut(at + 1, AT_TOP);
      }
    }
    return -1;
  }

  /** Whether a byte may stand between two values of JSON Lines, and means nothing there. */
  static boolean separates(byte next) {
    return Characters.isSpace(next) || next == RECORD_SEPARATOR;
  }

  private int cut(int at, int cutState) {
    state = cutState;
    return at;
  }

  private static boolean followsValue(byte next) {
    return next == ',' || next == ']' || next == '}';
  }

  /** Whether an unescaped byte in a string is outside any sequence, escape or surrogate pair. */
  private static boolean startsCharacter(byte[] bytes, int at) {
    if (bytes[at] == '\\') {
      return !isSurrogate(bytes, at, 0xc) || !isSurrogate(bytes, at - 6, 0x8);
    }
    return bytes[at] != '"'
        && !Characters.isContinuation(bytes[at])
        && Bytes.lastIndexOf(bytes, at - 5, at, '\\') < 0;
  }

  private static boolean isSurrogate(byte[] bytes, int at, int half) {
    return bytes[at] == '\\'
        && bytes[at + 1] == 'u'
        && (bytes[at + 2] | 0x20) == 'd'
        && (Character.digit(bytes[at + 3], 16) & 0x1c) == half;
  }

  @Override
  public int state() {
    return state;
  }

  @Override
  public boolean isInValue() {
    return state == IN_STRING;
  }

  @Override
  public long depth() {
    return depth;
  }

  /** Reads the window both as if it began inside a string and outside, and trusts the saner. */
  @Override
  public @Nullable Boundary guess(byte[] window, int length, long offset) {
    // No string holds a line feed, so whatever ends a line is outside one or closes one.
    int lineFeed = lines ? Bytes.indexOf(window, 0, length, '\n') : length;
    Boundary top = lineFeed < length ? nextRecord(window, lineFeed, length, false, offset) : null;
    if (top != null) {
      return top;
    }
    int start = 1;
    while (start < length && window[start - 1] == '\\') {
      start++;
    }
    int outside = plausibleUntil(window, start, length, false);
    int inside = plausibleUntil(window, start, length, true);
    top = lines ? nextRecord(window, start, length, inside > outside, offset) : null;
    if (top != null) {
      return top;
    }
    inString = inside > outside;
    escaped = false;
    lastQuote = length;
    depth = Boundary.UNKNOWN_DEPTH;
    // Starting one byte early shows whether the first candidate follows an opening bracket.
    int cut = stepToCut(window, start, start + 1, length);
    return cut < 0 ? null : Boundary.guessed(offset + cut, Boundary.UNKNOWN_DEPTH, state);
  }

  /**
   * Only a line feed between two records has neither a comma, a colon nor a bracket's inside by it.
   */
  @Override
  public int findTop(byte[] bytes, int from, int to) {
    for (int at = from; lines && (at = Bytes.indexOf(bytes, at, to, '\n')) < to; ) {
      int before = at;
      while (before >= from && separates(bytes[before])) {
        before--;
      }
      while (at < to && separates(bytes[at])) {
        at++;
      }
      boolean afterValue = before >= from && ",:[{".indexOf(bytes[before]) < 0;
      if (afterValue && at < to && bytes[at] != ':' && !followsValue(bytes[at])) {
        return at;
      }
    }
    return -1;
  }

  /** Inside brackets a value follows a comma, colon or opening bracket. Any other is a record. */
  private static @Nullable Boundary nextRecord(
      byte[] window, int from, int length, boolean startsInString, long offset) {
    boolean quoted = startsInString;
    int previous = from - 1;
    while (previous >= 0 && separates(window[previous])) {
      previous--;
    }
    for (int at = from; at < length; at++) {
      byte next = window[at];
      if (quoted) {
        quoted = next != '"';
        previous = at;
        at += next == '\\' ? 1 : 0;
      } else if (!separates(next)) {
        boolean afterValue = previous >= 0 && ",:[{".indexOf(window[previous]) < 0;
        if (afterValue && previous < at - 1 && next != ':' && !followsValue(next)) {
          return Boundary.guessed(offset + at, 0, AT_TOP);
        }
        if (afterValue && (next | 0x20) == '{' && at + 1 < length) {
          return Boundary.guessed(offset + at + 1, 1, AFTER_OPEN);
        }
        quoted = next == '"';
        previous = at;
      }
    }
    return null;
  }

  private static int plausibleUntil(byte[] window, int from, int to, boolean startsInString) {
    boolean quoted = startsInString;
    for (int at = from; at < to; at++) {
      byte next = window[at];
      if (next == '"') {
        quoted = !quoted;
        if (!quoted && ",:]}\0".indexOf(window[Bytes.skipSpace(window, at + 1)]) < 0) {
          return at;
        }
      } else if (quoted && next == '\\') {
        at++;
      } else if (quoted ? next >= 0 && next < ' ' : !occursOutsideStrings(next)) {
        return at;
      }
    }
    return to;
  }

  private static boolean occursOutsideStrings(byte next) {
    return Characters.isSpace(next) || "{}[],:0123456789+-.Etruefalsn".indexOf(next) >= 0;
  }
}
