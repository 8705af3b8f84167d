package io.spinecut.tree.format.v3;

import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Tile;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.Scratch;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** A tile of a {@link ChunkFile}. Each section is read when it is first needed. */
final class StoredTile implements Tile {
  private static final LabelTest NOT_NODES =
      LabelTest.of(NodeKind.TEXT_FRAGMENT, NodeKind.NOTE_FRAGMENT, NodeKind.HOLE);

  final TileSections sections;
  final TileHeader header;
  private final Scratch.Pool temporary;
  private final @Nullable StoredColumn[] columns;
  private @Nullable TileLabels labels;
  private @Nullable Planes codes;
  private byte @Nullable [] parentheses;
  private @Nullable TileAttributes attributes;
  private @Nullable Tile expanded;

  StoredTile(TileSections sections) {
    this.sections = sections;
    header = sections.header;
    temporary = sections.scratch.temporary;
    columns = new StoredColumn[header.columns()];
  }

  @Override
  public int rows() {
    return header.rows();
  }

  @Override
  public int hole() {
    return header.hole();
  }

  @Override
  public void parentheses(long[] into) {
    if (parentheses == null) {
      parentheses = sections.read(TileHeader.PARENTHESES, sections.scratch.kept);
    }
    MemorySegment.copy(
        MemorySegment.ofArray(parentheses), Bytes.LONG, 0, into, 0, Bits.words(2 * rows()));
  }

  @Override
  public void select(LabelTest test, long[] into) {
    int mark = temporary.mark();
    long[] passing = labelList().passing(test, temporary);
    boolean holePasses = Bits.get(passing, labelList().holeCode());
    Bits.trim(passing, header.rowLabels());
    int passingLabels = Bits.count(passing, header.rowLabels());
    if (passingLabels == 0) {
      Bits.clearAll(into, rows());
    } else if (passingLabels == header.rowLabels()) {
      Bits.fill(into, rows());
    } else {
      codes().select(passing, header.rowLabels(), into, temporary);
    }
    if (hole() >= 0 && holePasses) {
      Bits.set(into, hole());
    } else if (hole() >= 0) {
      Bits.clear(into, hole());
    }
    temporary.release(mark);
  }

  @Override
  public boolean mayHave(LabelTest test) {
    int mark = temporary.mark();
    boolean found = Bits.rank(labelList().passing(test, temporary), header.rowLabels()) > 0;
    temporary.release(mark);
    return found;
  }

  @Override
  public List<Label> labels(int[] into) {
    codes().unpack(into, temporary);
    if (hole() >= 0) {
      into[hole()] = labelList().holeCode();
    }
    return labelList();
  }

  @Override
  public void forEachLabel(LabelTest test, Consumer<Label> visitor) {
    int mark = temporary.mark();
    int[] passing = temporary.ints(labelList().size() + 64);
    int count = Bits.list(labelList().passing(test, temporary), labelList().size(), passing);
    for (int i = 0; i < count; i++) {
      visitor.accept(labelList().get(passing[i]));
    }
    temporary.release(mark);
  }

  @Override
  public void forEachNamespace(BiConsumer<String, String> visitor) {
    if (header.hasNamespaces()) {
      namespaces().forEach(visitor);
    }
  }

  @Override
  public @Nullable ValueColumn attribute(String name) {
    int code = labelList().findAttribute(name, header.rowLabels());
    if (code < 0) {
      return null;
    }
    int column = labelList().column(code);
    return header.isPool(column)
        ? new GatheredColumn(rows(), List.of(attributes().withLabel(code)), sections.scratch)
        : column(column);
  }

