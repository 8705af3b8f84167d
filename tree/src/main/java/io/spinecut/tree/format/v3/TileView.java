package io.spinecut.tree.format.v3;

import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Tile;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.format.v3.GatheredColumn.Moved;
import io.spinecut.tree.format.v3.GatheredColumn.Part;
import io.spinecut.tree.format.v3.TileHeader.Count;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A stored tile with rows for its folded nodes, and perhaps for more. Nothing is laid out until
 * rows are asked about, and then only by row and by gap: see {@link Placement}.
 */
abstract sealed class TileView implements Tile permits UnfoldedTile, ExpandedTile {
  final StoredTile stored;
  final TileLabels labels;
  final Scratch scratch;
  final int rows;
  private final int hole;
  private @Nullable Placement placement;
  private @Nullable RankedMask storedRows;
  private @Nullable ViewValues values;
  private long @Nullable [] parentheses;

  TileView(StoredTile stored, int rows, int hole) {
    this.stored = stored;
    this.rows = rows;
    this.hole = hole;
    labels = stored.labels;
    scratch = stored.sections.scratch;
  }

  abstract Placement place();

  /** Sets the opening parentheses of the stored rows, and of their attributes and own texts. */
  abstract void openRows(int[] storedOpens, long[] into);

  /** How many rows a stored row takes here, with its attributes and its own text. */
  abstract int ownSize(int storedRow);

  /**
   * Writes the mask of the own values of some stored rows, and of any attributes in some columns.
   */
  abstract void markValues(long[] owners, long[] columns, long[] into);

  /** If a row is an attribute of a stored row, reads its value and returns true. */
  abstract boolean readAttribute(int storedRow, int row, Slice into);

  final Placement placement() {
    if (placement == null) {
      placement = place();
    }
    return placement;
  }

  @Override
  public final int rows() {
    return rows;
  }

  @Override
  public final int hole() {
    return hole;
  }

  @Override
  public boolean mayHave(LabelTest test) {
    return stored.mayHave(test)
        || labels.frequent.next(test, labels.firstField, labels.endOfFields) >= 0
        || (stored.hasFoldedText() && test.matches(TileLabels.TEXT));
  }

  @Override
  public final void parentheses(long[] into) {
    if (parentheses == null) {
      parentheses = layOutParentheses();
    }
    Bits.copy(parentheses, into, 2 * rows);
  }

  @Override
  public final void roots(long[] into) {
    int mark = scratch.temporary.mark();
    long[] roots = scratch.temporary.mask(stored.rows());
    stored.roots(roots);
    Bits.deposit(roots, storedRows().mask, rows, into);
    scratch.temporary.release(mark);
  }

  @Override
  public void select(LabelTest test, long[] into) {
    if (!mayHave(test) && !test.matches(TileLabels.HOLE)) {
      Bits.clearAll(into, rows);
      return;
    }
    int mark = scratch.temporary.mark();
    long[] chosen = scratch.temporary.mask(stored.rows());
    stored.select(test, chosen);
    Bits.deposit(chosen, storedRows().mask, rows, into);
    int text = test.matches(TileLabels.TEXT) ? 1 : 0;
    long[] fields = passingFields(test);
    if (stored.isFolded() && (text != 0 || !Bits.isEmpty(fields, labels.endOfFields))) {
      Placement places = placement();
      int firstBlank = stored.runs().firstBlank;
      places.stamp(
          member ->
              member >= firstBlank
                  ? text
                  : (Bits.get(fields, labelOf(member)) ? 1 : 0)
                      | (text & (places.width(member) - 1)) << 1,
          1,
          places.ofGap,
          into);
    }
    scratch.temporary.release(mark);
  }

  @Override
  public Labels labels(int[] into) {
    int mark = scratch.temporary.mark();
    int[] codes = scratch.temporary.ints(stored.rows());
    stored.labels(codes);
    int[] places = placement().ofRow;
    for (int row = 0, count = stored.rows(); row < count; row++) {
      into[places[row]] = codes[row];
    }
    scratch.temporary.release(mark);
    int firstBlank = stored.runs().firstBlank;
    placement()
        .spread(
            member -> member < firstBlank ? labelOf(member) : labels.textCode(),
            labels.textCode(),
            into);
    return labels;
  }

  @Override
  public final void forEachLabel(LabelTest test, Consumer<Label> visitor) {
    stored.forEachLabel(test, visitor);
  }

  @Override
  public final void forEachNamespace(BiConsumer<String, String> visitor) {
    stored.forEachNamespace(visitor);
  }

  @Override
  public final Map<Integer, Map<String, String>> namespacesByRow() {
    return stored.namespaces().byRow(expanded());
  }

  @Override
  public final @Nullable ValueColumn attribute(String name) {
    List<Part> parts = stored.attributeParts(LabelTest.named(NodeKind.ATTRIBUTE, name));
    return GatheredColumn.of(rows, parts.stream().map(this::onOwnRows).toList(), scratch);
  }

  @Override
  public final void forEachAttribute(int row, BiConsumer<String, Slice> visitor) {
    if (Bits.get(storedRows().mask, row)) {
      stored.forEachAttribute(storedRows().before(row), visitor);
    }
  }

  @Override
  public final long bytesRead() {
    return stored.sections.bytesRead;
  }

  @Override
  public final Tile expanded() {
    return stored.expanded();
  }

