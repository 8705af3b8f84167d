package io.spinecut.query.operator.text;

import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.scan.Scans;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Recording;
import io.spinecut.tree.Slice;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * For each wanted row of the expanded view, its subtree as XML or JSON, and "" on other rows. A
 * summary is a {@link Recording} of each side of the hole, or one byte once that is too long.
 */
public final class Serialization extends TextScan<byte[], Texts> {
  private static final LabelTest ROWS =
      LabelTest.of(EnumSet.complementOf(EnumSet.of(NodeKind.HOLE)).toArray(NodeKind[]::new));
  private static final byte[] NOTHING = {};

  /** No text and no recording starts with this byte. */
  private static final byte[] TOO_LONG = {(byte) 0xFF};

  private final int mostBytes;
  private final int mostRecorded;

  /** No wanted row lies below another, and each is an element or the document node. */
  public Serialization(Operator<long[]> wanted, int mostBytes) {
    super(
        "serialization",
        mostBytes,
        new Source(
            Nodes.labelled(ROWS),
            Strings.EMPTY,
            StringValues.Change.NONE,
            wanted,
            Scans.any(Axis.ANCESTOR, wanted),
            /* isWhole= */ false),
        NOTHING);
    this.mostBytes = mostBytes;
    this.mostRecorded = Recording.GROWTH * mostBytes;
  }

  /** Whether a row's value only says that its text has too many bytes. */
  public static boolean isTooLong(Slice text) {
    return text.length() == 1 && text.bytes()[text.start()] == TOO_LONG[0];
  }

  @Override
  byte[] summarizeText(Frame frame, long[] rows) {
    int hole = frame.shape().hole();
    return new Rows(frame).recording(0, hole < 0 ? frame.shape().rows() : hole, 0, NOTHING);
  }

  @Override
  byte[] summarizeAfterHole(Frame frame, long[] rows) {
    return new Rows(frame).recording(frame.shape().hole(), frame.shape().rows(), 0, NOTHING);
  }

  @Override
  Texts nowhere(Scratch scratch) {
    return Texts.constant(scratch, NOTHING);
  }

  @Override
  Texts onWanted(Frame frame) {
    long[] wanted = frame.get(source.wanted());
    if (frame.scratch().isEmpty(wanted)) {
      return nowhere(frame.scratch());
    }
    Rows rows = new Rows(frame);
    int[] ends = frame.shape().ends();
    byte[] inHole = frame.boundary(this).inside().before();
    var player = Recording.Player.create();
    return Texts.of(
        frame.scratch(),
        (row, into) -> {
          byte[] text =
              Bits.get(wanted, row)
                  ? play(player, rows.recording(row, ends[row], rows.depths[row], inHole))
                  : NOTHING;
          into.set(text, 0, text.length);
        },
        false);
  }

  private byte[] play(Recording.Player player, byte[] recording) {
    byte[] text = Arrays.equals(recording, TOO_LONG) ? TOO_LONG : player.play(recording);
    return text.length > mostBytes ? TOO_LONG : text;
  }

  /** A tile's nodes. */
  private final class Rows {
    private final char[] depths;
    private final int[] codes;
    private final List<Label> labels;
    private final @Nullable ValueColumn values;
    private final long[] valued;
    private final Slice value = new Slice();

    Rows(Frame frame) {
      depths = frame.shape().depths();
      codes = frame.scratch().ints();
      labels = frame.tile().labels(codes);
      values = frame.tile().value(ROWS);
      valued = frame.scratch().mask();
      if (values != null) {
        values.present(valued);
      }
    }

    /** Some rows, each with the closes that follow it, of nodes that are at least so deep. */
    byte[] recording(int from, int to, int depth, byte[] inHole) {
      Recording recording = new Recording();
      for (int row = from; row < to && recording.size() <= mostRecorded; row++) {
        Label label = labels.get(codes[row]);
        int open = depths[row];
        if (label.kind().isNode()) {
          recording.open(label);
          open++;
        }
        if (label.kind() == NodeKind.HOLE) {
          if (Arrays.equals(inHole, TOO_LONG)) {
            return TOO_LONG;
          }
          recording.add(Utf8.view(inHole));
        } else if (values != null && Bits.get(valued, row)) {
          values.read(row, value);
          recording.add(value);
        }
        for (; open > Math.max(depths[row + 1], depth); open--) {
          recording.close();
        }
      }
      Heap.expect(recording.size());
      return recording.size() > mostRecorded ? TOO_LONG : recording.toBytes();
    }
  }

  @Override
  byte[] append(byte[] left, byte[] right) {
    boolean tooLong =
        Arrays.equals(left, TOO_LONG)
            || Arrays.equals(right, TOO_LONG)
            || left.length + right.length > mostRecorded;
    return tooLong ? TOO_LONG : Concatenation.joined(left, right);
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
