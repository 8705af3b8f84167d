package io.spinecut.query;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.FunctionDeclaration;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.query.logical.Program;
import io.spinecut.tree.DocumentName;
import io.spinecut.tree.NodeKind;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds a query's {@link UsedName}s, by following which documents each expression can be in. */
final class NameFinder {
  /** Beyond these, as in a recursion, a function's arguments count as nodes of any document. */
  private static final int MOST_FOLLOWED_CALLS = 1_000;

  private static final int DEEPEST_CALL = 8;

  /**
   * What is known of an expression's items.
   *
   * @param documents those that its nodes may be in, or none if that isn't known
   * @param kind that of all its nodes, if it is known
   * @param naming {@code name} or {@code local-name}, if the items are the names of those nodes
   * @param literals the strings among them that the query spells out
   */
  private record Items(
      Set<Optional<DocumentName>> documents,
      @Nullable NodeKind kind,
      @Nullable String naming,
      Set<String> literals) {
    static final Items NONE = in(Set.of());

    static Items in(Set<Optional<DocumentName>> documents) {
      return new Items(documents, null, null, Set.of());
    }
  }

  private final Program program;
  private final Set<Expr> exempt;
  private final Items anywhere;
  private final Map<UsedName, Expr.Step> found = new LinkedHashMap<>();
  private final Set<FunctionDeclaration> entered = newSet();
  private final Set<FunctionDeclaration> unfollowed = newSet();
  private final Queue<FunctionDeclaration> waiting = new ArrayDeque<>();
  private int followedCalls;

  private NameFinder(Program program, List<DocumentName> named, Set<Expr> exempt) {
    this.program = program;
    this.exempt = exempt;
    Set<Optional<DocumentName>> all = new LinkedHashSet<>(UsedName.OWN);
    named.forEach(it -> all.add(Optional.of(it)));
    anywhere = Items.in(all);
  }

  /** Each name with a step that selects its nodes, but for the steps and comparisons exempted. */
  static Map<UsedName, Expr.Step> namesIn(
      Program program, List<DocumentName> named, Set<Expr> exempt) {
    var finder = new NameFinder(program, named, exempt);
    var _ = finder.visit(program.body(), Items.in(UsedName.OWN), Map.of());
    while (!finder.waiting.isEmpty()) {
      var _ = finder.visit(finder.waiting.remove().body(), finder.anywhere, Map.of());
    }
    return finder.found;
  }

