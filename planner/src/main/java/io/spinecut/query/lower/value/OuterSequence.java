package io.spinecut.query.lower.value;

import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of the node or group around the rows in hand, as {@code $c} is inside {@code for $x in
 * $c}. A copy for each row would be quadratic, so the rows are joined with its items, by the owner
 * that they share.
 */
public record OuterSequence(Context owner, Value items) {
  private static final Value MARK = new Value.Row(Mask.ALL);

  /** The items on one kind of rows. Given whether to count from the last, a place is a position. */
  public record Item(Context rows, Value value, Function<Boolean, Amounts> place) {
    public Amounts position() {
      return place.apply(false);
    }

    /** Whether they are nodes, of which no two are the same. */
    public boolean isEachNodeOnce() {
      return rows.wanted().isNone()
          || (value instanceof Value.Nodes nodes
              && (rows.isInDocument() || rows.focus().isSingle())
              && nodes.route().isDownByLevels());
    }

    /** For each row in hand, its owner's item at a position. */
    public Value at(Context owner, Context context, Amounts position) {
      return value.via(byPosition(owner, context, position).route());
    }

    /** The same for rows that {@linkplain Ordinal#isInHand are the items}, and a whole distance. */
    public Value beside(Context owner, Context context, Ordinal.End distance) {
      Ordinal ordinal = Objects.requireNonNull(Ordinal.inHand(context, position()));
      KeyLookup byPosition = byPosition(owner, context, distance.position(position()));
      return value.via(new Neighbours(ordinal, distance, context.wanted(), byPosition).route());
    }

    private KeyLookup byPosition(Context owner, Context context, Amounts position) {
      KeyedRows from =
          keyed(owner, context.onRows().where(position.valid()), Atom.Numeric.of(position));
      return KeyLookup.toOne(from, keyed(owner, rows.onRows(), Atom.Numeric.of(position())));
    }
  }

  /** The sequence that is made in the owner's context. It fails only for an owner of a live row. */
  public static OuterSequence of(
      Context context, Context owner, Function<Context, Value> sequence) {
    int checks = context.compilation().checkCount();
    Value items = sequence.apply(owner);
    Mask fails = context.compilation().withdrawChecks(checks);
    if (!fails.isNone()) {
      Mask asked =
          owner.focus().isSingle()
              ? context.live().any()
              : keyed(owner, owner.where(fails))
                  .meeting(keyed(owner, context.where(fails).ifAsked()));
      var _ = sequence.apply(owner.liveOnly(asked));
    }
    return new OuterSequence(owner, items);
  }

  /**
   * Some rows inside an owner, which can fail only if it has live ones among some others too. Like
   * a join, it first {@linkplain Compilation#speculates speculates} that none does.
   */
  public static Context liveIfMet(Context owner, Context rows, Context others) {
    if (rows.compilation().choosesToSpeculate()) {
      return rows;
    }
    return rows.liveOnly(
        owner.focus().isSingle()
            ? others.live().any()
            : keyed(owner, rows).meeting(keyed(owner, others.ifAsked())));
  }

  /** Whether the rows in hand share an owner's several items, each of which has no other owner. */
  public static boolean takesPairs(Context context, Context owner, Value items) {
    if (items instanceof Value.Arranged arranged) {
      return takesPairs(context, owner, arranged.items());
    }
    if ((items instanceof Value.Each each ? each.over() : items) instanceof Value.Nodes nodes) {
      return !Singles.isAtMostOne(items)
          && !nodes.route().hasJoin()
          && owner.focus().leadsBack(nodes.route())
          && !context
              .focus()
              .leadsBack(((Value.Nodes) context.adopt(nodes, owner.focus())).route());
    }
    return items instanceof Value.Members
        || items instanceof Words
        || items instanceof Value.Parted;
  }

  /** What tells the rows of a context apart, on the rows of one that is inside it. */
  static List<Atom> keys(Context owner, Context rows) {
    if (owner.focus().isSingle()) {
      return List.of();
    }
    Focus first = rows.focus().firstInside(owner.focus());
    if (owner.grouping() instanceof Groups groups && first != null && first.isOfMembers()) {
      return groups.memberKeys().stream().map(key -> (Atom) rows.adopt(key, first)).toList();
    }
    return GroupMembers.adopted(rows, KeyedRows.byIdentity(owner).atoms(), owner);
  }

  static KeyedRows keyed(Context owner, Context rows, Atom... more) {
    List<Atom> atoms = Stream.concat(keys(owner, rows).stream(), Stream.of(more)).toList();
    return new KeyedRows(rows, List.of(), atoms, null);
  }

  /**
   * Each row's item at a position of its own. Null if the items are on several kinds of rows.
   *
   * @param distance given the items' positions, how far that is from the item in hand, if known
   */
  public @Nullable Value at(
      Context context, Amounts position, Function<Amounts, Ordinal.@Nullable End> distance) {
    if (items instanceof Words words && context.focus().ownersOfParts() instanceof Context owners) {
      return ((Words) owners.adopt(words, owner.focus())).at(owners, context, position);
    }
    List<Item> found = kindsOfItems();
    if (found.size() != 1) {
      return found.isEmpty() ? new Value.Items(List.of(), false) : null;
    }
    Item item = found.getFirst();
    return distance.apply(item.position()) instanceof Ordinal.End end
        ? item.beside(owner, context, end)
        : item.at(owner, context, position);
  }

  public List<Item> kindsOfItems() {
    List<Item> found = new ArrayList<>();
    var _ = mark(found);
    return found;
  }

  /** What a mapper makes of each pair of a row and an item, or null likewise. */
  public @Nullable Value map(Context context, Mapping.Mapper mapper) {
    List<Item> found = new ArrayList<>();
    Value marks = mark(found);
    if (found.size() != 1) {
      return null;
    }
    Item item = found.getFirst();
    Tables.Flat flat =
        Tables.onePart(owner, new Value.Table(owner, List.of(), marks), "a second 'for'");
    Context rows = item.rows.where(flat.rows().wanted());
    KeyedRows to = new KeyedRows(rows, flat.order(), keys(owner, rows), null);
    PairedNodes pairs = new KeyLookup(keyed(owner, context), to).pairs();
    Route route = pairs.node().route();
    return pairs.each(
        mapper.map(
            pairs.enter(context),
            item.value.via(route),
            fromLast -> Atom.Numeric.of(item.place.apply(fromLast)).via(route).amounts()));
  }

  private Value mark(List<Item> found) {
    return PairedNodes.bind(
        owner,
        items,
        (rows, value, place) -> {
          found.add(new Item(rows, value, place));
          return MARK;
        });
  }
}
