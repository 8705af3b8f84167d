package io.spinecut.reference.evaluator;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.FunctionDeclaration;
import io.spinecut.query.logical.Program;
import io.spinecut.query.syntax.Constructors;
import io.spinecut.query.syntax.Otherwise;
import io.spinecut.query.syntax.Parser;
import io.spinecut.reference.evaluator.Mentions.Order;
import io.spinecut.reference.evaluator.Values.Row;
import io.spinecut.reference.evaluator.Values.Special;
import io.spinecut.tree.DocumentName;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.error.SpinecutException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a query from left to right, one item at a time. A {@code let} is computed when it is
 * read, or a loop that mentions it begins, and a sort only if its order is seen.
 */
public final class Evaluator {
  public static final String TOO_SLOW = "TOO_SLOW";

  /** How deep calls of the user's functions may nest before one is put off. */
  private static final int MAX_CALL_NESTING = 32;

  private final Program program;
  private final ArrayRule arrays;
  private final Map<Invocation, List<Object>> results = new HashMap<>();
  final StringRule strings = new StringRule();
  final Mentions mentions = new Mentions();

  /**
   * Whether each variable that is mentioned is computed where it is bound, and each sort is made.
   */
  final boolean isStrict;

  private List<TreeNode> documents = List.of();
  private final Draws draws;
  private long analyzedNodes;
  private int callNesting;
  private long workLeft;
  private @Nullable Peaks peaks;

  private record Invocation(String name, List<List<Object>> arguments, long callers) {}

  /** Unwinds the stack, so that a call can be made from the top and its callers tried again. */
  private static final class PutOff extends RuntimeException {
    private static final long serialVersionUID = 1;
    private final transient Invocation invocation;

    PutOff(Invocation invocation) {
      super(null, null, false, false);
      this.invocation = invocation;
    }
  }

  private Evaluator(Program program, long maxWork, boolean isStrict) {
    this.isStrict = isStrict;
    this.workLeft = maxWork;
    this.program = program;
    this.draws = new Draws(program);
    this.arrays = new ArrayRule(program);
  }

  /** The whole result of a query at a document node, or its error. */
  public static Outcome evaluate(String query, TreeNode document) {
    return evaluate(query, document, Long.MAX_VALUE);
  }

  /** Fails with {@link #TOO_SLOW} once it has visited {@code maxWork} expressions and nodes. */
  public static Outcome evaluate(String query, TreeNode document, long maxWork) {
    try {
      Program program = Parser.parse(query);
      boolean draws =
          program.contains(it -> it instanceof Expr.Call call && call.name().equals("random"));
      return Outcome.ofItems(new Evaluator(program, maxWork, draws).run(document));
    } catch (SpinecutException e) {
      return Outcome.of(e);
    }
  }

  /** What a query meets if nothing is put off, as far as it gets before any error. */
  public static Peaks measure(String query, TreeNode document) {
    var evaluator = new Evaluator(Parser.parse(query), Long.MAX_VALUE, /* isStrict= */ true);
    Peaks peaks = new Peaks();
    evaluator.peaks = peaks;
    try {
      var _ = evaluator.run(document);
      return peaks;
    } catch (SpinecutException _) {
      return peaks;
    }
  }

  private List<Object> run(TreeNode document) {
    documents = document.documents();
    NullRule.checkComparisons(program, documents);
    LinkedHashSet<Invocation> waiting = new LinkedHashSet<>();
    while (true) {
      callNesting = 0;
      try {
        if (waiting.isEmpty()) {
          List<Object> answer = value(program.body(), Scope.EMPTY.at(List.of(document), 0));
          strings.judge();
          return answer;
        }
        invoke(waiting.getLast());
        waiting.removeLast();
      } catch (PutOff putOff) {
        if (!waiting.add(putOff.invocation)) {
          throw SpinecutException.invalid("ENDLESS_RECURSION", "a call depends on itself");
        }
      }
    }
  }

