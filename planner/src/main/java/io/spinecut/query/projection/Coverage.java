package io.spinecut.query.projection;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.lower.function.Library;
import io.spinecut.query.lower.function.Traits;
import io.spinecut.query.lower.function.Traits.Flag;
import io.spinecut.query.lower.function.Traits.Gives;
import io.spinecut.query.lower.function.Traits.Takes;
import io.spinecut.query.projection.Projection.Part;
import io.spinecut.tree.NodeKind;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an expression gives the same on copies of rows as on the rows. It may go down
 * into their columns, or along a stored {@link Reach}, and use the values there. It may not
 * otherwise leave a row, show a node, or depend on the order of nodes from several rows, which
 * differs if rows lie inside one another. Whatever isn't listed here, or has no {@link Traits}, is
 * not covered.
 */
final class Coverage {
  /** What an expression's items are. */
  enum Items {
    DOCUMENT,
    ROWS,
    /** Of a {@link Column.Kind#PARTIAL} or a pruned column. */
    PARTS,
    /** Nodes that are copied with all that is in them. */
    COPIES,
    /** The same, where each of several rows may have its own copy of one node. */
    SHARED,
    VALUES
  }

  /**
   * What is known of a sequence.
   *
   * @param columns what its rows or parts have
   * @param ofSeveralRows whether it can have items from more than one row
   * @param isInOrder whether those are in the order that they have in the source
   * @param part whose rows its items are, if they are rows
   * @param place where in a row they lie, if a path of names leads there
   */
  record Shape(
      Items items,
      List<Column> columns,
      boolean ofSeveralRows,
      boolean isInOrder,
      @Nullable Part part,
      ColumnUses.@Nullable Place place) {
    static final Shape DOCUMENT = new Shape(Items.DOCUMENT, List.of(), null);
    static final Shape VALUES = new Shape(Items.VALUES, List.of(), null);

    Shape(Items items, List<Column> columns, ColumnUses.@Nullable Place place) {
      this(items, columns, false, true, null, place);
    }

    static Shape rowsOf(Part part, List<Column> columns, ColumnUses uses) {
      return part.side().isScalar()
          ? new Shape(Items.COPIES, columns, true, false, part, uses.row())
          : new Shape(Items.ROWS, columns, true, false, part, uses.row());
    }

    Shape one() {
      return new Shape(items, columns, false, true, part, place);
    }

    Shape several() {
      return new Shape(items, columns, true, false, part, place);
    }

    Shape severalInOrder() {
      return new Shape(items, columns, true, true, part, place);
    }

    /** An equal one, of which nothing is known by its identity. */
    Shape anew() {
      return new Shape(items, columns, ofSeveralRows, isInOrder, part, place);
    }

    Shape from(Shape start) {
      return !start.ofSeveralRows
          ? this
          : start.isInOrder && isInOrder ? severalInOrder() : several();
    }
  }

  /**
   * The context item, and the variables.
   *
   * @param isOutermost whether it is evaluated only once
   */
  record Scope(Shape item, Map<String, Shape> variables, boolean isOutermost) {
    Scope(Shape item, Map<String, Shape> variables) {
      this(item, variables, item.items == Items.DOCUMENT);
    }

    Scope at(Shape items) {
      return new Scope(items.one(), variables, false);
    }

    Scope inLoop() {
      return new Scope(item, variables, false);
    }

    Scope with(String variable, Shape value) {
      Map<String, Shape> more = new HashMap<>(variables);
      more.put(variable, value);
      return new Scope(item, more, isOutermost);
    }
  }

  /** Gives the shape of an expression that reads the document, once it has dealt with it. */
  interface Reader {
    @Nullable Shape read(Expr expr, Scope scope);
  }

  /** Ends the check. */
  static final class NotCovered extends RuntimeException {
    private static final long serialVersionUID = 1;

    NotCovered() {
      super(null, null, false, false);
    }
  }

