package io.spinecut.query.rewrite;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.query.lower.value.TextChildren;
import io.spinecut.query.physical.Constant;
import io.spinecut.tree.NodeKind;
import java.util.List;
import java.util.Set;

/**
 * Where {@code text()[contains(., 'word')]} is only tested or counted, the strings of the text
 * nodes will do, and white space can be left out. Those are searched as they are stored, which
 * spares the query a row for every text node.
 */
final class TextSearches {
  private static final Set<String> SEARCHES = Set.of("contains", "starts-with", "ends-with");
  private static final Set<String> KEEPING_BLANKS = Set.of("string", "lower-case", "upper-case");
  private static final NodeTest ELEMENTS = new NodeTest(NodeKind.ELEMENT, null);

  private TextSearches() {}

  static Expr apply(Expr expr) {
    return switch (expr) {
      case Expr.Step _, Expr.And _, Expr.Or _ -> Exprs.map(expr, TextSearches::tested);
      case Expr.Filter(int position, Expr base, Expr predicate) ->
          new Expr.Filter(position, base, tested(predicate));
      case Expr.Call call when call.name().matches("not|boolean") ->
          Exprs.map(expr, TextSearches::tested);
      case Expr.Call call when call.name().matches("exists|empty|count") ->
          Exprs.map(expr, TextSearches::strings);
      default -> expr;
    };
  }

  private static Expr tested(Expr nodes) {
    return isSearch(nodes)
        ? new Expr.Call(nodes.position(), "exists", List.of(strings(nodes)))
        : nodes;
  }

  private static Expr strings(Expr nodes) {
    int at = nodes.position();
    if (!isSearch(nodes)) {
      return nodes;
    }
    if (!(nodes instanceof Expr.Path path)) {
      Expr all = new Expr.Call(at, TextChildren.FUNCTION, List.of(new Expr.ContextItem(at)));
      return new Expr.Filter(at, all, ((Expr.Step) nodes).predicates().getFirst());
    }
    Expr parents =
        Exprs.beforeDoubleSlash(path) instanceof Expr start
            ? new Expr.Path(
                at, start, new Expr.Step(at, Axis.DESCENDANT_OR_SELF, ELEMENTS, List.of()))
            : path.left();
    return new Expr.Path(at, parents, strings(path.right()));
  }

  /** A path's parents have to come from a step, which gives each once. */
  private static boolean isSearch(Expr nodes) {
    if (nodes instanceof Expr.Path(_, Expr left, Expr.Step last)) {
      return (left instanceof Expr.Path path ? path.right() : left) instanceof Expr.Step
          && isSearch(last);
    }
    return nodes instanceof Expr.Step step
        && step.axis() == Axis.CHILD
        && step.test().kind() == NodeKind.TEXT
        && step.predicates().size() == 1
        && step.predicates().getFirst() instanceof Expr.Call(_, String name, List<Expr> arguments)
        && SEARCHES.contains(name)
        && arguments.size() == 2
        && keepsBlanks(arguments.getFirst())
        && arguments.getLast() instanceof Expr.Parameter(_, int index, Expr.Parameter.Type type)
        && type == Expr.Parameter.Type.STRING
        && !Constant.argument(index, String.class).map("is blank", String::isBlank).decide();
  }

  private static boolean keepsBlanks(Expr text) {
    return text instanceof Expr.ContextItem
        || (text instanceof Expr.Call(_, String name, List<Expr> arguments)
            && KEEPING_BLANKS.contains(name)
            && arguments.size() == 1
            && keepsBlanks(arguments.getFirst()));
  }
}
