package io.spinecut.tree.file;

import static io.spinecut.tree.bits.PlaneWriter.BYTES;

import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.Processor;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Stores text as a code of four to six bits for each byte. The commonest bytes have a code of their
 * own, and the highest code stands for the next of a list of exceptions. On prose this is a little
 * larger than LZ4's output, and several times as quick to write.
 *
 * <p>The layout is the codes, the exceptions, each code's byte, and one byte with the number of
 * bits. The codes of each 16 KiB of text, or of the rest padded to a multiple of 512 bytes, form
 * eight equal <i>stripes</i>. As many stripes are stored as a code has bits. Bit k of a code in a
 * later stripe s is kept as bit s of the byte in the same place of stripe k. So vectors of any
 * width can read it, with shifts alone.
 */
final class Alphabet {
  /** {@link #read} may write this far past the text. */
  static final int SLACK = 64;

  private static final int FEWEST_BITS = 4;
  private static final int MOST_BITS = 6;
  private static final int SAMPLES = 32;
  private static final int SAMPLE_BYTES = 128;
  private static final int LONGEST_STRIPE = 2 << 10;
  private static final int PADDING = 512;
  private static final long ONES = 0x0101010101010101L;

  private final byte[] commonestFirst = new byte[256];
  private final int bits;
  private final double share;

  /** Chooses the codes from samples of a text of at least 128 bytes. */
  Alphabet(byte[] text, int length) {
    int[] tallies = new int[256];
    Arrays.setAll(tallies, value -> value);
    for (int sample = 0; sample < SAMPLES; sample++) {
      int start = (length - SAMPLE_BYTES) / SAMPLES * (sample + 1);
      for (int at = start; at < start + SAMPLE_BYTES; at++) {
        tallies[text[at] & 0xFF] -= 256;
      }
    }
    Arrays.sort(tallies);
    int bestBits = 0;
    double best = Double.MAX_VALUE;
    int exceptions = SAMPLES * SAMPLE_BYTES;
    for (int code = 0; code < 1 << MOST_BITS; code++) {
      int width = Planes.bitsFor(code);
      double size = width / 8.0 + (double) exceptions / (SAMPLES * SAMPLE_BYTES);
      if (width >= FEWEST_BITS && code == escape(width) && size < best) {
        bestBits = width;
        best = size;
      }
      commonestFirst[code] = (byte) tallies[code];
      exceptions += tallies[code] >> 8;
    }
    bits = bestBits;
    share = best;
  }

  /** The size that the text is expected to take, as a share of its own. */
  double share() {
    return share;
  }

  void write(ByteWriter text, ByteWriter out) {
    byte[] codeOf = new byte[256];
    Arrays.fill(codeOf, (byte) escape(bits));
    for (int code = 0; code < escape(bits); code++) {
      codeOf[commonestFirst[code] & 0xFF] = (byte) code;
    }
    int length = text.size();
    text.reserve(PADDING);
    out.reserve(codeBytes(length, bits) + length + SLACK);
    Arrays.fill(text.array(), length, length + PADDING, commonestFirst[0]);
    out.resize(encode(text.array(), length, codeOf, bits, out.array(), out.size()));
    out.write(commonestFirst, 0, 1 << bits);
    out.writeVarint(bits);
  }

  /** Decodes a range of stored bytes into a text of a known length; false if they aren't one. */
  static boolean read(byte[] stored, int start, int end, byte[] text, int length) {
    int bits = stored[end - 1];
    int table = end - 1 - (1 << bits);
    int exception = start + codeBytes(length, bits);
    if (bits < FEWEST_BITS || bits > MOST_BITS || exception > table) {
      return false;
    }
    byte[] byteOf = Arrays.copyOfRange(stored, table, table + (1 << MOST_BITS));
    for (int from = 0; from < length; from += 8 * LONGEST_STRIPE) {
      int stripe = stripe(length - from);
      for (int s = 0; s < 8; s++) {
        for (int at = 0; at < stripe && from + s * stripe + at < length; at += 64) {
          int block = from + s * stripe + at;
          long rare =
              spell(stored, start + from / 8 * bits + at, stripe, s, bits, byteOf, text, block);
          if (Long.bitCount(rare) > table - exception) {
            return false;
          }
          patch(stored, exception, rare, text, block);
          exception += Long.bitCount(rare);
        }
      }
    }
    return exception == table;
  }

  private static int escape(int bits) {
    return (1 << bits) - 1;
  }

  private static int codeBytes(int length, int bits) {
    return 64 * bits * Math.ceilDiv(length, PADDING);
  }

  private static int stripe(int bytesLeft) {
    return Math.min(LONGEST_STRIPE, codeBytes(bytesLeft, 1));
  }

