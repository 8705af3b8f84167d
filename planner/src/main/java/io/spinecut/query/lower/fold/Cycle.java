package io.spinecut.query.lower.fold;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.FunctionDeclaration;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Link;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.PositionRange;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.NodeSets;
import io.spinecut.query.lower.value.Selection;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.Translation;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.Value.Nodes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Functions that call one another, and what reading their bodies takes whether they give numbers or
 * Booleans. Whatever doesn't depend on a call within the cycle goes to the ordinary translator.
 */
final class Cycle {
  /**
   * A place in a body.
   *
   * @param deferred the variables whose values depend on a call, which are read again at each use
   */
  record Site(Context context, Map<String, Deferred> deferred, Arrivals.Place place) {
    Site in(Context inner) {
      return new Site(inner, deferred, place);
    }

    /** On some nodes that lie a fixed number of levels below the rows in hand. */
    Site on(Nodes nodes) {
      return in(context.enter(nodes)).below(nodes.route().moves().size());
    }

    Site below(int levels) {
      return new Site(context, deferred, place.below(levels));
    }

    Site with(String name, Value value) {
      Map<String, Deferred> rest = new HashMap<>(deferred);
      rest.remove(name);
      return new Site(context.with(name, value), rest, place);
    }
  }

  record Deferred(Site site, Expr value) {}

  /** How to make one value of the values of several nodes. */
  interface Gathering<T> {
    /** The value on the rows of the mask, and that of no nodes elsewhere. */
    T where(Mask rows, T value);

    T overChildren(Mask children, T value);
  }

  /** The same for any number of items, which may come in several runs. */
  interface Total<T> extends Gathering<T> {
    T nothing();

    T join(T left, T right);

    /** Whether taking an item twice changes the total. */
    boolean counts();
  }

  private final Translation translator;
  private final List<FunctionDeclaration> functions;
  private final Map<String, Value> constants;
  private final Arrivals arrivals = new Arrivals();
  private boolean forNoNode;

  /** The constants are the arguments after the first, which every call must pass on unchanged. */
  Cycle(Translation translator, List<FunctionDeclaration> functions, Map<String, Value> constants) {
    this.translator = translator;
    this.functions = functions;
    this.constants = constants;
  }

  static Refusal refusal(String message) {
    return new Refusal("NOT_A_FOLD", message);
  }

  List<FunctionDeclaration> functions() {
    return functions;
  }

  /** Has the calls that have been read so far. */
  Arrivals arrivals() {
    return arrivals;
  }

  /** Notes a call on the rows in hand, and returns what stands for its result. */
  <T> T called(Site site, int function, IntFunction<T> result) {
    arrivals.add(site.place, function, site.context.live());
    return result.apply(function);
  }

  /** What a reader makes of a function's body, on the row's own node. */
  <T> T body(Context rows, int function, BiFunction<Site, Expr, T> reader) {
    return reader.apply(
        start(rows, function, new Nodes(Route.SELF, null)), functions.get(function).body());
  }

  /** What a function gives for the empty sequence. A call within it would never return. */
  <T> T ofNoNode(Context rows, int function, BiFunction<Site, Expr, T> reader, T nothing) {
    if (forNoNode || rows.live().isNone()) {
      return nothing;
    }
    forNoNode = true;
    T result =
        reader.apply(
            start(rows, function, new Nodes(Route.NOWHERE, null)), functions.get(function).body());
    forNoNode = false;
    return result;
  }

  /** The start of a function's body, for a node or the empty sequence. */
  private Site start(Context rows, int function, Value node) {
    Context context = rows.forFunction();
    List<String> parameters = functions.get(function).parameters();
    for (String name : parameters.subList(1, parameters.size())) {
      if (constants.get(name) instanceof Value constant) {
        context = context.with(name, constant);
      }
    }
    return new Site(
        context.with(parameters.getFirst(), node), Map.of(), new Arrivals.Place(function, 0));
  }

  /** The called function's index in the cycle, or -1. */
  int indexOf(Expr expr) {
    for (int index = 0; expr instanceof Expr.Call call && index < functions.size(); index++) {
      FunctionDeclaration function = functions.get(index);
      if (function.name().equals(call.name())
          && function.parameters().size() == call.arguments().size()) {
        return index;
      }
    }
    return -1;
  }

  boolean recurses(Site site, Expr expr) {
    return Exprs.contains(
        expr,
        inner ->
            indexOf(inner) >= 0
                || inner instanceof Expr.Variable variable
                    && site.deferred.containsKey(variable.name()));
  }

  <T> T at(Site site, Expr expr, Supplier<T> part) {
    return site.context.compilation().at(expr.position(), part);
  }

  Value translate(Site site, Expr expr) {
    return translator.translate(site.context, independent(site, expr));
  }

  Mask test(Site site, Expr expr) {
    return translator.test(site.context, independent(site, expr));
  }

  private Expr independent(Site site, Expr expr) {
    return at(
        site,
        expr,
        () -> {
          if (recurses(site, expr)) {
            throw refusal(
                "a recursive result can't choose a branch or a node inside its own recursion, as a"
                    + " chain of such choices has no summary of constant size. Use max or min, or"
                    + " make the choice in a second function that calls this one");
          }
          return expr;
        });
  }

  /** Reads a deferred variable's expression where it was written. */
  <T> T recall(Site site, String name, BiFunction<Site, Expr, T> reader) {
    Deferred deferred = site.deferred.get(name);
    if (deferred == null || deferred.site.context.focus() != site.context.focus()) {
      throw refusal("a node's recursive result can't be handed back down to its children");
    }
    return reader.apply(
        deferred.site.in(deferred.site.context.where(site.context.live())), deferred.value);
  }

