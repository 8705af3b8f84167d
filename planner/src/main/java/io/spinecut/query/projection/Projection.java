package io.spinecut.query.projection;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/**
 * What one version's projection holds. Its root has a group for each key, in the order in which
 * {@code group by} gives them. A group has the columns that its key is computed from, and then its
 * rows in document order:
 *
 * <pre>{@code
 * [{"user": "ann", "rows": [{"user": "ann", "score": 3}, …]}, …]
 * <forum><group author="ann"><row author="ann" score="3"/>…</group>…</forum>
 * }</pre>
 *
 * <p>Columns keep their names, types and spellings, so an expression means the same in a copy as in
 * its row.
 */
public record Projection(Definition definition, boolean isXml, List<Column> columns) {
  public static final String XML_GROUP = "group";

  private static final int FORMAT = 1;

  /** Throws {@code BAD_PROJECTION} unless the key can be computed from the columns. */
  public List<Column> keyColumns() {
    return Coverage.columnsOf(definition.key(), columns)
        .map(used -> only(columns, used))
        .orElseThrow(() ->
            Definition.refusal(
                "the key must be computed from short attributes or members that the rows have"));
  }

  private static List<Column> only(List<Column> columns, Set<Column> used) {
    return columns.stream()
        .filter(used::contains)
        .map(it -> new Column(it.name(), it.kind(), only(it.members(), used)))
        .toList();
  }

  /** The name of each row in XML, or of their array in JSON. The key has none like it. */
  public String rowsName() {
    Set<String> taken = definition.namesInKey();
    String name = isXml ? "row" : "rows";
    while (taken.contains(name)) {
      name += "_";
    }
    return name;
  }

  /** The path from the document to the groups that pass some predicates. */
  Expr groups(int at, List<Expr> predicates) {
    return Paths.joined(
        List.of(
            new Expr.Root(at, null),
            Paths.child(at, isXml ? null : "json", List.of()),
            Paths.child(at, isXml ? XML_GROUP : "_", predicates)));
  }

  /** The steps from a group to its rows that pass some predicates. */
  List<Expr> rows(int at, List<Expr> predicates) {
    return isXml
        ? List.of(Paths.child(at, rowsName(), predicates))
        : List.of(Paths.child(at, rowsName(), List.of()), Paths.child(at, "_", predicates));
  }

  public byte[] toBytes() {
    return Wire.encode(this::write);
  }

  public static Projection fromBytes(byte[] bytes) {
    return Wire.decode(bytes, Projection::read);
  }

  private void write(DataOutput out) throws IOException {
    Wire.writeLong(out, FORMAT);
    Wire.writeString(out, definition.rowsText());
    Wire.writeString(out, definition.keyText());
    out.writeBoolean(isXml);
    Column.write(columns, out);
  }

  private static Projection read(DataInput in) throws IOException {
    if (Wire.readLong(in) != FORMAT) {
      throw new IllegalStateException("a later release built this projection");
    }
    var definition = new Definition(Wire.readString(in), Wire.readString(in));
    return new Projection(definition, in.readBoolean(), Column.read(in));
  }
}
