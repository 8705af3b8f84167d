package io.spinecut.reference.evaluator;

import static java.util.stream.Collectors.joining;

import io.spinecut.query.logical.Axis;
import io.spinecut.reference.evaluator.Values.Special;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.error.SpinecutException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/** One call of a built-in function, on arguments that are already evaluated. */
final class Functions {
  private static final BigDecimal HALF = new BigDecimal("0.5");

  private final List<List<Object>> arguments;
  private final Scope scope;

  Functions(List<List<Object>> arguments, Scope scope) {
    this.arguments = arguments;
    this.scope = scope;
  }

  /**
   * A time of day is shown only if there is one, but to format-dateTime a day's text is midnight.
   */
  private Optional<Moment> pictured(Object atom, String function) {
    if (!text(1).matches("(?s).*\\[[HhPms].*")) {
      return Moment.of(atom);
    }
    if (atom instanceof Moment moment && !moment.hasTime()) {
      throw Values.typeError("a date has no time of day");
    }
    return function.equals("format-date") ? Moment.cast(atom, true) : Moment.of(atom);
  }

  /** The moment in the zone that the fifth argument names, if there is one. */
  private Optional<Moment> placed(Moment moment) {
    return arguments.size() < 5 || arguments.getLast().isEmpty()
        ? Optional.of(moment)
        : moment.withTime().inZone(text(4));
  }

  private static Optional<Moment> toAdjust(Object atom, boolean hasTime) {
    if (!(atom instanceof Moment given)) {
      return Moment.cast(atom, hasTime);
    }
    if (given.hasTime() && !hasTime) {
      throw Values.typeError("a date has no time of day");
    }
    return Optional.of(hasTime ? given.withTime() : given.asWritten());
  }

  private Optional<Moment> adjusted(Moment moment) {
    return moment.inZone(
        arguments.size() == 1
            ? Period.of(Duration.ZERO)
            : Values.atom(arguments.getLast()).orElse(null));
  }

