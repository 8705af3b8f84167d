package io.spinecut.tree.format.v3;

import io.spinecut.tree.LabelTest;
import io.spinecut.tree.Slice;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.format.v3.TileHeader.Count;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A view of a stored tile with a row for every folded node. */
final class UnfoldedTile extends TileView {
  UnfoldedTile(StoredTile stored) {
    super(stored, stored.header.get(Count.UNFOLDED_ROWS), stored.header.get(Count.UNFOLDED_HOLE));
  }

  @Override
  Placement place() {
    int[] sizes = scratch.kept.ints(stored.rows());
    Arrays.fill(sizes, 0, stored.rows(), 1);
    return new Placement(stored, sizes, /* withTexts= */ false);
  }

  @Override
  void openRows(int[] storedOpens, long[] into) {
    int[] places = placement().ofRow;
    for (int row = 0, count = stored.rows(); row < count; row++) {
      Bits.set(into, storedOpens[row] + 2 * (places[row] - row));
    }
  }

  @Override
  int ownSize(int storedRow) {
    return 1;
  }

  @Override
  void markValues(long[] owners, long[] columns, long[] into) {
    Bits.deposit(owners, storedRows().mask, rows, into);
  }

  @Override
  boolean readAttribute(int storedRow, int row, Slice into) {
    return false;
  }

  @Override
  public boolean mayHaveParents(LabelTest test) {
    return stored.mayHaveParents(test);
  }

  @Override
  public @Nullable ValueColumn value(LabelTest test) {
    List<GatheredColumn.Part> parts =
        foldedParts(lane -> stored.field(lane).mayHave(test), test.matches(TileLabels.TEXT));
    for (long wanted = stored.valueColumns(test); wanted != 0; wanted &= wanted - 1) {
      parts.add(onOwnRows(stored.column(Long.numberOfTrailingZeros(wanted)).asPart()));
    }
    return gathered(parts);
  }

  @Override
  public void ranks(long[] into) {
    Placement places = placement();
    Placement ranks = stored.ranks().all();
    for (int row = 0, count = stored.rows(); row < count; row++) {
      into[places.ofRow[row]] = ranks.ofRow[row];
    }
    FoldedRuns runs = stored.runs();
    for (int gap = 0; gap < runs.gaps; gap++) {
      int run = runs.runOf()[gap];
      int place = places.ofGap[gap];
      for (int i = runs.starts[run], rank = ranks.ofGap[gap]; i < runs.starts[run + 1]; i++) {
        into[place++] = rank;
        rank += runs.nodesIn(runs.members[i]);
      }
    }
  }

  @Override
  public long rank(int row) {
    Placement places = placement();
    int found = Arrays.binarySearch(places.ofRow, 0, stored.rows(), row);
    if (found >= 0) {
      return stored.rank(found);
    }
    FoldedRuns runs = stored.runs();
    int gap = Arrays.binarySearch(places.ofGap, 0, runs.gaps, row);
    gap = gap >= 0 ? gap : ~gap - 1;
    long rank = stored.ranks().before(~found, gap);
    int first = runs.starts[runs.runOf()[gap]];
    for (int i = first; i < first + row - places.ofGap[gap]; i++) {
      rank += runs.nodesIn(runs.members[i]);
    }
    return rank;
  }
}