  private static <T> Set<T> newSet() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }

  private Items visit(Expr expr, Items context, Map<String, Items> variables) {
    return switch (expr) {
      case Expr.Documents(_, DocumentName name) -> Items.in(Set.of(Optional.of(name)));
      case Expr.Root _ -> Items.in(context.documents);
      case Expr.ContextItem _ -> context;
      case Expr.StringLiteral(_, String text) -> new Items(Set.of(), null, null, Set.of(text));
      case Expr.Variable(_, String name) -> variables.getOrDefault(name, anywhere);
      case Expr.Step step -> {
        var nodes = new Items(context.documents, step.test().kind(), null, Set.of());
        noteName(step, nodes);
        step.predicates().forEach(it -> visit(it, nodes, variables));
        yield nodes;
      }
      case Expr.Path(_, Expr left, Expr right) ->
          visit(right, visit(left, context, variables), variables);
      case Expr.SimpleMap(_, Expr left, Expr right) ->
          visit(right, visit(left, context, variables), variables);
      case Expr.Filter(_, Expr base, Expr predicate) -> {
        Items items = visit(base, context, variables);
        var _ = visit(predicate, items, variables);
        yield items;
      }
      case Expr.Comparison comparison -> {
        Items left = visit(comparison.left(), context, variables);
        Items right = visit(comparison.right(), context, variables);
        noteKeys(comparison, left, right);
        noteKeys(comparison, right, left);
        yield Items.NONE;
      }
      case Expr.Quantified(_, _, String variable, Expr source, Expr condition) -> {
        var inner = new HashMap<>(variables);
        inner.put(variable, visit(source, context, variables));
        yield visit(condition, context, inner);
      }
      case Expr.Flwor(_, List<Clause> clauses, Expr result) -> {
        var inner = new HashMap<>(variables);
        for (Clause clause : clauses) {
          var _ =
              clause.map(operand -> {
                Items items = visit(operand, context, inner);
                clause.binds().forEach(variable -> inner.put(variable, items));
                return operand;
              });
        }
        yield visit(result, context, inner);
      }
      default -> {
        List<Items> operands =
            Exprs.operands(expr).stream().map(it -> visit(it, context, variables)).toList();
        yield expr instanceof Expr.Call call ? call(call, operands, context) : union(operands);
      }
    };
  }

  private Items call(Expr.Call call, List<Items> arguments, Items context) {
    Optional<FunctionDeclaration> declared = program.function(call.name(), arguments.size());
    if (declared.isPresent()) {
      return follow(declared.get(), arguments);
    }
    Items given = arguments.isEmpty() ? context : union(arguments);
    return call.name().equals("name") || call.name().equals("local-name")
        ? new Items(given.documents, given.kind, call.name(), Set.of())
        : Items.in(given.documents);
  }

  private Items follow(FunctionDeclaration function, List<Items> arguments) {
    if (followedCalls++ >= MOST_FOLLOWED_CALLS
        || entered.size() == DEEPEST_CALL
        || !entered.add(function)) {
      if (unfollowed.add(function)) {
        waiting.add(function);
      }
      return anywhere;
    }
    Map<String, Items> parameters = new HashMap<>();
    for (int at = 0; at < arguments.size(); at++) {
      parameters.put(function.parameters().get(at), arguments.get(at));
    }
    Items result = visit(function.body(), anywhere, parameters);
    entered.remove(function);
    return result;
  }

  private static Items union(List<Items> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    Set<Optional<DocumentName>> documents = new LinkedHashSet<>();
    Set<String> literals = new LinkedHashSet<>();
    for (Items part : parts) {
      documents.addAll(part.documents);
      literals.addAll(part.literals);
    }
    return new Items(documents, null, null, literals);
  }

  private void noteName(Expr.Step step, Items nodes) {
    if (step.test().name() instanceof String name && UsedName.isNamed(nodes.kind)) {
      note(step, nodes, name, step.test(), List.of());
    }
  }

  /** A key that is no XML name is written {@code *[name() = 'a key']}, and keys may be listed. */
  private void noteKeys(Expr.Comparison comparison, Items names, Items keys) {
    boolean asksForKey =
        comparison.relation() == Expr.Relation.EQUAL
            || comparison.relation() == Expr.Relation.NOT_EQUAL;
    if (!asksForKey || !(names.naming instanceof String naming)) {
      return;
    }
    int at = comparison.position();
    for (String key : keys.literals) {
      if (!key.isEmpty() && (names.kind == null || UsedName.isNamed(names.kind))) {
        var name = new Expr.Call(at, naming, List.of(new Expr.ContextItem(at)));
        var isKey =
            new Expr.Comparison(
                at, Expr.Relation.EQUAL, true, name, new Expr.StringLiteral(at, key));
        note(comparison, names, key, new NodeTest(names.kind, null), List.of(isKey));
      }
    }
  }

  private void note(Expr use, Items nodes, String name, NodeTest test, List<Expr> predicates) {
    if (!exempt.contains(use)) {
      Items places = nodes.documents.isEmpty() ? anywhere : nodes;
      Axis axis = nodes.kind == NodeKind.ATTRIBUTE ? Axis.ATTRIBUTE : Axis.CHILD;
      found.putIfAbsent(
          new UsedName(nodes.kind, name, places.documents),
          new Expr.Step(use.position(), axis, test, predicates));
    }
  }
}
