package io.spinecut.query.lower.value;

import io.spinecut.query.kernel.Relation;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Counting;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.PositionRange;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Remote;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atom.Truth;
import io.spinecut.query.lower.value.Value.Arranged;
import io.spinecut.query.lower.value.Value.Each;
import io.spinecut.query.lower.value.Value.Items;
import io.spinecut.query.lower.value.Value.Members;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.lower.value.Value.Parted;
import io.spinecut.query.lower.value.Value.Row;
import io.spinecut.query.lower.value.Value.Table;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Takes the only item of a sequence, and fails the query where there are more. */
public final class Singles {
  /** It binds the weight too, since a path from a group has each node once, not once a pair. */
  private static final String AFTER_GROUPING =
      "after 'group by', a variable has the items of its whole group. Aggregate them, take one with [1], or bind"
          + " each member's values before it, a weight too: let $x := $a/price * $b/weight, $w := $b/weight"
          + " group by ... return sum($x) div sum($w)";

  private Singles() {}

  /** For an operator that gives nothing if either operand is empty, however many the other has. */
  public static void requireOperands(Context context, Value first, Value second) {
    if (!isAtMostOne(first) || !isAtMostOne(second)) {
      requireAtMostOne(context.where(Sequences.exists(context, second)), first);
      requireAtMostOne(context.where(Sequences.exists(context, first)), second);
    }
  }

  /** The rows on which a sequence has two items or more. */
  public static Mask several(Context context, Value value) {
    if (isAtMostOne(value)) {
      return Mask.NONE;
    }
    Value counted =
        value instanceof Each(Nodes over, Atom body)
            ? over.along(over.route().keep(body.present()))
            : value;
    if (counted instanceof Nodes(Route route, _) && Counting.once(route) == null) {
      return route
          .backward(Gathers.MINIMUM, Amounts.RANK)
          .compare(Relation.LESS, route.backward(Gathers.MAXIMUM, Amounts.RANK));
    }
    return Sequences.count(context, counted).compare(Relation.GREATER, Amounts.ONE);
  }

  /** Whether the query alone shows that there can't be two items. */
  public static boolean isAtMostOne(Value value) {
    return switch (value) {
      case Atom _, Row _ -> true;
      case Nodes nodes -> nodes.route().isFunctional();
      case Each each -> isAtMostOne(each.over()) && isAtMostOne(each.body());
      case Items(List<Value> items, boolean exclusive) ->
          (exclusive || items.size() <= 1) && items.stream().allMatch(Singles::isAtMostOne);
      case Members members -> members.single() && isAtMostOne(members.body());
      case Table _, Arranged _, Parted _, Words _ -> false;
    };
  }

  public static void requireAtMostOne(Context context, Value value) {
    context.check(
        several(context, value),
        "MORE_THAN_ONE",
        "expected at most one item but found more: "
            + (isOfGroup(value) ? AFTER_GROUPING : "take one with [1], or aggregate them"));
  }

  private static boolean isOfGroup(Value value) {
    return switch (value) {
      case Members members -> !members.single();
      case Items items -> items.items().stream().anyMatch(Singles::isOfGroup);
      case Arranged arranged -> isOfGroup(arranged.items());
      default -> false;
    };
  }

  /** The atomized value of the only item, failing the query where there are more. */
  public static Atom single(Context context, Value value) {
    Value atoms = Sequences.atomize(context, value);
    requireAtMostOne(context, atoms);
    return anyOne(context, atoms);
  }

  /**
   * As {@link #single}, for {@link Atoms#apply} alone. Each text that the item may be stays on its
   * own row, where a function can read it whatever its length.
   */
  public static Atom argument(Context context, Value value) {
    Value atoms = Sequences.atomize(context, value);
    requireAtMostOne(context, atoms);
    return anyInPlace(context, atoms);
  }

  /** The same, on the rows where an atomized sequence has at most one item. */
  static Atom anyInPlace(Context context, Value atoms) {
    if (ItemTypes.only(atoms, atom -> !(atom instanceof Textual)) != null) {
      return anyOne(context, atoms);
    }
    return switch (atoms) {
      case Items items ->
          items.items().stream()
              .map(item -> anyInPlace(context, item))
              .reduce(Singles::chain)
              .orElse(Atoms.ABSENT);
      case Each(Nodes over, Value body) when !over.route().links().isEmpty() ->
          remote(over, anyInPlace(context.enter(over), body));
      case Each(Nodes over, Value body) -> anyInPlace(context.enter(over), body);
      case Table(Context rows, _, Value body) when rows.isInDocument() ->
          remote(
              new Nodes(Route.jump(rows.wanted(), false), null),
              anyInPlace(context.enter(rows), body));
      case Arranged arranged -> anyInPlace(context, arranged.items());
      default -> anyOne(context, atoms);
    };
  }

