package io.spinecut.query.materialize;

import io.spinecut.formats.source.Output;
import io.spinecut.formats.xml.XmlWriter;
import io.spinecut.query.projection.Column;
import io.spinecut.query.projection.Projection;
import io.spinecut.results.rows.CellKind;
import io.spinecut.results.rows.Cells;
import io.spinecut.tree.Slice;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Spells one stretch of the rows of a {@link ProjectionPlan#listing} as what lies inside the
 * projection's root. Stretches can be spelled apart, since each needs only the key before it.
 */
public final class ProjectionText {
  private static final String[] NO_ESCAPES = new String[128];

  /** A column, with the index of its cell. */
  private record Field(Column column, int cell, List<Field> members) {}

  private final boolean isXml;
  private final String rowsName;
  private final boolean keyIsNode;
  private final List<Field> rowFields;
  private final List<Field> keyFields;
  private final Output out;
  private final @Nullable Slice[] values;
  private boolean inGroup;
  private byte @Nullable [] lastKey;

  public ProjectionText(Projection projection, OutputStream text) {
    isXml = projection.isXml();
    rowsName = projection.rowsName();
    keyIsNode = projection.definition().keyIsNode();
    List<String> paths = Column.all(projection.columns()).map(Column.Located::path).toList();
    rowFields = fields("", projection.columns(), paths);
    keyFields = fields("", projection.keyColumns(), paths);
    values = new Slice[paths.size()];
    out = new Output(text);
  }

  private static List<Field> fields(String prefix, List<Column> columns, List<String> paths) {
    return columns.stream()
        .map(it ->
            new Field(
                it,
                paths.indexOf(prefix + it.step()),
                fields(prefix + it.step() + "/", it.members(), paths)))
        .toList();
  }

  /** About how much longer than its cells a row's text is. */
  public static long mostBytesOfNames(Projection projection) {
    return Column.all(projection.columns()).mapToLong(it -> it.column().name().length() + 4).sum();
  }

  /** How many elements or brackets are open around a row. */
  public int depth() {
    return isXml ? 1 : 2;
  }

  /** Takes note of a row that an earlier stretch has. */
  public void skip(Cells row) {
    var _ = takeKey(row.next());
  }

  public void write(Cells row) {
    boolean follows = inGroup;
    boolean isNewKey = takeKey(row.next());
    Arrays.setAll(values, _ -> valueOf(row.next()));
    if (isNewKey) {
      if (follows) {
        closeGroup();
        out.write(isXml ? "" : ",");
      }
      openGroup();
    } else if (!isXml) {
      out.write(',');
    }
    if (isXml) {
      writeElement(rowsName, rowFields);
    } else {
      writeObject(rowFields);
    }
  }

  /** Ends the stretch, and the last group too if no other stretch follows. */
  public void finish(boolean isLast) {
    if (isLast) {
      closeGroup();
    }
    out.drain();
  }

  /** Returns whether it begins a group. */
  private boolean takeKey(Cells key) {
    boolean isMissing = key.kind() == CellKind.EMPTY;
    byte[] last = lastKey;
    if (inGroup
        && (last == null
            ? isMissing
            : !isMissing
                && Arrays.equals(last, 0, last.length, key.bytes(), key.start(), key.end()))) {
      return false;
    }
    inGroup = true;
    lastKey = isMissing ? null : Arrays.copyOfRange(key.bytes(), key.start(), key.end());
    return true;
  }

  private static @Nullable Slice valueOf(Cells cell) {
    return cell.kind() == CellKind.EMPTY
        ? null
        : new Slice().set(cell.bytes(), cell.start(), cell.end());
  }

  /** A null groups with a missing key, so their group has neither. */
  private void openGroup() {
    List<Field> key = keyIsNode && lastKey == null ? List.of() : keyFields;
    if (isXml) {
      writeStartAndContent(Projection.XML_GROUP, key);
    } else {
      out.write('{');
      out.write(writeMembers(key) ? ",\"" : "\"").write(rowsName).write("\":[");
    }
  }

  private void closeGroup() {
    out.write(isXml ? "</" + Projection.XML_GROUP + ">" : "]}");
  }

  private void writeElement(String name, List<Field> fields) {
    writeStartAndContent(name, fields);
    out.write("</").write(name).write('>');
  }

  private void writeStartAndContent(String name, List<Field> fields) {
    out.write('<').write(name);
    XmlWriter attributes = new XmlWriter(out);
    for (Field field : fields) {
      if (field.column.kind() == Column.Kind.ATTRIBUTE
          && values[field.cell] instanceof Slice value) {
        attributes.attribute(field.column.name(), value);
      }
    }
    out.write('>');
    for (Field field : fields) {
      if (values[field.cell] instanceof Slice value) {
        switch (field.column.kind()) {
          case ATTRIBUTE -> {}
          case WHOLE, REPEATED -> out.write(value, NO_ESCAPES);
          case PARTIAL -> writeElement(field.column.name(), field.members);
        }
      }
    }
  }

  private void writeObject(List<Field> fields) {
    out.write('{');
    var _ = writeMembers(fields);
    out.write('}');
  }

  /** Returns whether there were any. A partial column's cell is its JSON type. */
  private boolean writeMembers(List<Field> fields) {
    boolean any = false;
    for (Field field : fields) {
      if (values[field.cell] instanceof Slice value && value.end() > value.start()) {
        out.write(any ? ",\"" : "\"").write(field.column.name()).write("\":");
        if (field.column.kind() == Column.Kind.PARTIAL && value.bytes()[value.start()] == 'o') {
          writeObject(field.members);
        } else {
          out.write(value, NO_ESCAPES);
        }
        any = true;
      }
    }
    return any;
  }
}
