package io.spinecut.query.operator;

import io.spinecut.query.column.StoredTexts;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Bits;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.query.memory.Heap;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Homomorphism;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Wire;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.Slice;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * For each wanted row, the values of its descendants joined in document order. A summary is the
 * abridged text on each side of the hole. Text with no wanted ancestor is never read.
 */
final class Concatenation extends Homomorphism<Concatenation.Summary, Texts> {
  record Summary(boolean hasHole, byte[] before, byte[] after) {}

  private static final byte[] NOTHING = {};
  private static final Summary EMPTY = new Summary(false, NOTHING, NOTHING);
  private static final Summary HOLE = new Summary(true, NOTHING, NOTHING);

  private final Abridgement abridgement;
  private final Operator<long[]> holders;
  private final Operator<Texts> values;
  private final Operator<long[]> covered;

  Concatenation(LabelTest holders, Operator<long[]> wanted, Abridgement abridgement) {
    this(
        Nodes.labelled(holders),
        Nodes.ownValue(holders),
        Scans.any(Axis.ANCESTOR, wanted),
        abridgement);
  }

  private Concatenation(
      Operator<long[]> holders,
      Operator<Texts> values,
      Operator<long[]> covered,
      Abridgement abridgement) {
    super("string value", List.of(abridgement), List.of(holders, values, covered));
    this.abridgement = abridgement;
    this.holders = holders;
    this.values = values;
    this.covered = covered;
  }

  @Override
  public Summary summarize(Frame frame) {
    int hole = frame.shape().hole();
    // The first real row is a root, so it is covered exactly when a wanted row lies above the tile.
    int root = frame.scratch().next(frame.real(), 0);
    if (root < 0 || !Bits.get(frame.get(covered), root)) {
      return hole < 0 ? EMPTY : HOLE;
    }
    Joined joined = join(frame, NOTHING);
    int rows = frame.scratch().rows();
    int split = hole < 0 ? rows : hole;
    return new Summary(
        hole >= 0,
        abridgement.abridge(joined.slice(0, split, new Slice())),
        hole < 0 ? NOTHING : abridgement.abridge(joined.slice(split, rows, new Slice())));
  }

  @Override
  public Texts evaluate(Frame frame) {
    Joined joined = join(frame, frame.boundary(this).inside().before);
    Shape shape = frame.shape();
    return Texts.of(
        frame.scratch(), (row, into) -> joined.slice(row, shape.ends()[row], into), false);
  }

  /** The covered values in one array, and where each row's subtree starts in it. */
  private record Joined(byte[] bytes, int[] starts) {
    Slice slice(int from, int to, Slice into) {
      return into.set(bytes, starts[from], starts[to]);
    }
  }

  private Joined join(Frame frame, byte[] inHole) {
    Scratch scratch = frame.scratch();
    long[] rows = frame.among(frame.get(covered), holders);
    int[] starts = scratch.ints();
    int hole = frame.shape().hole();
    Texts texts = frame.get(values);
    Bits.and(rows, ((StoredTexts) texts).present(), rows, scratch.rows());
    if (hole >= 0) {
      Bits.set(rows, hole);
    }
    byte[] bytes = NOTHING;
    int length = 0;
    int filled = 0;
    int afterHole = 0;
    boolean squeezes = abridgement instanceof Abridgement.Squeezed;
    Slice value = new Slice();
    for (int row = scratch.next(rows, 0); row >= 0; row = scratch.next(rows, row + 1)) {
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

  private byte[] append(byte[] left, byte[] right) {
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
  public Summary empty() {
    return EMPTY;
  }

  @Override
  public Summary hole() {
    return HOLE;
  }

  @Override
  public Summary beside(Summary left, Summary right) {
    return left.hasHole
        ? new Summary(true, left.before, append(left.after, right.before))
        : new Summary(right.hasHole, append(left.before, right.before), right.after);
  }

  @Override
  public Summary nest(Summary outer, Summary inner) {
    if (!outer.hasHole) {
      return outer;
    }
    byte[] before = append(outer.before, inner.before);
    return inner.hasHole
        ? new Summary(true, before, append(inner.after, outer.after))
        : new Summary(false, append(before, outer.after), NOTHING);
  }

  @Override
  public boolean looksOutside() {
    return false;
  }

  @Override
  public boolean looksInside() {
    return true;
  }

  @Override
  public void write(Summary summary, DataOutput out) throws IOException {
    out.writeBoolean(summary.hasHole);
    Wire.writeBytes(out, summary.before);
    Wire.writeBytes(out, summary.after);
  }

  @Override
  public Summary read(DataInput in) throws IOException {
    return new Summary(in.readBoolean(), Wire.readBytes(in), Wire.readBytes(in));
  }
}
