package io.spinecut.query.lower.value;

import io.spinecut.query.kernel.Relation;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Positions;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Value.Each;
import io.spinecut.query.lower.value.Value.Members;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.operator.order.ItemSet;
import io.spinecut.query.operator.sink.SetMatches;
import io.spinecut.query.physical.Operator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * General comparisons in which each row has its own sequence on both sides. One value goes down to
 * items that are one row's alone, an order is decided by the least and the greatest item, and
 * equality by a set of values.
 */
final class PathComparisons {
  private final Context context;
  private final boolean onFewRows;

  /** A side, and whether it is known that no cheaper form of it is left to try. */
  private record Side(Value atoms, boolean crowded) {
    boolean isSingle() {
      return Singles.isAtMostOne(atoms);
    }
  }

  private PathComparisons(Context context, boolean onFewRows) {
    this.onFewRows = onFewRows;
    this.context = context;
  }

  static Mask compare(Context context, Relation relation, Value left, Value right) {
    return new PathComparisons(context, false)
        .compare(relation, new Side(left, false), new Side(right, false));
  }

  private Mask compare(Relation relation, Side left, Side right) {
    if (left.isSingle() && right.isSingle()) {
      return Comparisons.atoms(context, relation, only(left), only(right));
    }
    if (left.isSingle()) {
      return compare(relation.swapped(), right, left);
    }
    if (right.isSingle()
        && (isChildren(left.atoms) || (relation == Relation.EQUAL && areOwn(left.atoms)))) {
      Atom one = only(right).here();
      return Comparisons.any(
          context,
          left.atoms,
          (inner, atom) ->
              Comparisons.atoms(inner, relation, atom, (Atom) inner.adopt(one, context.focus())));
    }
    boolean equality = relation == Relation.EQUAL || relation == Relation.NOT_EQUAL;
    if (relation != Relation.EQUAL && Comparisons.isNumeric(left.atoms, right.atoms)) {
      if (right.isSingle()) {
        return Comparisons.byExtremes(context, relation.swapped(), only(right), left.atoms);
      } else if (!equality) {
        boolean greater = relation.holds(1);
        return Comparisons.extreme(context, left.atoms, greater, left.atoms, right.atoms)
            .compare(
                relation,
                Comparisons.extreme(context, right.atoms, !greater, left.atoms, right.atoms));
      }
    }
    boolean leftFirst = isChildren(right.atoms) && !isChildren(left.atoms);
    Mask split = split(relation, left, right, leftFirst);
    split = split == null ? split(relation, left, right, !leftFirst) : split;
    if (split != null) {
      return split;
    }
    requireSameType(left.atoms, right.atoms);
    requireSameType(right.atoms, left.atoms);
    return relation == Relation.EQUAL
        ? bySets(left.atoms, right.atoms)
        : byExtremes(relation, left.atoms, right.atoms);
  }

  /**
   * A field nearly always has one item, which is cheap to carry. So any one of its items is
   * compared that way, and only the fields that have several are gathered as sets. Null if the side
   * is no field.
   */
  private @Nullable Mask split(Relation relation, Side left, Side right, boolean splitLeft) {
    if (splitLeft) {
      return split(relation.swapped(), right, left, false);
    }
    if (right.crowded
        || right.isSingle()
        || !(right.atoms instanceof Each(Nodes over, Atom body))) {
      return null;
    }
    Mask crowded = Positions.accompanied(over.route());
    if (crowded == null) {
      return null;
    }
    if (PairedNodes.assumedOne(context, over) != null) {
      return compare(relation, left, new Side(only(right), false));
    }
    Side several = new Side(new Each(over.along(over.route().keep(crowded)), body), true);
    Mask one = compare(relation, left, new Side(only(right), false));
    if (relation == Relation.EQUAL && areOwn(left.atoms) && !isChildren(left.atoms)) {
      Mask rows = Sequences.exists(context, several.atoms);
      return one.or(
          rows.and(
              new PathComparisons(context.where(rows), true).compare(relation, left, several)));
    }
    return one.or(compare(relation, left, several));
  }

  private Atom only(Side side) {
    return Singles.anyOne(context, side.atoms);
  }

