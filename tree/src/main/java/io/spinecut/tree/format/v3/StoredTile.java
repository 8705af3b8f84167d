package io.spinecut.tree.format.v3;

import static java.util.Objects.requireNonNull;

import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Tags;
import io.spinecut.tree.Tile;
import io.spinecut.tree.TilePaths;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.format.v3.TileAppendix.Link;
import io.spinecut.tree.format.v3.TileHeader.Count;
import io.spinecut.tree.format.v3.TileHeader.Section;
import io.spinecut.tree.format.v3.TileHeader.TagSet;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A tile of a {@link ChunkFile}. Each section is read when it is first needed. */
final class StoredTile implements Tile {
  private static final LabelTest ELEMENTS = LabelTest.of(NodeKind.ELEMENT);

  /** The parentheses of rows that are all leaves. */
  private static final long LEAVES = 0x5555555555555555L;

  final TileSections sections;
  final TileHeader header;
  final TileLabels labels;
  private final int rows;
  private final int hole;
  private @Nullable StoredColumn @Nullable [] columns;
  private @Nullable RowCodes codes;
  private long @Nullable [] parentheses;
  private long @Nullable [] textOwners;
  private @Nullable TileAttributes attributes;
  private @Nullable FoldedRuns runs;
  private @Nullable TileRanks ranks;
  private @Nullable TilePaths paths;
  private @Nullable Tile unfolded;
  private @Nullable Tile expanded;

  StoredTile(TileSections sections) {
    this.sections = sections;
    header = sections.header;
    labels = new TileLabels(sections);
    rows = header.get(Count.ROWS);
    hole = header.get(Count.HOLE);
  }

  @Override
  public int rows() {
    return rows;
  }

  @Override
  public int hole() {
    return hole;
  }

  @Override
  public void parentheses(long[] into) {
    if (parentheses != null) {
      Bits.copy(parentheses, into, 2 * rows);
    } else if (header.get(Count.ROOTS) == rows) {
      writeLeaves(rows, into);
    } else {
      MemorySegment stored = MemorySegment.ofArray(sections.read(Section.PARENTHESES));
      MemorySegment.copy(stored, Bytes.LONG, 0, into, 0, Bits.words(2 * rows));
    }
  }

  /** Writes the parentheses of so many rows without children. */
  static void writeLeaves(int rows, long[] into) {
    Arrays.fill(into, 0, Bits.words(2 * rows), LEAVES);
    Bits.trim(into, 2 * rows);
  }

  @Override
  public void roots(long[] into) {
    Roots.read(sections, into);
  }

  @Override
  public boolean parents(long[] into) {
    if (header.get(Count.ROOTS) < rows) {
      return read(Link.HAS_CHILD, into);
    }
    Bits.clearAll(into, rows);
    return true;
  }

  @Override
  public boolean followed(long[] into) {
    if (header.get(Count.ROOTS) < rows) {
      return read(Link.HAS_NEXT_SIBLING, into);
    }
    Bits.fill(into, rows);
    Bits.clear(into, rows - 1);
    return true;
  }

  private boolean read(Link link, long[] into) {
    int set = sections.appendix().set(link);
    if (set >= 0) {
      sections.readSet(set, into);
    }
    return set >= 0;
  }

  /** The parentheses, not to be changed. */
  long[] parentheses() {
    if (parentheses == null) {
      long[] mask = sections.scratch.kept.mask(2 * rows);
      parentheses(mask);
      parentheses = mask;
    }
    return parentheses;
  }

  @Override
  public void select(LabelTest test, long[] into) {
    codes().select(test, into);
    if (hole >= 0 && test.matches(TileLabels.HOLE)) {
      Bits.set(into, hole);
    } else if (hole >= 0) {
      Bits.clear(into, hole);
    }
  }

  @Override
  public boolean mayHave(LabelTest test) {
    long tags = header.get(TagSet.OF_ROWS) & test.tags();
    return tags != 0 && (RowCodes.passesAll(test, tags) || labels.nextOfRows(test, 0) >= 0);
  }

