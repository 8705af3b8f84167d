package io.spinecut.query.compile;

import io.spinecut.query.compile.Atom.Numeric;
import io.spinecut.query.compile.Atom.Remote;
import io.spinecut.query.compile.Atom.Textual;
import io.spinecut.query.compile.Atom.Truth;
import io.spinecut.query.compile.Value.Each;
import io.spinecut.query.compile.Value.Items;
import io.spinecut.query.compile.Value.Members;
import io.spinecut.query.compile.Value.Nodes;
import io.spinecut.query.compile.Value.Row;
import io.spinecut.query.compile.Value.Table;
import io.spinecut.query.operator.Listing;
import io.spinecut.query.operator.Rankings;
import io.spinecut.query.plan.Field;
import io.spinecut.query.plan.Output;
import java.util.ArrayList;
import java.util.List;

/** Document-wide sequences as sinks see them: one item on each of some rows. */
final class Tables {
  /** An item on each live row of a context, in the order of the keys and then of the rows. */
  record Flat(Context rows, List<SortKey> order, Value item) {
    Output.Part part(List<Field> fields) {
      return new Output.Part(rows.wanted().operator(), fields, Fields.order(rows, order));
    }
  }

  private Tables() {}

  /** The parts of a sequence in a context of one row, in order. */
  static List<Flat> flatten(Context context, Value value) {
    List<Flat> parts = new ArrayList<>();
    flatten(context, List.of(), value, parts);
    return parts;
  }

  /** The one part of a sequence that doesn't depend on the rows in hand. */
  static Flat onePart(Context context, Value value, String function) {
    List<Flat> parts = flatten(detach(context, value, function), value);
    return only(context, parts, function);
  }

  private static Context detach(Context context, Value value, String function) {
    if (value instanceof Members) {
      throw Refusal.unsupported(
          function
              + " doesn't take a group's items. To count distinct values, group twice, as in"
              + " group by $key, $value group by $key return [$key, count($value)]. For the latest"
              + " date, write max($p/xs:date(@date))");
    }
    if (!value.isConstant()) {
      throw Refusal.join(
          function
              + " takes a path from the root, and not each node's own sequence. Give each item a"
              + " row, as in for $p in //book, $a in $p/author return [$p/title, $a], or use"
              + " 'group by'");
    }
    return context.detach();
  }

  private static Flat only(Context context, List<Flat> parts, String function) {
    if (parts.size() > 1) {
      throw Refusal.unsupported(function + " takes one path here: join several with '|'");
    }
    return parts.isEmpty()
        ? new Flat(context.detach().where(Mask.NONE), List.of(), Atoms.ABSENT)
        : parts.getFirst();
  }

  private static void flatten(Context context, List<SortKey> order, Value value, List<Flat> parts) {
    boolean single = context.focus().isSingle();
    switch (value) {
      case Atom _, Row _ ->
          parts.add(new Flat(context.where(Sequences.presence(value)), order, value));
      case Nodes nodes when !single && nodes.route().moves().isEmpty() ->
          parts.add(new Flat(context.where(nodes.route().exists()), order, nodes.each()));
      case Nodes nodes -> flatten(context, order, new Each(nodes, nodes.each()), parts);
      case Each(Nodes over, Value body) when single || over.route().isDownByLevels() -> {
        Context inner = context.enter(over);
        List<SortKey> keys = new ArrayList<>(order);
        if (!single && !over.route().moves().isEmpty()) {
          keys.add(SortKey.ascending(Numeric.of(Amounts.RANK)));
        }
        keys.replaceAll(key ->
            new SortKey(
                (Atom) inner.adopt(key.value(), context.focus()),
                key.descending(),
                key.emptyGreatest()));
        flatten(inner, keys, body, parts);
      }
      case Table(Context rows, List<SortKey> keys, Value body) when single ->
          flatten(context.enter(rows), keys, body, parts);
      case Items(List<Value> items, _) when single ->
          items.forEach(item -> flatten(context, order, item, parts));
      case Items(List<Value> items, _)
          when items.stream().filter(item -> !isEmpty(item)).count() <= 1 ->
          items.forEach(item -> flatten(context, order, item, parts));
      case Words _ -> throw Words.refuse();
      case Items(_, boolean exclusive) when !exclusive ->
          throw Refusal.unsupported(
              "each node or group gives one row: for several columns write [$a, $b] in place of"
                  + " ($a, $b)");
      case Each _, Items _, Table _, Members _ -> {
        if (!Sequences.isAtMostOne(value) || !Sequences.isAtoms(value)) {
          throw Refusal.unsupported(
              "each node or group of a table can give one value, one array such as [$a, count($b)],"
                  + " or the nodes of child and attribute steps. For other nodes write one path from"
                  + " the root");
        }
        parts.add(new Flat(context.where(Sequences.exists(context, value)), order, value));
      }
    }
  }

