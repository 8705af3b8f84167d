package io.spinecut.query.lower.value;

import static io.spinecut.tree.JsonType.BOOLEAN;
import static io.spinecut.tree.JsonType.NULL;
import static io.spinecut.tree.JsonType.NUMBER;
import static io.spinecut.tree.JsonType.STRING;

import io.spinecut.query.column.Texts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.operator.sink.Sightings;
import io.spinecut.query.operator.sink.StringSurvey;
import io.spinecut.query.operator.sink.StringSurvey.Aim;
import io.spinecut.query.operator.text.TextUse;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringForms;
import io.spinecut.tree.StringKind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fails a query that would order or tell apart JSON strings as text where they plainly mean
 * something else. That shows only in all the values that reach one use, so a {@link StringSurvey}
 * sums them up, and {@link StringVerdicts} judges them at the end. Where the census shows that no
 * choice of a name's values could mislead, nothing is added to the plan.
 */
public final class StringChecks {
  public static final String CODE = "MISLEADING_STRING";

  private static final Constant<Integer> NO_FORM = Constant.of(StringKind.BLANK.form());

  private StringChecks() {}

  /** For the atoms that are one key of a sort. */
  public static void ofSortKey(Context context, Value atoms) {
    VersionNumbers.refuseSort(context, atoms);
    ofXmlBesideJson(context, atoms, false);
    StringForms forms = forms(atoms);
    boolean partlyQuoted = forms.mayHave(StringKind.NUMERAL) && mayBe(atoms, NUMBER);
    if (mayBe(atoms, NUMBER) && forms.mayHave(StringKind.AMOUNT)) {
      List<StringSurvey> strings = survey(context, atoms, Aim.AMOUNTS, NO_FORM, STRING);
      List<StringSurvey> numbers = survey(context, atoms, Aim.NUMBERS, NO_FORM, NUMBER);
      check(
          context,
          List.of("beside numbers"),
          strings,
          numbers,
          frame -> StringVerdicts.besideNumbers(found(frame, strings), found(frame, numbers)));
    }
    if (partlyQuoted || mayMislead(forms)) {
      Aim aim =
          partlyQuoted
                  || forms.mayHave(StringKind.LOOSE_TIMESTAMP)
                  || forms.mayMix(StringKind.TIMESTAMP)
              ? Aim.ANY_KIND
              : Aim.UNTIL_A_WORD;
      List<StringSurvey> strings = survey(context, atoms, aim, NO_FORM, STRING);
      List<StringSurvey> numbers = survey(context, atoms, Aim.NUMBERS, NO_FORM, NUMBER);
      check(
          context,
          List.of("sort key"),
          strings,
          numbers,
          frame -> StringVerdicts.onSortKey(found(frame, strings), found(frame, numbers)));
    }
  }

  /** For the atoms that are one key of a grouping, or the argument of {@code distinct-values}. */
  static void ofKey(Context context, Value atoms, boolean isSequence) {
    ofXmlBesideJson(context, atoms, isSequence);
    if (forms(atoms).mayHave(StringKind.NUMERAL)) {
      ofTextBesideNumbers(context, atoms, STRING, isSequence);
    }
    if (mayBe(atoms, NUMBER) && forms(atoms).mayHave(StringKind.AMOUNT)) {
      List<StringSurvey> strings = survey(context, atoms, Aim.AMOUNTS, NO_FORM, STRING);
      List<StringSurvey> numbers = survey(context, atoms, Aim.NUMBERS, NO_FORM, NUMBER);
      check(
          context,
          List.of("amounts as keys", isSequence),
          strings,
          numbers,
          frame ->
              StringVerdicts.onAmountKey(found(frame, strings), found(frame, numbers), isSequence));
    }
    if (mayBe(atoms, BOOLEAN) && forms(atoms).mayHave(StringKind.OTHER)) {
      List<StringSurvey> strings = surveyOfTruths(context, atoms);
      List<StringSurvey> truths = survey(context, atoms, Aim.NUMBERS, NO_FORM, BOOLEAN);
      check(
          context,
          List.of("truths as keys", isSequence),
          strings,
          truths,
          frame ->
              StringVerdicts.onTruthKey(found(frame, strings), found(frame, truths), isSequence));
    }
  }