  private final Reader reader;
  private final Set<Column> used = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The variables that {@linkplain #mayBeTime may have a time}. */
  private final Set<String> times = new HashSet<>();

  private final Set<String> lets = new HashSet<>();

  private final Set<Shape> withMembers = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The paths that are stored, and the way to their copies. */
  private final IdentityHashMap<Expr, Expr> reaches = new IdentityHashMap<>();

  /** The expressions of whose items it matters only which they are, and not how often. */
  private final Set<Expr> asSets = Collections.newSetFromMap(new IdentityHashMap<>());

  private final List<Expr> toHolder;

  /**
   * @param toHolder from a scalar row's value to what has its other columns
   */
  Coverage(Reader reader, List<Expr> toHolder) {
    this.toHolder = toHolder;
    this.reader = reader;
  }

  /** Notes that some rows have a key, and so are no scalars. */
  void noteKeyed(Shape rows) {
    withMembers.add(rows);
  }

  /**
   * How a key is computed in a projection.
   *
   * @param fromPart starts at what a group has of one side
   * @param used the columns that it reads, by identity
   */
  record StoredKey(Expr fromPart, Set<Column> used) {}

  /** Throws {@code BAD_PROJECTION} unless the part has all that the key needs. */
  static StoredKey storedKey(Part part, Key key, ColumnUses uses) {
    Coverage coverage = new Coverage((_, _) -> null, List.of());
    boolean isScalar = part.side().isScalar();
    boolean readsReach = Exprs.contains(key.expr(), it -> Reach.usedBy(it) != null);
    // Beside a scalar's own value there are only reaches, and one key reads either.
    List<Column> columns =
        part.columns().stream()
            .filter(it -> !isScalar || Ancestry.isReserved(it.name()) == readsReach)
            .toList();
    boolean isOwnValue = isScalar && !readsReach;
    Shape row =
        new Shape(isOwnValue ? Items.COPIES : Items.ROWS, columns, false, true, part, uses.row());
    try {
      var _ = coverage.values(key.values(), new Scope(row, Map.of()));
      require(isOwnValue || !coverage.used.isEmpty());
    } catch (NotCovered _) {
      throw Part.badKey();
    }
    if (key.kind() == Key.Kind.WORD) {
      return storedWord(part, key);
    }
    if (!isOwnValue) {
      return new StoredKey(coverage.withCopies(key.expr()), coverage.used);
    }
    coverage.used.addAll(columns);
    Expr own = part.side().ownColumn().step(key.expr().position());
    return new StoredKey(Paths.from(own, Paths.steps(key.expr())), coverage.used);
  }

  private static StoredKey storedWord(Part part, Key key) {
    int at = key.expr().position();
    Column word =
        part.columns().stream()
            .filter(it -> it.name().equals(Key.WORD_COLUMN))
            .findFirst()
            .orElse(new Column(Key.WORD_COLUMN, Column.Kind.ATTRIBUTE));
    Expr stored = new Expr.ContextItem(at);
    // What string gives would equal a JSON timestamp only as text, and not by its instant.
    Expr text =
        key.asksForText()
            ? Paths.call("string", stored)
            : new Expr.Call(at, "concat", List.of(stored, new Expr.StringLiteral(at, "")));
    return new StoredKey(new Expr.Path(at, word.step(at), text), Set.of(word));
  }

  private Expr withCopies(Expr expr) {
    return Exprs.map(onCopies(expr), this::withCopies);
  }

  /** The path to the copies if it is a stored reach, or else the expression as it is. */
  Expr onCopies(Expr expr) {
    return reaches.getOrDefault(expr, expr);
  }

  /**
   * A stored key has none. A zone's rules may change after the build, and arithmetic on dates or
   * durations gives no number.
   */
  static boolean hasCalendarWork(Expr key) {
    return Exprs.contains(key, new Coverage((_, _) -> null, List.of())::isCalendarWork);
  }

  private boolean isCalendarWork(Expr expr) {
    return Forms.calls(expr, Flag.CALENDAR)
        || (Forms.calls(expr, Flag.TAKES_PLACE) && Exprs.operands(expr).size() > 2)
        || (expr instanceof Expr.Arithmetic && mayBeTime(expr));
  }

  static void require(boolean isCovered) {
    if (!isCovered) {
      throw new NotCovered();
    }
  }

  /** An expression whose items are shown, in their order. */
  Shape shown(Expr expr, Scope scope) {
    Shape shape = of(expr, scope);
    require(shape.items == Items.VALUES && shape.isInOrder);
    return shape;
  }

  /** A row's member shows its value. One that shows as a node makes the query fail afterwards. */
  private void cell(Expr expr, Scope scope) {
    Shape shape = whole(of(expr, scope));
    require(shape.isInOrder && shape.part == null);
  }

  /** One whose items' values are taken. */
  Shape values(Expr expr, Scope scope) {
    return Shape.VALUES.from(whole(of(expr, scope)));
  }

  private static Shape whole(Shape shape) {
    require(Set.of(Items.VALUES, Items.COPIES, Items.SHARED).contains(shape.items));
    if (shape.place != null) {
      shape.place.needWhole();
    }
    return shape;
  }

  /** A row may be a scalar, which its copy is not. */
  void condition(Expr expr, Scope scope) {
    asSets.add(expr);
    Shape shape = of(expr, scope);
    require(
        (shape.items != Items.ROWS || withMembers.contains(shape))
            && shape.items != Items.DOCUMENT);
  }

  Shape of(Expr expr, Scope scope) {
    if (!scope.isOutermost && isOfWholeDocument(expr)) {
      return of(expr, new Scope(Shape.DOCUMENT, Map.of()));
    }
    if (reader.read(expr, scope) instanceof Shape read) {
      return read;
    }
    if (Reach.usedBy(expr) instanceof Reach.Use use
        && reached(expr, use, scope) instanceof Shape copies) {
      return copies;
    }
    if ((expr instanceof Expr.Comparison test && test.general())
        || Forms.calls(expr, Flag.IGNORES_REPEATS)) {
      asSets.addAll(Exprs.operands(expr));
    }
    return switch (expr) {
      case Expr.NumberLiteral _, Expr.StringLiteral _, Expr.LongList _ -> Shape.VALUES;
      case Expr.Variable variable when scope.variables.get(variable.name()) instanceof Shape it ->
          it;
      case Expr.ContextItem _ when scope.item.items != Items.DOCUMENT -> scope.item;
      case Expr.Step step -> step(step, scope);
      case Expr.Path(_, Expr left, Expr right) -> {
        if (asSets.contains(expr) && right instanceof Expr.Step) {
          asSets.add(left);
        }
        Shape start = of(left, scope);
        Shape end = onward(start, right, scope);
        requireNoRepeats(expr, start, end);
        yield end;
      }
      case Expr.SimpleMap(_, Expr left, Expr right) -> onward(of(left, scope), right, scope);
      case Expr.Filter(_, Expr base, Expr predicate) -> {
        Shape items = of(base, scope);
        require(items.isInOrder || Forms.isCondition(predicate));
        condition(predicate, scope.at(items));
        yield items;
      }
      case Expr.Arithmetic _, Expr.Negation _, Expr.Comparison _, Expr.Range _ -> {
        Exprs.operands(expr).forEach(it -> values(it, scope));
        yield Shape.VALUES;
      }
      case Expr.And _, Expr.Or _ -> {
        Exprs.operands(expr).forEach(it -> condition(it, scope));
        yield Shape.VALUES;
      }
      case Expr.ArrayConstructor row -> {
        row.members().forEach(it -> cell(it, scope));
        yield Shape.VALUES;
      }
      case Expr.Sequence _ -> {
        Exprs.operands(expr).forEach(it -> shown(it, scope));
        yield Shape.VALUES;
      }
      case Expr.If(_, Expr test, Expr then, Expr otherwise) -> {
        condition(test, scope);
        var _ = shown(then, scope);
        yield shown(otherwise, scope);
      }
      case Expr.Quantified(_, _, String variable, Expr source, Expr test) -> {
        condition(test, scope.with(variable, of(source, scope).one()).inLoop());
        yield Shape.VALUES;
      }
      case Expr.Flwor flwor -> flwor(flwor.clauses(), flwor.result(), scope, false);
      case Expr.Call call -> call(call, scope);
      default -> throw new NotCovered();
    };
  }

  /** Whether it is a total that is the same wherever it stands, and so is computed once. */
  private static boolean isOfWholeDocument(Expr expr) {
    return expr instanceof Expr.Call(_, String name, List<Expr> arguments)
        && (name.equals("count") || Forms.calls(expr, it -> it.takes() == Takes.BAG))
        && arguments.size() == 1
        && Relations.startsAtRoot(arguments.getFirst())
        && Exprs.variables(expr).isEmpty();
  }

  /** A path has a node once, however many rows lead to it. */
  private void requireNoRepeats(Expr path, Shape start, Shape end) {
    require(
        !start.ofSeveralRows
            || asSets.contains(path)
            || (start.items != Items.SHARED && end.items != Items.SHARED));
  }

  /** Null unless it starts at rows, and leaves what they have copied whole. */
  private @Nullable Shape reached(Expr path, Reach.Use use, Scope scope) {
    Expr base = use.start();
    while (base instanceof Expr.Filter filter) {
      base = filter.base();
    }
    Shape rows =
        base instanceof Expr.Variable(_, String name)
            ? scope.variables.get(name)
            : base instanceof Expr.ContextItem ? scope.item : null;
    Reach reach = use.reach();
    if (rows == null || !(rows.part instanceof Part part) || rows.place == null) {
      return null;
    }
    Column column =
        rows.columns.stream()
            .filter(it -> it.name().equals(reach.columnName()) || it.equals(Reach.ANY))
            .findFirst()
            .orElse(null);
    if (column == null) {
      return null;
    }
    Shape start = of(use.start(), scope);
    boolean isOwn = part.side().isFlat() && !reach.goesUp();
    Shape copies = new Shape(isOwn ? Items.COPIES : Items.SHARED, List.of(), null);
    requireNoRepeats(path, start, copies);
    use.conditions().forEach(it -> condition(it, scope.at(copies)));
    rows.place.need(reach);
    used.add(column);
    used.addAll(column.members());
    Column stored = reach.column(false);
    int at = path.position();
    List<Expr> steps =
        Paths.both(
            rows.items == Items.COPIES ? toHolder : List.of(),
            List.of(stored.step(at), stored.members().getFirst().step(at)));
    reaches.put(path, Paths.from(use.start(), Paths.filtered(steps, use.conditions())));
    return copies.from(start);
  }

  private Shape onward(Shape start, Expr right, Scope scope) {
    require(start.isInOrder || !Exprs.usesPosition(right));
    return of(right, scope.at(start)).from(start);
  }

  private Shape step(Expr.Step step, Scope scope) {
    ColumnUses.Place place = scope.item.place == null ? null : scope.item.place.after(step);
    Shape reached =
        switch (scope.item.items) {
          case ROWS, PARTS -> column(step, scope.item.columns, place);
          case COPIES, SHARED -> {
            // The copy of a JSON item has another name than the item.
            require(
                Set.of(Axis.CHILD, Axis.ATTRIBUTE, Axis.DESCENDANT).contains(step.axis())
                    || (step.axis() == Axis.DESCENDANT_OR_SELF && step.test().name() == null));
            yield new Shape(scope.item.items, List.of(), place);
          }
          case DOCUMENT, VALUES -> throw new NotCovered();
        };
    step.predicates().forEach(it -> condition(it, scope.at(reached)));
    return reached;
  }

  private Shape column(Expr.Step step, List<Column> columns, ColumnUses.@Nullable Place place) {
    boolean isAttribute = step.axis() == Axis.ATTRIBUTE;
    require(isAttribute || step.axis() == Axis.CHILD);
    require(step.test().kind() == (isAttribute ? NodeKind.ATTRIBUTE : NodeKind.ELEMENT));
    Column column =
        columns.stream()
            .filter(it -> it.name().equals(step.test().name()))
            .filter(it -> (it.kind() == Column.Kind.ATTRIBUTE) == isAttribute)
            .findFirst()
            .orElseThrow(NotCovered::new);
    used.add(column);
    Items items =
        column.kind() == Column.Kind.PARTIAL || column.isPruned() ? Items.PARTS : Items.COPIES;
    return new Shape(items, column.members(), place);
  }

  /**
   * @param isInLoopOverRows whether the clauses follow one, whose order a projection doesn't keep
   */
  Shape flwor(List<Clause> clauses, Expr result, Scope outer, boolean isInLoopOverRows) {
    Scope scope = outer;
    boolean loopsOverRows = isInLoopOverRows;
    for (Clause clause : clauses) {
      switch (clause) {
        case Clause.Let let -> {
          lets.add(let.variable());
          scope = scope.with(let.variable(), bound(let.variable(), let.value(), scope));
        }
        case Clause.Where where -> condition(where.condition(), scope);
        case Clause.For(_, String variable, String counter, Expr source) -> {
          Shape items = bound(variable, source, scope);
          require(counter == null || !items.ofSeveralRows);
          loopsOverRows |= items.ofSeveralRows;
          scope = scope.with(variable, items.one()).inLoop();
          scope = counter == null ? scope : scope.with(counter, Shape.VALUES);
        }
        case Clause.OrderBy order -> {
          for (Clause.OrderKey key : order.keys()) {
            var _ = values(key.value(), scope);
          }
        }
        case Clause.Count _ -> throw new NotCovered();
        case Clause.GroupBy group -> {
          require(!loopsOverRows || Collections.disjoint(group.variables(), times));
          scope = regrouped(scope, group.variables(), loopsOverRows);
          loopsOverRows = false;
        }
      }
    }
    Shape items = of(result, scope);
    // A new shape, since what is known of one by its identity holds only inside the clauses.
    return loopsOverRows ? items.several() : items.anew();
  }

  /** The loop's nodes become those of several rows, and so do the values of a loop over rows. */
  private static Scope regrouped(Scope scope, List<String> keys, boolean loopsOverRows) {
    Map<String, Shape> variables = new HashMap<>(scope.variables);
    variables.replaceAll(
        (_, it) -> it.items == Items.VALUES && !loopsOverRows ? it.anew() : it.several());
    for (String key : keys) {
      Shape value = scope.variables.getOrDefault(key, Shape.DOCUMENT);
      require(!whole(value).ofSeveralRows);
      variables.put(key, Shape.VALUES);
    }
    return new Scope(scope.item, variables, false);
  }

  private Shape call(Expr.Call call, Scope scope) {
    if (!(Library.traitsOf(call.name()) instanceof Traits traits)) {
      throw new NotCovered();
    }
    List<Expr> arguments = call.arguments();
    switch (traits.takes()) {
      case NOTHING -> {}
      case POSITION -> require(scope.item.items != Items.DOCUMENT);
      case TRUTH -> arguments.forEach(it -> condition(it, scope));
      case SIZE -> arguments.forEach(it -> counted(it, scope));
      case BAG -> {
        Expr all = arguments.getFirst();
        require(values(all, scope).isInOrder || traits.gives() != Gives.VALUES || !mayBeTime(all));
        arguments.stream().skip(1).forEach(it -> shown(it, scope));
      }
      case VALUES -> {
        List<Expr> read =
            arguments.isEmpty() ? List.of(new Expr.ContextItem(call.position())) : arguments;
        read.forEach(it -> values(it, scope));
      }
      case EACH, LIST -> {
        require(!arguments.isEmpty());
        Shape first = whole(of(arguments.getFirst(), scope));
        require(first.isInOrder || traits.takes() == Takes.EACH);
        arguments.stream().skip(1).forEach(it -> values(it, scope));
        return traits.gives() == Gives.ITEMS ? first : Shape.VALUES.from(first);
      }
    }
    return Shape.VALUES;
  }

  /** Equal instants can be written in different zones, and the first of them is shown. */
  boolean mayBeTime(Expr expr) {
    return switch (expr) {
      case Expr.Call _ when Forms.calls(expr, it -> it.takes() == Takes.VALUES) ->
          Forms.calls(expr, it -> it.gives() == Gives.TIME);
      case Expr.Variable variable -> times.contains(variable.name());
      case Expr.Step _, Expr.Comparison _ -> false;
      default -> Exprs.operands(expr).stream().anyMatch(this::mayBeTime);
    };
  }

  /** Whether a {@code let} has bound that name. A loop's variable has exactly one item. */
  boolean mayBeEmpty(String variable) {
    return lets.contains(variable);
  }

  /** The shape of what a variable is bound to. */
  Shape bound(String variable, Expr value, Scope scope) {
    Shape shape = of(value, scope);
    if (shape.items == Items.VALUES && mayBeTime(value)) {
      times.add(variable);
    }
    // A group's key is known by its shape, which only another name for it may have.
    return shape.items == Items.VALUES && !(value instanceof Expr.Variable) ? shape.anew() : shape;
  }

  private void counted(Expr items, Scope scope) {
    if (items instanceof Expr.Call(_, String name, List<Expr> arguments)
        && name.equals("distinct-values")
        && arguments.size() == 1) {
      asSets.add(arguments.getFirst());
      var _ = values(arguments.getFirst(), scope);
    } else {
      var _ = of(items, scope);
    }
  }
}
