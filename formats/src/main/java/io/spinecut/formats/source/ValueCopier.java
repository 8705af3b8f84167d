package io.spinecut.formats.source;

import io.spinecut.tree.write.RowCursor;

/**
 * Checks, decodes and copies a value in one pass, straight into a cursor's room. A copy stops at
 * the first byte that it has no quick way for, which in the usual case is the one that ends the
 * value. It refuses nothing: the tokenizer reads any other value again, and finds the words for an
 * error.
 */
public abstract class ValueCopier {
  /** The most bytes of source in one value. */
  private final int longest;

  private final int end;

  /** How much further on a byte lies in the room than in the source. */
  protected int shift;

  private int length;

  protected ValueCopier(SourceSlice slice, int longestValue) {
    longest = Math.min(longestValue, RowCursor.ROOM_BYTES - 2 * Block.BYTES);
    end = slice.end();
  }

  /** Returns where the value ends with this byte, or -1. */
  public final int copy(byte[] in, int from, int terminator, RowCursor rows) {
    int limit = Math.min(from + longest, end);
    shift = rows.roomStart() - from;
    int stop = copy(in, from, limit, terminator, rows.room());
    length = stop + shift - rows.roomStart();
    return stop < limit && in[stop] == terminator ? stop : -1;
  }

  /** How many bytes the last value has in the room. */
  public final int length() {
    return length;
  }

  /** Copies as far as it can, or to a place at or past the limit, and returns that place. */
  protected abstract int copy(byte[] in, int from, int limit, int terminator, byte[] room);

  /** Writes a character in place of some bytes of source, and returns where those end. */
  protected final int replace(int from, int to, int codePoint, byte[] room) {
    shift = Utf8.write(codePoint, room, from + shift) - to;
    return to;
  }

  /** Copies well-formed sequences outside ASCII, but none of the two that end in FFFE or FFFF. */
  protected final int copySequences(byte[] in, int from, int limit, byte[] room) {
    int at = from;
    for (int bytes; at < limit && (bytes = Utf8.sequenceLength(in, at)) > 0; at += bytes) {
      long word = Bytes.word(in, at);
      if ((word & 0xfeffff) == 0xbebfef) {
        break;
      }
      Bytes.setWord(room, at + shift, word);
    }
    return at;
  }
}
