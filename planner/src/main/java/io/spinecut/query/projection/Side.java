package io.spinecut.query.projection;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.PlanWriter;
import io.spinecut.tree.NodeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
  private final Expr bareRows;
  private final @Nullable Ancestry ancestry;
  private final Expr key;
  private final KeyKind keyKind;

  /**
   * Throws {@code BAD_PROJECTION}.
   *
   * @param rows a path of names from the root
   * @param key starts at a row
   */
  Side(Expr rows, Expr key) {
    ancestry = Ancestry.of(Paths.steps(rows));
    this.rows = ancestry == null ? rows : ancestry.rows();
    bareRows = ancestry == null ? rows : ancestry.bareRows();
    this.key = Paths.normalized(key);
    keyKind = kindOf(Paths.steps(this.key).getLast());
    if (!isPathOfNames(Paths.steps(bareRows))) {
      throw Definition.refusal(
          "the rows are a path from the root, such as //post. Only one earlier step has predicates, which name what they take along from there: //thread[@lang]//post");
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
        && steps.stream().skip(1).allMatch(Paths::goesDown);
  }

  /** A path that selects them. */
  public String rowsText() {
    return Spelling.of(bareRows);
  }

  public @Nullable Ancestry ancestry() {
    return ancestry;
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

  /** The column that has a scalar row's value. */
  public Column ownColumn() {
    return Column.of((Expr.Step) Paths.steps(rows).getLast(), Column.Kind.WHOLE);
  }

  /** Some columns of its rows, and then those that they take along. */
  public List<Column> withAncestry(List<Column> own) {
    return ancestry == null ? own : Paths.both(own, ancestry.columns());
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
