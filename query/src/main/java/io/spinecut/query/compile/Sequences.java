package io.spinecut.query.compile;

import io.spinecut.query.compile.Atom.Numeric;
import io.spinecut.query.compile.Atom.Remote;
import io.spinecut.query.compile.Atom.Textual;
import io.spinecut.query.compile.Atom.Truth;
import io.spinecut.query.compile.Value.Arranged;
import io.spinecut.query.compile.Value.Each;
import io.spinecut.query.compile.Value.Items;
import io.spinecut.query.compile.Value.Members;
import io.spinecut.query.compile.Value.Nodes;
import io.spinecut.query.compile.Value.Parted;
import io.spinecut.query.compile.Value.Row;
import io.spinecut.query.compile.Value.Table;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.syntax.Expr.SetOperator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What can be done with any sequence: map it, total it, or take its only item. */
final class Sequences {
  /**
   * What a map makes of one item. Given whether to count from the last, the place is its position.
   */
  interface Mapper {
    Value map(Context context, Value item, Function<Boolean, Amounts> place);
  }

  static final Function<Boolean, Amounts> UNKNOWN_PLACE =
      _ -> {
        throw Refusal.unsupported(
            "positions aren't known in a sequence like this one: take them on a path, as in"
                + " (//a)[2]/@w");
      };

  private Sequences() {}

  /** The results for each item, one after another. An item is an atom, a row or the row's node. */
  static Value map(Context context, Value value, Mapper mapper) {
    return map(context, value, mapper, true);
  }

  private static Value map(Context context, Value value, Mapper mapper, boolean alone) {
    context.compilation().spend();
    Function<Boolean, Amounts> first = alone ? _ -> Amounts.ONE : UNKNOWN_PLACE;
    return switch (value) {
      case Nodes nodes -> {
        var place = alone ? Predicates.place(nodes.route(), false) : UNKNOWN_PLACE;
        yield new Each(nodes, mapper.map(context.enter(nodes), nodes.each(), place));
      }
      case Each(Nodes over, Value body) -> {
        Context rows = context.enter(over);
        yield new Each(
            over,
            mapAfter(
                rows,
                body,
                mapper,
                alone,
                fromLast -> Positions.itemsBefore(over.route(), count(rows, body), fromLast)));
      }
      case Parted parted -> {
        Context rows = parted.enter(context);
        yield parted.with(
            mapAfter(
                rows,
                parted.body(),
                mapper,
                alone,
                fromLast -> parted.rows().sumOfOthers(count(rows, parted.body()), fromLast)));
      }
      case Atom atom -> mapOne(context, atom, atom.present(), mapper, first);
      case Row row -> mapOne(context, row, row.present(), mapper, first);
      case Items items -> mapItems(context, items, mapper, alone);
      case Table table -> {
        Context rows = context.enter(table.rows());
        yield new Table(
            table.rows(),
            table.order(),
            mapAfter(
                rows,
                table.body(),
                mapper,
                alone && isAtMostOne(table.body()),
                fromLast -> Tables.place(context, table, fromLast).minus(Amounts.ONE)));
      }
      case Members members ->
          members.with(map(members.enter(context), members.body(), mapper, false));
      case Arranged reversed when reversed.kind() == Arranged.Kind.REVERSED -> {
        // What each item gives is turned round twice, and so keeps its own order.
        Mapper mirrored =
            (inner, item, place) ->
                Tables.reverse(mapper.map(inner, item, fromLast -> place.apply(!fromLast)));
        yield reversed.with(map(context, reversed.items(), mirrored, alone));
      }
      case Arranged distinct when distinct.kind() == Arranged.Kind.DISTINCT ->
          map(context, Tables.eachDistinct(context, distinct.items()), mapper, alone);
      case Arranged sorted -> sorted.with(map(context, sorted.items(), mapper, false));
      case Words words -> map(context, words.onRows(context), mapper, alone);
    };
  }

