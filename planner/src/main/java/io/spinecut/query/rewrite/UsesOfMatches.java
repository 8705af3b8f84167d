package io.spinecut.query.rewrite;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.FunctionDeclaration;
import io.spinecut.query.logical.Program;
import io.spinecut.query.logical.Source;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The matches and groups of {@link AnalyzedStrings} are values that stand for nodes. This follows
 * them through variables and functions, so that a condition tests their existence and a step may
 * start at them. A scope is the names of the variables that hold some.
 */
final class UsesOfMatches {
  private static final String CONTEXT_ITEM = ".";
  private static final int MAX_COPIES = 256;
  private static final Set<String> KEEPING_ITEMS =
      Set.of(
          "head",
          "tail",
          "reverse",
          "subsequence",
          "unordered",
          "zero-or-one",
          "one-or-more",
          "exactly-one");

  private final Source source;
  private final Program program;

  /** The rewritten expressions that give matches. */
  private final Set<Expr> matches = Collections.newSetFromMap(new IdentityHashMap<>());

  /** A function has a copy for each set of parameters that get matches. */
  private record Copy(String name, int arity) {}

  private final Map<Copy, Expr> bodies = new HashMap<>();
  private final List<FunctionDeclaration> copies = new ArrayList<>();

  private UsesOfMatches(Source source, Program program) {
    this.source = source;
    this.program = program;
  }

  static Program apply(Source source, Program program) {
    if (!program.contains(AnalyzedStrings::isFused)) {
      return program;
    }
    var uses = new UsesOfMatches(source, program);
    Expr body = uses.follow(program.body(), Set.of());
    List<FunctionDeclaration> functions = new ArrayList<>();
    program.functions().forEach(it -> functions.add(uses.copy(it, Set.of())));
    functions.addAll(uses.copies);
    return new Program(List.copyOf(functions), body);
  }

  private Expr follow(Expr expr, Set<String> scope) {
    int at = expr.position();
    return switch (expr) {
      case Expr.Variable(_, String name) -> note(new Expr.Variable(at, name), scope.contains(name));
      case Expr.ContextItem _ -> note(new Expr.ContextItem(at), scope.contains(CONTEXT_ITEM));
      case Expr.Step _ -> Exprs.map(expr, it -> condition(it, bind(scope, CONTEXT_ITEM, expr)));
      case Expr.Path _, Expr.SimpleMap _ -> {
        Expr left = follow(Exprs.operands(expr).getFirst(), scope);
        Expr right = follow(Exprs.operands(expr).getLast(), bind(scope, CONTEXT_ITEM, left));
        boolean maps =
            expr instanceof Expr.SimpleMap
                || (matches.contains(left) && right instanceof Expr.Call);
        yield note(
            maps ? new Expr.SimpleMap(at, left, right) : new Expr.Path(at, left, right),
            matches.contains(right));
      }
      case Expr.Filter filter -> {
        Expr base = follow(filter.base(), scope);
        Expr test = condition(filter.predicate(), bind(scope, CONTEXT_ITEM, base));
        yield note(new Expr.Filter(at, base, test), matches.contains(base));
      }
      case Expr.Quantified(_, boolean every, String name, Expr written, Expr test) -> {
        Expr items = follow(written, scope);
        yield new Expr.Quantified(
            at, every, name, items, condition(test, bind(scope, name, items)));
      }
      case Expr.If(_, Expr test, Expr then, Expr otherwise) -> {
        List<Expr> both = List.of(follow(then, scope), follow(otherwise, scope));
        yield note(
            new Expr.If(at, condition(test, scope), both.getFirst(), both.getLast()),
            areMatches(both));
      }
      case Expr.Sequence _ -> {
        Expr items = Exprs.map(expr, it -> follow(it, scope));
        yield note(items, areMatches(Exprs.operands(items)));
      }
      case Expr.And _, Expr.Or _ -> Exprs.map(expr, it -> condition(it, scope));
      case Expr.Call(_, String name, _) when name.equals("not") || name.equals("boolean") ->
          Exprs.map(expr, it -> condition(it, scope));
      case Expr.Call _ -> call((Expr.Call) Exprs.map(expr, it -> follow(it, scope)));
      case Expr.Flwor flwor -> loops(flwor, scope);
      default -> Exprs.map(expr, it -> follow(it, scope));
    };
  }

