package io.spinecut.tree.text;

import io.spinecut.tree.Needle;
import io.spinecut.tree.bits.BitPattern;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.Arrays;

/**
 * A code of four to six bits for each byte. The commonest bytes have a code of their own, and the
 * <i>escape</i> stands for the next of a list of exceptions. Codes are dealt out so that each bit
 * is as likely set as not, whatever the lower ones are: then each tells a search the most.
 *
 * <p>It is stored as the number of bits, the escape, and each code's byte.
 */
final class Alphabet {
  static final int MOST_BITS = 6;

  private static final int FEWEST_BITS = 4;
  private static final int SAMPLES = 64;
  private static final int SAMPLE_BYTES = 128;
  private static final int CASE_BIT = 0x20;
  private static final int LONGEST_PATTERN = Integer.SIZE;

  private final int bits;
  private final int escape;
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

  private Alphabet(int bits, int escape, byte[] byteOf) {
    this.bits = bits;
    this.escape = escape;
    this.byteOf = byteOf;
    Arrays.fill(codeOf, (byte) escape);
    for (int code = 0; code < 1 << bits; code++) {
      if (code != escape) {
        codeOf[byteOf[code] & 0xFF] = (byte) code;
      }
    }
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
    return new Choice(deal(tallies, bits), share(tallies, bits));
  }

  private static int exceptions(int[] tallies, int bits) {
    int exceptions = 0;
    for (int rank = (1 << bits) - 1; rank < tallies.length; rank++) {
      exceptions -= tallies[rank] >> 8;
    }
    return exceptions;
  }

  private static double share(int[] tallies, int bits) {
    return bits / 8.0 + (double) exceptions(tallies, bits) / (SAMPLES * SAMPLE_BYTES);
  }

  /** Sends each symbol, commonest first, down the lighter branches of a tree of the codes' bits. */
  private static Alphabet deal(int[] tallies, int bits) {
    int[] weights = new int[2 << bits];
    int[] symbols = new int[2 << bits];
    byte[] byteOf = new byte[256];
    int exceptions = exceptions(tallies, bits);
    int escape = -1;
    for (int dealt = 0, rank = 0; dealt < 1 << bits; dealt++) {
      int count = -(tallies[rank] >> 8);
      boolean isEscape = (escape < 0 && exceptions >= count) || rank == (1 << bits) - 1;
      int code = 0;
      for (int bit = 0, node = 1; bit < bits; bit++) {
        int room = 1 << bits - 1 - bit;
        node *= 2;
        if (symbols[node] == room
            || (symbols[node + 1] < room && weights[node + 1] < weights[node])) {
          node++;
          code |= 1 << bit;
        }
        symbols[node]++;
        weights[node] += isEscape ? exceptions : count;
      }
      if (isEscape) {
        escape = code;
      } else {
        byteOf[code] = (byte) tallies[rank++];
      }
    }
    return new Alphabet(bits, escape, byteOf);
  }

  void write(ByteWriter out) {
    out.writeVarint(bits);
    out.writeVarint(escape);
    out.write(byteOf, 0, 1 << bits);
  }

  static Alphabet read(ByteReader in) {
    int bits = in.readCount();
    int escape = in.readCount();
    byte[] byteOf = new byte[256];
    System.arraycopy(in.array(), in.skip(1 << bits), byteOf, 0, 1 << bits);
    return new Alphabet(bits, escape, byteOf);
  }

  int bits() {
    return bits;
  }

  int escape() {
    return escape;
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
      boolean hasCases = needle.isAnyCase() && symbol < 128 && Character.isLetter(symbol);
      int same = hasCases ? ~(code ^ codeOf[symbol ^ CASE_BIT]) : -1;
      for (int bit = 0; bit < bits; bit++) {
        wanted[bit] |= (code >>> bit & 1) << at;
        known[bit] |= (same >>> bit & 1) << at;
      }
      isExact &= code != escape;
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
