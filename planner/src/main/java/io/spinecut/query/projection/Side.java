package io.spinecut.query.projection;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.PlanWriter;
import io.spinecut.tree.NodeKind;
import java.util.List;
import java.util.Set;

/** Some rows and their key. A projection has one side, or the two of a join. */
public final class Side {
  private static final String STRING_FUNCTIONS =
      """
      string concat substring substring-before substring-after normalize-space upper-case \
      lower-case translate replace xs:string format-date format-dateTime\
      """;
  private static final String NUMBER_FUNCTIONS =
      """
      string-length number abs floor ceiling round hash count xs:integer xs:decimal \
      year-from-date year-from-dateTime to-unix-time\
      """;

  /** What a key's values are. Computed ones sort as they group, since none has a time zone. */
  public enum KeyKind {
    /** A node's value, which may be of any JSON type. */
    NODE,
    STRING,
    NUMBER
  }

  private final Expr rows;
  private final Expr key;
  private final KeyKind keyKind;

  /**
   * Throws {@code BAD_PROJECTION}.
   *
   * @param rows a path of names from the root
   * @param key starts at a row
   */
  Side(Expr rows, Expr key) {
    this.rows = rows;
    this.key = Paths.normalized(key);
    keyKind = kindOf(Paths.steps(this.key).getLast());
    if (!isPathOfNames(Paths.steps(rows))) {
      throw Definition.refusal("the rows are a path from the root, with no predicate: //post");
    }
    if (Exprs.contains(this.key, it -> it instanceof Expr.Variable)) {
      throw Definition.refusal("the key has no variables");
    }
  }

  private static KeyKind kindOf(Expr last) {
    return switch (last) {
      case Expr.Step _, Expr.ContextItem _ -> KeyKind.NODE;
      case Expr.Call call when isAmong(call, STRING_FUNCTIONS) -> KeyKind.STRING;
      case Expr.Call call when isAmong(call, NUMBER_FUNCTIONS) -> KeyKind.NUMBER;
      case Expr.Arithmetic _ -> KeyKind.NUMBER;
      default ->
          throw Definition.refusal(
              "the key is a path from a row, or a string or a number that is made from one");
    };
  }

  private static boolean isAmong(Expr.Call call, String names) {
    return List.of(names.split(" ")).contains(call.name());
  }

  private static boolean isPathOfNames(List<Expr> steps) {
    return steps.getFirst() instanceof Expr.Root
        && steps.getLast() instanceof Expr.Step last
        && (last.test().kind() == NodeKind.ELEMENT || last.test().kind() == NodeKind.ATTRIBUTE)
        && steps.stream().skip(1).allMatch(Side::goesDown);
  }

  private static boolean goesDown(Expr expr) {
    return expr instanceof Expr.Step step
        && step.predicates().isEmpty()
        && Set.of(Axis.CHILD, Axis.ATTRIBUTE, Axis.DESCENDANT, Axis.DESCENDANT_OR_SELF)
            .contains(step.axis());
  }

  public String rowsText() {
    return Spelling.of(rows);
  }

  public String keyText() {
    return Spelling.of(key);
  }

  public KeyKind keyKind() {
    return keyKind;
  }

  /** Whether the key is computed from a row's own value. Such a row is copied whole. */
  public boolean isScalar() {
    return Paths.readsOwnValue(key);
  }

  /** The only column of a scalar row. An item of a JSON array has no name to keep. */
  public Column ownColumn() {
    Expr.Step last = (Expr.Step) Paths.steps(rows).getLast();
    String name = last.test().name() == null ? "*" : last.test().name();
    return new Column(
        name.equals("_") ? "item" : name,
        last.axis() == Axis.ATTRIBUTE ? Column.Kind.ATTRIBUTE : Column.Kind.WHOLE);
  }

  public boolean hasRowsOf(Side other) {
    return hasRows(other.rows);
  }

  Expr rows() {
    return rows;
  }

  Expr key() {
    return key;
  }

  boolean hasRows(Expr path) {
    return Paths.areSame(path, rows);
  }

  /** Whether a query's expression, which starts at a row, is the key. */
  boolean hasKey(Expr expr) {
    return Paths.areSame(Paths.normalized(expr), key);
  }

  /** The same for all spellings that differ only in spaces, brackets and abbreviations. */
  String identity() {
    return PlanWriter.key(rows) + PlanWriter.key(key);
  }
}
