package io.spinecut.query.lower.value;

import static io.spinecut.tree.JsonType.ARRAY;
import static io.spinecut.tree.JsonType.BOOLEAN;
import static io.spinecut.tree.JsonType.NONE;
import static io.spinecut.tree.JsonType.NULL;
import static io.spinecut.tree.JsonType.NUMBER;
import static io.spinecut.tree.JsonType.OBJECT;
import static io.spinecut.tree.JsonType.STRING;

import io.spinecut.query.kernel.Relation;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atom.Truth;
import io.spinecut.query.physical.Constant;
import io.spinecut.tree.JsonType;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Reduces a comparison with nodes' values, whose types only the document knows, to comparisons of
 * one type each. Whether a value is at fault depends only on which types the other side has, so it
 * is checked on its own row, whatever form the comparison then takes. The census usually leaves one
 * comparison and no check.
 */
final class ValueComparison {
  private final Context context;
  private final Relation relation;

  /** Compares two sequences of one type, from which missing values have been left out. */
  private final BiFunction<Value, Value, Mask> typed;

  private ValueComparison(
      Context context, Relation relation, BiFunction<Value, Value, Mask> typed) {
    this.context = context;
    this.relation = relation;
    this.typed = typed;
  }

  /** The rows where some pair of two atomized sequences compares so. */
  static Mask of(
      Context context,
      Relation relation,
      Value left,
      Value right,
      BiFunction<Value, Value, Mask> typed) {
    if (!ItemTypes.hasUntyped(left)
        && !ItemTypes.hasUntyped(right)
        && !isNumberOrString(left)
        && !isNumberOrString(right)) {
      return typed.apply(left, right);
    }
    var forward = new ValueComparison(context, relation, typed);
    var backward = new ValueComparison(context, relation.swapped(), (a, b) -> typed.apply(b, a));
    Mask holds = Mask.NONE;
    for (Value first : ItemTypes.byType(left)) {
      for (Value second : ItemTypes.byType(right)) {
        if ((isNumberOrString(left) || isNumberOrString(right))
            && areNumberAndString(first, second)) {
          context.check(
              Sequences.exists(context, first).and(Sequences.exists(context, second)),
              "TYPE_ERROR",
              "can't compare a number with a string: use number() or string() on one");
          continue;
        }
        boolean firstIsNodes = ItemTypes.hasUntyped(first);
        boolean secondIsNodes = ItemTypes.hasUntyped(second);
        holds =
            holds.or(
                firstIsNodes && secondIsNodes
                    ? forward.withNodes(first, second, backward)
                    : firstIsNodes
                        ? forward.withTyped(first, second)
                        : secondIsNodes
                            ? backward.withTyped(second, first)
                            : typed.apply(first, second));
      }
    }
    return holds;
  }

  /** Whether only the document tells which of the two it has, as for some uses of {@code max}. */
  private static boolean isNumberOrString(Value atoms) {
    return has(atoms, Atoms::isNumber) && has(atoms, Atoms::isString);
  }

  private static boolean areNumberAndString(Value one, Value other) {
    return (has(one, Atoms::isNumber) && has(other, Atoms::isString))
        || (has(one, Atoms::isString) && has(other, Atoms::isNumber));
  }

  private static boolean has(Value atoms, Predicate<Atom> type) {
    return ItemTypes.only(atoms, type) != null;
  }

  private Mask withTyped(Value nodes, Value others) {
    Supplier<Mask> any = () -> Sequences.exists(context, others);
    refuseContainers(nodes, any);
    if (isOrder()) {
      VersionNumbers.refuseOrder(context, nodes, others);
    }
    Mask holds =
        switch (ItemTypes.sample(others)) {
          case Numeric number when Atoms.isNumber(number) -> {
            refuseNonNumbers(nodes, any, Coercions.NUMBER_ADVICE, NONE, STRING, NUMBER, BOOLEAN);
            if (!isOrder()) {
              VersionNumbers.refuseEqual(context, nodes, others);
            }
            yield typed.apply(numbers(nodes, NONE, STRING, NUMBER, BOOLEAN, NULL), others);
          }
          case Numeric date ->
              typed.apply(
                  convert(
                      any.get(),
                      nodes,
                      (there, value) ->
                          date.unit().isDuration()
                              ? Durations.cast(
                                  there, Coercions.withoutContainers(value), date.unit())
                              : Dates.beside(
                                  there, Coercions.withoutContainers(value), date.unit())),
                  others);
          case Truth _ -> withTruths(nodes, others, any);
          default -> {
            if (isOrder()) {
              refuseOrder(
                  nodes,
                  any,
                  "a JSON number can't be ordered against a string: drop the quotes, or use string()",
                  NUMBER);
              yield ordered(nodes, others);
            }
            StringChecks.ofMissingWords(context, nodes, others);
            yield equated(nodes, others);
          }
        };
    return holds.or(unequal(nodes, any, OBJECT));
  }