  /** For an equality with a Boolean that is no node's value. */
  static void ofTruthTest(Context context, Value nodes) {
    if (forms(nodes).mayHave(StringKind.OTHER)) {
      List<StringSurvey> strings = surveyOfTruths(context, nodes);
      List<StringSurvey> truths = survey(context, nodes, Aim.NUMBERS, NO_FORM, BOOLEAN);
      check(
          context,
          List.of("truth test"),
          strings,
          truths,
          frame -> StringVerdicts.onTruthTest(found(frame, strings), found(frame, truths)));
    }
  }

  /**
   * For an equality with strings, of which those in the query may be words such as N/A. It asks for
   * no number among the values, since a projection of some rows may have only the nulls.
   */
  static void ofMissingWords(Context context, Value nodes, Value strings) {
    if (!mayBe(nodes, NULL) || mayBe(nodes, STRING, JsonType.NONE)) {
      return;
    }
    for (Value leaf : ItemTypes.leaves(strings).toList()) {
      if (leaf instanceof Textual text
          && text.text().constant() instanceof Constant<String> literal
          && literal.map("is a missing word", StringKind::isMissingWord).decide()) {
        Context beside = context.where(Sequences.exists(context, strings));
        List<StringSurvey> nulls = survey(beside, nodes, Aim.NUMBERS, NO_FORM, NULL);
        check(
            context,
            List.of("missing word", literal),
            nulls,
            List.of(),
            frame -> StringVerdicts.onMissingWord(found(frame, nulls), literal.in(frame)));
        return;
      }
    }
  }

  /** Finds the earliest string that spells a Boolean. */
  private static List<StringSurvey> surveyOfTruths(Context context, Value atoms) {
    Value spelled =
        Sequences.convertUntyped(
            context,
            atoms,
            (there, value) ->
                value.where(Coercions.spelledTruths(there, Coercions.ofType(value, STRING))));
    return survey(context, spelled, Aim.NUMBERS, NO_FORM, STRING);
  }

  /** As keys, XML's values are text. */
  private static void ofXmlBesideJson(Context context, Value atoms, boolean isSequence) {
    if (context.compilation().profile().documents().entries().size() > 1) {
      ofTextBesideNumbers(context, atoms, JsonType.NONE, isSequence);
    }
  }

  private static void ofTextBesideNumbers(
      Context context, Value atoms, JsonType text, boolean isSequence) {
    if (mayBe(atoms, NUMBER) && mayBe(atoms, text)) {
      List<StringSurvey> strings = survey(context, atoms, Aim.NUMERALS, NO_FORM, text);
      List<StringSurvey> numbers = survey(context, atoms, Aim.NUMBERS, NO_FORM, NUMBER);
      check(
          context,
          List.of("key", isSequence),
          strings,
          numbers,
          frame -> StringVerdicts.onKey(found(frame, strings), found(frame, numbers), isSequence));
    }
  }

  /** For the two sides of {@code <} and the like, where both are nodes' values. */
  static void ofOrder(Context context, Value left, Value right) {
    if (mayBe(left, STRING) && mayBe(right, STRING) && mayMislead(forms(left).or(forms(right)))) {
      List<StringSurvey> first = survey(context, left, Aim.ANY_KIND, NO_FORM, STRING);
      List<StringSurvey> second = survey(context, right, Aim.ANY_KIND, NO_FORM, STRING);
      check(
          context,
          List.of("two sides", first.size()),
          first,
          second,
          frame -> StringVerdicts.onNodes(found(frame, first), found(frame, second)));
    }
  }

  /** The same where the other side has strings. Only one that stands in the query counts. */
  static void ofOrderAgainst(Context context, Value nodes, Value strings) {
    if (mayBe(nodes, STRING, BOOLEAN)
        && strings instanceof Textual text
        && text.text().constant() instanceof Constant<String> literal
        && mayMislead(nodes, literal)) {
      Context beside = context.where(text.present());
      List<StringSurvey> values =
          isDate(text)
              ? survey(beside, nodes, Aim.UNLIKE_A_DATE, usualForm(literal), STRING, BOOLEAN)
              : survey(
                  beside,
                  nodes,
                  isNumeral(literal) ? Aim.ANY_KIND : Aim.UNTIL_A_WORD,
                  NO_FORM,
                  STRING);
      check(
          context,
          List.of("literal", literal),
          values,
          List.of(),
          frame -> StringVerdicts.onLiteral(found(frame, values), literal.in(frame)));
    }
  }

