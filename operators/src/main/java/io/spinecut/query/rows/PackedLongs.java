package io.spinecut.query.rows;

import io.spinecut.query.wire.Wire;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;

/**
 * Sends longs a block at a time, without the bits that they all share. Where some are much larger
 * than the rest, as counts are, a bit for each says which it is, and the two kinds are packed
 * apart. One thread uses it, for the room that it keeps.
 */
public final class PackedLongs {
  private static final int BLOCK = 1024;

  /** One value in so many shows whether a block has two kinds. */
  private static final int SAMPLED = 16;

  /** A block is split if that saves so many bits a value. */
  private static final int WORTH_SPLITTING = 3;

  /** More bits than these may not be within one long that starts at a byte. */
  private static final int WIDEST = Long.SIZE - Byte.SIZE;

  private byte[] packed = {};
  private long[] kinds = {};
  private long[] apart = {};

  /** The bits in which some of a range of longs differ. */
  public static long varying(long[] values, int from, int to) {
    long first = from < to ? values[from] : 0;
    long varying = 0;
    for (int at = from; at < to; at++) {
      varying |= values[at] ^ first;
    }
    return varying;
  }

  /** Writes how many there are, and then those. */
  public static void write(long[] values, int count, DataOutput out) throws IOException {
    Wire.writeLong(out, count);
    new PackedLongs().pack(values, count, out);
  }

  public static long[] read(DataInput in) throws IOException {
    int count = Wire.readInt(in);
    Heap.expect((long) Long.BYTES * count);
    long[] values = new long[count];
    new PackedLongs().unpack(in, values, count);
    return values;
  }

  void pack(long[] values, int count, DataOutput out) throws IOException {
    for (int from = 0; from < count; from += BLOCK) {
      int to = Math.min(count, from + BLOCK);
      long varying = varying(values, from, to);
      long ofLarge = bitsOfTheLarge(values, from, to, varying);
      if (ofLarge == 0) {
        Wire.writeLong(out, 0);
        packAlike(values, from, to, varying, out);
      } else {
        int length = to - from;
        int large = split(values, from, length, ofLarge);
        Wire.writeLong(out, large);
        packAlike(kinds, 0, length, 1, out);
        packAlike(apart, 0, length - large, varying(apart, 0, length - large), out);
        packAlike(apart, length, length + large, varying(apart, length, length + large), out);
      }
    }
  }

  void unpack(DataInput in, long[] values, int count) throws IOException {
    for (int from = 0; from < count; from += BLOCK) {
      int length = Math.min(BLOCK, count - from);
      int large = Wire.readInt(in);
      if (large == 0) {
        unpackAlike(in, values, from, from + length);
      } else {
        reserveKinds(length);
        unpackAlike(in, kinds, 0, length);
        unpackAlike(in, apart, 0, length - large);
        unpackAlike(in, apart, length, length + large);
        interleave(values, from, length);
      }
    }
  }

  /** The varying bits of which a value of the second kind has any, or 0 if one kind will do. */
  private static long bitsOfTheLarge(long[] values, int from, int to, long varying) {
    int width = Long.bitCount(varying);
    int samples = (to - from) / SAMPLED;
    if (width <= WORTH_SPLITTING || samples == 0) {
      return 0;
    }
    if (varying < 0) {
      return Long.MIN_VALUE;
    }
    int[] byWidth = new int[width + 1];
    for (int sample = 0; sample < samples; sample++) {
      long bits = Long.compress(values[from + SAMPLED * sample], varying);
      byWidth[Long.SIZE - Long.numberOfLeadingZeros(bits)]++;
    }
    int best = width;
    for (int bits = 0, small = 0, most = (WORTH_SPLITTING + 1) * samples; bits < width; bits++) {
      small += byWidth[bits];
      if (small * (width - bits) > most) {
        most = small * (width - bits);
        best = bits;
      }
    }
    return Long.expand(-1L << best, varying);
  }

  private void reserveKinds(int length) {
    if (kinds.length < length) {
      kinds = new long[length];
      apart = new long[2 * length];
    }
  }

  /** Lists the small values, and from their length on the large ones, which it counts. */
  private int split(long[] values, int from, int length, long ofLarge) {
    reserveKinds(length);
    long[] kinds = this.kinds;
    long[] apart = this.apart;
    int large = 0;
    for (int at = 0; at < length; at++) {
      long value = values[from + at];
      long isLarge = (value & ofLarge | -(value & ofLarge)) >>> 63;
      kinds[at] = isLarge;
      apart[at - large] = value;
      apart[length + large] = value;
      large += (int) isLarge;
    }
    return large;
  }

  private void interleave(long[] values, int from, int length) {
    long[] kinds = this.kinds;
    long[] apart = this.apart;
    for (int at = 0, large = 0; at < length; at++) {
      int isLarge = (int) kinds[at];
      values[from + at] = apart[at - large & isLarge - 1 | length + large & -isLarge];
      large += isLarge;
    }
  }

  private void packAlike(long[] values, int from, int to, long varying, DataOutput out)
      throws IOException {
    long kept = Long.bitCount(varying) > WIDEST ? -1 : varying;
    Wire.writeLong(out, kept);
    Wire.writeLong(out, values[from] & ~kept);
    int length = reserve(to - from, kept);
    if (kept == -1) {
      for (int at = from; at < to; at++) {
        Bytes.setLong(packed, Long.BYTES * (at - from), values[at]);
      }
    } else if (kept != 0) {
      packBits(values, from, to, kept, packed);
    }
    out.write(packed, 0, length);
  }

  private static void packBits(long[] values, int from, int to, long kept, byte[] into) {
    int width = Long.bitCount(kept);
    long waiting = 0;
    for (int at = from, bit = 0; at < to; at++, bit += width) {
      waiting |= Long.compress(values[at], kept) << (bit & 7);
      Bytes.setLong(into, bit >>> 3, waiting);
      waiting >>>= ((bit & 7) + width) & ~7;
    }
  }

  private void unpackAlike(DataInput in, long[] values, int from, int to) throws IOException {
    long kept = Wire.readLong(in);
    long shared = Wire.readLong(in);
    if (kept == 0) {
      Arrays.fill(values, from, to, shared);
      return;
    }
    int length = reserve(to - from, kept);
    byte[] packed = this.packed;
    in.readFully(packed, 0, length);
    int width = Long.bitCount(kept);
    for (int at = from, bit = 0; at < to; at++, bit += width) {
      values[at] = shared | Long.expand(Bytes.getLong(packed, bit >>> 3) >>> (bit & 7), kept);
    }
  }

  /** Makes room for these bits of so many values, and returns how many bytes they take. */
  private int reserve(int count, long kept) {
    int length = Math.ceilDiv(count * Long.bitCount(kept), Byte.SIZE);
    if (packed.length < length + Long.BYTES) {
      packed = new byte[length + Long.BYTES];
    }
    return length;
  }
}
