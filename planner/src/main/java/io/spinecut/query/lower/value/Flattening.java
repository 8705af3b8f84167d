package io.spinecut.query.lower.value;

import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Tables.Flat;
import io.spinecut.query.lower.value.Value.Arranged;
import io.spinecut.query.lower.value.Value.Each;
import io.spinecut.query.lower.value.Value.Items;
import io.spinecut.query.lower.value.Value.Members;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.lower.value.Value.Parted;
import io.spinecut.query.lower.value.Value.Row;
import io.spinecut.query.lower.value.Value.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the rows that stand for a document-wide sequence's items, and keys that put them in its
 * order. Where a row gives several items, each is a part of its own, and the keys interleave them.
 */
public final class Flattening {
  private final List<Flat> parts = new ArrayList<>();

  /**
   * Whether it has met a list of several items for each row. A plan must not speculate on listing
   * that.
   */
  private boolean interleaves;

  private Flattening() {}

  /** The parts of a sequence in a context of one row: runs that follow one another. */
  public static List<List<Flat>> runs(Context context, Value value) {
    return runs(context, value, false);
  }

  private static List<List<Flat>> runs(Context context, Value value, boolean backward) {
    if (value instanceof Arranged(Value items, Arranged.Kind kind, _)
        && kind == Arranged.Kind.REVERSED) {
      return runs(context, items, !backward);
    }
    if (value instanceof Items(List<Value> items, _)) {
      return (backward ? items.reversed() : items)
          .stream().flatMap(item -> runs(context, item, backward).stream()).toList();
    }
    Flattening run = new Flattening();
    run.add(context, List.of(), value, backward);
    if (run.parts.stream()
            .filter(part -> !part.rows().wanted().isNone())
            .map(part ->
                Arrays.asList(
                    part.rows().grouping(),
                    part.rows().focus().parts(),
                    part.rows().focus().pairs()))
            .distinct()
            .count()
        > 1) {
      throw Refusal.unsupported(
          "a table lists one kind of thing, such as groups, their members or words: for several"
              + " columns write [$a, $b]");
    }
    return run.parts.isEmpty() ? List.of() : List.of(List.copyOf(run.parts));
  }

  /** The keys order the rows in hand. Rows that they leave equal are in their natural order. */
  private void add(Context context, List<SortKey> order, Value value, boolean backward) {
    boolean single = context.focus().isSingle();
    switch (value) {
      case Atom _, Row _ ->
          parts.add(new Flat(context.where(Sequences.presence(value)), order, value));
      case Nodes nodes when !single && nodes.route().moves().isEmpty() ->
          parts.add(new Flat(context.where(nodes.route().exists()), order, nodes.each()));
      case Nodes nodes
          when !single
              && nodes.route().isFunctional()
              && !context.focus().leadsBack(nodes.route()) ->
          parts.add(
              new Flat(
                  context.where(nodes.route().exists()),
                  order,
                  nodes,
                  Borrowed.node(context, nodes)));
      case Nodes nodes
          when !interleaves && PairedNodes.assumedOne(context, nodes) instanceof Nodes one ->
          add(context, order, one, backward);
      case Each(Nodes over, Value body)
          when !interleaves && PairedNodes.assumedOne(context, over) instanceof Nodes one ->
          add(context, order, new Each(one, body), backward);
      case Nodes nodes -> add(context, order, new Each(nodes, nodes.each()), backward);
      case Each each when context.wanted().isNone() && !each.leadsNowhere() ->
          add(context, order, each.where(Mask.NONE), backward);
      case Each each when single || context.focus().leadsBack(each.over().route()) -> {
        // What lies below rows that are apart is in their order already.
        boolean settled =
            single
                || each.over().route().moves().isEmpty()
                || (context.focus().isApart() && !backward);
        addEach(
            context, settled ? order : SortKey.then(order, context.naturalOrder()), each, backward);
      }
      case Table(Context rows, List<SortKey> keys, Value body) when single ->
          add(context.reach(rows), backward ? Tables.reversed(rows, keys) : keys, body, backward);
      case Arranged(Value items, Arranged.Kind kind, _) when kind == Arranged.Kind.REVERSED ->
          add(context, order, items, !backward);
      case Arranged(Each each, Arranged.Kind kind, List<SortKey> keys)
          when kind == Arranged.Kind.SORTED && context.focus().leadsBack(each.over().route()) -> {
        Context inner = context.reach(each.over());
        List<SortKey> byRow =
            SortKey.adopted(inner, SortKey.then(order, context.naturalOrder()), context.focus());
        add(
            inner,
            SortKey.then(byRow, backward ? SortKey.reversed(keys) : keys),
            each.body(),
            backward);
      }
      case Arranged(Value atoms, Arranged.Kind kind, _) when kind == Arranged.Kind.DISTINCT ->
          add(context, order, DistinctValues.eachDistinct(context, atoms), backward);
      case Words words -> add(context, order, words.onRows(context), backward);
      case Parted parted -> {
        Context inner = parted.enter(context);
        add(
            inner,
            ofParts(context, inner, parted.rows(), order, backward),
            parted.body(),
            backward);
      }
      case Items(List<Value> items, _)
          when items.stream().filter(item -> !isEmpty(item)).count() <= 1 ->
          items.forEach(item -> add(context, order, item, backward));
      case Value one when Singles.isAtMostOne(one) && ItemTypes.isAtoms(one) ->
          parts.add(new Flat(context.where(Sequences.exists(context, one)), order, one));
      case Items(List<Value> choices, boolean exclusive)
          when exclusive && !context.wanted().isNone() && Borrowed.canListAny(context, choices) ->
          add(context, order, Borrowed.valuesOfAnyType(context, choices), backward);
      case Items(List<Value> choices, boolean exclusive)
          when exclusive
              && !context.wanted().isNone()
              && !ItemTypes.isAtoms(value)
              && Borrowed.canListMixed(context, choices) ->
          addMixed(context, order, choices, backward);
      case Items(List<Value> items, _) -> {
        interleaves = true;
        List<SortKey> byRow = SortKey.then(order, context.naturalOrder());
        for (int at = 0; at < items.size(); at++) {
          SortKey index = SortKey.ascending(Numeric.of(Amounts.of(backward ? -at : at)));
          add(context, SortKey.then(byRow, List.of(index)), items.get(at), backward);
        }
      }
      case Members members when canList(members) -> addMembers(context, order, members, backward);
      case Each(Nodes over, Value body) when over.route().isFunctional() && body instanceof Nodes ->
          add(context, order, body.via(over.route()), backward);
      case Each(Nodes over, Value body)
          when PairedNodes.of(context, over) instanceof PairedNodes pairs ->
          add(context, order, pairs.each(body.via(pairs.node().route())), backward);
      case Each(Nodes over, Value body)
          when over.route().isFunctional() && over.route().hasJoin() ->
          add(context, order, body.via(over.route()), backward);
      case Each each when Borrowed.canList(context, each) ->
          addBorrowed(context, order, each, backward);
      case Each each when Borrowed.canListMixed(context, List.of(each)) ->
          addMixed(context, order, List.of(each), backward);
      case Each _, Table _, Members _, Arranged _ ->
          throw Refusal.unsupported(
              "this lists a node once for each node that leads to it, which can be quadratic. Start from"
                  + " nodes of which none is inside another, as in for $p in outermost(//a) return $p//b,"
                  + " or take one node, as in $p/ancestor::a[1]. For each node only once, write one path"
                  + " from the root, as in //a//b");
    }
  }