  private List<Object> invoke(Invocation call) {
    List<Object> result = results.get(call);
    if (result == null) {
      if (++callNesting > MAX_CALL_NESTING) {
        throw new PutOff(call);
      }
      FunctionDeclaration function =
          program.function(call.name, call.arguments.size()).orElseThrow();
      Scope scope = Draws.inside(function, call.callers);
      for (int i = 0; i < call.arguments.size(); i++) {
        scope = scope.with(function.parameters().get(i), call.arguments.get(i));
      }
      result = value(function.resultType().convert(function.body()), scope);
      results.put(call, result);
      callNesting--;
    }
    return result;
  }

  List<Object> value(Expr expr, Scope scope) {
    return value(expr, scope, Order.SEEN);
  }

  List<Object> value(Expr expr, Scope scope, Order order) {
    spend(1);
    if (expr instanceof Expr.Flwor flwor
        && Tuples.haveGrouping(flwor.clauses())
        && !scope.variables().isEmpty()) {
      scope.read(mentions.of(expr, order));
    }
    List<Object> value = dispatch(expr, scope, isStrict ? Order.SEEN : order);
    arrays.checkValue(expr, value);
    if (peaks != null) {
      peaks.noteValue(value);
    }
    return value;
  }

  private List<Object> dispatch(Expr expr, Scope scope, Order order) {
    return switch (expr) {
      case Expr.NumberLiteral number -> List.of(number.value());
      case Expr.StringLiteral string -> List.of(strings.literal(string));
      case Expr.LongList _, Expr.Parameter _ ->
          throw new IllegalStateException("the evaluator takes no parameters");
      case Expr.UnquotedDate date -> value(date.value(), scope);
      case Expr.Variable variable -> scope.variable(variable.name(), order);
      case Expr.ContextItem _ -> List.of(scope.item());
      case Expr.Root _ -> List.of(Values.node(scope.item()).root());
      case Expr.Documents(_, DocumentName name) -> named(name);
      case Expr.Step step -> step(step, scope);
      case Expr.Path path -> path(path, scope, order);
      case Expr.SimpleMap map ->
          map(value(map.left(), scope, order.ofOperand(map, 0)), map.right(), scope, order);
      case Expr.Filter(_, Expr.Sequence list, Expr predicate) when NullRule.takesFirst(predicate) ->
          filter(NullRule.withDefault(list, it -> value(it, scope)), predicate, scope);
      case Expr.Filter filter -> filter(value(filter.base(), scope), filter.predicate(), scope);
      case Expr.Sequence sequence ->
          sequence.items().stream().flatMap(it -> value(it, scope, order).stream()).toList();
      case Expr.ArrayConstructor array -> List.of(row(array, scope));
      case Expr.Range range -> range(range, scope);
      case Expr.Call call -> call(call, scope);
      case Expr.Arithmetic sum ->
          arithmetic(sum.operator(), value(sum.left(), scope), value(sum.right(), scope));
      case Expr.Negation minus ->
          arithmetic(
              Expr.Operator.SUBTRACT, List.of(BigDecimal.ZERO), value(minus.operand(), scope));
      case Expr.Comparison comparison -> compare(comparison, scope);
      case Expr.NodeComparison comparison -> compareNodes(comparison, scope);
      case Expr.And and -> List.of(test(and.left(), scope) && test(and.right(), scope));
      case Expr.Or or -> List.of(test(or.left(), scope) || test(or.right(), scope));
      case Expr.SetOperation operation -> combine(operation, scope);
      case Expr.If choice ->
          value(test(choice.condition(), scope) ? choice.then() : choice.otherwise(), scope, order);
      case Expr.Quantified quantified -> List.of(quantify(quantified, scope));
      case Expr.Flwor flwor -> new Tuples(this, scope).evaluate(flwor, order);
    };
  }