  /** Writes the codes and the exceptions, and returns where they end. */
  private static int encode(
      byte[] text, int length, byte[] codeOf, int bits, byte[] into, int start) {
    int exception = start + codeBytes(length, bits);
    for (int from = 0; from < length; from += 8 * LONGEST_STRIPE) {
      int stripe = stripe(length - from);
      for (int s = 0; s < 8; s++) {
        for (int at = 0; at < stripe; at += 64) {
          int block = from + s * stripe + at;
          long rare =
              code(text, block, codeOf, bits, into, start + from / 8 * bits + at, stripe, s);
          list(text, block, rare, into, exception);
          exception += Long.bitCount(rare);
        }
      }
    }
    return exception;
  }

  /** Stores the codes of 64 bytes of stripe s, and returns the mask of the exceptions. */
  private static long code(
      byte[] text, int block, byte[] codeOf, int bits, byte[] into, int at, int stripe, int s) {
    long rare = 0;
    for (int lane = 0; lane < 64; lane += BYTES.length()) {
      ByteVector codes =
          Vectors.lookUp(ByteVector.fromArray(BYTES, text, block + lane), codeOf, 256);
      rare |= codes.eq((byte) escape(bits)).toLong() << lane;
      if (s < bits) {
        codes.intoArray(into, at + s * stripe + lane);
      } else {
        for (int k = 0; k < bits; k++) {
          int place = at + k * stripe + lane;
          Vectors.moveBit(codes, k, s)
              .or(ByteVector.fromArray(BYTES, into, place))
              .intoArray(into, place);
        }
      }
    }
    return rare;
  }

  /** The reverse of {@link #code}. */
  private static long spell(
      byte[] stored, int at, int stripe, int s, int bits, byte[] byteOf, byte[] text, int block) {
    long rare = 0;
    for (int lane = 0; lane < 64; lane += BYTES.length()) {
      ByteVector codes = ByteVector.zero(BYTES);
      if (s < bits) {
        codes =
            ByteVector.fromArray(BYTES, stored, at + s * stripe + lane).and((byte) escape(bits));
      } else {
        for (int k = 0; k < bits; k++) {
          codes =
              codes.or(
                  Vectors.moveBit(
                      ByteVector.fromArray(BYTES, stored, at + k * stripe + lane), s, k));
        }
      }
      Vectors.lookUp(codes, byteOf, 1 << bits).intoArray(text, block + lane);
      rare |= codes.eq((byte) escape(bits)).toLong() << lane;
    }
    return rare;
  }

  /** Copies those of 64 bytes that a mask chooses. */
  private static void list(byte[] text, int block, long chosen, byte[] into, int start) {
    if (Processor.COMPRESSES_SHORTS) {
      ByteVector.fromArray(BYTES, text, block)
          .compress(VectorMask.fromLong(BYTES, chosen))
          .intoArray(into, start);
      return;
    }
    int at = start;
    for (long left = chosen; left != 0; left &= left - 1) {
      into[at++] = text[block + Long.numberOfTrailingZeros(left)];
    }
  }

  /** The reverse of {@link #list}. */
  private static void patch(byte[] stored, int start, long chosen, byte[] text, int block) {
    if (Processor.COMPRESSES_SHORTS && start + 64 <= stored.length) {
      VectorMask<Byte> mask = VectorMask.fromLong(BYTES, chosen);
      ByteVector.fromArray(BYTES, text, block)
          .blend(ByteVector.fromArray(BYTES, stored, start).expand(mask), mask)
          .intoArray(text, block);
      return;
    }
    int at = start;
    for (long left = chosen; left != 0; left &= left - 1) {
      text[block + Long.numberOfTrailingZeros(left)] = stored[at++];
    }
  }

  /** The launcher has the JIT inline these, by the class's name. */
  private static final class Vectors {
    /** One bit of each byte, in another place. Processors shift words, where few shift bytes. */
    static ByteVector moveBit(ByteVector bytes, int from, int to) {
      LongVector words = bytes.reinterpretAsLongs();
      return words
          .lanewise(VectorOperators.LSHR, from)
          .and(ONES)
          .lanewise(VectorOperators.LSHL, to)
          .reinterpretAsBytes();
    }

    /** A vector looks up as many entries at once as it has lanes. */
    static ByteVector lookUp(ByteVector keys, byte[] table, int entries) {
      ByteVector found = keys.selectFrom(ByteVector.fromArray(BYTES, table, 0));
      for (int first = BYTES.length(); first < entries; first += BYTES.length()) {
        found =
            found.blend(
                keys.selectFrom(ByteVector.fromArray(BYTES, table, first)),
                keys.and((byte) -BYTES.length()).eq((byte) first));
      }
      return found;
    }
  }
}
