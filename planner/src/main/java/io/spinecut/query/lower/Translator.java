package io.spinecut.query.lower;

import io.spinecut.query.analyze.CallGraph;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.FunctionDeclaration;
import io.spinecut.query.logical.LiteralSet;
import io.spinecut.query.logical.Program;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.fold.Folds;
import io.spinecut.query.lower.function.EditDistance;
import io.spinecut.query.lower.function.Library;
import io.spinecut.query.lower.function.NumberFunctions;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.PositionRange;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atom.Truth;
import io.spinecut.query.lower.value.Comparisons;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Dates;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.MixedSteps.Use;
import io.spinecut.query.lower.value.NodeSets;
import io.spinecut.query.lower.value.PairedNodes;
import io.spinecut.query.lower.value.Sequences;
import io.spinecut.query.lower.value.Text;
import io.spinecut.query.lower.value.TextChildren;
import io.spinecut.query.lower.value.Translation;
import io.spinecut.query.lower.value.Truths;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.Value.Items;
import io.spinecut.query.lower.value.Words;
import io.spinecut.query.physical.Constant;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Gives each kind of expression its {@link Value}. */
final class Translator implements Translation {
  private static final int MAX_PARTS = 2_000;

  private final Program program;
  private final CallGraph calls;
  private final Paths paths = new Paths(this);
  private final Indexing indexing = new Indexing(this);
  final ArrayChecks arrays;

  Translator(Program program) {
    this.program = program;
    this.calls = new CallGraph(program);
    this.arrays = new ArrayChecks(program);
  }

  @Override
  public Value translate(Context context, Expr expr) {
    return context
        .compilation()
        .at(expr.position(), () -> arrays.checked(context, expr, bounded(dispatch(context, expr))));
  }

  /** The same for a use that may not tell all about a sequence. */
  private Value translate(Context context, Expr expr, Use use) {
    if (use != Use.IN_ORDER
        && expr instanceof Expr.Filter filter
        && OuterWords.asJoin(context, filter) instanceof Expr join) {
      return context
          .compilation()
          .orElse(() -> translate(context, join), () -> translate(context, filter));
    }
    return expr instanceof Expr.Path path
        ? context.compilation().at(path.position(), () -> bounded(path(context, path, use)))
        : translate(context, expr);
  }

  private Value path(Context context, Expr.Path path, Use use) {
    return context
        .compilation()
        .orElse(() -> paths.path(context, path, use), () -> pathOutside(context, path));
  }

  private @Nullable Value pathOutside(Context context, Expr.Path path) {
    return RangeAggregates.step(this, context, path) instanceof Value item
        ? item
        : indexing.child(context, path);
  }

  /** Variables can double a value at each step, and everything that takes one walks all of it. */
  private static Value bounded(Value value) {
    // The list itself is one part more than its items.
    if (room(value, MAX_PARTS + 1) < 0) {
      throw Refusal.tooComplex("a sequence is put together from more than " + MAX_PARTS + " parts");
    }
    return value;
  }

  /** How many parts are left after the value's, or a negative number. */
  private static int room(Value value, int parts) {
    List<Value> inner = value instanceof Value.Row row ? row.members() : value.sources();
    int left = parts - 1;
    for (int i = 0; i < inner.size() && left >= 0; i++) {
      left = room(inner.get(i), left);
    }
    return left;
  }

  @Override
  public Mask test(Context context, Expr expr) {
    return context
        .compilation()
        .at(
            expr.position(),
            () ->
                Truths.truth(
                    context,
                    Conditions.checked(context, expr, asCondition(context, expr, this::dispatch))));
  }

  @Override
  public void checkItems(Context context, Value items, Expr predicate) {
    arrays.checkPredicate(context, items, predicate);
  }

  /** The value of an expression that stands as a condition. */
  Value condition(Context context, Expr expr) {
    Value value = existence(context, expr);
    return context
        .compilation()
        .at(expr.position(), () -> Conditions.checked(context, expr, value));
  }

  /** The value of an expression whose nodes, if it gives nodes, only have to exist. */
  private Value existence(Context context, Expr expr) {
    return asCondition(context, expr, this::translate);
  }