  private static boolean isEmpty(Value value) {
    return value instanceof Items items && items.items().isEmpty();
  }

  /** Rows that between them have every atom of a constant sequence, in any order, at least once. */
  static List<Flat> distinctRows(Context context, Value atoms) {
    return switch (atoms) {
      case Atom atom -> List.of(new Flat(context.where(atom.present()), List.of(), atom));
      case Each(Nodes over, Value body) ->
          distinctRows(context.enter(over).where(over.route().forward(context.wanted())), body);
      case Table(Context rows, _, Value body) -> distinctRows(context.enter(rows), body);
      case Items items ->
          items.items().stream().flatMap(item -> distinctRows(context, item).stream()).toList();
      case Words _ -> throw Words.refuse();
      case Members _ -> throw Refusal.unsupported("aggregate a group's items first");
      case Nodes _, Row _ -> throw new IllegalArgumentException("not atomized");
    };
  }

  /** The distinct values, in ascending order. */
  static Value distinct(Context context, Value value) {
    Value atoms = Sequences.atomize(context, value);
    if (Sequences.isAtMostOne(atoms) && !atoms.isConstant()) {
      return atoms;
    }
    Context detached = detach(context, atoms, "distinct-values");
    Flat part = only(context, distinctRows(detached, atoms), "distinct-values");
    Groups groups = new Groups(part.rows(), List.of((Atom) part.item()));
    return new Table(detached.enter(groups), List.of(), groups.key(0));
  }

  /** The least or greatest atom of a sequence that doesn't depend on the rows in hand. */
  static Atom extreme(Context context, Value atoms, String function, boolean greatest) {
    Flat part = only(context, distinctRows(detach(context, atoms, function), atoms), function);
    return extreme(part.rows(), ((Atom) part.item()).here(), greatest);
  }

  /** The least or greatest of an atom over the live rows, as a constant. NaN wins. */
  static Atom extreme(Context context, Atom atom, boolean greatest) {
    Context rows = context.where(atom.present());
    Mask any = rows.wanted().any();
    return switch (atom) {
      case Numeric(Amounts amounts, Mask nan, Atom.Unit unit) -> {
        Mask anyNan = rows.wanted().and(nan).any();
        Gather<Amounts> gather = greatest ? Gathers.MAXIMUM : Gathers.MINIMUM;
        yield new Numeric(
            gather.whole(amounts.where(rows.wanted())).where(anyNan.not()), anyNan, unit);
      }
      case Truth(Mask value, _) ->
          new Truth(
              greatest
                  ? rows.wanted().and(value).any()
                  : any.and(rows.wanted().and(value.not()).any().not()),
              any);
      case Textual text -> {
        Flat sorted = new Flat(rows, List.of(new SortKey(text, greatest, false)), text);
        var first = Rankings.first(sorted.part(List.of(Fields.key(rows, text))));
        yield new Textual(
            new Text.Column(first, Mask.NONE, text.text().column().growth(), null),
            any,
            text.untyped());
      }
      case Remote remote -> extreme(context, remote.here(), greatest);
    };
  }

  /** The items of a sorted or grouped sequence in a range of positions. */
  static Value window(Context context, Table table, PositionRange range) {
    boolean unbounded = range.high() == PositionRange.UNBOUNDED;
    if (range.fromEnd() || (unbounded ? range.low() : range.high()) > Listing.MAX_ROWS) {
      throw Refusal.unsupported(
          "a sorted sequence takes positions from its start, up to "
              + Listing.MAX_ROWS
              + ": sort the other way");
    }
    Flat flat = onePart(context, table, "a position");
    Output.Part part = flat.part(List.of());
    Mask upTo = unbounded ? Mask.ALL : Mask.of(Rankings.leading(part, range.high()));
    Mask before = range.low() == 1 ? Mask.NONE : Mask.of(Rankings.leading(part, range.low() - 1));
    Context rows = flat.rows().where(upTo.and(before.not()));
    if (range.isSingle() && flat.item() instanceof Atom atom) {
      return extreme(rows, atom, true);
    }
    return new Table(rows, flat.order(), flat.item());
  }
}