  private void spend(int work) {
    workLeft -= work;
    if (workLeft < 0) {
      throw SpinecutException.invalid(TOO_SLOW, "the evaluator gave up");
    }
  }

  boolean test(Expr condition, Scope scope) {
    return Conditions.truth(condition, value(condition, scope));
  }

  private List<List<Object>> values(List<Expr> exprs, Scope scope) {
    return exprs.stream().map(expr -> value(expr, scope)).toList();
  }

  private Row row(Expr.ArrayConstructor array, Scope scope) {
    return new Row(array.members().stream().map(member -> cell(member, scope)).toList());
  }

  /** A variable, the context item and a path's array or object stay nodes. */
  private List<Object> cell(Expr member, Scope scope) {
    List<Object> items = value(member, scope);
    boolean stays =
        member instanceof Expr.Variable
            || member instanceof Expr.ContextItem
            || (Exprs.namesNodes(member)
                && items.stream()
                    .allMatch(it -> it instanceof TreeNode node && Untyped.of(node).isContainer()));
    return stays ? items : Values.atomize(items);
  }

  private List<Object> step(Expr.Step step, Scope scope) {
    List<Object> nodes;
    if (scope.item() instanceof Analyzed node) {
      nodes = node.along(step.axis(), step.test());
    } else {
      arrays.checkStep(step, Values.node(scope.item()));
      nodes = List.copyOf(Values.node(scope.item()).along(step.axis(), step.test()));
    }
    spend(nodes.size());
    for (Expr predicate : step.predicates()) {
      nodes = filter(nodes, predicate, scope);
    }
    return step.axis().isReverse() ? nodes.reversed() : nodes;
  }

  private List<Object> path(Expr.Path path, Scope scope, Order order) {
    List<Object> origins = value(path.left(), scope, order.ofOperand(path, 0));
    origins.stream().filter(it -> !(it instanceof Analyzed)).forEach(Values::node);
    List<Object> items = map(origins, path.right(), scope, order);
    if (items.stream().allMatch(Analyzed.class::isInstance)) {
      return Analyzed.inOrder(items);
    }
    return items.stream().allMatch(TreeNode.class::isInstance)
        ? Values.inDocumentOrder(items)
        : items;
  }

  private List<Object> map(List<Object> items, Expr each, Scope scope, Order order) {
    List<Object> result = new ArrayList<>();
    for (int i = 0; i < items.size(); i++) {
      result.addAll(value(each, scope.at(items, i), order));
    }
    return result;
  }

  private List<Object> filter(List<Object> items, Expr predicate, Scope scope) {
    arrays.checkPredicate(predicate, items);
    List<Object> kept = new ArrayList<>();
    for (int i = 0; i < items.size(); i++) {
      List<Object> verdict = value(predicate, scope.at(items, i));
      if (position(verdict) instanceof BigDecimal) {
        arrays.checkNumber(predicate, items.get(i));
      }
      if (position(verdict) instanceof BigDecimal position
          ? position.compareTo(BigDecimal.valueOf(i + 1L)) == 0
          : Conditions.truth(predicate, verdict)) {
        kept.add(items.get(i));
      }
    }
    return kept;
  }

  /** The position that a predicate's value asks for, or null. */
  private static @Nullable Object position(List<Object> verdict) {
    Object only = verdict.size() == 1 ? verdict.getFirst() : null;
    return only instanceof Untyped value && value.type() == JsonType.NUMBER
        ? value.asNumber().orElseThrow()
        : only;
  }

  private List<Object> range(Expr.Range range, Scope scope) {
    Optional<Object> from = Values.atom(value(range.from(), scope));
    Optional<Object> to = Values.atom(value(range.to(), scope));
    if (from.isEmpty() || to.isEmpty()) {
      return List.of();
    }
    return LongStream.rangeClosed(Functions.whole(from.get()), Functions.whole(to.get()))
        .<Object>mapToObj(BigDecimal::valueOf)
        .toList();
  }