  /** For {@code =} and {@code !=} with other nodes' values, or else with literals. */
  static void ofEquality(
      Context context,
      Value left,
      Value right,
      List<Constant<String>> literals,
      boolean ofNodes,
      boolean ofWords) {
    List<StringSurvey> first = survey(context, left, Aim.DATES, NO_FORM, STRING);
    List<StringSurvey> second =
        survey(context, right, ofWords ? Aim.DATES_AND_A_WORD : Aim.DATES, NO_FORM, STRING);
    if (ItemTypes.onlyLeaves(right, Words.class::isInstance) instanceof Value all) {
      var _ =
          Sequences.convert(
              context,
              all,
              _ -> true,
              (rows, words) -> {
                second.add(surveyOfDates(rows, (Words) words));
                return words;
              });
    }
    check(
        context,
        List.of("equality", first.size(), literals, ofNodes, ofWords),
        first,
        second,
        frame -> {
          Sightings others = found(frame, second);
          for (Constant<String> literal : literals) {
            String text = literal.in(frame);
            others.add(
                new Sightings.Sighting(
                    StringKind.formToEquate(Slice.of(text)), Sightings.NOWHERE, "", text));
          }
          return StringVerdicts.onEquality(
              found(frame, first), others, ofNodes, ofWords && others.has(StringKind.OTHER));
        });
  }

  /** Whether it is one string that stands in the query, and begins as an ISO date. */
  static boolean isDate(Value strings) {
    return strings instanceof Textual text
        && text.text().constant() instanceof Constant<String> literal
        && literal.map("is a date", it -> StringKind.of(formOf(it)).beginsAsIsoDate()).decide();
  }

  private static boolean isNumeral(Constant<String> literal) {
    return literal
        .map("is a numeral", it -> StringKind.of(formOf(it)) == StringKind.NUMERAL)
        .decide();
  }

  /** Whether it is one string that stands in the query, and has four digits. */
  static boolean isYear(Value strings) {
    return strings instanceof Textual text
        && text.text().constant() instanceof Constant<String> literal
        && literal.map("is a year", it -> it.matches("[0-9]{4}")).decide();
  }

  /** The one string that stands in the query, if it is a timestamp. */
  static @Nullable Constant<String> timestamp(Value strings) {
    return strings instanceof Textual text
            && text.text().constant() instanceof Constant<String> literal
            && literal
                .map("is a timestamp", it -> StringKind.of(formOf(it)) == StringKind.TIMESTAMP)
                .decide()
        ? literal
        : null;
  }

  /** Whether JSON strings are ordered against a literal in any other way than as plain text. */
  static boolean hasRules(Constant<String> literal) {
    return literal
        .map(
            "has rules",
            it ->
                !StringVerdicts.isWord(StringKind.of(formOf(it))) || StringVerdicts.isOtherDate(it))
        .decide();
  }

  private static int formOf(String literal) {
    return StringKind.looseFormOf(Slice.of(literal));
  }

  /** What the census shows of the JSON strings among some atoms. */
  static StringForms forms(Value atoms) {
    return StringFacts.among(atoms).forms();
  }

  private static boolean mayMislead(StringForms forms) {
    return (forms.mayHave(StringKind.SIGNED_DATE)
            && (forms.mayHave(StringKind.DATE) || forms.mayHave(StringKind.TIMESTAMP)))
        || Arrays.stream(StringKind.values())
            .anyMatch(kind ->
                !StringVerdicts.isWord(kind) && kind != StringKind.DATE && forms.mayMix(kind));
  }

