package io.spinecut.query.lower.value;

import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Value.Each;
import io.spinecut.query.lower.value.Value.Items;
import io.spinecut.query.lower.value.Value.Members;
import io.spinecut.query.lower.value.Value.Nodes;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A step that may give nodes and values, such as {@code a/(.., 0)[1]}. Where it turns out to give
 * only nodes, they are a set like those of any other path.
 */
public final class MixedSteps {
  private static final Value NOTHING = new Items(List.of(), false);

  private MixedSteps() {}

  /**
   * The result, given what the step gives for each item on its left.
   *
   * @param asSet makes a path's result of the same with only its nodes
   */
  public static Value of(Context context, Value each, UnaryOperator<Value> asSet) {
    List<Value> leaves = ItemTypes.leaves(each).toList();
    boolean canUnite =
        leaves.stream()
                    .filter(Nodes.class::isInstance)
                    .map(it -> ((Nodes) it).attribute())
                    .distinct()
                    .count()
                == 1
            && isOnNodes(
                each instanceof Members members ? members.body() : each, each.isConstant());
    if (!canUnite || Singles.isAtMostOne(each) || staysBelow(each)) {
      return each;
    }
    Mask hasValues = Sequences.exists(context, only(context, each, false));
    Value set = asSet.apply(only(context, each, true));
    return new Items(List.of(set.where(hasValues.not()), each.where(hasValues)), true);
  }

  private static Value only(Context context, Value each, boolean nodes) {
    return Mapping.map(
        context, each, (_, item, _) -> item instanceof Nodes == nodes ? item : NOTHING);
  }

  /** Whether it goes through no words or distinct values, and through tables only from the root. */
  private static boolean isOnNodes(Value value, boolean fromRoot) {
    boolean passes =
        switch (value) {
          case Nodes _, Atom _, Each _, Items _ -> true;
          case Value.Arranged arranged -> arranged.kind() != Value.Arranged.Kind.DISTINCT;
          case Value.Table _, Members _ -> fromRoot;
          case Value.Parted _, Value.Row _, Words _ -> false;
        };
    return passes && value.sources().stream().allMatch(it -> isOnNodes(it, fromRoot));
  }

  /** Whether each node on the left gives at most one item, and no node that another may give. */
  private static boolean staysBelow(Value each) {
    return (each instanceof Each || each instanceof Members)
        && Singles.isAtMostOne(each.sources().getFirst())
        && goesDown(each.sources().getFirst());
  }

  private static boolean goesDown(Value value) {
    Value path = value instanceof Each each ? each.over() : value;
    return (!(path instanceof Nodes nodes) || nodes.route().isDownByLevels())
        && value.sources().stream().allMatch(MixedSteps::goesDown);
  }
}
