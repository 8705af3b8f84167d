package io.spinecut.query.lower.value;

import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.TextChange;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Nearest;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.operator.scalar.Conversions;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.text.StringValues;
import io.spinecut.query.operator.text.TextUse;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.regex.Regex;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Profile;
import io.spinecut.tree.TileLimits;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A string on every row. An element's string value may be as long as the document, so a use says
 * how much of it it needs, and a use that needs all of it fails where it is past the limit.
 */
public sealed interface Text {
  /** The code of the error when a string is past its limits. */
  String TOO_LONG = "STRING_TOO_LONG";

  /** The most bytes of a string value that a query's first plan uses whole. */
  int MAX_BYTES = TileLimits.DEFAULT.fragmentBytes();

  /** The most characters of one in {@linkplain SetPlan#BY_KEY_WITH_LONG_STRINGS its last}. */
  int MAX_CHARACTERS = 16_000_000;

  /** How many times longer than its longest part a string may be made. */
  int MAX_GROWTH = 256;

  static Text of(String literal) {
    return of(Constant.of(literal));
  }

  static Text of(Constant<String> constant) {
    return new Column(Strings.constant(constant), Mask.NONE, 1, constant, List.of(constant));
  }

  static Text of(Operator<Texts> operator) {
    return new Column(operator, Mask.NONE, 1);
  }

  /** The whole string, where it isn't too long. */
  Column column();

  /** Strings that are made from this one, and are no longer than it. */
  default Text derived(Operator<Texts> operator) {
    return new Column(operator, Mask.NONE, column().growth(), null, literals());
  }

  default boolean isConstant() {
    return false;
  }

  /** The string, if it stands in the query. */
  default @Nullable Constant<String> constant() {
    return null;
  }

  /** The same, for a use that ties the plan to it. */
  default @Nullable String literal() {
    return constant() instanceof Constant<String> constant ? constant.decide() : null;
  }

  /** The strings of the query that it may be on some rows, as where an {@code if} picks one. */
  default List<Constant<String>> literals() {
    return List.of();
  }

  /** Whether it is written in the query, and empty. */
  default boolean isEmptyLiteral() {
    return constant() instanceof Constant<String> constant
        && constant.map("is empty", String::isEmpty).decide();
  }

  /** The whole string, failing the query where that is too long on a live row. */
  default Operator<Texts> whole(Context context) {
    Column column = column();
    context.check(
        column.tooLong,
        TOO_LONG,
        ("a string value can't be used whole if it has more than "
                + (context.compilation().takesLongStrings()
                    ? MAX_CHARACTERS + " characters"
                    : MAX_BYTES + " bytes")
                + ", or if the")
            + (" same text would be read for more than "
                + StringValues.MAX_READS
                + " elements above it.")
            + " Use a node further down, or only measure the value, compare it with a literal, or"
            + " search it with contains or matches");
    return column.operator;
  }

  /** The same string, for a use that reads it only where it is a JSON scalar's. */
  default Text forScalars() {
    return this;
  }

  /** The same string, for a use that reads it only on the rows of one page. */
  default Text forShowing() {
    return this;
  }

  /** The rows on which a pattern has a match. */
  default Mask matches(Context context, Regex regex) {
    return Mask.of(Strings.test("matches " + regex, whole(context), regex));
  }

  /** A use that needs only part of the string, and so may have no limit on its length. */
  default <R> R use(Context context, TextUse<R> use) {
    return use.of(whole(context));
  }

  default Amounts length(Context context) {
    String literal = literal();
    if (literal != null) {
      return Amounts.of(literal.codePointCount(0, literal.length()));
    }
    Mask rows = context.candidates(isConstant());
    return Amounts.everywhere(Strings.length(rows.operator(), whole(context)));
  }

  /** The number that the string spells, if it does. */
  default Amounts number(Context context) {
    String literal = literal();
    if (literal != null) {
      var number = Numeral.parse(literal);
      return number == null ? Amounts.NONE : Amounts.of(number);
    }
    Mask rows = context.candidates(isConstant());
    return Amounts.of(use(context, TextUse.number(rows.operator())));
  }

  /** False if every string is known to be a number or blank. */
  default boolean mayBeNonNumeric() {
    return true;
  }

  /** At least the rows whose string is neither a number nor blank, and none on a clean tile. */
  default Mask suspectedNonNumeric(Context context) {
    return Mask.of(use(context, TextUse.suspectedNonNumeric()));
  }

