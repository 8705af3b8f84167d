package io.spinecut.tree.format.v3;

import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.Tile;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Scratch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The folded fields of one name, on the rows of their parents. It has a label for each type and
 * column.
 */
final class Lane implements Tile {
  private final StoredTile tile;
  private final LabelPage labels;
  private final int number;
  private final int firstLabel;
  private final int endLabel;

  Lane(StoredTile tile, int number) {
    this.tile = tile;
    this.number = number;
    labels = tile.labels.frequent;
    firstLabel = tile.header.firstLabel(number);
    endLabel = tile.header.firstLabel(number + 1);
  }

  @Override
  public int rows() {
    return tile.rows();
  }

  @Override
  public int hole() {
    return tile.hole();
  }

  @Override
  public boolean isInDocumentOrder() {
    return tile.header.isInDocumentOrder(number);
  }

  @Override
  public boolean isOnRoots() {
    return tile.sections.roots().cover(tile.header.laneSet(number));
  }

  @Override
  public boolean mayHave(LabelTest test) {
    return labels.next(test, firstLabel, endLabel) >= 0;
  }

  @Override
  public boolean mayHaveParents(LabelTest test) {
    return false;
  }

  @Override
  public void select(LabelTest test, long[] into) {
    select(test, tile.sections::set, rows(), into);
  }

  /** The same in a view of so many rows, given the mask that each set has there. */
  void select(LabelTest test, IntFunction<long[]> sets, int rows, long[] into) {
    int failing = firstLabel;
    while (labels.next(test, failing, endLabel) == failing) {
      failing++;
    }
    if (failing == endLabel) {
      Bits.copy(sets.apply(tile.header.laneSet(number)), into, rows);
      return;
    }
    Bits.clearAll(into, rows);
    for (int code = labels.next(test, firstLabel, endLabel);
        code >= 0;
        code = labels.next(test, code + 1, endLabel)) {
      Bits.or(sets.apply(tile.header.fieldSet(code)), into, rows);
    }
  }

  @Override
  public Labels labels(int[] into) {
    Arrays.fill(into, 0, rows(), firstLabel);
    for (int code = firstLabel + 1; code < endLabel; code++) {
      long[] mask = rowsWith(code);
      for (int row = Bits.next(mask, 0, rows()); row >= 0; row = Bits.next(mask, row + 1, rows())) {
        into[row] = code;
      }
    }
    return tile.labels;
  }

  @Override
  public void forEachLabel(LabelTest test, Consumer<Label> visitor) {
    for (int code = firstLabel; code < endLabel; code++) {
      if (test.matches(labels.label(code))) {
        visitor.accept(labels.label(code));
      }
    }
  }

  @Override
  public void forEachNamespace(BiConsumer<String, String> visitor) {}

  @Override
  public @Nullable ValueColumn attribute(String name) {
    return null;
  }

  @Override
  public @Nullable ValueColumn value(LabelTest test) {
    List<GatheredColumn.Part> parts = new ArrayList<>(1);
    for (int code = labels.next(test, firstLabel, endLabel);
        code >= 0;
        code = labels.next(test, code + 1, endLabel)) {
      int column = tile.header.fieldColumn(number, code);
      if (column >= 0 && (parts.isEmpty() || !parts.contains(tile.column(column).asPart()))) {
        parts.add(tile.column(column).asPart());
      }
    }
    return GatheredColumn.of(rows(), parts, tile.sections.scratch);
  }

  @Override
  public void ranks(long[] into) {
    int count = tile.sections.members(tile.header.laneSet(number));
    Scratch.Pool temporary = tile.sections.scratch.temporary;
    int mark = temporary.mark();
    int[] ranks = temporary.ints(count);
    int[] owners = temporary.ints(count);
    int first = memberOf(firstLabel);
    int end = memberOf(endLabel);
    if (isInDocumentOrder()) {
      var _ = Bits.list(tile.sections.set(tile.header.laneSet(number)), rows(), owners);
    }
    tile.ranks()
        .all()
        .listOne(
            member -> member >= first && member < end,
            /* ofValues= */ false,
            ranks,
            isInDocumentOrder() ? null : owners);
    Arrays.fill(into, 0, rows(), 0);
    for (int i = 0; i < count; i++) {
      into[owners[i]] = ranks[i];
    }
    temporary.release(mark);
  }

  @Override
  public long rank(int row) {
    return tile.ranks().ofField(row, memberOf(firstLabel), memberOf(endLabel));
  }

  @Override
  public int fieldsBeforeHole() {
    return tile.ranks().fieldsBefore(hole(), memberOf(firstLabel), memberOf(endLabel));
  }

  @Override
  public long bytesRead() {
    return tile.sections.bytesRead;
  }

  @Override
  public void parentheses(long[] into) {
    throw hasNoShape();
  }

  @Override
  public void roots(long[] into) {
    throw hasNoShape();
  }

  @Override
  public Tile unfolded() {
    throw hasNoShape();
  }

  @Override
  public Tile expanded() {
    throw hasNoShape();
  }

  boolean hasSeveralColumns() {
    for (int code = firstLabel + 1; code < endLabel; code++) {
      if (tile.header.fieldColumn(number, code) != tile.header.fieldColumn(number, firstLabel)) {
        return true;
      }
    }
    return false;
  }

  private long[] rowsWith(int code) {
    return tile.sections.set(tile.header.fieldSet(code));
  }

  private int memberOf(int code) {
    return 2 * (code - tile.labels.firstField);
  }

  private static UnsupportedOperationException hasNoShape() {
    return new UnsupportedOperationException("a lane has no shape of its own");
  }
}
