package io.spinecut.query.analyze;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Effort;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.FunctionDeclaration;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.logical.Program;
import io.spinecut.query.syntax.Updating;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Profile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives each expression its {@link Type}, to choose the view of the tiles. As stored, attributes
 * and the text of leaves have no rows. That will do while each is only read, listed or left for its
 * element. A query that compares the places of such nodes or mixes them needs the expanded view.
 */
public final class Views {
  private static final Labels TEXTS = Labels.of(NodeKind.TEXT);

  /** The functions that give some of the items of their first argument. */
  private static final Set<String> SELECTING =
      Set.of(
          "head",
          "tail",
          "subsequence",
          "reverse",
          "unordered",
          "zero-or-one",
          "one-or-more",
          "exactly-one");

  private record Scope(Type item, Map<String, Type> variables) {
    Scope at(Type next) {
      return new Scope(next, variables);
    }

    Scope with(String name, Type type) {
      Map<String, Type> more = new HashMap<>(variables);
      more.put(name, type);
      return new Scope(item, more);
    }
  }

  private record Application(String function, List<Type> arguments) {}

  private final Program program;
  private final Profile profile;
  private final CallGraph calls;
  private final Map<Application, Type> applied = new HashMap<>();
  private boolean expanded;

  private Views(Program program, Profile profile) {
    this.program = program;
    this.profile = profile;
    this.calls = new CallGraph(program);
  }

  /** Whether tiles need a row for every attribute and text node. */
  public static boolean needsExpanded(Program program, Profile profile) {
    Views views = new Views(program, profile);
    var _ = views.type(program.body(), new Scope(Type.ofRows(Labels.DOCUMENT), Map.of()));
    return views.expanded;
  }

  private void expandIf(boolean needed) {
    expanded |= needed;
  }

  private Type type(Expr expr, Scope scope) {
    Effort.spend(1);
    return switch (expr) {
      case Expr.Variable variable -> scope.variables.getOrDefault(variable.name(), Type.NOTHING);
      case Expr.ContextItem _ -> scope.item;
      case Expr.Root _, Expr.Documents _ -> Type.ofRows(Labels.DOCUMENT);
      case Expr.Step step -> step(step, scope);
      case Expr.Path path -> path(path, scope);
      case Expr.SimpleMap(_, Expr left, Expr right) -> each(type(left, scope), right, scope);
      case Expr.Filter(_, Expr base, Expr predicate) ->
          filtered(type(base, scope), List.of(predicate), scope);
      case Expr.Sequence sequence -> anyOf(sequence.items(), scope);
      case Expr.SetOperation operation -> set(anyOf(Exprs.operands(operation), scope));
      case Expr.NodeComparison comparison -> {
        expandIf(anyOf(Exprs.operands(comparison), scope).hasColumns());
        yield Type.VALUES;
      }
      case Expr.If(_, Expr condition, Expr then, Expr otherwise) -> {
        var _ = type(condition, scope);
        yield anyOf(List.of(then, otherwise), scope);
      }
      case Expr.Quantified(_, _, String variable, Expr source, Expr condition) -> {
        var _ = type(condition, scope.with(variable, type(source, scope)));
        yield Type.VALUES;
      }
      case Expr.Flwor flwor -> flwor(flwor, scope);
      case Expr.Call call -> call(call, scope);
      default -> {
        var _ = anyOf(Exprs.operands(expr), scope);
        // A range may be empty, and then has no item to tell its type.
        yield expr instanceof Expr.Range ? Type.NOTHING : Type.VALUES;
      }
    };
  }

  private Type anyOf(List<Expr> exprs, Scope scope) {
    return exprs.stream().map(it -> type(it, scope)).reduce(Type.NOTHING, Type::or);
  }

  private Type each(Type items, Expr body, Scope scope) {
    return items.map(type(body, scope.at(items)));
  }

  private Type filtered(Type items, List<Expr> predicates, Scope scope) {
    var _ = anyOf(predicates, scope.at(items));
    return items;
  }

  /** Nodes as a set are one mask of rows. */
  private Type set(Type nodes) {
    expandIf(nodes.isMixed());
    return nodes;
  }

  private Type path(Expr.Path path, Scope scope) {
    Type left;
    if (Exprs.beforeDoubleSlash(path) instanceof Expr start) {
      Type starts = type(start, scope);
      expandIf(starts.hasColumns());
      left = Type.ofRows(starts.rows().or(Labels.ELEMENTS));
    } else {
      left = type(path.left(), scope);
    }
    Type right = each(path.right() instanceof Expr.Step ? set(left) : left, path.right(), scope);
    return right.hasValues() ? right : set(right);
  }