  /** The rows whose string is empty or all whitespace. */
  default Mask blank(Context context) {
    return Mask.of(use(context, TextUse.blank()));
  }

  /** The string on the target of a route that has at most one. */
  default Text via(Route route) {
    if (route.moves().isEmpty() || isConstant()) {
      return this;
    }
    if (route.isEmpty() && column().operator.scope() != Operator.Scope.DOCUMENT) {
      return Text.of("");
    }
    Column column = column();
    return new Column(
        Nearest.text(route, column.operator),
        route.backward(Gathers.ANY, column.tooLong),
        column.growth,
        null,
        column.literals);
  }

  static Text choose(Mask condition, Text chosen, Text others) {
    if (condition.isAll() || condition.isNone()) {
      return condition.isAll() ? chosen : others;
    }
    Column first = chosen.column();
    Column second = others.column();
    return new Column(
        Strings.choose(condition.operator(), first.operator, second.operator),
        condition.and(first.tooLong).or(condition.not().and(second.tooLong)),
        Math.max(first.growth, second.growth),
        null,
        Stream.concat(first.literals.stream(), second.literals.stream()).distinct().toList());
  }

  /**
   * Strings that are all there.
   *
   * @param tooLong the rows on which the string is missing for that reason
   * @param growth a bound on how many times longer it is than the strings it was made from
   */
  record Column(
      Operator<Texts> operator,
      Mask tooLong,
      long growth,
      @Nullable Constant<String> constant,
      List<Constant<String>> literals)
      implements Text {
    Column(Operator<Texts> operator, Mask tooLong, long growth) {
      this(operator, tooLong, growth, null, List.of());
    }

    public Column {
      if (growth > MAX_GROWTH) {
        throw Refusal.tooComplex("a string is made of more than " + MAX_GROWTH + " parts");
      }
    }

    @Override
    public Column column() {
      return this;
    }

    @Override
    public boolean isConstant() {
      return operator.scope() == Operator.Scope.CONSTANT && tooLong.isConstant();
    }
  }

  /** The value of an attribute, on its element's row. */
  record Attribute(String name, boolean mayBeNonNumeric) implements Text {
    @Override
    public Column column() {
      return new Column(Nodes.attribute(name), Mask.NONE, 1);
    }

    @Override
    public Amounts number(Context context) {
      return Amounts.within(
          Mask.hasAttribute(name),
          Conversions.toNumber(Mask.ALL.operator(), Nodes.attribute(name)));
    }
  }

  /** The JSON type of the row's node, or "" if it has none. */
  record TypeName() implements Text {
    static String of(JsonType type) {
      return type == JsonType.NONE ? "" : type.name().toLowerCase(Locale.ROOT);
    }

    @Override
    public Column column() {
      return Text.of(Nodes.labelText("json-type", label -> of(label.type()))).column();
    }
  }

  /** The name of the row's node, or only the part after any prefix. */
  record Name(boolean local) implements Text {
    public static String of(boolean local, String name) {
      return local ? name.substring(name.indexOf(':') + 1) : name;
    }

    @Override
    public Column column() {
      return Text.of(
              local
                  ? Nodes.labelText("local-name", (Label label) -> of(local, label.name()))
                  : Nodes.name())
          .column();
    }
  }