  List<Object> call(String name) {
    return switch (name) {
      case "sum", "avg", "min", "max", "median", "quantile" -> aggregate(name);
      case "data" -> Values.atomize(first());
      case "distinct-values" -> Values.distinct(Values.atomize(first()));
      case "tokenize" -> tokenize();
      case "variance", "variance-pop", "stddev", "stddev-pop" -> Statistics.spread(name, first());
      case "path" -> node().<Object>map(NodePath::of).stream().toList();
      case "zero-or-one", "one-or-more", "exactly-one" -> counted(name);
      case "head" -> first().stream().limit(1).toList();
      case "tail" -> first().stream().skip(1).toList();
      case "reverse" -> first().reversed();
      case "subsequence" -> window(first());
      case "base-uri", "document-uri" ->
          node()
              .filter(it -> name.equals("base-uri") || it.parent == null)
              .<Object>map(it -> it.version().name())
              .stream()
              .toList();
      case "root" -> node().<Object>map(TreeNode::root).stream().toList();
      case "outermost" -> outermost();
      case "innermost" -> innermost();
      case "abs" -> numeric(BigDecimal::abs);
      case "floor" -> numeric(number -> number.setScale(0, RoundingMode.FLOOR));
      case "ceiling" -> numeric(number -> number.setScale(0, RoundingMode.CEILING));
      case "round" -> numeric(number -> round(number, places()));
      case "round-half-to-even" ->
          numeric(number -> number.setScale(places(), RoundingMode.HALF_EVEN));
      case "xs:date", "xs:dateTime" -> dated(atom -> Moment.cast(atom, name.endsWith("Time")));
      case "math:sqrt", "math:log", "math:log10", "math:exp", "math:pow" ->
          MathFunction.call(name, arguments);
      case "hash" -> cast(value -> Optional.of(value.scalar()), Functions::hash);
      case "day-of-week" ->
          dated(atom ->
              Moment.of(atom).map(it -> BigDecimal.valueOf(it.local().getDayOfWeek().getValue())));
      case "format-date", "format-dateTime" ->
          dated(atom ->
              pictured(atom, name).flatMap(this::placed).map(moment -> moment.format(text(1))));
      case "xs:dayTimeDuration", "xs:yearMonthDuration" ->
          dated(atom -> Period.cast(atom, name.contains("Month")));
      case "years-from-duration",
          "months-from-duration",
          "days-from-duration",
          "hours-from-duration",
          "minutes-from-duration",
          "seconds-from-duration" ->
          cast(atom -> ((Period) atom).part(name));
      case "adjust-date-to-timezone", "adjust-dateTime-to-timezone" ->
          dated(atom -> toAdjust(atom, name.contains("dateTime")).flatMap(this::adjusted));
      case "timezone-from-date", "timezone-from-dateTime" ->
          dated(atom ->
              Moment.of(atom)
                  .map(Moment::zone)
                  .map(it -> Period.of(Duration.ofSeconds(it.getTotalSeconds()))));
      case "natural-key" -> Values.atom(first()).flatMap(VersionRule::naturalKey).stream().toList();
      case "parse-ietf-date" -> dated(IetfDate::parse);
      case "year-from-date",
          "month-from-date",
          "day-from-date",
          "year-from-dateTime",
          "month-from-dateTime",
          "day-from-dateTime",
          "hours-from-dateTime",
          "minutes-from-dateTime",
          "seconds-from-dateTime",
          "to-unix-time" ->
          dated(atom -> Moment.of(atom).map(moment -> moment.part(name)));
      case "xs:boolean" ->
          cast(
              value ->
                  value.type() == JsonType.NUMBER
                      ? value.asNumber().map(number -> Values.truth(List.of(number)))
                      : value.asBoolean(),
              atom ->
                  atom instanceof String text
                      ? Values.castToBoolean(text)
                      : Values.truth(List.of(atom)));
      case "xs:string" -> cast(Functions::scalarText);
      case "xs:decimal", "xs:double", "xs:float" ->
          cast(Untyped::asNumber, Functions::castToNumber);
      case "xs:integer" ->
          cast(value -> value.asNumber().map(_ -> value), Functions::castToInteger);
      default -> List.of(single(name));
    };
  }

  /** The functions that always return one item. */
  private Object single(String name) {
    return switch (name) {
      case "true" -> true;
      case "false" -> false;
      case "position" -> BigDecimal.valueOf(scope.position());
      case "last" -> BigDecimal.valueOf(scope.size());
      case "implicit-timezone" -> Period.of(Duration.ZERO);
      case "deep-equal" -> Likeness.areDeepEqual(first(), arguments.getLast());
      case "edit-distance" ->
          BigDecimal.valueOf(Likeness.editDistance(characters(0), characters(1)));
      case "count" -> BigDecimal.valueOf(first().size());
      case "exists" -> !first().isEmpty();
      case "empty" -> first().isEmpty();
      case "name" -> node().map(TreeNode::name).orElse("");
      case "local-name" ->
          node().map(node -> node.name.substring(node.name.indexOf(':') + 1)).orElse("");
      case "serialize" -> node().map(Serializer::of).orElse("");
      case "has-position" ->
          first().stream()
              .map(Values::node)
              .anyMatch(node ->
                  node.kind == NodeKind.ELEMENT
                      && number(1) instanceof BigDecimal at
                      && at.compareTo(BigDecimal.valueOf(node.position)) == 0);
      case "has-children" -> node().filter(node -> !node.children.isEmpty()).isPresent();
      case "json-type" ->
          node()
              .filter(node -> node.jsonType != JsonType.NONE)
              .map(node -> node.jsonType.name().toLowerCase(Locale.ROOT))
              .orElse("");
      case "number" -> Values.atom(first()).map(Functions::numberOrNan).orElse(Special.NAN);
      default -> textual(name);
    };
  }