  private Type step(Expr.Step step, Scope scope) {
    Labels test = Labels.of(step.test());
    Axis axis = step.axis();
    Type from = scope.item;
    Type self =
        axis == Axis.SELF || axis == Axis.ANCESTOR_OR_SELF || axis == Axis.DESCENDANT_OR_SELF
            ? from.and(test)
            : Type.NOTHING;
    Type others =
        switch (axis) {
          case SELF -> Type.NOTHING;
          case PARENT, ANCESTOR, ANCESTOR_OR_SELF -> {
            expandIf(self.hasColumns());
            yield Type.ofRows(test.and(Labels.CONTAINERS));
          }
          default -> {
            expandIf(from.hasColumns());
            yield axis == Axis.ATTRIBUTE ? attributes(test) : elsewhere(from, axis, test);
          }
        };
    return filtered(self.or(others), step.predicates(), scope);
  }

  private Type attributes(Labels test) {
    Labels attributes = test.and(Labels.ATTRIBUTES);
    if (attributes.isEmpty()
        || (attributes.exactName() == null && !profile.mayOccur(attributes.toTest()))) {
      return Type.ofRows(attributes);
    }
    expandIf(attributes.exactName() == null);
    return Type.ofColumns(attributes);
  }

  private Type elsewhere(Type from, Axis axis, Labels test) {
    Labels reached = test.and(Labels.CHILDREN);
    if (reached.meets(TEXTS) && profile.mayOccur(TEXTS.toTest())) {
      if (axis == Axis.CHILD && reached.equals(TEXTS) && areLeaves(from.rows())) {
        return Type.ofColumns(TEXTS);
      }
      expandIf(true);
    }
    return Type.ofRows(reached);
  }

  /**
   * Whether these are elements whose only child, if they have one, is stored as their own value.
   */
  private boolean areLeaves(Labels labels) {
    return labels.isEmpty()
        || (Labels.ELEMENTS.includes(labels) && !profile.mayHaveChildRows(labels.toTest()));
  }

  private Type flwor(Expr.Flwor flwor, Scope outer) {
    boolean reorders = flwor.clauses().stream().anyMatch(Clause::takesAllTuples);
    Scope scope = outer;
    Type tuples = Type.VALUES;
    for (Clause clause : flwor.clauses()) {
      switch (clause) {
        case Clause.For each -> {
          Type source = type(each.source(), scope);
          tuples = tuples.map(source);
          scope =
              scope.with(each.variable(), reorders && !source.hasValues() ? set(source) : source);
          scope = each.counter() == null ? scope : scope.with(each.counter(), Type.VALUES);
        }
        case Clause.Let let -> scope = scope.with(let.variable(), type(let.value(), scope));
        case Clause.Where where -> {
          var _ = type(where.condition(), scope);
        }
        case Clause.OrderBy order -> {
          var _ = anyOf(order.keys().stream().map(Clause.OrderKey::value).toList(), scope);
        }
        case Clause.Count count -> scope = scope.with(count.variable(), Type.VALUES);
        case Clause.GroupBy group -> {
          for (String key : group.variables()) {
            scope = scope.with(key, Type.VALUES);
          }
        }
      }
    }
    return tuples.map(type(flwor.result(), scope));
  }

  private Type call(Expr.Call call, Scope scope) {
    if (program.function(call.name(), call.arguments().size()).orElse(null)
        instanceof FunctionDeclaration function) {
      return apply(
          function,
          function.converted(call.arguments()).stream().map(it -> type(it, scope)).toList());
    }
    List<Type> arguments = call.arguments().stream().map(it -> type(it, scope)).toList();
    Type first = arguments.isEmpty() ? scope.item : arguments.getFirst();
    return switch (call.name()) {
      case "outermost", "innermost" -> set(first);
      case "root" -> {
        var _ = set(first);
        yield Type.ofRows(Labels.DOCUMENT);
      }
      case Updating.POSITION -> {
        expandIf(first.hasColumns());
        yield Type.VALUES;
      }
      case "has-children" -> {
        expandIf(true);
        yield Type.VALUES;
      }
      default -> SELECTING.contains(call.name()) ? first : Type.VALUES;
    };
  }

  /** A recursive function is worked out on every row. */
  private Type apply(FunctionDeclaration function, List<Type> given) {
    boolean recursive = calls.isRecursive(function) && !given.isEmpty();
    Scope scope = new Scope(Type.NOTHING, Map.of());
    for (int at = 0; at < given.size(); at++) {
      scope =
          scope.with(
              function.parameters().get(at),
              recursive && at == 0 ? Type.ofRows(Labels.NODES) : given.get(at));
    }
    expandIf(recursive && given.getFirst().hasColumns());
    Application application =
        new Application(
            function.name(), function.parameters().stream().map(scope.variables::get).toList());
    Type result = applied.putIfAbsent(application, Type.VALUES);
    if (result == null) {

      Type body = type(function.resultType().convert(function.body()), scope);
      result = recursive ? Type.VALUES : body;
      applied.put(application, result);
    }
    return result;
  }
}