  /** Maps a run of a longer sequence, given how many items come before it or after it. */
  private static Value mapAfter(
      Context rows, Value run, Mapper mapper, boolean alone, Function<Boolean, Amounts> others) {
    boolean single = isAtMostOne(run);
    Mapper shifted =
        (inner, item, place) ->
            mapper.map(
                inner,
                item,
                fromLast ->
                    (single ? Amounts.ONE : place.apply(fromLast))
                        .plus(inner.adopt(others.apply(fromLast), rows)));
    return map(rows, run, alone ? shifted : mapper, alone);
  }

  private static Value mapOne(
      Context context, Value item, Mask present, Mapper mapper, Function<Boolean, Amounts> place) {
    return mapper.map(context.where(present), item, place).where(present);
  }

  private static Value mapItems(Context context, Items all, Mapper mapper, boolean alone) {
    List<Value> items = all.items();
    List<Value> results = new ArrayList<>();
    for (int i = 0; i < items.size(); i++) {
      Items before = new Items(items.subList(0, i), false);
      Items after = new Items(items.subList(i + 1, items.size()), false);
      results.add(
          all.exclusive()
              ? map(context, items.get(i), mapper, alone)
              : mapAfter(
                  context,
                  items.get(i),
                  mapper,
                  alone,
                  fromLast -> count(context, fromLast ? after : before)));
    }
    return new Items(List.copyOf(results), all.exclusive());
  }

  /**
   * The results for each item bound to a variable. At most one node stays where it is, so that the
   * body can still see the row in hand.
   */
  static Value bind(Context context, Value value, Mapper body) {
    if (value instanceof Nodes nodes && staysInPlace(nodes)) {
      Mask present = nodes.route().exists();
      return mapOne(context, nodes, present, body, _ -> Amounts.ONE);
    }
    return map(context, value, body);
  }

  /**
   * Whether there is at most one node, to whose row the values of the row in hand can't be taken.
   */
  static boolean staysInPlace(Nodes nodes) {
    return nodes.route().isFunctional() && !nodes.isConstant() && !nodes.route().isDownByLevels();
  }

  /** One value on the rows of the mask, and another elsewhere. */
  static Value choose(Mask condition, Value chosen, Value others) {
    if (chosen instanceof Atom first
        && others instanceof Atom second
        && first.type().equals(second.type())) {
      Atom either =
          Atoms.orElse(first.here().where(condition), second.here().where(condition.not()));
      return first.present().isAll() && second.present().isAll()
          ? Atoms.alwaysPresent(either)
          : either;
    }
    return new Items(List.of(chosen.where(condition), others.where(condition.not())), true);
  }

  /** Nodes become their values, and arrays their members. */
  static Value atomize(Context context, Value value) {
    return isAtoms(value)
        ? value
        : map(
            context,
            value,
            (inner, item, _) ->
                switch (item) {
                  case Nodes self -> Atoms.valueOf(inner, self);
                  case Row row -> atomize(inner, new Items(row.members(), false));
                  default -> item;
                });
  }

  /** The total of what each item gives. An item is an atom, a row or the row's node. */
  static <T> T total(
      Context context, Value value, Gather<T> gather, BiFunction<Context, Value, T> share) {
    context.compilation().spend();
    return switch (value) {
      case Nodes nodes -> along(nodes, gather, share.apply(context.enter(nodes), nodes.each()));
      case Each(Nodes over, Value body) ->
          along(over, gather, total(context.enter(over), body, gather, share));
      case Atom atom -> share.apply(context, atom);
      case Row row -> share.apply(context, row);
      case Items items ->
          items.items().stream()
              .map(item -> total(context, item, gather, share))
              .reduce(gather::join)
              .orElse(gather.nothing());
      case Table(Context rows, _, Value body) ->
          gather.whole(gather.keep(rows.wanted(), total(context.enter(rows), body, gather, share)));
      case Words words -> total(context, words.onRows(context), gather, share);
      case Parted parted ->
          parted.total(gather, total(parted.enter(context), parted.body(), gather, share));
      case Arranged arranged ->
          total(
              context,
              gather.counts() && arranged.kind() == Arranged.Kind.DISTINCT
                  ? Tables.eachDistinct(context, arranged.items())
                  : arranged.items(),
              gather,
              share);
      case Members members when members.overlapping() && gather.counts() ->
          total(context, GroupMembers.withoutOverlap(context, members), gather, share);
      case Members members ->
          gather.keep(
              members.groups(),
              gather.grouped(
                  members.grouping(),
                  total(members.enter(context), members.body(), gather, share)));
    };
  }

