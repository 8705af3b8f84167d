package io.spinecut.query.operator.text;

import io.spinecut.query.column.Joined;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.query.physical.Arguments;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.Slice;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Characters;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** For each wanted row, the values of its descendants joined. A summary abridges them. */
final class Concatenation extends TextScan<byte[], Texts> {
  private static final byte[] NOTHING = {};

  /** Fewer values than one in so many rows are read sooner one by one than by a pass over all. */
  private static final int SPARSE = 64;

  private final Constant<Abridgement> shortening;
  private final Arguments arguments;

  Concatenation(Source source, Constant<Abridgement> abridgement) {
    this(source, abridgement, Arguments.NONE);
  }

  private Concatenation(Source source, Constant<Abridgement> abridgement, Arguments arguments) {
    super("string value", abridgement, source, NOTHING);
    this.shortening = abridgement;
    this.arguments = arguments;
  }

  /** Summaries are joined where there is no frame. */
  @Override
  public Concatenation boundTo(Arguments query) {
    return shortening.isFixed() ? this : new Concatenation(source, shortening, query);
  }

  private Abridgement abridgement() {
    return shortening.in(arguments);
  }

  @Override
  byte[] summarizeText(Frame frame, long[] rows) {
    long enough = abridgement() instanceof Abridgement.Head(int bytes) ? bytes : Long.MAX_VALUE;
    Joined joined = join(frame, rows, NOTHING, enough);
    return abridgement().abridge(joined.slice(0, frame.scratch().rows(), new Slice()));
  }

  @Override
  Texts nowhere(Scratch scratch) {
    return Texts.constant(scratch, NOTHING);
  }

  /** Blanks that aren't squeezed as they are joined would be scanned for each row above them. */
  @Override
  boolean readsFoldedText(Frame frame) {
    return source.isWhole()
        && !(abridgement() instanceof Abridgement.Squeezed)
        && (source.change().body() == null || areApart(frame));
  }

  @Override
  @Nullable Function<Slice, byte[]> ofJoinedText() {
    return abridgement() instanceof Abridgement.Around around ? around::abridge : null;
  }

  @Override
  Texts onWanted(Frame frame) {
    if (isFolded(frame) && readsFoldedText(frame)) {
      long[] wanted = frame.among(frame.real(), source.wanted());
      return source
          .change()
          .apply(
              new SubtreeValues(
                  frame,
                  wanted,
                  frame.boundary(this).inside().before(),
                  abridgement() instanceof Abridgement.Around));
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

  /** It may stop reading once it has {@code enough} bytes. */
  private Joined join(Frame frame, long[] rows, byte[] inHole, long enough) {
    int hole = frame.shape().hole();
    Texts texts = frame.get(source.values());
    boolean squeezes = abridgement() instanceof Abridgement.Squeezed;
    // A tile seldom has much more than a fragment's worth of text.
    if (!squeezes
        && enough > TileLimits.DEFAULT.fragmentBytes()
        && Bits.count(rows, frame.scratch().rows()) > frame.scratch().rows() / SPARSE
        && texts.joinAtOnce(rows, hole, inHole.length) instanceof Joined all) {
      System.arraycopy(inHole, 0, all.bytes(), all.starts()[Math.max(hole, 0)], inHole.length);
      return all;
    }
    var reader =
        new Texts.Reader() {
          private boolean afterBlank;

          @Override
          public void read(int row, Slice value) {
            if (row == hole) {
              value.set(inHole, 0, inHole.length);
              afterBlank = false;
              return;
            }
            texts.read(row, value);
            // A long run of blanks would be scanned again for each of the rows above it.
            if (squeezes && afterBlank && Utf8.isBlank(value)) {
              value.clear();
            } else if (value.length() > 0) {
              afterBlank = Characters.isSpace(value.bytes()[value.end() - 1]);
            }
          }
        };
    return Joined.oneByOne(frame.scratch(), rows, reader, enough);
  }

  @Override
  byte[] append(byte[] left, byte[] right) {
    if (left.length == 0 || right.length == 0) {
      return left.length == 0 ? right : left;
    }
    if (abridgement() instanceof Abridgement.Head(int bytes) && left.length >= bytes) {
      return left;
    }
    return abridgement().abridge(Utf8.view(joined(left, right)));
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
