package io.spinecut.tree.format.v3;

import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Tags;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.format.v3.GatheredColumn.Moved;
import io.spinecut.tree.format.v3.GatheredColumn.Part;
import io.spinecut.tree.format.v3.TileHeader.Count;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A view of a stored tile with a row for every node. */
final class ExpandedTile extends TileView {
  private static final LabelTest ELEMENTS = LabelTest.of(NodeKind.ELEMENT);

  /** For each stored row, how many rows it, its attributes and its own text take. */
  private int @Nullable [] sizes;

  private int @Nullable [] attributePlaces;
  private @Nullable RankedMask attributeRows;

  ExpandedTile(StoredTile stored) {
    super(stored, stored.header.get(Count.EXPANDED_ROWS), stored.header.get(Count.EXPANDED_HOLE));
  }

  @Override
  Placement place() {
    int[] copy = scratch.kept.ints(stored.rows());
    System.arraycopy(sizes(), 0, copy, 0, stored.rows());
    return new Placement(stored, copy, /* withTexts= */ true);
  }

  @Override
  void openRows(int[] storedOpens, long[] into) {
    int[] places = placement().ofRow;
    int[] own = sizes();
    for (int row = 0, count = stored.rows(); row < count; row++) {
      int position = storedOpens[row] + 2 * (places[row] - row);
      Bits.set(into, position);
      for (int leaf = 1; leaf < own[row]; leaf++) {
        Bits.set(into, position + 2 * leaf - 1);
      }
    }
  }

  @Override
  int ownSize(int storedRow) {
    return sizes()[storedRow];
  }

  @Override
  void markValues(long[] owners, long[] columns, long[] into) {
    Bits.clearAll(into, rows);
    addValues(owners, into);
    int firstColumn = stored.header.get(Count.VALUE_COLUMNS);
    if (Bits.next(columns, firstColumn, stored.header.get(Count.ROW_COLUMNS)) >= 0) {
      addAttributes(code -> Bits.get(columns, labels.column(code)), into);
    }
  }

  @Override
  boolean readAttribute(int storedRow, int row, Slice into) {
    if (row == valuePlace(storedRow)
        && (ownSize(storedRow) == 1 || Bits.get(stored.textOwners(), storedRow))) {
      return false;
    }
    TileAttributes attributes = stored.attributes();
    if (attributeRows == null) {
      attributeRows = RankedMask.of(attributePlaces(), attributes.count, rows, scratch.kept);
    }
    int number = attributeRows.before(row);
    stored.column(labels.column(attributes.labels[number])).read(attributes.sources[number], into);
    return true;
  }

  @Override
  public boolean mayHave(LabelTest test) {
    return super.mayHave(test)
        || (stored.header.get(Count.COLUMNS) > 0 && test.matches(TileLabels.TEXT))
        || (admitsAttributes(test) && labels.next(test, labels.endOfFields) >= 0);
  }

  @Override
  public boolean mayHaveParents(LabelTest test) {
    return stored.mayHaveParents(test)
        || (test.kinds().contains(NodeKind.ELEMENT) && super.mayHave(test));
  }

  @Override
  public void select(LabelTest test, long[] into) {
    super.select(test, into);
    if (test.matches(TileLabels.TEXT)) {
      addValues(stored.textOwners(), into);
    }
    if (admitsAttributes(test) && mayHave(test)) {
      int mark = scratch.temporary.mark();
      long[] passing = labels.passing(test, scratch.temporary);
      addAttributes(code -> Bits.get(passing, code), into);
      scratch.temporary.release(mark);
    }
  }

  @Override
  public Labels labels(int[] into) {
    Arrays.fill(into, 0, rows, labels.textCode());
    int[] codes = stored.attributes().labels;
    int[] places = attributePlaces();
    for (int i = 0, count = stored.attributes().count; i < count; i++) {
      into[places[i]] = codes[i];
    }
    return super.labels(into);
  }