  private Mask equated(Value nodes, Value strings) {
    if (!TimeEquality.mayHaveDates(nodes)) {
      return withStrings(nodes, strings);
    }
    Mask holds = Mask.NONE;
    if (ItemTypes.onlyLeaves(strings, Words.class::isInstance) instanceof Value words) {
      holds = withWords(nodes, words);
    }
    if (!(ItemTypes.onlyLeaves(strings, Atom.class::isInstance) instanceof Value atoms)) {
      return holds;
    }
    if (Origins.of(atoms).allMatch(it -> it.ofString().isNone())) {
      return holds.or(withInstants(nodes, atoms));
    }
    if (Origins.of(atoms).allMatch(it -> it.ofString().isAll())) {
      return holds.or(withStrings(nodes, atoms));
    }
    return holds
        .or(withStrings(nodes, Origins.only(context, atoms, true)))
        .or(withInstants(nodes, Origins.only(context, atoms, false)));
  }

  private Mask withWords(Value nodes, Value words) {
    var times = new TimeEquality(context, nodes, words);
    times.check();
    if (!times.goesByClocks()) {
      return withStrings(nodes, words);
    }
    Value others =
        convert(
            Mask.ALL,
            nodes,
            (there, value) ->
                Atoms.string(
                    Coercions.ofType(value, NONE, STRING, NUMBER, BOOLEAN, NULL)
                        .where(TimeEquality.timestamps(there, value).present().not())));
    Value instants =
        convert(
            Mask.ALL,
            nodes,
            (there, value) -> Atoms.string(InstantKeys.of(TimeEquality.timestamps(there, value))));
    return typed.apply(others, words).or(typed.apply(instants, times.clocksOfOthers()));
  }

  private Mask withInstants(Value nodes, Value strings) {
    var times = new TimeEquality(context, nodes, strings);
    times.check();
    if (!times.goesByClocks()) {
      return withStrings(nodes, strings);
    }
    Mask xml = mayBe(nodes, NONE) ? typed.apply(spellings(nodes, NONE), strings) : Mask.NONE;
    return xml.or(
        typed.apply(instants(nodes, STRING, NUMBER, BOOLEAN, NULL), times.clocksOfOthers()));
  }

  private Mask ordered(Value nodes, Value strings) {
    Mask holds = Mask.NONE;
    for (Value part :
        mayBe(nodes, STRING, BOOLEAN, NULL)
            ? ChosenLiterals.apart(context, strings)
            : List.of(strings)) {
      StringChecks.ofOrderAgainst(context, nodes, part);
      holds = holds.or(withStrings(nodes, part));
    }
    return holds;
  }

  private Mask withStrings(Value nodes, Value strings) {
    if (!(isOrder()
        && mayBe(nodes, STRING)
        && StringChecks.timestamp(strings) instanceof Constant<String> literal)) {
      return typed.apply(besideStrings(nodes, strings), strings);
    }
    Value verdicts =
        convert(
            Mask.ALL,
            nodes,
            (there, value) -> {
              Textual json = Coercions.ofType(value, STRING);
              Mask present = (relation.holds(-1) ? Coercions.filled(there, json) : json).present();
              Mask xml = Coercions.ofType(value, NONE).present();
              Mask holds =
                  present.and(ClockOrder.of(there.where(present), value.text(), relation, literal));
              return Truth.of(
                  xml.isNone()
                      ? holds
                      : holds.or(
                          xml.and(
                              Comparisons.texts(there, relation, value.text(), Text.of(literal)))));
            });
    return Comparisons.any(
            context,
            verdicts,
            (_, atom) -> atom.here() instanceof Truth truth ? truth.value() : Mask.NONE)
        .and(Sequences.exists(context, strings));
  }

  /** JSON's null and blank values are missing beside a date, and not before every one. */
  private Value besideStrings(Value nodes, Value strings) {
    if (!(isOrder() && relation.holds(-1) && mayBe(nodes, STRING, NULL))
        || !(StringChecks.isDate(strings) || StringChecks.isYear(strings))) {
      return spellings(nodes, NONE, STRING, NUMBER, BOOLEAN, NULL);
    }
    return convert(
        Mask.ALL,
        nodes,
        (there, value) -> {
          Mask json = Coercions.filled(there, Coercions.ofType(value, STRING, BOOLEAN)).present();
          return Atoms.string(value.where(json.or(value.types().is(NONE))));
        });
  }