  @Override
  public boolean mayHaveParents(LabelTest test) {
    long tags = header.get(TagSet.OF_PARENTS) & test.tags();
    if (tags == 0 || RowCodes.passesAll(test, tags)) {
      return tags != 0;
    }
    int code = labels.nextOfRows(test, 0);
    while (code >= 0 && !labels.isParent(code)) {
      code = labels.nextOfRows(test, code + 1);
    }
    return code >= 0;
  }

  @Override
  public Labels labels(int[] into) {
    codes().unpack(into);
    if (hole >= 0) {
      into[hole] = labels.holeCode();
    }
    return labels;
  }

  @Override
  public void forEachLabel(LabelTest test, Consumer<Label> visitor) {
    for (int code = labels.next(test, 0); code >= 0; code = labels.next(test, code + 1)) {
      visitor.accept(labels.get(code));
    }
    if (test.matches(TileLabels.TEXT)) {
      visitor.accept(TileLabels.TEXT);
    }
  }

  @Override
  public void forEachNamespace(BiConsumer<String, String> visitor) {
    namespaces().forEach(visitor);
  }

  @Override
  public @Nullable ValueColumn attribute(String name) {
    return attribute(LabelTest.named(NodeKind.ATTRIBUTE, name));
  }

  @Override
  public @Nullable ValueColumn attribute(LabelTest named) {
    return GatheredColumn.of(rows, attributeParts(named), sections.scratch);
  }

  @Override
  public void forEachAttribute(int row, BiConsumer<String, Slice> visitor) {
    TileAttributes.forEachOf(this, row, visitor);
  }

  @Override
  public @Nullable ValueColumn value(LabelTest test) {
    if (header.get(Count.VALUE_COLUMNS) == 0) {
      return null;
    }
    long wanted = valueColumns(test);
    if (Long.bitCount(wanted) <= 1) {
      return wanted == 0 ? null : column(Long.numberOfTrailingZeros(wanted));
    }
    List<GatheredColumn.Part> parts = new ArrayList<>();
    for (; wanted != 0; wanted &= wanted - 1) {
      parts.add(column(Long.numberOfTrailingZeros(wanted)).asPart());
    }
    return new GatheredColumn(rows, parts, sections.scratch);
  }

  @Override
  public void ranks(long[] into) {
    int[] ofRow = ranks().all().ofRow;
    for (int row = 0; row < rows; row++) {
      into[row] = ofRow[row];
    }
  }

  @Override
  public long rank(int row) {
    return ranks().ofRow(row);
  }

  @Override
  public long bytesRead() {
    return sections.bytesRead;
  }

  @Override
  public int fields() {
    return header.get(Count.LANES);
  }

  @Override
  public int findField(LabelTest named) {
    int code =
        named.name() == null || (named.tags() & Tags.all(NodeKind.ELEMENT)) == 0
            ? -1
            : labels.frequent.nextNamed(named, labels.firstField, labels.endOfFields);
    return code < 0 ? -1 : labels.frequent.home(code);
  }

  @Override
  public Tile field(int index) {
    return new Lane(this, Objects.checkIndex(index, fields()));
  }

  @Override
  public boolean hasFoldedText() {
    return header.get(Count.BLANKS) > 0;
  }

  @Override
  public void holders(long[] into) {
    if (isFolded()) {
      Bits.copy(sections.set(header.get(Count.HOLDERS)), into, rows);
    } else {
      Bits.clearAll(into, rows);
    }
  }

  @Override
  public byte[] joinText(long[] tops, byte[] inHole, int[] starts, int[] ends) {
    return new SubtreeTexts(this, inHole, starts, ends).join(tops);
  }

  /** At most half, so that a limb of the roots has no {@linkplain LimbHeader#places gaps}. */
  @Override
  public boolean hasFewRoots() {
    return hole < 0 && 2 * header.get(Count.ROOTS) <= rows;
  }

