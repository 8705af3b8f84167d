package io.spinecut.tree.text;

import io.spinecut.tree.Needle;
import io.spinecut.tree.bits.BitPattern;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Planes;
import java.util.Arrays;

/**
 * A code of four to six bits for each byte. The commonest bytes have a code of their own, and each
 * of the four highest codes, the <i>escapes</i>, stands for the next of a list of exceptions.
 *
 * <p>Codes are dealt out so that each bit is as likely set as not, whatever the lower ones are:
 * then each tells a search the most. A capital has the low bits of its small letter where it can,
 * so that those serve a search in any case too.
 *
 * <p>It is stored as the number of bits, and the byte of each code below the escapes.
 */
final class Alphabet {
  static final int MOST_BITS = 6;

  private static final int ESCAPES = 4;
  private static final int FEWEST_BITS = 4;
  private static final int SAMPLES = 64;
  private static final int SAMPLE_BYTES = 128;
  private static final int CASE_BIT = 0x20;
  private static final int LONGEST_PATTERN = Integer.SIZE;

  private final int bits;
  private final byte[] byteOf;
  private final byte[] codeOf = new byte[256];

  /** An alphabet for a text, and the share of the text's size that it is expected to leave. */
  record Choice(Alphabet alphabet, double share) {}

  /**
   * How a word's first bytes look in each plane, eight at a time.
   *
   * @param isExact whether nothing but the word looks so
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Pattern(Needle word, BitPattern[][] planes, boolean isExact) {}

  private Alphabet(int bits, byte[] byteOf) {
    this.bits = bits;
    this.byteOf = byteOf;
    int escape = ownCodes(bits);
    for (int symbol = 0; symbol < codeOf.length; symbol++) {
      codeOf[symbol] = (byte) (escape + symbol % ESCAPES);
    }
    for (int code = 0; code < escape; code++) {
      codeOf[byteOf[code] & 0xFF] = (byte) code;
    }
    for (int capital = 'A'; capital <= 'Z'; capital++) {
      if (codeOf[capital] >= escape) {
        codeOf[capital] = (byte) (escape + codeOf[capital ^ CASE_BIT] % ESCAPES);
      }
    }
  }

  private static int ownCodes(int bits) {
    return (1 << bits) - ESCAPES;
  }

  /** Chooses the codes from samples of a text of at least 128 bytes. */
  static Choice of(byte[] text, int length) {
    // Each tally is the negated count above the byte, so that the commonest sorts first.
    int[] tallies = new int[256];
    Arrays.setAll(tallies, value -> value);
    for (int sample = 0; sample < SAMPLES; sample++) {
      int start = (length - SAMPLE_BYTES) / SAMPLES * (sample + 1);
      for (int at = start; at < start + SAMPLE_BYTES; at++) {
        tallies[text[at] & 0xFF] -= 256;
      }
    }
    Arrays.sort(tallies);
    int bits = FEWEST_BITS;
    for (int more = bits + 1; more <= MOST_BITS; more++) {
      bits = share(tallies, more) < share(tallies, bits) ? more : bits;
    }
    return new Choice(new Alphabet(bits, deal(tallies, bits)), share(tallies, bits));
  }

  private static double share(int[] tallies, int bits) {
    int exceptions = 0;
    for (int rank = ownCodes(bits); rank < tallies.length; rank++) {
      exceptions -= tallies[rank] >> 8;
    }
    return bits / 8.0 + (double) exceptions / (SAMPLES * SAMPLE_BYTES);
  }

