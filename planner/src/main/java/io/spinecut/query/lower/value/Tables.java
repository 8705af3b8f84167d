package io.spinecut.query.lower.value;

import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.PositionRange;
import io.spinecut.query.lower.value.Value.Arranged;
import io.spinecut.query.lower.value.Value.Each;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.lower.value.Value.Table;
import io.spinecut.query.operator.item.Ordering;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.operator.sink.Listing;
import io.spinecut.query.operator.sink.Rankings;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Document-wide sequences as sinks see them: one item on each of some rows. */
public final class Tables {
  /**
   * An item on each live row of a context, in the order of the keys and then of the rows. A node of
   * another row has a reference to show.
   */
  public record Flat(Context rows, List<SortKey> order, Value item, @Nullable Field reference) {
    /** Parts have no place in the document, so their order is always spelled out. */
    public Flat {
      order =
          rows.focus().parts() == null
                  && (!(rows.focus().pairs() instanceof PairRows pairs) || pairs.isInOrder())
              ? order
              : SortKey.then(order, rows.naturalOrder());
    }

    Flat(Context rows, List<SortKey> order, Value item) {
      this(rows, order, item, null);
    }

    Output.Part part(List<Field> fields) {
      return new Output.Part(rows.wanted().operator(), fields, Fields.order(rows, order));
    }
  }

  private Tables() {}

  /**
   * The parts of a run for a sink. Their keys agree as far as the one that tells them apart. After
   * it they may differ in direction, so there is a key for each direction that any has at each
   * place.
   */
  public static List<Output.Part> parts(List<Flat> run, Function<Flat, List<Field>> fields) {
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
  public static Flat onePart(Context context, Value value, String function) {
    List<List<Flat>> runs = Flattening.runs(detach(context, value, function), value);
    return only(context, runs.stream().flatMap(List::stream).toList(), function);
  }

  public static Value reverse(Value value) {
    if (Singles.isAtMostOne(value)) {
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

  static Flat only(Context context, List<Flat> parts, String function) {
    if (parts.size() > 1) {
      throw Refusal.unsupported(function + " takes one path here: join several with '|'");
    }
    return parts.isEmpty()
        ? new Flat(context.detach().where(Mask.NONE), List.of(), Atoms.ABSENT)
        : parts.getFirst();
  }

  /** The position in a table of the item on each of some rows, which lie inside the table's. */
  static Amounts place(Context context, Table table, Context all, Context inner, boolean fromLast) {
    Context rows = context.detach().ifAsked().reach(table.rows());
    Value body = table.body() instanceof Nodes nodes ? new Each(nodes, nodes.each()) : table.body();
    if (Singles.isAtMostOne(body)) {
      Context giving = rows.where(Sequences.exists(rows, body));
      return inner.adopt(Ordinal.of(giving, List.of(), table.order(), fromLast), all);
    }
    if (body instanceof Each(Nodes over, Value item)
        && Singles.isAtMostOne(item)
        && rows.isInDocument()
        && !over.route().hasJoin()
        && rows.focus().leadsBack(over.route())
        && inner.focus().firstInside(all.focus()) instanceof Focus nodes) {
      Context below = rows.enter(over);
      List<SortKey> order =
          SortKey.adopted(below, SortKey.then(table.order(), rows.naturalOrder()), rows.focus());
      Amounts position =
          Ordinal.of(below.where(Sequences.exists(below, item)), List.of(), order, fromLast);
      return ((Atom.Numeric) inner.adopt(Atom.Numeric.of(position), nodes)).amounts();
    }
    return Mapping.UNKNOWN_PLACE.apply(fromLast);
  }

  /** The items of a sorted or grouped sequence in a range of positions. */
  static Value window(Context context, Table table, PositionRange range) {
    boolean unbounded = !range.isBounded();
    if ((unbounded ? range.low() - 1 : range.high()) > Listing.MAX_ROWS) {
      throw Refusal.unsupported(
          "a sorted sequence takes positions up to " + Listing.MAX_ROWS + " from either end");
    }
    Flat flat = onePart(context, table, "a position");
    if (!Singles.isAtMostOne(flat.item())) {
      throw Refusal.unsupported(
          "take the position first, and then go on to the nodes that rows share");
    }
    Context rows =
        flat.rows()
            .where(
                flat.rows().focus().parts() == null
                    ? inRange(flat, range)
                    : partsInRange(flat, range));
    if (range.isSingle() && flat.item() instanceof Atom atom) {
      return Extremes.extreme(rows, atom, true);
    }
    return new Table(rows, flat.order(), flat.item());
  }

  private static Mask inRange(Flat flat, PositionRange range) {
    List<SortKey> order = range.fromEnd() ? reversed(flat.rows(), flat.order()) : flat.order();
    Output.Part part = new Flat(flat.rows(), order, flat.item()).part(List.of());
    if (range.isBounded()) {
      return Mask.of(Rankings.between(part, range.low() - 1, range.high()));
    }
    return range.low() == 1 ? Mask.ALL : Mask.of(Rankings.between(part, 0, range.low() - 1)).not();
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
