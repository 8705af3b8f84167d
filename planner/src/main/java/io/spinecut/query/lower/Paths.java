package io.spinecut.query.lower;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.PositionRange;
import io.spinecut.query.lower.path.Reach;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.ItemTypes;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.MixedSteps;
import io.spinecut.query.lower.value.MixedSteps.Use;
import io.spinecut.query.lower.value.NodeSets;
import io.spinecut.query.lower.value.PairedNodes;
import io.spinecut.query.lower.value.Sequences;
import io.spinecut.query.lower.value.SortKey;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.Value.Members;
import io.spinecut.query.lower.value.Value.Nodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Translates steps and the slashes between them. */
final class Paths {
  private static final Set<String> TESTS =
      Set.of(
          "not", "boolean", "exists", "empty", "contains", "starts-with", "ends-with", "matches");

  private final Translator translator;

  Paths(Translator translator) {
    this.translator = translator;
  }

  /** A step from the context item. */
  Value step(Context context, Expr.Step step) {
    return step(context, NodeSets.nodes(context, context.contextItem()), step);
  }

  private Nodes step(Context context, Nodes from, Expr.Step step) {
    Context each = from.route().links().isEmpty() ? context : context.enter(from);
    translator.arrays.checkStep(each, step);
    Nodes nodes =
        Steps.step(
            context.compilation(),
            from.each(),
            each.labelsOf(from.each()),
            step.axis(),
            Labels.of(step.test()));
    // From one fixed node a step gives a document-wide set, in which any position can be had.
    boolean fixed =
        from.isConstant()
            && from.route().isFunctional()
            && step.axis() != Axis.CHILD
            && step.axis() != Axis.ATTRIBUTE;
    // From any one node the predicates can still see the row in hand.
    boolean seesStart =
        (from.route().isFunctional()
                || (from.route().hasJoin()
                    && step.predicates().stream().noneMatch(Paths::countsSiblings)))
            && step.predicates().stream().anyMatch(context::isUsedBy);
    if (from.isConstant()
        && step.predicates().stream().anyMatch(context::isUsedBy)
        && !context.focus().isSingle()
        && (step.axis() == Axis.CHILD || step.axis() == Axis.ATTRIBUTE)) {
      return lookUp(context, from, nodes, step);
    }
    return fixed || seesStart
        ? filter(context, nodes.via(from.route()), step)
        : filter(each, nodes, step).via(from.route());
  }

  /** A step from document-wide nodes whose predicates use the row in hand, which is a join. */
  private Nodes lookUp(Context context, Nodes from, Nodes nodes, Expr.Step step) {
    List<Expr> own = step.predicates().stream().takeWhile(it -> !context.isUsedBy(it)).toList();
    List<Expr> rest =
        new ArrayList<>(step.predicates().subList(own.size(), step.predicates().size()));
    Nodes children = filter(context.enter(from), nodes, with(step, own));
    if (rest.stream().anyMatch(Paths::countsSiblings)) {
      Nodes parents = from.along(from.route().keep(children.route().exists()));
      context.check(
          Sequences.count(context, parents).atLeast(2),
          "UNSUPPORTED",
          "after a look-up, a position would count within each parent. To count among all the"
              + " matches, write (//b[@ref = $id])[1]");
    }
    // Conditions in a row may be the parts of one key.
    while (rest.size() > 1 && isCondition(rest.get(0)) && isCondition(rest.get(1))) {
      Expr first = rest.removeFirst();
      rest.set(0, new Expr.And(first.position(), first, rest.getFirst()));
    }
    return filter(context, children.via(from.route()), with(step, rest));
  }

  private static Expr.Step with(Expr.Step step, List<Expr> predicates) {
    return new Expr.Step(step.position(), step.axis(), step.test(), predicates);
  }

  /** Whether a predicate may be a position, or ask for one. */
  private static boolean countsSiblings(Expr predicate) {
    return !isCondition(predicate) && !givesNodes(predicate);
  }

  /** Whether its form shows that a predicate is true or false, wherever the item stands. */
  private static boolean isCondition(Expr predicate) {
    boolean isTruth =
        switch (predicate) {
          case Expr.Comparison _, Expr.NodeComparison _, Expr.And _, Expr.Or _, Expr.Quantified _ ->
              true;
          case Expr.Call call -> TESTS.contains(call.name());
          default -> false;
        };
    return isTruth
        && !Exprs.contains(
            predicate,
            it -> PositionRange.isCall(it, "position") || PositionRange.isCall(it, "last"));
  }

  private Nodes filter(Context context, Nodes nodes, Expr.Step step) {
    Predicates series = new Predicates(translator, context, step.axis().isReverse());
    Nodes kept = nodes;
    for (Expr predicate : step.predicates()) {
      Nodes before = kept;
      kept =
          (Nodes)
              context
                  .compilation()
                  .at(predicate.position(), () -> series.filter(before, predicate));
    }
    return kept;
  }

