package io.spinecut.query.operator;

import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.query.memory.Heap;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Wire;
import io.spinecut.tree.Bits;
import io.spinecut.tree.Slice;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;

/** For each wanted row, the values of its descendants joined. A summary abridges them. */
final class Concatenation extends TextScan<byte[], Texts> {
  private static final byte[] NOTHING = {};

  private final Abridgement abridgement;

  Concatenation(Source source, Abridgement abridgement) {
    super("string value", abridgement, source, NOTHING);
    this.abridgement = abridgement;
  }

  @Override
  byte[] summarizeText(Frame frame, long[] rows) {
    long enough = abridgement instanceof Abridgement.Head(int bytes) ? bytes : Long.MAX_VALUE;
    Joined joined = join(frame, rows, NOTHING, enough);
    return abridgement.abridge(joined.slice(0, frame.scratch().rows(), new Slice()));
  }

  @Override
  public Texts evaluate(Frame frame) {
    Shape shape = frame.shape();
    long[] rows = textRows(frame);
    if (shape.hole() >= 0) {
      Bits.set(rows, shape.hole());
    }
    Joined joined = join(frame, rows, frame.boundary(this).inside().before(), Long.MAX_VALUE);
    return Texts.of(
        frame.scratch(), (row, into) -> joined.slice(row, shape.ends()[row], into), false);
  }

  /** The covered values in one array, and where each row's subtree starts in it. */
  private record Joined(byte[] bytes, int[] starts) {
    Slice slice(int from, int to, Slice into) {
      return into.set(bytes, starts[from], starts[to]);
    }
  }

  /** Stops reading once it has {@code enough} bytes. */
  private Joined join(Frame frame, long[] rows, byte[] inHole, long enough) {
    Scratch scratch = frame.scratch();
    int[] starts = scratch.ints();
    int hole = frame.shape().hole();
    Texts texts = frame.get(source.values());
    byte[] bytes = NOTHING;
    int length = 0;
    int filled = 0;
    int afterHole = 0;
    boolean squeezes = abridgement instanceof Abridgement.Squeezed;
    Slice value = new Slice();
    for (int row = scratch.next(rows, 0);
        row >= 0 && length < enough;
        row = scratch.next(rows, row + 1)) {
      Arrays.fill(starts, filled, row + 1, length);
      filled = row + 1;
      if (row == hole) {
        value.set(inHole, 0, inHole.length);
        afterHole = length + inHole.length;
      } else {
        texts.read(row, value);
        // A long run of blanks would be scanned again for each of the rows above it.
        if (squeezes
            && length > afterHole
            && Utf8.isBlank(bytes[length - 1])
            && Utf8.isBlank(value)) {
          continue;
        }
      }
      if (length + value.length() > bytes.length) {
        Heap.expect(2L * (length + value.length()));
        bytes = Arrays.copyOf(bytes, 2 * (length + value.length()));
      }
      System.arraycopy(value.bytes(), value.start(), bytes, length, value.length());
      length += value.length();
    }
    Arrays.fill(starts, filled, scratch.rows() + 1, length);
    return new Joined(bytes, starts);
  }

  @Override
  byte[] append(byte[] left, byte[] right) {
    if (left.length == 0 || right.length == 0) {
      return left.length == 0 ? right : left;
    }
    if (abridgement instanceof Abridgement.Head(int bytes) && left.length >= bytes) {
      return left;
    }
    Heap.expect(left.length + right.length);
    byte[] both = Arrays.copyOf(left, left.length + right.length);
    System.arraycopy(right, 0, both, left.length, right.length);
    return abridgement.abridge(Utf8.view(both));
  }

  @Override
  void writeText(byte[] text, DataOutput out) throws IOException {
    Wire.writeBytes(out, text);
  }

  @Override
  byte[] readText(DataInput in) throws IOException {
    return Wire.readBytes(in);
  }
}
