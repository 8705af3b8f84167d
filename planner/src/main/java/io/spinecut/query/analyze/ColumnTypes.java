package io.spinecut.query.analyze;

import static io.spinecut.results.rows.Column.Type.BOOLEAN;
import static io.spinecut.results.rows.Column.Type.DATE;
import static io.spinecut.results.rows.Column.Type.INSTANT;
import static io.spinecut.results.rows.Column.Type.INTEGER;
import static io.spinecut.results.rows.Column.Type.JSON;
import static io.spinecut.results.rows.Column.Type.STRING;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.logical.Program;
import io.spinecut.query.lower.value.UnquotedCells;
import io.spinecut.results.rows.Column;
import io.spinecut.results.rows.ColumnSurvey;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.Profile;
import io.spinecut.tree.UnquotedStrings;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Works out the types of a table's columns from the query and the document's profile, so that they
 * don't depend on which rows pass. The rows can only widen them, so no guess here loses a value.
 */
public final class ColumnTypes {
  public static final int CORRELATION_PLACES = 13;

  /** It is shown as a string, and no other string can be added up. */
  private static final ItemKinds DURATION = ItemKinds.of(STRING);

  private static final int QUOTIENT_PLACES = 18;
  private static final String CONTEXT = ".";

  private final Program program;
  private final Profile profile;
  private final Map<String, ItemKinds> functions = new HashMap<>();
  private final List<ItemKinds> columns = new ArrayList<>();

  private ColumnTypes(Program program, Profile profile) {
    this.program = program;
    this.profile = profile;
  }

  public static List<ColumnSurvey> of(Program program, Profile profile) {
    ColumnTypes types = new ColumnTypes(program, profile);
    ItemKinds items = types.of(program.body(), Map.of(CONTEXT, ItemKinds.of(Labels.DOCUMENT)));
    return (types.columns.isEmpty() ? List.of(items) : types.columns)
        .stream()
            .map(types::values)
            .map(column -> ColumnSurvey.of(column.types(), column.places()))
            .toList();
  }

  private ItemKinds of(Expr expr, Map<String, ItemKinds> scope) {
    return switch (expr) {
      case Expr.NumberLiteral it -> ItemKinds.number(it.value().stripTrailingZeros().scale());
      case Expr.StringLiteral _ -> ItemKinds.of(STRING);
      case Expr.Variable it -> scope.getOrDefault(it.name(), ItemKinds.NOTHING);
      case Expr.ContextItem _ -> scope.getOrDefault(CONTEXT, ItemKinds.NOTHING);
      case Expr.Step it ->
          ItemKinds.of(
              Labels.of(it.test())
                  .and(it.axis() == Axis.ATTRIBUTE ? Labels.ATTRIBUTES : Labels.NODES));
      case Expr.Path it -> of(it.right(), with(scope, CONTEXT, of(it.left(), scope)));
      case Expr.SimpleMap it -> of(it.right(), with(scope, CONTEXT, of(it.left(), scope)));
      case Expr.Filter it -> of(it.base(), scope);
      case Expr.Sequence _, Expr.SetOperation _ -> any(Exprs.operands(expr), scope);
      case Expr.If it -> any(List.of(it.then(), it.otherwise()), scope);
      case Expr.ArrayConstructor row -> addRow(row, scope);
      case Expr.Range _ -> ItemKinds.number(0);
      case Expr.Negation it -> ItemKinds.number(values(of(it.operand(), scope)).places());
      case Expr.Arithmetic it -> ofArithmetic(it, scope);
      case Expr.Comparison _, Expr.NodeComparison _, Expr.And _, Expr.Or _, Expr.Quantified _ ->
          ItemKinds.of(BOOLEAN);
      case Expr.Flwor it -> ofFlwor(it, new HashMap<>(scope));
      case Expr.Call it -> ofCall(it, scope);
      default -> ItemKinds.NOTHING;
    };
  }