  /**
   * The string value of the wanted rows.
   *
   * @param searched those and perhaps more, for the uses that don't need it whole
   * @param apart whether none of the rows is inside another, so that no text is read twice
   * @param ofScalars whether only JSON scalars are read, which have child rows only if they are
   *     long
   * @param essential see {@link Context#essential}. Null unless the plan takes long strings
   */
  record StringValue(
      Mask wanted,
      Mask searched,
      Profile profile,
      boolean apart,
      boolean ofScalars,
      @Nullable Mask essential)
      implements Text {
    /** Only elements have the type of their JSON value on their own label. */
    @Override
    public Text forScalars() {
      return Labels.ELEMENTS.includes(searched.labels())
          ? new StringValue(
              wanted, searched, profile, /* apart= */ true, /* ofScalars= */ true, essential)
          : this;
    }

    private LabelTest test(Mask rows) {
      LabelTest test = rows.labels().toTest();
      return ofScalars
          ? test.ofTypes(JsonType.STRING, JsonType.NUMBER, JsonType.BOOLEAN, JsonType.NULL)
          : test;
    }

    private boolean isStored() {
      return !profile.mayHaveChildRows(test(wanted));
    }

    private <R> R use(Mask rows, TextUse<R> use) {
      return StringValues.use(test(rows), rows.operator(), use, profile);
    }

    @Override
    public <R> R use(Context context, TextUse<R> use) {
      return use(searched, use);
    }

    @Override
    public Column column() {
      if (isStored() || apart || !StringValues.mayOverlap(profile)) {
        return forShowing();
      }
      Mask refused = overlapping(wanted);
      return within(
          essential == null || essential.equals(wanted)
              ? refused
              : refused.and(essential.not().or(overlapping(essential))));
    }

    private Mask overlapping(Mask rows) {
      return Mask.of(StringValues.overlapping(test(wanted), rows.operator()));
    }

    /** For a few of the wanted rows, as much of their values as a node shows. */
    Function<Operator<long[]>, Operator<Texts>> starts() {
      return StringValues.starts(
          test(wanted), wanted.operator(), Field.NodeCase.TEXT_BYTES, profile);
    }

    @Override
    public Column forShowing() {
      return within(Mask.NONE);
    }

    private Column within(Mask refused) {
      if (isStored()) {
        return Text.of(Nodes.ownValue(test(wanted))).column();
      }
      TextUse.Bounded whole =
          essential != null
              ? measured(refused)
              : use(wanted, TextUse.upTo(MAX_BYTES, refused.operator()));
      return new Column(whole.text(), Mask.of(whole.tooLong()), 1);
    }

    /** No text is gathered for a row that fails, which may have the whole document below it. */
    private TextUse.Bounded measured(Mask refused) {
      Mask parents = wanted.and(Mask.of(Nodes.parents(test(wanted))));
      Mask failing =
          Amounts.of(StringValues.length(test(wanted), parents.operator(), profile))
              .atLeast(MAX_CHARACTERS + 1)
              .or(refused);
      return use(
          wanted.and(failing.not()),
          TextUse.upTo(TextUse.LONGEST_CHARACTER * MAX_CHARACTERS, failing.operator()));
    }

    @Override
    public Mask matches(Context context, Regex regex) {
      return regex.hasSmallEffects()
          ? matches(StringValues.Change.NONE, regex)
          : Text.super.matches(context, regex);
    }

    private Mask matches(StringValues.Change change, Regex regex) {
      return Mask.of(
          StringValues.matching(test(searched), searched.operator(), change, regex, profile));
    }

    @Override
    public Amounts length(Context context) {
      return Amounts.everywhere(
          StringValues.length(
              test(searched), (isStored() ? Mask.ALL : searched).operator(), profile));
    }

    @Override
    public Amounts number(Context context) {
      return Amounts.of(
          use(searched, TextUse.number((isStored() ? Mask.ALL : searched).operator())));
    }

    @Override
    public boolean mayBeNonNumeric() {
      return profile.mayBeNonNumeric(test(wanted));
    }
  }

  /**
   * A string value in one case. A test changes each stored value once, and not once for each
   * element above it, unless it could tell the difference: whether a capital sigma becomes a final
   * one depends on its neighbours.
   */
  record Cased(StringValue source, String name, TextChange body) implements Text {
    private static final char SIGMA = 'σ';
    private static final char FINAL_SIGMA = 'ς';

    private StringValues.Change change() {
      return new StringValues.Change(name, body);
    }

    @Override
    public <R> R use(Context context, TextUse<R> use) {
      Mask rows = source.searched;
      return use.isBlindTo(SIGMA) && use.isBlindTo(FINAL_SIGMA)
          ? StringValues.use(source.test(rows), rows.operator(), change(), use, source.profile)
          : Text.super.use(context, use);
    }

    @Override
    public Mask matches(Context context, Regex regex) {
      return !regex.hasSmallEffects() || regex.tellsApart(SIGMA, FINAL_SIGMA)
          ? Text.super.matches(context, regex)
          : source.matches(change(), regex);
    }

    @Override
    public Column column() {
      Column whole = source.column();
      return new Column(change().apply(whole.operator), whole.tooLong, 1);
    }
  }

  /** A string value with its whitespace normalized, which may be short when the value is not. */
  record Normalized(StringValue source) implements Text {
    @Override
    public <R> R use(Context context, TextUse<R> use) {
      TextUse<R> ofSource = use.afterNormalizing();
      return ofSource == null ? Text.super.use(context, use) : source.use(context, ofSource);
    }

    @Override
    public Column column() {
      Column whole = source.column();
      return new Column(Strings.normalizeSpace(whole.operator), whole.tooLong, 1);
    }
  }
}
