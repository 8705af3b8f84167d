package io.spinecut.query.lower.value;

import io.spinecut.query.kernel.Relation;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atom.Truth;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.StringKind;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one node's value is as a number or a Boolean, and where it is at fault. A check that the
 * census rules out adds nothing to the plan, and one on a type reads only a tile's labels.
 */
public final class Coercions {
  /** For a value that is used as a number and isn't one. */
  static final String NUMBER_ADVICE = ", unless number() makes it NaN";

  /** The same in an equality between nodes. */
  public static final String EQUALITY_ADVICE =
      ", since it is compared with one. Either may be the odd one out. To compare both as text,"
          + " write string(a) = string(b), and a != '' to keep nulls apart";

  private static final List<JsonType> NO_CONTAINERS =
      List.of(JsonType.NONE, JsonType.STRING, JsonType.NUMBER, JsonType.BOOLEAN, JsonType.NULL);

  private Coercions() {}

  static void refuseArrays(Context context, Textual value) {
    context.check(
        ofType(value, JsonType.ARRAY).present(),
        "TYPE_ERROR",
        "an array is not one value: for its items write " + Compilation.NODE_NAME + "/_");
  }

  static void refuseObjects(Context context, Textual value) {
    context.check(
        ofType(value, JsonType.OBJECT).present(),
        "TYPE_ERROR",
        "an object is not one value: name a member, as in " + Compilation.NODE_NAME + "/key");
  }

  /** The value, failing the query where it is an array or an object. */
  public static Textual scalar(Context context, Textual value) {
    refuseArrays(context, value);
    refuseObjects(context, value);
    return withoutContainers(value);
  }

  static Textual withoutContainers(Textual value) {
    return only(value, value.types().is(JsonType.ARRAY, JsonType.OBJECT).not(), NO_CONTAINERS);
  }

  /** The value where it has one of some types. */
  public static Textual ofType(Textual value, JsonType... types) {
    return only(value, value.types().is(types), List.of(types));
  }

  /** Every array's items share one name, so without this they would all be read as containers. */
  private static Textual only(Textual value, Mask rows, List<JsonType> kept) {
    JsonTypes types = value.types().among(kept);
    boolean dropsContainers =
        value.types().mayBe(JsonType.ARRAY, JsonType.OBJECT)
            && !types.mayBe(JsonType.ARRAY, JsonType.OBJECT, JsonType.NONE);
    return new Textual(
        dropsContainers ? value.text().forScalars() : value.text(),
        value.present().and(rows),
        value.untyped(),
        types);
  }

  /** The number that a scalar spells. Any other value is absent. */
  public static Amounts number(Context context, Textual value) {
    Textual scalar = withoutContainers(value);
    Mask rows = scalar.present();
    return rows.isNone() ? Amounts.NONE : scalar.text().number(context.where(rows)).where(rows);
  }

  /** A value that has to be a number, or blank and so missing. */
  public static Numeric operand(Context context, Textual value, String advice) {
    refuseNonNumbers(context, scalar(context, value), advice);
    return Numeric.of(number(context, value));
  }

  /** Fails the query where a value is neither a number nor blank. */
  static void refuseNonNumbers(Context context, Textual value, String advice) {
    refuseNonNumber(context, value.text(), nonNumeric(context, value), advice);
  }

  /** The rows whose value is neither a number nor blank. */
  static Mask nonNumeric(Context context, Textual value) {
    if (value.present().isNone() || !value.text().mayBeNonNumeric()) {
      return Mask.NONE;
    }
    Context present = context.where(value.present());
    return value
        .present()
        .and(value.text().suspectedNonNumeric(present))
        .and(value.text().number(present).valid().not())
        .and(value.text().blank(present).not());
  }

  public static void refuseNonNumber(Context context, Text text, Mask failing, String advice) {
    String subject = text instanceof Text.Attribute(String name, _) ? "@" + name : "a value";
    Atoms.refuseValue(
        context, text, failing, "NOT_A_NUMBER", subject + " has to be a number here" + advice);
  }