  private Value asCondition(Context context, Expr expr, BiFunction<Context, Expr, Value> plain) {
    if (expr instanceof Expr.Flwor flwor
        && flwor.clauses().stream().allMatch(Clause.Let.class::isInstance)) {
      return new Flwors(this, flwor)
          .nest(context, flwor.clauses(), inner -> existence(inner, flwor.result()));
    }
    Value found = new Witnesses(this, context).of(expr);
    return found != null ? found : plain.apply(context, expr);
  }

  private Value dispatch(Context context, Expr expr) {
    return switch (expr) {
      case Expr.NumberLiteral number -> Numeric.of(Amounts.of(number.value()));
      case Expr.StringLiteral string -> Textual.of(Text.of(string.value()));
      case Expr.LongList _ ->
          throw new IllegalArgumentException("a long list is always a parameter");
      case Expr.Parameter(_, int index, Expr.Parameter.Type type) ->
          switch (type) {
            case NUMBER -> Numeric.of(Amounts.of(Constant.argument(index, BigDecimal.class)));
            case STRING -> Textual.of(Text.of(Constant.argument(index, String.class)));
            case LIST ->
                throw Refusal.tooComplex(
                    "a parameter with so many values can only be looked in: write x = $list, or not(x = $list)");
          };
      case Expr.UnquotedDate date -> dispatch(context, date.value());
      case Expr.Variable variable -> context.variable(variable.name());
      case Expr.ContextItem _ -> context.contextItem();
      case Expr.Root root -> context.root(root.within());
      case Expr.Documents(_, var name) -> new Value.Nodes(context.compilation().roots(name), null);
      case Expr.Step step -> paths.step(context, step);
      case Expr.Path path -> path(context, path, Use.IN_ORDER);
      case Expr.SimpleMap(_, Expr left, Expr right) ->
          map(context, translate(context, left), right);
      case Expr.Filter filter ->
          RangeAggregates.filter(
              this,
              context,
              filter,
              () -> filter(context, filter, new Predicates(this, context, false)));
      case Expr.Sequence sequence -> new Items(translateAll(context, sequence.items()), false);
      case Expr.ArrayConstructor(_, List<Expr> members, List<String> headings) ->
          new Value.Row(translateAll(context, members), headings, Results.paths(members), Mask.ALL);
      case Expr.Range range ->
          context
              .compilation()
              .orElse(
                  () ->
                      NumberFunctions.range(
                          translate(context, range.from()), translate(context, range.to())),
                  () -> indexing.range(context, range));
      case Expr.Call call -> RangeAggregates.call(this, context, call, () -> call(context, call));
      case Expr.Arithmetic(_, Expr.Operator operator, Expr left, Expr right) ->
          NumberFunctions.arithmetic(
              context, operator, translate(context, left), translate(context, right));
      case Expr.Negation(_, Expr operand) ->
          NumberFunctions.arithmetic(
              context,
              Expr.Operator.SUBTRACT,
              Numeric.of(Amounts.ZERO),
              translate(context, operand));
      case Expr.Comparison comparison -> compare(context, comparison);
      case Expr.NodeComparison(_, Expr.Relation relation, Expr left, Expr right) ->
          Comparisons.order(
              context, relation(relation), translate(context, left), translate(context, right));
      case Expr.And(_, Expr left, Expr right) -> {
        Mask first = test(context, left);
        yield Truth.of(first.and(test(context.guardedBy(first), right)));
      }
      case Expr.Or(_, Expr left, Expr right) -> {
        Mask first = test(context, left);
        yield Truth.of(first.or(test(context.guardedBy(first.not()), right)));
      }
      case Expr.SetOperation(_, Expr.SetOperator operator, Expr left, Expr right) ->
          NodeSets.combine(context, operator, nodes(context, left), nodes(context, right));
      case Expr.If choice -> choose(context, choice);
      case Expr.Quantified quantified ->
          context
              .compilation()
              .orElse(
                  () -> quantify(context, quantified),
                  () ->
                      OuterWords.ownerOfWords(context, quantified.source()) == null
                          ? null
                          : asLoop(context, quantified));
      case Expr.Flwor flwor -> new Flwors(this, flwor).translate(context, flwor);
    };
  }

  private Value map(Context context, Value items, Expr body) {
    Mapping.Mapper mapper = (inner, item, place) -> translate(inner.withItem(item, place), body);
    return items instanceof Value.Nodes nodes && nodes.route().hasJoin() && context.isUsedBy(body)
        ? PairedNodes.bind(context, items, mapper)
        : Mapping.map(context, items, mapper);
  }