  private ItemKinds any(List<Expr> exprs, Map<String, ItemKinds> scope) {
    return exprs.stream().map(each -> of(each, scope)).reduce(ItemKinds.NOTHING, ItemKinds::or);
  }

  private ItemKinds addRow(Expr.ArrayConstructor row, Map<String, ItemKinds> scope) {
    for (int at = 0; at < row.members().size(); at++) {
      ItemKinds cell = of(row.members().get(at), scope);
      if (at < columns.size()) {
        columns.set(at, columns.get(at).or(cell));
      } else {
        columns.add(cell);
      }
    }
    return ItemKinds.NOTHING;
  }

  private ItemKinds ofArithmetic(Expr.Arithmetic sum, Map<String, ItemKinds> scope) {
    ItemKinds first = of(sum.left(), scope);
    ItemKinds second = of(sum.right(), scope);
    if (isDate(first) || isDate(second)) {
      return isDate(first) && isDate(second) ? DURATION : isDate(first) ? first : second;
    }
    if (first.equals(DURATION) || second.equals(DURATION)) {
      return sum.operator() == Expr.Operator.DIVIDE && second.equals(DURATION)
          ? ItemKinds.number(QUOTIENT_PLACES)
          : DURATION;
    }
    int left = values(first).places();
    int right = values(second).places();
    return ItemKinds.number(
        switch (sum.operator()) {
          case ADD, SUBTRACT, MODULO -> Math.max(left, right);
          case MULTIPLY -> left + right;
          case DIVIDE -> Math.max(left, QUOTIENT_PLACES);
          case INTEGER_DIVIDE -> 0;
        });
  }

  private static boolean isDate(ItemKinds items) {
    return items.types().contains(DATE) || items.types().contains(INSTANT);
  }

  private ItemKinds ofFlwor(Expr.Flwor flwor, Map<String, ItemKinds> scope) {
    for (Clause clause : flwor.clauses()) {
      if (clause instanceof Clause.For(_, String variable, String counter, Expr source)) {
        scope.put(variable, of(source, scope));
        if (counter != null) {
          scope.put(counter, ItemKinds.number(0));
        }
      } else if (clause instanceof Clause.Let(_, String variable, Expr value)) {
        scope.put(variable, of(value, scope));
      } else if (clause instanceof Clause.Count(_, String variable)) {
        scope.put(variable, ItemKinds.number(0));
      }
    }
    return of(flwor.result(), scope);
  }

  private ItemKinds ofCall(Expr.Call call, Map<String, ItemKinds> scope) {
    List<Expr> arguments = call.arguments();
    if (program.function(call.name(), arguments.size()).isPresent()) {
      return ofOwnFunction(call, scope);
    }
    ItemKinds first =
        of(arguments.isEmpty() ? new Expr.ContextItem(0) : arguments.getFirst(), scope);
    int places = values(first).places();
    if (first.equals(DURATION) && call.name().matches("sum|avg|median|quantile")) {
      return DURATION;
    }
    return switch (call.name()) {
      case "xs:dayTimeDuration",
          "xs:yearMonthDuration",
          "implicit-timezone",
          "timezone-from-date",
          "timezone-from-dateTime" ->
          DURATION;
      // With a zone, a date is shown as a string.
      case "adjust-date-to-timezone" -> ItemKinds.of(STRING);
      case "head",
          "tail",
          "reverse",
          "sort",
          "subsequence",
          "unordered",
          "zero-or-one",
          "one-or-more",
          "exactly-one",
          "outermost",
          "innermost",
          "data",
          "distinct-values" ->
          first;
      case "min", "max" -> first.types().isEmpty() ? extremeOfNodes(values(first)) : first;
      case "sum", "abs", "number", "quantile", "xs:decimal", "xs:double", "xs:float" ->
          ItemKinds.number(places);
      case "random" -> ItemKinds.number(QUOTIENT_PLACES);
      case "variance", "variance-pop", "stddev", "stddev-pop" ->
          ItemKinds.number(Math.max(2 * places, QUOTIENT_PLACES));
      case "corr" -> ItemKinds.number(CORRELATION_PLACES);
      case "median" -> ItemKinds.number(places + 1);
      case "avg", "math:sqrt", "math:log", "math:log10", "math:exp", "math:pow" ->
          ItemKinds.number(Math.max(places, QUOTIENT_PLACES));
      case "round", "round-half-to-even" ->
          ItemKinds.number(
              arguments.size() == 2 && arguments.getLast() instanceof Expr.NumberLiteral kept
                  ? Math.min(places, kept.value().intValue())
                  : 0);
      case "count",
          "position",
          "last",
          "floor",
          "ceiling",
          "hash",
          "edit-distance",
          "string-length",
          "day-of-week",
          "to-unix-time",
          "xs:integer",
          "xs:long",
          "xs:int" ->
          ItemKinds.number(0);
      case String name when name.matches(".*-from-(date|dateTime|duration)") -> ItemKinds.number(0);
      case "exists",
          "empty",
          "not",
          "boolean",
          "true",
          "false",
          "deep-equal",
          "has-children",
          "has-position",
          "contains",
          "starts-with",
          "ends-with",
          "matches",
          "xs:boolean" ->
          ItemKinds.of(BOOLEAN);
      // A date keeps the zone of its time, and is then shown as a string.
      case "xs:date" -> ItemKinds.of(first.types().contains(INSTANT) ? STRING : DATE);
      case "xs:dateTime", "from-unix-time", "parse-ietf-date", "adjust-dateTime-to-timezone" ->
          ItemKinds.of(INSTANT);
      // A column of which nothing is known is one of strings.
      default -> ItemKinds.NOTHING;
    };
  }