  private Object textual(String name) {
    return switch (name) {
      case "string" -> Values.atom(first()).map(Values::string).orElse("");
      case "string-length" -> BigDecimal.valueOf(text(0).codePoints().count());
      case "normalize-space" -> Values.trim(text(0)).replaceAll("[ \t\r\n]+", " ");
      case "upper-case" -> text(0).toUpperCase(Locale.ROOT);
      case "lower-case" -> lowerCase(text(0));
      case "contains" -> text(0).contains(text(1));
      case "starts-with" -> text(0).startsWith(text(1));
      case "ends-with" -> text(0).endsWith(text(1));
      case "substring" -> String.join("", window(characters(0)));
      case "substring-before" -> text(0).substring(0, Math.max(0, text(0).indexOf(text(1))));
      case "substring-after" ->
          text(0).contains(text(1))
              ? text(0).substring(text(0).indexOf(text(1)) + text(1).length())
              : "";
      case "concat" -> IntStream.range(0, arguments.size()).mapToObj(this::text).collect(joining());
      case "string-join" ->
          Values.atomize(first()).stream()
              .map(Functions::scalarText)
              .collect(joining(arguments.size() > 1 ? text(1) : ""));
      case "translate" -> translate();
      case "replace" ->
          Patterns.replace(text(0), text(1), text(2), arguments.size() > 3 ? text(3) : "");
      case "matches" -> pattern().matcher(text(0)).find();
      default ->
          throw SpinecutException.invalid("UNKNOWN_FUNCTION", "no function is called " + name);
    };
  }

  /** The first argument, which defaults to the context item. */
  private List<Object> first() {
    return arguments.isEmpty() ? List.of(scope.item()) : arguments.getFirst();
  }

  private Optional<TreeNode> node() {
    return Values.atMostOne(first()).map(Values::node);
  }

  private String text(int index) {
    return Values.atom(index == 0 ? first() : arguments.get(index))
        .map(Functions::scalarText)
        .orElse("");
  }

  /** Only {@code string()} reads an array or an object as text. */
  static String scalarText(Object atom) {
    return Values.string(atom instanceof Untyped value ? value.scalar() : atom);
  }

  private List<String> characters(int index) {
    return text(index).codePoints().mapToObj(Character::toString).toList();
  }

  private Object number(int index) {
    return Values.atom(arguments.get(index))
        .flatMap(Values::operand)
        .orElseThrow(() -> Values.typeError("expected a number"));
  }

  private List<Object> aggregate(String name) {
    if (!name.equals("sum") && !name.equals("avg")) {
      VersionRule.checkExtremes(Values.atomize(first()));
    }
    List<Object> atoms = new ArrayList<>();
    for (Object atom : Values.atomize(first())) {
      if (atom instanceof Untyped untyped) {
        untyped.asNumber().ifPresent(atoms::add);
      } else {
        atoms.add(atom);
      }
    }
    if (atoms.isEmpty()) {
      List<Object> zero = arguments.size() > 1 ? arguments.get(1) : List.of(BigDecimal.ZERO);
      return name.equals("sum") ? zero : List.of();
    }
    if (atoms.getFirst() instanceof Period period && !name.equals("min") && !name.equals("max")) {
      List<List<Object>> amounts = new ArrayList<>(arguments);
      amounts.set(0, atoms.stream().<Object>map(it -> ((Period) it).amount()).toList());
      return List.of(
          period.nearest((BigDecimal) new Functions(amounts, scope).aggregate(name).getFirst()));
    }
    if (atoms.contains(Special.NAN)) {
      atoms.forEach(Values::operand);
      return List.of(Special.NAN);
    }
    return List.of(
        switch (name) {
          case "min" -> Collections.min(atoms, Moment::orderAsShown);
          case "max" -> Collections.max(atoms, Moment::orderAsShown);
          case "sum" -> sum(atoms);
          case "median" -> median(ascending(atoms));
          case "quantile" -> quantile(ascending(atoms), (BigDecimal) arguments.get(1).getFirst());
          default -> Values.divide(sum(atoms), BigDecimal.valueOf(atoms.size()));
        });
  }

