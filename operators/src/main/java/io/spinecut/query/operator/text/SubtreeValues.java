package io.spinecut.query.operator.text;

import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.physical.Frame;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Tile;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.WordTest;
import io.spinecut.tree.bits.Bits;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The string values of some elements of a tile that stays folded, and "" on other rows. A search
 * joins only those that have {@link WordTraces} below them.
 */
final class SubtreeValues extends Texts {
  /** A column that most rows lack costs more to search than its values do to join. */
  private static final int MOST_FIELDS = 256;

  private final Frame frame;
  private final long[] wanted;
  private final byte[] inHole;
  private @Nullable Texts all;

  SubtreeValues(Frame frame, long[] wanted, byte[] inHole) {
    super(frame.scratch());
    this.frame = frame;
    this.wanted = wanted;
    this.inHole = inHole;
  }

  @Override
  public void read(int row, Slice into) {
    if (all == null) {
      all = join(wanted);
    }
    all.read(row, into);
  }

  @Override
  public void retain(Predicate<Slice> test, long[] rows) {
    if (all == null
        && frame.tile().fields() <= MOST_FIELDS
        && WordTraces.of(WordTest.wordsOf(test)) instanceof WordTraces traces) {
      Bits.and(wanted, rows, scratch.rows());
      Bits.and(above(traces, rows), rows, scratch.rows());
      join(scratch.copy(rows)).retain(test, rows);
    } else {
      super.retain(test, rows);
    }
  }

  /** At least those of some rows that have a trace below them, or the hole. */
  private long[] above(WordTraces traces, long[] tops) {
    if (scratch.isEmpty(tops)) {
      return tops;
    }
    Tile tile = frame.tile();
    Shape shape = frame.shape();
    long[] covered = scratch.and(scratch.or(tops, shape.seeing(Axis.ANCESTOR, tops)), frame.real());
    long[] found = scratch.emptyMask();
    for (int field = -1; field < tile.fields(); field++) {
      if ((field < 0 ? tile : tile.field(field)).value(StringValues.TEXT_HOLDERS)
          instanceof ValueColumn column) {
        traces.mark(scratch, column, covered, found);
      }
    }
    return scratch.or(
        scratch.or(found, shape.seeing(Axis.DESCENDANT, found)),
        shape.seeingBeyond(Axis.DESCENDANT, false, inHole.length > 0));
  }

  private Texts join(long[] rows) {
    int[] starts = scratch.ints();
    int[] ends = scratch.ints();
    byte[] text =
        scratch.isEmpty(rows) ? inHole : frame.tile().joinText(rows, inHole, starts, ends);
    return Texts.of(
        scratch,
        (row, into) -> {
          boolean isJoined = Bits.get(rows, row);
          into.set(text, isJoined ? starts[row] : 0, isJoined ? ends[row] : 0);
        },
        false);
  }
}