  /** The values that elements held now belong to text rows. */
  @Override
  public @Nullable ValueColumn value(LabelTest test) {
    boolean texts = test.matches(TileLabels.TEXT);
    List<Part> parts = foldedParts(_ -> texts, texts);
    int mark = scratch.temporary.mark();
    int columns = stored.header.get(Count.ROW_COLUMNS);
    long[] wanted = scratch.temporary.mask(columns);
    Bits.clearAll(wanted, columns);
    wanted[0] = texts ? stored.valueColumns(ELEMENTS) : 0;
    for (int code = labels.next(test, 0); code >= 0; code = labels.next(test, code + 1)) {
      if (!labels.isElement(code) && labels.column(code) >= 0) {
        Bits.set(wanted, labels.column(code));
      }
    }
    int valueColumns = stored.header.get(Count.VALUE_COLUMNS);
    List<Moved> ofAttributes = new ArrayList<>();
    int[] partOfColumn = new int[columns];
    for (int number = 0; number < columns; number++) {
      partOfColumn[number] = Bits.get(wanted, number) ? ofAttributes.size() : -1;
      if (Bits.get(wanted, number) && number < valueColumns) {
        parts.add(moved(stored.column(number).asPart(), this::valuePlace));
      } else if (Bits.get(wanted, number)) {
        StoredColumn column = stored.column(number);
        ofAttributes.add(
            new Moved(
                column, column.valueCount(), _ -> placeAttributes(ofAttributes, partOfColumn)));
      }
    }
    scratch.temporary.release(mark);
    parts.addAll(ofAttributes);
    return gathered(parts);
  }

  @Override
  public void ranks(long[] into) {
    int mark = scratch.temporary.mark();
    long[] notNodes = notNodes();
    for (int row = 0, rank = 0; row < rows; row++) {
      into[row] = rank;
      rank += (int) (~notNodes[row >>> 6] >>> row) & 1;
    }
    scratch.temporary.release(mark);
  }

  @Override
  public long rank(int row) {
    int mark = scratch.temporary.mark();
    int rank = row - Bits.rank(notNodes(), row);
    scratch.temporary.release(mark);
    return rank;
  }

  private static boolean admitsAttributes(LabelTest test) {
    return (test.tags() >>> Tags.ATTRIBUTE & 1) != 0;
  }

  /** A temporary mask. */
  private long[] notNodes() {
    long[] mask = scratch.temporary.mask(rows);
    select(TileRanks.NOT_NODES, mask);
    return mask;
  }

  /** Adds to a mask the rows that hold the own values of some stored rows. */
  private void addValues(long[] owners, long[] into) {
    for (int word = 0; word < Bits.words(stored.rows()); word++) {
      for (long bits = owners[word]; bits != 0; bits &= bits - 1) {
        Bits.set(into, valuePlace(word << 6 | Long.numberOfTrailingZeros(bits)));
      }
    }
  }

  /** The same for the attributes whose code passes. */
  private void addAttributes(IntPredicate passes, long[] into) {
    int[] codes = stored.attributes().labels;
    int[] places = attributePlaces();
    for (int i = 0, count = stored.attributes().count; i < count; i++) {
      into[places[i] >>> 6] |= (passes.test(codes[i]) ? 1L : 0) << places[i];
    }
  }

  private int[] sizes() {
    if (sizes == null) {
      sizes = stored.ranks().expandedSizes();
    }
    return sizes;
  }

  /** The row that holds a stored row's own value. */
  private int valuePlace(int row) {
    return placement().ofRow[row] + sizes()[row] - 1;
  }

  private int[] attributePlaces() {
    if (attributePlaces == null) {
      TileAttributes attributes = stored.attributes();
      int[] ofRow = placement().ofRow;
      int[] places = scratch.kept.ints(attributes.count);
      for (int i = 0, place = 0; i < attributes.count; i++) {
        place = Math.max(place, ofRow[attributes.rows[i]]) + 1;
        places[i] = place;
      }
      attributePlaces = places;
    }
    return attributePlaces;
  }

  private void placeAttributes(List<Moved> parts, int[] partOfColumn) {
    int[][] places = new int[parts.size()][];
    int[][] sources = new int[parts.size()][];
    Arrays.setAll(places, part -> scratch.kept.ints(parts.get(part).count()));
    Arrays.setAll(sources, part -> scratch.kept.ints(parts.get(part).count()));
    int[] counts = new int[parts.size()];
    TileAttributes attributes = stored.attributes();
    int[] all = attributePlaces();
    for (int i = 0; i < attributes.count; i++) {
      int part = partOfColumn[labels.column(attributes.labels[i])];
      if (part >= 0) {
        places[part][counts[part]] = all[i];
        sources[part][counts[part]++] = attributes.sources[i];
      }
    }
    for (int part = 0; part < parts.size(); part++) {
      parts.get(part).place(places[part], sources[part]);
    }
  }
}
