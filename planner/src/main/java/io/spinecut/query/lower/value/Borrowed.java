package io.spinecut.query.lower.value;

import io.spinecut.query.column.Cells;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Value.Each;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.lower.value.Value.Parted;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.item.Ordering;
import io.spinecut.query.operator.order.ItemSet;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.operator.sink.JoinTable;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Operator;
import io.spinecut.tree.JsonType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Lists, on the row in hand, nodes that other rows may lead to as well, such as its parent or the
 * parent's children. Their references or values are carried to each row that lists them.
 */
final class Borrowed {
  private Borrowed() {}

  /** The reference to at most one node. */
  static Field node(Context context, Nodes node) {
    Context inner = context.enter(node);
    Field shown = Fields.node(inner, node.each());
    Route route = node.route();
    return Field.of(
        new Field.ReferenceCase(
            route.exists().operator(),
            nodes(references(inner.wanted(), shown, route, ItemSets.ONE).firstValues()),
            few -> {
              // Otherwise each tile above another would read a node to hand down.
              Mask targets = route.forward(Mask.of(few)).and(inner.candidates(false));
              Field narrowed = shown.onlyOn(targets.operator());
              var column = nodes(references(targets, narrowed, route, ItemSets.ONE).firstValues());
              JoinTable.takeBack(column);
              return column;
            }));
  }

  /** Whether the rows in hand can list these items: a field's nodes, or a value of each. */
  static boolean canList(Context context, Each each) {
    return context.isInDocument()
        && each.over().route().isField()
        && (Singles.isOwnNode(each.body())
            || (ItemTypes.isAtoms(each.body()) && Singles.isAtMostOne(each.body())));
  }

  /** The nodes of a field, on rows of their own. */
  static PartRows nodes(Context context, Nodes nodes) {
    Context inner = context.enter(nodes);
    Field shown = Fields.node(inner, nodes.each());
    return parts(context, references(inner.wanted(), shown, nodes.route(), ItemSets.DISTINCT));
  }

  /**
   * Whether each of several choices is a string or number of each node of a field that rows share.
   */
  static boolean canListAny(Context context, List<Value> choices) {
    return choices.stream()
        .allMatch(it ->
            it instanceof Each each
                && ItemTypes.isAtoms(each)
                && canList(context, each)
                && !each.over().route().hasJoin()
                && !Singles.isAtMostOne(each)
                && !context.focus().leadsBack(each.over().route())
                && valueOf(context, withJsonNumbers(context, each)) instanceof Atom.Textual);
  }

  /** The same values, with each number as a JSON number, which can share a column with strings. */
  private static Each withJsonNumbers(Context context, Value each) {
    return (Each)
        Mapping.map(
            context,
            each,
            (_, item, _) ->
                ((Atom) item).here() instanceof Atom.Numeric number && Atoms.isNumber(number)
                    ? new Atom.Textual(
                        Atoms.text(number),
                        number.present(),
                        true,
                        JsonTypes.of(Set.of(JsonType.NUMBER), _ -> Mask.ALL))
                    : item);
  }

  /** As {@link #values}, where some are numbers and others not. */
  static Parted valuesOfAnyType(Context context, List<Value> fields) {
    Parted all = values(context, fields.stream().map(it -> withJsonNumbers(context, it)).toList());
    if (ItemTypes.only(
            new Value.Items(fields, true),
            it -> it instanceof Atom.Numeric number && !number.nan().isNone())
        == null) {
      return all;
    }
    // It has travelled as the spelling of a JSON number, but is none.
    Atom.Textual value = (Atom.Textual) all.body();
    Mask nan =
        Coercions.ofType(value, JsonType.NUMBER)
            .present()
            .and(
                Comparisons.texts(
                    all.enter(context), Relation.EQUAL, value.text(), Text.of("NaN")));
    return all.with(
        new Value.Items(
            List.of(value.where(nan.not()), new Atom.Numeric(Amounts.NONE, nan, Atom.Unit.NUMBER)),
            true));
  }

  private static Atom valueOf(Context context, Each each) {
    return Singles.anyOne(context.enter(each.over()), each.body()).here();
  }

  /**
   * A value of each node of a field, on rows of their own. No row has nodes in two of the fields.
   */
  static Parted values(Context context, List<Each> fields) {
    List<Atom> values = fields.stream().map(each -> valueOf(context, each)).toList();
    Tagging tagging =
        values.size() == 1
            ? new Tagging(values.getFirst())
            : Tagging.ofAll(context, new Value.Items(List.copyOf(values), true));
    ItemSet.Union union = new ItemSet.Union(Ordering.ASCENDING, 2, 0);
    List<Operator<Cells<ItemSet>>> sets = new ArrayList<>();
    for (int at = 0; at < fields.size(); at++) {
      Nodes nodes = fields.get(at).over();
      Context inner = context.enter(nodes);
      Atom value = values.get(at);
      List<Atom> item = List.of(SortKey.DOCUMENT_ORDER.value(), tagging.tagged(inner, value));
      sets.add(
          ItemSets.singletons(inner.where(value.present()), union, item)
              .along(nodes.route())
              .cells());
    }
    var all =
        sets.stream().reduce((left, right) -> Carrying.join(union, left, right)).orElseThrow();
    PartRows rows = parts(context, new ItemSets(union, all));
    return new Parted(rows, Mask.ALL, tagging.untagged(rows.value(tagging.taggedModel())));
  }

