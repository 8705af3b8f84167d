package io.spinecut.tree.write;

import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Tags;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;

/** Takes the declarations out of some rows, as the section that {@link Namespaces} reads. */
final class NamespaceEncoder {
  private NamespaceEncoder() {}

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
}
