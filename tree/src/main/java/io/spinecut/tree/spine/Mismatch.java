package io.spinecut.tree.spine;

import io.spinecut.tree.Label;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.Comparator;

/**
 * A close that doesn't fit the node it closes. Kind and type must agree, and so must the name of an
 * XML element. Mismatches are ordered as they stand in the file.
 *
 * @param open the label of the node
 * @param expected what the tokenizer said it must be
 * @param chunk the slice that said so
 * @param offset as the tokenizer gave it
 * @param line as the tokenizer gave it
 * @param required whether it came from {@link TokenSink#requireOuter} and not from a close
 */
public record Mismatch(
    Label open, Label expected, int chunk, long offset, long line, boolean required)
    implements Comparable<Mismatch> {
  private static final Comparator<Mismatch> FILE_ORDER =
      Comparator.comparingInt(Mismatch::chunk)
          .thenComparingLong(Mismatch::offset)
          .thenComparing(Mismatch::required);

  @Override
  public int compareTo(Mismatch other) {
    return FILE_ORDER.compare(this, other);
  }

  void write(ByteWriter out) {
    open.write(out);
    expected.write(out);
    out.writeVarint(chunk);
    out.writeVarint(offset);
    out.writeVarint(line);
    out.writeBoolean(required);
  }

  static Mismatch read(ByteReader in) {
    return new Mismatch(
        Label.read(in),
        Label.read(in),
        in.readCount(),
        in.readVarint(),
        in.readVarint(),
        in.readBoolean());
  }
}
