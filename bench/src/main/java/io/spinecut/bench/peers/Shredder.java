package io.spinecut.bench.peers;

import io.spinecut.synthetic.Fields;
import io.spinecut.synthetic.ItemVisitor;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;

/** Turns a document into the rows of DuckDB's two tables, in document order, as CSV. */
final class Shredder {
  private final SyntheticDocument document;
  private final Fields fields;

  /** The number of each element's last descendant, by its own number in document order. */
  private final int[] lasts;

  /** The numbers of the open elements, by depth. */
  private final int[] open;

  Shredder(SyntheticDocument document, long depth) {
    this.document = document;
    this.fields = document.fields();
    this.lasts = new int[Math.toIntExact(document.items())];
    this.open = new int[Math.toIntExact(depth)];
    document.walk(
        new Numbering() {
          @Override
          public void close(long id, long level, boolean leaf) {
            lasts[open[(int) level]] = number;
          }
        });
  }

  /** Writes {@code id, parent, last, name, w} for each element. */
  void writeNodes(Writer out) {
    document.walk(
        new Numbering() {
          @Override
          public void open(long id, long parent, long level, boolean first, boolean leaf) {
            super.open(id, parent, level, first, leaf);
            int above = level == 0 ? -1 : open[(int) level - 1];
            String name = Fields.NAMES.get(fields.name(id));
            line(
                out,
                number + "," + above + "," + lasts[number] + "," + name + "," + fields.weight(id));
          }
        });
  }

  /** Writes {@code step, change, w, leaf} for each tag. */
  void writeTour(Writer out) {
    document.walk(
        new ItemVisitor() {
          private long step;

          @Override
          public void open(long id, long parent, long level, boolean first, boolean leaf) {
            int weight = fields.weight(id);
            line(out, step++ + "," + (leaf ? 0 : weight) + "," + weight + "," + (leaf ? 1 : 0));
          }

          @Override
          public void close(long id, long level, boolean leaf) {
            if (!leaf) {
              line(out, step++ + "," + -fields.weight(id) + ",,0");
            }
          }
        });
  }

  private static void line(Writer out, String text) {
    try {
      out.append(text).append('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Numbers the elements in document order. */
  private class Numbering implements ItemVisitor {
    int number = -1;

    @Override
    public void open(long id, long parent, long level, boolean first, boolean leaf) {
      open[(int) level] = ++number;
    }

    @Override
    public void close(long id, long level, boolean leaf) {}
  }
}