  private Value filter(Context context, Expr.Filter filter, Predicates series) {
    if (OuterWords.mayIndex(context, filter)
        && indexing.item(context, filter.base(), filter.predicate()) instanceof Value word) {
      return word;
    }
    return context
        .compilation()
        .orElse(() -> filterInHand(context, filter, series), () -> filterOutside(context, filter));
  }

  /** Null unless the predicate uses the rows in hand on a sequence of a context around them. */
  private @Nullable Value filterOutside(Context context, Expr.Filter filter) {
    if (Exprs.variables(filter.predicate()).isEmpty()) {
      return null;
    }
    if (OuterWords.asLoop(context, filter) instanceof Expr loop) {
      return translate(context, loop);
    }
    RangeAggregates.refuseListing(context, filter);
    return indexing.item(context, filter.base(), filter.predicate());
  }

  private Value filterInHand(Context context, Expr.Filter filter, Predicates series) {
    Value items =
        filter.base() instanceof Expr.Filter base
            ? context
                .compilation()
                .at(base.position(), () -> bounded(filter(context, base, series)))
            : translate(context, filter.base());
    if (PositionRange.FIRST.equals(PositionRange.of(filter.predicate()))) {
      Defaults.check(context, filter.base(), items);
    }
    return series.filter(items, filter.predicate());
  }

  private List<Value> translateAll(Context context, List<Expr> exprs) {
    List<Value> values = new ArrayList<>();
    for (Expr expr : exprs) {
      values.add(translate(context, expr));
    }
    return List.copyOf(values);
  }

  /** The arguments of a function that makes some use of its first. */
  private List<Value> arguments(Context context, Expr.Call call, Use use) {
    List<Value> values = new ArrayList<>();
    for (Expr argument : call.arguments()) {
      values.add(translate(context, argument, values.isEmpty() ? use : Use.IN_ORDER));
    }
    return List.copyOf(values);
  }

  private Value.Nodes nodes(Context context, Expr expr) {
    return NodeSets.nodes(context, translate(context, expr));
  }

  static Relation relation(Expr.Relation relation) {
    return Relation.valueOf(relation.name());
  }

  private Value compare(Context context, Expr.Comparison comparison) {
    Relation relation = relation(comparison.relation());
    if (comparison.general() && relation == Relation.EQUAL) {
      if (longList(comparison.right()) instanceof LiteralSet list) {
        return Truth.of(
            Comparisons.anyIn(context, translate(context, comparison.left(), Use.WHICH), list));
      }
      if (longList(comparison.left()) instanceof LiteralSet list) {
        return Truth.of(
            Comparisons.anyIn(context, translate(context, comparison.right(), Use.WHICH), list));
      }
    }
    Use use = comparison.general() ? Use.WHICH : Use.HOW_OFTEN;
    Value left = translate(context, comparison.left(), use);
    Value right = translate(context, comparison.right(), use);
    Dates.refuseUnquoted(context, comparison.left(), right);
    Dates.refuseUnquoted(context, comparison.right(), left);
    return comparison.general()
        ? Truth.of(Comparisons.general(context, relation, left, right))
        : Comparisons.value(context, relation, left, right);
  }

  private static @Nullable LiteralSet longList(Expr expr) {
    return expr instanceof Expr.Parameter list && list.type() == Expr.Parameter.Type.LIST
        ? Constant.argument(list.index(), LiteralSet.class).decide()
        : null;
  }

  private Value choose(Context context, Expr.If choice) {
    Mask condition = test(context, choice.condition());
    Value then = translate(context.guardedBy(condition), choice.then());
    Value otherwise = translate(context.guardedBy(condition.not()), choice.otherwise());
    return Sequences.choose(condition, then, otherwise);
  }

  private Value quantify(Context context, Expr.Quantified quantified) {
    Value source = translate(context, quantified.source(), Use.WHICH);
    if (new Witnesses(this, context).of(quantified, source) instanceof Mask found) {
      return Truth.of(found);
    }
    int at = quantified.position();
    var each = new Clause.For(at, quantified.variable(), null, quantified.source());
    if (!quantified.every()
        && ((Flwors.mayJoin(context, source) && context.isUsedBy(quantified.condition()))
            || OuterWords.asJoin(context, each, quantified.condition()) != null)) {
      return asLoop(context, quantified);
    }
    Value witnesses =
        Flwors.each(
            context,
            source,
            JoinClauses.uses(quantified.condition()),
            (inner, item, _) -> {
              Mask holds = test(inner.with(quantified.variable(), item), quantified.condition());
              return Truth.of(Mask.ALL).where(quantified.every() ? holds.not() : holds);
            });
    Mask witnessed = Sequences.exists(context, witnesses);
    return Truth.of(quantified.every() ? witnessed.not() : witnessed);
  }

