package io.spinecut.query.lower.value;

import io.spinecut.query.kernel.Relation;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Counting;
import io.spinecut.query.lower.path.Gather;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.path.Walks;
import io.spinecut.query.lower.value.Atom.Remote;
import io.spinecut.query.lower.value.Value.Arranged;
import io.spinecut.query.lower.value.Value.Each;
import io.spinecut.query.lower.value.Value.Items;
import io.spinecut.query.lower.value.Value.Members;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.lower.value.Value.Parted;
import io.spinecut.query.lower.value.Value.Row;
import io.spinecut.query.lower.value.Value.Table;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/** What can be done with any sequence: choose it, atomize it, or total its items. */
public final class Sequences {
  /** The most nodes whose strings a choice leaves where they are. A function goes to each. */
  static final int MAX_REMOTES = 8;

  /** The most totals of a list that are joined one after another. */
  private static final int LONGEST_CHAIN = 48;

  private Sequences() {}

  /** One value on the rows of the mask, and another elsewhere. */
  public static Value choose(Mask condition, Value chosen, Value others) {
    if (chosen instanceof Atom first
        && others instanceof Atom second
        && first.type().equals(second.type())) {
      if (isString(first) && isString(second) && remotes(first) + remotes(second) <= MAX_REMOTES) {
        if (first instanceof Remote(Nodes node, Atom there, Atom otherwise)) {
          return new Remote(
              node.where(condition), there, (Atom) choose(condition, otherwise, second));
        }
        if (second instanceof Remote) {
          return choose(condition.not(), second, first);
        }
      }
      Atom either =
          Atoms.orElse(first.here().where(condition), second.here().where(condition.not()));
      return first.present().isAll() && second.present().isAll()
          ? Atoms.alwaysPresent(either)
          : either;
    }
    return new Items(List.of(chosen.where(condition), others.where(condition.not())), true);
  }

  private static boolean isString(Atom atom) {
    return atom instanceof Remote remote
        ? isString(remote.there()) && isString(remote.otherwise())
        : Atoms.isString(atom);
  }

  static int remotes(Atom atom) {
    return atom instanceof Remote remote ? 1 + remotes(remote.otherwise()) : 0;
  }

  /** Nodes and matches become their values, and arrays their members. */
  public static Value atomize(Context context, Value value) {
    return ItemTypes.isAtoms(value)
        ? Origins.withoutMatches(value)
        : Mapping.map(
            context,
            value,
            (inner, item, _) ->
                switch (item) {
                  case Nodes self ->
                      VersionNumbers.noted(
                          Atoms.valueOf(inner, self), context, value, inner.labelsOf(self));
                  case Row row -> atomize(inner, new Items(row.members(), false));
                  default -> Origins.withoutMatches(item);
                });
  }

  /**
   * Converts each node's value in an atomized sequence, on the row where it is. The order of the
   * items is lost, and so is their being distinct.
   */
  public static Value convertUntyped(
      Context context, Value atoms, BiFunction<Context, Atom.Textual, Atom> conversion) {
    return convert(
        context,
        atoms,
        ItemTypes::hasUntyped,
        (rows, leaf) ->
            Atoms.apply(
                rows,
                (Atom) leaf,
                (there, one) ->
                    one instanceof Atom.Textual text && text.untyped()
                        ? conversion.apply(there, text)
                        : one));
  }

  /** The same for each atom or words in the parts of a sequence that pass a test. */
  static Value convert(
      Context context,
      Value atoms,
      Predicate<Value> test,
      BiFunction<Context, Value, Value> conversion) {
    if (!test.test(atoms)) {
      return atoms;
    }
    BiFunction<Context, Value, Value> inner = (rows, part) -> convert(rows, part, test, conversion);
    return switch (atoms) {
      case Atom _, Words _ -> conversion.apply(context, atoms);
      case Items(List<Value> items, boolean exclusive) ->
          new Items(items.stream().map(item -> inner.apply(context, item)).toList(), exclusive);
      case Each(Nodes over, Value body) -> new Each(over, inner.apply(context.enter(over), body));
      case Table(Context rows, List<SortKey> order, Value body) ->
          new Table(rows, order, inner.apply(context.enter(rows), body));
      case Members members -> members.with(inner.apply(members.enter(context), members.body()));
      case Parted parted -> parted.with(inner.apply(parted.enter(context), parted.body()));
      case Arranged arranged -> inner.apply(context, arranged.items());
      case Nodes _, Row _ -> throw new IllegalArgumentException("not atomized");
    };
  }

  /** The total of what each item gives. An item is an atom, a row or the row's node. */
  public static <T> T total(
      Context context, Value value, Gather<T> gather, BiFunction<Context, Value, T> share) {
    context.compilation().spend();
    return switch (value) {
      case Nodes nodes ->
          along(context, nodes, gather, share.apply(context.enter(nodes), nodes.each()));
      case Each(Nodes over, Value body) ->
          along(context, over, gather, total(context.enter(over), body, gather, share));
      case Atom atom -> share.apply(context, atom);
      case Row row -> share.apply(context, row);
      case Items items ->
          join(
              gather,
              items.items().stream().map(item -> total(context, item, gather, share)).toList());
      case Table(Context rows, _, Value body) ->
          gather.whole(gather.keep(rows.wanted(), total(context.enter(rows), body, gather, share)));
      case Words words -> total(context, words.onRows(context), gather, share);
      case Parted parted ->
          parted.total(gather, total(parted.enter(context), parted.body(), gather, share));
      case Arranged arranged ->
          total(
              context,
              gather.counts() && arranged.kind() == Arranged.Kind.DISTINCT
                  ? DistinctValues.eachDistinct(context, arranged.items())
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

  /** A long list is joined by halves, since a chain of all might be too tall for a plan. */
  private static <T> T join(Gather<T> gather, List<T> totals) {
    if (totals.size() <= LONGEST_CHAIN) {
      return totals.stream().reduce(gather::join).orElse(gather.nothing());
    }
    int half = totals.size() / 2;
    return gather.join(
        join(gather, totals.subList(0, half)), join(gather, totals.subList(half, totals.size())));
  }

  private static <T> T along(Context context, Nodes nodes, Gather<T> gather, T values) {
    Route route = gather.counts() ? Counting.once(nodes.route()) : nodes.route();
    route = route == null ? Walks.once(nodes.route()) : route;
    if (route == null) {
      throw Refusal.ambiguousPath();
    }
    // A scan of numbers costs several times what one of a mask does.
    Labels starts = context.labelsOf(new Nodes(Route.SELF, null));
    return (values instanceof Amounts ? route.withChildrenAsFilter(starts) : route)
        .backward(gather, values);
  }

  /** The rows on which an item is there. */
  static Mask presence(Value item) {
    return switch (item) {
      case Atom atom -> atom.present();
      case Row row -> row.present();
      default -> Mask.ALL;
    };
  }

  public static Amounts count(Context context, Value value) {
    if (value instanceof Words words) {
      return words.count(context);
    }
    if (value instanceof Arranged(Value atoms, Arranged.Kind kind, _)
        && kind == Arranged.Kind.DISTINCT) {
      return DistinctValues.countDistinct(context, atoms);
    }
    return total(context, value, Gathers.SUM, (_, item) -> presence(item).indicator()).orZero();
  }

  public static Mask exists(Context context, Value value) {
    if (value instanceof Words words) {
      return words.count(context).compare(Relation.GREATER, Amounts.ZERO);
    }
    return total(context, value, Gathers.ANY, (_, item) -> presence(item));
  }
}