  private Expr note(Expr expr, boolean givesMatches) {
    if (givesMatches) {
      matches.add(expr);
    }
    return expr;
  }

  /** Whether some give matches, and the others nodes or nothing. */
  private boolean areMatches(List<Expr> parts) {
    return parts.stream().anyMatch(matches::contains)
        && parts.stream().allMatch(it -> matches.contains(it) || givesNodes(it));
  }

  private static boolean givesNodes(Expr expr) {
    return switch (expr) {
      case Expr.Step _, Expr.SetOperation _ -> true;
      case Expr.Path path -> givesNodes(path.right());
      case Expr.Filter filter -> givesNodes(filter.base());
      case Expr.Sequence list -> list.items().stream().allMatch(UsesOfMatches::givesNodes);
      default -> false;
    };
  }

  private Set<String> bind(Set<String> scope, String name, Expr value) {
    Set<String> inner = without(scope, List.of(name));
    if (matches.contains(value)) {
      inner.add(name);
    }
    return inner;
  }

  private static Set<String> without(Set<String> scope, List<String> names) {
    Set<String> inner = new TreeSet<>(scope);
    names.forEach(inner::remove);
    return inner;
  }

  private Expr condition(Expr expr, Set<String> scope) {
    return asCondition(follow(expr, scope));
  }

  private Expr asCondition(Expr expr) {
    int at = expr.position();
    if (matches.contains(expr)) {
      return new Expr.Call(at, "exists", List.of(expr));
    }
    return expr instanceof Expr.If(_, Expr test, Expr then, Expr otherwise)
        ? new Expr.If(at, test, asCondition(then), asCondition(otherwise))
        : expr;
  }

  private Expr loops(Expr.Flwor flwor, Set<String> around) {
    Set<String> scope = around;
    List<Clause> clauses = new ArrayList<>();
    for (Clause written : flwor.clauses()) {
      Set<String> before = scope;
      Clause clause =
          written.map(
              it -> written instanceof Clause.Where ? condition(it, before) : follow(it, before));
      clauses.add(clause);
      Set<String> others = without(scope, clause.binds());
      scope =
          switch (clause) {
            case Clause.For each -> bind(others, each.variable(), each.source());
            case Clause.Let let -> bind(others, let.variable(), let.value());
            default -> others;
          };
    }
    Expr result = follow(flwor.result(), scope);
    return note(
        new Expr.Flwor(flwor.position(), List.copyOf(clauses), result), matches.contains(result));
  }

  private Expr call(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    FunctionDeclaration function = program.function(call.name(), arguments.size()).orElse(null);
    if (function == null) {
      return note(
          call,
          AnalyzedStrings.isFused(call)
              || (KEEPING_ITEMS.contains(call.name())
                  && arguments.stream().limit(1).anyMatch(matches::contains)));
    }
    List<Expr> converted = function.converted(arguments);
    Set<String> scope = Set.of();
    for (int i = 0; i < converted.size(); i++) {
      scope = bind(scope, function.parameters().get(i), converted.get(i));
    }
    FunctionDeclaration copy = copy(function, scope);
    return note(
        new Expr.Call(call.position(), copy.name(), arguments),
        matches.contains(copy.resultType().convert(copy.body())));
  }

  private FunctionDeclaration copy(FunctionDeclaration function, Set<String> scope) {
    String name = function.name() + (scope.isEmpty() ? "" : " with matches as " + scope);
    Copy key = new Copy(name, function.parameters().size());
    // A recursive call finds the body as it was written.
    boolean isNew = bodies.putIfAbsent(key, function.body()) == null;
    if (bodies.size() > program.functions().size() + MAX_COPIES) {
      throw source.error(
          function.position(),
          "QUERY_TOO_COMPLEX",
          "functions get the matches of analyze-string in over %d ways: pass their strings"
              .formatted(MAX_COPIES));
    }
    Expr body = isNew ? follow(function.body(), scope) : bodies.getOrDefault(key, function.body());
    bodies.put(key, body);
    var copy =
        new FunctionDeclaration(
            function.position(),
            name,
            function.parameters(),
            function.parameterTypes(),
            function.resultType(),
            body);
    if (isNew && !scope.isEmpty()) {
      copies.add(copy);
    }
    return copy;
  }
}