  /** Returns each code's byte. The commonest choose first, each small letter with its capital. */
  private static byte[] deal(int[] tallies, int bits) {
    int[] waiting = new int[256];
    for (int rank = 0; rank < ownCodes(bits); rank++) {
      waiting[tallies[rank] & 0xFF] = 1 - (tallies[rank] >> 8);
    }
    CodeTree tree = new CodeTree(bits);
    for (int escape = ownCodes(bits); escape < 1 << bits; escape++) {
      var _ = tree.take(escape, 0);
    }
    byte[] byteOf = new byte[256];
    for (int rank = 0; rank < ownCodes(bits); rank++) {
      int symbol = tallies[rank] & 0xFF;
      for (int near = -1; waiting[symbol] > 0; symbol ^= isLetter(symbol) ? CASE_BIT : 0) {
        near = tree.take(near, waiting[symbol]);
        byteOf[near] = (byte) symbol;
        waiting[symbol] = 0;
      }
    }
    return byteOf;
  }

  private static boolean isLetter(int symbol) {
    return symbol < 128 && Character.isLetter(symbol);
  }

  /** The codes as a binary tree, which branches on the lowest bit first. */
  private static final class CodeTree {
    private final int bits;
    private final int[] taken;
    private final int[] weights;

    CodeTree(int bits) {
      this.bits = bits;
      taken = new int[2 << bits];
      weights = new int[2 << bits];
    }

    /** Takes the free code that follows a given one furthest, or for -1 the lightest branches. */
    int take(int near, int weight) {
      int code = 0;
      for (int bit = 0, node = 1; bit < bits; bit++) {
        int lighter = weights[2 * node + 1] < weights[2 * node] ? 1 : 0;
        int side = near < 0 ? lighter : near >>> bit & 1;
        side ^= taken[2 * node + side] == 1 << bits - 1 - bit ? 1 : 0;
        node = 2 * node + side;
        code |= side << bit;
        taken[node]++;
        weights[node] += weight;
      }
      return code;
    }
  }

  void write(ByteWriter out) {
    out.writeVarint(bits);
    out.write(byteOf, 0, ownCodes(bits));
  }

  static Alphabet read(ByteReader in) {
    int bits = in.readCount();
    byte[] byteOf = new byte[256];
    System.arraycopy(in.array(), in.skip(ownCodes(bits)), byteOf, 0, ownCodes(bits));
    return new Alphabet(bits, byteOf);
  }

  int bits() {
    return bits;
  }

  /** Writes the mask of the codes that are escapes. */
  void findEscapes(Planes codes, long[] into) {
    int words = Bits.words(codes.count());
    Bits.fill(into, codes.count());
    for (int bit = Planes.bitsFor(ESCAPES - 1); bit < bits; bit++) {
      int plane = codes.offset() + 8 * words * bit;
      for (int word = 0; word < words; word++) {
        into[word] &= Bytes.getLong(codes.bytes(), plane + 8 * word);
      }
    }
  }

  byte[] byteOf() {
    return byteOf;
  }

  byte[] codeOf() {
    return codeOf;
  }

  /** Of a letter in any case, only the bits are looked for that both codes have. */
  Pattern pattern(Needle needle) {
    byte[] word = needle.bytes();
    int length = Math.min(word.length, LONGEST_PATTERN);
    int[] wanted = new int[bits];
    int[] known = new int[bits];
    boolean isExact = length == word.length && !needle.isAnyCase();
    for (int at = 0; at < length; at++) {
      int symbol = word[at] & 0xFF;
      int code = codeOf[symbol];
      boolean hasCases = needle.isAnyCase() && isLetter(symbol);
      int same = hasCases ? ~(code ^ codeOf[symbol ^ CASE_BIT]) : -1;
      for (int bit = 0; bit < bits; bit++) {
        wanted[bit] |= (code >>> bit & 1) << at;
        known[bit] |= (same >>> bit & 1) << at;
      }
      isExact &= code < ownCodes(bits);
    }
    BitPattern[][] planes = new BitPattern[bits][Math.ceilDiv(length, 8)];
    for (int bit = 0; bit < bits; bit++) {
      for (int at = 0; at < length; at += 8) {
        planes[bit][at / 8] = new BitPattern(wanted[bit] >>> at, known[bit] >>> at);
      }
    }
    return new Pattern(needle, planes, isExact);
  }
}
