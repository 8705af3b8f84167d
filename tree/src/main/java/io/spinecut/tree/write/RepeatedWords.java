package io.spinecut.tree.write;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.PackedColumns;
import io.spinecut.tree.bits.PlaneWriter;
import java.util.Arrays;

/**
 * Stores the {@linkplain Cells words} of a block's cells when some are text. Each of those would
 * take some sixty planes, and most are an indentation or a word that came shortly before. So a byte
 * says in which slot of a small table a word is, or is 0 if it is the next of the new ones.
 */
final class RepeatedWords {
  private static final int SLOT_BITS = 7;
  private static final int SLOTS = 1 << SLOT_BITS;

  /** Drafts depend on it. */
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** The upper half takes the stores that have no use. */
  private final long[] recent = new long[2 * SLOTS];

  private long[] fresh = {};

  /** Whether any word needs more than 32 bits. */
  static boolean suits(long[] words, int from, int count) {
    long high = 0;
    for (int i = from; i < from + count; i++) {
      high |= (words[i] + (1L << 31)) >>> 32;
    }
    return high != 0;
  }

  void write(long[] words, int from, int count, PackedColumns columns, ByteWriter out) {
    begin(count);
    out.reserve(count);
    byte[] codes = out.array();
    int at = out.size();
    int added = 0;
    for (int i = 0; i < count; i++) {
      long word = words[from + i];
      int slot = slotOf(word);
      long difference = recent[slot] ^ word;
      int isNew = (int) ((difference | -difference) >>> 63);
      codes[at + i] = (byte) ((SLOTS | slot) & (isNew - 1));
      fresh[added] = word;
      added += isNew;
      recent[slot] = word;
    }
    out.resize(at + count);
    out.writeVarint(added);
    columns.write(fresh, 0, added, out);
  }

  void read(ByteReader in, int count, PackedColumns columns, long[] into) {
    begin(count);
    byte[] codes = in.array();
    int at = in.skip(count);
    columns.read(in, in.readCount(), fresh);
    for (int i = 0, next = 0; i < count; i++) {
      int code = codes[at + i];
      int known = code >> 31;
      // A new word is entered first, so that no address waits for a word that is being looked up.
      int slot = (code & (SLOTS - 1) & known) | (slotOf(fresh[next]) & ~known);
      recent[slot | (SLOTS & known)] = fresh[next];
      into[i] = recent[slot];
      next += 1 + known;
    }
  }

  private void begin(int count) {
    Arrays.fill(recent, 0);
    if (fresh.length < count + PlaneWriter.SPARE) {
      fresh = new long[count + count / 2 + PlaneWriter.SPARE];
    }
  }

  private static int slotOf(long word) {
    return (int) (word * MULTIPLIER >>> -SLOT_BITS);
  }
}