  /**
   * Whether each of several choices is the nodes of a field that rows share, or one item for each
   * of those.
   */
  static boolean canListMixed(Context context, List<Value> choices) {
    return context.isInDocument()
        && choices.stream()
            .map(Borrowed::byNode)
            .allMatch(it ->
                it instanceof Each(Nodes over, Value body)
                    && over.route().isField()
                    && !over.route().hasJoin()
                    && !over.route().isFunctional()
                    && !context.focus().leadsBack(over.route())
                    && Singles.isAtMostOne(body)
                    && isPlainItem(body));
  }

  private static boolean isPlainItem(Value item) {
    return item instanceof Value.Items choices
        ? choices.items().stream().allMatch(Borrowed::isPlainItem)
        : item instanceof Nodes
            || (item instanceof Atom atom
                && !Dates.isDate(atom.here())
                && !Durations.isDuration(atom.here()));
  }

  private static Value byNode(Value items) {
    return items instanceof Nodes nodes ? new Each(nodes, nodes.each()) : items;
  }

  /**
   * The items of such choices as they show, on rows of their own. No row has items in two of them.
   */
  static PartRows mixed(Context context, List<Value> choices) {
    ItemSet.Union union = new ItemSet.Union(Ordering.ASCENDING, 2, 0);
    var all =
        choices.stream()
            .map(it -> (Each) byNode(it))
            .map(each -> {
              Context inner = context.enter(each.over());
              List<Field> item =
                  List.of(
                      Fields.key(inner, SortKey.DOCUMENT_ORDER.value()), shown(inner, each.body()));
              Mask rows = inner.wanted().and(Sequences.exists(inner, each.body()));
              return new ItemSets(union, union.singletons(rows.operator(), item))
                  .along(each.over().route())
                  .cells();
            })
            .reduce((left, right) -> Carrying.join(union, left, right))
            .orElseThrow();
    return parts(context, new ItemSets(union, all));
  }

  private static Field shown(Context context, Value item) {
    return switch (item) {
      case Value.Items choices ->
          new Field(
              choices.items().stream().flatMap(it -> shown(context, it).cases().stream()).toList());
      case Nodes node -> Singles.isOwnNode(node) ? Fields.node(context, node) : node(context, node);
      default -> Fields.shown(context, item);
    };
  }

  /** Shows each of those. */
  static Field shown(Context context, PartRows mixed) {
    var values = mixed.values();
    Mask isNode = Mask.of(Carrying.test("is a node", values, Datum.Reference.class::isInstance));
    List<Field.Case> cases =
        new ArrayList<>(reference(isNode, Carrying.where(isNode.operator(), values)).cases());
    List<Answer.Type> types = List.of(Answer.Type.NUMBER, Answer.Type.BOOLEAN, Answer.Type.STRING);
    List<Atom> models =
        List.of(
            Atom.Numeric.of(Amounts.ZERO), Atom.Truth.of(Mask.ALL), Atom.Textual.of(Text.of("")));
    for (int at = 0; at < types.size(); at++) {
      Answer.Type type = types.get(at);
      var own =
          Carrying.test(
              "is a plain " + type,
              values,
              it -> !(it instanceof Datum.Reference) && it.type() == type);
      cases.addAll(
          Fields.key(context, Fields.atom(Carrying.where(own, values), models.get(at))).cases());
    }
    return new Field(List.copyOf(cases));
  }

  private static PartRows parts(Context context, ItemSets sets) {
    return sets.checked(
            context, "a list of nodes that rows share", "take fewer, with [position() <= 10]")
        .parts(context);
  }

  private static ItemSets references(Mask targets, Field shown, Route route, ItemSet.Union union) {
    return new ItemSets(union, union.singletons(targets.operator(), List.of(shown))).along(route);
  }

  static Field reference(Mask present, Operator<Cells<Datum>> values) {
    var nodes = nodes(values);
    return Field.of(new Field.ReferenceCase(present.operator(), nodes, _ -> nodes));
  }

  private static Operator<Cells<Answer.Node>> nodes(Operator<Cells<Datum>> values) {
    return Carrying.map("reference", values, it -> (Answer.Node) it.cell());
  }
}
