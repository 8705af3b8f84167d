package io.spinecut.query.materialize;

import io.spinecut.formats.json.JsonWriter;
import io.spinecut.formats.source.Output;
import io.spinecut.formats.xml.XmlWriter;
import io.spinecut.query.projection.Column;
import io.spinecut.query.projection.Key;
import io.spinecut.query.projection.Projection;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.CellKind;
import io.spinecut.results.rows.Cells;
import io.spinecut.tree.Slice;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Spells one stretch of the rows of a {@link ProjectionPlan#listings} as what lies inside the
 * projection's root. Stretches can be spelled apart, since each needs only the row before it.
 */
public final class ProjectionText {
  /**
   * A column, with the index of its cell.
   *
   * @param lead what goes before its value in JSON: a comma, its name and a colon
   */
  private record Field(Column column, int cell, Slice lead, List<Field> members) {}

  /** The columns of one side's rows and of its key, and whether it has a level for a value. */
  private record Fields(List<Field> row, List<Field> key, boolean counts) {}

  /** The latest row's value of a key. */
  private static final class Latest {
    private final Buffer value = new Buffer(64);
    private boolean isMissing;

    /** Returns whether it has changed. */
    boolean take(Cells key) {
      boolean wasMissing = isMissing;
      isMissing = key.kind() == CellKind.EMPTY;
      if (isMissing == wasMissing
          && Arrays.equals(value.bytes(), 0, value.size(), key.bytes(), key.start(), key.end())) {
        return false;
      }
      value.clear();
      value.put(key);
      return true;
    }
  }

  private final boolean isXml;
  private final String rowsName;
  private final boolean keyIsNode;
  private final List<Fields> sides;
  private final Output out;
  private final GroupSizes sizes = new GroupSizes();
  private final Slice[] values;
  private final boolean[] isPresent;
  private final Latest[] keys;
  private final Latest counted = new Latest();
  private boolean inGroup;
  private int side;
  private int depthAtStart;

  public ProjectionText(Projection projection, OutputStream text) {
    isXml = projection.isXml();
    rowsName = projection.rowsName();
    List<Key> defined = projection.parts().getFirst().side().keys();
    keyIsNode = defined.getFirst().kind() == Key.Kind.NODE;
    keys = defined.stream().map(_ -> new Latest()).toArray(Latest[]::new);
    var listing = new Listing(projection);
    sides =
        projection.parts().stream()
            .map(it ->
                new Fields(
                    fields(listing, it, "", it.rowColumns()),
                    fields(listing, it, "", it.keyColumns()),
                    it.side().counted() != null))
            .toList();
    values =
        Stream.generate(Slice::new)
            .limit(projection.parts().stream().mapToInt(it -> listing.cells(it).size()).sum())
            .toArray(Slice[]::new);
    isPresent = new boolean[values.length];
    out = new Output(text);
  }

  private static List<Field> fields(
      Listing listing, Projection.Part part, String prefix, List<Column> columns) {
    return columns.stream()
        .map(it ->
            new Field(
                it,
                listing
                    .cells(part)
                    .indexOf(listing.cell(part, new Column.Located(prefix + it.step(), it))),
                Slice.of(",\"" + it.name() + "\":"),
                it.isPruned()
                    ? List.of()
                    : fields(listing, part, prefix + it.step() + "/", it.members())))
        .toList();
  }

  /** About how much longer than its cells a row's text is. */
  public static long mostBytesOfNames(Projection projection) {
    return Column.all(projection.columns()).mapToLong(it -> it.column().name().length() + 4).sum();
  }

  /** How many elements or brackets are open around the latest row. */
  private int depth() {
    int levels = sides.get(side).counts ? 2 : 1;
    return inGroup ? (isXml ? 1 : 2) * levels + sides.size() - 1 : 0;
  }

  /** How many more elements or brackets the stretch has opened than closed. */
  public int descent() {
    return depth() - depthAtStart;
  }

  /** Takes note of a row that an earlier stretch has. */
  public void skip(Cells row) {
    var _ = takeKeys(row);
    side = sideOf(row);
    if (sides.get(side).counts) {
      var _ = counted.take(row.next());
    }
    depthAtStart = depth();
  }

  public void write(Cells row) {
    boolean follows = inGroup;
    boolean isNewKey = takeKeys(row);
    int next = sideOf(row);
    boolean isNewValue = sides.get(next).counts && counted.take(row.next());
    for (int at = 0; row.hasNext(); at++) {
      isPresent[at] = row.next().kind() != CellKind.EMPTY;
      values[at].set(row.bytes(), row.start(), row.end());
    }
    if (isNewKey) {
      sizes.beginGroup();
      if (follows) {
        closeGroup();
        out.write(isXml ? "" : ",");
      }
      out.write(sides.size() == 1 ? "" : isXml ? "<" + Projection.XML_GROUP + ">" : "{");
      openPart(next);
    } else if (next != side) {
      closePart();
      out.write(isXml ? "" : ",");
      openPart(next);
    } else if (isNewValue) {
      closeValue();
      out.write(isXml ? "" : ",");
      openValue();
    } else if (!isXml) {
      out.write(',');
    }
    sizes.addRows(side, lacksKey() ? 0 : 1);
    List<Field> rowFields = sides.get(side).row;
    if (isXml) {
      writeElement(rowsName, rowFields);
    } else {
      writeObject(rowFields);
    }
  }

  /** Ends the stretch, and the last group too if no other stretch follows. */
  public GroupSizes finish(boolean isLast) {
    if (isLast) {
      closeGroup();
      inGroup = false;
    }
    out.drain();
    return sizes;
  }

  /** Returns whether it begins a group. */
  private boolean takeKeys(Cells row) {
    boolean isNew = !inGroup;
    for (Latest key : keys) {
      isNew |= key.take(row.next());
    }
    inGroup = true;
    return isNew;
  }

  private boolean lacksKey() {
    return keys.length == 1 && keys[0].isMissing;
  }

  private int sideOf(Cells row) {
    if (sides.size() == 1) {
      return 0;
    }
    Cells digit = row.next();
    return digit.bytes()[digit.start()] - '0';
  }

  private @Nullable Slice valueOf(Field field) {
    return isPresent[field.cell] ? values[field.cell] : null;
  }

  /** A null groups with a missing key, so their group has neither. */
  private void openPart(int next) {
    side = next;
    List<Field> key = keyIsNode && lacksKey() ? List.of() : sides.get(side).key;
    if (isXml) {
      writeStartAndContent(partName(), key);
    } else {
      if (sides.size() > 1) {
        out.write('"').write(partName()).write("\":");
      }
      out.write('{');
      out.write(writeMembers(key) ? ",\"" : "\"").write(rowsName).write("\":[");
    }
    if (sides.get(side).counts) {
      openValue();
    }
  }

  private void openValue() {
    String none = Projection.NO_VALUE.name();
    if (isXml) {
      out.write('<').write(rowsName).write('>').write(counted.isMissing ? "<" + none + "/>" : "");
    } else {
      out.write(counted.isMissing ? "{\"" + none + "\":{},\"" : "{\"");
      out.write(rowsName).write("\":[");
    }
  }

  private void closeValue() {
    if (isXml) {
      out.write("</").write(rowsName).write('>');
    } else {
      out.write("]}");
    }
  }

  private String partName() {
    return sides.size() == 1 ? Projection.XML_GROUP : Projection.partName(side);
  }

  private void closePart() {
    if (sides.get(side).counts) {
      closeValue();
    }
    if (isXml) {
      out.write("</").write(partName()).write('>');
    } else {
      out.write("]}");
    }
  }

  private void closeGroup() {
    closePart();
    out.write(sides.size() == 1 ? "" : isXml ? "</" + Projection.XML_GROUP + ">" : "}");
  }

  private void writeElement(String name, List<Field> fields) {
    writeStartAndContent(name, fields);
    out.write("</").write(name).write('>');
  }

  private void writeStartAndContent(String name, List<Field> fields) {
    out.write('<').write(name);
    XmlWriter attributes = new XmlWriter(out);
    for (Field field : fields) {
      if (field.column.kind() == Column.Kind.ATTRIBUTE && valueOf(field) instanceof Slice value) {
        attributes.attribute(field.column.name(), value);
      }
    }
    out.write('>');
    for (Field field : fields) {
      if (valueOf(field) instanceof Slice value) {
        switch (field.column.kind()) {
          case ATTRIBUTE, WORD -> {}
          case WHOLE, REPEATED, PRUNED, PRUNED_LIST, TOTAL, DISJOINT_TOTAL ->
              out.write(value.bytes(), value.start(), value.end());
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
      boolean isWord = field.column.kind() == Column.Kind.WORD;
      if (valueOf(field) instanceof Slice value && (isWord || value.end() > value.start())) {
        out.write(field.lead.bytes(), field.lead.start() + (any ? 0 : 1), field.lead.end());
        if (isWord) {
          JsonWriter.writeString(value, out);
        } else if (field.column.kind() == Column.Kind.PARTIAL
            && value.bytes()[value.start()] == 'o') {
          writeObject(field.members);
        } else {
          out.write(value.bytes(), value.start(), value.end());
        }
        any = true;
      }
    }
    return any;
  }
}