  /** The same as {@link #either}, but a chain has only so many links. */
  private static Atom chain(Atom first, Atom second) {
    boolean fits = Sequences.remotes(first) + Sequences.remotes(second) <= Sequences.MAX_REMOTES;
    return either(first, fits ? second : second.here());
  }

  /** Whichever of two is present, with neither brought to the row in hand. */
  private static Atom either(Atom first, Atom second) {
    if (first instanceof Remote(Nodes node, Atom there, Atom otherwise)) {
      return new Remote(node, there, either(otherwise, second));
    }
    return second instanceof Remote ? either(second, first) : Atoms.orElse(first, second);
  }

  /** What is on the row of the one node that has anything. */
  private static Atom remote(Nodes nodes, Atom there) {
    return new Remote(
        nodes.along(nodes.route().keep(there.present())), Atoms.alwaysPresent(there), Atoms.ABSENT);
  }

  /** As {@link #single}, where the item may be of several types: one atom for each. */
  public static List<Atom> singleOfEachType(Context context, Value value) {
    Value atoms = Sequences.atomize(context, value);
    requireAtMostOne(context, atoms);
    List<Class<?>> types =
        Stream.<Class<?>>of(Textual.class, Truth.class, Numeric.class)
            .filter(type -> ItemTypes.ofType(atoms, type) != null)
            .toList();
    return types.size() < 2
        ? List.of(anyOne(context, atoms))
        : types.stream()
            .map(type -> anyOne(context, Objects.requireNonNull(ItemTypes.ofType(atoms, type))))
            .toList();
  }

  /**
   * Applies a function that takes a number to the only item. Where that is a number on some rows
   * and a text on others, it is applied to each as it is: a number's spelling would not do, since a
   * node that says NaN is an error, and one that says 1.5 is no integer.
   */
  public static Atom applyToNumber(
      Context context, Value value, BiFunction<Context, Atom, Atom> function) {
    Value atoms = Sequences.atomize(context, value);
    requireAtMostOne(context, atoms);
    if (!ItemTypes.mixesNumbersWithTexts(atoms)) {
      return function.apply(context, anyInPlace(context, atoms));
    }
    Atom number = anyOne(context, Objects.requireNonNull(ItemTypes.only(atoms, Atoms::isNumber)));
    Value others = Objects.requireNonNull(ItemTypes.only(atoms, atom -> !Atoms.isNumber(atom)));
    Mask isNumber = number.present();
    return (Atom)
        Sequences.choose(
            isNumber,
            function.apply(context.where(isNumber), number),
            function.apply(context.where(isNumber.not()), anyOne(context, others)));
  }

  /**
   * The same sequence. Where rows each give one value of a node that they may share, that is now
   * their own, so that each item has a row.
   */
  public static Value withSharedValuesFetched(Context context, Value value) {
    if (!(value instanceof Each(Nodes over, Value body)) || !ItemTypes.isAtoms(value)) {
      return value;
    }
    return isAtMostOne(value)
            && !context.focus().isSingle()
            && !context.focus().leadsBack(over.route())
        ? anyOne(context, value)
        : new Each(over, withSharedValuesFetched(context.enter(over), body));
  }

  /** Whether it is at most the node of the row in hand. */
  static boolean isOwnNode(Value value) {
    return value instanceof Nodes nodes && nodes.route().moves().isEmpty();
  }

  /** The item of an atomized sequence, on the rows where it has at most one. */
  public static Atom anyOne(Context context, Value atoms) {
    return switch (atoms) {
      case Atom atom -> atom;
      case Words words -> words.at(context, PositionRange.FIRST);
      case Each(Nodes over, Value body) -> {
        Atom item = anyOne(context.enter(over), body);
        yield over.route().links().isEmpty() ? item : remote(over, item.here());
      }
      case Items items ->
          items.items().stream()
              .map(item -> anyOne(context, item).here())
              .reduce(Atoms::orElse)
              .orElse(Atoms.ABSENT);
      case Table(Context rows, _, Value body) ->
          Extremes.extreme(context.enter(rows), anyOne(context.enter(rows), body), true);
      case Parted _ -> ItemSets.extreme(context, atoms, false);
      case Arranged arranged -> anyOne(context, arranged.items());
      case Members(Groups groups, Value body, Mask kept, _, _, _, _) ->
          switch (anyOne(context.where(kept).enter(groups.members()), body).here()) {
            case Numeric(Amounts amounts, Mask nan, Atom.Unit unit) ->
                new Numeric(
                        Gathers.MAXIMUM.grouped(groups, amounts),
                        Gathers.ANY.grouped(groups, nan),
                        unit)
                    .where(kept);
            case Truth(Mask truth, Mask present) ->
                new Truth(Gathers.ANY.grouped(groups, truth), Gathers.ANY.grouped(groups, present))
                    .where(kept);
            case Atom text -> ItemSets.extreme(context, ((Members) atoms).with(text), false);
          };
      case Nodes _, Row _ -> throw new IllegalArgumentException("not atomized");
    };
  }
}