  private static <T> T along(Nodes nodes, Gather<T> gather, T values) {
    Route route = gather.counts() ? Counting.once(nodes.route()) : nodes.route();
    route = route == null ? Walks.once(nodes.route()) : route;
    if (route == null) {
      throw Refusal.ambiguousPath();
    }
    return route.backward(gather, values);
  }

  /** The rows on which an item is there. */
  static Mask presence(Value item) {
    return switch (item) {
      case Atom atom -> atom.present();
      case Row row -> row.present();
      default -> Mask.ALL;
    };
  }

  static Amounts count(Context context, Value value) {
    if (value instanceof Words words) {
      return words.count(context);
    }
    if (value instanceof Arranged(Value atoms, Arranged.Kind kind, _)
        && kind == Arranged.Kind.DISTINCT) {
      return Tables.countDistinct(context, atoms);
    }
    return total(context, value, Gathers.SUM, (_, item) -> presence(item).indicator()).orZero();
  }

  static Mask exists(Context context, Value value) {
    if (value instanceof Words words) {
      return words.count(context).compare(Relation.GREATER, Amounts.ZERO);
    }
    return total(context, value, Gathers.ANY, (_, item) -> presence(item));
  }

  /** Whether every item is sure to be a node. */
  static boolean isNodes(Value value) {
    return switch (value) {
      case Nodes _ -> true;
      case Each each -> isNodes(each.body());
      case Table table -> isNodes(table.body());
      case Parted parted -> isNodes(parted.body());
      case Members members -> isNodes(members.body());
      case Arranged arranged -> isNodes(arranged.items());
      case Items items -> items.items().stream().allMatch(Sequences::isNodes);
      case Atom _, Row _, Words _ -> false;
    };
  }

  /** Whether every item is sure to be an atom. */
  static boolean isAtoms(Value value) {
    return switch (value) {
      case Atom _, Words _ -> true;
      case Each each -> isAtoms(each.body());
      case Table table -> isAtoms(table.body());
      case Parted parted -> isAtoms(parted.body());
      case Members members -> isAtoms(members.body());
      case Arranged arranged -> isAtoms(arranged.items());
      case Items items -> items.items().stream().allMatch(Sequences::isAtoms);
      case Nodes _, Row _ -> false;
    };
  }

  /** A typical item of an atomized sequence, which tells the type. */
  static Atom sample(Value atoms) {
    return switch (atoms) {
      case Atom atom -> atom.here();
      case Words words -> words.source();
      case Each each -> sample(each.body());
      case Table table -> sample(table.body());
      case Parted parted -> sample(parted.body());
      case Members members -> sample(members.body());
      case Arranged arranged -> sample(arranged.items());
      case Items items ->
          items.items().stream()
              .map(Sequences::sample)
              .filter(atom -> !(atom instanceof Textual text && text.untyped()))
              .findFirst()
              .orElse(Atoms.ABSENT);
      case Nodes _, Row _ -> throw new IllegalArgumentException("not atomized");
    };
  }

