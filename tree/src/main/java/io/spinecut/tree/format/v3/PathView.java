package io.spinecut.tree.format.v3;

import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.format.v3.GatheredColumn.Moved;
import io.spinecut.tree.format.v3.GatheredColumn.Part;
import io.spinecut.tree.format.v3.PathTable.Field;
import io.spinecut.tree.format.v3.PathTable.Share;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The {@linkplain TilePaths#nodes nodes of one path}. Only their ranks take the tile's shape. */
final class PathView extends FlatView {
  private final StoredPaths paths;
  private final PathTable table;
  private final Scratch scratch;
  private final int path;
  private final int rows;
  private long @Nullable [] real;
  private long @Nullable [] ranks;
  private @Nullable ValueColumn values;
  private @Nullable Boolean hasAttributes;

  PathView(StoredPaths paths, int path) {
    super(paths.tile);
    this.paths = paths;
    this.path = path;
    table = paths.table;
    scratch = paths.tile.sections.scratch;
    rows = table.get(path, Field.ROWS);
  }

  @Override
  public int rows() {
    return rows;
  }

  @Override
  public void select(LabelTest test, long[] into) {
    int passing = passing(test);
    if (Integer.bitCount(passing) == table.tags(path)) {
      Bits.copy(real(), into, rows);
      return;
    }
    Bits.clearAll(into, rows);
    for (; passing != 0; passing &= passing - 1) {
      Bits.or(withTag(Integer.numberOfTrailingZeros(passing)), into, rows);
    }
  }

  @Override
  public boolean mayHave(LabelTest test) {
    return passing(test) != 0;
  }

  @Override
  public boolean mayHaveParents(LabelTest test) {
    return table.members(table.get(path, Field.PARENTS)) > 0
        && mayHave(test)
        && whole.mayHaveParents(test);
  }

  @Override
  public void holders(long[] into) {
    Bits.copy(table.set(table.get(path, Field.PARENTS), rows), into, rows);
  }

  @Override
  public Labels labels(int[] into) {
    Arrays.fill(into, 0, rows, 0);
    for (int nth = 1; nth < table.tags(path); nth++) {
      long[] mask = withTag(nth);
      for (int row = Bits.next(mask, 0, rows); row >= 0; row = Bits.next(mask, row + 1, rows)) {
        into[row] = nth;
      }
    }
    return new ByTag();
  }

  private final class ByTag extends AbstractList<Label> implements Labels {
    @Override
    public int size() {
      return table.tags(path);
    }

    @Override
    public Label get(int code) {
      return paths.label(path, code);
    }

    @Override
    public void readName(int code, Slice into) {
      paths.readName(path, into);
    }
  }

  @Override
  public @Nullable ValueColumn attribute(String name) {
    return attribute(LabelTest.named(NodeKind.ATTRIBUTE, name));
  }

  @Override
  public @Nullable ValueColumn attribute(LabelTest named) {
    int found = paths.next(named, path + 1);
    while (found >= 0 && paths.parent(found) != path) {
      found = paths.next(named, found + 1);
    }
    return found < 0 ? null : valuesOf(found);
  }

  @Override
  public void forEachAttribute(int row, BiConsumer<String, Slice> visitor) {
    if (hasAttributes == null) {
      hasAttributes = paths.hasAttributes(path);
    }
    int stored =
        hasAttributes ? paths.ranks().storedRow(path, Bits.rank(real(), row), () -> rank(row)) : -1;
    if (stored >= 0) {
      whole.forEachAttribute(stored, visitor);
    }
  }

  @Override
  public @Nullable ValueColumn value(LabelTest test) {
    if (values == null && mayHave(test)) {
      values = valuesOf(path);
    }
    return values;
  }

  @Override
  public void ranks(long[] into) {
    System.arraycopy(ranks(), 0, into, 0, rows);
  }

  @Override
  public long rank(int row) {
    long alone =
        ranks == null && Bits.get(real(), row) ? paths.rankAlone(path, Bits.rank(real(), row)) : -1;
    return alone >= 0 ? alone : ranks()[row];
  }

  /** A row without a node has the rank of the next. */
  private long[] ranks() {
    if (ranks == null) {
      long[] all = scratch.kept.longs(rows + 1);
      long[] having = real();
      int next = paths.ranks().list(path, all);
      all[next] = all[next - 1] + 1;
      for (int row = rows - 1; row >= next; row--) {
        next -= (int) (having[row >>> 6] >>> row) & 1;
        all[row] = all[next];
      }
      ranks = all;
    }
    return ranks;
  }

  /** A bit for each of the path's tags whose label passes. */
  private int passing(LabelTest test) {
    int passing = 0;
    for (int nth = paths.hasName(path, test) ? table.tags(path) - 1 : -1; nth >= 0; nth--) {
      if ((test.tags() >>> table.tag(path, nth) & 1) != 0
          && (test.refinement() == null || test.matches(paths.label(path, nth)))) {
        passing |= 1 << nth;
      }
    }
    return passing;
  }

  private long[] withTag(int nth) {
    return table.set(table.setOfTag(path, nth), rows);
  }

  /** The rows that have a node. */
  private long[] real() {
    if (real == null && paths.repeats(path)) {
      real = scratch.kept.mask(rows);
      Bits.fill(real, rows);
    } else if (real == null) {
      real = table.set(table.get(path, Field.HOLDERS), rows);
    }
    return real;
  }

  /** Those of this path, or of one of its attributes. */
  private @Nullable ValueColumn valuesOf(int owner) {
    List<Part> parts = new ArrayList<>(table.columns(owner));
    for (int nth = 0; nth < table.columns(owner); nth++) {
      StoredColumn column = paths.tile.column(table.get(owner, nth, Share.COLUMN));
      int set = table.get(owner, nth, Share.ROWS);
      int sources = table.get(owner, nth, Share.SOURCES);
      parts.add(
          sources < 0
              ? column.on(rows, () -> table.set(set, rows)).asPart()
              : new Moved(
                  column,
                  table.members(set),
                  moved -> moved.place(list(set, rows), list(sources, whole.rows()))));
    }
    return GatheredColumn.of(rows, parts, scratch);
  }

  private int[] list(int set, int among) {
    int[] listed = scratch.kept.ints(table.members(set));
    var _ = Bits.list(table.set(set, among), among, listed);
    return listed;
  }
}