  /** The value where it is neither null nor blank. */
  public static Textual filled(Context context, Textual value) {
    Mask strings = ofType(value, JsonType.NONE, JsonType.STRING).present();
    Mask blank =
        strings.isNone() ? Mask.NONE : strings.and(value.text().blank(context.where(strings)));
    return value.where(value.types().is(JsonType.NULL).or(blank).not());
  }

  /** The value where it is a JSON Boolean. */
  public static Truth jsonTruth(Context context, Textual value) {
    Mask present = ofType(value, JsonType.BOOLEAN).present();
    return new Truth(present.and(isWord(context.where(present), value.text(), "true")), present);
  }

  /** Fails the query on the strings that spreadsheets and Python write for Booleans. */
  static void refuseCapitalTruths(Context context, Textual value) {
    refuseTruths(context, value, spelled(context, value, "True", "False", "TRUE", "FALSE"));
  }

  /** The same with those that JSON writes. */
  static void refuseSpelledTruths(Context context, Textual value) {
    refuseTruths(context, value, spelledTruths(context, value));
  }

  private static void refuseTruths(Context context, Textual value, Mask rows) {
    Atoms.refuseValue(
        context,
        value.text(),
        rows,
        "TYPE_ERROR",
        "a string that spells a Boolean never equals one: write lower-case(x) = 'true', or"
            + " lower-case on both sides");
  }

  static Mask spelledTruths(Context context, Textual value) {
    return spelled(context, value, "true", "false", "True", "False", "TRUE", "FALSE");
  }

  private static Mask spelled(Context context, Textual value, String... words) {
    return Stream.of(words)
        .map(word -> isWord(context.where(value.present()), value.text(), word))
        .reduce(Mask.NONE, Mask::or)
        .and(value.present());
  }

  /** The rows whose value is a JSON string that spells false. */
  public static Mask spelledFalse(Context context, Textual value) {
    Mask strings = ofType(value, JsonType.STRING).present();
    if (strings.isNone() || !value.types().forms().mayHave(StringKind.FALSE)) {
      return Mask.NONE;
    }
    Text text = ofType(value, JsonType.STRING).text();
    return strings.and(
        Stream.of("false", "False", "FALSE")
            .map(word -> isWord(context.where(strings), text, word))
            .reduce(Mask.NONE, Mask::or));
  }

  /** A cast, which takes true, false, 1 and 0. A node's blank value is missing. */
  static Truth truth(Context context, Textual value) {
    Truth json = jsonTruth(context, value);
    Textual rest = scalar(context, value).where(value.types().is(JsonType.BOOLEAN).not());
    Mask spelled = (value.untyped() ? filled(context, rest) : rest).present();
    if (spelled.isNone()) {
      return json;
    }
    Context present = context.where(spelled);
    Text word = DerivedTexts.normalized(present, value.text());
    Mask yes = isWord(present, word, "true").or(isWord(present, word, "1"));
    Mask no = isWord(present, word, "false").or(isWord(present, word, "0"));
    Atoms.refuseValue(
        present,
        value.text(),
        yes.or(no).not(),
        "TYPE_ERROR",
        "a value has to be true or false here");
    return new Truth(json.value().or(spelled.and(yes)), json.present().or(spelled));
  }

  /** The effective Boolean value, which for JSON is that of the value's own type. */
  static Mask effectiveTruth(Context context, Textual value) {
    Mask strings = ofType(scalar(context, value), JsonType.NONE, JsonType.STRING).present();
    Textual number = ofType(value, JsonType.NUMBER);
    return strings
        .and(isWord(context.where(strings), value.text(), "").not())
        .or(number.present().and(number(context, number).equalTo(Amounts.ZERO).not()))
        .or(jsonTruth(context, value).value());
  }

  private static Mask isWord(Context context, Text text, String word) {
    return Comparisons.texts(context, Relation.EQUAL, text, Text.of(word));
  }
}
