package io.spinecut.tree.format.v2;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.Scratch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes an old tile, front to back and once. */
final class OldTile {
  // The sections. Each column has two, and namespace declarations may follow the last.
  private static final int PARENTHESES = 0;
  private static final int LABELS = 1;
  private static final int CODES = 2;
  private static final int ATTRIBUTE_ORDER = 3;
  private static final int FIRST_COLUMN = 4;

  // A label's tag is its kind's number times seven, plus its type's.
  private static final int TAG_BITS = 6;
  private static final int TYPE_COUNT = 7;
  private static final NodeKind[] KINDS = NodeKind.values();
  private static final JsonType[] TYPES = JsonType.values();

  private static final RowVisitor NOBODY = new RowVisitor() {};

  private final Sections sections;
  private final Scratch.Pool pool;
  private final int rows;
  private final int hole;

  /** The attributes' labels are numbered after those of rows. */
  private final int rowLabels;

  private final int labelCount;

  /** For each label a hash byte; then 16 bits of tag and column; then its name's end; the names. */
  private final byte[] labels;

  private final OldColumn[] columns;

  /** The column that is indexed by the attributes that share it, and not by row, or -1. */
  private final int shared;

  /** Where each row's attributes end among the labels of all attributes, in document order. */
  private final int[] attributeEnds;

  private final int[] attributeLabels;

  /** For each declaration, one more than the elements since the last, a name and a value. */
  private final ByteReader namespaces;

  private final Slice name = new Slice();
  private final Slice value = new Slice();
  private int untilNamespace;
  private int sharedRead;

  OldTile(Sections sections) {
    this.sections = sections;
    pool = sections.scratch.kept;
    ByteReader header = new ByteReader(sections.header, 4);
    rows = header.readInt();
    hole = header.readInt();
    rowLabels = header.readInt();
    labelCount = header.readInt();
    header.skip(4);
    columns = new OldColumn[header.readInt()];
    int sharers = header.readInt();
    shared = sharers > 0 ? columns.length - 1 : -1;
    Arrays.setAll(
        columns, i -> new OldColumn(sections, FIRST_COLUMN + 2 * i, i == shared ? sharers : rows));
    labels = sections.read(LABELS);
    attributeEnds = pool.ints(rows + 1);
    Arrays.fill(attributeEnds, 0, rows + 1, 0);
    attributeLabels = sections.has(ATTRIBUTE_ORDER) ? listedAttributes() : attributesByColumn();
    int last = FIRST_COLUMN + 2 * columns.length;
    namespaces =
        sections.has(last)
            ? OldPacking.unpack(sections.read(last), 0, pool)
            : new ByteReader(new byte[1], 0);
    untilNamespace = namespaces.readCount();
  }

  /** Takes a visitor for each side of the hole, which is visited itself only if both are given. */
  void visit(@Nullable RowVisitor before, @Nullable RowVisitor after) {
    RowVisitor visitor = before == null ? NOBODY : before;
    byte[] parentheses = sections.read(PARENTHESES);
    int[] codes = pool.ints(rows);
    new Planes(sections.read(CODES), 0, rows, Planes.bitsFor(rowLabels - 1))
        .unpack(codes, sections.scratch.temporary);
    for (int position = 0, row = 0; position < 2 * rows; position++) {
      if ((parentheses[position >>> 3] >>> (position & 7) & 1) == 0) {
        visitor.close();
      } else if (row == hole) {
        if (after == null) {
          return;
        }
        visitor.hole();
        visitor = after;
        position++;
        row++;
      } else {
        visitRow(row, codes[row], visitor);
        row++;
      }
    }
  }

  private void visitRow(int row, int label, RowVisitor visitor) {
    int tag = entry(label) & ((1 << TAG_BITS) - 1);
    NodeKind kind = KINDS[tag / TYPE_COUNT];
    visitor.open(kind, TYPES[tag % TYPE_COUNT], nameOf(label));
    if (kind == NodeKind.ELEMENT && untilNamespace > 0) {
      for (; untilNamespace == 1; untilNamespace = namespaces.readCount()) {
        visitor.namespace(declared(name), declared(value));
      }
      untilNamespace--;
    }
    for (int i = row == 0 ? 0 : attributeEnds[row - 1]; i < attributeEnds[row]; i++) {
      int column = columnOf(attributeLabels[i]);
      columns[column].next(column == shared ? sharedRead++ : row, value);
      visitor.attribute(nameOf(attributeLabels[i]), value);
    }
    int column = columnOf(label);
    if (column >= 0 && columns[column].has(row)) {
      columns[column].next(row, value);
      visitor.value(value);
    }
  }

  private Slice declared(Slice into) {
    int start = namespaces.skip(namespaces.readCount());
    into.set(namespaces.array(), start, namespaces.position());
    return into;
  }

  /** The section is a count and, packed, each one's rows since the one before and its label. */
  private int[] listedAttributes() {
    byte[] section = sections.read(ATTRIBUTE_ORDER);
    int count = Bytes.getInt(section, 0);
    int[] listed = pool.ints(count);
    ByteReader in = OldPacking.unpack(section, 4, pool);
    for (int i = 0, row = 0; i < count; i++) {
      row += in.readCount();
      attributeEnds[row]++;
      listed[i] = rowLabels + in.readCount();
    }
    accumulate();
    return listed;
  }

  /** Without that section, every element has its attributes in the order of their labels. */
  private int[] attributesByColumn() {
    for (int label = rowLabels; label < labelCount; label++) {
      columns[columnOf(label)].forEachRow(row -> attributeEnds[row + 1]++);
    }
    accumulate();
    int[] sorted = pool.ints(attributeEnds[rows]);
    for (int label = rowLabels; label < labelCount; label++) {
      int placed = label;
      columns[columnOf(label)].forEachRow(row -> sorted[attributeEnds[row]++] = placed);
    }
    return sorted;
  }

  private void accumulate() {
    for (int row = 0; row < rows; row++) {
      attributeEnds[row + 1] += attributeEnds[row];
    }
  }

  private int entry(int label) {
    return Bytes.getInt(labels, labelCount + 2 * label) & 0xFFFF;
  }

  private int columnOf(int label) {
    return (entry(label) >>> TAG_BITS) - 1;
  }

  private Slice nameOf(int label) {
    name.set(labels, nameEnd(label - 1), nameEnd(label));
    return name;
  }

  private int nameEnd(int label) {
    return 7 * labelCount + (label < 0 ? 0 : Bytes.getInt(labels, 3 * labelCount + 4 * label));
  }
}
