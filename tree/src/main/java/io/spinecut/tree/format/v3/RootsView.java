package io.spinecut.tree.format.v3;

import io.spinecut.tree.LabelTest;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Tile;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Scratch;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@linkplain Tile#onlyRoots roots} of a stored tile, or their fields in one of its lanes. */
final class RootsView extends FlatView {
  private final StoredTile stored;

  private final Roots roots;
  private final Scratch.Pool temporary;

  RootsView(StoredTile stored, Tile whole) {
    super(whole);
    this.stored = stored;
    roots = stored.sections.roots();
    temporary = stored.sections.scratch.temporary;
  }

  @Override
  public int rows() {
    return roots.count;
  }

  @Override
  public void select(LabelTest test, long[] into) {
    if (whole instanceof Lane lane) {
      lane.select(test, roots::of, rows(), into);
    } else {
      narrow(mask -> whole.select(test, mask), into);
    }
  }

  @Override
  public boolean mayHave(LabelTest test) {
    return whole.mayHave(test);
  }

  @Override
  public boolean mayHaveParents(LabelTest test) {
    return whole.mayHaveParents(test);
  }

  @Override
  public Labels labels(int[] into) {
    int[] storedRows = roots.rows();
    int mark = temporary.mark();
    int[] codes = temporary.ints(whole.rows());
    Labels labels = whole.labels(codes);
    for (int row = 0; row < rows(); row++) {
      into[row] = codes[storedRows[row]];
    }
    temporary.release(mark);
    return labels;
  }

  @Override
  public @Nullable ValueColumn attribute(String name) {
    return narrow(whole.attribute(name));
  }

  @Override
  public @Nullable ValueColumn attribute(LabelTest named) {
    return narrow(whole.attribute(named));
  }

  @Override
  public @Nullable ValueColumn value(LabelTest test) {
    return narrow(whole.value(test));
  }

  @Override
  public void ranks(long[] into) {
    int[] storedRows = roots.rows();
    int mark = temporary.mark();
    long[] ranks = temporary.longs(whole.rows());
    whole.ranks(ranks);
    for (int row = 0; row < rows(); row++) {
      into[row] = ranks[storedRows[row]];
    }
    temporary.release(mark);
  }

  @Override
  public long rank(int row) {
    return whole.rank(roots.rows()[row]);
  }

  @Override
  public void forEachAttribute(int row, BiConsumer<String, Slice> visitor) {
    whole.forEachAttribute(roots.rows()[row], visitor);
  }

  @Override
  public int fields() {
    return whole.fields();
  }

  @Override
  public int findField(LabelTest named) {
    return whole.findField(named);
  }

  @Override
  public Tile field(int index) {
    return new RootsView(stored, whole.field(index));
  }

  @Override
  public boolean isInDocumentOrder() {
    return whole.isInDocumentOrder();
  }

  @Override
  public boolean hasFoldedText() {
    return whole.hasFoldedText();
  }

  @Override
  public void holders(long[] into) {
    narrow(
        mask -> {
          whole.holders(mask);
          if (whole == stored) {
            addRootsWithRows(mask);
          }
        },
        into);
  }

  /** A root has child rows if the next row is no root. */
  private void addRootsWithRows(long[] mask) {
    int[] storedRows = roots.rows();
    for (int row = 0; row < rows(); row++) {
      if (storedRows[row] + 1 < (row + 1 < rows() ? storedRows[row + 1] : whole.rows())) {
        Bits.set(mask, storedRows[row]);
      }
    }
  }

  private void narrow(Consumer<long[]> writer, long[] into) {
    int mark = temporary.mark();
    long[] mask = temporary.mask(whole.rows());
    writer.accept(mask);
    roots.extract(mask, into);
    temporary.release(mark);
  }

  private @Nullable ValueColumn narrow(@Nullable ValueColumn column) {
    if (column instanceof StoredColumn one && one.isOnRoots()) {
      return one.onRoots();
    }
    if (column == null) {
      return null;
    }
    List<GatheredColumn.Part> parts =
        column instanceof GatheredColumn gathered
            ? gathered.parts()
            : List.of(((StoredColumn) column).asPart());
    return new GatheredColumn(
        rows(), parts.stream().map(roots::keep).toList(), stored.sections.scratch);
  }
}
