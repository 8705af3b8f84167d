package io.spinecut.query.lower;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Truth;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Coercions;
import io.spinecut.query.lower.value.Compilation;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.ItemTypes;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.Nulls;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Profile;
import io.spinecut.tree.StringKind;

/**
 * Nodes as a condition. They test existence, which is ambiguous where one is a JSON false or null.
 */
final class Conditions {
  private static final Labels ITEMS = Labels.named(NodeKind.ELEMENT, "_");

  private Conditions() {}

  /**
   * Fails the query on each member that is false or null, unless the expression plainly asks for
   * nodes.
   */
  static Value checked(Context context, Expr expr, Value value) {
    if (!ItemTypes.isAtoms(value) && !asksForNodes(expr) && mayBeAmbiguous(context)) {
      var _ =
          Mapping.map(
              context,
              value,
              (inner, item, _) -> {
                if (item instanceof Nodes self && self.attribute() == null) {
                  refuseAmbiguous(inner.where(Mask.of(Labels.ELEMENTS)), self);
                }
                return item;
              });
    }
    return value;
  }

  private static boolean mayBeAmbiguous(Context context) {
    Profile profile = context.compilation().profile();
    LabelTest elements = Labels.ELEMENTS.toTest();
    return profile.mayHaveType(elements, JsonType.BOOLEAN)
        || profile.mayHaveType(elements, JsonType.NULL)
        || (profile.mayHaveType(elements, JsonType.STRING)
            && profile.stringForms(elements).mayHave(StringKind.FALSE));
  }

  private static void refuseAmbiguous(Context context, Nodes self) {
    Truth truth = Coercions.jsonTruth(context, Atoms.valueOf(context, self));
    Mask member = context.labelsOf(self).meets(ITEMS) ? Mask.of(ITEMS).not() : Mask.ALL;
    context.check(
        member.and(Nulls.among(context, self)),
        "TYPE_ERROR",
        ("a member that is null is ambiguous as a condition: write exists(%1$s otherwise ()) to"
                + " ask for a value, json-type(%1$s) = 'null' for a null, or exists(%1$s) for either")
            .formatted(Compilation.NODE_NAME));
    context.check(
        truth.present().and(member).and(truth.value().not()),
        "TYPE_ERROR",
        "a member that is false is ambiguous as a condition: write %1$s = true(), %1$s = false() or exists(%1$s)"
            .formatted(Compilation.NODE_NAME));
    context.check(
        member.and(Coercions.spelledFalse(context.where(member), Atoms.valueOf(context, self))),
        "TYPE_ERROR",
        "a member that spells false is ambiguous as a condition: write lower-case(%1$s) = 'true' or exists(%1$s)"
            .formatted(Compilation.NODE_NAME));
  }

  /** Whether it ends in a wildcard, a kind test, a test of the node's own name or a predicate. */
  private static boolean asksForNodes(Expr expr) {
    return switch (expr) {
      case Expr.Step step ->
          step.test().name() == null || step.axis() == Axis.SELF || !step.predicates().isEmpty();
      case Expr.Filter _ -> true;
      case Expr.Path path -> asksForNodes(path.right());
      case Expr.SimpleMap map -> asksForNodes(map.right());
      case Expr.Flwor flwor -> asksForNodes(flwor.result());
      case Expr.If choice -> asksForNodes(choice.then()) && asksForNodes(choice.otherwise());
      case Expr.SetOperation _, Expr.Sequence _ ->
          Exprs.operands(expr).stream().allMatch(Conditions::asksForNodes);
      default -> false;
    };
  }
}