  private List<Object> call(Expr.Call call, Scope scope) {
    if (call.name().equals("not") || call.name().equals("boolean")) {
      return List.of(test(call.arguments().getFirst(), scope) != call.name().equals("not"));
    }
    return program
        .function(call.name(), call.arguments().size())
        .map(function ->
            invoke(
                new Invocation(
                    call.name(),
                    values(function.converted(call.arguments()), scope),
                    draws.callers(call, function, scope))))
        .orElseGet(() -> builtIn(call, scope));
  }

  private List<Object> builtIn(Expr.Call call, Scope scope) {
    List<Expr> written = call.arguments();
    return switch (call.name()) {
      case "corr" -> Statistics.correlation(this, written.getFirst(), written.getLast(), scope);
      case String name
          when name.equals("head") && written.getFirst() instanceof Expr.Sequence list ->
          NullRule.withDefault(list, it -> value(it, scope)).stream().limit(1).toList();
      case Otherwise.IS_NULL -> List.of(NullRule.isNull(scope.item()));
      case "random" -> List.of(draws.draw(call, scope));
      case Constructors.ELEMENT -> List.of(NewElement.of(call, scope, this::value));
      case "analyze-string" ->
          List.of(new Functions(values(written, scope), scope).analyze(() -> analyzedNodes++));
      default -> {
        List<List<Object>> arguments = new ArrayList<>();
        for (int at = 0; at < written.size(); at++) {
          arguments.add(value(written.get(at), scope, Order.SEEN.ofOperand(call, at)));
        }
        yield builtIn(call, arguments, scope);
      }
    };
  }

  private List<Object> builtIn(Expr.Call call, List<List<Object>> arguments, Scope scope) {
    String name = call.name();
    if (name.equals("distinct-values")) {
      strings.noteKeys(call, Values.atomize(arguments.getFirst()), false);
    }
    if (name.matches("distinct-values|min|max") && arguments.size() == 1) {
      arguments = List.of(strings.toBeMerged(arguments.getFirst()));
    }
    if (peaks != null && name.matches("string-join|distinct-values")) {
      peaks.noteGathered(arguments.getFirst(), name.equals("string-join"));
    }
    List<Object> result = new Functions(arguments, scope).call(name);
    if (name.equals("edit-distance") && Likeness.lacksAText(call.arguments(), arguments)) {
      return List.of();
    }
    if (name.equals("tokenize")) {
      return result.stream().map(strings::word).toList();
    }
    if (name.equals("concat")) {
      strings.noteJoined(arguments, result.getFirst());
    }
    if (name.equals("string")
        || (name.equals("xs:string")
            && Values.atomize(arguments.getFirst()).stream().anyMatch(Untyped.class::isInstance))) {
      return List.of(strings.askingForText((String) result.getFirst()));
    }
    return result;
  }

  private static List<Object> arithmetic(
      Expr.Operator operator, List<Object> left, List<Object> right) {
    List<Object> first = left.stream().anyMatch(Period::isTemporal) ? left : Values.operands(left);
    List<Object> second =
        right.stream().anyMatch(Period::isTemporal) ? right : Values.operands(right);
    if (!left.isEmpty() && !right.isEmpty()) {
      Values.atMostOne(left);
      Values.atMostOne(right);
    }
    if (first.isEmpty() || second.isEmpty()) {
      return List.of();
    }
    if (Period.isTemporal(first.getFirst()) || Period.isTemporal(second.getFirst())) {
      return List.of(Period.calculate(operator, first.getFirst(), second.getFirst()));
    }
    if (!(first.getFirst() instanceof BigDecimal a)
        || !(second.getFirst() instanceof BigDecimal b)) {
      if (operator == Expr.Operator.INTEGER_DIVIDE) {
        throw SpinecutException.invalid("NOT_A_NUMBER", "idiv can't take NaN");
      }
      return List.of(Special.NAN);
    }
    return List.of(
        switch (operator) {
          case ADD -> a.add(b);
          case SUBTRACT -> a.subtract(b);
          case MULTIPLY -> a.multiply(b);
          case DIVIDE -> Values.divide(a, divisor(b));
          case INTEGER_DIVIDE -> a.divideToIntegralValue(divisor(b));
          case MODULO -> a.remainder(divisor(b));
        });
  }