  /** XML's values are taken as numbers there, and JSON's keep their types. */
  private static ItemKinds extremeOfNodes(ItemKinds values) {
    return values.types().isEmpty() ? ItemKinds.number(values.places()) : values;
  }

  /** A function is read once, with its first arguments. Its calls of itself add nothing. */
  private ItemKinds ofOwnFunction(Expr.Call call, Map<String, ItemKinds> scope) {
    var function = program.function(call.name(), call.arguments().size()).orElseThrow();
    String key = call.name() + "#" + call.arguments().size();
    if (functions.putIfAbsent(key, ItemKinds.NOTHING) instanceof ItemKinds known) {
      return known;
    }
    Map<String, ItemKinds> inner = new HashMap<>();
    for (int at = 0; at < call.arguments().size(); at++) {
      inner.put(function.parameters().get(at), of(call.arguments().get(at), scope));
    }
    ItemKinds result = of(function.body(), inner);
    functions.put(key, result);
    return result;
  }

  /** With nodes replaced by their values. Those of XML have no type, and show as strings. */
  private ItemKinds values(ItemKinds items) {
    if (items.nodes().isEmpty()) {
      return items;
    }
    LabelTest test = items.nodes().toTest();
    Set<Column.Type> types = EnumSet.noneOf(Column.Type.class);
    types.addAll(items.types());
    Map.of(
            JsonType.STRING,
            STRING,
            JsonType.NUMBER,
            INTEGER,
            JsonType.BOOLEAN,
            BOOLEAN,
            JsonType.ARRAY,
            JSON,
            JsonType.OBJECT,
            JSON)
        .forEach((stored, shown) -> {
          if (profile.mayHaveType(test, stored)) {
            types.add(shown);
          }
        });
    if (UnquotedCells.cover(items.nodes(), profile)) {
      types.removeIf(type -> (type == INTEGER || type == BOOLEAN) && !items.types().contains(type));
    }
    if (!UnquotedStrings.among(profile, test).isEmpty()) {
      types.add(STRING);
    }
    return new ItemKinds(Labels.NONE, types, Math.max(items.places(), profile.places(test)));
  }

  private static Map<String, ItemKinds> with(
      Map<String, ItemKinds> scope, String name, ItemKinds value) {
    Map<String, ItemKinds> inner = new HashMap<>(scope);
    inner.put(name, value);
    return inner;
  }
}
