package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Members;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Forest;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.operator.item.Holdings;
import io.spinecut.query.operator.item.OwnedRows;
import io.spinecut.query.operator.item.ScannedCells;
import io.spinecut.query.operator.order.ItemSet;
import io.spinecut.query.operator.order.ValueSet;
import io.spinecut.query.operator.scalar.Logic;
import io.spinecut.query.physical.Filter;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.bits.Bits;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a row's own values meet others of its own, or those that it sees on an axis, by
 * numbering the tile's values, and makes no set. Which rows it settles depends on the cut, so the
 * caller must ask the others' sets. It settles none whose sets may be past their limits.
 */
public final class SetMatches {
  /** What is known of the rows that have been asked about. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Verdicts(long[] judged, long[] settled, long[] meeting) {
    void settle(Scratch scratch, long[] rows, long[] met) {
      Bits.or(rows, settled, scratch.rows());
      Bits.or(met, meeting, scratch.rows());
    }
  }

  private final Operator<Cells<ValueSet>> seenSets;
  private final Operator<Cells<ValueSet>> ownSets;
  private final Operator<Verdicts> verdicts;

  public SetMatches(Operator<Cells<ValueSet>> seen, Operator<Cells<ValueSet>> own) {
    seenSets = seen;
    ownSets = own;
    verdicts =
        Operator.local(
            "meet within the tile",
            List.of(),
            List.of(seen, own),
            Support.within(0, 1),
            frame -> {
              Scratch scratch = frame.scratch();
              return new Verdicts(scratch.emptyMask(), scratch.emptyMask(), scratch.emptyMask());
            });
  }

  /** The rows of a mask that aren't settled. It is asked about no others. */
  public Operator<long[]> unlessSettled(Operator<long[]> mask) {
    return Logic.and(Logic.not(rows("settled", Verdicts::settled)), mask);
  }

  public Operator<long[]> meeting() {
    return rows("met", Verdicts::meeting);
  }

  private Operator<long[]> rows(String name, Function<Verdicts, long[]> part) {
    return Filter.of(
            name,
            List.of("sets"),
            List.of(verdicts),
            Support.within(0),
            _ -> false,
            (frame, rows) -> {
              Verdicts known = frame.get(verdicts);
              judge(frame, frame.scratch().andNot(rows, known.judged), known);
              Bits.and(part.apply(known), rows, frame.scratch().rows());
            })
        .costly();
  }

  private void judge(Frame frame, long[] asked, Verdicts into) {
    Scratch scratch = frame.scratch();
    Bits.or(asked, into.judged, scratch.rows());
    Cells<ValueSet> own = frame.get(ownSets);
    long[] having = scratch.and(scratch.and(asked, frame.real()), own.valid());
    if (scratch.isEmpty(having)) {
      return;
    }
    Cells<ValueSet> seen = frame.get(seenSets);
    long[] rows = scratch.and(having, seen.valid());
    if (scratch.isEmpty(rows)) {
      return;
    }
    if (own.members() instanceof Members.Shared) {
      judge(scratch, own, seen.on(rows), into);
    } else {
      judge(scratch, seen, own.on(rows), into);
    }
  }

  private static void judge(
      Scratch scratch, Cells<ValueSet> seen, Cells<ValueSet> own, Verdicts into) {
    OwnedRows askers = OwnedRows.of(scratch, own);
    if (scratch.isEmpty(askers.owners())) {
      return;
    }
    Holdings holdings = Holdings.of(scratch, seen, askers.owners());
    if (!scratch.isEmpty(holdings.rows())) {
      Sweep sweep = new Sweep(scratch, askers, holdings.ofHolders(), holdings.holders());
      sweep.holderByHolder(holdings);
      if (sweep.fits(ItemSet.MAX_ITEMS, ItemSet.MAX_CHARACTERS)) {
        into.settle(scratch, holdings.rows(), sweep.met);
      }
    } else if (seen.values() instanceof ScannedCells<ValueSet> scan
        && scan.shape().scratch().equals(scratch)
        && onAxis(scan, own, askers) instanceof long[] met) {
      into.settle(scratch, askers.owners(), met);
    }
  }