  /** A typical item of an atomized sequence whose items all have to be of one type. */
  static Atom oneType(Context context, Value atoms) {
    Atom model = sample(atoms);
    var _ =
        total(
            context,
            atoms,
            Gathers.ANY,
            (_, item) -> {
              Atom atom = ((Atom) item).here();
              if (!atom.present().isNone()) {
                Comparisons.requireSameType(atom, model);
              }
              return Mask.NONE;
            });
    return model;
  }

  /**
   * The items for a function that converts its argument to a type of its own. Where some are
   * numbers and some untyped, as in {@code (@w, 0)[1]}, the numbers become untyped too.
   */
  static Value convertible(Context context, Value value) {
    Value atoms = atomize(context, value);
    if (!hasUntyped(atoms) || !Atoms.isNumber(sample(atoms))) {
      return atoms;
    }
    return map(
        context,
        atoms,
        (_, item, _) -> {
          Atom atom = ((Atom) item).here();
          return Atoms.isNumber(atom)
              ? new Textual(Atoms.string(atom).text(), atom.present(), true)
              : atom;
        });
  }

  private static boolean hasUntyped(Value atoms) {
    return switch (atoms) {
      case Each each -> hasUntyped(each.body());
      case Items items -> items.items().stream().anyMatch(Sequences::hasUntyped);
      default -> atoms instanceof Textual text && text.untyped();
    };
  }

  /** The operands of an operator that gives nothing, and can't fail, if either is empty. */
  static List<Atom> operands(Context context, Value left, Value right) {
    Value first = atomize(context, left);
    Value second = atomize(context, right);
    if (!isAtMostOne(first) || !isAtMostOne(second)) {
      requireAtMostOne(context.where(exists(context, second)), first);
      requireAtMostOne(context.where(exists(context, first)), second);
    }
    return List.of(anyOne(context, first), anyOne(context, second));
  }

  /** The set of a sequence's nodes, without order or duplicates. */
  static Nodes nodes(Context context, Value value) {
    return switch (value) {
      case Nodes nodes -> nodes;
      case Each(Nodes over, Value body) -> nodes(context.enter(over), body).via(over.route());
      case Table(Context rows, _, Value body) when rows.grouping() == null ->
          nodes(context.enter(rows), body).via(Route.jump(rows.wanted(), false));
      case Items items -> {
        Nodes all = new Nodes(Route.NOWHERE, null);
        for (Value item : items.items()) {
          all =
              items.exclusive()
                  ? either(context, all, nodes(context, item))
                  : combine(context, SetOperator.UNION, all, nodes(context, item));
        }
        yield all;
      }
      case Arranged arranged -> nodes(context, arranged.items());
      case Table _, Members _ ->
          throw Refusal.unsupported(
              "a group's nodes can be counted, or followed along child and attribute steps");
      case Parted parted when isNodes(parted) ->
          throw Refusal.unsupported(
              "a path can't go on from nodes that words lead to: test the words in a predicate");
      case Atom atom -> throw Refusal.type("expected nodes but found " + atom.type());
      case Words _, Parted _ -> throw Refusal.type("expected nodes but found values");
      case Row _ -> throw Refusal.type("expected nodes but found an array");
    };
  }

  /** The union of two sets of which at most one has any nodes. */
  private static Nodes either(Context context, Nodes left, Nodes right) {
    return inOneView(context, left, right)
        .along(SetOperations.fork(List.of(left.route(), right.route()), true));
  }

  static Nodes combine(Context context, SetOperator operator, Nodes left, Nodes right) {
    Nodes view = inOneView(context, left, right);
    Route route = SetOperations.combine(operator, left.route(), right.route());
    if (route == null) {
      throw Refusal.join(
          "these paths are too long for a set operation, or go on from 'intersect', 'except' or a"
              + " position in brackets. Try a predicate, as in .//a[not(ancestor::b)]");
    }
    return view.along(route);
  }

