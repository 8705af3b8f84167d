package io.spinecut.query.projection;

import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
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
 * <p>With two sides, a group has that for each side that has its key:
 *
 * <pre>{@code
 * [{"first": {"id": 7, "rows": […]}, "second": {"parent": 7, "rows": […]}}, …]
 * }</pre>
 *
 * <p>A side that {@linkplain Side#counted counts} a value has one more level, where the rows that
 * lack it are marked:
 *
 * <pre>{@code
 * [{"day": 3, "rows": [{"spinecut.none": {}, "rows": […]}, {"rows": […]}, …]}, …]
 * }</pre>
 *
 * <p>Columns keep their names, types and spellings, so an expression means the same in a copy as in
 * its row.
 *
 * @param parts one for each of the definition's sides
 * @param isJoinable whether {@code =} between two keys can't fail, and holds just within a group
 * @param respelledKeys a bit for each key that has JSON numbers of which {@code group by} spells
 *     some otherwise, as it does {@code 9.50}
 */
public record Projection(
    Definition definition, boolean isXml, List<Part> parts, boolean isJoinable, int respelledKeys) {
  public static final String XML_GROUP = "group";

  /** Marks the rows that lack the counted value. */
  public static final Column NO_VALUE = new Column("spinecut.none", Column.Kind.PARTIAL);

  private static final int FORMAT = 1;

  /**
   * What it has of one side.
   *
   * @param columns those of its rows and of its key
   * @param mostRows how many rows have the commonest key
   */
  public record Part(Side side, List<Column> columns, long mostRows) {
    boolean isUnique() {
      return mostRows <= 1;
    }

    /** Those that each row has. The key's are only in the group, unless they are named. */
    public List<Column> rowColumns() {
      if (!(side.named() instanceof ColumnPaths named)) {
        return columns;
      }
      List<Column> own = side.isScalar() ? List.of(side.ownColumn()) : List.of();
      return side.withAncestry(Paths.both(own, named.among(columns)));
    }

    /** Throws {@code BAD_PROJECTION} unless the key can be computed from the columns. */
    public List<Column> keyColumns() {
      var _ = side.ownersOfCounted();
      Set<Column> used = Collections.newSetFromMap(new IdentityHashMap<>());
      side.keys().forEach(it -> used.addAll(Coverage.storedKey(this, it, new ColumnUses()).used()));
      return only(columns, used);
    }

    static RuntimeException badKey() {
      return Definition.refusal(
          "the key must be computed from short attributes or members that the rows have");
    }

    private static List<Column> only(List<Column> columns, Set<Column> used) {
      return columns.stream()
          .filter(used::contains)
          .map(
              it -> it.isPruned() ? it : new Column(it.name(), it.kind(), only(it.members(), used)))
          .toList();
    }
  }

  boolean isRespelled(int key) {
    return (respelledKeys & 1 << key) != 0;
  }

  /** Those of all sides. */
  public List<Column> columns() {
    return parts.stream().flatMap(it -> it.columns.stream()).distinct().toList();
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

  /** The name of what a group has of one side, if there are two. */
  public static String partName(int index) {
    return index == 0 ? "first" : "second";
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
    for (Part part : parts) {
      Column.write(part.columns, out);
      Wire.writeLong(out, part.mostRows);
    }
    out.writeBoolean(isXml);
    out.writeBoolean(isJoinable);
    out.writeByte(respelledKeys);
  }

  private static Projection read(DataInput in) throws IOException {
    if (Wire.readLong(in) != FORMAT) {
      throw new IllegalStateException("a later release built this projection");
    }
    var definition = new Definition(Wire.readString(in), Wire.readString(in));
    List<Part> parts = new ArrayList<>();
    for (Side side : definition.sides()) {
      parts.add(new Part(side, Column.read(in), Wire.readLong(in)));
    }
    return new Projection(
        definition, in.readBoolean(), List.copyOf(parts), in.readBoolean(), in.readByte());
  }
}