  @Override
  public @Nullable Tile onlyRoots() {
    for (int number = 0; columns != null && number < columns.length; number++) {
      if (columns[number] instanceof StoredColumn column && !column.isOnRoots()) {
        return null;
      }
    }
    return new RootsView(this, this);
  }

  @Override
  public boolean hasPaths() {
    return sections.hasPaths();
  }

  @Override
  public boolean hasColumnsByPath(LabelTest named) {
    int lane = findField(named);
    return lane >= 0 && new Lane(this, lane).hasSeveralColumns();
  }

  @Override
  public TilePaths paths() {
    if (paths == null) {
      paths = new StoredPaths(this);
    }
    return paths;
  }

  @Override
  public Tile unfolded() {
    if (unfolded == null) {
      unfolded = isFolded() ? new UnfoldedTile(this) : this;
    }
    return unfolded;
  }

  @Override
  public Tile expanded() {
    if (expanded == null) {
      expanded = new ExpandedTile(this);
    }
    return expanded;
  }

  boolean isFolded() {
    return header.get(Count.HOLDERS) >= 0;
  }

  /** The values of an attribute, which has a label for each of its columns. */
  List<GatheredColumn.Part> attributeParts(LabelTest named) {
    boolean hasAny = header.get(Count.ROW_COLUMNS) > header.get(Count.VALUE_COLUMNS);
    List<GatheredColumn.Part> parts = new ArrayList<>(1);
    for (int code = hasAny ? labels.next(named, labels.endOfFields) : -1;
        code >= 0;
        code = labels.next(named, code + 1)) {
      int column = labels.column(code);
      parts.add(header.isPool(column) ? attributes().withLabel(code) : column(column).asPart());
    }
    return parts;
  }

  /** The set of the columns, of which there are at most 64, with own values of rows that pass. */
  long valueColumns(LabelTest test) {
    long wanted = 0;
    for (int code = labels.nextOfRows(test, 0);
        code >= 0;
        code = labels.nextOfRows(test, code + 1)) {
      int column = labels.column(code);
      wanted |= column < 0 ? 0 : 1L << column;
    }
    return wanted;
  }

  /** The mask of the elements that have an own value, not to be changed. */
  long[] textOwners() {
    if (textOwners == null) {
      Scratch scratch = sections.scratch;
      long[] owners = scratch.kept.mask(rows);
      Bits.clearAll(owners, rows);
      for (int column = 0; column < header.get(Count.VALUE_COLUMNS); column++) {
        Bits.or(sections.column(column).present(), owners, rows);
      }
      if (header.get(Count.VALUE_COLUMNS) > 0) {
        int mark = scratch.temporary.mark();
        long[] elements = scratch.temporary.mask(rows);
        select(ELEMENTS, elements);
        Bits.and(elements, owners, rows);
        scratch.temporary.release(mark);
      }
      textOwners = owners;
    }
    return textOwners;
  }

  Namespaces namespaces() {
    return sections.has(Section.NAMESPACES)
        ? Namespaces.read(sections.read(Section.NAMESPACES), sections.scratch.kept)
        : Namespaces.none();
  }

  TileAttributes attributes() {
    if (attributes == null) {
      attributes = new TileAttributes(this);
    }
    return attributes;
  }

  FoldedRuns runs() {
    if (runs == null) {
      runs = new FoldedRuns(this);
    }
    return runs;
  }

  TileRanks ranks() {
    if (ranks == null) {
      ranks = new TileRanks(this);
    }
    return ranks;
  }

  StoredColumn column(int number) {
    if (columns == null) {
      columns = new StoredColumn[header.get(Count.COLUMNS)];
    }
    StoredColumn column = columns[number];
    if (column == null) {
      column = new StoredColumn(sections.column(number));
      columns[number] = column;
    }
    return column;
  }

  /** The number of a column that this has opened. */
  int numberOf(StoredColumn column) {
    return Arrays.asList(requireNonNull(columns)).indexOf(column);
  }

  private RowCodes codes() {
    if (codes == null) {
      codes = new RowCodes(sections, labels);
    }
    return codes;
  }
}
