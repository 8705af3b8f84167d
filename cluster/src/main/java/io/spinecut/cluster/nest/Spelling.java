package io.spinecut.cluster.nest;

import io.spinecut.cluster.rounds.Inlet;
import io.spinecut.cluster.rounds.RecordReader;
import io.spinecut.cluster.rounds.Scatter;
import io.spinecut.cluster.rounds.Slices;
import io.spinecut.cluster.rounds.proto.Drafting;
import io.spinecut.cluster.rounds.proto.Stretch;
import io.spinecut.formats.Passage;
import io.spinecut.results.rows.Buffer;
import java.util.BitSet;

/**
 * Puts a slice's text together. Each piece knows its offset, so nothing is sorted. A slice has the
 * pieces that start in its stretch of the text.
 */
public final class Spelling {
  private Spelling() {}

  /**
   * No piece is longer than a stretch. One that reaches the next tells that slice where it starts,
   * and which byte comes before.
   */
  static void send(Buffer piece, long offset, int sliceBytes, Scatter slices) {
    int slice = (int) (offset / sliceBytes);
    long start = offset - (long) slice * sliceBytes;
    int length = piece.size();
    slices.number(2 * start).text(piece.bytes(), 0, length).sendTo(slice);
    long beyond = start + length - sliceBytes;
    if (beyond >= 0 && slice + 1 < slices.partitions()) {
      slices.number(2 * beyond + 1).text(piece.bytes(), length - 1, length).sendTo(slice + 1);
    }
  }

  public static Passage spell(Stretch stretch, Drafting slice, Inlet pieces) {
    int room = stretch.getSliceBytes() + stretch.getLongestPiece();
    Buffer text = Slices.begin(slice, room);
    int base = text.extend(room);
    byte[] bytes = text.bytes();
    BitSet commas = new BitSet();
    int start = base;
    int end = base;
    int before = '[';
    long descent = 0;
    for (RecordReader in = pieces.records(); in.hasNext(); ) {
      long place = in.number();
      int at = base + (int) (place / 2);
      int from = in.text();
      if (place % 2 == 1) {
        start = at;
        before = in.bytes()[from];
        continue;
      }
      System.arraycopy(in.bytes(), from, bytes, at, in.end() - from);
      end = Math.max(end, at + in.end() - from);
      descent += descent(in.bytes(), from);
      if (in.bytes()[from] == ',') {
        commas.set(at);
      }
    }
    for (int at = commas.nextSetBit(0); at >= 0; at = commas.nextSetBit(at + 1)) {
      if ((at == start ? before : bytes[at - 1]) == '[') {
        bytes[at] = ' ';
      }
    }
    int length = Math.max(0, end - start);
    System.arraycopy(bytes, start, bytes, base, length);
    text.truncate(base + length);
    return Slices.end(slice, text, before, descent);
  }

  /** A JSON row is an object and an array. */
  private static int descent(byte[] piece, int start) {
    return switch (piece[start]) {
      case ',' -> 2;
      case ']' -> -2;
      default -> piece[start + 1] == '/' ? -1 : 1;
    };
  }
}
