package io.spinecut.query.projection;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.query.logical.Program;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.NodeKind;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The attribute, or the members, of one name that a projection copies from each row.
 *
 * @param members those that are copied from a {@link Kind#PARTIAL} or a pruned column
 */
public record Column(String name, Kind kind, List<Column> members) {
  private static final Pattern PLAIN_NAME = Pattern.compile("[\\p{L}_][\\p{L}0-9_.-]{0,63}");

  /** How much is copied. The ordinals are stored. */
  public enum Kind {
    ATTRIBUTE,
    /** The one member, with all that is in it. */
    WHOLE,
    /** The same for a name that some row has more than once. */
    REPEATED,
    /** One object or element that is too wide, with only some of its own members. */
    PARTIAL,
    /** A {@link Total}. */
    TOTAL,
    /** One that no node is in for two rows, so that several rows' totals add up. */
    DISJOINT_TOTAL,
    /** A group's {@linkplain Key.Kind#WORD word} in JSON. In XML that is an attribute. */
    WORD,
    /** Objects or elements of one name, each with only some of its own members. */
    PRUNED,
    /** JSON arrays of one name. Its only member says what is copied of each item. */
    PRUNED_LIST
  }

  public Column(String name, Kind kind) {
    this(name, kind, List.of());
  }

  /** For the nodes that a step ends at. An item of a JSON array has no name to keep. */
  static Column of(Expr.Step last, Kind ofMembers) {
    String name = last.test().name() == null ? "*" : last.test().name();
    return new Column(
        name.equals("_") ? "item" : name,
        last.axis() == Axis.ATTRIBUTE ? Kind.ATTRIBUTE : ofMembers);
  }

  /** One for each name in a query, as if each were narrow. */
  static List<Column> forNamesIn(Program query) {
    return query.namedSteps().stream()
        .map(it ->
            new Column(
                String.valueOf(it.test().name()),
                it.axis() == Axis.ATTRIBUTE ? Kind.ATTRIBUTE : Kind.REPEATED))
        .filter(it -> isPlainName(it.name()))
        .toList();
  }

  /** Whether it is written as one text, in which its members have no cells of their own. */
  public boolean isPruned() {
    return kind == Kind.PRUNED || kind == Kind.PRUNED_LIST;
  }

  /** The step that leads to it. */
  public String step() {
    return kind == Kind.ATTRIBUTE ? "@" + name : name;
  }

  Expr step(int at) {
    return kind == Kind.ATTRIBUTE
        ? new Expr.Step(at, Axis.ATTRIBUTE, new NodeTest(NodeKind.ATTRIBUTE, name), List.of())
        : Paths.child(at, name, List.of());
  }

  /** Whether a step can have the name as it is, and it needs no namespace to be declared. */
  public static boolean isPlainName(String name) {
    return PLAIN_NAME.matcher(name).matches();
  }

  /**
   * The path from a row to each of these and of their members, a column before its members. It
   * doesn't go into a pruned one.
   */
  public static Stream<Located> all(List<Column> columns) {
    return all("", columns);
  }

  private static Stream<Located> all(String prefix, List<Column> columns) {
    return columns.stream()
        .flatMap(it ->
            Stream.concat(
                Stream.of(new Located(prefix + it.step(), it)),
                all(prefix + it.step() + "/", it.isPruned() ? List.of() : it.members)));
  }

  /** A column, and the path from a row to it. */
  public record Located(String path, Column column) {}

  static void write(List<Column> columns, DataOutput out) throws IOException {
    Wire.writeLong(out, columns.size());
    for (Column column : columns) {
      Wire.writeString(out, column.name);
      Wire.writeLong(out, column.kind.ordinal());
      write(column.members, out);
    }
  }

  static List<Column> read(DataInput in) throws IOException {
    List<Column> columns = new ArrayList<>();
    for (int left = Wire.readInt(in); left > 0; left--) {
      columns.add(new Column(Wire.readString(in), Kind.values()[Wire.readInt(in)], read(in)));
    }
    return List.copyOf(columns);
  }
}
