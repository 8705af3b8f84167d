package io.spinecut.query.operator.text;

import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.physical.Frame;
import io.spinecut.tree.Slice;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.Tile;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.WordTest;
import io.spinecut.tree.bits.Bits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The string values of some elements of a tile that stays folded, and "" on other rows. A search
 * joins only those that have {@link WordTraces} below them.
 */
final class SubtreeValues extends Texts {
  /** A column that most rows lack costs more to search than its values do to join. */
  private static final int MOST_FIELDS = 256;

  /** Huge values without an index have no filter. Each search would unpack them, as a join does. */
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
        && test instanceof WordTest sought
        && WordTraces.of(sought) instanceof WordTraces traces) {
      Bits.and(wanted, rows, scratch.rows());
      if (!scratch.isEmpty(rows)) {
        retainAbove(traces, test, rows);
      }
    } else {
      super.retain(test, rows);
    }
  }

  /** A stored column, and those of its rows that lie at or below the rows in question. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Below(ValueColumn column, long[] rows) {}

  private List<Below> valuesBelow(long[] tops) {
    Tile tile = frame.tile();
    long[] covered =
        scratch.and(scratch.or(tops, frame.shape().seeing(Axis.ANCESTOR, tops)), frame.real());
    List<Below> below = new ArrayList<>();
    long[] rows = scratch.mask();
    for (int field = -1; field < tile.fields(); field++) {
      if ((field < 0 ? tile : tile.field(field)).value(StringValues.TEXT_HOLDERS)
          instanceof ValueColumn whole) {
        List<ValueColumn> parts = whole.storedParts();
        for (ValueColumn column : parts.isEmpty() ? List.of(whole) : parts) {
          column.present(rows);
          Bits.and(covered, rows, scratch.rows());
          if (!scratch.isEmpty(rows)) {
            below.add(new Below(column, rows));
            rows = scratch.mask();
          }
        }
      }
    }
    return below;
  }

  private void retainAbove(WordTraces traces, Predicate<Slice> test, long[] tops) {
    List<Below> below = valuesBelow(tops);
    if (test instanceof TextRange range
        && range.isOneString()
        && dropLongerThan(range.low().length, below, tops)) {
      below = valuesBelow(tops);
    }
    long[] found = scratch.emptyMask();
    long[] passed = scratch.emptyMask();
    for (Below values : below) {
      ValueColumn column = values.column;
      long[] rows = values.rows;
      if (!column.isIndexed() && column.mayBeLongerThan(HUGE_BYTES)) {
        Bits.or(rows, found, scratch.rows());
        continue;
      }
      long[] own = traces.find(scratch, column, rows);
      Bits.or(own, found, scratch.rows());
      if (isForSearch && !scratch.isEmpty(own)) {
        column.retain(test, own);
        Bits.or(own, passed, scratch.rows());
      }
    }
    long[] sure = scratch.and(tops, atOrAbove(passed));
    long[] suspects =
        scratch.or(
            atOrAbove(found),
            frame.shape().seeingBeyond(Axis.DESCENDANT, false, inHole.length > 0));
    Bits.and(scratch.andNot(suspects, sure), tops, scratch.rows());
    join(scratch.copy(tops)).retain(test, tops);
    Bits.or(sure, tops, scratch.rows());
  }

  /** Clears the rows above prose of more characters than so many, and says whether any were. */
  private boolean dropLongerThan(int bytes, List<Below> below, long[] tops) {
    long[] longer = scratch.emptyMask();
    int[] characters = scratch.ints();
    for (Below values : below) {
      if (values.column.isIndexed()) {
        long[] rows = scratch.copy(values.rows);
        values.column.characters(rows, characters);
        scratch.retain(rows, row -> characters[row] > bytes);
        Bits.or(rows, longer, scratch.rows());
      }
    }
    Bits.andNot(tops, atOrAbove(longer), tops, scratch.rows());
    return !scratch.isEmpty(longer);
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
