package io.spinecut.cli.output;

import io.spinecut.formats.table.Grid;
import io.spinecut.results.rows.Batch;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.CellKind;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.Column;
import io.spinecut.results.rows.Rows;
import java.util.Arrays;
import java.util.List;

/**
 * The rows of an answer as a {@link TextTable} lays them out, with no object for each of their
 * millions. One column of values has no heading, and is not aligned.
 */
final class AlignedRows {
  private static final int GAP = 2;

  private final Grid grid;
  private final int[] widths;
  private final boolean[] textual;

  /** The fields of the lines in hand, as they print. */
  private final Buffer printable = new Buffer(0);

  private boolean started;

  AlignedRows(List<Column> columns) {
    grid = new Grid(columns);
    widths = new int[grid.width()];
    textual = new boolean[grid.width()];
  }

  /** The lines of the next rows. Columns never get narrower. */
  Buffer lines(Batch batch) {
    printable.clear();
    if (!started && widths.length > 1) {
      measure(grid.headings());
      Arrays.fill(textual, false);
    }
    started = true;
    for (Rows rows = batch.rows(); rows.hasNext(); ) {
      measure(grid.fields(rows.next()));
    }
    Buffer out = new Buffer(printable.size());
    for (Cells fields = new Cells().open(printable); fields.hasNext(); ) {
      if (widths.length == 1) {
        out.put(fields.next());
      } else {
        putAligned(out, fields);
      }
      out.put('\n');
    }
    return out;
  }

  private void measure(Cells fields) {
    for (int column = 0; column < widths.length; column++) {
      int width = plainWidth(fields.next());
      if (width >= 0) {
        fields.copyTo(printable);
      } else {
        String escaped = Printable.of(fields.text());
        width = escaped.codePointCount(0, escaped.length());
        Cells.write(printable, CellKind.STRING, escaped);
      }
      widths[column] = Math.max(widths[column], width);
      boolean isNumber = fields.kind() == CellKind.NUMBER && !fields.isNaN();
      if (!textual[column] && !isNumber && width > 0 && widths.length > 1) {
        textual[column] = !TextTable.isFigure(fields.text());
      }
    }
  }

  /** How many code points a field has, or -1 if one is a control character. */
  private static int plainWidth(Cells field) {
    byte[] bytes = field.bytes();
    int width = 0;
    for (int at = field.start(), end = field.end(); at < end; at++) {
      int next = bytes[at] & 255;
      if (next < ' ' || next == 0x7f || (next == 0xc2 && (bytes[at + 1] & 255) < 0xa0)) {
        return -1;
      }
      width += next >> 6 == 2 ? 0 : 1;
    }
    return width;
  }

  private void putAligned(Buffer out, Cells fields) {
    int start = out.size();
    for (int column = 0; column < widths.length; column++) {
      int width = plainWidth(fields.next());
      int length = fields.end() - fields.start();
      int padding = widths[column] - width;
      int at = out.extend(length + padding + GAP);
      Arrays.fill(out.bytes(), at, out.size(), (byte) ' ');
      System.arraycopy(
          fields.bytes(), fields.start(), out.bytes(), textual[column] ? at : at + padding, length);
    }
    int end = out.size();
    while (end > start && out.bytes()[end - 1] == ' ') {
      end--;
    }
    out.truncate(end);
  }
}
