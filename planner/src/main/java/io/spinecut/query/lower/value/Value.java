package io.spinecut.query.lower.value;

import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Gather;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Route;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A sequence for every row of a {@link Focus}, described rather than computed. */
public sealed interface Value
    permits Atom,
        Value.Nodes,
        Value.Each,
        Value.Items,
        Value.Row,
        Value.Table,
        Value.Members,
        Value.Arranged,
        Value.Parted,
        Words {

  /** The same on the rows of the mask, and empty elsewhere. */
  Value where(Mask rows);

  /** Whether it is the same for every row. */
  boolean isConstant();

  /** The value that the target of a functional route has, for the row where the route starts. */
  Value via(Route route);

  /** Whether it goes through the nodes of an {@linkplain Route#isEmpty() empty route}. */
  default boolean leadsNowhere() {
    return (this instanceof Each each ? each.over() : this) instanceof Nodes nodes
        && nodes.route().isEmpty();
  }

  /** The values that give this one's items, or none if it gives them itself. */
  default List<Value> sources() {
    return switch (this) {
      case Items items -> items.items();
      case Each each -> List.of(each.body());
      case Table table -> List.of(table.body());
      case Members members -> List.of(members.body());
      case Parted parted -> List.of(parted.body());
      case Arranged arranged -> List.of(arranged.items());
      case Atom _, Nodes _, Row _, Words _ -> List.of();
    };
  }

  /** The same, made of other values in place of its {@link #sources}. */
  default Value withSources(List<Value> others) {
    return switch (this) {
      case Items items -> new Items(others, items.exclusive());
      case Each each -> new Each(each.over(), others.getFirst());
      case Table table -> new Table(table.rows(), table.order(), others.getFirst());
      case Members members -> members.with(others.getFirst());
      case Parted parted -> parted.with(others.getFirst());
      case Arranged arranged -> arranged.with(others.getFirst());
      case Atom _, Nodes _, Row _, Words _ -> this;
    };
  }

  /**
   * The targets of a route, or if an attribute is named, that attribute of theirs: attributes have
   * no rows unless the query needs the expanded view.
   */
  record Nodes(Route route, @Nullable String attribute) implements Value {
    /** In place of an attribute's name: the text node of a leaf, which has no row either. */
    public static final String OWN_TEXT = "text()";

    public boolean isOwnText() {
      return OWN_TEXT.equals(attribute);
    }

    public Nodes along(Route other) {
      return new Nodes(other, attribute);
    }

    /** One of these nodes, seen from its own row. */
    public Nodes each() {
      return along(Route.SELF);
    }

    @Override
    public Nodes where(Mask rows) {
      return via(Route.SELF.keep(rows));
    }

    @Override
    public boolean isConstant() {
      return route.absolute() != null;
    }

    @Override
    public Nodes via(Route first) {
      return along(first.then(route));
    }
  }

  /** What the body is on the row of each node, one after another. */
  record Each(Nodes over, Value body) implements Value {
    @Override
    public Value where(Mask rows) {
      return new Each(over.where(rows), body);
    }

    @Override
    public boolean isConstant() {
      return over.isConstant();
    }

    @Override
    public Value via(Route route) {
      return new Each(over.via(route), body);
    }
  }

  /** One sequence after another. If they are exclusive, all but one are empty on any row. */
  record Items(List<Value> items, boolean exclusive) implements Value {
    @Override
    public Value where(Mask rows) {
      return new Items(items.stream().map(item -> item.where(rows)).toList(), exclusive);
    }

    @Override
    public boolean isConstant() {
      return items.stream().allMatch(Value::isConstant);
    }

    @Override
    public Value via(Route route) {
      return new Items(items.stream().map(item -> item.via(route)).toList(), exclusive);
    }
  }

  /**
   * An array, where it is present.
   *
   * @param paths the indexes of the members that are written as a path or a variable
   */
  record Row(List<Value> members, List<String> headings, Set<Integer> paths, Mask present)
      implements Value {
    /** An array without members. */
    public Row(Mask present) {
      this(List.of(), List.of(), Set.of(), present);
    }

    @Override
    public Value where(Mask rows) {
      return new Row(members, headings, paths, present.and(rows));
    }

    @Override
    public boolean isConstant() {
      return present.isConstant() && members.stream().allMatch(Value::isConstant);
    }

    @Override
    public Value via(Route route) {
      return new Row(
          members.stream().map(member -> member.via(route)).toList(),
          headings,
          paths,
          route.backward(Gathers.ANY, present));
    }
  }

  /**
   * A document-wide sequence in an order of its own: what the body is on each live row of a
   * context, whose rows may be groups.
   *
   * @param order the keys, the weightiest first; rows that tie keep their natural order
   */
  record Table(Context rows, List<SortKey> order, Value body) implements Value {
    @Override
    public Value where(Mask mask) {
      if (!mask.isConstant()) {
        throw Refusal.join(
            "a sorted, grouped or distinct sequence can't depend on the node in hand");
      }
      return new Table(rows.where(mask), order, body);
    }

    @Override
    public boolean isConstant() {
      return true;
    }

    @Override
    public Value via(Route route) {
      return where(route.exists());
    }
  }

  /**
   * For each group, what the body is on the rows of its members.
   *
   * @param order of the members, in which no two tie
   * @param overlapping whether several members may give an item that the sequence has only once
   * @param nodeOrder of the nodes that the body starts with, if a path or a sort has given them an
   *     order of their own, in which no two tie. Otherwise it is empty, and they follow the members
   * @param single whether the body is empty on all of a group's members but one
   */
  record Members(
      Groups grouping,
      Value body,
      Mask groups,
      List<SortKey> order,
      boolean overlapping,
      List<SortKey> nodeOrder,
      boolean single)
      implements Value {
    public Members with(Value other) {
      return new Members(grouping, other, groups, order, overlapping, nodeOrder, single);
    }

    /** The same items, from a body in which no two members give the same. */
    Members withoutOverlap(Value other) {
      return new Members(grouping, other, groups, order, false, nodeOrder, single);
    }

    Members sorted(List<SortKey> keys) {
      return new Members(grouping, body, groups, keys, overlapping, List.of(), single);
    }

    Members withNodesSorted(List<SortKey> keys) {
      return new Members(grouping, body, groups, order, overlapping, keys, single);
    }

    /** The body, with any path in it as what each of its nodes gives. */
    Value byNode() {
      return body instanceof Nodes nodes ? new Each(nodes, nodes.each()) : body;
    }

    boolean isOfSameGroups(Members other) {
      return grouping.equals(other.grouping) && groups.equals(other.groups);
    }

    public boolean followsMembers() {
      return nodeOrder.isEmpty();
    }

    /** The context of the members, given that of the groups. */
    public Context enter(Context context) {
      return context.where(groups).enter(grouping.members());
    }

    /** The same, wanting only the members of the wanted groups. */
    Context reach(Context context) {
      return context.where(groups).reach(grouping.members());
    }

    @Override
    public Value where(Mask rows) {
      return new Members(grouping, body, groups.and(rows), order, overlapping, nodeOrder, single);
    }

    @Override
    public boolean isConstant() {
      return false;
    }

    @Override
    public Value via(Route route) {
      throw Refusal.join(
          "a group's variable can't be used in a predicate on the document, or after an inner 'group by'."
              + " Name its aggregate first, as in let $n := count($p)");
    }
  }

  /** For each of some owners, what the body is on the rows of its parts. */
  record Parted(PartRows rows, Mask owners, Value body) implements Value {
    Parted with(Value other) {
      return new Parted(rows, owners, other);
    }

    /** The context of the parts, given that of their owners. */
    public Context enter(Context context) {
      return context.where(owners).enter(rows);
    }

    /** Gives each owner the total of a column on the rows of its parts. */
    public <T> T total(Gather<T> gather, T values) {
      return gather.keep(owners, gather.carried(rows, values));
    }

    @Override
    public Value where(Mask mask) {
      return new Parted(rows, owners.and(mask), body);
    }

    @Override
    public boolean isConstant() {
      return false;
    }

    @Override
    public Value via(Route route) {
      return new Each(new Nodes(route, null), this);
    }
  }

  /** A sequence in another order. Only one that is sorted has keys. */
  record Arranged(Value items, Kind kind, List<SortKey> keys) implements Value {
    public enum Kind {
      REVERSED,
      /** Each value once, ascending. */
      DISTINCT,
      /** An {@link Each}, by keys on the rows of its nodes. */
      SORTED
    }

    Arranged(Value items, Kind kind) {
      this(items, kind, List.of());
    }

    Arranged with(Value other) {
      return new Arranged(other, kind, keys);
    }

    @Override
    public Value where(Mask rows) {
      return with(items.where(rows));
    }

    @Override
    public boolean isConstant() {
      return items.isConstant();
    }

    @Override
    public Value via(Route route) {
      return with(items.via(route));
    }
  }
}
