package io.spinecut.query;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.query.logical.Program;
import io.spinecut.tree.DocumentName;
import io.spinecut.tree.NodeKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** What the items of a query's expressions can be, whatever its documents hold. */
public final class ListedItems {
  /** What an item is, as far as that decides how it is stored. */
  public enum Kind {
    /** Or the document node above one. */
    XML_ELEMENT,
    OTHER_XML_NODE,
    JSON_DOCUMENT,
    OTHER_JSON_NODE,
    /** Or a row of a table. */
    VALUE
  }

  private static final String CONTEXT = ".";

  private final Program program;
  private final Function<DocumentName, Set<Kind>> documents;
  private final IdentityHashMap<Expr, Set<Kind>> found = new IdentityHashMap<>();
  private final Map<List<Object>, Set<Kind>> calls = new HashMap<>();

  ListedItems(Program program, Kind own, Function<DocumentName, Set<Kind>> documents) {
    this.program = program;
    this.documents = documents;
    visit(program.body(), Map.of(CONTEXT, Set.of(own)));
  }

  /** For an expression that gives the query's items, or a cell of them. */
  Set<Kind> of(Expr expr) {
    return found.getOrDefault(expr, Set.of());
  }

  private Set<Kind> visit(Expr expr, Map<String, Set<Kind>> scope) {
    Set<Kind> context = scope.getOrDefault(CONTEXT, Set.of());
    Set<Kind> kinds =
        switch (expr) {
          case Expr.Variable it -> scope.getOrDefault(it.name(), Set.of(Kind.VALUE));
          case Expr.ContextItem _ -> context;
          case Expr.Root _ -> roots(context);
          case Expr.Documents it -> documents.apply(it.name());
          case Expr.Step it -> union(context, from -> reached(it, from));
          case Expr.Path it -> visit(it.right(), focus(scope, it.left()));
          case Expr.SimpleMap it -> visit(it.right(), focus(scope, it.left()));
          case Expr.Filter it -> visit(it.base(), scope);
          case Expr.Sequence it -> any(it.items(), scope);
          case Expr.SetOperation it ->
              it.operator() == Expr.SetOperator.UNION
                  ? any(List.of(it.left(), it.right()), scope)
                  : visit(it.left(), scope);
          case Expr.If it -> any(List.of(it.then(), it.otherwise()), scope);
          case Expr.Flwor it -> ofFlwor(it, new HashMap<>(scope));
          case Expr.Call it -> ofCall(it, scope);
          case Expr.ArrayConstructor row -> {
            row.members().forEach(cell -> visit(cell, scope));
            yield Set.of(Kind.VALUE);
          }
          default -> Set.of(Kind.VALUE);
        };
    found.put(expr, kinds);
    return kinds;
  }

  private Set<Kind> any(List<Expr> exprs, Map<String, Set<Kind>> scope) {
    return union(exprs, it -> visit(it, scope));
  }

  private Map<String, Set<Kind>> focus(Map<String, Set<Kind>> scope, Expr items) {
    Map<String, Set<Kind>> inner = new HashMap<>(scope);
    inner.put(CONTEXT, visit(items, scope));
    return inner;
  }

  private static boolean isXml(Kind kind) {
    return kind == Kind.XML_ELEMENT || kind == Kind.OTHER_XML_NODE;
  }

  private static Set<Kind> roots(Set<Kind> nodes) {
    return union(nodes, it -> Set.of(isXml(it) ? Kind.XML_ELEMENT : Kind.JSON_DOCUMENT));
  }

  private static Set<Kind> reached(Expr.Step step, Kind from) {
    NodeTest test = step.test();
    if (test.kind() == null && step.axis() == Axis.SELF) {
      return Set.of(from);
    }
    boolean goesUp =
        Set.of(Axis.PARENT, Axis.ANCESTOR, Axis.ANCESTOR_OR_SELF).contains(step.axis());
    boolean mayStay =
        step.axis() == Axis.ANCESTOR_OR_SELF || step.axis() == Axis.DESCENDANT_OR_SELF;
    Kind document = isXml(from) ? Kind.XML_ELEMENT : Kind.JSON_DOCUMENT;
    Kind element = isXml(from) ? Kind.XML_ELEMENT : Kind.OTHER_JSON_NODE;
    Kind other = isXml(from) ? Kind.OTHER_XML_NODE : Kind.OTHER_JSON_NODE;
    return switch (step.axis() == Axis.ATTRIBUTE ? NodeKind.ATTRIBUTE : test.kind()) {
      case null -> EnumSet.of(element, goesUp ? document : other, mayStay ? from : element);
      case DOCUMENT -> Set.of(document);
      case ELEMENT -> Set.of(element);
      default -> Set.of(other);
    };
  }

  private Set<Kind> ofFlwor(Expr.Flwor flwor, Map<String, Set<Kind>> scope) {
    for (Clause clause : flwor.clauses()) {
      if (clause instanceof Clause.For each) {
        scope.put(each.variable(), visit(each.source(), scope));
        scope.remove(each.counter());
      } else if (clause instanceof Clause.Let let) {
        scope.put(let.variable(), visit(let.value(), scope));
      } else {
        clause.binds().forEach(key -> scope.put(key, Set.of(Kind.VALUE)));
      }
    }
    return visit(flwor.result(), scope);
  }

  private Set<Kind> ofCall(Expr.Call call, Map<String, Set<Kind>> scope) {
    List<Expr> arguments = call.arguments();
    if (program.function(call.name(), arguments.size()).isPresent()) {
      return ofOwnFunction(call, scope);
    }
    Expr first = arguments.isEmpty() ? new Expr.ContextItem(call.position()) : arguments.getFirst();
    return switch (call.name()) {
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
          "innermost" ->
          visit(first, scope);
      case "root" -> roots(visit(first, scope));
      default -> Set.of(Kind.VALUE);
    };
  }

  /** A function's calls of itself, with the same kinds of arguments, add nothing. */
  private Set<Kind> ofOwnFunction(Expr.Call call, Map<String, Set<Kind>> scope) {
    var function = program.function(call.name(), call.arguments().size()).orElseThrow();
    Map<String, Set<Kind>> inner = new HashMap<>();
    List<Object> key = new ArrayList<>(List.of(call.name()));
    for (int at = 0; at < call.arguments().size(); at++) {
      Set<Kind> argument = visit(function.converted(call.arguments()).get(at), scope);
      inner.put(function.parameters().get(at), argument);
      key.add(argument);
    }
    if (calls.putIfAbsent(key, Set.of()) instanceof Set<Kind> known) {
      return known;
    }
    Set<Kind> result = visit(function.resultType().convert(function.body()), inner);
    calls.put(key, result);
    return result;
  }

  private static <T> Set<Kind> union(Collection<T> sources, Function<T, Set<Kind>> kinds) {
    Set<Kind> all = EnumSet.noneOf(Kind.class);
    sources.forEach(it -> all.addAll(kinds.apply(it)));
    return all;
  }
}