  @Override
  public @Nullable ValueColumn value(LabelTest test) {
    int mark = temporary.mark();
    long[] wanted = columnsOf(labelList().passing(test, temporary), header.rowLabels());
    int[] numbers = temporary.ints(header.columns());
    int count = Bits.list(wanted, header.columns(), numbers);
    ValueColumn found = count == 1 ? column(numbers[0]) : null;
    if (count > 1) {
      List<GatheredColumn.Part> parts = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        parts.add(column(numbers[i]).asPart());
      }
      found = new GatheredColumn(rows(), parts, sections.scratch);
    }
    temporary.release(mark);
    return found;
  }

  @Override
  public void ranks(long[] into) {
    Arrays.fill(into, 0, rows(), 1);
    forEachCorrection((mask, amount) -> add(amount, mask, into), row -> into[row]++);
    long rank = 0;
    for (int row = 0, rows = rows(); row < rows; row++) {
      long nodes = into[row];
      into[row] = rank;
      rank += nodes;
    }
  }

  @Override
  public long rank(int row) {
    long[] rank = {row};
    forEachCorrection(
        (mask, amount) -> {
          Bits.trim(mask, row);
          rank[0] += (long) amount * Bits.count(mask, row);
        },
        owner -> rank[0] += owner < row ? 1 : 0);
    return rank[0];
  }

  /**
   * Most rows stand for one node. This gives the masks of rows that stand for so many more, which
   * may be changed, and single rows that stand for one more.
   */
  private void forEachCorrection(ObjIntConsumer<long[]> masks, IntConsumer singles) {
    int mark = temporary.mark();
    long[] some = temporary.mask(rows());
    select(NOT_NODES, some);
    masks.accept(some, -1);
    masks.accept(textOwners(temporary), 1);
    if (header.pooled() > 0) {
      Arrays.stream(attributes().rows, 0, attributes().count).forEach(singles);
    } else {
      for (int column = header.valueColumns(); column < header.columns(); column++) {
        column(column).present(some);
        masks.accept(some, 1);
      }
    }
    temporary.release(mark);
  }

  private void add(int amount, long[] mask, long[] into) {
    for (int word = 0, words = Bits.words(rows()); word < words; word++) {
      for (long bits = mask[word]; bits != 0; bits &= bits - 1) {
        into[word << 6 | Long.numberOfTrailingZeros(bits)] += amount;
      }
    }
  }

  @Override
  public Tile expanded() {
    if (expanded == null) {
      expanded = new ExpandedTile(this);
    }
    return expanded;
  }

  /** A temporary mask of the columns that hold values of the passing labels below a code. */
  long[] columnsOf(long[] passing, int endCode) {
    long[] wanted = temporary.mask(header.columns());
    Bits.clearAll(wanted, header.columns());
    int[] passingCodes = temporary.ints(endCode + 64);
    for (int i = Bits.list(passing, endCode, passingCodes) - 1; i >= 0; i--) {
      int column = passingCodes[i] < endCode ? labelList().column(passingCodes[i]) : -1;
      if (column >= 0) {
        Bits.set(wanted, column);
      }
    }
    return wanted;
  }

  /** A mask, from the pool, of the elements that have an own value. */
  long[] textOwners(Scratch.Pool pool) {
    long[] owners = pool.mask(rows());
    int mark = temporary.mark();
    long[] valued = temporary.mask(rows());
    Bits.clearAll(valued, rows());
    for (int column = 0; column < header.valueColumns(); column++) {
      column(column).present(owners);
      Bits.or(owners, valued, rows());
    }
    select(LabelTest.of(NodeKind.ELEMENT), owners);
    Bits.and(valued, owners, rows());
    temporary.release(mark);
    return owners;
  }

  Namespaces namespaces() {
    return header.hasNamespaces()
        ? Namespaces.read(
            sections.read(header.namespacesSection(), sections.scratch.kept), sections.scratch.kept)
        : Namespaces.none();
  }

  TileLabels labelList() {
    if (labels == null) {
      labels = new TileLabels(sections);
    }
    return labels;
  }

  TileAttributes attributes() {
    if (attributes == null) {
      attributes = new TileAttributes(this);
    }
    return attributes;
  }

  StoredColumn column(int number) {
    StoredColumn column = columns[number];
    if (column == null) {
      column =
          new StoredColumn(
              new ColumnSections(
                  sections, number, header.isPool(number) ? header.pooled() : rows()));
      columns[number] = column;
    }
    return column;
  }

  private Planes codes() {
    if (codes == null) {
      byte[] bytes = sections.read(TileHeader.CODES, sections.scratch.kept);
      codes = new Planes(bytes, 0, rows(), Planes.bitsFor(header.rowLabels() - 1));
    }
    return codes;
  }
}
