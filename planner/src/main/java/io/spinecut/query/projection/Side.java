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
  private static final String COUNTING = "distinct-values";
  private static final int MOST_KEYS = 6;

  private final Expr rows;
  private final Expr bareRows;
  private final @Nullable Ancestry ancestry;
  private final Expr key;
  private final List<Key> keys;
  private final @Nullable Key counted;
  private final @Nullable ColumnPaths named;

  /**
   * Throws {@code BAD_PROJECTION}.
   *
   * @param rows a path of names from the root
   * @param key starts at a row. Several are written {@code [a, b]}, and the last may then be {@code
   *     distinct-values(c)}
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
    List<Expr> all = membersOf(this.key);
    if (all.isEmpty() || all.size() > MOST_KEYS) {
      throw Definition.refusal("a side has 1 to " + MOST_KEYS + " keys");
    }
    counted =
        all.size() > 1 && Relations.onlyArgument(all.getLast(), COUNTING) instanceof Expr value
            ? new Key(value)
            : null;
    keys = all.stream().limit(all.size() - (counted == null ? 0 : 1)).map(Key::new).toList();
    if (keys.stream().filter(it -> it.kind() == Key.Kind.WORD).count() > 1
        || (counted != null && counted.kind() == Key.Kind.WORD)) {
      throw Definition.refusal("only one key may have several values, and it is not counted");
    }
    ColumnPaths columns = ColumnPaths.of(last.predicates());
    if (columns == null || !isPathOfNames(Paths.steps(bareRows))) {
      throw badRows();
    }
    named = isScalar() ? columns.onlyReaches() : last.predicates().isEmpty() ? null : columns;
    if (!hasDistinctNames()) {
      throw Definition.refusal("two of its columns would have one name, so leave one out");
    }
    if (Exprs.contains(this.key, it -> it instanceof Expr.Variable)) {
      throw Definition.refusal("the key has no variables");
    }
    if (Coverage.hasCalendarWork(this.key)) {
      throw Definition.refusal("the key has no time zones or durations");
    }
  }

  private Side(Side like, @Nullable Ancestry ancestry, @Nullable ColumnPaths named) {
    this.ancestry = ancestry;
    this.named = like.isScalar() && named != null ? named.onlyReaches() : named;
    rows = ancestry == null ? like.rows : ancestry.rows();
    bareRows = like.bareRows;
    key = like.key;
    keys = like.keys;
    counted = like.counted;
  }

  static List<Expr> membersOf(Expr key) {
    return key instanceof Expr.ArrayConstructor several ? several.members() : List.of(key);
  }

  /** Some keys as one expression. */
  static Expr keyOf(List<Expr> keys) {
    return keys.size() == 1
        ? keys.getFirst()
        : new Expr.ArrayConstructor(keys.getFirst().position(), keys, List.of());
  }

  /** The key of a side whose groups nest their rows once more, under a value. */
  static Expr keyCounting(Expr key, Expr value) {
    return keyOf(Paths.both(membersOf(key), List.of(Paths.call(COUNTING, value))));
  }

  /** The names of totals and of what is taken along are digests. */
  private boolean hasDistinctNames() {
    List<Column> added =
        withAncestry(
            Paths.both(
                totals().stream().map(it -> it.column(false)).toList(),
                named == null
                    ? List.of()
                    : named.reaches().stream().map(it -> it.column(false)).toList()));
    return added.stream().map(Column::name).distinct().count() == added.size();
  }

  private static RuntimeException badRows() {
    return Definition.refusal(
        "the rows are a path from the root, such as //post. Predicates only name columns, of the rows and of one earlier step: //thread[@lang]//post[score]");
  }

  static boolean isPathOfNames(List<Expr> steps) {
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

  /** Those of its groups. */
  public List<Key> keys() {
    return keys;
  }

  /** The key under each of whose values a row is copied, if any. */
  public @Nullable Key words() {
    return keys.stream().filter(it -> it.kind() == Key.Kind.WORD).findFirst().orElse(null);
  }

  /** The value under which a group's rows are nested once more, if any. */
  public @Nullable Key counted() {
    return counted;
  }

  /** Whether it has all of its rows' narrow columns. */
  public boolean isWide() {
    return named == null && !isScalar();
  }

  /** Whether none of its rows can lie inside another. */
  boolean isFlat() {
    return !Paths.descends(Paths.steps(bareRows));
  }

  /** Those of its rows and of its keys. */
  public List<Reach> reaches() {
    return (named == null ? keyPaths() : named.plus(keyPaths())).reaches();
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
    for (Key it : keys) {
      var _ = Coverage.storedKey(imagined(), it, uses);
    }
    return uses.paths();
  }

  /**
   * The paths from the root that the counted value goes back to. Throws {@code BAD_PROJECTION}
   * unless it could be a key.
   */
  public List<String> ownersOfCounted() {
    var uses = new ColumnUses();
    if (counted != null) {
      var _ = Coverage.storedKey(imagined(), counted, uses);
    }
    return uses.paths().reaches().stream().flatMap(it -> it.owners().stream()).toList();
  }

  private Projection.Part imagined() {
    List<Column> named = Column.forNamesIn(new Program(List.of(), key));
    return new Projection.Part(this, Paths.both(named, List.of(Reach.ANY)), 0);
  }

  Side naming(ColumnPaths columns) {
    return new Side(this, ancestry, columns);
  }

  /** With the columns of both, which are of one {@link #family}. */
  Side plus(Side other) {
    ColumnPaths both =
        named != null && other.named != null
            ? named.plus(other.named)
            : !isScalar() ? null : named == null ? other.named : named;
    return new Side(
        this,
        ancestry == null || other.ancestry == null ? null : ancestry.plus(other.ancestry),
        both);
  }

  public boolean hasRowsOf(Side other) {
    return Paths.areSame(other.rows, rows);
  }

  /** As a definition has them. */
  String definedRows() {
    return Spelling.of(rows) + (named == null ? "" : named);
  }

  /** That of its groups. */
  Expr key() {
    return keyOf(keys.stream().map(Key::expr).toList());
  }

  /** Whether a query's path has its rows, and reads no more of an ancestor than they take along. */
  boolean hasRows(Expr path) {
    return ancestry == null
        ? Paths.areSame(path, rows)
        : Ancestry.of(Paths.steps(path)) instanceof Ancestry other && ancestry.includes(other);
  }

  /** Whether a query's expression, which starts at a row, can be read as the key. */
  boolean hasKey(Expr expr) {
    return Paths.areSame(Paths.normalized(expr), key()) && !Key.judgesStrings(expr);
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
