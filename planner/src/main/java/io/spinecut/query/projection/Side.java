package io.spinecut.query.projection;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.PlanWriter;
import io.spinecut.query.logical.Program;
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
  private final @Nullable ColumnPaths named;

  /**
   * Throws {@code BAD_PROJECTION}.
   *
   * @param rows a path of names from the root
   * @param key starts at a row
   */
  Side(Expr rows, Expr key) {
    List<Expr> steps = Paths.steps(rows);
    if (!(steps.getLast() instanceof Expr.Step last)) {
      throw badRows();
    }
    Expr path = Paths.joined(Paths.unfiltered(steps));
    ancestry = Ancestry.of(Paths.steps(path));
    this.rows = ancestry == null ? path : ancestry.rows();
    bareRows = ancestry == null ? path : ancestry.bareRows();
    this.key = Paths.normalized(key);
    keyKind = kindOf(Paths.steps(this.key).getLast());
    ColumnPaths columns = ColumnPaths.of(last.predicates());
    if (columns == null || !isPathOfNames(Paths.steps(bareRows))) {
      throw badRows();
    }
    named = last.predicates().isEmpty() || Paths.readsOwnValue(this.key) ? null : columns;
    if (!hasDistinctNames()) {
      throw Definition.refusal("two of its columns would have one name, so leave one out");
    }
    if (Exprs.contains(this.key, it -> it instanceof Expr.Variable)) {
      throw Definition.refusal("the key has no variables");
    }
  }

  private Side(Side like, @Nullable Ancestry ancestry, @Nullable ColumnPaths named) {
    this.ancestry = ancestry;
    this.named = like.isScalar() ? null : named;
    rows = ancestry == null ? like.rows : ancestry.rows();
    bareRows = like.bareRows;
    key = like.key;
    keyKind = like.keyKind;
  }

  /** The names of totals and of what is taken along are digests. */
  private boolean hasDistinctNames() {
    List<Column> added = withAncestry(totals().stream().map(it -> it.column(false)).toList());
    return added.stream().map(Column::name).distinct().count() == added.size();
  }

  private static RuntimeException badRows() {
    return Definition.refusal(
        "the rows are a path from the root, such as //post. Predicates only name columns, of the rows and of one earlier step: //thread[@lang]//post[score]");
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

  /** The columns that its rows are to have, or null for all the narrow ones. */
  public @Nullable ColumnPaths named() {
    return named;
  }

  /** The one that a column has, if any. */
  public @Nullable Total totalIn(Column column) {
    return totals().stream()
        .filter(it -> it.columnName().equals(column.name()))
        .findFirst()
        .orElse(null);
  }

  private List<Total> totals() {
    return named == null ? List.of() : named.totals();
  }

  /** Those that its key is computed from. Throws {@code BAD_PROJECTION} if it needs more. */
  public ColumnPaths keyPaths() {
    var uses = new ColumnUses();
    var any = new Projection.Part(this, Column.forNamesIn(new Program(List.of(), key)), 0);
    if (Coverage.columnsOf(any, uses).isEmpty()) {
      throw Projection.Part.badKey();
    }
    return uses.paths();
  }

  Side naming(ColumnPaths columns) {
    return new Side(this, ancestry, columns);
  }

  /** With the columns of both, which are of one {@link #family}. */
  Side plus(Side other) {
    return new Side(
        this,
        ancestry == null || other.ancestry == null ? null : ancestry.plus(other.ancestry),
        named == null || other.named == null ? null : named.plus(other.named));
  }

  public boolean hasRowsOf(Side other) {
    return Paths.areSame(other.rows, rows);
  }

  /** As a definition has them. */
  String definedRows() {
    return Spelling.of(rows) + (named == null ? "" : named);
  }

  Expr key() {
    return key;
  }

  /** Whether a query's path has its rows, and reads no more of an ancestor than they take along. */
  boolean hasRows(Expr path) {
    return ancestry == null
        ? Paths.areSame(path, rows)
        : Ancestry.of(Paths.steps(path)) instanceof Ancestry other && ancestry.includes(other);
  }

  /** Whether a query's expression, which starts at a row, is the key. */
  boolean hasKey(Expr expr) {
    return Paths.areSame(Paths.normalized(expr), key);
  }

  /** Whether it is a string that is computed from the key, and from nothing else of a row. */
  boolean determines(Expr expr) {
    return !isScalar() && expr instanceof Expr.Call && readsOnlyKey(expr);
  }

  private boolean readsOnlyKey(Expr expr) {
    return hasKey(expr)
        || expr instanceof Expr.StringLiteral
        || expr instanceof Expr.NumberLiteral
        || (expr instanceof Expr.Call call
            && isAmong(call, STRING_FUNCTIONS)
            && !call.arguments().isEmpty()
            && call.arguments().stream().allMatch(this::readsOnlyKey));
  }

  /** The same for all spellings that differ only in spaces, brackets and abbreviations. */
  String identity() {
    return PlanWriter.key(rows) + PlanWriter.key(key) + (named == null ? "" : named);
  }

  /** The same for sides that differ only in their columns, and in what they take along. */
  String family() {
    return String.join(
        " ", rowsText(), keyText(), ancestry == null ? "" : ancestry.ancestorsText());
  }
}