  /** The askers that meet what they see, or null if that can't be told. */
  private static long @Nullable [] onAxis(
      ScannedCells<ValueSet> scan, Cells<ValueSet> own, OwnedRows askers) {
    Shape shape = scan.shape();
    Scratch scratch = shape.scratch();
    long[] rows = askers.owners();
    int items = ItemSet.MAX_ITEMS - size(scan.outside()) - size(scan.inside());
    if (items <= 0
        || List.of(Axis.PARENT, Axis.CHILD, Axis.BEFORE, Axis.AFTER).contains(scan.axis())) {
      return null;
    }
    long[] given = scratch.and(scan.given().valid(), shape.seeing(scan.axis().inverse(), rows));
    OwnedRows holders = OwnedRows.of(scratch, scan.given().on(given));
    if (!scratch.isWithin(given, holders.owners())) {
      return null;
    }
    Sweep sweep = new Sweep(scratch, askers, scratch, holders);
    sweep.along(shape, scan.axis(), rows, given);
    if (!sweep.fits(
        items, ItemSet.MAX_CHARACTERS - characters(scan.outside()) - characters(scan.inside()))) {
      return null;
    }
    for (boolean outside : List.of(true, false)) {
      if ((outside ? scan.outside() : scan.inside()) instanceof ValueSet beyond) {
        long[] open = scratch.andNot(rows, sweep.met);
        Bits.and(shape.seeingBeyond(scan.axis(), outside, !outside), open, scratch.rows());
        scratch.retain(open, row -> own.values().apply(row).meets(beyond));
        Bits.or(open, sweep.met, scratch.rows());
      }
    }
    return sweep.met;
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

    Sweep(Scratch scratch, OwnedRows askers, Scratch ofHolders, OwnedRows holders) {
      this.scratch = scratch;
      GroupTable table = new GroupTable(1, new int[0]);
      held = new NumberedMembers(ofHolders, holders.found(), table);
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

    /** A mark is one more than the last holder that has the value. */
    void holderByHolder(Holdings holdings) {
      Scratch above = holdings.ofHolders();
      int[] lastAsker = above.ints();
      Arrays.fill(lastAsker, 0, above.rows(), -1);
      int[] askers = scratch.ints();
      int[] earlier = scratch.ints();
      for (int at = 0, count = Bits.list(holdings.rows(), scratch.rows(), askers);
          at < count;
          at++) {
        int holder = holdings.holderOf()[askers[at]];
        earlier[at] = lastAsker[holder];
        lastAsker[holder] = at;
      }
      int[] holders = above.ints();
      int count = Bits.list(holdings.holders().owners(), above.rows(), holders);
      for (int next = 0; next < count; next++) {
        int holder = holders[next];
        int seen = give(holder, holder + 1);
        for (int at = lastAsker[holder]; at >= 0; at = earlier[at]) {
          ask(askers[at], holder + 1, seen);
        }
      }
    }

    /** It visits the forest of the rows that matter. Marks are places in that. */
    void along(Shape shape, Axis axis, long[] askers, long[] holders) {
      Selection needed = scratch.exactly(shape.needed(axis, scratch.or(askers, holders)));
      Forest forest = shape.forest(needed);
      int[] rows = scratch.ints();
      var _ = Bits.list(needed.mask(), scratch.rows(), rows);
      switch (axis) {
        case ANCESTOR -> downward(forest, rows);
        case DESCENDANT -> upward(forest, rows);
        default -> byFamilies(forest, rows, axis);
      }
    }

    /** A mark is where the last subtree ends whose root has the value. */
    private void downward(Forest forest, int[] rows) {
      int[] ends = forest.ends();
      char[] depths = forest.depths();
      int[] above = scratch.ints();
      above[0] = 0;
      for (int at = 0; at < forest.rows(); at++) {
        ask(rows[at], at + 1, above[depths[at]]);
        above[depths[at] + 1] = above[depths[at]] + give(rows[at], ends[at]);
      }
    }

    /** A mark is how far from the end the next row is that has the value. */
    private void upward(Forest forest, int[] rows) {
      int[] ends = forest.ends();
      int count = forest.rows();
      int[] later = scratch.ints();
      later[count] = 0;
      for (int at = count - 1; at >= 0; at--) {
        ask(rows[at], count - ends[at] + 1, later[at + 1] - later[ends[at]]);
        later[at] = later[at + 1] + give(rows[at], count - at);
      }
    }

    /** A mark is one more than the first of the latest siblings that see the value. */
    private void byFamilies(Forest forest, int[] rows, Axis axis) {
      int[] ends = forest.ends();
      char[] depths = forest.depths();
      int[] siblings = scratch.ints();
      for (int first = 0; first < forest.rows(); first++) {
        if (first > 0 && depths[first] <= depths[first - 1]) {
          continue;
        }
        int count = 0;
        for (int at = first; at < forest.rows() && depths[at] == depths[first]; at = ends[at]) {
          siblings[count++] = rows[at];
        }
        for (int at = 0, seen = 0; at < count; at++) {
          int row = siblings[axis == Axis.FOLLOWING_SIBLING ? count - 1 - at : at];
          ask(row, first + 1, seen);
          seen += give(row, first + 1);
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
