package io.spinecut.tree.bits;

import static io.spinecut.tree.bits.PlaneWriter.BYTES;
import static io.spinecut.tree.bits.PlaneWriter.FEW_BYTES;
import static io.spinecut.tree.bits.PlaneWriter.INTS;
import static io.spinecut.tree.bits.PlaneWriter.SPARE;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Writes and reads the columns of integers in a draft. A column is its minimum, the set of bits
 * that any value has once that is taken off, and a plane for each of those bits. So a column that
 * never varies takes eight bytes. The reader must know the count, and every array needs {@link
 * PlaneWriter#SPARE} more slots.
 */
public final class PackedColumns {
  private final PlaneWriter planes = new PlaneWriter();
  private int[] staged = {};
  private byte[] narrow = {};

  public void write(int[] values, int from, int count, ByteWriter out) {
    System.arraycopy(values, from, stage(count), 0, count);
    writeStaged(count, out);
  }

  /** Writes the first value as given, and each of the others as a step from the one before. */
  public void writeSteps(int[] values, int from, int count, int first, ByteWriter out) {
    int steps = Math.max(0, count - 1);
    int[] into = stage(steps);
    for (int i = 0; i < steps; i += INTS.length()) {
      IntVector.fromArray(INTS, values, from + i + 1)
          .sub(IntVector.fromArray(INTS, values, from + i))
          .intoArray(into, i);
    }
    out.writeInt(first);
    writeStaged(steps, out);
  }

  /** Writes two columns, the second of which is zero for values that fit the first. */
  public void write(long[] values, int from, int count, ByteWriter out) {
    int[] into = stage(count);
    for (int i = 0; i < count; i++) {
      into[i] = (int) values[from + i];
    }
    writeStaged(count, out);
    for (int i = 0; i < count; i++) {
      into[i] = (int) ((values[from + i] + (1L << 31)) >>> 32);
    }
    writeStaged(count, out);
  }

  public void read(ByteReader in, int count, int[] into) {
    int base = in.readInt();
    int used = in.readInt();
    int words = Bits.words(count);
    if (narrow.length < 64 * words + SPARE) {
      narrow = new byte[96 * words + SPARE];
    }
    Arrays.fill(into, 0, count, base);
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      int bits = used >>> shift & 0xFF;
      if (bits != 0) {
        Arrays.fill(narrow, 0, 64 * words, (byte) 0);
        for (; bits != 0; bits &= bits - 1) {
          addPlane(in.array(), in.skip(8 * words), words, (byte) (bits & -bits), narrow);
        }
        addBytes(narrow, count, shift, into);
      }
    }
  }

  public void readSteps(ByteReader in, int count, int[] into) {
    int value = in.readInt();
    read(in, Math.max(0, count - 1), into);
    for (int i = 0; i < count; i++) {
      int step = into[i];
      into[i] = value;
      value += step;
    }
  }

  public void read(ByteReader in, int count, long[] into) {
    int[] half = stage(count);
    read(in, count, half);
    for (int i = 0; i < count; i++) {
      into[i] = half[i];
    }
    read(in, count, half);
    for (int i = 0; i < count; i++) {
      into[i] += (long) half[i] << 32;
    }
  }

  private int[] stage(int count) {
    if (staged.length < count + SPARE) {
      staged = new int[count + count / 2 + SPARE];
    }
    return staged;
  }

  private void writeStaged(int count, ByteWriter out) {
    int[] values = staged;
    Arrays.fill(values, count, count + SPARE, count == 0 ? 0 : values[0]);
    IntVector lows = IntVector.broadcast(INTS, values[0]);
    for (int i = 0; i < count; i += INTS.length()) {
      lows = lows.min(IntVector.fromArray(INTS, values, i));
    }
    int base = lows.reduceLanes(VectorOperators.MIN);
    int used = usedBits(values, count, base);
    out.writeInt(base);
    out.writeInt(used);
    planes.write(values, count, base, used, out);
  }

  private static int usedBits(int[] values, int count, int base) {
    int used = 0;
    for (int i = 0; i < count; i++) {
      used |= values[i] - base;
    }
    return used;
  }

  private static void addPlane(byte[] plane, int start, int words, byte bit, byte[] into) {
    for (int at = 0; at < 64 * words; at += BYTES.length()) {
      ByteVector values = ByteVector.fromArray(BYTES, into, at);
      long bits = Bytes.getLong(plane, start + 8 * (at >>> 6)) >>> at;
      values.blend(values.or(bit), VectorMask.fromLong(BYTES, bits)).intoArray(into, at);
    }
  }

  private static void addBytes(byte[] bytes, int count, int shift, int[] into) {
    for (int i = 0; i < count; i += INTS.length()) {
      ((IntVector)
              ByteVector.fromArray(FEW_BYTES, bytes, i).convertShape(VectorOperators.B2I, INTS, 0))
          .and(0xFF)
          .lanewise(VectorOperators.LSHL, shift)
          .add(IntVector.fromArray(INTS, into, i))
          .intoArray(into, i);
    }
  }
}
