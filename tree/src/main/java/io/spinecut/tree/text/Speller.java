package io.spinecut.tree.text;

import io.spinecut.tree.Slice;
import io.spinecut.tree.Terms;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Scratch;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/** Spells strings from their {@link TermCodes}. It decodes a block of terms when one is needed. */
final class Speller {
  /** An entry has the place of a term above its length, and then whether it is of letters. */
  private static final int PLACE_SHIFT = 8;

  static final int MOST_BYTES = (1 << Integer.SIZE - 1 - PLACE_SHIFT) / 2;

  private static final VectorSpecies<Byte> SHORT_TERM = ByteVector.SPECIES_128;

  /** With a space before it, such a term is one vector. */
  private static final int LONGEST = SHORT_TERM.length() - 1;

  private static final int UNREAD = 0;
  private static final int BATCH = 512;

  private final StringList terms;
  private final Scratch scratch;

  /** For each first byte of a code: its lowest rank, above two bits for its further bytes. */
  private final int[] firstRanks;

  /** By rank. A term that is longer than a vector has a negative one. */
  private final int[] entries;

  /** The terms that have been read, each after a space. */
  private final byte[] spellings;

  private final int[] ranks;
  private int filled;

  /** Where the codes that are left end. */
  private int back;

  /** Where the text that has been written ends, and whether with a letter. */
  private int end;

  private int letterBit;

  Speller(StringList terms, int totalBytes, Scratch scratch) {
    this.terms = terms;
    this.scratch = scratch;
    TermCodes codes = new TermCodes(terms.size);
    firstRanks = scratch.kept.ints(256);
    for (int first = 0; first < 256; first++) {
      firstRanks[first] = codes.firstRank(first) << 2 | codes.furtherBytes(first);
    }
    entries = scratch.kept.ints(terms.size);
    Arrays.fill(entries, 0, terms.size, UNREAD);
    spellings = scratch.kept.bytes(totalBytes + terms.size);
    ranks = scratch.kept.ints(BATCH);
  }

  /** Writes one string, and up to 16 bytes more. Returns its end. Four bytes precede the codes. */
  int spell(byte[] codes, int from, int to, byte[] text, int start) {
    back = to;
    end = start;
    letterBit = 0;
    for (int front = from; front < back; ) {
      int count = readRanks(codes, front);
      front += count;
      for (int done = copyShort(0, count, text); done < count; ) {
        if (entries[ranks[done]] == UNREAD) {
          readBlockOf(ranks[done]);
        } else {
          copyLong(ranks[done++], text);
        }
        done = copyShort(done, count, text);
      }
    }
    return end;
  }

  private int readRanks(byte[] codes, int front) {
    int[] table = firstRanks;
    int[] into = ranks;
    int last = back;
    int count = 0;
    for (int most = Math.min(BATCH, last - front); count < most && front + count < last; count++) {
      int code = table[codes[front + count] & 0xFF];
      int further = code & 3;
      long tail = Integer.toUnsignedLong(Bytes.getInt(codes, last - Integer.BYTES));
      into[count] = (code >>> 2) + (int) (tail >>> Integer.SIZE - Byte.SIZE * further);
      last -= further;
    }
    back = last;
    return count;
  }

  /** Stops at a term that is long or unread, and returns how far it got. It calls nothing. */
  private int copyShort(int from, int to, byte[] text) {
    int[] wanted = ranks;
    int[] table = entries;
    byte[] source = spellings;
    int at = end;
    int previous = letterBit;
    int next = from;
    for (; next < to; next++) {
      int entry = table[wanted[next]];
      if (entry <= 0) {
        break;
      }
      int space = previous & entry;
      previous = entry & 1;
      ByteVector.fromArray(SHORT_TERM, source, (entry >>> PLACE_SHIFT) - space).intoArray(text, at);
      at += (entry >>> 1 & LONGEST) + space;
    }
    end = at;
    letterBit = previous;
    return next;
  }

  private void copyLong(int rank, byte[] text) {
    Slice term = new Slice();
    terms.read(rank, term);
    text[end] = ' ';
    end += letterBit & entries[rank];
    letterBit = entries[rank] & 1;
    System.arraycopy(term.bytes(), term.start(), text, end, term.length());
    end += term.length();
  }

  private void readBlockOf(int rank) {
    int mark = scratch.temporary.mark();
    StringList.Block block = terms.decode(terms.blockOf(rank), scratch.temporary);
    int[] starts = block.starts();
    byte[] bytes = block.bytes();
    int at = filled;
    for (int term = 0; term < block.count(); term++) {
      int start = starts[term];
      int length = starts[term + 1] - start;
      spellings[at++] = ' ';
      ByteVector.fromArray(SHORT_TERM, bytes, start).intoArray(spellings, at);
      int place = length > LONGEST ? Integer.MIN_VALUE : at << PLACE_SHIFT | length << 1;
      entries[block.first() + term] = place | Terms.letterBit(bytes[start]);
      at += Math.min(length, LONGEST);
    }
    filled = at;
    scratch.temporary.release(mark);
  }
}