  Value path(Context context, Expr.Path path, Use use) {
    Expr start = Exprs.beforeDoubleSlash(path);
    Value left = translator.translate(context, start == null ? path.left() : start);
    if (left instanceof Nodes && left.isConstant() && isAbsent(context, path.right())) {
      return new Nodes(Route.NOWHERE, null);
    }
    if (start != null
        && left instanceof Nodes from
        && (from.isConstant() || from.route().hasJoin())
        && path.right() instanceof Expr.Step step
        && !context.focus().isSingle()
        && step.predicates().stream().anyMatch(context::isUsedBy)) {
      return slash(context, below(context, from).via(from.route()), step, use);
    }
    if (start != null) {
      // Values would come again for each node on the left that is above theirs.
      return givesNodes(path.right())
          ? slash(
              context,
              left,
              (inner, self) -> slash(inner, below(inner, self), path.right(), use),
              use)
          : slash(context, slash(context, left, Paths::below, use), path.right(), use);
    }
    return slash(context, left, path.right(), use);
  }

  /** The nodes that {@code //} goes through. */
  private static Nodes below(Context context, Nodes self) {
    if (self.attribute() != null) {
      context.compilation().requireExpandedView();
    }
    return new Nodes(Route.move(Reach.DESCENDANT_OR_SELF), null);
  }

  /** Whether its form shows that an expression gives nothing but nodes. */
  private static boolean givesNodes(Expr expr) {
    return switch (expr) {
      case Expr.Step _, Expr.SetOperation _ -> true;
      case Expr.Path path -> givesNodes(path.right());
      case Expr.Filter filter -> givesNodes(filter.base());
      case Expr.Sequence sequence -> sequence.items().stream().allMatch(Paths::givesNodes);
      default -> false;
    };
  }

  /** A path from the root to a name that the document lacks takes no pass. */
  private static boolean isAbsent(Context context, Expr expr) {
    return expr instanceof Expr.Step step
        && step.test().name() != null
        && !context.compilation().mayOccur(Labels.of(step.test()));
  }

  private Value slash(Context context, Value left, Expr right, Use use) {
    if (left instanceof Nodes one
        && Mapping.isOutOfReach(one)
        && !(right instanceof Expr.Step)
        && context.isUsedBy(right)) {
      Value each =
          Mapping.inPlace(
              context,
              one,
              (inner, item, place) -> translator.translate(inner.withItem(item, place), right));
      return result(context, one, each, use);
    }
    if (!(right instanceof Expr.Step)
        && context.isUsedBy(right)
        && PairedNodes.of(context, left) instanceof PairedNodes pairs) {
      Value each =
          pairs.map(
              context,
              (inner, item, place) -> translator.translate(inner.withItem(item, place), right));
      return result(context, left, each, use);
    }
    if (right instanceof Expr.Step step) {
      if (NodeSets.ofMembers(context, left) instanceof Members members) {
        return slash(context, members, (inner, _) -> translator.translate(inner, step), use);
      }
      Nodes from = NodeSets.nodes(context, left);
      return context.compilation().at(step.position(), () -> step(context, from, step));
    }
    return slash(context, left, (inner, _) -> translator.translate(inner, right), use);
  }

  /** What stands right of a slash, given the context of one node on the left and that node. */
  private interface Right {
    Value at(Context context, Nodes self);
  }

  private Value slash(Context context, Value left, Right right, Use use) {
    return result(context, left, each(context, left, right), use);
  }

  /** What the right side gives for each item in turn. */
  private Value each(Context context, Value left, Right right) {
    if (left instanceof Members members) {
      return members.with(
          each(
              members.enter(context),
              members.body(),
              (inner, self) -> right.at(inner.withItem(self, Mapping.UNKNOWN_PLACE), self)));
    }
    return Mapping.map(
        context,
        left,
        (inner, item, place) -> {
          Nodes self = NodeSets.nodes(inner, item);
          return right.at(inner.withItem(self, place), self);
        });
  }

  /** The set of the nodes that the items on the left give. */
  private static Value asSet(Context context, Value left, Value nodes) {
    if (NodeSets.ofMembers(context, left) instanceof Members members
        && NodeSets.ofMembers(context, nodes) instanceof Members given) {
      Context rows = members.enter(context);
      return asPath(rows, members, asSet(rows, members.body(), given.body()));
    }
    return NodeSets.nodes(context, nodes);
  }

  /** A group's set of the nodes that its members give. */
  private static Members asPath(Context rows, Members members, Value nodes) {
    boolean overlapping =
        members.overlapping()
            || !(members.single() || (isOwn(rows, members.body()) && isOwn(rows, nodes)));
    return new Members(
        members.grouping(),
        nodes,
        members.groups(),
        members.order(),
        overlapping,
        List.of(SortKey.DOCUMENT_ORDER),
        members.single());
  }

  /** Values come in the order of the left side, with its duplicates. Nodes come as a set. */
  private static Value result(Context context, Value left, Value each, Use use) {
    return ItemTypes.isNodes(each)
        ? asSet(context, left, each)
        : MixedSteps.of(context, each, use, nodes -> asSet(context, left, nodes));
  }

  /** A path drops duplicates, which a group's sum can do only if no two members share a node. */
  private static boolean isOwn(Context members, Value nodes) {
    return nodes instanceof Members inner
        ? isOwn(inner.enter(members), inner.body())
        : nodes instanceof Nodes(Route route, _) && members.focus().leadsBack(route);
  }
}
