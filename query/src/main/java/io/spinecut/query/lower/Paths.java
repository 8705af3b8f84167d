package io.spinecut.query.lower;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.Reach;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.ItemTypes;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.MixedSteps;
import io.spinecut.query.lower.value.NodeSets;
import io.spinecut.query.lower.value.SortKey;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.Value.Members;
import io.spinecut.query.lower.value.Value.Nodes;
import java.util.List;

/** Translates steps and the slashes between them. */
final class Paths {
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
        from.route().isFunctional() && step.predicates().stream().anyMatch(context::isUsedBy);
    return fixed || seesStart
        ? filter(context, nodes.via(from.route()), step)
        : filter(each, nodes, step).via(from.route());
  }

  private Nodes filter(Context context, Nodes nodes, Expr.Step step) {
    Nodes kept = nodes;
    for (Expr predicate : step.predicates()) {
      Nodes before = kept;
      kept =
          (Nodes)
              context
                  .compilation()
                  .at(
                      predicate.position(),
                      () ->
                          Predicates.filter(
                              translator, context, before, predicate, step.axis().isReverse()));
    }
    return kept;
  }

  Value path(Context context, Expr.Path path) {
    Expr start = Exprs.beforeDoubleSlash(path);
    Value left = translator.translate(context, start == null ? path.left() : start);
    if (left instanceof Nodes && left.isConstant() && isAbsent(context, path.right())) {
      return new Nodes(Route.NOWHERE, null);
    }
    if (start != null) {
      Nodes below = new Nodes(Route.move(Reach.DESCENDANT_OR_SELF), null);
      return slash(
          context,
          left,
          (inner, self) -> {
            if (self.attribute() != null) {
              context.compilation().requireExpandedView();
            }
            return slash(inner, below, path.right());
          });
    }
    return slash(context, left, path.right());
  }

  /** A path from the root to a name that the document lacks takes no pass. */
  private static boolean isAbsent(Context context, Expr expr) {
    return expr instanceof Expr.Step step
        && step.test().name() != null
        && !context.compilation().mayOccur(Labels.of(step.test()));
  }

  private Value slash(Context context, Value left, Expr right) {
    if (left instanceof Nodes one
        && Mapping.isOutOfReach(one)
        && !(right instanceof Expr.Step)
        && context.isUsedBy(right)) {
      Value each =
          Mapping.inPlace(
              context,
              one,
              (inner, item, place) -> translator.translate(inner.withItem(item, place), right));
      return result(context, each);
    }
    if (right instanceof Expr.Step step && !(left instanceof Members)) {
      Nodes from = NodeSets.nodes(context, left);
      return context.compilation().at(step.position(), () -> step(context, from, step));
    }
    return slash(context, left, (inner, _) -> translator.translate(inner, right));
  }

  /** What stands right of a slash, given the context of one node on the left and that node. */
  private interface Right {
    Value at(Context context, Nodes self);
  }

  private Value slash(Context context, Value left, Right right) {
    Value each = united(context, left, right);
    if (!(left instanceof Members members)) {
      return result(context, each);
    }
    return ItemTypes.isNodes(each)
        ? each
        : MixedSteps.of(
            context,
            each,
            nodes -> {
              Context rows = members.enter(context);
              return asPath(rows, members, NodeSets.nodes(rows, ((Members) nodes).body()));
            });
  }

  /** A set if the right side gives only nodes. Otherwise what it gives for each item in turn. */
  private Value united(Context context, Value left, Right right) {
    if (left instanceof Members members) {
      Context rows = members.enter(context);
      Value each =
          united(
              rows,
              members.body(),
              (inner, self) -> right.at(inner.withItem(self, Mapping.UNKNOWN_PLACE), self));
      return ItemTypes.isNodes(each) ? asPath(rows, members, each) : members.with(each);
    }
    Value each =
        Mapping.map(
            context,
            left,
            (inner, item, place) -> {
              Nodes self = NodeSets.nodes(inner, item);
              return right.at(inner.withItem(self, place), self);
            });
    return ItemTypes.isNodes(each) ? NodeSets.nodes(context, each) : each;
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
  private static Value result(Context context, Value each) {
    return ItemTypes.isNodes(each)
        ? NodeSets.nodes(context, each)
        : MixedSteps.of(context, each, nodes -> NodeSets.nodes(context, nodes));
  }

  /** A path drops duplicates, which a group's sum can do only if no two members share a node. */
  private static boolean isOwn(Context members, Value nodes) {
    return nodes instanceof Members inner
        ? isOwn(inner.enter(members), inner.body())
        : nodes instanceof Nodes(Route route, _) && members.focus().leadsBack(route);
  }
}
