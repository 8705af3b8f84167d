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

  /** The fragments of huge values have no filter. Each search would unpack them, as a join does. */
  private static final int HUGE_BYTES = 16 << 10;

  private final Frame frame;
  private final long[] wanted;
  private final byte[] inHole;
  private final boolean isForSearch;
  private @Nullable Texts all;

  /**
   * @param isForSearch whether a string passes the tests that are made if a part of it does
   */
  SubtreeValues(Frame frame, long[] wanted, byte[] inHole, boolean isForSearch) {
    super(frame.scratch());
    this.isForSearch = isForSearch;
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
      if (!scratch.isEmpty(rows)) {
        retainAbove(traces, test, rows);
      }
    } else {
      super.retain(test, rows);
    }
  }

  private void retainAbove(WordTraces traces, Predicate<Slice> test, long[] tops) {
    Tile tile = frame.tile();
    Shape shape = frame.shape();
    long[] covered = scratch.and(scratch.or(tops, shape.seeing(Axis.ANCESTOR, tops)), frame.real());
    long[] found = scratch.emptyMask();
    long[] passed = scratch.emptyMask();
    for (int field = -1; field < tile.fields(); field++) {
      if ((field < 0 ? tile : tile.field(field)).value(StringValues.TEXT_HOLDERS)
          instanceof ValueColumn column) {
        if (field < 0 && column.mayBeLongerThan(HUGE_BYTES)) {
          long[] present = scratch.mask();
          column.present(present);
          Bits.or(scratch.and(present, covered), found, scratch.rows());
          continue;
        }
        long[] own = traces.find(scratch, column, covered);
        Bits.or(own, found, scratch.rows());
        if (isForSearch && !scratch.isEmpty(own)) {
          column.retain(test, own);
          Bits.or(own, passed, scratch.rows());
        }
      }
    }
    long[] sure = scratch.and(tops, atOrAbove(passed));
    long[] suspects =
        scratch.or(atOrAbove(found), shape.seeingBeyond(Axis.DESCENDANT, false, inHole.length > 0));
    Bits.and(scratch.andNot(suspects, sure), tops, scratch.rows());
    join(scratch.copy(tops)).retain(test, tops);
    Bits.or(sure, tops, scratch.rows());
  }

  private long[] atOrAbove(long[] rows) {
    return scratch.or(rows, frame.shape().seeing(Axis.DESCENDANT, rows));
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