  /** The own values in some whole columns, or null if there are none. */
  final @Nullable ValueColumn gathered(List<Part> parts) {
    if (parts.isEmpty()) {
      return null;
    }
    if (values == null) {
      values = new ViewValues(this);
    }
    long[] columns = new long[Bits.words(stored.header.get(Count.COLUMNS))];
    parts.forEach(part -> Bits.set(columns, stored.numberOf(part.column())));
    return new GatheredColumn(rows, parts, scratch, values.in(columns));
  }

  /** Values of stored rows, on the same rows here. */
  final Part onOwnRows(Part part) {
    return moved(part, row -> placement().ofRow[row]);
  }

  final Part moved(Part part, IntUnaryOperator placeOfRow) {
    return new Moved(
        part.column(),
        part.count(),
        moved -> {
          int[] from = part.rows();
          int[] places = scratch.kept.ints(part.count());
          for (int i = 0, count = part.count(); i < count; i++) {
            places[i] = placeOfRow.applyAsInt(from[i]);
          }
          moved.place(places, part.sources());
        });
  }

  /** The values of some lanes, and perhaps the folded whitespace. One walk places them all. */
  final List<Part> foldedParts(IntPredicate lanes, boolean blanks) {
    List<Moved> parts = new ArrayList<>();
    int[] partOfColumn = new int[stored.header.get(Count.COLUMNS)];
    Arrays.fill(partOfColumn, -1);
    Consumer<Moved> placeAll = _ -> placeFolded(parts, partOfColumn, lanes, blanks);
    for (int code = labels.firstField; code < labels.endOfFields; code++) {
      int column = labels.column(code);
      if (column >= 0 && partOfColumn[column] < 0 && lanes.test(labels.frequent.home(code))) {
        partOfColumn[column] = parts.size();
        parts.add(new Moved(stored.column(column), stored.column(column).valueCount(), placeAll));
      }
    }
    if (blanks && stored.hasFoldedText()) {
      StoredColumn column = stored.column(stored.header.get(Count.COLUMNS) - 1);
      parts.add(new Moved(column, stored.header.get(Count.BLANKS), placeAll));
    }
    return new ArrayList<>(parts);
  }

  private void placeFolded(
      List<Moved> parts, int[] partOfColumn, IntPredicate lanes, boolean blanks) {
    int[][] places = new int[parts.size()][];
    int[][] sources = new int[parts.size()][];
    Arrays.setAll(places, part -> scratch.kept.ints(parts.get(part).count()));
    Arrays.setAll(sources, part -> scratch.kept.ints(parts.get(part).count()));
    int firstBlank = stored.runs().firstBlank;
    int ofBlanks = blanks && stored.hasFoldedText() ? parts.size() - 1 : -1;
    IntUnaryOperator partOf =
        member -> {
          if (member >= firstBlank) {
            return ofBlanks;
          }
          int column = (member & 1) == 0 ? -1 : labels.column(labelOf(member));
          return column < 0 ? -1 : partOfColumn[column];
        };
    if (parts.size() > 1 || ofBlanks == 0) {
      placement().list(partOf, places, sources);
    } else {
      boolean isInOrder =
          IntStream.range(0, stored.fields())
              .allMatch(lane -> !lanes.test(lane) || stored.header.isInDocumentOrder(lane));
      placement()
          .listOne(
              member -> partOf.applyAsInt(member) == 0,
              /* ofValues= */ true,
              places[0],
              isInOrder ? null : sources[0]);
      sources[0] = isInOrder ? parts.getFirst().column().valueRows() : sources[0];
    }
    for (int part = 0; part < parts.size(); part++) {
      parts.get(part).place(places[part], sources[part]);
    }
  }

  final int labelOf(int member) {
    return labels.firstField + (member >>> 1);
  }

  /** A temporary mask of codes. */
  private long[] passingFields(LabelTest test) {
    long[] passing = scratch.temporary.mask(labels.endOfFields);
    Bits.clearAll(passing, labels.endOfFields);
    for (int code = labels.frequent.next(test, labels.firstField, labels.endOfFields);
        code >= 0;
        code = labels.frequent.next(test, code + 1, labels.endOfFields)) {
      Bits.set(passing, code);
    }
    return passing;
  }

  /** The mask of the rows here that the stored tile has too. */
  final RankedMask storedRows() {
    if (storedRows == null) {
      storedRows = RankedMask.of(placement().ofRow, stored.rows(), rows, scratch.kept);
    }
    return storedRows;
  }

  /** A row at depth d opens at twice its number less d, in the stored tile and here. */
  private long[] layOutParentheses() {
    Placement places = placement();
    FoldedRuns runs = stored.runs();
    long[] mask = scratch.kept.mask(2 * rows);
    Bits.clearAll(mask, 2 * rows + 128);
    int mark = scratch.temporary.mark();
    int[] opens = scratch.temporary.ints(stored.rows());
    var _ = Bits.list(stored.parentheses(), 2 * stored.rows(), opens);
    openRows(opens, mask);
    int[] starts = scratch.temporary.ints(runs.gaps);
    int[] positions = runs.positions();
    int[] lastRows = runs.lastRows();
    for (int gap = 0; gap < runs.gaps; gap++) {
      starts[gap] = positions[gap] + 2 * (places.ofGap[gap] - lastRows[gap] - 1);
    }
    places.stamp(member -> (1 << places.width(member)) - 1, 2, starts, mask);
    scratch.temporary.release(mark);
    return mask;
  }
}
