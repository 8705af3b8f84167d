package io.spinecut.query;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.query.logical.Program;
import io.spinecut.query.model.Answer;
import io.spinecut.tree.DocumentName;
import io.spinecut.tree.NodeKind;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The name of an element or attribute that a query selects. One that occurs nowhere is most likely
 * misspelt, which turns {@code not(stauts = 'active')} true for every row.
 *
 * @param documents those in which the query may look for it. An empty name stands for its own
 */
public record UsedName(NodeKind kind, String name, Set<Optional<DocumentName>> documents) {
  private static final Set<Optional<DocumentName>> OWN = Set.of(Optional.empty());

  /** Each of a query's names, with a step that selects its nodes. */
  static Map<UsedName, Expr.Step> in(Program program, List<DocumentName> named) {
    Set<Optional<DocumentName>> all = new LinkedHashSet<>(OWN);
    named.forEach(it -> all.add(Optional.of(it)));
    var finder = new Finder(all, new LinkedHashMap<>());
    var _ = finder.visit(program.body(), OWN, Map.of());
    program.functions().forEach(it -> finder.visit(it.body(), all, Map.of()));
    return finder.found;
  }

  /** Whether the query looks for it in its own document. */
  public boolean isOwn() {
    return documents.containsAll(OWN);
  }

  /** Throws unless a node has the name. The census can't tell, since it lists only some names. */
  void requirePresent(Query user, Expr.Step step, Function<Query, Query.Result> runner) {
    int at = step.position();
    Set<String> hints = new LinkedHashSet<>();
    for (Optional<DocumentName> document : documents) {
      Expr root =
          document.<Expr>map(it -> new Expr.Documents(at, it)).orElse(new Expr.Root(at, null));
      var below = new Expr.Step(at, Axis.DESCENDANT_OR_SELF, NodeTest.ANY, List.of());
      var nodes = new Expr.Path(at, new Expr.Path(at, root, below), step);
      Query.Result result =
          runner.apply(
              user.changedTo(new Program(List.of(), new Expr.Call(at, "exists", List.of(nodes)))));
      if (result.answer() instanceof Answer.Scalar(Answer.Atom found)
          && found.text().equals("true")) {
        return;
      }
      hints.addAll(result.hints());
    }
    throw user.errorAt(at, "UNKNOWN_NAME", refusal(hints));
  }

  private String refusal(Set<String> hints) {
    List<String> places =
        documents.stream().map(it -> it.map(String::valueOf).orElse("the document")).toList();
    String suggestion =
        hints.stream()
            .filter(it -> it.contains("; did you mean"))
            .map(it -> it.substring(it.lastIndexOf("; did you mean")))
            .findFirst()
            .orElse(". Correct the name, or leave it out");
    return "nothing is changed, since no %s in %s is named '%s'%s"
        .formatted(
            kind == NodeKind.ELEMENT ? "element" : "attribute",
            String.join(" or ", places),
            name,
            suggestion);
  }

  /** Follows which documents each expression's nodes may be in. In doubt, that is all of them. */
  private record Finder(Set<Optional<DocumentName>> all, Map<UsedName, Expr.Step> found) {
    Set<Optional<DocumentName>> visit(
        Expr expr,
        Set<Optional<DocumentName>> context,
        Map<String, Set<Optional<DocumentName>>> variables) {
      return switch (expr) {
        case Expr.Documents(_, DocumentName name) -> Set.of(Optional.of(name));
        case Expr.Root _, Expr.ContextItem _ -> context;
        case Expr.Variable(_, String name) -> variables.getOrDefault(name, all);
        case Expr.Step step -> {
          note(step, context);
          step.predicates().forEach(it -> visit(it, context, variables));
          yield context;
        }
        case Expr.Path(_, Expr left, Expr right) ->
            visit(right, visit(left, context, variables), variables);
        case Expr.SimpleMap(_, Expr left, Expr right) ->
            visit(right, visit(left, context, variables), variables);
        case Expr.Filter(_, Expr base, Expr predicate) -> {
          var items = visit(base, context, variables);
          var _ = visit(predicate, items, variables);
          yield items;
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
                  var items = visit(operand, context, inner);
                  clause.binds().forEach(variable -> inner.put(variable, items));
                  return operand;
                });
          }
          yield visit(result, context, inner);
        }
        default -> {
          Set<Optional<DocumentName>> items = new LinkedHashSet<>();
          Exprs.operands(expr).forEach(it -> items.addAll(visit(it, context, variables)));
          boolean mayReadAny = expr instanceof Expr.Call call && call.name().startsWith("local:");
          yield items.isEmpty() || mayReadAny ? all : items;
        }
      };
    }

    private void note(Expr.Step step, Set<Optional<DocumentName>> documents) {
      NodeKind kind = step.test().kind();
      if (kind != NodeKind.ELEMENT && kind != NodeKind.ATTRIBUTE) {
        return;
      }
      Axis axis = kind == NodeKind.ELEMENT ? Axis.CHILD : Axis.ATTRIBUTE;
      if (step.test().name() instanceof String name) {
        found.putIfAbsent(
            new UsedName(kind, name, documents),
            new Expr.Step(step.position(), axis, step.test(), List.of()));
        return;
      }
      // A key that is no XML name is written *[name() = 'a key'].
      for (Expr predicate : step.predicates()) {
        if (keyIn(predicate) instanceof String key) {
          found.putIfAbsent(
              new UsedName(kind, key, documents),
              new Expr.Step(step.position(), axis, step.test(), List.of(predicate)));
        }
      }
    }

    private static @Nullable String keyIn(Expr predicate) {
      if (predicate instanceof Expr.Comparison(_, Expr.Relation relation, _, Expr left, Expr right)
          && relation == Expr.Relation.EQUAL) {
        Expr other = isOwnName(left) ? right : isOwnName(right) ? left : predicate;
        return other instanceof Expr.StringLiteral(_, String key) ? key : null;
      }
      return null;
    }

    private static boolean isOwnName(Expr expr) {
      return expr instanceof Expr.Call(_, String name, List<Expr> arguments)
          && (name.equals("name") || name.equals("local-name"))
          && arguments.stream().allMatch(Expr.ContextItem.class::isInstance);
    }
  }
}