  private void addBorrowed(Context context, List<SortKey> order, Each each, boolean backward) {
    if (each.body() instanceof Nodes own) {
      Nodes nodes = own.via(each.over().route());
      PartRows rows = Borrowed.nodes(context, nodes);
      Context inner = context.enter(rows);
      parts.add(
          new Flat(
              inner,
              ofParts(context, inner, rows, order, backward),
              nodes,
              Borrowed.reference(Mask.ALL, rows.values())));
    } else {
      Parted values =
          ItemTypes.mixesNumbersWithTexts(each)
              ? Borrowed.valuesOfAnyType(context, List.of(each))
              : Borrowed.values(context, List.of(each));
      add(context, order, values, backward);
    }
  }

  private void addMixed(
      Context context, List<SortKey> order, List<Value> choices, boolean backward) {
    PartRows rows = Borrowed.mixed(context, choices);
    Context inner = context.enter(rows);
    parts.add(
        new Flat(
            inner,
            ofParts(context, inner, rows, order, backward),
            new Items(choices, true),
            Borrowed.shown(inner, rows)));
  }

  /** The order of some rows' parts, given that of the rows. */
  private static List<SortKey> ofParts(
      Context context, Context inner, PartRows rows, List<SortKey> order, boolean backward) {
    List<SortKey> own = List.of(rows.order());
    return SortKey.then(
        SortKey.adopted(inner, SortKey.then(order, context.naturalOrder()), context.focus()),
        backward ? SortKey.reversed(own) : own);
  }

  private void addEach(Context context, List<SortKey> order, Each each, boolean backward) {
    Context inner = context.reach(each.over());
    List<SortKey> keys = SortKey.adopted(inner, order, context.focus());
    boolean turns = backward && !each.over().route().moves().isEmpty();
    add(
        inner,
        turns ? SortKey.then(keys, Tables.reversed(inner, List.of())) : keys,
        each.body(),
        backward);
  }

  /** A path from the members of two groupings is in the order of neither. */
  private static boolean canList(Members members) {
    return !members.overlapping()
        && (members.followsMembers() || members.single() || !(members.body() instanceof Members));
  }

  private void addMembers(Context context, List<SortKey> order, Members members, boolean backward) {
    Groups groups = members.grouping();
    Context inner = members.reach(context);
    List<SortKey> byGroup =
        SortKey.then(
            SortKey.adopted(inner, order, context.focus()),
            groups.memberKeys().stream().map(SortKey::ascending).toList());
    Value body = members.byNode();
    if (!members.followsMembers() && body instanceof Each each) {
      Context nodes = inner.reach(each.over());
      List<SortKey> own = members.nodeOrder();
      add(
          nodes,
          SortKey.then(
              SortKey.adopted(nodes, byGroup, inner.focus()),
              backward ? SortKey.reversed(own) : own),
          each.body(),
          backward);
    } else {
      List<SortKey> own = members.order();
      add(inner, SortKey.then(byGroup, backward ? SortKey.reversed(own) : own), body, backward);
    }
  }

  private static boolean isEmpty(Value value) {
    return value instanceof Items items && items.items().isEmpty();
  }
}
