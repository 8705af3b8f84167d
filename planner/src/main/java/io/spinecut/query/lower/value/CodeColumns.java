package io.spinecut.query.lower.value;

import static io.spinecut.tree.JsonType.BOOLEAN;
import static io.spinecut.tree.JsonType.NUMBER;
import static io.spinecut.tree.JsonType.STRING;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.operator.scalar.InDocuments;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.text.TextUse;
import io.spinecut.query.physical.Constant;
import io.spinecut.tree.Codes;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Profile;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringForms;
import io.spinecut.tree.StringKind;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Gives the cells of a CSV column that also holds text the type of strings: see {@link Codes}. They
 * are still ordered as the numbers that they spell, since the text may be a remark among amounts.
 */
public final class CodeColumns {
  private static final StringForms OF_SCALARS =
      StringForms.NONE
          .with(StringKind.formOf(Slice.of("-1")))
          .with(StringKind.formOf(Slice.of("false")));

  private static final Pattern YEAR = Pattern.compile("[12][0-9]{3}");

  private CodeColumns() {}

  /** Those that the rows in hand may be cells of. */
  static Codes on(Context context) {
    Labels labels = context.wanted().labels().and(Labels.ELEMENTS);
    return Codes.storedAsNumbers(profile(context), labels.toTest());
  }

  /** Those that their subtrees may have cells of. */
  public static Codes below(Context context) {
    return Codes.storedAsNumbers(profile(context));
  }

  private static Profile profile(Context context) {
    return context.wanted().narrow(context.compilation().profile());
  }

  /** Whether every number and Boolean with these labels is a code. */
  public static boolean cover(Labels labels, Profile profile) {
    return allNames(labels, Codes.storedAsNumbers(profile, labels.toTest())::allHave);
  }

  private static boolean allNames(Labels labels, Predicate<String> test) {
    return !labels.isEmpty()
        && labels.alternatives().stream()
            .allMatch(it -> it.exactName() instanceof String name && test.test(name));
  }

  /** The types of the rows with some labels, given those that they are stored with. */
  static JsonTypes read(JsonTypes stored, Labels labels, Profile profile) {
    Labels text = labels.and(Labels.of(NodeKind.TEXT));
    LabelTest holders = (text.isEmpty() ? labels : Labels.ELEMENTS).toTest();
    Codes all = profile.codes(holders);
    if (all.isEmpty()) {
      return stored;
    }
    Codes numbers = Codes.storedAsNumbers(profile, holders);
    StringForms forms = numbers.isEmpty() ? stored.forms() : stored.forms().or(OF_SCALARS);
    Mask rows = cover(labels, profile) ? Mask.ALL : cells(numbers);
    if (!text.isEmpty() && !rows.isNone()) {
      rows = rows.or(Mask.of(text).and(rows.scan(Axis.PARENT)));
    }
    return stored
        .turning(rows, STRING, NUMBER, BOOLEAN)
        .having(
            new StringFacts(
                forms,
                allNames(labels, all::anyHas),
                !numbers.isEmpty(),
                areNumberings(labels, profile),
                all.groups().stream()
                    .flatMap(it -> it.names().stream())
                    .anyMatch(profile::isNumbering)));
  }

  /** Plain numbers of another name go along, since they may be versions that have no 3.10. */
  private static boolean areNumberings(Labels labels, Profile profile) {
    Predicate<String> isNumbering = profile::isNumbering;
    Predicate<String> hasNoStrings =
        name -> !profile.mayHaveType(LabelTest.named(NodeKind.ELEMENT, name), STRING);
    return allNames(labels, _ -> true)
        && !allNames(labels, isNumbering.negate())
        && allNames(labels, isNumbering.or(hasNoStrings));
  }

  private static Mask cells(Codes codes) {
    Mask cells = Mask.NONE;
    for (Codes.Group group : codes.groups()) {
      if (!group.names().isEmpty()) {
        Mask named = Mask.of(Nodes.labelled(new LabelTest(Set.of(NodeKind.ELEMENT), null, group)));
        Mask within =
            codes.groups().size() == 1 ? Mask.ALL : Mask.of(new InDocuments(group.documents()));
        cells = cells.or(named.and(within).sealed());
      }
    }
    return cells;
  }

  /** Whether all of some nodes' values are codes. */
  static boolean areAll(Value nodes) {
    return StringFacts.among(nodes).areCodes();
  }

  /** For an equality with codes: numbers become strings, in their shortest form. */
  static Value asStrings(Context context, Value nodes) {
    if (!ItemTypes.anyUntyped(nodes, value -> value.types().mayBe(NUMBER, BOOLEAN))) {
      return nodes;
    }
    return Sequences.convertUntyped(
        context,
        nodes,
        (there, value) ->
            with(
                Keys.respelled(there, value),
                value.types().turning(Mask.ALL, STRING, NUMBER, BOOLEAN)));
  }