  /** The node that a recursive call is about, having checked its other arguments. */
  Nodes argument(Site site, Expr.Call call) {
    List<String> parameters = functions.get(indexOf(call)).parameters();
    for (int at = 1; at < parameters.size(); at++) {
      Context.Binding passed =
          call.arguments().get(at) instanceof Expr.Variable(_, String name)
                  && !site.deferred.containsKey(name)
              ? site.context.variables().get(name)
              : null;
      if (passed == null || passed.value() != constants.get(parameters.get(at))) {
        throw refusal(
            "only the first argument, the node, may change from call to call. For a value that is"
                + " handed down, use an aggregate over ancestors, as in count($n/ancestor::*)");
      }
    }
    Value value = translate(site, call.arguments().getFirst());
    Nodes node = NodeSets.nodes(site.context, value);
    Singles.requireAtMostOne(site.context, value);
    return node;
  }

  /**
   * The only result of a body on some nodes, failing the query where there are more.
   *
   * @param present the rows on which a result is there. Until the cycle is solved, all of them
   */
  <T> T only(
      Site site,
      Expr source,
      Gathering<T> gathering,
      Function<Site, T> body,
      Function<T, Mask> present,
      Consumer<Value> requireOne) {
    Value value = translate(site, source);
    Nodes nodes = NodeSets.nodes(site.context, value);
    return over(
        site,
        nodes,
        gathering,
        inner -> {
          T result = body.apply(inner);
          if (!Singles.isAtMostOne(value)) {
            Mask giving = present.apply(result);
            requireOne.accept(Mapping.map(site.context, value, (_, node, _) -> node.where(giving)));
          }
          return result;
        });
  }

  /** For a use in which order and repeats don't matter. */
  Nodes nodes(Site site, Expr expr) {
    return NodeSets.nodes(site.context, translate(site, expr));
  }

  /** The same for nodes whose positions a recursive predicate asks for. */
  Nodes numbered(Site site, Expr expr, Expr predicate) {
    Nodes nodes = nodes(site, expr);
    translator.checkItems(site.context, nodes, predicate);
    return nodes;
  }

  /** Gathers a value of each of some nodes, which lie a fixed number of levels below the row. */
  <T> T over(Site site, Nodes nodes, Gathering<T> gathering, Function<Site, T> each) {
    requireBelow(nodes);
    Site inner = site.on(nodes);
    var place = Selection.place(nodes.route(), false);
    T value = each.apply(inner.in(inner.context.withItem(nodes.each(), place)));
    return along(nodes.route(), gathering, value);
  }

  static void requireBelow(Nodes nodes) {
    Route route = nodes.route();
    if (!route.isEmpty() && (nodes.attribute() != null || !route.isDownByLevels())) {
      throw notBelow();
    }
  }

  static Refusal notBelow() {
    return refusal(
        "a recursive call has to be about the node's children, or nodes a fixed number of child"
            + " steps below it, as in $n/*/local:f(.) or $n/replies/_/local:f(.)."
            + " For rows that name their parent, first store the tree with 'spinecut nest'");
  }

  /** Gathers a value on the targets of a route that goes down by levels. */
  static <T> T along(Route route, Gathering<T> gathering, T each) {
    T value = each;
    if (route.isEmpty()) {
      return gathering.where(Mask.NONE, value);
    }
    Mask kept = Mask.ALL;
    for (Link link : route.links().reversed()) {
      if (link instanceof Link.Keep(Mask rows)) {
        kept = rows.and(kept);
      } else {
        value = gathering.overChildren(kept, value);
        kept = Mask.ALL;
      }
    }
    return kept.isAll() ? value : gathering.where(kept, value);
  }

  /** Reads the clauses of a FLWOR expression, and gathers its result. */
  <T> T flwor(Site site, List<Clause> clauses, Total<T> gathering, Function<Site, T> result) {
    if (clauses.isEmpty()) {
      return result.apply(site);
    }
    Function<Site, T> rest =
        inner -> flwor(inner, clauses.subList(1, clauses.size()), gathering, result);
    return switch (clauses.getFirst()) {
      case Clause.For(_, String name, String counter, Expr source) ->
          Loop.over(
              site,
              translate(site, source),
              counter != null,
              gathering,
              (inner, item, place) -> {
                Site bound = inner.with(name, item);
                return rest.apply(
                    counter == null ? bound : bound.with(counter, Numeric.of(place.apply(false))));
              });
      case Clause.Let(_, String name, Expr value) when recurses(site, value) -> {
        Map<String, Deferred> more = new HashMap<>(site.deferred);
        more.put(name, new Deferred(site, value));
        yield rest.apply(new Site(site.context, more, site.place));
      }
      case Clause.Let(_, String name, Expr value) ->
          rest.apply(site.with(name, translate(site, value)));
      case Clause.Where(_, Expr condition) -> {
        Mask kept = test(site, condition);
        yield gathering.where(kept, rest.apply(site.in(site.context.where(kept))));
      }
      case Clause.GroupBy _, Clause.OrderBy _ ->
          throw refusal("recursive results can't be grouped or sorted inside their own recursion");
      case Clause.Count _ -> throw refusal("inside a recursion, number the items with 'at'");
    };
  }

  /** Whether an expression may ask for its context item's position. */
  static boolean asksForPosition(Expr expr) {
    return Exprs.contains(
        expr, it -> PositionRange.isCall(it, "position") || PositionRange.isCall(it, "last"));
  }
}
