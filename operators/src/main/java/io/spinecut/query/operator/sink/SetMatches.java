package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Cells;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.operator.item.OwnedRows;
import io.spinecut.query.operator.item.ScannedCells;
import io.spinecut.query.operator.order.ItemSet;
import io.spinecut.query.operator.order.ValueSet;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.bits.Bits;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a row's own values meet others of its own, or those that it sees on an axis, by
 * numbering the tile's values, and makes no set. Which rows it settles depends on the cut, so the
 * caller must ask the others' sets. It settles none whose sets may be past their limits.
 */
public final class SetMatches {
  @SuppressWarnings("ArrayRecordComponent")
  private record Verdicts(long[] settled, long[] meeting) {}

  private final Operator<Verdicts> verdicts;

  public SetMatches(Operator<Cells<ValueSet>> seen, Operator<Cells<ValueSet>> own) {
    verdicts =
        Operator.local(
            "meet within the tile",
            List.of(),
            List.of(seen, own),
            Support.within(0, 1),
            frame ->
                judge(frame, seen, own) instanceof Verdicts known
                    ? known
                    : new Verdicts(frame.scratch().none(), frame.scratch().none()));
  }

  public Operator<long[]> settled() {
    return rows("settled", Verdicts::settled);
  }

  public Operator<long[]> meeting() {
    return rows("met", Verdicts::meeting);
  }

  private Operator<long[]> rows(String name, Function<Verdicts, long[]> part) {
    return Operator.local(
        name,
        List.of("sets"),
        List.of(verdicts),
        Support.within(0),
        frame -> part.apply(frame.get(verdicts)));
  }

  private static @Nullable Verdicts judge(
      Frame frame, Operator<Cells<ValueSet>> seenSets, Operator<Cells<ValueSet>> ownSets) {
    Scratch scratch = frame.scratch();
    Cells<ValueSet> own = frame.get(ownSets);
    if (scratch.isEmpty(own.valid())) {
      return null;
    }
    Cells<ValueSet> seen = frame.get(seenSets);
    long[] rows = scratch.and(scratch.and(own.valid(), seen.valid()), frame.real());
    OwnedRows askers = OwnedRows.of(scratch, own.on(rows));
    if (scratch.isEmpty(rows) || !scratch.isWithin(rows, askers.owners())) {
      return null;
    }
    OwnedRows others = OwnedRows.of(scratch, seen.on(rows));
    if (scratch.isWithin(rows, others.owners())) {
      Sweep sweep = new Sweep(scratch, askers, others);
      sweep.rowByRow();
      return sweep.fits(ItemSet.MAX_ITEMS, ItemSet.MAX_CHARACTERS)
          ? new Verdicts(rows, sweep.met)
          : null;
    }
    return seen.values() instanceof ScannedCells<ValueSet> scan
            && scan.shape().scratch().equals(scratch)
        ? onAxis(scan, own.on(rows), askers)
        : null;
  }

  private static @Nullable Verdicts onAxis(
      ScannedCells<ValueSet> scan, Cells<ValueSet> own, OwnedRows askers) {
    Scratch scratch = scan.shape().scratch();
    long[] rows = own.valid();
    int items = ItemSet.MAX_ITEMS - size(scan.outside()) - size(scan.inside());
    if (items <= 0 || List.of(Axis.CHILD, Axis.BEFORE, Axis.AFTER).contains(scan.axis())) {
      return null;
    }
    OwnedRows holders = OwnedRows.of(scratch, scan.given());
    if (!scratch.isWithin(scan.given().valid(), holders.owners())) {
      return null;
    }
    Sweep sweep = new Sweep(scratch, askers, holders);
    sweep.along(scan.shape(), scan.axis());
    if (!sweep.fits(
        items, ItemSet.MAX_CHARACTERS - characters(scan.outside()) - characters(scan.inside()))) {
      return null;
    }
    for (boolean outside : List.of(true, false)) {
      if ((outside ? scan.outside() : scan.inside()) instanceof ValueSet beyond) {
        long[] open = scratch.andNot(rows, sweep.met);
        Bits.and(scan.shape().seeingBeyond(scan.axis(), outside, !outside), open, scratch.rows());
        scratch.retain(open, row -> own.values().apply(row).meets(beyond));
        Bits.or(open, sweep.met, scratch.rows());
      }
    }
    return new Verdicts(rows, sweep.met);
  }