  private static boolean mayMislead(Value nodes, Constant<String> literal) {
    StringForms forms =
        mayBe(nodes, BOOLEAN) ? forms(nodes).with(StringKind.OTHER.form()) : forms(nodes);
    return literal.map("may mislead on " + forms, it -> mayMislead(forms, it)).decide();
  }

  private static boolean mayMislead(StringForms values, String literal) {
    int form = formOf(literal);
    StringKind kind = StringKind.of(form);
    if (StringVerdicts.isOtherDate(literal)
        && (values.mayHave(StringKind.DATE) || values.mayHave(StringKind.TIMESTAMP))) {
      return true;
    }
    if (!kind.beginsAsIsoDate()) {
      return !StringVerdicts.isWord(kind) && mayMislead(values.with(form));
    }
    if (Arrays.stream(StringKind.values())
        .anyMatch(it -> !it.beginsAsIsoDate() && values.mayHave(it))) {
      return true;
    }
    if (kind != StringKind.DATE
        && (kind == StringKind.LOOSE_TIMESTAMP || values.mayHave(StringKind.LOOSE_TIMESTAMP))) {
      return true;
    }
    if (kind == StringKind.DATE || !values.mayHave(kind) || values.mayMix(kind)) {
      return kind != StringKind.DATE && values.mayMix(kind);
    }
    return StringKind.hasZone(literal)
        ? values.only(kind) != form
        : StringKind.isSpaced(values.only(kind)) != StringKind.isSpaced(form);
  }

  /**
   * A timestamp without a zone suits values of any one zone, so all of those have to be found. No
   * value is like one with a loose hour.
   */
  private static Constant<Integer> usualForm(Constant<String> literal) {
    return literal.map(
        "usual form",
        it -> {
          int form = formOf(it);
          return StringKind.isIrregular(form)
                  || (StringKind.of(form) == StringKind.TIMESTAMP && !StringKind.hasZone(it))
              ? StringKind.BLANK.form()
              : form;
        });
  }

  private static boolean mayBe(Value atoms, JsonType... types) {
    return ItemTypes.anyUntyped(atoms, value -> value.types().mayBe(types));
  }

  /** One survey for each place that the nodes' values of some types come from. */
  private static List<StringSurvey> survey(
      Context context, Value atoms, Aim aim, Constant<Integer> usual, JsonType... types) {
    List<StringSurvey> surveys = new ArrayList<>();
    if (!mayBe(atoms, types)) {
      return surveys;
    }
    var _ =
        Sequences.convertUntyped(
            context,
            atoms,
            (there, value) -> {
              Mask rows = there.live().and(Coercions.ofType(value, types).present());
              if (value.types().mayBe(types) && !rows.isNone()) {
                Operator<Texts> names =
                    value.text() instanceof Text.StringValue
                            && rows.scope() == Operator.Scope.DOCUMENT
                        ? new Text.Name(false).column().operator()
                        : null;
                var use =
                    TextUse.ofHead(
                        StringKind.MOST_BYTES,
                        texts -> new StringSurvey(aim, usual, rows.operator(), texts, names));
                surveys.add(value.text().use(there, use));
              }
              return value;
            });
    return surveys;
  }

  private static StringSurvey surveyOfDates(Context context, Words words) {
    Context rows = words.isConstant() ? context.detach() : words.rowsOfText(context);
    return StringSurvey.ofDatesAmongWords(
        rows.live().operator(), Atoms.text(words.string()).whole(rows), words.separator());
  }

  private static Sightings found(Frame frame, List<StringSurvey> surveys) {
    Sightings all = new Sightings();
    surveys.forEach(survey -> frame.get(survey).all().forEach(all::add));
    return all;
  }

  private static void check(
      Context context,
      List<?> use,
      List<StringSurvey> first,
      List<StringSurvey> second,
      Function<Frame, Optional<String>> verdict) {
    if (!first.isEmpty()) {
      Operator<Texts> message =
          Operator.local(
              "verdict on strings",
              use,
              Stream.concat(first.stream(), second.stream()).toList(),
              frame ->
                  Texts.constant(
                      frame.scratch(),
                      verdict.apply(frame).orElse("").getBytes(StandardCharsets.UTF_8)));
      context.compilation().checkVerdict(message, CODE);
    }
  }
}