  private static BigDecimal sum(List<Object> atoms) {
    return Values.operands(atoms).stream()
        .map(BigDecimal.class::cast)
        .reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  private static List<BigDecimal> ascending(List<Object> atoms) {
    return Values.operands(atoms).stream().map(BigDecimal.class::cast).sorted().toList();
  }

  private static BigDecimal median(List<BigDecimal> sorted) {
    int middle = sorted.size() / 2;
    return sorted.get(middle).add(sorted.reversed().get(middle)).multiply(HALF);
  }

  private static BigDecimal quantile(List<BigDecimal> sorted, BigDecimal share) {
    BigDecimal needed = share.multiply(BigDecimal.valueOf(sorted.size()));
    int count = 1;
    while (BigDecimal.valueOf(count).compareTo(needed) < 0) {
      count++;
    }
    return sorted.get(count - 1);
  }

  private static BigDecimal castToNumber(Object atom) {
    if (Values.number(atom) instanceof BigDecimal number) {
      return number;
    }
    throw SpinecutException.invalid("NOT_A_NUMBER", "the value is not a number");
  }

  private static BigDecimal castToInteger(Object atom) {
    BigDecimal number = castToNumber(atom);
    boolean jsonNumber = atom instanceof Untyped value && value.type() == JsonType.NUMBER;
    if (Values.isText(atom) && !jsonNumber && number.stripTrailingZeros().scale() > 0) {
      throw SpinecutException.invalid("NOT_A_NUMBER", number + " is not a whole number");
    }
    return number.setScale(0, RoundingMode.DOWN);
  }

  private static BigDecimal hash(Object atom) {
    CRC32 crc = new CRC32();
    crc.update(Values.string(atom).getBytes(StandardCharsets.UTF_8));
    return BigDecimal.valueOf(crc.getValue());
  }

  private List<Object> dated(Function<Object, Optional<?>> function) {
    return Values.atom(first()).<Object>flatMap(function).stream().toList();
  }

  /** NaN is for what spells no number, and not for one that can't be held exactly. */
  private static Object numberOrNan(Object atom) {
    Object number = Values.number(atom);
    boolean object = atom instanceof Untyped value && value.type() == JsonType.OBJECT;
    if (number == Special.NAN && Values.isText(atom) && !object) {
      String text = Values.string(atom);
      boolean isJson = atom instanceof Untyped node && node.type() == JsonType.STRING;
      if ((isJson && text.matches("[+-]?(inf|Inf|Infinity)"))
          || Values.trim(text.substring(0, Math.min(text.length(), 1025)))
              .matches("[+-]?(INF|([0-9]+\\.?[0-9]*|\\.[0-9]+)([eE][+-]?[0-9]+)?)")) {
        throw SpinecutException.invalid("NOT_A_NUMBER", "a number is infinite or too long");
      }
    }
    return number;
  }

  static long whole(Object atom) {
    if (Values.operand(atom).orElse(Special.NAN) instanceof BigDecimal number
        && number.stripTrailingZeros().scale() <= 0) {
      return number.longValueExact();
    }
    throw Values.typeError("expected an integer, found " + atom);
  }

  private int places() {
    return arguments.size() > 1 ? Math.toIntExact(whole(number(1))) : 0;
  }

  private List<Object> cast(UnaryOperator<Object> conversion) {
    return Values.atom(first()).map(conversion).stream().toList();
  }

  /** A node's value is read first, and may turn out to be missing. */
  private List<Object> cast(
      Function<Untyped, Optional<Object>> reading, UnaryOperator<Object> conversion) {
    return Values.atom(first())
        .flatMap(atom -> atom instanceof Untyped value ? reading.apply(value) : Optional.of(atom))
        .map(conversion)
        .stream()
        .toList();
  }

  private List<Object> numeric(UnaryOperator<BigDecimal> function) {
    return cast(
        Untyped::asNumber,
        atom ->
            Values.operand(atom).orElseThrow() instanceof BigDecimal number
                ? function.apply(number)
                : Special.NAN);
  }

  /** A half goes toward positive infinity. */
  private static BigDecimal round(BigDecimal number, int places) {
    return number.add(HALF.movePointLeft(places)).setScale(places, RoundingMode.FLOOR);
  }

  /** The items from the position in argument 2, as many as argument 3 says. */
  private <T> List<T> window(List<T> items) {
    Object length = arguments.size() > 2 ? number(2) : BigDecimal.ZERO;
    if (!(number(1) instanceof BigDecimal start) || !(length instanceof BigDecimal count)) {
      return List.of();
    }
    BigDecimal from = round(start, 0);
    BigDecimal to = from.add(round(count, 0));
    return IntStream.rangeClosed(1, items.size())
        .filter(position -> from.compareTo(BigDecimal.valueOf(position)) <= 0)
        .filter(position -> arguments.size() < 3 || to.compareTo(BigDecimal.valueOf(position)) > 0)
        .mapToObj(position -> items.get(position - 1))
        .toList();
  }

  /** An element is an ancestor of its attributes, though they aren't its descendants. */
  private List<Object> innermost() {
    Set<Object> above = new HashSet<>();
    first().forEach(item -> above.addAll(Values.node(item).along(Axis.ANCESTOR)));
    return Values.inDocumentOrder(first()).stream().filter(item -> !above.contains(item)).toList();
  }

  private List<Object> outermost() {
    Set<Object> all = new HashSet<>(first());
    return Values.inDocumentOrder(first()).stream()
        .filter(item -> Collections.disjoint(all, Values.node(item).along(Axis.ANCESTOR)))
        .toList();
  }

  private List<Object> counted(String name) {
    if (first().isEmpty() && !name.equals("zero-or-one")) {
      throw SpinecutException.invalid("NO_ITEM", "expected an item");
    }
    if (!name.equals("one-or-more")) {
      Values.atMostOne(first());
    }
    return first();
  }

  private List<Object> tokenize() {
    boolean bySpaces = arguments.size() == 1;
    String text = bySpaces ? Values.trim(text(0)) : text(0);
    Pattern separator = bySpaces ? Pattern.compile("[ \t\r\n]+") : pattern();
    return text.isEmpty() ? List.of() : List.of((Object[]) separator.split(text, -1));
  }

  /** Java has a rule of its own for the final sigma, and this is Unicode's. */
  private static String lowerCase(String text) {
    String cased = "[\\p{IsLowercase}\\p{IsUppercase}\\p{Lt}]";
    String ignored = "[\\p{Mn}\\p{Me}\\p{Cf}\\p{Lm}\\p{Sk}'.:\u00B7\u0387\u2018\u2019]*";
    return text.replaceAll("(" + cased + ignored + ")Σ(?!" + ignored + cased + ")", "$1ς")
        .replace('Σ', 'σ')
        .toLowerCase(Locale.ROOT);
  }

  private String translate() {
    List<String> from = characters(1);
    List<String> to = characters(2);
    StringBuilder result = new StringBuilder();
    for (String character : characters(0)) {
      int index = from.indexOf(character);
      result.append(index < 0 ? character : index < to.size() ? to.get(index) : "");
    }
    return result.toString();
  }

  private Pattern pattern() {
    return Patterns.compile(text(1), arguments.size() > 2 ? text(2) : "");
  }

  Analyzed analyze(LongSupplier orders) {
    return Analyzed.of(text(0), pattern(), orders);
  }
}