  private void requireSameType(Value atoms, Value others) {
    Atom model = ItemTypes.sample(others);
    var _ =
        Comparisons.any(
            context,
            atoms,
            (_, item) -> {
              Atom atom = Comparisons.typedLike(item.here(), model);
              Comparisons.requireSameType(atom, Comparisons.typedLike(model, atom));
              return Mask.NONE;
            });
  }

  private Mask byExtremes(Relation relation, Value left, Value right) {
    Mask holds = Mask.NONE;
    for (boolean greater : List.of(false, true)) {
      if (relation.holds(greater ? 1 : -1)) {
        holds =
            holds.or(
                Comparisons.atoms(
                    context, relation, extreme(left, greater), extreme(right, !greater)));
      }
    }
    return holds;
  }

  private Atom extreme(Value atoms, boolean greatest) {
    return Singles.isAtMostOne(atoms)
        ? Singles.anyOne(context, atoms)
        : ItemSets.extreme(context, atoms, greatest);
  }

  private Mask bySets(Value left, Value right) {
    if (!isField(left) && !isField(right)) {
      throw Refusal.join(
          "this compares every node of one path with every node of another, for each node, which is"
              + " a join and can take quadratic time. Let one side be a single value or a field, as in"
              + " @id = ancestor::a/@id, or a path from the root. Or bring equal values together with"
              + " 'group by'");
    }
    if (OwnGroups.ofSingles(context, withoutNan(left)) instanceof OwnGroups own
        && OwnGroups.ofSingles(context, withoutNan(right)) instanceof OwnGroups others) {
      return own.meets(others);
    }
    if (KeyedValues.of(context, withoutNan(left)) instanceof KeyedValues own
        && KeyedValues.of(context, withoutNan(right)) instanceof KeyedValues others) {
      return own.meets(others);
    }
    Mask shared =
        SharedValues.contain(
            context, withoutNan(left), withoutNan(right), near -> inPlace(near, right));
    return shared != null ? shared : inPlace(left, right);
  }

  private Mask inPlace(Value left, Value right) {
    ValueSets first = sets(left);
    ValueSets second = sets(right);
    if (!context.isInDocument()) {
      return meet(first, second, mask -> mask);
    }
    SetMatches near = new SetMatches(first.cells(), second.cells());
    return Mask.of(near.meeting()).or(meet(first, second, near::unlessSettled));
  }

  /** The function keeps a test of the sets to the rows that need them made. */
  private Mask meet(ValueSets first, ValueSets second, UnaryOperator<Operator<long[]>> ifNeeded) {
    String advice = "compare with one node, as in ancestor::a[1]/@id, or use 'group by'";
    BiConsumer<ValueSets, ValueSets> check =
        (sets, others) ->
            ItemSets.refuse(
                context.where(others.present()),
                ifNeeded.apply(sets.tooLarge().operator()),
                ItemSet.MAX_ITEMS,
                "'=' with a path",
                advice);
    check.accept(first, second);
    check.accept(second, first);
    return Mask.of(ifNeeded.apply(first.meets(second).operator()));
  }

  private ValueSets sets(Value atoms) {
    return onFewRows && areOwn(atoms)
        ? ValueSets.ofWanted(context, withoutNan(atoms))
        : ValueSets.of(context, withoutNan(atoms));
  }

  /** NaN equals nothing, and so is left out. */
  private Value withoutNan(Value atoms) {
    return Mapping.map(
        context,
        atoms,
        (_, item, _) ->
            ((Atom) item).here() instanceof Numeric number
                ? number.where(number.nan().not())
                : item);
  }

  /** Whether a value of the row in hand can be taken to the rows of the items. */
  private static boolean isChildren(Value atoms) {
    return atoms instanceof Members
        || (atoms instanceof Each(Nodes over, Atom _) && over.route().isDownByLevels());
  }

  /** The same below rows that don't nest, where it spares them a set and its limit. */
  private boolean areOwn(Value atoms) {
    return atoms instanceof Each(Nodes over, Atom _) && context.focus().leadsBack(over.route());
  }

  private static boolean isField(Value atoms) {
    return Singles.isAtMostOne(atoms)
        || atoms instanceof Members
        || (atoms instanceof Each(Nodes over, Atom _) && over.route().isField());
  }
}
