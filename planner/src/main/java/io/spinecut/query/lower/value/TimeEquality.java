package io.spinecut.query.lower.value;

import static io.spinecut.tree.StringKind.DATE;
import static io.spinecut.tree.StringKind.LOOSE_TIMESTAMP;
import static io.spinecut.tree.StringKind.TIMESTAMP;

import io.spinecut.query.logical.LiteralSet;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Value.Items;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.physical.Constant;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringForms;
import io.spinecut.tree.StringKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * An equality between JSON strings that may be dates and other nodes or strings. Timestamps are
 * equal as {@linkplain InstantKeys instants}. One fails the query beside a date, or where its zone
 * is in doubt.
 */
final class TimeEquality {
  private final Context context;
  private final Value nodes;
  private final Value others;

  /** The others, if all stand in the query and are always there. */
  private final List<Constant<String>> literals;

  private final StringForms own;
  private final StringForms theirs;

  TimeEquality(Context context, Value nodes, Value others) {
    this.context = context;
    this.nodes = nodes;
    this.others = others;
    literals = literals(others);
    own = StringChecks.forms(nodes);
    theirs = mayHaveDates(nodes) ? formsOfOthers() : StringForms.NONE;
  }

  static boolean mayHaveDates(Value nodes) {
    StringForms forms = StringChecks.forms(nodes);
    return forms.mayHave(DATE) || forms.mayHave(TIMESTAMP);
  }

  private static List<Constant<String>> literals(Value strings) {
    List<Constant<String>> found = new ArrayList<>();
    for (Value item : strings instanceof Items list ? list.items() : List.of(strings)) {
      if (!(item instanceof Textual text
          && !text.untyped()
          && text.present().isAll()
          && text.text().constant() instanceof Constant<String> literal)) {
        return List.of();
      }
      found.add(literal);
    }
    return List.copyOf(found);
  }

  private StringForms formsOfOthers() {
    if (ItemTypes.hasUntyped(others)) {
      return StringChecks.forms(others);
    }
    if (literals.isEmpty()) {
      return StringForms.ANY;
    }
    return literals.stream()
        .map(it -> StringForms.NONE.with(it.map("form as a date", TimeEquality::form).decide()))
        .reduce(StringForms.NONE, StringForms::or);
  }

  private static int form(String text) {
    int form = StringKind.formOf(Slice.of(text));
    return StringKind.of(form).beginsAsIsoDate() ? form : StringKind.BLANK.form();
  }

  /** Fails the query where no reading of the text is safe. */
  void check() {
    if (hasTimeBesideDate(own, theirs) || hasTimeBesideDate(theirs, own) || goesByClocks()) {
      StringChecks.ofEquality(
          context,
          nodes,
          literals.isEmpty() ? asNodes(others) : Atoms.ABSENT,
          literals,
          ItemTypes.hasUntyped(others),
          Origins.areWords(others));
    }
  }

  private static boolean hasTimeBesideDate(StringForms times, StringForms dates) {
    return (times.mayHave(TIMESTAMP) || times.mayHave(LOOSE_TIMESTAMP)) && dates.mayHave(DATE);
  }

  /** Whether one instant may be spelled in two ways. */
  boolean goesByClocks() {
    return own.mayHave(TIMESTAMP) && theirs.mayHave(TIMESTAMP) && own.or(theirs).mayMixLayouts();
  }

  /** The others, which aren't nodes, with each timestamp as its instant. Other words are lost. */
  Value clocksOfOthers() {
    if (literals.isEmpty()) {
      return Sequences.convert(
          context,
          others,
          _ -> true,
          (rows, leaf) ->
              leaf instanceof Words words
                  ? words.changed(rows, "instants", TimeEquality::instantIfAny)
                  : Atoms.apply(
                      rows,
                      (Atom) leaf,
                      (_, it) -> Atoms.string(InstantKeys.of(asJson((Textual) it)))));
    }
    List<Value> clocks =
        literals.stream()
            .<Value>map(it -> Textual.of(Text.of(it.map("instant", TimeEquality::clock))))
            .toList();
    return clocks.size() == 1 ? clocks.getFirst() : new Items(clocks, false);
  }

  private Value asNodes(Value strings) {
    if (ItemTypes.hasUntyped(strings)) {
      return strings;
    }
    return Sequences.convert(
        context,
        strings,
        _ -> true,
        (rows, leaf) ->
            leaf instanceof Atom atom
                ? Atoms.apply(rows, atom, (_, it) -> asJson((Textual) it))
                : leaf);
  }

  /** Only the JSON strings that are timestamps. */
  static Textual timestamps(Context context, Textual value) {
    Textual strings = Coercions.ofType(value, JsonType.STRING);
    if (strings.present().isNone()) {
      return strings;
    }
    var spelling = strings.text().whole(context.where(strings.present()));
    return strings.where(
        Mask.of(Strings.test("is a timestamp", spelling, ClockOrder::isTimestamp)));
  }

  /** A text as a JSON string of any form. */
  static Textual asJson(Textual text) {
    return new Textual(text.text(), text.present(), true, JsonTypes.only(JsonType.STRING));
  }

  private static String instantIfAny(Slice word) {
    if (!ClockOrder.isTimestamp(word)) {
      return "-";
    }
    InstantKeys.normalize(word);
    return word.toString();
  }

  /**
   * Literals that stand for a set of strings: the empty one, and the least of each form of date.
   */
  static Value samples(LiteralSet set) {
    Map<Integer, String> least = new TreeMap<>(Map.of(form(""), ""));
    for (Object member : set.members()) {
      least.merge(
          form((String) member),
          (String) member,
          BinaryOperator.minBy(Comparator.<String>naturalOrder()));
    }
    return new Items(
        least.values().stream().<Value>map(it -> Textual.of(Text.of(it))).toList(), false);
  }

  /** A set of strings as nodes' clocks are to be looked up in it. */
  static LiteralSet clocks(LiteralSet set) {
    return new LiteralSet(
        "clocks of " + set.name(), set.members().stream().map(it -> clock((String) it)).toList());
  }

  private static String clock(String text) {
    Slice clock = Slice.of(text);
    InstantKeys.normalize(clock);
    return clock.toString();
  }
}
