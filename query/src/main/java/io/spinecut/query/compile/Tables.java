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
import io.spinecut.query.operator.Carrying;
import io.spinecut.query.operator.Listing;
import io.spinecut.query.operator.Ordering;
import io.spinecut.query.operator.Rankings;
import io.spinecut.query.plan.Field;
import io.spinecut.query.plan.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Document-wide sequences as sinks see them: one item on each of some rows. */
final class Tables {
  /**
   * An item on each live row of a context, in the order of the keys and then of the rows. A node of
   * another row has a reference to show.
   */
  record Flat(Context rows, List<SortKey> order, Value item, @Nullable Field reference) {
    /** Parts have no place in the document, so their order is always spelled out. */
    Flat {
      order = rows.focus().parts() == null ? order : SortKey.then(order, rows.naturalOrder());
    }

    Flat(Context rows, List<SortKey> order, Value item) {
      this(rows, order, item, null);
    }

    Output.Part part(List<Field> fields) {
      return new Output.Part(rows.wanted().operator(), fields, Fields.order(rows, order));
    }
  }

  private Tables() {}

  /** The parts of a sequence in a context of one row, as runs that follow one another. */
  static List<List<Flat>> flatten(Context context, Value value) {
    return Flattening.runs(context, value, false);
  }

  /**
   * The parts of a run for a sink. Their keys agree as far as the one that tells them apart. After
   * it they may differ in direction, so there is a key for each direction that any has at each
   * place.
   */
  static List<Output.Part> parts(List<Flat> run, Function<Flat, List<Field>> fields) {
    List<Flat> open = run.stream().filter(flat -> !flat.rows.wanted().isNone()).toList();
    if (open.size() <= 1) {
      Flat only = open.isEmpty() ? run.getFirst() : open.getFirst();
      return List.of(only.part(fields.apply(only)));
    }
    List<Output.Part> parts = new ArrayList<>();
    int most = open.stream().mapToInt(flat -> flat.order.size()).max().orElseThrow();
    for (Flat flat : open) {
      List<SortKey> keys = new ArrayList<>();
      for (int at = 0; at < most; at++) {
        for (Ordering.Direction direction : directionsAt(open, at)) {
          boolean own = at < flat.order.size() && flat.order.get(at).direction().equals(direction);
          keys.add(
              own
                  ? flat.order.get(at)
                  : new SortKey(Atoms.ABSENT, direction.descending(), direction.emptyGreatest()));
        }
      }
      parts.add(
          new Output.Part(
              flat.rows.wanted().operator(), fields.apply(flat), Fields.order(flat.rows, keys)));
    }
    return List.copyOf(parts);
  }

  private static List<Ordering.Direction> directionsAt(List<Flat> run, int at) {
    return run.stream()
        .filter(flat -> at < flat.order.size())
        .map(flat -> flat.order.get(at).direction())
        .distinct()
        .toList();
  }

  /** The one part of a sequence that doesn't depend on the rows in hand. */
  static Flat onePart(Context context, Value value, String function) {
    List<List<Flat>> runs = flatten(detach(context, value, function), value);
    return only(context, runs.stream().flatMap(List::stream).toList(), function);
  }

  static Value reverse(Value value) {
    if (Sequences.isAtMostOne(value)) {
      return value;
    }
    return value instanceof Arranged(Value items, Arranged.Kind kind, _)
            && kind == Arranged.Kind.REVERSED
        ? items
        : new Arranged(value, Arranged.Kind.REVERSED);
  }

  /** The keys that put sorted rows in the opposite order. */
  static List<SortKey> reversed(Context rows, List<SortKey> order) {
    return SortKey.reversed(SortKey.then(order, rows.naturalOrder()));
  }

