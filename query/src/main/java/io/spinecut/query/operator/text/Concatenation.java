package io.spinecut.query.operator.text;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.column.Joined;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Wire;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Tile;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Characters;
import io.spinecut.tree.memory.GrowingBytes;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;

/** For each wanted row, the values of its descendants joined. A summary abridges them. */
final class Concatenation extends TextScan<byte[], Texts> {
  private static final byte[] NOTHING = {};

  /** Fewer values than one in so many rows are read sooner one by one than by a pass over all. */
  private static final int SPARSE = 64;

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
  Texts nowhere(Scratch scratch) {
    return Texts.constant(scratch, NOTHING);
  }

  @Override
  boolean readsFoldedText() {
    return source.stored() != null;
  }

  @Override
  Texts onWanted(Frame frame) {
    if (readsFoldedText() && (frame.tile().fields() > 0 || frame.tile().hasFoldedText())) {
      return new Subtrees(frame);
    }
    Shape shape = frame.shape();
    long[] rows = textRows(frame);
    if (frame.scratch().isEmpty(rows) && frame.boundary(this).inside().before().length == 0) {
      return nowhere(frame.scratch());
    }
    if (shape.hole() >= 0) {
      Bits.set(rows, shape.hole());
    }
    Joined joined = join(frame, rows, frame.boundary(this).inside().before(), Long.MAX_VALUE);
    return Texts.of(frame.scratch(), (row, into) -> joined.slice(row, shape.end(row), into), false);
  }

  /** The wanted rows' values on a tile that stays folded, where only their subtrees are read. */
  private final class Subtrees extends Texts implements Tile.TextVisitor {
    private final long[] wanted;
    private final int[] starts;
    private final int[] ends;
    private final int hole;
    private final byte[] inHole;
    private final Squeezer squeezer = new Squeezer();
    private final GrowingBytes text = new GrowingBytes();

    Subtrees(Frame frame) {
      super(frame.scratch());
      wanted = frame.among(frame.real(), source.wanted());
      starts = scratch.ints();
      ends = scratch.ints();
      hole = frame.tile().hole();
      inHole = frame.boundary(Concatenation.this).inside().before();
      if (!scratch.isEmpty(wanted)) {
        frame.tile().visitText(wanted, requireNonNull(source.stored()), this);
      }
    }

    @Override
    public void open(int row) {
      starts[row] = text.size();
      if (row == hole) {
        text.write(inHole, 0, inHole.length);
        squeezer.afterBlank = false;
      }
    }

    @Override
    public void text(Slice value) {
      squeezer.apply(value);
      text.write(value.bytes(), value.start(), value.length());
    }

    @Override
    public void close(int row) {
      ends[row] = text.size();
    }

    @Override
    public void read(int row, Slice into) {
      if (Bits.get(wanted, row)) {
        into.set(text.array(), starts[row], ends[row]);
      } else {
        into.clear();
      }
    }
  }

  /** A long run of blanks would be scanned again for each of the rows above it. */
  private final class Squeezer {
    private final boolean squeezes = abridgement instanceof Abridgement.Squeezed;
    private boolean afterBlank;

    /** Empties a value that adds nothing to those before it. */
    void apply(Slice value) {
      if (squeezes && afterBlank && Utf8.isBlank(value)) {
        value.clear();
      } else if (squeezes && value.length() > 0) {
        afterBlank = Characters.isSpace(value.bytes()[value.end() - 1]);
      }
    }
  }

  /** It may stop reading once it has {@code enough} bytes. */
  private Joined join(Frame frame, long[] rows, byte[] inHole, long enough) {
    int hole = frame.shape().hole();
    Texts texts = frame.get(source.values());
    Squeezer squeezer = new Squeezer();
    // A tile seldom has much more than a fragment's worth of text.
    if (!squeezer.squeezes
        && enough > TileLimits.DEFAULT.fragmentBytes()
        && Bits.count(rows, frame.scratch().rows()) > frame.scratch().rows() / SPARSE
        && texts.joinAtOnce(rows, hole, inHole.length) instanceof Joined all) {
      System.arraycopy(inHole, 0, all.bytes(), all.starts()[Math.max(hole, 0)], inHole.length);
      return all;
    }
    Texts.Reader reader =
        (row, value) -> {
          if (row == hole) {
            value.set(inHole, 0, inHole.length);
            squeezer.afterBlank = false;
          } else {
            texts.read(row, value);
            squeezer.apply(value);
          }
        };
    return Joined.oneByOne(frame.scratch(), rows, reader, enough);
  }

  @Override
  byte[] append(byte[] left, byte[] right) {
    if (left.length == 0 || right.length == 0) {
      return left.length == 0 ? right : left;
    }
    if (abridgement instanceof Abridgement.Head(int bytes) && left.length >= bytes) {
      return left;
    }
    return abridgement.abridge(Utf8.view(joined(left, right)));
  }

  static byte[] joined(byte[] left, byte[] right) {
    if (left.length == 0 || right.length == 0) {
      return left.length == 0 ? right : left;
    }
    Heap.expect(left.length + right.length);
    byte[] both = Arrays.copyOf(left, left.length + right.length);
    System.arraycopy(right, 0, both, left.length, right.length);
    return both;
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