  static BigDecimal divisor(BigDecimal number) {
    if (number.signum() == 0) {
      throw SpinecutException.invalid("DIVISION_BY_ZERO", "division by zero");
    }
    return number;
  }

  private List<Object> compare(Expr.Comparison comparison, Scope scope) {
    List<Object> left = Values.atomize(value(comparison.left(), scope));
    List<Object> right = Values.atomize(value(comparison.right(), scope));
    if (peaks != null) {
      peaks.noteGathered(left, false);
      peaks.noteGathered(right, false);
    }
    strings.noteComparison(comparison, left, right);
    if (!comparison.general()) {
      if (left.isEmpty() || right.isEmpty()) {
        return List.of();
      }
      Values.atMostOne(left);
      Values.atMostOne(right);
    }
    Comparison pairs = new Comparison(comparison.relation());
    boolean holds = false;
    // Every pair is tried, since only predicates, 'and', 'or' and 'if' spare a node its error.
    for (Object first : left) {
      spend(right.size());
      for (Object second : right) {
        holds |=
            strings
                    .byClocks(comparison, first, second)
                    .or(() -> strings.byClocks(comparison, second, first).map(order -> -order))
                    .or(() -> strings.byText(comparison, first, second))
                    .or(() -> strings.byText(comparison, second, first))
                    .map(pairs::holdsFor)
                    .orElseGet(() -> pairs.holds(first, second))
                && !strings.isMissing(comparison, first, second)
                && !strings.isMissing(comparison, second, first);
      }
    }
    return List.of(holds);
  }

  private List<Object> named(DocumentName name) {
    Map<String, Object> latest = new TreeMap<>();
    for (TreeNode document : documents) {
      var own = document.version();
      if (name.matches(own.name())
          && (name.version() == DocumentName.LATEST || name.version() == own.version())) {
        latest.put(own.name(), document);
      }
    }
    return List.copyOf(latest.values());
  }

  private List<Object> compareNodes(Expr.NodeComparison comparison, Scope scope) {
    List<Object> left = value(comparison.left(), scope);
    List<Object> right = value(comparison.right(), scope);
    if (left.isEmpty() || right.isEmpty()) {
      return List.of();
    }
    int order = Long.compare(onlyNode(left).order(), onlyNode(right).order());
    return List.of(new Comparison(comparison.relation()).holdsFor(order));
  }

  private static TreeNode onlyNode(List<Object> value) {
    return Values.node(Values.atMostOne(value).orElseThrow());
  }

  private List<Object> combine(Expr.SetOperation operation, Scope scope) {
    List<Object> nodes = new ArrayList<>(Values.inDocumentOrder(value(operation.left(), scope)));
    Set<Object> others = new HashSet<>(Values.inDocumentOrder(value(operation.right(), scope)));
    switch (operation.operator()) {
      case UNION -> nodes.addAll(others);
      case INTERSECT -> nodes.retainAll(others);
      case EXCEPT -> nodes.removeAll(others);
    }
    return Values.inDocumentOrder(nodes);
  }

  /** Tries every item, so that an error doesn't depend on where the first witness is. */
  private boolean quantify(Expr.Quantified quantified, Scope scope) {
    List<Boolean> verdicts =
        value(quantified.source(), scope).stream()
            .map(item ->
                test(
                    quantified.condition(),
                    scope.with(quantified.variable(), List.of(item)).holding(List.of(item))))
            .toList();
    return quantified.every() ? !verdicts.contains(false) : verdicts.contains(true);
  }
}