  /** Beside the number 7, the code 07 may be that month or another account. */
  static void refuseOtherSpellings(Context context, Textual code) {
    Atoms.refuseValue(
        context,
        code.text(),
        having(context, code, "is a longer numeral", CodeColumns::isLongerNumeral),
        StringChecks.CODE,
        "this code may or may not mean the number that it spells: on both sides write string(x) to"
            + " compare as written, or number(x) to compare as numbers");
    if (code.types().forms().mayHave(StringKind.AMOUNT)) {
      Atoms.refuseValue(
          context,
          code.text(),
          having(
              context,
              code,
              "is a written amount",
              text -> StringKind.of(StringKind.formOf(text)) == StringKind.AMOUNT),
          "NOT_A_NUMBER",
          "an amount with a unit, grouped digits or a decimal comma never equals a number: write"
              + " number(replace(x, '[^0-9.-]', '')), or for a decimal comma"
              + " number(translate(replace(x, '[^0-9,-]', ''), ',', '.')); or string(x) on both sides to compare as written");
    }
  }

  private static boolean isLongerNumeral(Slice text) {
    return Numeral.parse(text) instanceof BigDecimal number
        && !Numbers.spell(number).equals(text.toString());
  }

  /** Codes sort as numbers, so a quoted number can bound them only where text order agrees. */
  static void refuseOrderAgainst(Context context, Value nodes, Value strings) {
    if (!(StringFacts.among(nodes).mayBeAmounts()
        && strings instanceof Textual bound
        && bound.text().constant() instanceof Constant<String> literal
        && literal
            .map("is a numeral", it -> isNumeral(StringKind.formOf(Slice.of(it))))
            .decide())) {
      return;
    }
    int form = literal.map("form", it -> StringKind.formOf(Slice.of(it))).decide();
    var _ =
        Sequences.convertUntyped(
            context.where(bound.present()),
            nodes,
            (there, code) -> {
              Atoms.refuseValue(
                  there,
                  code.text(),
                  having(
                      there,
                      code,
                      "is a numeral unlike " + form,
                      text -> isUnlike(StringKind.formOf(text), form)),
                  StringChecks.CODE,
                  "this code would be ordered against a quoted number as text, where '9' comes after '10': write"
                      + " number(x), and the number without quotes; or string(x) to take it as text");
              return code;
            });
  }

  private static boolean isNumeral(int form) {
    return StringKind.of(form) == StringKind.NUMERAL;
  }

  private static boolean isUnlike(int form, int other) {
    return isNumeral(form) && (form != other || StringKind.isIrregular(form));
  }

  /** The rows with a string that passes a test. */
  static Mask having(Context context, Textual value, String name, Predicate<Slice> test) {
    Mask strings = Coercions.ofType(value, STRING).present();
    var start = value.text().use(context.where(strings), TextUse.head(StringKind.MOST_BYTES));
    return strings.and(Mask.of(Strings.test(name, start, test)));
  }

  /**
   * For keys that may be codes in one table and numbers or Booleans in another. As in an equality,
   * a code in its shortest form is that value.
   */
  static Value asKeys(Context context, Value atoms) {
    return StringFacts.among(atoms).mayBeAmounts()
            && ItemTypes.anyUntyped(atoms, value -> value.types().mayBe(NUMBER, BOOLEAN))
        ? Sequences.convertUntyped(context, atoms, CodeColumns::withShortestTyped)
        : atoms;
  }

  private static Textual withShortestTyped(Context context, Textual value) {
    if (!value.types().strings().mayBeAmounts()) {
      return value;
    }
    Mask numbers =
        having(
            context,
            value,
            "is a shortest numeral",
            text -> Numeral.parse(text) != null && !isLongerNumeral(text));
    Mask truths =
        having(
            context,
            value,
            "is true or false",
            text -> Set.of("true", "false").contains(text.toString()));
    return with(
        value, value.types().turning(numbers, NUMBER, STRING).turning(truths, BOOLEAN, STRING));
  }

  /** For a sort or an ordering, with codes as the numbers or the numbering that they spell. */
  static Value asOrdered(Context context, Value atoms) {
    Numberings.refuseAmongOthers(context, atoms);
    return asSorted(context, atoms);
  }

  private static Value asSorted(Context context, Value atoms) {
    if (Numberings.areAll(atoms)) {
      return Numberings.keys(context, atoms);
    }
    return StringFacts.among(atoms).mayBeAmounts()
        ? Sequences.convertUntyped(context, atoms, CodeColumns::withNumbers)
        : atoms;
  }

  /** The order of groups, which is empty unless a key has codes that sort unlike their text. */
  public static List<SortKey> orderOf(Context groups, List<Atom> keys) {
    return keys.stream()
            .noneMatch(it -> StringFacts.among(it).mayBeAmounts() || Numberings.areAll(it))
        ? List.of()
        : keys.stream().map(key -> SortKey.ascending((Atom) asSorted(groups, key))).toList();
  }

  private static Textual withNumbers(Context context, Textual value) {
    if (!value.types().strings().mayBeAmounts()) {
      return value;
    }
    Mask numerals = Coercions.number(context, Coercions.ofType(value, STRING)).valid();
    if (TimeEquality.mayHaveDates(value)) {
      // Years alone belong among the dates, where text order has them.
      Mask years =
          having(context, value, "is a year", text -> YEAR.matcher(text.toString()).matches());
      numerals =
          numerals.and(context.wanted().and(value.present()).and(numerals).and(years.not()).any());
    }
    return with(value, value.types().turning(numerals, NUMBER, STRING));
  }

  private static Textual with(Textual value, JsonTypes types) {
    return new Textual(value.text(), value.present(), value.untyped(), types);
  }
}
