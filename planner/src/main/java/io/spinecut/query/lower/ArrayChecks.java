package io.spinecut.query.lower;

import static java.util.stream.Collectors.joining;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.logical.ArrayUses;
import io.spinecut.query.logical.ArrayUses.When;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.logical.Program;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.PositionRange;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.Sequences;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;

/**
 * Fails a query where one of its {@link ArrayUses} meets an array. There is no check where the
 * census shows that the member is never one. Otherwise a tile's synopsis mostly does.
 */
final class ArrayChecks {
  private static final String CODE = "MISLEADING_PATH";
  private static final Labels ITEMS = Labels.named(NodeKind.ELEMENT, ArrayUses.ITEM);
  private static final String MEMBER_IS_AN_ARRAY =
      "%1$s can be an array, and this would miss the %2$s of its items: write %1$s//%2$s,"
          + " or (%1$s | %1$s/_)/%2$s for only the member and its items";
  private static final String ITEM_IS_AN_ARRAY =
      "an item is itself an array, and this would miss the %2$s of its items: add a step /_, as in"
          + " /json/_/_/%2$s for /json/_/%2$s, or write (_ | _/_) for the items of both levels";

  private final ArrayUses uses;

  ArrayChecks(Program program) {
    this.uses = ArrayUses.of(program);
  }

  /** For a step from the rows in hand. */
  void checkStep(Context context, Expr.Step step) {
    if (uses.throughItems(step) instanceof ArrayUses.Descent descent) {
      refuseObjects(context, descent);
    }
    if (!(uses.descent(step)
        instanceof ArrayUses.Descent(Set<String> members, Set<String> names))) {
      return;
    }
    List<String> suspects = suspects(context, members);
    for (String name : suspects.isEmpty() ? Set.<String>of() : names) {
      Labels missed = Labels.named(NodeKind.ELEMENT, name);
      if (context.compilation().mayOccur(missed)) {
        context
            .compilation()
            .check(
                Mask.of(missed).and(inItemsOf(context, suspects)),
                CODE,
                (suspects.equals(List.of(ArrayUses.ITEM)) ? ITEM_IS_AN_ARRAY : MEMBER_IS_AN_ARRAY)
                    .formatted(spelled(suspects), spelled(name)));
      }
    }
  }

  private static void refuseObjects(Context context, ArrayUses.Descent descent) {
    List<String> suspects = suspects(context, descent.members(), JsonType.OBJECT);
    for (String name : suspects.isEmpty() ? Set.<String>of() : descent.names()) {
      Labels missed = Labels.named(NodeKind.ELEMENT, name);
      if (context.compilation().mayOccur(missed)) {
        context
            .compilation()
            .check(
                Mask.of(missed)
                    .and(ofType(suspects, JsonType.OBJECT).and(context.live()).scan(Axis.PARENT)),
                CODE,
                ("%1$s can be an object, and this would miss its own %2$s: write %1$s//%2$s,"
                        + " or (%1$s | %1$s/_)/%2$s for only the member and its items")
                    .formatted(spelled(suspects), spelled(name)));
      }
    }
  }

  /** Looking up, unlike down, takes no pass where the manifest has the ancestors' labels. */
  private static Mask inItemsOf(Context context, List<String> members) {
    Mask items = Mask.of(ITEMS).and(arrays(members).and(context.live()).scan(Axis.PARENT));
    Mask inner = arrays(suspects(context, Set.of(ArrayUses.ITEM)));
    Mask all = items;
    for (int level = 1; level < ArrayUses.MOST_NESTED && !inner.isNone(); level++) {
      items = Mask.of(ITEMS).and(inner.and(items).scan(Axis.PARENT));
      all = all.or(items);
    }
    Mask near = all.scan(Axis.PARENT);
    return inner.isNone()
            || !context.compilation().profile().mayBeDeeperThan(ArrayUses.MOST_NESTED + 2)
        ? near
        : near.or(inner.and(items).scan(Axis.ANCESTOR));
  }

  /** For a predicate that is about to filter some items. */
  void checkPredicate(Context context, Value items, Expr predicate) {
    ArrayUses.Subscript subscript = uses.subscript(predicate);
    if (subscript == null || suspects(context, subscript.members()).isEmpty()) {
      return;
    }
    if (subscript.when() == When.IF_ALONE) {
      Mask alone = Sequences.count(context, items).equalTo(Amounts.ONE);
      checkPosition(context.where(alone), items, predicate);
    } else if (subscript.when() == When.ALWAYS || PositionRange.of(predicate) != null) {
      checkPosition(context, items, predicate);
    }
  }

  /** For a predicate whose value is a number on some rows. */
  void checkNumber(Context context, Mask numbers, Value items, Expr predicate) {
    if (uses.subscript(predicate) instanceof ArrayUses.Subscript subscript
        && subscript.when() == When.IF_NUMBER) {
      checkPosition(context.where(numbers), items, predicate);
    }
  }

  private void checkPosition(Context context, Value items, Expr predicate) {
    String position =
        predicate instanceof Expr.NumberLiteral(_, BigDecimal value)
            ? value.toPlainString()
            : PositionRange.isCall(predicate, "last") ? "last()" : "...";
    if (uses.subscript(predicate) instanceof ArrayUses.Subscript subscript) {
      refuse(context, items, subscript.members(), "/_[" + position + "]");
    }
  }

  /** For the value of any expression, whose items a function or a loop may count. */
  Value checked(Context context, Expr expr, Value value) {
    refuse(context, value, uses.countedMembers(expr), "/_");
    return value;
  }

  private static void refuse(Context context, Value items, Set<String> members, String rewrite) {
    List<String> suspects = suspects(context, members);
    if (suspects.isEmpty()) {
      return;
    }
    String message =
        "%1$s is an array, and a position on it counts the array itself: for its items, write %1$s%2$s"
            .formatted(spelled(suspects), rewrite);
    var _ =
        Mapping.map(
            context,
            items,
            (inner, item, _) -> {
              if (item instanceof Value.Nodes self && self.attribute() == null) {
                inner.check(arrays(suspects), CODE, message);
              }
              return item;
            });
  }

  /** Those of some names that an array may have. */
  private static List<String> suspects(Context context, Set<String> members) {
    return suspects(context, members, JsonType.ARRAY);
  }

  private static List<String> suspects(Context context, Set<String> members, JsonType type) {
    return members.stream()
        .filter(name ->
            context
                .compilation()
                .profile()
                .mayHaveType(LabelTest.named(NodeKind.ELEMENT, name), type))
        .toList();
  }

  private static Mask arrays(List<String> names) {
    return ofType(names, JsonType.ARRAY);
  }

  private static Mask ofType(List<String> names, JsonType type) {
    return names.stream()
        .map(name -> Mask.of(Nodes.labelled(LabelTest.named(NodeKind.ELEMENT, name).ofTypes(type))))
        .reduce(Mask.NONE, Mask::or);
  }

  private static String spelled(List<String> names) {
    return names.size() == 1
        ? spelled(names.getFirst())
        : names.stream().map(ArrayChecks::spelled).collect(joining(" | ", "(", ")"));
  }

  private static String spelled(String name) {
    return name.matches("[\\p{L}_][\\p{L}\\p{N}_.-]*")
        ? name
        : "*[name() = '" + name.replace("'", "''") + "']";
  }
}