  /** Looks for a witness with a FLWOR expression, which can make a join. */
  private Value asLoop(Context context, Expr.Quantified quantified) {
    int at = quantified.position();
    Expr test =
        quantified.every()
            ? new Expr.Call(at, "not", List.of(quantified.condition()))
            : quantified.condition();
    List<Clause> clauses =
        List.of(
            new Clause.For(at, quantified.variable(), null, quantified.source()),
            new Clause.Where(at, test));
    Expr ones = new Expr.Flwor(at, clauses, new Expr.NumberLiteral(at, BigDecimal.ONE));
    Mask witnessed = Sequences.exists(context, translate(context, ones));
    return Truth.of(quantified.every() ? witnessed.not() : witnessed);
  }

  private Value measureOfChange(Context context, Expr.Call call) {
    Expr.Call inner = (Expr.Call) call.arguments().getFirst();
    Library.Body change = Library.find(program, inner.name(), 1);
    List<Expr> arguments = new ArrayList<>(call.arguments());
    arguments.set(0, inner.arguments().getFirst());
    return Library.measureAfter(
            call.name(),
            (rows, text) ->
                rows.compilation().at(inner.position(), () -> change.call(rows, List.of(text))))
        .call(context, translateAll(context, arguments));
  }

  private Value call(Context context, Expr.Call call) {
    if (context.groupOf(call) instanceof Context groups) {
      return context.adopt(call(groups, call), groups.focus());
    }
    if (OuterWords.ownerOf(context, call) instanceof Context owner) {
      int checks = context.compilation().checkCount();
      Value once = call(owner, call);
      if (once instanceof Atom || once instanceof Words) {
        return indexing.noteCopy(once, context.adopt(once, owner.focus()));
      }
      var _ = context.compilation().withdrawChecks(checks);
    }
    if (call.name().equals(TextChildren.FUNCTION)) {
      return TextChildren.of(context, translate(context, call.arguments().getFirst()));
    }
    FunctionDeclaration function =
        program.function(call.name(), call.arguments().size()).orElse(null);
    if (function == null) {
      Library.Body body = Library.find(program, call.name(), call.arguments().size());
      if (JoinTotals.of(this, context, call) instanceof Value total) {
        return total;
      }
      if (Library.measuresChange(call) && context.grouping() != null) {
        return measureOfChange(context, call);
      }
      List<Value> given =
          switch (call.name()) {
            case "exists", "empty" ->
                List.of(
                    asCondition(
                        context,
                        call.arguments().getFirst(),
                        (inner, items) -> translate(inner, items, Use.WHICH)));
            case "boolean", "not" -> List.of(condition(context, call.arguments().getFirst()));
            case "min", "max", "distinct-values" -> arguments(context, call, Use.WHICH);
            case "count",
                "sum",
                "avg",
                "median",
                "quantile",
                "variance",
                "variance-pop",
                "stddev",
                "stddev-pop" ->
                arguments(context, call, Use.HOW_OFTEN);
            default -> translateAll(context, call.arguments());
          };
      if (call.name().equals("head")) {
        Defaults.check(context, call.arguments().getFirst(), given.getFirst());
      }
      Value result =
          (call.name().equals(EditDistance.NAME) ? EditDistance.of(call) : body)
              .call(context, given);
      if (call.name().equals("count")) {
        indexing.noteCount(context, given.getFirst(), result);
      }
      return result;
    }
    List<Value> arguments = translateAll(context, function.converted(call.arguments()));
    if (calls.isRecursive(function)) {
      return Folds.call(this, context, calls.cycleOf(function), function, arguments);
    }
    Context inner = context.forFunction();
    for (int i = 0; i < arguments.size(); i++) {
      inner = inner.with(function.parameters().get(i), arguments.get(i));
    }
    return translate(inner, function.resultType().convert(function.body()));
  }
}
