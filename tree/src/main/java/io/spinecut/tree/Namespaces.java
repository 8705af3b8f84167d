package io.spinecut.tree;

/**
 * A tile's namespace declarations, read in order. They travel as cells until the tile is encoded,
 * and then go to a section of their own, which no query reads. Packed, it holds for each
 * declaration how many elements lie between its own and the last one's, plus one, then its name and
 * its value. A 0 ends it.
 */
final class Namespaces {
  private final ByteReader in;
  private final Slice value = new Slice();
  private String name = "";

  /** Which of the tile's elements has the next declaration, or -1. */
  private int owner;

  private Namespaces(ByteReader in) {
    this.in = in;
    owner = in.readCount() - 1;
  }

  static Namespaces none() {
    return new Namespaces(new ByteReader(new byte[1], 0));
  }

  static Namespaces read(byte[] section, Scratch.Pool pool) {
    return new Namespaces(Packing.unpack(section, 0, pool::bytes));
  }

  static boolean occurIn(Rows rows, int from, int to, LabelTable labels) {
    if (labels.hasSeenTag(Tags.NAMESPACE)) {
      for (int cell = rows.firstCell(from), end = rows.firstCell(to); cell < end; cell++) {
        if (labels.tag(rows.cellLabels[cell]) == Tags.NAMESPACE) {
          return true;
        }
      }
    }
    return false;
  }

  /** Writes the declarations of some rows to the section, and copies all else to {@code rest}. */
  static void separate(
      Rows rows, int from, int to, LabelTable labels, Rows rest, ByteWriter section) {
    rest.truncate(0);
    int cell = rows.firstCell(from);
    rest.reserve(to - from, rows.firstCell(to) - cell);
    int textAt = rows.textBefore(cell);
    byte[] inline = new byte[Bytes.SLACK];
    int elementsSinceLast = 0;
    for (int row = from; row < to; row++) {
      rest.add(rows.labels[row], rows.depths[row], 0);
      for (; cell < rows.cellCount && rows.cellRows[cell] == row; cell++) {
        int label = rows.cellLabels[cell];
        long value = rows.cellValues[cell];
        int start = textAt;
        textAt += Cells.textBytes(value);
        if (labels.tag(label) == Tags.NAMESPACE) {
          section.writeVarint(elementsSinceLast + 1L);
          section.writeSized(labels.bytes(), labels.start(label), labels.end(label));
          if (start < textAt) {
            section.writeSized(rows.text.array(), start, textAt);
          } else {
            Bytes.setLong(inline, 0, Cells.key(value));
            section.writeSized(inline, 0, Bytes.keyLength(Cells.key(value)));
          }
          elementsSinceLast = 0;
        } else {
          rest.addCell(label, 0, value);
          rest.text.write(rows.text.array(), start, textAt);
        }
      }
      elementsSinceLast += Tags.kind(labels.tag(rows.labels[row])) == NodeKind.ELEMENT ? 1 : 0;
    }
    section.writeVarint(0);
  }

  /** Moves to the next declaration if it belongs to this element, counted from the tile's first. */
  boolean nextOf(int element) {
    if (element != owner) {
      return false;
    }
    name = in.readString();
    int start = in.skip(in.readCount());
    value.set(in.array(), start, in.position());
    int step = in.readCount();
    owner = step == 0 ? -1 : owner + step - 1;
    return true;
  }

  String name() {
    return name;
  }

  Slice value() {
    return value;
  }
}