  private static Context detach(Context context, Value value, String function) {
    if (!value.isConstant()) {
      throw Refusal.join(
          function + " takes a path from the root, and not each node's or group's own sequence");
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

  /** Rows that between them have every atom of a constant sequence, in any order, at least once. */
  static List<Flat> distinctRows(Context context, Value atoms) {
    return switch (atoms) {
      case Atom atom -> List.of(new Flat(context.where(atom.present()), List.of(), atom));
      case Each(Nodes over, Value body) ->
          distinctRows(context.enter(over).where(over.route().forward(context.wanted())), body);
      case Table(Context rows, _, Value body) -> distinctRows(context.enter(rows), body);
      case Items items ->
          items.items().stream().flatMap(item -> distinctRows(context, item).stream()).toList();
      case Arranged arranged -> distinctRows(context, arranged.items());
      case Words words -> distinctRows(context, words.onRows(context));
      case Parted parted -> distinctRows(parted.enter(context), parted.body());
      case Members _ -> throw Refusal.unsupported("aggregate a group's items first");
      case Nodes _, Row _ -> throw new IllegalArgumentException("not atomized");
    };
  }

  /** The distinct values, in ascending order. */
  static Value distinct(Context context, Value value) {
    Value atoms = Sequences.atomize(context, value);
    if (!atoms.isConstant()) {
      return Sequences.isAtMostOne(atoms) ? atoms : new Arranged(atoms, Arranged.Kind.DISTINCT);
    }
    Context detached = context.detach();
    List<Flat> parts = distinctRows(detached, atoms);
    Flat merged =
        parts.size() > 1
            ? Lists.ofValues(detached, parts, Sequences.oneType(context, atoms))
            : null;
    Flat part = merged != null ? merged : only(context, parts, "distinct-values");
    Groups groups = new Groups(part.rows(), List.of((Atom) part.item()));
    return new Table(detached.enter(groups), List.of(), groups.key(0));
  }

  /** The distinct values of each row's own sequence, on rows of their own. */
  static Value eachDistinct(Context context, Value atoms) {
    if (!(atoms instanceof Words
        || (atoms instanceof Each each && context.focus().leadsBack(each.over().route())))) {
      throw Refusal.unsupported(
          "the distinct values of a group, or of a path that several nodes share, can be counted,"
              + " compared and joined. To go through them, add them to the keys of a 'group by'");
    }
    PartRows rows = distinctSets(context, atoms).parts(context);
    return new Parted(rows, Mask.ALL, rows.value(Sequences.oneType(context, atoms)));
  }

  private static ItemSets distinctSets(Context context, Value atoms) {
    return ItemSets.of(context, ItemSets.DISTINCT, atoms)
        .checked(context, "distinct-values", "go through the nodes and use 'group by'");
  }

  /** How many distinct values each row's own sequence has. */
  static Amounts countDistinct(Context context, Value atoms) {
    var _ = Sequences.oneType(context, atoms);
    Amounts ofGroups =
        atoms instanceof Members members ? GroupMembers.countDistinct(context, members) : null;
    return ofGroups != null ? ofGroups : distinctSets(context, atoms).size();
  }

  /** The least or greatest of some strings or Booleans. */
  static Atom extremeOfAll(Context context, Value atoms, boolean greatest) {
    List<Flat> parts = atoms.isConstant() ? distinctRows(context.detach(), atoms) : List.of();
    return parts.size() == 1
        ? extreme(parts.getFirst().rows(), ((Atom) parts.getFirst().item()).here(), greatest)
        : ItemSets.extreme(context, atoms, greatest);
  }

  /** The position of each row of a table whose rows give at most one item. */
  static Amounts place(Context context, Table table, boolean fromLast) {
    if (table.rows().focus().parts() != null) {
      throw Refusal.unsupported(
          "this sequence takes only constant positions, such as [position() <= 10]");
    }
    Context rows = context.detach().enter(table.rows());
    Flat flat =
        new Flat(
            rows.where(Sequences.exists(rows, table.body())),
            fromLast ? reversed(rows, table.order()) : table.order(),
            table.body());
    return Amounts.of(Listing.positions(flat.part(List.of())));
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
    boolean unbounded = !range.isBounded();
    if ((unbounded ? range.low() : range.high()) > Listing.MAX_ROWS) {
      throw Refusal.unsupported(
          "a sorted sequence takes positions up to " + Listing.MAX_ROWS + " from either end");
    }
    Flat flat = onePart(context, table, "a position");
    Context rows =
        flat.rows()
            .where(
                flat.rows().focus().parts() == null
                    ? inRange(flat, range)
                    : partsInRange(flat, range));
    if (range.isSingle() && flat.item() instanceof Atom atom) {
      return extreme(rows, atom, true);
    }
    return new Table(rows, flat.order(), flat.item());
  }

  private static Mask inRange(Flat flat, PositionRange range) {
    List<SortKey> order = range.fromEnd() ? reversed(flat.rows(), flat.order()) : flat.order();
    Output.Part part = new Flat(flat.rows(), order, flat.item()).part(List.of());
    Mask upTo = range.isBounded() ? Mask.of(Rankings.leading(part, range.high())) : Mask.ALL;
    Mask before = range.low() == 1 ? Mask.NONE : Mask.of(Rankings.leading(part, range.low() - 1));
    return upTo.and(before.not());
  }

  /** Parts have no position in the document, and are known again by their keys. */
  private static Mask partsInRange(Flat flat, PositionRange range) {
    return Leaders.inRange(
        flat.rows(),
        flat.order(),
        range,
        own -> new ItemSets(own.union(), Carrying.whole(own.union(), own.cells())));
  }
}