  /** Returns the one that tells which attribute, if any, both stand for. */
  private static Nodes inOneView(Context context, Nodes left, Nodes right) {
    if (left.route().equals(Route.NOWHERE) || right.route().equals(Route.NOWHERE)) {
      return left.route().equals(Route.NOWHERE) ? right : left;
    }
    if (!Objects.equals(left.attribute(), right.attribute())) {
      context.compilation().requireExpandedView();
    }
    return left;
  }

  /** The rows on which a sequence has two items or more. */
  static Mask several(Context context, Value value) {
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
    return count(context, counted).compare(Relation.GREATER, Amounts.ONE);
  }

  /** Whether the query alone shows that there can't be two items. */
  static boolean isAtMostOne(Value value) {
    return switch (value) {
      case Atom _, Row _ -> true;
      case Nodes nodes -> nodes.route().isFunctional();
      case Each each -> isAtMostOne(each.over()) && isAtMostOne(each.body());
      case Items(List<Value> items, boolean exclusive) ->
          (exclusive || items.size() <= 1) && items.stream().allMatch(Sequences::isAtMostOne);
      case Members members -> members.single() && isAtMostOne(members.body());
      case Table _, Arranged _, Parted _, Words _ -> false;
    };
  }

  static void requireAtMostOne(Context context, Value value) {
    context.check(
        several(context, value),
        "MORE_THAN_ONE",
        "expected at most one item but found more: take one with [1], or aggregate them");
  }

  /** The atomized value of the only item, failing the query where there are more. */
  static Atom single(Context context, Value value) {
    Value atoms = atomize(context, value);
    requireAtMostOne(context, atoms);
    return anyOne(context, atoms);
  }

  /** As {@link #single}, where the item may be of several types: one atom for each. */
  static List<Atom> singleOfEachType(Context context, Value value) {
    Value atoms = atomize(context, value);
    requireAtMostOne(context, atoms);
    List<Class<?>> types =
        Stream.<Class<?>>of(Textual.class, Truth.class, Numeric.class)
            .filter(type -> ofType(atoms, type) != null)
            .toList();
    return types.size() < 2
        ? List.of(anyOne(context, atoms))
        : types.stream()
            .map(type -> anyOne(context, Objects.requireNonNull(ofType(atoms, type))))
            .toList();
  }

  /** The items that are of a type, or null if none can be. */
  private static @Nullable Value ofType(Value atoms, Class<?> type) {
    return switch (atoms) {
      case Each(Nodes over, Value body) ->
          ofType(body, type) instanceof Value kept ? new Each(over, kept) : null;
      case Items(List<Value> items, boolean exclusive) -> {
        List<Value> kept =
            items.stream().map(item -> ofType(item, type)).filter(Objects::nonNull).toList();
        yield kept.isEmpty() ? null : new Items(kept, exclusive);
      }
      case Remote remote -> ofType(remote.there(), type) == null ? null : remote;
      default -> type.isInstance(sample(atoms)) ? atoms : null;
    };
  }

  /** Whether it is at most the node of the row in hand. */
  static boolean isOwnNode(Value value) {
    return value instanceof Nodes nodes && nodes.route().moves().isEmpty();
  }

  /** The item of an atomized sequence, on the rows where it has at most one. */
  static Atom anyOne(Context context, Value atoms) {
    return switch (atoms) {
      case Atom atom -> atom;
      case Words words -> words.at(context, new PositionRange(false, 1, 1));
      case Each(Nodes over, Value body) -> {
        Atom item = anyOne(context.enter(over), body);
        if (over.route().links().isEmpty()) {
          yield item;
        }
        Atom there = item.here();
        yield new Remote(
            over.along(over.route().keep(there.present())),
            Atoms.alwaysPresent(there),
            Atoms.ABSENT);
      }
      case Items items ->
          items.items().stream()
              .map(item -> anyOne(context, item).here())
              .reduce(Atoms::orElse)
              .orElse(Atoms.ABSENT);
      case Table(Context rows, _, Value body) ->
          Tables.extreme(context.enter(rows), anyOne(context.enter(rows), body), true);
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
