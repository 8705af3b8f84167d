package io.spinecut.tree.format.v3;

import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Tile;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Scratch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A view of a stored tile with a row for every node. */
final class ExpandedTile implements Tile {
  private final StoredTile stored;
  private final Scratch scratch;
  private final TileLabels labels;
  private final TileAttributes attributes;
  private final long[] textOwners;
  private final int rows;
  private final int[] codes;
  private final long[] parentheses;

  /** Where each stored row, the row that holds its own value, and each attribute have gone. */
  private final int[] rowPlaces;

  private final int[] valuePlaces;
  private final int[] attributePlaces;
  private final GatheredColumn.@Nullable Part[] parts;

  ExpandedTile(StoredTile stored) {
    this.stored = stored;
    scratch = stored.sections.scratch;
    labels = stored.labelList();
    attributes = stored.attributes();
    textOwners = stored.textOwners(scratch.kept);
    rows = stored.rows() + attributes.count + Bits.count(textOwners, stored.rows());
    codes = scratch.kept.ints(rows);
    parentheses = scratch.kept.mask(2 * rows);
    rowPlaces = scratch.kept.ints(stored.rows());
    valuePlaces = scratch.kept.ints(stored.rows());
    attributePlaces = scratch.kept.ints(attributes.count);
    parts = new GatheredColumn.Part[stored.header.columns()];
    layOut();
  }

  @Override
  public int rows() {
    return rows;
  }

  @Override
  public int hole() {
    return stored.hole() < 0 ? -1 : rowPlaces[stored.hole()];
  }

  @Override
  public void parentheses(long[] into) {
    Bits.copy(parentheses, into, 2 * rows);
  }

  @Override
  public void select(LabelTest test, long[] into) {
    int mark = scratch.temporary.mark();
    long[] passing = labels.passing(test, scratch.temporary);
    for (int start = 0; start < rows; start += 64) {
      long bits = 0;
      for (int row = start, end = Math.min(start + 64, rows); row < end; row++) {
        bits |= (passing[codes[row] >>> 6] >>> codes[row] & 1) << row;
      }
      into[start >>> 6] = bits;
    }
    scratch.temporary.release(mark);
  }

  @Override
  public List<Label> labels(int[] into) {
    System.arraycopy(codes, 0, into, 0, rows);
    return labels;
  }

  @Override
  public void forEachLabel(LabelTest test, Consumer<Label> visitor) {
    stored.forEachLabel(test, visitor);
  }

  @Override
  public void forEachNamespace(BiConsumer<String, String> visitor) {
    stored.forEachNamespace(visitor);
  }

  @Override
  public @Nullable ValueColumn attribute(String name) {
    int code = labels.findAttribute(name, stored.header.rowLabels());
    if (code < 0) {
      return null;
    }
    int column = labels.column(code);
    GatheredColumn.Part part =
        stored.header.isPool(column) ? attributes.withLabel(code) : stored.column(column).asPart();
    return new GatheredColumn(rows, List.of(moved(part, rowPlaces)), scratch);
  }

  @Override
  public @Nullable ValueColumn value(LabelTest test) {
    int mark = scratch.temporary.mark();
    long[] passing = labels.passing(test, scratch.temporary);
    // The values that elements held now belong to text rows.
    boolean textPasses = Bits.get(passing, labels.textCode());
    for (int code = 0; code < stored.header.rowLabels(); code++) {
      if (labels.kind(code) == NodeKind.ELEMENT && textPasses) {
        Bits.set(passing, code);
      } else if (labels.kind(code) == NodeKind.ELEMENT) {
        Bits.clear(passing, code);
      }
    }
    long[] wanted = stored.columnsOf(passing, stored.header.labels());
    List<GatheredColumn.Part> found = new ArrayList<>();
    for (int column = 0; column < parts.length; column++) {
      if (Bits.get(wanted, column)) {
        found.add(part(column));
      }
    }
    scratch.temporary.release(mark);
    return found.isEmpty() ? null : new GatheredColumn(rows, found, scratch);
  }

  @Override
  public void ranks(long[] into) {
    long rank = 0;
    for (int row = 0; row < rows; row++) {
      into[row] = rank;
      rank += labels.kind(codes[row]).isNode() ? 1 : 0;
    }
  }

  @Override
  public long rank(int row) {
    return IntStream.range(0, row).filter(earlier -> labels.kind(codes[earlier]).isNode()).count();
  }

  @Override
  public Tile expanded() {
    return this;
  }

  private void layOut() {
    int mark = scratch.temporary.mark();
    int storedRows = stored.rows();
    int[] storedCodes = scratch.temporary.ints(storedRows);
    stored.labels(storedCodes);
    long[] storedParentheses = scratch.temporary.mask(2 * storedRows);
    stored.parentheses(storedParentheses);
    int[] opens = scratch.temporary.ints(storedRows);
    Bits.list(storedParentheses, 2 * storedRows, opens);
    Bits.clearAll(parentheses, 2 * rows);
    int next = 0;
    int attribute = 0;
    for (int row = 0; row < storedRows; row++) {
      int depth = 2 * row - opens[row];
      rowPlaces[row] = next;
      valuePlaces[row] = next;
      place(next++, storedCodes[row], depth);
      for (; attribute < attributes.count && attributes.rows[attribute] == row; attribute++) {
        attributePlaces[attribute] = next;
        place(next++, attributes.labels[attribute], depth + 1);
      }
      if (Bits.get(textOwners, row)) {
        valuePlaces[row] = next;
        place(next++, labels.textCode(), depth + 1);
      }
    }
    scratch.temporary.release(mark);
  }

  private void place(int row, int code, int depth) {
    codes[row] = code;
    Bits.set(parentheses, 2 * row - depth);
  }

  /** A column's values, on the rows that hold them here. */
  private GatheredColumn.Part part(int column) {
    GatheredColumn.Part part = parts[column];
    if (part == null) {
      part =
          column < stored.header.valueColumns()
              ? moved(stored.column(column).asPart(), valuePlaces)
              : attributePart(column);
      parts[column] = part;
    }
    return part;
  }

  private GatheredColumn.Part attributePart(int column) {
    GatheredColumn.Part part = stored.column(column).asPart();
    int[] places = scratch.kept.ints(part.count());
    if (stored.header.isPool(column)) {
      for (int i = 0; i < attributes.count; i++) {
        if (labels.column(attributes.labels[i]) == column) {
          places[attributes.sources[i]] = attributePlaces[i];
        }
      }
    } else {
      for (int i = 0; i < part.count(); i++) {
        int place = rowPlaces[part.rows()[i]] + 1;
        while (labels.column(codes[place]) != column) {
          place++;
        }
        places[i] = place;
      }
    }
    return new GatheredColumn.Moved(part.column(), places, part.sources(), part.count());
  }

  private GatheredColumn.Part moved(GatheredColumn.Part part, int[] places) {
    int[] newRows = scratch.kept.ints(part.count());
    for (int i = 0; i < part.count(); i++) {
      newRows[i] = places[part.rows()[i]];
    }
    return new GatheredColumn.Moved(part.column(), newRows, part.sources(), part.count());
  }
}