  private static int size(@Nullable ValueSet set) {
    return set == null ? 0 : set.tooLarge() ? ItemSet.MAX_ITEMS + 1 : set.size();
  }

  private static int characters(@Nullable ValueSet set) {
    return set == null ? 0 : set.mostCharacters();
  }

  /** One pass over the rows, with a mark for each value. */
  private static final class Sweep {
    final long[] met;
    private final Scratch scratch;
    private final NumberedMembers sought;
    private final NumberedMembers held;
    private final int[] marks;

    /** No row that seeks has or sees more members. */
    private int most;

    Sweep(Scratch scratch, OwnedRows askers, OwnedRows holders) {
      this.scratch = scratch;
      GroupTable table = new GroupTable(1, new int[0]);
      held = new NumberedMembers(scratch, holders.found(), table);
      sought = new NumberedMembers(scratch, askers.found(), table);
      marks = new int[table.size()];
      met = scratch.emptyMask();
    }

    /** Whether no set is past so many values and characters. */
    boolean fits(int items, int characters) {
      int size = Math.max(1, Math.min(most, marks.length));
      return size <= items
          && characters >= 0
          && held.areShort(characters / size)
          && sought.areShort(characters / size);
    }

    /** A mark is one more than the last row that has the value. */
    void rowByRow() {
      for (int row = 0; row < scratch.rows(); row++) {
        ask(row, row + 1, give(row, row + 1));
      }
    }

    void along(Shape shape, Axis axis) {
      switch (axis) {
        case ANCESTOR -> downward(shape.ends(), shape.depths());
        case DESCENDANT -> upward(shape.ends());
        default -> byFamilies(shape.ends(), shape.depths(), axis);
      }
    }

    /** A mark is where the last subtree ends whose root has the value. */
    private void downward(int[] ends, char[] depths) {
      int[] above = scratch.ints();
      above[0] = 0;
      for (int row = 0; row < scratch.rows(); row++) {
        ask(row, row + 1, above[depths[row]]);
        above[depths[row] + 1] = above[depths[row]] + give(row, ends[row]);
      }
    }

    /** A mark is how far from the tile's end the next row is that has the value. */
    private void upward(int[] ends) {
      int rows = scratch.rows();
      int[] later = scratch.ints();
      later[rows] = 0;
      for (int row = rows - 1; row >= 0; row--) {
        ask(row, rows - ends[row] + 1, later[row + 1] - later[ends[row]]);
        later[row] = later[row + 1] + give(row, rows - row);
      }
    }

    /** A mark is one more than the first of the latest siblings that see the value. */
    private void byFamilies(int[] ends, char[] depths, Axis axis) {
      int rows = scratch.rows();
      int[] siblings = scratch.ints();
      for (int first = 0; first < rows; first++) {
        if (first > 0 && depths[first] <= depths[first - 1]) {
          continue;
        }
        int count = 0;
        for (int row = first; row < rows && depths[row] == depths[first]; row = ends[row]) {
          siblings[count++] = row;
        }
        int seen = axis == Axis.PARENT && first > 0 ? give(first - 1, first + 1) : 0;
        for (int at = 0; at < count; at++) {
          int row = siblings[axis == Axis.FOLLOWING_SIBLING ? count - 1 - at : at];
          ask(row, first + 1, seen);
          seen += axis == Axis.PARENT ? 0 : give(row, first + 1);
        }
      }
    }

    /** Raises the marks of a row's values, and returns how many it has. */
    private int give(int row, int mark) {
      for (int at = held.last[row]; at >= 0; at = held.earlier[at]) {
        marks[held.values[at]] = Math.max(marks[held.values[at]], mark);
      }
      return held.counts[row];
    }

    private void ask(int row, int leastMark, int seen) {
      for (int at = sought.last[row]; at >= 0; at = sought.earlier[at]) {
        met[row >>> 6] |= marks[sought.values[at]] >= leastMark ? 1L << row : 0;
        most = Math.max(most, Math.max(seen, sought.counts[row]));
      }
    }
  }
}