  private Mask withTruths(Value nodes, Value others, Supplier<Mask> any) {
    if (isOrder()) {
      refuseOrder(nodes, any, "only a Boolean can be ordered against a Boolean", NUMBER, STRING);
    } else {
      check(nodes, any, Coercions::refuseCapitalTruths, STRING);
      if (mayBe(nodes, STRING)) {
        StringChecks.ofTruthTest(context.where(any.get()), nodes);
      }
    }
    Value truths =
        convert(
            mayBe(nodes, NONE) ? any.get() : Mask.ALL,
            nodes,
            (there, value) -> Coercions.truth(there, Coercions.ofType(value, NONE, BOOLEAN)));
    return typed.apply(truths, others).or(unequal(nodes, any, NUMBER, STRING));
  }

  private Mask withNodes(Value left, Value right, ValueComparison backward) {
    Mask holds = oneWay(left, right).or(backward.oneWay(right, left));
    if (isOrder()) {
      StringChecks.ofOrder(context, left, right);
    }
    if (mayBe(left, NUMBER) && mayBe(right, NUMBER, STRING, NONE)) {
      holds = holds.or(typed.apply(numbers(left, NUMBER), numbers(right, NUMBER, STRING, NONE)));
    }
    if (mayBe(left, STRING, NONE) && mayBe(right, NUMBER)) {
      holds = holds.or(typed.apply(numbers(left, STRING, NONE), numbers(right, NUMBER)));
    }
    if (mayBe(left, NONE, STRING) && mayBe(right, NONE, STRING)) {
      holds = holds.or(ofTexts(left, right, backward));
    }
    return holds.or(ofSpellings(left, BOOLEAN, right, BOOLEAN));
  }

  private Mask ofTexts(Value left, Value right, ValueComparison backward) {
    // In one document, only matches have no JSON type beside values that have one.
    boolean mayMix =
        context.compilation().profile().documents().entries().size() > 1
            || !hasXml(left)
            || !hasXml(right);
    if (!mayMix || !(hasDatesBesideXml(left, right) || hasDatesBesideXml(right, left))) {
      return ofStrings(left, right, NONE, STRING);
    }
    return (mayBe(left, STRING) && mayBe(right, STRING)
            ? ofStrings(left, right, STRING)
            : Mask.NONE)
        .or(besideXml(left, right))
        .or(backward.besideXml(right, left))
        .or(ofSpellings(left, NONE, right, NONE));
  }

  private static boolean hasXml(Value nodes) {
    return ItemTypes.anyUntyped(nodes, it -> !it.present().isNone() && it.types().mayBe(NONE));
  }

  private static boolean hasDatesBesideXml(Value nodes, Value others) {
    return TimeEquality.mayHaveDates(nodes) && hasXml(others);
  }

  private Mask ofStrings(Value left, Value right, JsonType... types) {
    if (isOrder()) {
      if (StringChecks.forms(left).or(StringChecks.forms(right)).mayMixLayouts()) {
        return typed.apply(clocks(left, types), clocks(right, types));
      }
    } else {
      var times = new TimeEquality(context, left, right);
      times.check();
      if (times.goesByClocks()) {
        return typed.apply(instants(left, types), instants(right, types));
      }
    }
    return typed.apply(spellings(left, types), spellings(right, types));
  }

  /** Compares the JSON strings of one side with the XML of the other, which may spell times too. */
  private Mask besideXml(Value nodes, Value others) {
    if (!hasDatesBesideXml(nodes, others)) {
      return ofSpellings(nodes, STRING, others, NONE);
    }
    Value json = convert(Mask.ALL, nodes, (_, value) -> Coercions.ofType(value, STRING));
    if (!isOrder()) {
      return withInstants(json, spellings(others, NONE));
    }
    Value xml =
        convert(Mask.ALL, others, (_, value) -> TimeEquality.asJson(Coercions.ofType(value, NONE)));
    StringChecks.ofOrder(
        context,
        convert(Mask.ALL, json, TimeEquality::timestamps),
        convert(Mask.ALL, xml, TimeEquality::timestamps));
    return typed.apply(clocks(json, STRING), clocks(xml, STRING));
  }

  private Mask ofSpellings(Value left, JsonType own, Value right, JsonType others) {
    return mayBe(left, own) && mayBe(right, others)
        ? typed.apply(spellings(left, own), spellings(right, others))
        : Mask.NONE;
  }

