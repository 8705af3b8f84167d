package io.spinecut.query.lower.value;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Remote;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atom.Truth;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Output;
import io.spinecut.results.rows.CellKind;
import io.spinecut.tree.JsonType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Turns values into the fields that sinks show, sort and group by. */
public final class Fields {
  private Fields() {}

  /**
   * A value to sort or group by. A JSON scalar has its own type, and any other JSON value is empty:
   * see {@link Keys}.
   */
  public static Field key(Context context, Atom value) {
    Atom atom = value.here();
    var when = atom.present().operator();
    return switch (atom) {
      case Truth truth -> Field.of(new Field.BooleanCase(when, truth.value().operator()));
      case Numeric number -> Field.of(new Field.NumberCase(when, number.amounts().operator()));
      case Textual text -> byType(context, text);
      case Remote _ -> throw new IllegalStateException("the value was brought here");
    };
  }

  private static Field byType(Context context, Textual value) {
    JsonTypes types = value.types();
    Mask scalars = Coercions.withoutContainers(value).present();
    var text = value.text().whole(context.where(scalars));
    List<Field.Case> cases = new ArrayList<>();
    if (types.mayBe(JsonType.NUMBER)) {
      cases.add(
          new Field.NumeralCase(value.present().and(types.is(JsonType.NUMBER)).operator(), text));
    }
    if (types.mayBe(JsonType.BOOLEAN)) {
      cases.add(
          new Field.BooleanCase(
              value.present().and(types.is(JsonType.BOOLEAN)).operator(),
              Strings.startsWith(text, Strings.constant("true"))));
    }
    if (types.mayBe(JsonType.STRING, JsonType.NONE)) {
      Mask strings = value.present().and(types.is(JsonType.STRING, JsonType.NONE));
      cases.add(new Field.StringCase(strings.operator(), text));
    }
    return new Field(List.copyOf(cases));
  }

  /** The JSON types of values that were made keys, given the rows whose key has each type. */
  static JsonTypes typesOfKeys(JsonTypes before, Function<Answer.Type, Mask> rows) {
    Set<JsonType> possible = EnumSet.copyOf(before.possible());
    possible.removeAll(Set.of(JsonType.ARRAY, JsonType.OBJECT, JsonType.NULL));
    if (possible.contains(JsonType.STRING)) {
      possible.remove(JsonType.NONE);
    }
    return JsonTypes.of(
            possible,
            type ->
                rows.apply(
                    switch (type) {
                      case NUMBER -> Answer.Type.NUMBER;
                      case BOOLEAN -> Answer.Type.BOOLEAN;
                      default -> Answer.Type.STRING;
                    }))
        .having(before.strings())
        .from(before.origins().gathered());
  }

  /** The way back: values that fields gave, as an atom of the same type as the model. */
  static Atom atom(Operator<Cells<Datum>> values, Atom model) {
    Mask present = Mask.of(Carrying.valid(values));
    return switch (model.here()) {
      case Numeric number -> {
        Amounts amounts = Amounts.of(Carrying.numbers("result", values, Datum::number));
        yield new Numeric(amounts, present.and(amounts.valid().not()), number.unit());
      }
      case Textual text ->
          new Textual(
              text.text().derived(Carrying.texts("result", values, Fields::spelling)),
              present,
              text.untyped(),
              typesOfKeys(
                  text.types(),
                  type -> Mask.of(Carrying.test("is " + type, values, it -> it.type() == type))));
      default ->
          new Truth(
              Mask.of(Carrying.test("true", values, it -> it.text().equals("true"))), present);
    };
  }

  private static String spelling(Datum value) {
    return value instanceof Datum.Decimal(BigDecimal number) ? Numbers.spell(number) : value.text();
  }

  static List<Output.Order> order(Context context, List<SortKey> keys) {
    return keys.stream()
        .map(key ->
            new Output.Order(key(context, key.value()), key.descending(), key.emptyGreatest()))
        .toList();
  }

  /** The item of a path or a variable. A JSON array or object shows as a node. */
  public static Field ofPath(Context context, Value value) {
    if (!(value instanceof Value.Nodes nodes
        && nodes.attribute() == null
        && !nodes.route().moves().isEmpty()
        && (context.isInDocument() || nodes.route().hasJoin())
        && Atoms.valueOf(context.enter(nodes), nodes.each()) instanceof Textual text
        && text.types().mayBe(JsonType.ARRAY, JsonType.OBJECT))) {
      return shown(context, value);
    }
    Singles.requireAtMostOne(context, value);
    Mask containers = text.types().is(JsonType.ARRAY, JsonType.OBJECT);
    List<Field.Case> cases =
        new ArrayList<>(
            Borrowed.node(context, nodes.along(nodes.route().keep(containers))).cases());
    cases.addAll(shown(context, nodes.along(nodes.route().keep(containers.not()))).cases());
    return new Field(List.copyOf(cases));
  }

  /** The row's own node, or an attribute or the text of it, as a node. */
  public static Field node(Context context, Value.Nodes self) {
    return References.of(context.where(self.route().exists()), self);
  }

  /** At most one item to show. Only the row's own node shows as a node; another shows its value. */
  public static Field shown(Context context, Value value) {
    if (value instanceof Value.Nodes nodes
        && nodes.attribute() == null
        && nodes.route().moves().isEmpty()) {
      return node(context, nodes);
    }
    if (value instanceof Value.Items(List<Value> items, boolean exclusive)
        && (exclusive || items.isEmpty())) {
      List<Field.Case> cases = new ArrayList<>();
      items.forEach(item -> cases.addAll(shown(context, item).cases()));
      return new Field(List.copyOf(cases));
    }
    return new Field(
        Singles.singleOfEachType(context, value).stream()
            .flatMap(atom -> shown(context, Keys.checked(context, atom)).cases().stream())
            .toList());
  }

  private static Field shown(Context context, Atom atom) {
    if (Durations.isDuration(atom.here())) {
      return shown(context, Atoms.string(atom));
    }
    if (atom.here() instanceof Numeric number && number.unit().isDate()) {
      CellKind kind = number.unit() == Atom.Unit.DATE ? CellKind.DATE : CellKind.DATE_TIME;
      return new Field(
          shown(context, Atoms.string(number)).cases().stream()
              .map(each ->
                  each instanceof Field.StringCase text
                      ? new Field.StringCase(text.when(), text.column(), kind)
                      : each)
              .toList());
    }
    return key(
        context,
        atom.here() instanceof Textual text
            ? new Textual(text.text().forShowing(), text.present(), text.untyped(), text.types())
            : atom.here());
  }
}