  /** Checks one side against the other, and gives the rows where its types alone decide. */
  private Mask oneWay(Value nodes, Value others) {
    Supplier<Mask> any = () -> Sequences.exists(context, others);
    Supplier<Mask> nonBooleans = () -> has(others, NUMBER, STRING, NONE);
    refuseContainers(nodes, any);
    if (!isOrder()) {
      check(nodes, () -> has(others, OBJECT), Coercions::refuseObjects, OBJECT);
      check(nodes, () -> has(others, BOOLEAN), Coercions::refuseSpelledTruths, STRING);
    } else {
      VersionNumbers.refuseOrder(context, nodes, others);
      refuseOrder(nodes, nonBooleans, "a Boolean can only be ordered against a Boolean", BOOLEAN);
    }
    String advice = isOrder() ? Coercions.NUMBER_ADVICE : Coercions.EQUALITY_ADVICE;
    refuseNonNumbers(nodes, () -> has(others, NUMBER), advice, NONE, STRING, NUMBER);
    return unequal(nodes, any, OBJECT).or(unequal(nodes, nonBooleans, BOOLEAN));
  }

  private boolean isOrder() {
    return relation != Relation.EQUAL && relation != Relation.NOT_EQUAL;
  }

  /** Where the other side has something that values of these types never equal. */
  private Mask unequal(Value nodes, Supplier<Mask> beside, JsonType... types) {
    return relation == Relation.NOT_EQUAL && mayBe(nodes, types)
        ? has(nodes, types).and(beside.get())
        : Mask.NONE;
  }

  private void refuseContainers(Value nodes, Supplier<Mask> beside) {
    check(nodes, beside, Coercions::refuseArrays, ARRAY);
    if (isOrder()) {
      check(nodes, beside, Coercions::refuseObjects, OBJECT);
    }
  }

  private void refuseNonNumbers(
      Value nodes, Supplier<Mask> beside, String advice, JsonType... types) {
    if (ItemTypes.anyUntyped(nodes, value -> value.text().mayBeNonNumeric())) {
      check(
          nodes, beside, (there, value) -> Coercions.refuseNonNumbers(there, value, advice), types);
    }
  }

  private void refuseOrder(Value nodes, Supplier<Mask> beside, String message, JsonType... types) {
    check(
        nodes,
        beside,
        (there, value) ->
            Atoms.refuseValue(
                there,
                value.text(),
                Coercions.filled(there, value).present(),
                "TYPE_ERROR",
                message),
        types);
  }

  /** Checks the values of some types, for the rows in hand that have something beside them. */
  private void check(
      Value nodes, Supplier<Mask> beside, BiConsumer<Context, Textual> check, JsonType... types) {
    Mask asking = mayBe(nodes, types) ? beside.get() : Mask.NONE;
    if (!asking.isNone()) {
      var _ =
          convert(
              asking,
              nodes,
              (there, value) -> {
                check.accept(there, Coercions.ofType(value, types));
                return value;
              });
    }
  }

  private static boolean mayBe(Value nodes, JsonType... types) {
    return ItemTypes.anyUntyped(nodes, value -> value.types().mayBe(types));
  }

  /** The rows that have a value of one of some types, and not a blank one. */
  private Mask has(Value nodes, JsonType... types) {
    return mayBe(nodes, types)
        ? Sequences.exists(
            context,
            convert(
                Mask.ALL,
                nodes,
                (there, value) -> Coercions.filled(there, Coercions.ofType(value, types))))
        : Mask.NONE;
  }

  private Value numbers(Value nodes, JsonType... types) {
    return convert(
        Mask.ALL,
        nodes,
        (there, value) -> Numeric.of(Coercions.number(there, Coercions.ofType(value, types))));
  }

  private Value spellings(Value nodes, JsonType... types) {
    return convert(Mask.ALL, nodes, (_, value) -> Atoms.string(Coercions.ofType(value, types)));
  }

  private Value clocks(Value nodes, JsonType... types) {
    return convert(
        Mask.ALL,
        nodes,
        (_, value) -> Atoms.string(ClockOrder.shortened(Coercions.ofType(value, types))));
  }

  private Value instants(Value nodes, JsonType... types) {
    return convert(
        Mask.ALL,
        nodes,
        (_, value) -> Atoms.string(InstantKeys.of(Coercions.ofType(value, types))));
  }

  private Value convert(Mask asking, Value nodes, BiFunction<Context, Textual, Atom> conversion) {
    return Sequences.convertUntyped(context.where(asking), nodes, conversion);
  }
}
